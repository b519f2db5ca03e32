"""Keeps a node's other users from doing harm through its abstract Unix sockets, which anybody may call.

A caller can send descriptors before it has been looked at. Whoever closes the socket closes those too, and a
TCP socket that is set to linger then holds that thread for as long as its sender chose. Only a process that
is exiting never lingers. So a socket is either shut for reading before anybody can reach it, or is closed by
`close`, which leaves what a stranger sent to a child, and kills that.
"""

import contextlib
import fcntl
import os
import signal
import socket
import struct
import sys
import termios
from collections.abc import Callable, Iterator
from pathlib import Path

_CREDENTIALS = struct.Struct("iII")  # process, user, group
_HOLDER = [sys.executable, "-I", "-S", "-c", "import time; time.sleep(60)"]


def same_user(peer: socket.socket) -> bool:
    return _credentials(peer)[1] == os.geteuid()


def pid_of(peer: socket.socket) -> int:
    """0 if it is in a container that we cannot see into."""
    return _credentials(peer)[0]


def _credentials(peer: socket.socket) -> tuple[int, ...]:
    return _CREDENTIALS.unpack(peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))


def close(sock: socket.socket) -> None:
    """Close a Unix socket without waiting for anything that another user left in it, or in its queue."""
    if sock.fileno() < 0:
        return
    if sock.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
        sock.shutdown(socket.SHUT_RD)
        sock.setblocking(False)
        try:
            caller = sock.accept()[0]
        except BlockingIOError:
            return sock.close()
        except OSError:
            return _close_by_a_child(sock)
        close(caller)
        return _close_by_a_child(sock)
    if not same_user(sock):
        sock.shutdown(socket.SHUT_RD)
        with contextlib.suppress(OSError):
            if any(fcntl.ioctl(sock, termios.FIONREAD, bytes(4))):
                return _close_by_a_child(sock)
    sock.close()


def _close_by_a_child(sock: socket.socket) -> None:
    try:
        child = os.posix_spawn(
            _HOLDER[0], _HOLDER, {}, file_actions=[(os.POSIX_SPAWN_DUP2, sock.fileno(), 0)]
        )
    except OSError:  # no process can be had, and a descriptor is a smaller loss than this thread
        sock.shutdown(socket.SHUT_RDWR)
        sock.detach()
        return
    sock.close()
    os.kill(child, signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):  # the program may reap its children by itself
        os.waitpid(child, 0)


def count_ours(name_for: Callable[[str], str]) -> int:
    """How many sockets of this user's processes have the name that goes with their inode.

    A stranger must be unable to work that out: with a newline in a name, anybody can add a row to the list.
    It may read much of /proc.
    """
    rows = (row.split() for row in Path("/proc/net/unix").read_text(errors="replace").splitlines())
    others = {f"socket:[{row[6]}]" for row in rows if len(row) == 8 and row[7] == f"@{name_for(row[6])}"}
    named = len(others)
    for process in [Path("/proc/self"), *Path("/proc").glob("[0-9]*")]:
        with contextlib.suppress(OSError):  # it has ended
            if others and process.stat().st_uid == os.geteuid():
                others -= set(_open_files(process))
    return named - len(others)


def _open_files(process: Path) -> Iterator[str]:
    for link in (process / "fd").iterdir():
        with contextlib.suppress(OSError):  # it has been closed
            yield os.readlink(link)
