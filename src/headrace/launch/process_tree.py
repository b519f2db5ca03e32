"""The processes that one of the user's commands has started, as /proc shows them.

A process group is not enough to go by: `timeout`, `setsid` and mpirun each make groups of their own.
"""

import contextlib
import os
import signal
from collections import defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple


class ProcessStat(NamedTuple):
    pid: int
    parent: int
    group: int
    started: int  # tells it from a later process with the same id
    cpu_s: float  # with that of the children that it has waited for


def trees_of(leaders: Collection[int | None]) -> list[ProcessStat]:
    """The processes in those leaders' groups, and all that descend from them."""
    found, by_parent = list[ProcessStat](), defaultdict[int, list[ProcessStat]](list)
    for pid in _all_pids() if any(leaders) else ():
        if process := _read(pid):
            is_root = process.group in leaders or process.pid in leaders
            (found if is_root else by_parent[process.parent]).append(process)
    for process in found:  # it grows meanwhile
        found.extend(by_parent.pop(process.pid, ()))
    return found


def kill(processes: Iterable[ProcessStat]) -> None:
    """Those that are still there."""
    for process in processes:
        if (now := _read(process.pid)) and now.started == process.started:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.kill(process.pid, signal.SIGKILL)


def _all_pids() -> list[int]:
    try:
        return [int(path.name) for path in Path("/proc").iterdir() if path.name.isdecimal()]
    except OSError:  # a launcher that is out of descriptors must still end the groups
        return []


def _read(pid: int) -> ProcessStat | None:
    with contextlib.suppress(OSError):
        if fields := Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split():
            cpu_s = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
            return ProcessStat(pid, int(fields[1]), int(fields[2]), int(fields[19]), cpu_s)
    return None
