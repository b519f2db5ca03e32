"""The process that writes a stream, if it is on this node, and how it ended.

A writer that fails may well close its stream as it does, as a Python `with` block would. The stream is then
just like a finished one, and only the writer's exit status tells them apart. Linux gives that to anybody with
a pidfd since 6.15. Before, it shows only until the writer's parent has collected it.
"""

import fcntl
import os
import select
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

PIDFD_INFO = struct.Struct("Q52xi")  # what is asked for and given, and the exit status
PIDFD_GET_INFO, PIDFD_INFO_EXIT = 0xC040FF0B, 8


def sockets_of(pid: int | str) -> set[str]:
    """The inodes of that process's sockets."""
    links = []
    with suppress(OSError):
        for name in os.listdir(f"/proc/{pid}/fd"):
            with suppress(OSError):
                links.append(os.readlink(f"/proc/{pid}/fd/{name}"))
    return {link[len("socket:[") : -1] for link in links if link.startswith("socket:[")}


class WriterProcess:
    def __init__(self, sockets: set[str]) -> None:
        """`sockets` are the reader's own. The writer is whoever has the other end of one."""
        self._pid, self._pidfd = 0, -1
        with suppress(OSError):
            if theirs := set(_other_ends(sockets)):
                pids = sorted(int(path.name) for path in Path("/proc").iterdir() if path.name.isdecimal())
                self._pid = next((pid for pid in pids if theirs & sockets_of(pid)), 0)
                self._pidfd = os.pidfd_open(self._pid)

    def close(self) -> None:
        if self._pidfd >= 0:
            os.close(self._pidfd)

    def exit_code(self, patience_s: float) -> int | None:
        """Negative for a signal. None if it is out of sight, or still runs after that long."""
        if self._pidfd < 0 or not select.select([self._pidfd], [], [], patience_s)[0]:
            return None
        status = None
        with suppress(OSError, IndexError):
            fields = Path(f"/proc/{self._pid}/stat").read_bytes().rpartition(b")")[2].split()
            status = int(fields[49]) if fields[0] == b"Z" else None
        with suppress(OSError):
            info = fcntl.ioctl(self._pidfd, PIDFD_GET_INFO, PIDFD_INFO.pack(PIDFD_INFO_EXIT, 0))
            given, collected = PIDFD_INFO.unpack(info)
            status = collected if given & PIDFD_INFO_EXIT else status
        return None if status is None else os.waitstatus_to_exitcode(status)


def _other_ends(sockets: set[str]) -> Iterator[str]:
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    inodes = {(row[1], row[2]): row[9] for row in rows}  # by local and remote address
    for (local, remote), inode in inodes.items():
        if inode in sockets and (remote, local) in inodes:
            yield inodes[remote, local]
