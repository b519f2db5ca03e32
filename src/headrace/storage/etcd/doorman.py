"""The doorman: a small process that holds a member's TCP ports, so that no stranger ever reaches etcd.

etcd waits for ever for a handshake, stops accepting for good once it runs out of descriptors, and in some
builds crashes on a stranger's certificate. So it listens only on Unix sockets, in a private directory. The
doorman does the TLS handshake, and carries the bytes of those who have shown the run's certificate.

This file is a program. It forks the doorman and then becomes etcd, and either ends when the other does. It is
no thread of the keeper, whose pauses must not cut etcd off. For the same reason it stands in for a paused
keeper in renewing the note of custody. To stay small, it imports little else of Headrace.
"""

import contextlib
import fcntl
import json
import os
import resource
import select
import shutil
import signal
import socket
import ssl
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

# Newcomers are always accepted, and push out the oldest of whoever has the most places: a machine, this user,
# or this machine's other users. So a crowd cannot keep anybody waiting, and pushes out only itself.
MAX_UNPROVED = 256
PROOF_S = 5.0
MAX_HANDSHAKE_BYTES = 8 << 10  # a true caller's takes 1 to 3 KB
GIVE_UP_S = 20  # on a link to a machine that has vanished
CHUNK_BYTES = 1 << 16
TCP_RTO_MIN_US, LEAST_RETRANSMIT_US = 45, 20_000  # as in transport/sockets.py
COMPLAIN_EVERY_S = 10.0
CUSTODY_EVERY_S = 0.2
PREFIX, STALE_AFTER_S = "headrace-etcd-", 60.0
READABLE = select.EPOLLIN | select.EPOLLET


class Visit:
    """One caller's connection and, once it is proved, ours to etcd for it."""

    def __init__(
        self, outer: socket.socket, name: str, context: ssl.SSLContext, poller: select.epoll
    ) -> None:
        self.outer, self.name, self.began = outer, name, time.monotonic()
        self.inner: socket.socket | None = None
        self._poller = poller
        self._unsent: dict[socket.socket, bytes] = {}
        # OpenSSL is not given the socket, or it would read and parse as much as a stranger cared to send.
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._handshake_bytes_left = MAX_HANDSHAKE_BYTES

    def is_proved(self) -> bool:
        """Takes the handshake one step on. Raises OSError if it has failed."""
        try:
            arrived = _receive(self.outer, self._handshake_bytes_left)
            self._handshake_bytes_left -= self._incoming.write(arrived)
            self._tls.do_handshake()
        except (BlockingIOError, ssl.SSLWantReadError):
            if not self._handshake_bytes_left:
                raise ConnectionAbortedError("its handshake is too long") from None
            return False
        finally:
            if self._outgoing.pending:  # a new socket always has room for this kilobyte or two
                self.outer.sendall(self._outgoing.read())
        return True

    def let_in(self) -> None:
        assert self.inner is not None
        self.inner.connect(self.name)
        self._unsent[self.inner] = self._decrypt(b"")  # what came with the end of the handshake

    def carry(self) -> None:
        """Both ways, until each would block. Raises OSError once the visit is over."""
        assert self.inner is not None
        self._carry(self.outer, self._decrypt, self.inner)
        self._carry(self.inner, self._encrypt, self.outer)

    def _carry(self, source: socket.socket, convert: Callable[[bytes], bytes], sink: socket.socket) -> None:
        while True:
            if not self._unsent.get(sink):
                try:
                    self._unsent[sink] = convert(_receive(source, CHUNK_BYTES))
                except BlockingIOError:
                    return
            try:
                sent = sink.send(self._unsent[sink])
            except BlockingIOError:
                return self._poller.modify(sink, READABLE | select.EPOLLOUT)
            self._unsent[sink] = self._unsent[sink][sent:]

    def _decrypt(self, arrived: bytes) -> bytes:
        self._incoming.write(arrived)
        records = []
        with contextlib.suppress(ssl.SSLWantReadError):
            while record := self._tls.read(CHUNK_BYTES):  # none after TLS's farewell, which TCP's follows
                records.append(record)
        return b"".join(records)

    def _encrypt(self, plain: bytes) -> bytes:
        self._tls.write(plain)
        return self._outgoing.read()


def _receive(sock: socket.socket, most_bytes: int) -> bytes:
    if not (arrived := sock.recv(most_bytes)):
        raise ConnectionResetError("it hung up")
    return arrived


class Doorman:
    def __init__(
        self,
        ports: dict[socket.socket, str],
        context: ssl.SSLContext,
        lifeline: int,
        is_own_call: Callable[[socket.socket], bool],
    ) -> None:
        """`ports` are bound, and each has the name of etcd's socket behind it."""
        self._is_own_call = is_own_call
        self._context, self._lifeline = context, lifeline
        self._shut, self._open = ports, dict[int, tuple[socket.socket, str]]()
        self._visits: dict[int, Visit] = {}  # by either descriptor
        self._unproved: dict[Visit, str] = {}  # oldest first, each with where it is from
        self._due: dict[int, None] = {}  # ports and unproved callers that await their turn, oldest first
        self._places = min(MAX_UNPROVED, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._complained_at = -COMPLAIN_EVERY_S
        self._poller = select.epoll()
        self._poller.register(lifeline, select.EPOLLIN)

    def run(self) -> None:
        """Returns once etcd has ended."""
        while True:
            self._open_ports()
            for fd, _ in self._poller.poll(0 if self._due else 0.005 if self._shut else 1.0):
                if fd == self._lifeline:
                    return
                if fd in self._visits and self._visits[fd].inner:
                    self._advance(self._visits[fd])
                else:
                    self._due[fd] = None
            if self._due:  # only one, so that no crowd's handshakes hold up a swap or a heartbeat
                del self._due[fd := next(iter(self._due))]
                if fd in self._open:
                    self._accept(*self._open[fd])
                elif fd in self._visits:
                    self._advance(self._visits[fd])
            while (
                self._unproved and time.monotonic() - (oldest := next(iter(self._unproved))).began > PROOF_S
            ):
                self._end(oldest, "it did not finish the handshake in time")

    def _open_ports(self) -> None:
        """Only once etcd listens, so that a caller is refused until then, and knows that it sent nothing."""
        for port in [port for port, name in self._shut.items() if os.path.exists(name)]:
            port.listen(socket.SOMAXCONN)
            self._open[port.fileno()] = port, self._shut.pop(port)
            self._poller.register(port, select.EPOLLIN)

    def _accept(self, port: socket.socket, name: str) -> None:
        if len(self._unproved) >= self._places:
            ((most, _),) = Counter(self._unproved.values()).most_common(1)
            oldest = next(visit for visit, origin in self._unproved.items() if origin == most)
            self._end(oldest, "it was slow while many others called")
        try:
            outer, (host, *_) = port.accept()
            _tune(outer)
        except OSError:  # it has hung up, or no descriptor is free
            return
        visit = self._visits[outer.fileno()] = Visit(outer, name, self._context, self._poller)
        is_near = host.removeprefix("::ffff:").startswith("127.")  # of which anybody may use any address
        self._unproved[visit] = "this user" if self._is_own_call(outer) else "loopback" if is_near else host
        self._poller.register(outer, READABLE)

    def _advance(self, visit: Visit) -> None:
        try:
            if visit.inner is None:
                if not visit.is_proved():
                    return
                del self._unproved[visit]
                visit.inner = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                self._visits[visit.inner.fileno()] = visit
                self._poller.register(visit.inner, READABLE)
                visit.let_in()
            visit.carry()
        except FileNotFoundError:
            raise  # something has cleared the temporary directory, and only a new start mends that
        except OSError as error:
            self._end(visit, str(error))

    def _end(self, visit: Visit, why: str) -> None:
        if visit in self._unproved and time.monotonic() - self._complained_at >= COMPLAIN_EVERY_S:
            self._complained_at = time.monotonic()
            _say(f"rejected connection: {why}")
        self._unproved.pop(visit, None)
        for sock in filter(None, (visit.outer, visit.inner)):
            del self._visits[sock.fileno()]
            sock.close()


def _tune(sock: socket.socket) -> None:
    sock.setblocking(False)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, GIVE_UP_S // 2)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, GIVE_UP_S // 4)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, GIVE_UP_S * 1000)
    with contextlib.suppress(OSError):
        sock.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, LEAST_RETRANSMIT_US)


def _say(words: str) -> None:
    with contextlib.suppress(OSError):  # the disk may be full
        os.write(2, f"doorman: {words}\n".encode())


def _bind(host: str, port: int) -> socket.socket:
    # Every address means both kinds, since a name may lead one machine to IPv4 and another to IPv6.
    both = host in ("0.0.0.0", "::") and socket.has_dualstack_ipv6()
    sock = socket.socket(socket.AF_INET6 if both or ":" in host else socket.AF_INET)
    if both:
        sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    sock.bind(("::" if both else host, port))
    sock.setblocking(False)
    sock.set_inheritable(True)  # so that `ss -p` shows the port as etcd's
    return sock


def _context(authority: str, certificate: str, key: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode, context.num_tickets = ssl.CERT_REQUIRED, 0
    with contextlib.suppress(ValueError, ssl.SSLError):  # an older OpenSSL, which has no dear ones
        context.set_ecdh_curve("X25519")  # or a stranger could choose a group that takes 150 ms
    context.load_verify_locations(authority)
    context.load_cert_chain(certificate, key)
    return context


def _signal_on_hang_up(lifeline: socket.socket, signal_number: int) -> None:
    """The kernel sends this process that signal when the other end closes, also after an exec."""
    fcntl.fcntl(lifeline, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal_number)
    fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)


def _enter_private_directory(names: set[str]) -> str:
    """In the first place that can hold those sockets. A full disk must not keep a member from starting."""
    places = ["/tmp", "/dev/shm", "/var/tmp"]
    with contextlib.suppress(KeyError, OSError):
        places.insert(0, os.path.abspath(os.environ["TMPDIR"] or "/tmp"))
    for place in places:
        with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
            private = tempfile.mkdtemp(prefix=PREFIX, dir=place)
            undo.callback(shutil.rmtree, private, ignore_errors=True)
            os.chdir(private)
            for name in names:  # if etcd failed at this, its data would be blamed
                with socket.socket(socket.AF_UNIX) as trial:
                    trial.bind(name)
            for name in names:
                os.unlink(name)
            undo.pop_all()
            return private
    raise OSError(f"no usable temporary directory among {places}: set TMPDIR")


def _clear_stale(directory: Path) -> None:
    """Those of doormen that were killed. A live one has its directory locked."""
    for path in directory.glob(f"{PREFIX}*"):
        with contextlib.suppress(OSError):
            facts = path.lstat()
            if facts.st_uid == os.geteuid() and time.time() - facts.st_mtime > STALE_AFTER_S:
                lock = os.open(path, os.O_RDONLY)
                try:
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    shutil.rmtree(path)
                finally:
                    os.close(lock)


def _keep_custody(lifeline: int, data: str, index: int, start: str) -> None:
    """Until etcd ends. It has a thread of its own, so that a slow disk holds up no caller."""
    from headrace.storage.etcd.custody import Custody

    custody = Custody(Path(data), index, start)
    while not select.select([lifeline], [], [], CUSTODY_EVERY_S)[0]:
        custody.stand_in()


def main(
    routes: list[tuple[str, int, str]],
    credentials: list[str],
    custody: tuple[str, int, str],
    libraries: list[str],
    etcd: list[str],
) -> None:
    ports, context = {_bind(host, port): name for host, port, name in routes}, _context(*credentials)
    # etcd takes only a bare name for a Unix socket. The keeper's directory will not do: it may be on a file
    # system that has no sockets, and people copy it.
    private = _enter_private_directory(set(ports.values()))
    fcntl.flock(os.open(private, os.O_RDONLY), fcntl.LOCK_EX)
    etcds, doormans = socket.socketpair()
    _signal_on_hang_up(etcds, signal.SIGKILL)
    if os.fork():
        etcds.set_inheritable(True)
        doormans.close()
        os.execv(etcd[0], etcd)
    etcds.close()
    _signal_on_hang_up(doormans, signal.SIGCONT)  # or a stopped doorman would keep the ports
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.SIG_IGN)
    sys.path += libraries
    from headrace.transport.owners import is_own_call

    threading.Thread(target=_keep_custody, args=(doormans.fileno(), *custody), daemon=True).start()
    try:
        _clear_stale(Path(private).parent)
        Doorman(ports, context, doormans.fileno(), is_own_call).run()
    finally:
        for port in ports:
            port.close()
        shutil.rmtree(private, ignore_errors=True)


if __name__ == "__main__":
    try:
        main(**json.loads(sys.argv[1]), etcd=sys.argv[2:])
    except OSError as error:
        _say(str(error).lower())
        os.kill(os.getpid(), signal.SIGKILL)  # any other end would be blamed on etcd's data
