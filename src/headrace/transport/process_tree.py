"""The processes that one of the user's commands has started, as /proc shows them.

A process group is not enough to go by: `timeout`, `setsid` and mpirun each make groups of their own. Nor are
parents, since a process that detaches itself is adopted by init. So each command also has a *mark*, a
variable that all its descendants inherit. It is named after the launcher, so that launchers may be nested.

launch/parent_death.py imports this file with no site packages, so it must need none.
"""

import contextlib
import os
import signal
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

JOINING = b"sst-joining"  # as in core/settings/joining.py
MARK_PREFIX = "HEADRACE_LAUNCH_"


class ProcessStat(NamedTuple):
    pid: int
    parent: int
    group: int
    started: int  # tells it from a later process with the same id
    cpu_s: float  # with that of the children that it has waited for
    is_joining: bool  # a bridge whose death would crash the simulation: see core/settings/joining.py
    is_frozen: bool  # as by SIGSTOP


def new_mark() -> str:
    """The variable's name. Its value is the command's."""
    return MARK_PREFIX + os.urandom(8).hex().upper()


def own_marks() -> dict[str, str]:
    """For each launcher above this process, the command that this is a part of."""
    return {name: command for name, command in os.environ.items() if name.startswith(MARK_PREFIX)}


def trees_of(leaders: Collection[int | None], mark: str, command: str | None = None) -> list[ProcessStat]:
    """The processes in those leaders' groups, those with that command's mark or else with any command's, and
    all that descend from them.
    """
    found, by_parent = list[ProcessStat](), defaultdict[int, list[ProcessStat]](list)
    for pid in _all_pids():
        if process := _read(pid):
            is_root = process.group in leaders or pid in leaders
            is_root = is_root or ((marked := _command_of(pid, mark)) != "" and command in (None, marked))
            (found if is_root else by_parent[process.parent]).append(process)
    for process in found:  # it grows meanwhile
        found.extend(by_parent.pop(process.pid, ()))
    return found


def marked_commands(mark: str) -> set[str]:
    """Those that have a process running."""
    return {_command_of(pid, mark) for pid in _all_pids()} - {""}


def kill_trees(leaders: Collection[int | None], mark: str, command: str | None = None) -> None:
    """It looks again, since one may have forked just before it died."""
    killed = set[tuple[int, int]]()
    while new := [
        each for each in trees_of(leaders, mark, command) if (each.pid, each.started) not in killed
    ]:
        kill(new)
        killed.update((each.pid, each.started) for each in new)


def kill(processes: Iterable[ProcessStat]) -> None:
    """Those that are still there. One that is joining a stream is told to end as soon as it has joined."""
    for process in _still_there(processes):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            for number in (signal.SIGTERM, signal.SIGCONT) if process.is_joining else (signal.SIGKILL,):
                os.kill(process.pid, number)


def terminate(processes: Iterable[ProcessStat], number: int = signal.SIGTERM) -> None:
    for process in _still_there(processes):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(process.pid, number)


def joining(processes: Iterable[ProcessStat]) -> list[ProcessStat]:
    """Those that are joining a stream now."""
    return [process for process in _still_there(processes) if process.is_joining]


def _still_there(processes: Iterable[ProcessStat]) -> Iterator[ProcessStat]:
    return (now for was in processes if (now := _read(was.pid)) and now.started == was.started)


def _all_pids() -> list[int]:
    try:
        return [int(path.name) for path in Path("/proc").iterdir() if path.name.isdecimal()]
    except OSError:  # a launcher that is out of descriptors must still end the groups
        return []


def _command_of(pid: int, mark: str) -> str:
    """Empty if it has no mark. A job that a command has submitted inherits one, but is the scheduler's."""
    with contextlib.suppress(OSError):
        environment = b"\0" + Path(f"/proc/{pid}/environ").read_bytes()
        if (value := environment.partition(b"\0%s=" % mark.encode())[2]) and _cgroup(pid) == _cgroup("self"):
            return value.partition(b"\0")[0].decode(errors="replace")
    return ""


def _cgroup(pid: int | str) -> bytes:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cgroup").read_bytes()
    return b""


def _read(pid: int) -> ProcessStat | None:
    with contextlib.suppress(OSError):
        head, _, rest = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")
        if fields := rest.split():
            is_joining = head.endswith(b"(" + JOINING) and fields[0] != b"Z"
            cpu_s = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
            return ProcessStat(
                pid, int(fields[1]), int(fields[2]), int(fields[19]), cpu_s, is_joining, fields[0] == b"T"
            )
    return None
