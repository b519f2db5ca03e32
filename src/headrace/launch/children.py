"""Builds the command, environment and log path of each process that a launcher starts."""

import os
import shlex
import shutil
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from headrace.client.close_detector import latest_pointer
from headrace.core.errors import HeadraceError
from headrace.core.settings.ensemble import MEMBER_VARIABLE
from headrace.core.settings.privacy import SAFE_PATH
from headrace.core.settings.run import JOINED_VARIABLE, Run
from headrace.core.stored.records import FileRef
from headrace.launch.supervisor import Child
from headrace.transport.loop import NOTICE_VARIABLE

THREAD_VARIABLES = ("OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS")
# These are for a simulation whose ranks each have cores of their own. A machine's trainers and roles share
# all of its cores, so OpenMP would bind every one of them to the first.
BINDING_VARIABLES = ("OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY")
# A launcher keeps this file in the run directory until the simulation's processes have exited. Until then
# its keepers leave the stream open, as a rank that has closed one Producer may open another. It is a file
# because a launcher may have no route to the keepers, and because a keeper that takes over must know too.
HOLD_FILE = "simulating"


def hold_stream(directory: Path, held: bool) -> None:
    if held:
        (directory / HOLD_FILE).touch(mode=0o600)
    else:
        (directory / HOLD_FILE).unlink(missing_ok=True)


@dataclass
class ChildFactory:
    directory: Path
    threads: int  # for the user's code. Left alone, it would start one for every core, and idle ones spin.
    env: Mapping[str, str] = field(default_factory=dict)
    wrap: Callable[[str, list[str]], Sequence[str]] = lambda name, argv: argv
    job: str = field(default_factory=lambda: os.urandom(8).hex())  # see protocol/replica/first_weights.py

    def keeper(self, index: int, to_reopen: FileRef | None, node: str = "") -> Child:
        """Describe a keeper. `to_reopen` is the final segment of a run that had closed before this launch."""
        name = f"keeper-{index}"
        argv = self._verb("keeper", "--index", str(index), "--hold", str(self.directory / HOLD_FILE))
        pointer = latest_pointer(Run.open(self.directory))
        if to_reopen and pointer and pointer.segment == to_reopen:
            argv.append(f"--resume={pointer.closes}")
        return self.process(name, argv, node or name, is_role=True)

    def role(self, role: str, name: str, node: str) -> Child:
        """Describe a feeder or a stager."""
        return self.process(name, self._verb(role, "--node", node), node, is_role=True)

    def trainer(self, name: str, argv: list[str], node: str, local_rank: int) -> Child:
        """`local_rank` numbers the trainers of one machine. As under torchrun, each picks its GPU by it."""
        child = self.process(name, argv, node)
        child.env |= {"HEADRACE_NAME": name, "LOCAL_RANK": str(local_rank), "HEADRACE_JOB": self.job}
        return child

    def process(
        self, name: str, argv: list[str], node: str, is_role: bool = False, is_rank: bool = False
    ) -> Child:
        # The others must follow a user's OMP_NUM_THREADS, since each library prefers its own variable.
        asked = {**os.environ, **self.env}.get("OMP_NUM_THREADS", "").partition(",")[0]
        threads = asked or str(1 if is_role else max(1, self.threads))
        env = dict.fromkeys(THREAD_VARIABLES, threads) | {"PYTHONUNBUFFERED": "1"} | os.environ
        for inherited in (
            "HEADRACE_RANK",
            "HEADRACE_RANKS",
            "HEADRACE_NAME",
            JOINED_VARIABLE,
            MEMBER_VARIABLE,
            NOTICE_VARIABLE,
            *(() if is_rank else BINDING_VARIABLES),
        ):
            env.pop(inherited, None)
        env |= {**self.env, "HEADRACE_RUN": str(self.directory), "HEADRACE_NODE": node}
        if is_role:
            env |= SAFE_PATH
        log = self.directory / "logs" / f"{name}.log"
        return Child(name, list(self.wrap(name, list(argv))), env, log, is_role)

    def _verb(self, verb: str, *options: str) -> list[str]:
        return [sys.executable, "-m", "headrace", verb, str(self.directory), *options]


def words_of(line: str) -> list[str]:
    try:
        return shlex.split(line)
    except ValueError as error:
        raise HeadraceError(f"Cannot read {line!r} ({error}): mend its quotes.") from None


def command_of(command: Sequence[str] | None) -> list[str]:
    argv = words_of(command) if isinstance(command, str) else [*map(str, command or ())]
    if argv and not shutil.which(argv[0]):
        raise HeadraceError(f"Cannot run {argv[0]!r}: give a program's name or path, as in `python sim.py`.")
    return argv
