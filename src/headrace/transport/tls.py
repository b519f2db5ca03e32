"""Mutual TLS on a link: the two ends' settings, and a socket that encrypts what passes through it."""

import socket
import ssl
import threading
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from headrace.core import memory_files
from headrace.core.settings.run import Run

# How much is encrypted, or read from the kernel, at a time. A busy link keeps buffers of about this size.
CHUNK_BYTES = 64 << 10


class Contexts(NamedTuple):
    dialer: ssl.SSLContext
    listener: ssl.SSLContext


_made: dict[bytes, Contexts] = {}


def contexts(run: Run) -> Contexts:
    """The run's TLS contexts. They depend only on its link key, so a process makes them once for each."""
    if (key := run.link_key) not in _made:
        _made[key] = _make_contexts(run)
    return _made[key]


def _make_contexts(run: Run) -> Contexts:
    # Imported here because ranks and trainers import this module, and have no use for the library.
    from headrace.transport.certificates import derive_certificates

    certificates = derive_certificates(run)
    made = Contexts(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER))
    made.listener.num_tickets = 0  # no session is ever resumed
    # The standard library loads a key only from a path, and this one must not reach a disk.
    with open(memory_files.create("link-key"), "wb", buffering=0) as file:
        file.write(certificates.certificate + certificates.key)
        for context in made:
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.check_hostname = False  # all processes of a run have the same certificate
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_verify_locations(cadata=certificates.authority.decode())
            context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return made


class TlsSocket:
    """Stands in for a connected socket, with the calls that frames.py makes. Call `shake_hands` first.

    One thread may read while another writes. A call waits, or raises BlockingIOError, as the socket
    underneath would. Two rules are new, of which `Outbox` keeps the second by itself:

    - Before waiting for `fileno` to be readable, read until BlockingIOError or ask `has_unread`. Bytes that
      have been taken from the kernel and not yet returned are invisible to `poll`.
    - Bytes that `sendmsg` did not count as sent must come first in the next call, because some of them may be
      on their way already. Bytes that it did count are all with the kernel, so nothing needs a flush.
    """

    def __init__(self, sock: socket.socket, context: ssl.SSLContext) -> None:
        self._sock = sock
        self.family, self.fileno, self.close = sock.family, sock.fileno, sock.close
        self.getsockopt, self.setsockopt = sock.getsockopt, sock.setsockopt
        self.setblocking = sock.setblocking
        # TLS's own closing message is not needed: a frame that was cut short is never delivered.
        self.shutdown = sock.shutdown
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        listens = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=listens)
        self._lock = threading.Lock()  # for those three; it is never held during a system call
        self._unsent = memoryview(b"")  # encrypted, and not yet taken by the kernel
        self._unsent_plain_bytes = 0  # how many of the caller's bytes that chunk stands for
        self._failure: ssl.SSLError | None = None

    @property
    def has_unread(self) -> bool:
        """Whether a read may succeed, or fail for good, although the kernel has nothing."""
        with self._lock:
            return bool(self._incoming.pending or self._tls.pending() or self._failure)

    def shake_hands(self) -> Iterator[None]:
        """Yields whenever it must wait for the socket to be readable. Raises OSError."""
        while True:
            try:
                self._tls.do_handshake()
                return
            except ssl.SSLWantReadError:
                pass
            finally:
                if self._outgoing.pending:  # a new socket always has room for this kilobyte or two
                    self._sock.sendall(self._outgoing.read(), socket.MSG_NOSIGNAL)
            while True:
                try:
                    arrived = self._sock.recv(CHUNK_BYTES)
                    break
                except BlockingIOError:
                    yield
            if not arrived:
                raise ConnectionResetError("the peer hung up during the handshake")
            self._incoming.write(arrived)

    def recv_into(self, buffer: Any, nbytes: int = 0) -> int:
        """Raises ssl.SSLError if bytes were altered on the way, once those before them have been returned."""
        room = memoryview(buffer)[: nbytes or None]
        arrived = b""
        while not (count := self._decrypt(arrived, room)):
            if self._failure:
                raise self._failure
            if not (arrived := self._sock.recv(CHUNK_BYTES)):
                break
        return count

    def recvmsg_into(self, buffers: Sequence[Any]) -> tuple[int, list[Any], int, None]:
        return self.recv_into(buffers[0]), [], 0, None

    def recv(self, nbytes: int) -> bytes:
        room = memoryview(bytearray(min(nbytes, CHUNK_BYTES)))
        return bytes(room[: self.recv_into(room)])

    def sendmsg(self, buffers: Iterable[Any], _ancillary: Any = (), flags: int = 0) -> int:
        """As `socket.sendmsg`, for buffers whose items are single bytes."""
        sent = 0
        try:
            if self._unsent:
                sent = self._flush(flags)
            for chunk in _chunks(buffers, skip_bytes=sent):
                with self._lock:
                    self._tls.write(chunk)
                    self._unsent, self._unsent_plain_bytes = memoryview(self._outgoing.read()), len(chunk)
                sent += self._flush(flags)
        except BlockingIOError:
            if not sent:
                raise
        return sent

    def _flush(self, flags: int) -> int:
        while self._unsent:
            self._unsent = self._unsent[self._sock.send(self._unsent, flags) :]
        self._unsent = memoryview(b"")  # an empty slice would keep the whole chunk alive
        return self._unsent_plain_bytes

    def _decrypt(self, arrived: bytes, room: memoryview) -> int:
        count, tls, incoming = 0, self._tls, self._incoming
        with self._lock:
            if arrived:
                incoming.write(arrived)
            try:
                while count < len(room) and not self._failure and (incoming.pending or tls.pending()):
                    more: int = tls.read(len(room) - count, room[count:])  # type: ignore[assignment]
                    if not more:
                        raise ssl.SSLZeroReturnError("the peer closed the TLS session")
                    count += more
            except ssl.SSLWantReadError:
                pass  # the rest of a record is still to come
            except ssl.SSLError as failure:
                self._failure = failure.with_traceback(None)
        return count


def _chunks(buffers: Iterable[Any], skip_bytes: int) -> Iterator[bytes | memoryview]:
    """Small buffers are joined, so that they share a record and a system call. Large ones are not copied."""
    pieces: list[memoryview] = []
    room = CHUNK_BYTES
    for buffer in buffers:
        rest = memoryview(buffer)[skip_bytes:]
        skip_bytes = max(0, skip_bytes - len(buffer))
        while len(rest) >= room:
            yield b"".join([*pieces, rest[:room]]) if pieces else rest[:room]
            rest, pieces, room = rest[room:], [], CHUNK_BYTES
        if rest:
            pieces.append(rest)
            room -= len(rest)
    if pieces:
        yield b"".join(pieces)


Stream = socket.socket | TlsSocket
