"""The gate, which keeps strangers from the ports that PyTorch and ADIOS2's SST open.

Neither library asks a caller for a secret, and neither can be given a socket. So core/native/_gate.c stands
between them and the C library. A process of ours puts it there itself, and any other program gets it by
LD_PRELOAD.
"""

import ctypes
import math
import os
import re
import signal
from collections.abc import Sequence
from importlib.util import find_spec
from pathlib import Path
from typing import NoReturn

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run

OPEN_VARIABLE = "HEADRACE_OPEN_PORTS"  # with 1, the user says that nobody else can reach the node
KEY_VARIABLE = "HEADRACE_GATE_KEY"
MOST_PATIENCE_S = 60
SEVERAL_NODES = re.compile(r"(torchrun|torch\.distributed\.\w+) .*--nnodes[= ](?!(1:)?1(\s|$))")
UNLESS = f"or, if nobody else can reach this node, set {OPEN_VARIABLE}=1"

_guards_pytorch = False  # in this process


def guard_pytorch(has_group: bool = False) -> None:
    """From now on PyTorch's ports in this process let in only this user on this node.

    `has_group` says that a process group has been started already.
    """
    global _guards_pytorch
    if library := _library():
        is_preloaded = library.name in os.environ.get("LD_PRELOAD", "")
        if "TORCHELASTIC_RUN_ID" in os.environ and not is_preloaded:
            raise HeadraceError(
                "Anybody can command torchrun through its port: "
                f"run `headrace guard torchrun --standalone ...` on each node {UNLESS}."
            )
        if has_group and not (is_preloaded or _guards_pytorch):
            raise HeadraceError(
                "Anybody could command the process group that this script has started: let "
                "headrace.team_mesh start it, in place of init_process_group or init_device_mesh; put "
                f"`headrace guard` before the command; {UNLESS}."
            )
        _check(ctypes.CDLL(str(library)).headrace_guard_pytorch())
        _guards_pytorch = True


def guard_sst(run: Run, patience_s: float = MOST_PATIENCE_S) -> None:
    """For a reader that has loaded ADIOS2, and has opened nothing yet.

    A writer whose machine answers nothing for `patience_s`, or for a minute, is then taken for dead.
    """
    lost_after_s = max(1, math.ceil(min(patience_s, MOST_PATIENCE_S)))
    if library := _library():
        _check(ctypes.CDLL(str(library)).headrace_guard_sst(_key(run).encode(), lost_after_s))


def guarded_environment(run: Run | None = None) -> dict[str, str]:
    """This process's, for a program whose ports are to be guarded. SST's need the run, for its key."""
    env = dict(os.environ)

    def append(variable: str, value: str) -> None:
        env[variable] = ":".join(filter(None, (env.get(variable), value)))

    if library := _library():
        env |= {KEY_VARIABLE: _key(run)} if run else {}
        if has_spaces := " " in str(library):  # at which LD_PRELOAD is split
            append("LD_LIBRARY_PATH", str(library.parent))
        append("LD_PRELOAD", library.name if has_spaces else str(library))
        append("ASAN_OPTIONS", "verify_asan_link_order=0")  # or a sanitized program would not start
    return env


def become_guarded(run: Run, command: Sequence[str]) -> NoReturn:
    if SEVERAL_NODES.search(" ".join(command)) and not may_be_open():
        raise HeadraceError(
            "Anybody could command a torchrun that spans nodes: start one on each node, with --standalone, "
            f"{UNLESS}."
        )
    os.environ.pop(KEY_VARIABLE, None)
    for number in (signal.SIGPIPE, signal.SIGXFSZ):  # which Python ignores
        signal.signal(number, signal.SIG_DFL)
    try:
        os.execvpe(command[0], list(command), guarded_environment(run))
    except (OSError, ValueError) as error:
        raise HeadraceError(f"Cannot start {command[0]!r} ({error}): correct the command.") from None


def may_be_open() -> bool:
    return os.environ.get(OPEN_VARIABLE) == "1"


def _library() -> Path | None:
    if may_be_open():
        return None
    if not (spec := find_spec("headrace.core.native._gate")) or not spec.origin:
        raise HeadraceError(
            f"Others could reach this program's ports: install Headrace again with a C compiler {UNLESS}."
        )
    return Path(spec.origin)


def _key(run: Run) -> str:
    """That of the gate which this process is behind already, if any: it may be another run's."""
    return os.environ.get(KEY_VARIABLE) or run.key("gate").hex()


def _check(error: int) -> None:
    if error:
        raise HeadraceError(
            f"This program's ports cannot be guarded ({os.strerror(error)}): "
            f"have the kernel's module tcp_diag loaded {UNLESS}."
        )
