"""The process that writes a stream, if it is on this node, and how it ended.

A writer that fails may well close its stream as it does, as a Python `with` block would. The stream is then
just like a finished one, and only the writer's exit status tells them apart. Linux gives that to anybody with
a pidfd since 6.15. Before, it shows only until the writer's parent has collected it.
"""

import base64
import fcntl
import os
import select
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

PIDFD_INFO = struct.Struct("Q52xi")  # what is asked for and given, and the exit status
PIDFD_GET_INFO, PIDFD_INFO_EXIT = 0xC040FF0B, 8
LISTENING = "0A"  # a state in /proc/net/tcp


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
        self._first_ports = _ports_of(self._pid)

    def close(self) -> None:
        if self._pidfd >= 0:
            os.close(self._pidfd)

    def is_gone(self, patience_s: float) -> bool:
        """Waits that long for it to exit. One that is out of sight is not waited for."""
        return self._pidfd < 0 or bool(select.select([self._pidfd], [], [], patience_s)[0])

    def has_next_stream(self, directory: Path) -> bool:
        """Whether it has closed all its streams and opened another there. SST then listens on a new port."""
        ports = [struct.pack("i", port) for port in _ports_of(self._pid) - self._first_ports]
        for contact in filter(Path.is_file, directory.glob("*.sst")) if ports else ():
            with suppress(OSError, ValueError):
                address = base64.b64decode(contact.read_bytes().rpartition(b":")[2])
                if any(port in address for port in ports):
                    return True
        return False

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


def _tcp_table() -> list[list[str]]:
    return [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]


def _ports_of(pid: int) -> set[int]:
    """Those on which it listens."""
    own = sockets_of(pid)
    rows = [row for row in _tcp_table() if row[3] == LISTENING and row[9] in own] if own else []
    return {int(row[1].rpartition(":")[2], 16) for row in rows}


def _other_ends(sockets: set[str]) -> Iterator[str]:
    inodes = {(row[1], row[2]): row[9] for row in _tcp_table()}  # by local and remote address
    for (local, remote), inode in inodes.items():
        if inode in sockets and (remote, local) in inodes:
            yield inodes[remote, local]
