"""Asks the kernel whose a socket is, where no connection's credentials say so: see sock_diag(7).

The lists in /proc/net will not do. They skip rows as they change, and that of Unix sockets names no user.
"""

import contextlib
import os
import socket
import struct
import sys
from collections.abc import Iterator

NETLINK_SOCK_DIAG, BY_FAMILY, ONE, ALL = 4, 20, 0x1, 0x301
SHOW_NAME_AND_USER, NAME, USER, ANY, LISTENING = 0x41, 0, 7, -1, 10
MESSAGE, ATTRIBUTE = struct.Struct("IHH8x"), struct.Struct("HH")
UNIX_REQUEST, UNIX_REPLY = struct.Struct("B3xi4xI8x"), struct.Struct("xB14x")
TCP_REQUEST, TCP_REPLY = struct.Struct("!BB2xiHH16s16s4xq"), struct.Struct("xB62xII")


def held_by_others(names: set[str]) -> set[str]:
    """Those abstract names of datagram sockets that another user has bound. Linux says so since 5.3."""
    theirs = set()
    for reply in _ask(UNIX_REQUEST.pack(socket.AF_UNIX, ANY, SHOW_NAME_AND_USER), ALL):
        (kind,), facts = UNIX_REPLY.unpack_from(reply), dict(_split(reply[UNIX_REPLY.size :], ATTRIBUTE))
        is_anothers = USER in facts and int.from_bytes(facts[USER], sys.byteorder) != os.geteuid()
        if is_anothers and kind == socket.SOCK_DGRAM:
            theirs.add(facts.get(NAME, b"").decode(errors="replace"))
    return theirs & names


def is_own_call(connection: socket.socket) -> bool:
    """Whether a process of this user, on this machine, has the other end of a connection over IPv4."""
    with contextlib.suppress(OSError):
        both = connection.getpeername(), connection.getsockname()
        ends = *(end[1] for end in both), *(socket.inet_aton(end[0].removeprefix("::ffff:")) for end in both)
        for reply in _ask(TCP_REQUEST.pack(socket.AF_INET, socket.IPPROTO_TCP, ANY, *ends, ANY), ONE):
            state, user, inode = TCP_REPLY.unpack_from(reply)  # a closed one passes for root's
            return bool(inode and state != LISTENING and user == os.geteuid())
    return False


def can_tell() -> bool:
    """Some sandboxes' kernels do not answer, and then no call is known to be this user's."""
    with socket.create_server(("127.0.0.1", 0)) as port, socket.create_connection(port.getsockname()) as call:
        while True:
            taken, caller = port.accept()
            with taken:
                if caller == call.getsockname():
                    return is_own_call(taken)


def _ask(request: bytes, how_many: int) -> Iterator[bytes]:
    with (
        contextlib.suppress(OSError),
        socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel,
    ):
        kernel.send(MESSAGE.pack(MESSAGE.size + len(request), BY_FAMILY, how_many) + request)
        while True:
            for kind, body in _split(kernel.recv(1 << 16), MESSAGE):
                if kind != BY_FAMILY:  # the end, or an error
                    return
                yield body
            if how_many == ONE:
                return


def _split(data: bytes, header: struct.Struct) -> Iterator[tuple[int, bytes]]:
    at = 0
    while at < len(data):
        nbytes, kind, *_ = header.unpack_from(data, at)
        yield kind, data[at + header.size : at + nbytes]
        at += (nbytes + 3) & ~3
