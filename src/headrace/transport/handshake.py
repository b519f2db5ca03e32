"""The authentication handshake. Before any frame, each end proves that it knows the run's secret, and that
nobody stands between them.

    dialer    greeting   protocol, nonce A, HMAC("greet" or "greet for TLS", protocol, A)
    listener  challenge  protocol, nonce B, HMAC("accept", protocol, A, B, ends)
    dialer    proof      HMAC("dial", protocol, A, B, ends)
  then, on a Unix socket:
    listener  welcome    one byte, with the shared descriptor if there is one
  or, if the dialer greeted for TLS:
    dialer    request    its first frames if they need no secrecy, else none; signed
    listener  answer     only after a request: its last frames, or none if the link goes on; signed
    both      a mutual TLS 1.3 handshake, unless there was a final answer
    dialer    seal       HMAC("seal", protocol, A, B, ends), inside TLS

Sizes are fixed until the dialer is proved, so a stranger chooses no length, and costs us no TLS handshake.
Fresh nonces defeat a replay, and the labels a reflection. The greeting's HMAC proves nothing, as it could be
a replay; it keeps a stranger from drawing out an HMAC to guess the secret against, or from turning TLS off.
It also earns a caller time to send its proof, and so a greeting that was left unproved is not taken again.

`ends` defeats a relay: someone who takes a stopped process's port, and passes a dialer's handshake on to a
real listener. That takes two connections, and two TCP connections cannot have the same addresses and ports.
A plain link names both of its ends. A link under TLS names only the listener's, which makes sure that the
dialer reached the process that it meant, and lets it call from behind NAT. The seal shows that the TLS
session has the same two ends as this handshake. On a Unix socket the kernel names the peer's user instead.

A TLS handshake takes each end some 3 ms of processor time, fifteen times as much as the rest. Thousands of
processes ask a keeper to let them join, again and again, and nearly all get a short answer and are hung up
on. The signed request and answer spare those links the TLS handshake.
"""

import hmac
import secrets
import socket
import ssl
import struct
from collections import OrderedDict
from collections.abc import Generator, Iterator
from contextlib import suppress

from headrace.transport.local import same_user
from headrace.transport.tls import Stream, TlsSocket

PROTOCOL = b"headrace" + (10).to_bytes(2, "little")
NONCE_BYTES, MAC_BYTES = 16, 32
GREETING_BYTES = len(PROTOCOL) + NONCE_BYTES + MAC_BYTES  # and the challenge's
MAX_SIGNED_BYTES = 4096  # of a request or an answer
MAX_UNPROVED_GREETINGS = 1 << 16  # some 10 MB, and only under attack

WRONG_SECRET = (
    "it has a different secret, seed, held_out_steps, held_out_share or tls, or another id or members, "
    "or held_out_draw or founding, so give both ends the same secret and run.toml"
)
RELAYED = (
    "it is not the process that answered, so a stranger may be relaying from that port; "
    'if there is NAT between the nodes, set tls = "all" in run.toml'
)
WRONG_PROTOCOL = "it does not speak this protocol, so check the address and that both ends run one version"


class Refused(ConnectionError):
    """The peer does not belong to this run."""


class UnprovedGreetings:
    """The nonces of the latest greetings that no proof has followed. No true dialer sends one twice."""

    def __init__(self) -> None:
        self._nonces: OrderedDict[bytes, None] = OrderedDict()

    def add(self, nonce: bytes) -> None:
        if nonce in self._nonces:
            raise Refused("its greeting is a replayed one")
        self._nonces[nonce] = None
        if len(self._nonces) > MAX_UNPROVED_GREETINGS:
            self._nonces.popitem(last=False)

    def discard(self, nonce: bytes) -> None:
        self._nonces.pop(nonce, None)


class Handshake:
    """Runs on a connected, non-blocking socket, and reads nothing beyond its own bytes.

    Afterwards frames go through `stream`, which is the socket itself unless the link is under TLS.
    But if `accept` ends with a `request`, the listener must go on with `reply` or with `admit`. And if `dial`
    ends with an `answer`, the link is over.
    """

    def __init__(self, sock: socket.socket, key: bytes) -> None:
        self._sock, self._key = sock, key
        self._local = sock.family == socket.AF_UNIX
        self.stream: Stream = sock
        self.request = self.answer = self._transcript = b""
        self.greeted = False
        self.shared_fd: int | None = None

    def dial(
        self, tls: ssl.SSLContext | None = None, request: bytes = b"", *, want_fd: bool = False
    ) -> Iterator[None]:
        """Yields whenever it must wait for the socket to be readable. Raises OSError.

        With `tls`, a TCP link is put under TLS. A Unix socket never is: it has no packets to read or alter.
        Only a link under TLS sends `request`, and then notes it in `self.request`.
        """
        self._check_user()
        tls = None if self._local else tls
        ends = name_ends(self._sock, dialing=True, both=not tls)
        ours = secrets.token_bytes(NONCE_BYTES)
        self._send(PROTOCOL + ours + self._mac(b"greet for TLS" if tls else b"greet", ours))
        theirs, mac = _split((yield from self._receive(GREETING_BYTES)))
        self._transcript = transcript = ours + theirs + ends
        if not hmac.compare_digest(mac, self._mac(b"accept", transcript)):
            raise Refused(RELAYED if any(mac) else WRONG_SECRET)
        self._send(self._mac(b"dial", transcript))
        if self._local:
            yield from self._receive(1, want_fd)
        elif tls:
            self.request = request
            self._send_signed(b"request", request)
            if request and (answer := (yield from self._receive_signed(b"answer"))):
                self.answer = answer
                return
            yield from self._start_tls(tls)
            self._send(self._mac(b"seal", transcript))

    def accept(
        self, tls: ssl.SSLContext, unproved: UnprovedGreetings, share_fd: int | None = None
    ) -> Iterator[None]:
        """As `dial`, for the other end. The dialer chooses whether `tls` is used."""
        self._check_user()
        greeting = yield from self._receive(GREETING_BYTES)
        try:
            theirs, mac = _split(greeting)
            under_tls = hmac.compare_digest(mac, self._mac(b"greet for TLS", theirs))
            if not under_tls and not hmac.compare_digest(mac, self._mac(b"greet", theirs)):
                raise Refused(WRONG_SECRET)
        except Refused:
            with suppress(OSError):  # an empty challenge lets the dialer tell its user what is wrong
                self._send(PROTOCOL.ljust(GREETING_BYTES, b"\0"))
            raise
        unproved.add(theirs)
        self.greeted = True
        ours = secrets.token_bytes(NONCE_BYTES)
        self._transcript = theirs + ours + name_ends(self._sock, dialing=False, both=not under_tls)
        self._send(PROTOCOL + ours + self._mac(b"accept", self._transcript))
        yield from self._expect(b"dial")
        unproved.discard(theirs)
        if self._local:
            self._send(b"\1", share_fd)
        elif under_tls:
            self.request = yield from self._receive_signed(b"request")
            if not self.request:
                yield from self.admit(tls)

    def reply(self, answer: bytes) -> None:
        """Answer the request for good, with at least one frame. The socket can be closed afterwards."""
        self._send_signed(b"answer", answer)

    def admit(self, tls: ssl.SSLContext) -> Iterator[None]:
        """Go on to TLS."""
        if self.request:
            self.request = b""
            self._send_signed(b"answer", b"")
        yield from self._start_tls(tls)
        yield from self._expect(b"seal")

    def _send_signed(self, label: bytes, frames: bytes) -> None:
        self._send(len(frames).to_bytes(2, "little") + frames + self._mac(label, self._transcript + frames))

    def _receive_signed(self, label: bytes) -> Generator[None, None, bytes]:
        length = int.from_bytes((yield from self._receive(2)), "little")
        if length > MAX_SIGNED_BYTES:
            raise Refused("a frame is larger than the limit")
        frames = yield from self._receive(length)
        yield from self._expect(label, frames)
        return frames

    def _expect(self, label: bytes, signed: bytes = b"") -> Iterator[None]:
        mac = yield from self._receive(MAC_BYTES)
        if not hmac.compare_digest(mac, self._mac(label, self._transcript + signed)):
            raise Refused("its proof is wrong, as that of a relayed or replayed handshake would be")

    def _start_tls(self, context: ssl.SSLContext) -> Iterator[None]:
        self.stream = stream = TlsSocket(self._sock, context)
        try:
            yield from stream.shake_hands()
        except ssl.SSLError as error:
            raise Refused(f"its TLS handshake failed ({error.reason})") from None

    def _check_user(self) -> None:
        if self._local and not same_user(self._sock):
            raise Refused("it belongs to another user, so run all of a node's processes as one user")

    def _mac(self, label: bytes, transcript: bytes) -> bytes:
        return hmac.digest(self._key, label + b"/" + PROTOCOL + transcript, "sha256")

    def _send(self, data: bytes, fd: int | None = None) -> None:
        """Send without waiting: a new socket always has room for these few bytes."""
        rights = [] if fd is None else [(socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", fd))]
        self.stream.sendmsg([data], rights, socket.MSG_NOSIGNAL)

    def _receive(self, count: int, want_fd: bool = False) -> Generator[None, None, bytes]:
        data = b""
        room = socket.CMSG_LEN(4)  # for one descriptor
        while len(data) < count:
            try:
                if want_fd:
                    more, rights, _, _ = self._sock.recvmsg(count - len(data), room, socket.MSG_CMSG_CLOEXEC)
                else:  # the kernel closes any descriptors that were sent along
                    more, rights = self.stream.recv(count - len(data)), []
            except BlockingIOError:
                yield
                continue
            if not more:
                raise ConnectionResetError("the peer hung up during the handshake")
            data += more
            if rights:
                (self.shared_fd,) = struct.unpack("i", rights[0][2])
        return data


def name_ends(sock: socket.socket, *, dialing: bool, both: bool) -> bytes:
    """The listener's address and port, and with `both` the dialer's, in the same bytes at either end."""
    if sock.family == socket.AF_UNIX:
        return b""
    here, there = sock.getsockname(), sock.getpeername()
    listener, dialer = (there, here) if dialing else (here, there)
    # An IPv4 address looks like IPv6 to a socket that takes both, and an interface's name is not shared.
    return "".join(
        f"{ip.removeprefix('::ffff:').partition('%')[0]} {port};"
        for ip, port, *_ in ([listener, dialer] if both else [listener])
    ).encode()


def _split(greeting: bytes) -> tuple[bytes, bytes]:
    if not greeting.startswith(PROTOCOL):
        raise Refused(WRONG_PROTOCOL)
    return greeting[len(PROTOCOL) : -MAC_BYTES], greeting[-MAC_BYTES:]
