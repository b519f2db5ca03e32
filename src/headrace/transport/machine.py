"""Finds how much memory a node has: its machine's or its cgroup's, divided if several nodes share the
machine.

clients/c/src/memory.c does the same for ranks in C and Fortran.
"""

import contextlib
import ctypes
import math
import os
import re
import resource
from collections.abc import Iterator
from pathlib import Path

from headrace.core.handlers import raise_if_a_handlers, tolerating

RAM_BYTES = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
NODES_VARIABLE, RANKS_VARIABLE = "HEADRACE_LOCAL_NODES", "HEADRACE_LOCAL_RANKS"
MEETING_VARIABLE = "HEADRACE_TEAM_MEETING"  # the file at which a team starts its process group
MEETING_NAME = "headrace-team-meeting"  # of a launcher's, which is in memory
# Ours, Open MPI's, MPICH's and Intel MPI's, Cray PALS's, and Slurm's, which is a list such as "8(x3),4".
RANKS_VARIABLES = (
    RANKS_VARIABLE,
    "OMPI_COMM_WORLD_LOCAL_SIZE",
    "MPI_LOCALNRANKS",
    "PALS_LOCAL_SIZE",
    "SLURM_STEP_TASKS_PER_NODE",
)
# Its calls keep the interpreter lock. After each of `os`'s, a busy thread could hold up a put for 5 ms.
_libc = ctypes.PyDLL(None)


def node_bytes() -> int:
    return machine_bytes() // _count_in(NODES_VARIABLE)


def local_ranks() -> int:
    """How many ranks share this simulation node, as their launcher tells; 1 if it does not."""
    return _count_in(*RANKS_VARIABLES)


def knows_local_ranks() -> bool:
    return _count_in(*RANKS_VARIABLES, otherwise=0) > 0


def address_space_left() -> int | None:
    """What this process may still map under `ulimit -v`. None if there is no such limit."""
    limit, used = resource.getrlimit(resource.RLIMIT_AS)[0], 0
    if limit == resource.RLIM_INFINITY:
        return None
    with tolerating(OSError):
        used = int(Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
    return max(0, limit - used)


def core_waits_s() -> float:
    """Of this thread, since it began. NaN if the kernel does not say."""
    text = ctypes.create_string_buffer(128)
    if (fd := _libc.open(b"/proc/thread-self/schedstat", os.O_RDONLY | os.O_CLOEXEC)) >= 0:
        _libc.read(fd, text, ctypes.c_size_t(len(text)))
        _libc.close(fd)
    words = text.value.split()
    return int(words[1]) / 1e9 if len(words) > 1 else math.nan


def dump_no_memory() -> None:
    """For a process whose heap holds samples: a core dump would put them on a disk."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, resource.getrlimit(resource.RLIMIT_CORE)[1]))
    with contextlib.suppress(OSError):  # the kernel ignores the limit where dumps go to a program
        Path("/proc/self/coredump_filter").write_text("0")


def machine_bytes(root: Path = Path("/")) -> int:
    return min([RAM_BYTES, *(nbytes for _, nbytes in _cgroup_limits(root))])


def limiting_cgroups(root: Path = Path("/")) -> list[str]:
    """Those whose limits this process's memory counts against, such as its Slurm job's."""
    return [str(group) for group, nbytes in _cgroup_limits(root) if nbytes < RAM_BYTES]


def _cgroup_limits(root: Path) -> Iterator[tuple[Path, int]]:
    """The memory limits of this process's cgroup and of those above it, under either version of cgroups."""
    try:
        lines = (root / "proc/self/cgroup").read_text(errors="replace").splitlines()
    except OSError as error:
        raise_if_a_handlers(error)
        return
    for line in lines:
        controllers, _, path = line.partition(":")[2].partition(":")
        if controllers in ("", "memory"):
            name, own = "memory.limit_in_bytes" if controllers else "memory.max", Path(path.lstrip("/"))
            for group in (own, *own.parents):
                with tolerating(OSError, ValueError):  # a container sees only its own; "max" is none
                    yield group, int((root / "sys/fs/cgroup" / controllers / group / name).read_text())


def _count_in(*variables: str, otherwise: int = 1) -> int:
    for variable in variables:
        if number := re.match(r"[1-9][0-9]{0,8}", os.environ.get(variable, "")):
            return int(number[0])
    return otherwise
