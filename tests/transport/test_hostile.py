"""Whatever a stranger or a faulty network sends is refused and logged, and the listener goes on."""

import os
import resource
import socket
import struct
import time
import tracemalloc
from contextlib import ExitStack, suppress
from zlib import crc32

import msgspec
import psutil
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from headrace.core.host import Receiver
from headrace.core.messages import Bye, Dismiss, FeederJoin, Message, Redirect, Taken, all_messages
from headrace.transport import handshake, tls
from headrace.transport.blocking import Connection
from headrace.transport.certificates import derive_certificates
from headrace.transport.frames import MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, frame
from headrace.transport.handshake import GREETING_BYTES, MAC_BYTES, Handshake
from headrace.transport.host import RealHost
from headrace.transport.listener import MAX_UNPROVED, RETRY_S
from headrace.transport.sockets import resolve
from tests.transport.rig import (
    ANY_PORT,
    OTHER_RUN,
    RUN,
    Echo,
    Recorder,
    cargo,
    idle,
    noise,
    off_loop,
    until,
    with_tls,
)

encode = msgspec.msgpack.encode


def raw(address):
    family, target = resolve(address)
    sock = socket.socket(family)
    sock.connect(target)
    sock.setblocking(False)
    return sock


def proved(host, address):
    sock = raw(address)
    for _ in Handshake(sock, RUN.link_key).dial():
        idle(host, 0)
    return sock


def hung_up(sock):
    try:
        while sock.recv(1 << 16):
            pass
    except BlockingIOError:
        return False
    except ConnectionError:
        pass
    return True


def assert_still_serves(host, address, server):
    client = Recorder()
    link = host.dial(address, client)
    link.send(Taken(777))
    until(host, lambda: Taken(777) in server.messages or client.down)
    assert server.messages.pop() == Taken(777)
    link.close()


class Tap:
    """A proxy for one connection that records what the dialer sends, and may flip one bit either way."""

    def __init__(self, host, target, flip_up=-1, flip_down=-1):
        self._host, self.front = host, socket.create_server(("127.0.0.1", 0))
        self.find_target = lambda: target
        self.address = f"127.0.0.1:{self.front.getsockname()[1]}"
        self.up, self.down = bytearray(), bytearray()
        self.swap = b"", b""
        self._socks = [self.front]
        host.watch(self.front.fileno(), lambda: self._join(flip_up, flip_down))

    def _join(self, flip_up, flip_down):
        near, far = self.front.accept()[0], raw(self.find_target())
        self._socks += [near, far]
        self._host.watch(near.fileno(), lambda: self._pass(near, far, self.up, flip_up))
        self._host.watch(far.fileno(), lambda: self._pass(far, near, self.down, flip_down))

    def _pass(self, source, sink, record, flip):
        with suppress(OSError):
            if data := source.recv(1 << 16):
                start = len(record)
                record += data.replace(*self.swap)
                if start <= flip // 8 < len(record):
                    record[flip // 8] ^= 1 << flip % 8
                sink.sendall(record[start:])
                return
        self.close()

    def close(self):
        while self._socks:
            if self._socks[-1].fileno() >= 0:
                self._host.unwatch(self._socks[-1].fileno())
            self._socks.pop().close()


@pytest.fixture
def on_the_path(monkeypatch):
    """Lets a Tap play somebody who reads and alters packets, which leaves a link's addresses as they are."""
    monkeypatch.setattr(handshake, "name_ends", lambda *_, **__: b"")


@pytest.mark.parametrize("bulk", [False, True])
def test_a_relay_is_refused_and_sent_no_proof(host, caplog, bulk):
    server, client = Recorder(), Recorder()
    tap = Tap(host, host.listen(ANY_PORT, server, limit=4))
    host.dial(tap.address, client, bulk=bulk).send(Taken(1))
    until(host, lambda: client.down or server.messages)
    tap.close()
    assert not server.messages and len(tap.up) == GREETING_BYTES and "may be relaying" in caplog.text


@pytest.mark.parametrize(("bulk", "arrives"), [(True, False), (False, True)])
def test_a_relay_that_gives_the_port_back_to_its_owner_can_at_most_pass_tls_on(host, bulk, arrives):
    """Both connections then have the same listener's address. To the owner, this is a dialer behind NAT."""
    server, client = Recorder(), Recorder()
    tap = Tap(host, None)

    def hand_back():
        host.unwatch(tap.front.fileno())
        tap.front.close()
        return host.listen(tap.address, server, limit=4)

    tap.find_target = hand_back
    host.dial(tap.address, client, bulk=bulk).send(*cargo(b"a private sample"))
    until(host, lambda: client.down or server.messages)
    tap.close()
    assert bool(server.messages) == arrives and b"private" not in tap.up


@pytest.mark.parametrize(
    ("setting", "bulk", "readable"),
    [("control", False, False), ("control", True, True), ("all", True, False)],
)
def test_only_bulk_links_can_be_read_and_one_setting_ends_that(host, on_the_path, setting, bulk, readable):
    ours, client = RealHost(with_tls(setting), host.loop), Recorder()
    tap = Tap(host, ours.listen(ANY_PORT, Echo(), limit=4))
    ours.dial(tap.address, client, bulk=bulk).send(*cargo(b"a private sample"))
    until(host, lambda: client.messages)
    tap.close()
    ours.close()
    assert bytes(client.payloads[0]) == b"a private sample"
    assert [b"private" in tap.up, b"private" in tap.down] == [readable, readable]


def test_a_process_that_would_not_encrypt_is_refused_by_those_that_do(host, caplog):
    strict, server, client = RealHost(with_tls("all"), host.loop), Recorder(), Recorder()
    host.dial(strict.listen(ANY_PORT, server, limit=4), client, bulk=True).send(Bye())
    until(host, lambda: client.down or server.messages)
    strict.close()
    assert not server.messages and "held_out_share or tls" in caplog.text


@pytest.mark.parametrize("forged", ["dialer", "listener"])
def test_each_end_checks_the_others_certificate(host, caplog, forged):
    """The impostor trusts the run's authority, and gets through the first handshake, so only TLS is tried."""
    impostor, server, client = RealHost(RUN, host.loop), Recorder(), Recorder()
    impostor._network.tls = tls._make_contexts(OTHER_RUN)
    for context in impostor._network.tls:
        context.load_verify_locations(cadata=derive_certificates(RUN).authority.decode())
    dialer, listener = (impostor, host) if forged == "dialer" else (host, impostor)
    dialer.dial(listener.listen(ANY_PORT, server, limit=4), client).send(Bye())
    until(host, lambda: client.down or server.messages)
    impostor.close()
    assert not server.messages and "CERTIFICATE_VERIFY_FAILED" in caplog.text


def test_a_tls_session_that_was_spliced_onto_another_handshake_is_refused(host, caplog):
    server = Recorder()
    address = host.listen(ANY_PORT, server, limit=4)
    with raw(address) as sock:
        spliced = Handshake(sock, RUN.link_key)
        mac = spliced._mac
        spliced._mac = lambda label, transcript: mac(label, b"another" if label == b"seal" else transcript)
        for _ in spliced.dial(tls.contexts(RUN).dialer):
            idle(host, 0)
        spliced.stream.sendmsg([frame(encode(Bye()), 0)])
        until(host, lambda: hung_up(sock) or server.messages)
    assert not server.messages and "proof is wrong" in caplog.text


def test_a_flipped_bit_under_tls_takes_the_link_down_undelivered(host, on_the_path, caplog):
    server = Recorder()
    address = host.listen(ANY_PORT, server, limit=4)

    def send_through(tap):
        client, before = Recorder(), len(server.messages)
        link = host.dial(tap.address, client)
        link.send(*cargo(noise(100)))
        until(host, lambda: client.down or len(server.messages) > before)
        link.close()
        tap.close()

    send_through(whole := Tap(host, address))
    for byte in range(len(whole.up) - 100, len(whole.up), 9):
        send_through(Tap(host, address, flip_up=8 * byte))
    assert len(server.messages) == 1 and "TLS rejected" in caplog.text


class Parent(Recorder):
    """Answers a request to join as it was told to, and hangs up if that is the end of it."""

    def __init__(self, answer, final):
        super().__init__()
        self._answer, self._final = answer, final

    def on_message(self, link, message, payload):
        super().on_message(link, message, payload)
        link.send(self._answer)
        if self._final:
            link.finish()


@pytest.mark.parametrize(
    ("answer", "final", "encrypted"),
    [
        (Redirect("elsewhere"), True, False),
        (Redirect("elsewhere"), False, True),
        (Dismiss("elsewhere" * 1000), True, True),
        (Taken(1), True, True),
    ],
    ids=["turned away", "kept", "long answer", "another kind of answer"],
)
def test_a_request_to_join_that_is_turned_away_costs_no_tls(host, on_the_path, answer, final, encrypted):
    server, client = Parent(answer, final), Recorder()
    tap = Tap(host, host.listen(ANY_PORT, server, limit=1))
    link = host.dial(tap.address, client)
    link.send(FeederJoin(7, "here"))
    until(host, lambda: client.down if final else client.messages)
    assert (server.messages, client.messages) == ([FeederJoin(7, "here")], [answer])
    assert (len(tap.down) > 300) == (encode(answer) not in tap.down) == encrypted
    link.send(Bye())
    until(host, lambda: final or server.messages == [FeederJoin(7, "here"), Bye()])
    tap.close()
    until(host, lambda: not host.sockets())
    assert len(server.down) == (not final)


def test_a_request_to_join_and_its_answer_cannot_be_rewritten(host, on_the_path):
    """Each is swapped for another frame with good checksums."""
    request, answer = FeederJoin(7, "here"), Redirect("there")
    for true, false in [(request, FeederJoin(8, "here")), (answer, Redirect("where"))]:
        server, client = Parent(answer, True), Recorder()
        tap = Tap(host, host.listen(ANY_PORT, server, limit=1))
        tap.swap = frame(encode(true), 0), frame(encode(false), 0)
        host.dial(tap.address, client).send(request)
        until(host, lambda client=client: client.down)
        tap.close()
        assert tap.swap[1] in tap.up + tap.down
        assert (server.messages, client.messages) == ([request] if true is answer else [], [])


def test_a_wrong_secret_is_refused_and_both_ends_say_why(host, anywhere, caplog):
    server, client, stranger = Recorder(), Recorder(), RealHost(OTHER_RUN, host.loop)
    address = host.listen(anywhere, server, limit=1, share_fd=1)
    stranger.dial(address, client).send(Bye())
    until(host, lambda: client.down)
    assert caplog.text.count("different secret") == 2 and f"Refused {address}" in caplog.text

    def connect():
        with pytest.raises(OSError, match="different secret"):
            Connection(OTHER_RUN, address, 30)

    off_loop(host, connect)
    assert not server.messages and not server.down
    assert_still_serves(host, address, server)


@pytest.mark.parametrize("bulk", [False, True])
def test_a_recorded_conversation_cannot_be_replayed(host, on_the_path, caplog, bulk):
    server = Recorder()
    address = host.listen(ANY_PORT, server, limit=4)
    tap = Tap(host, address)
    host.dial(tap.address, Recorder(), bulk=bulk).send(Taken(1))
    until(host, lambda: server.messages)
    tap.close()
    with raw(address) as sock:
        sock.sendall(tap.up)
        until(host, lambda: hung_up(sock))
    assert server.messages == [Taken(1)] and "replayed" in caplog.text


def test_a_false_listener_that_reflects_the_greeting_is_sent_nothing_more(host):
    client = Recorder()
    with socket.create_server(("127.0.0.1", 0)) as front:
        host.dial(f"127.0.0.1:{front.getsockname()[1]}", client).send(*cargo(b"private"))
        with front.accept()[0] as sock:
            sock.sendall(off_loop(host, lambda: sock.recv(4096)))
            until(host, lambda: client.down)
            assert sock.recv(4096) == b""


def test_another_user_is_refused_though_it_has_the_secret(host, local, monkeypatch, caplog):
    server, client = Recorder(), Recorder()
    host.listen(local, server, limit=2)
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    host.dial(local, client).send(Bye())
    with raw(local) as sock:
        until(host, lambda: client.down and hung_up(sock))
    assert not server.messages and "another user" in caplog.text


def test_every_single_flipped_bit_takes_the_link_down_undelivered(host, on_the_path, caplog):
    message, payload = cargo(b"sample")
    up_bytes = GREETING_BYTES + MAC_BYTES + len(frame(encode(message), 0)) + len(payload)
    flips = [(bit, -1) for bit in range(8 * up_bytes)] + [(-1, bit) for bit in range(8 * GREETING_BYTES)]
    server = Recorder()
    address = host.listen(ANY_PORT, server, limit=4)
    for flip in [*flips, (8 * up_bytes, -1)]:
        assert not server.messages
        tap, client = Tap(host, address, *flip), Recorder()
        host.dial(tap.address, client, bulk=True).send(message, payload)
        until(host, lambda client=client: client.down or server.messages, timeout_s=4)
        tap.close()
    assert server.messages == [message], "the last flip lies past the end, so it changes nothing"
    for part in ("header", "message", "payload"):
        assert f"{part} is corrupt" in caplog.text
    assert len(caplog.records) < len(flips) / 10


def header(body_bytes, payload_bytes):
    fields = struct.pack("<IQQ", body_bytes, payload_bytes, 0)
    return fields + struct.pack("<I", crc32(fields))


@pytest.mark.parametrize(
    ("data", "reason"),
    [
        (header(MAX_MESSAGE_BYTES + 1, 0), "larger than the limit"),
        (frame(encode(cargo(b"")[0]), MAX_PAYLOAD_BYTES + 1), "larger than the limit"),
        (frame(encode(Bye()), 1 << 20), "carries none"),
        (frame(encode(cargo(b"missing")[0]), 0), "payload is corrupt"),
        (frame(encode(["Taken", "many"]), 0), "not of this protocol"),
        (frame(b"\x92\xa3Bye" + b"\x91" * 100_000 + b"\0", 0), "not of this protocol"),
    ],
    ids=["huge message", "huge payload", "stray payload", "no payload", "wrong type", "deep nesting"],
)
def test_a_proved_peers_bad_frame_is_refused_before_memory_is_spent(host, caplog, data, reason):
    server = Recorder()
    address = host.listen(ANY_PORT, server, limit=1)
    with proved(host, address) as sock:
        sock.setblocking(True)
        tracemalloc.start()
        off_loop(host, lambda: sock.sendall(data))
        sock.setblocking(False)
        until(host, lambda: hung_up(sock))
        _, peak = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert peak < 1 << 20 and reason in caplog.text and not server.messages
    assert_still_serves(host, address, server)


values = st.recursive(
    st.none() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.text(max_size=4) | st.binary(max_size=4),
    lambda inner: st.lists(inner, max_size=5) | st.dictionaries(st.integers(0, 3), inner, max_size=2),
    max_leaves=10,
)
near_misses = st.builds(
    lambda kind, fields: encode([kind.__name__, *fields]), st.sampled_from(all_messages()), st.lists(values)
)
garbage = st.binary(max_size=200) | st.builds(frame, near_misses | st.binary(), st.sampled_from([0, 0, 3]))


def test_garbage_crashes_nothing_and_leaves_no_socket(host):
    class Checker(Receiver):
        allowed = False

        def on_message(self, link, message, payload):
            assert self.allowed and isinstance(message, Message)

    checker = Checker()
    address = host.listen(ANY_PORT, checker, limit=4)

    @settings(max_examples=300, deadline=None, database=None, suppress_health_check=list(HealthCheck))
    @given(st.booleans(), st.lists(garbage, max_size=3))
    def attack(knows_secret, pieces):
        checker.allowed = knows_secret
        with proved(host, address) if knows_secret else raw(address) as sock:
            sock.sendall(b"".join(pieces))
            sock.shutdown(socket.SHUT_WR)
            until(host, lambda: hung_up(sock))

    attack()
    assert not host._network.links


def test_silence_times_out_either_way_but_a_pause_in_the_handshake_does_not(host, caplog):
    server, client = Recorder(), Recorder()
    address = host.listen(ANY_PORT, server, limit=8)
    with raw(address) as silent, raw(address) as paused, socket.create_server(("127.0.0.1", 0)) as deaf:
        host.dial(f"127.0.0.1:{deaf.getsockname()[1]}", client)
        steps = Handshake(paused, RUN.link_key).dial()
        next(steps)
        idle(host, 3)
        assert not client.down and not hung_up(silent)
        for _ in steps:
            idle(host, 0)
        paused.sendall(frame(encode(Bye()), 0))
        until(host, lambda: client.down and hung_up(silent))
        assert server.messages == [Bye()] and not server.down and "in time" in caplog.text


def test_our_own_pause_times_nobody_out(host):
    server, client = Recorder(), Recorder()
    host.dial(host.listen(ANY_PORT, server, limit=1), client).send(Bye())
    host.loop.soon(lambda: time.sleep(6))
    until(host, lambda: server.messages or client.down)
    assert server.messages == [Bye()]


@pytest.mark.parametrize("limit", [2, 10_000])
def test_a_silent_crowd_neither_locks_out_a_peer_nor_takes_many_sockets(host, limit, caplog):
    server = Recorder()
    address = host.listen(ANY_PORT, server, limit=limit)
    with ExitStack() as crowd:
        for n in range(300):
            crowd.enter_context(raw(address)).sendall(b"h" * (n % 2))
        assert_still_serves(host, address, server)
        assert len(host._network.links) <= min(limit, MAX_UNPROVED)
    assert "stayed silent" in caplog.text


@pytest.mark.parametrize("limit", [20, 500])
def test_a_crowd_that_replays_a_greeting_holds_one_place(host, limit):
    server = Recorder()
    address = host.listen(ANY_PORT, server, limit=limit)
    with socket.create_server(("127.0.0.1", 0)) as squatter:
        host.dial(f"127.0.0.1:{squatter.getsockname()[1]}", Recorder())
        with squatter.accept()[0] as sock:
            greeting = off_loop(host, lambda: sock.recv(4096))
    with ExitStack() as crowd:
        callers = [crowd.enter_context(raw(address)) for _ in range(300)]
        for sock in callers:
            sock.sendall(greeting)
        assert_still_serves(host, address, server)
        empty = handshake.PROTOCOL.ljust(GREETING_BYTES, b"\0")
        assert sum(sock.recv(4096) not in (b"", empty) for sock in callers) == 1


def test_a_host_remembers_only_unproved_greetings_and_only_so_many(host, monkeypatch):
    server, greetings = Recorder(), host._network.greetings
    assert_still_serves(host, host.listen(ANY_PORT, server, limit=4), server)
    assert not greetings._nonces
    monkeypatch.setattr(handshake, "MAX_UNPROVED_GREETINGS", 2)
    for nonce in (b"a", b"b", b"c"):
        greetings.add(nonce)
    assert list(greetings._nonces) == [b"b", b"c"]


def test_running_out_of_descriptors_is_survived(host, caplog):
    server, client, hoard = Recorder(), Recorder(), ExitStack()
    address = host.listen(ANY_PORT, server, limit=4)
    tries, complain = [], host._network.complain
    host._network.complain = lambda *refusal: (tries.append(time.monotonic()), complain(*refusal))

    def exhaust_then_dial():
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        hoard.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (psutil.Process().num_fds() + 20, limits[1]))
        with suppress(OSError):
            while True:
                hoard.callback(os.close, os.dup(1))
        host.dial(address, client)

    with raw(address), hoard:
        host.loop.soon(exhaust_then_dial)  # not before: uvloop needs two descriptors to start
        until(host, lambda: client.down and "no descriptor" in caplog.text and len(tries) >= 3)
    assert tries[2] - tries[0] >= 2 * RETRY_S, "the listener spins on a connection that it cannot accept"
    assert_still_serves(host, address, server)
