"""What the operating system says of a run: its sockets, its memory, what it writes and what it leaves."""

import contextlib
import os
from pathlib import Path

import psutil

from check.clients.data import MARK
from check.cluster.roles import Role


def read_gauges(roles: list[Role]) -> dict[str, tuple[int, int]]:
    """The sockets and megabytes of each process. A child's name has a "+"."""
    gauges = {}
    for role in roles:
        for at, process in enumerate(role.family()):
            with contextlib.suppress(psutil.Error, OSError):
                sockets = sum(target.startswith("socket:") for target in _open_files(process.pid))
                gauges[role.name + "+" * at] = sockets, process.memory_info().rss >> 20
    return gauges


def read_rings(role: Role) -> dict[int, int]:
    """The bytes of memory in each ring that it has open, by inode."""
    rings = {}
    with contextlib.suppress(OSError):
        for fd in os.scandir(f"/proc/{process.pid}/fd") if (process := role.process) else ():
            with contextlib.suppress(OSError):
                if os.readlink(fd).startswith("/memfd:headrace-ring"):
                    stat = fd.stat()
                    rings[stat.st_ino] = stat.st_blocks * 512
    return rings


def written_elsewhere(role: Role, root: Path) -> list[str]:
    """The files that it has open for writing, and that `samples_on_disk` would not search."""
    harmless = (str(root), "/dev/", "/memfd:", "/proc/")
    with contextlib.suppress(OSError):
        return [
            target
            for process in role.family()
            for target, writable in _open_files(process.pid).items()
            if writable and target.startswith("/") and not target.startswith(harmless)
        ]
    return []


def _open_files(pid: int) -> dict[str, bool]:
    """With whether each is open for writing, which a link's own mode tells."""
    targets = {}
    for fd in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):
            targets[os.readlink(fd)] = bool(fd.stat(follow_symlinks=False).st_mode & 0o200)
    return targets


def samples_on_disk(root: Path) -> list[Path]:
    found = []
    for folder, _, names in os.walk(root):
        for path in (Path(folder, name) for name in names if Path(folder) != root / "site"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and MARK.tobytes() in path.read_bytes():
                    found.append(path)
    return found


def saved_files(root: Path) -> set[Path]:
    """Whatever is in the folders in which stagers save samples."""
    return set(root.glob("*/carry-over/*"))


def left_behind() -> list[str]:
    """Every other process of our namespace, and all shared memory."""
    left = os.listdir("/dev/shm")
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if process.pid != os.getpid() and process.status() != psutil.STATUS_ZOMBIE:
                left.append(" ".join(process.cmdline()))
    return left
