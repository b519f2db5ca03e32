"""Each end proves that it knows the run's secret, before a single frame is sent or read.

    dialer    greeting   protocol, nonce A, HMAC("greet", protocol, A)
    listener  challenge  protocol, nonce B, HMAC("accept", protocol, A, B)
    dialer    proof      HMAC("dial", protocol, A, B)
    listener  welcome    one byte, with the shared descriptor if there is one (Unix sockets only)

Sizes are fixed, so a stranger chooses no length. Fresh nonces defeat a replay, and the labels a
reflection. The greeting's HMAC proves nothing, as it could be a replay; it only keeps a stranger from
drawing out an HMAC to guess the secret against. Links are not encrypted.
"""

import hmac
import os
import secrets
import socket
import struct
from collections.abc import Generator, Iterator
from contextlib import suppress

PROTOCOL = b"headrace" + (1).to_bytes(2, "little")
NONCE_BYTES, MAC_BYTES = 16, 32
GREETING_BYTES = len(PROTOCOL) + NONCE_BYTES + MAC_BYTES  # and the challenge's

WRONG_SECRET = (
    "it has a different secret, seed or held_out_share, so give both ends the same secret and run.toml"
)
WRONG_PROTOCOL = "it does not speak this protocol, so check the address and that both ends run one version"


class Refused(ConnectionError):
    """The peer does not belong to this run."""


class Handshake:
    """Runs on a connected, non-blocking socket, and reads nothing beyond its own bytes."""

    def __init__(self, sock: socket.socket, key: bytes) -> None:
        self._sock, self._key = sock, key
        self._local = sock.family == socket.AF_UNIX
        self.greeted = False
        self.shared_fd: int | None = None

    def dial(self, *, want_fd: bool = False) -> Iterator[None]:
        """Yields whenever it must wait for the socket to be readable. Raises OSError."""
        self._check_user()
        ours = secrets.token_bytes(NONCE_BYTES)
        self._send(PROTOCOL + ours + self._mac(b"greet", ours))
        theirs, mac = _split((yield from self._receive(GREETING_BYTES)))
        if not hmac.compare_digest(mac, self._mac(b"accept", ours + theirs)):
            raise Refused(WRONG_SECRET)
        self._send(self._mac(b"dial", ours + theirs))
        if self._local:
            yield from self._receive(1, want_fd)

    def accept(self, share_fd: int | None = None) -> Iterator[None]:
        """As `dial`, for the other end."""
        self._check_user()
        greeting = yield from self._receive(GREETING_BYTES)
        try:
            theirs, mac = _split(greeting)
            if not hmac.compare_digest(mac, self._mac(b"greet", theirs)):
                raise Refused(WRONG_SECRET)
        except Refused:
            with suppress(OSError):  # an empty challenge lets the dialer tell its user what is wrong
                self._send(PROTOCOL.ljust(GREETING_BYTES, b"\0"))
            raise
        self.greeted = True
        ours = secrets.token_bytes(NONCE_BYTES)
        self._send(PROTOCOL + ours + self._mac(b"accept", theirs + ours))
        proof = yield from self._receive(MAC_BYTES)
        if not hmac.compare_digest(proof, self._mac(b"dial", theirs + ours)):
            raise Refused("its proof is wrong, as that of a replayed handshake would be")
        if self._local:
            self._send(b"\1", share_fd)

    def _check_user(self) -> None:
        if self._local:
            credentials = self._sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
            _, user, _ = struct.unpack("iII", credentials)
            if user != os.geteuid():
                raise Refused("it belongs to another user, so run all of a node's processes as one user")

    def _mac(self, label: bytes, nonces: bytes) -> bytes:
        return hmac.digest(self._key, label + b"/" + PROTOCOL + nonces, "sha256")

    def _send(self, data: bytes, fd: int | None = None) -> None:
        """A new socket always has room for these few bytes."""
        rights = [] if fd is None else [(socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", fd))]
        self._sock.sendmsg([data], rights, socket.MSG_NOSIGNAL)

    def _receive(self, count: int, want_fd: bool = False) -> Generator[None, None, bytes]:
        data = b""
        room = socket.CMSG_LEN(4) if want_fd else 0  # the kernel closes descriptors that find no room
        while len(data) < count:
            try:
                more, rights, _, _ = self._sock.recvmsg(count - len(data), room, socket.MSG_CMSG_CLOEXEC)
            except BlockingIOError:
                yield
                continue
            if not more:
                raise ConnectionResetError("the peer hung up during the handshake")
            data += more
            if rights:
                (self.shared_fd,) = struct.unpack("i", rights[0][2])
        return data


def _split(greeting: bytes) -> tuple[bytes, bytes]:
    if not greeting.startswith(PROTOCOL):
        raise Refused(WRONG_PROTOCOL)
    return greeting[len(PROTOCOL) : -MAC_BYTES], greeting[-MAC_BYTES:]
