"""The process that writes a stream, if it is on this node, and how it ended.

A writer that fails may well close its stream as it does, as a Python `with` block would. The stream is then
just like a finished one, and only the writer's exit status tells them apart. Linux gives that to anybody with
a pidfd since 6.15. Before, it shows only until the writer's parent has collected it.
"""

import fcntl
import math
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

    def is_gone(self, patience_s: float) -> bool:
        """Waits that long for it to exit. One that is out of sight is not waited for."""
        timeout_s = None if math.isinf(patience_s) else patience_s
        return self._pidfd < 0 or bool(select.select([self._pidfd], [], [], timeout_s)[0])

    def is_ancestor(self) -> bool:
        """Whether it started this process, through however many others."""
        pid = os.getppid()
        with suppress(OSError, IndexError):
            while pid and pid != self._pid:
                pid = int(_stat(pid)[1])
        return pid == self._pid

    def exit_code(self) -> int | None:
        """Negative for a signal. None if it is out of sight, or still runs."""
        if self._pidfd < 0 or not self.is_gone(0):
            return None
        status = None
        with suppress(OSError, IndexError):
            fields = _stat(self._pid)
            status = int(fields[49]) if fields[0] == b"Z" else None
        with suppress(OSError):
            info = fcntl.ioctl(self._pidfd, PIDFD_GET_INFO, PIDFD_INFO.pack(PIDFD_INFO_EXIT, 0))
            given, collected = PIDFD_INFO.unpack(info)
            status = collected if given & PIDFD_INFO_EXIT else status
        return None if status is None else os.waitstatus_to_exitcode(status)


def _stat(pid: int) -> list[bytes]:
    """The fields after the name, from the state and the parent on."""
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()


def _other_ends(sockets: set[str]) -> Iterator[str]:
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    inodes = {(row[1], row[2]): row[9] for row in rows}  # by local and remote address
    for (local, remote), inode in inodes.items():
        if inode in sockets and (remote, local) in inodes:
            yield inodes[remote, local]
