"""The keeper's clients of etcd's JSON gateway: `EtcdClient` for keys, and `AdminClient` for members.

`EtcdClient` sends its calls to one member: at first our own, then each new etcd leader. A steady probe of
that member's status moves it on when the member is silent or has no leader. A proposal that was forwarded to
a leader who then paused is never answered, so calls are given up at a short deadline, or as soon as the probe
sees a new term. A call that may have been sent is never sent again: its caller hears None, and reads to learn
what happened (see protocol/log/swap.py).
"""

import base64
import http.client
import json
import select
import socket
import ssl
from base64 import b64decode
from collections.abc import Callable
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

import h11
import msgspec

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.protocol.log.swap import POINTER_KEY, Contents
from headrace.storage.etcd.settings import (
    MOST_REQUEST_BYTES,
    SLOW_SYNC_S,
    Address,
    Resolved,
    client_addresses,
    peer_addresses,
    write_credentials,
)
from headrace.transport.host import RealHost
from headrace.transport.keeper_addresses import located
from headrace.transport.sockets import resend_soon

# Changing the list of members. These calls block, so they are made on the supervisor's thread.

REQUEST_HEADERS = {"Grpc-Metadata-Hasleader": "true"}  # with no leader, refuse at once instead of waiting


class NoAnswer(Exception):
    """etcd refused, or said nothing in time. The request may still take effect."""


@dataclass(frozen=True)
class EtcdMember:
    """One member in etcd's list of them."""

    id: int
    peer_url: str
    has_started: bool
    is_learner: bool


def parse_members(answer: dict[str, Any]) -> list[EtcdMember]:
    return [
        EtcdMember(int(member["ID"]), member["peerURLs"][0], "clientURLs" in member, "isLearner" in member)
        for member in answer.get("members", [])
    ]


@dataclass(frozen=True)
class AdminClient:
    """Talks to one member, usually another keeper's."""

    address: Address
    context: ssl.SSLContext
    timeout_s: float

    def commit_nothing(self) -> None:
        """Returns once a majority has this member's whole log, and this member has applied it."""
        self._call("kv/deleterange", key=base64.b64encode(b"no such key").decode())

    def members(self) -> list[EtcdMember]:
        return parse_members(self._call("cluster/member/list"))

    def remove(self, member: EtcdMember) -> None:
        self._call("cluster/member/remove", ID=str(member.id))

    def add_learner(self, peer_url: str) -> None:
        self._call("cluster/member/add", peerURLs=[peer_url], isLearner=True)

    def readdress(self, member: EtcdMember, peer_url: str) -> None:
        self._call("cluster/member/update", ID=str(member.id), peerURLs=[peer_url])

    def promote(self, member: EtcdMember) -> None:
        """etcd refuses until the learner has caught up."""
        self._call("cluster/member/promote", ID=str(member.id))

    def _call(self, path: str, **request: object) -> dict[str, Any]:
        connection = http.client.HTTPSConnection(*self.address, timeout=self.timeout_s, context=self.context)
        try:
            connection.request("POST", f"/v3/{path}", json.dumps(request), REQUEST_HEADERS)
            response = connection.getresponse()
            if response.status != http.client.OK:
                raise NoAnswer(response.read(200).decode(errors="replace"))
            answer: dict[str, Any] = json.load(response)
            return answer
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise NoAnswer(repr(error)) from error
        finally:
            connection.close()


# Connections that never block. They need no thread, which matters because a thread would wait for the
# interpreter lock after each system call whenever the keeper's loop is busy.

CHUNK_BYTES = 1 << 18
HEADERS = [("Host", "etcd"), *REQUEST_HEADERS.items()]


class HttpsConnection:
    """Carries one request at a time. Call `advance` whenever `poller` reports `fd`."""

    def __init__(self, where: Resolved, context: ssl.SSLContext, poller: select.epoll) -> None:
        family, address = where
        with socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            resend_soon(plain)
            self._socket = context.wrap_socket(plain, do_handshake_on_connect=False)
        self._socket.connect_ex(address)  # a failure shows in the handshake
        self.fd, self._poller = self._socket.fileno(), poller
        self.is_up = False  # until it is, nothing of a request has left
        self._http = h11.Connection(h11.CLIENT)
        self._unsent, self._status, self._body = memoryview(b""), 0, bytearray()
        self._awaited = select.EPOLLOUT
        poller.register(self.fd, self._awaited)

    def post(self, path: str, body: bytes) -> None:
        headers = [*HEADERS, ("Content-Length", str(len(body)))]
        events = h11.Request(method="POST", target=path, headers=headers), h11.Data(body), h11.EndOfMessage()
        self._unsent = memoryview(b"".join(self._http.send(event) or b"" for event in events))

    def advance(self) -> tuple[int, bytearray] | None:
        """The status and the body, once they are whole. OSError if the connection is of no more use."""
        try:
            if not self.is_up:
                self._socket.do_handshake()
                self.is_up = True
            while self._unsent:
                self._unsent = self._unsent[self._socket.send(self._unsent[:CHUNK_BYTES]) :]
            self._await(select.EPOLLIN)
            return self._receive()
        except ssl.SSLWantReadError:
            self._await(select.EPOLLIN)
        except ssl.SSLWantWriteError:
            self._await(select.EPOLLOUT)
        except h11.ProtocolError as error:
            raise ConnectionError(str(error)) from error
        return None

    def close(self) -> None:
        self._poller.unregister(self.fd)
        self._socket.close()

    def _receive(self) -> tuple[int, bytearray]:
        while True:
            match self._http.next_event():
                case h11.NEED_DATA:
                    self._http.receive_data(self._socket.recv(CHUNK_BYTES))
                case h11.Response(status_code=status):
                    self._status, self._body = status, bytearray()
                case h11.Data(data=data):
                    self._body += data
                case h11.EndOfMessage():
                    self._http.start_next_cycle()
                    return self._status, self._body
                case _:
                    raise ConnectionError("etcd closed the connection")

    def _await(self, event: int) -> None:
        if event != self._awaited:
            self._awaited = event
            self._poller.modify(self.fd, event)


MAX_BUSY, MAX_IDLE = 4, 2
MAX_IDLE_S = 3.0  # one that has lain idle for longer may have been cut without a word, so it is not used

Answer = dict[str, Any]


@dataclass(eq=False)
class Call:
    member: int
    path: str
    body: bytes
    done: Callable[["Call"], None]
    began: float = 0.0
    answer: Answer | None = None
    sent: bool = False  # if not, it certainly had no effect
    timed_out: bool = False
    abandoned: bool = False  # by us, which says nothing against the member


class ConnectionPool:
    """Makes calls from the keeper's loop, each on a connection of its own and with a deadline."""

    def __init__(self, addresses: list[Address], context: ssl.SSLContext, host: RealHost) -> None:
        self._addresses, self._context, self._host = addresses, context, host
        self._resolved: dict[int, Resolved | None] = {
            member: address.resolve() for member, address in enumerate(addresses) if address.is_numeric
        }
        self._resolving: set[int] = set()
        self._busy: dict[Call, HttpsConnection] = {}  # the oldest first
        self._idle: dict[HttpsConnection, Call] = {}  # and the last call on it
        # The host watches only for reading, but an epoll is readable when any socket in it can go on.
        self._poller = select.epoll()
        host.watch(self._poller.fileno(), self._poll)
        for member in range(len(addresses)):
            self._resolve(member)

    @property
    def is_busy(self) -> bool:
        return bool(self._busy)

    def start(self, call: Call, deadline_s: float) -> None:
        """`call.done` follows exactly once, and never before this returns."""
        call.began = self._host.now()
        if len(self._busy) >= MAX_BUSY + len(self._addresses):  # a read may go to every member at once
            self._fail(next(iter(self._busy)))
        if not (connection := self._connection_to(call.member)):
            self._host.after(0, lambda: call.done(call))
            return
        self._busy[call] = connection
        connection.post(call.path, call.body)
        self._host.after(deadline_s, lambda: self._expire(call))
        if connection.is_up:
            self._advance(call)

    def readdress(self, addresses: list[Address]) -> None:
        moved = {member for member, address in enumerate(addresses) if address != self._addresses[member]}
        self._addresses = addresses
        for member in moved:
            self._resolved[member] = addresses[member].resolve() if addresses[member].is_numeric else None
        for connection in [connection for connection, last in self._idle.items() if last.member in moved]:
            del self._idle[connection]
            connection.close()
        self.abandon(lambda call: call.member in moved)

    def abandon(self, is_hopeless: Callable[[Call], bool]) -> None:
        for call in list(filter(is_hopeless, self._busy)):
            call.abandoned = True
            self._fail(call)

    def _connection_to(self, member: int) -> HttpsConnection | None:
        self._drop_closed()
        for connection, last in self._idle.items():
            if last.member == member:
                del self._idle[connection]
                return connection
        if not (where := self._resolved.get(member)):
            self._resolve(member)
            return None
        try:
            return HttpsConnection(where, self._context, self._poller)
        except OSError:
            return None

    def _resolve(self, member: int) -> None:
        def resolved(where: Resolved | None) -> None:
            self._resolving.remove(member)
            self._resolved[member] = where or self._resolved.get(member)

        if not self._addresses[member].is_numeric and member not in self._resolving:
            self._resolving.add(member)
            self._host.in_thread(self._addresses[member].resolve, resolved)

    def _drop_closed(self) -> set[int]:
        """An idle connection has nothing to say but that it closed. Returns the other sockets that
        are ready.
        """
        ready = {fd for fd, _ in self._poller.poll(0)}
        stale = self._host.now() - MAX_IDLE_S
        for connection in [c for c, last in self._idle.items() if c.fd in ready or last.began < stale]:
            del self._idle[connection]
            connection.close()
        return ready

    def _poll(self) -> None:
        ready = self._drop_closed()
        for call in [call for call, connection in self._busy.items() if connection.fd in ready]:
            self._advance(call)

    def _advance(self, call: Call) -> None:
        connection = self._busy[call]
        try:
            if not (response := connection.advance()):
                return
            status, body = response
            call.answer = msgspec.json.decode(body) if status == HTTPStatus.OK else None
        except (OSError, msgspec.DecodeError):
            self._fail(call)
            return
        self._idle[connection] = call
        if len(self._idle) > MAX_IDLE:
            stalest = next(iter(self._idle))
            del self._idle[stalest]
            stalest.close()
        self._finish(call)

    def _expire(self, call: Call) -> None:
        if call in self._busy:
            self._advance(call)  # it may be we who were paused, with the answer long here
        if call in self._busy:
            call.timed_out = True
            self._fail(call)

    def _fail(self, call: Call) -> None:
        self._busy[call].close()
        self._resolve(call.member)  # a replaced machine may have a new address
        self._finish(call)

    def _finish(self, call: Call) -> None:
        call.sent = self._busy.pop(call).is_up
        self._host.after(0, lambda: call.done(call))


# Reading and swapping keys.

PROBE_EVERY_S, HASTY_PROBE_EVERY_S = 0.1, 0.02
MIN_PROBE_DEADLINE_S, MIN_DEADLINE_S, MAX_DEADLINE_S = 0.2, 0.4, 5.0
OWN_DEADLINE_S = 2.0
SLOWEST_BYTES_PER_S = 4e6
REFUSAL_DELAY_S = 0.02  # so that a caller who retries at once does not spin
AVOID_LEADER_S = 2.0
COMPACT_EVERY_S, SLOW_DISK_COMPACT_EVERY_S = 1.0, 10.0  # each takes two syncs, in which no swap is applied
TIMEOUTS_BEFORE_MOVING = 2  # a member whose disk hangs still answers the probe
POINTER = POINTER_KEY.encode()
KEY_OVERHEAD_BYTES = 128  # covers a key's framing, and the request's own


class Deadline:
    """Doubles when it is missed, and sinks back towards a few times what calls take."""

    def __init__(self, least_s: float) -> None:
        self.seconds = self._least_s = least_s

    def learn(self, call: Call, now: float) -> None:
        if call.timed_out:
            self.seconds = min(2 * self.seconds, MAX_DEADLINE_S)
        elif call.answer is not None:
            self.seconds = min(max(self._least_s, 0.8 * self.seconds, 3 * (now - call.began)), MAX_DEADLINE_S)


class EtcdClient:
    def __init__(self, run: Run, index: int, host: RealHost) -> None:
        self.leader: int | None = None  # the keeper whose member leads etcd
        self._host, self._member = host, index
        self._run, run = run, located(run)
        self._peer_urls = [address.url for address in peer_addresses(run)]
        self.count = len(self._peer_urls)
        context = write_credentials(run, index).client_context()
        self._pool = ConnectionPool(client_addresses(run), context, host)
        # Apart, so that it never takes the place of a connection that the next swap would use.
        self._own = ConnectionPool([client_addresses(run)[index]], context, host)
        self._deadline, self._probe_deadline = Deadline(MIN_DEADLINE_S), Deadline(MIN_PROBE_DEADLINE_S)
        self._deadline_of_one = Deadline(MIN_DEADLINE_S)  # apart, or a paused member would stretch the swaps'
        self._timeouts = self._followed_term = 0
        self._keepers: dict[int, int] = {}  # by member id
        self._term, self._term_seen_at = 0, 0.0
        self._last_leader: int | None = None
        self._uncompacted = 0  # the revision of our latest swap, until those before it are dropped
        self._compacted_at, self._quickest_swap_s = host.now(), MAX_DEADLINE_S  # the latter since then
        host.after(0, self._probe)

    def follow_replacements(self) -> None:
        run = located(self._run)
        self._peer_urls, self._keepers = [address.url for address in peer_addresses(run)], {}
        self._pool.readdress(client_addresses(run))

    def read(self, prefix: str, done: Callable[[Contents | None], None]) -> None:
        start = prefix.encode()
        end = start[:-1] + bytes([start[-1] + 1]) if start else b"\0"  # to etcd, \0 to \0 is everything
        request = {"key": start or b"\0", "range_end": end}
        self._call("range", request, lambda answer: done(None if answer is None else _contents(answer)))

    def read_from(self, member: int, done: Callable[[Contents | None], None]) -> None:
        def ended(call: Call) -> None:
            self._deadline_of_one.learn(call, self._host.now())
            done(None if call.answer is None else _contents(call.answer))

        body = msgspec.json.encode({"key": b"\0", "range_end": b"\0"})
        self._pool.start(Call(member, "/v3/kv/range", body, ended), self._deadline_of_one.seconds)

    def read_own(self, done: Callable[[bool], None]) -> None:
        """Whether our own member answers a read, for which it must vote and have applied every swap."""
        body = msgspec.json.encode({"key": POINTER, "count_only": True})
        call = Call(0, "/v3/kv/range", body, lambda ended: done(ended.answer is not None))
        self._own.start(call, OWN_DEADLINE_S)

    @property
    def current(self) -> int:
        return self._member

    def prefer(self, member: int) -> None:
        self._member, self._timeouts = member, 0

    def move_lead(self, leader: int, successor: int) -> None:
        for member_id, keeper in self._keepers.items():
            if keeper == successor:
                body = msgspec.json.encode({"targetID": str(member_id)})
                call = Call(leader, "/v3/maintenance/transfer-leadership", body, lambda _: None)
                self._pool.start(call, MAX_DEADLINE_S)

    def swap(
        self, revision: int, puts: dict[str, bytes], deletes: list[str], done: Callable[[int | None], None]
    ) -> None:
        """Raises HeadraceError, which ends the keeper, if etcd would refuse it at every try."""
        _check_size(puts, deletes)
        request = {
            "compare": [{"key": POINTER, "target": "MOD", "result": "EQUAL", "mod_revision": str(revision)}],
            "success": [
                *({"request_put": {"key": key.encode(), "value": value}} for key, value in puts.items()),
                *({"request_delete_range": {"key": key.encode()}} for key in deletes if key not in puts),
            ],
        }
        began = self._host.now()

        def answered(answer: Answer | None) -> None:
            if revision := None if answer is None else _new_revision(answer):
                self._uncompacted = revision
                self._quickest_swap_s = min(self._quickest_swap_s, self._host.now() - began)
            done(revision)

        self._call("txn", request, answered)

    def _call(self, verb: str, request: object, done: Callable[[Answer | None], None]) -> None:
        body = msgspec.json.encode(request)  # bytes become base64, as etcd wants them
        self._attempt(f"/v3/kv/{verb}", body, done, len(self._peer_urls), self._host.now() + MIN_DEADLINE_S)

    def _attempt(
        self, path: str, body: bytes, done: Callable[[Answer | None], None], members: int, give_up_at: float
    ) -> None:
        """A method, because closures that called each other would leave a cycle behind for every swap."""

        def ended(call: Call) -> None:
            self._deadline.learn(call, self._host.now())
            self._timeouts = self._timeouts + 1 if call.timed_out else 0
            if call.answer is not None:
                done(call.answer)
                return
            failed = not call.sent or not call.timed_out or self._timeouts >= TIMEOUTS_BEFORE_MOVING
            if failed and not call.abandoned:
                self._leave(call.member)
            if not call.sent and members > 1 and self._host.now() < give_up_at:
                self._attempt(path, body, done, members - 1, give_up_at)
            else:
                self._host.after(
                    0 if call.timed_out or call.abandoned else REFUSAL_DELAY_S, lambda: done(None)
                )

        call = Call(self._member, path, body, ended)
        self._pool.start(call, self._deadline.seconds + len(body) / SLOWEST_BYTES_PER_S)

    def _leave(self, member: int) -> None:
        if member != self._member:
            return
        self._member, self._timeouts = (member + 1) % len(self._peer_urls), 0
        # Whoever led until just now is the likeliest cause of the trouble.
        if self._member == self._last_leader and self._host.now() - self._term_seen_at < AVOID_LEADER_S:
            self._member = (self._member + 1) % len(self._peer_urls)

    def _probe(self) -> None:
        call = Call(self._member, "/v3/maintenance/status", b"{}", self._on_status)
        self._pool.start(call, self._probe_deadline.seconds)

    def _on_status(self, call: Call) -> None:
        self._probe_deadline.learn(call, self._host.now())
        status = call.answer or {}
        leader_id, term = int(status.get("leader", 0)), int(status.get("raftTerm", 0))
        self.leader = self._keepers.get(leader_id)
        if not leader_id or status.get("isLearner"):
            self._leave(call.member)
            if call.timed_out and self._member != call.member:  # it has been silent ever since these began
                self._pool.abandon(lambda other: other.member == call.member and other.began > call.began)
        else:
            if term > self._term > 0:  # even a call made a moment ago may have gone to the old leader
                self._pool.abandon(lambda _: True)
            self._term, self._term_seen_at, self._last_leader = term, call.began, self.leader
            if self.leader is None:
                listing = Call(call.member, "/v3/cluster/member/list", b"{}", self._on_members)
                self._pool.start(listing, self._probe_deadline.seconds)
                return
            if term > self._followed_term:  # only once, since the leader may be out of our reach
                self._member, self._followed_term = self.leader, term
        waiting = not leader_id or self._pool.is_busy
        every_s = COMPACT_EVERY_S if self._quickest_swap_s < SLOW_SYNC_S else SLOW_DISK_COMPACT_EVERY_S
        if leader_id and self._uncompacted and self._host.now() > self._compacted_at + every_s:
            return self._compact()
        self._host.after(HASTY_PROBE_EVERY_S if waiting else PROBE_EVERY_S, self._probe)

    def _compact(self) -> None:
        """Nobody reads an old revision. This takes a probe's turn, and so needs no connection of its own."""
        body = msgspec.json.encode({"revision": str(self._uncompacted)})
        self._uncompacted, self._compacted_at, self._quickest_swap_s = 0, self._host.now(), MAX_DEADLINE_S
        call = Call(self._member, "/v3/kv/compaction", body, lambda _: self._probe())
        self._pool.start(call, self._probe_deadline.seconds)

    def _on_members(self, call: Call) -> None:
        members = [
            member for member in parse_members(call.answer or {}) if member.peer_url in self._peer_urls
        ]
        self._keepers = {member.id: self._peer_urls.index(member.peer_url) for member in members}
        self._host.after(PROBE_EVERY_S, self._probe)


def _check_size(puts: dict[str, bytes], deletes: list[str]) -> None:
    nbytes = sum(map(len, puts.values())) + sum(len(key) + KEY_OVERHEAD_BYTES for key in (*puts, *deletes))
    if nbytes > MOST_REQUEST_BYTES:
        largest = max(puts, key=lambda key: len(puts[key]))
        raise HeadraceError(
            f"The run's state needs {nbytes / 1e6:.1f} MB in etcd, which takes only "
            f"{MOST_REQUEST_BYTES / 1e6:.1f}; `{largest}` is the largest part. No commit is lost. Start this "
            "keeper again and, if this recurs, start a new run from the weights that `headrace export` saves."
        )


def _contents(answer: Answer) -> Contents:
    pairs = {b64decode(pair.get("key", "")).decode(errors="replace"): pair for pair in answer.get("kvs", [])}
    revision = int(pairs[POINTER_KEY].get("mod_revision", 0)) if POINTER_KEY in pairs else 0
    return revision, {key: b64decode(pair.get("value", "")) for key, pair in pairs.items()}


def _new_revision(answer: Answer) -> int:
    return int(answer["header"]["revision"]) if answer.get("succeeded") else 0
