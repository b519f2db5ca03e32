import os
import socket
import struct
import weakref
from functools import partial

import numpy as np
import pytest

from headrace.core.columns import checksum
from headrace.core.errors import HeadraceError
from headrace.core.messages import Bye, Dismiss, LoggedUpdate, Slice, Taken, WantBatch
from headrace.core.settings.config import Config, RunSettings
from headrace.core.settings.run import Run
from headrace.core.stored.records import Decision
from headrace.transport.blocking import Connection
from headrace.transport.frames import STAGING_BYTES, Outbox
from headrace.transport.host import RealHost, own_address
from headrace.transport.memory import Arena, ArenaView
from tests.transport.rig import ANY_PORT, RUN, Echo, Recorder, cargo, idle, noise, off_loop, until


@pytest.fixture(params=["tls", "plain"])
def host(request, host):
    host.dial = partial(host.dial, bulk=request.param == "plain")
    return host


def pair(host, address=ANY_PORT, server=None):
    """A link that is up, and the receivers at its two ends."""
    client, server = Recorder(), server or Recorder()
    link = host.dial(host.listen(address, server, limit=8), client)
    link.send(Bye())
    until(host, lambda: server.messages)
    server.messages.clear()
    server.payloads.clear()
    return link, client, server


def test_frames_of_every_size_come_back_intact_and_in_order(host, anywhere):
    sizes = [0, 1, *range(STAGING_BYTES - 60, STAGING_BYTES + 5), 256 << 10, (256 << 10) + 1, 9_000_001]
    sent = []
    for size in sizes:
        sent += [cargo(noise(size)), (Dismiss("x" * size),), *((Taken(n),) for n in range(50))]
    client = Recorder()
    link = host.dial(host.listen(anywhere, Echo(), limit=1), client)
    for arguments in sent:
        link.send(*arguments)
    until(host, lambda: len(client.messages) == len(sent))
    assert client.messages == [message for message, *_ in sent]
    assert [bytes(payload) for payload in client.payloads] == [b"".join(parts) for _, *parts in sent]
    assert link.backlog == 0


def test_scattered_buffers_of_any_dtype_arrive_joined(host):
    parts = [
        b"",
        b"bytes",
        np.arange(12, dtype=">u2").reshape(3, 4),
        np.empty((0, 3), np.float32),
        np.array(3 + 4j),
        np.arange(5).astype("datetime64[s]"),
        np.ones(3, [("a", "i1"), ("b", "f8", 2)]),
        *(np.full(n % 7, n, np.float16) for n in range(3000)),
    ]
    joined = b"".join(part if isinstance(part, bytes) else part.tobytes() for part in parts)
    link, _, server = pair(host)
    link.send(LoggedUpdate(checksum(joined), Decision(0)), *parts)
    until(host, lambda: server.messages)
    assert bytes(server.payloads[0]) == joined


def test_a_payload_on_a_plain_message_is_the_senders_error(host):
    link, _, _ = pair(host)
    with pytest.raises(ValueError, match="no payload"):
        link.send(Bye(), b"x")


def test_neither_end_keeps_a_payload_that_was_delivered(host):
    arena = Arena()

    class Placer(Recorder):
        def place(self, link, message, nbytes):
            return arena.take(nbytes)

    link, _, server = pair(host, server=Placer())
    for size in (10, 8 << 20):
        array = arena.take(size)
        array[:] = 7
        link.send(*cargo(array[1:]))
        del array
    until(host, lambda: len(server.payloads) == 2)
    assert arena.in_use == 64 + (8 << 20)
    server.payloads.clear()
    assert arena.in_use == 0


def test_a_link_that_was_held_delivers_all_that_came_meanwhile(host):
    class Holder(Recorder):
        def place(self, link, message, nbytes):
            link.hold(True)  # in the middle of a frame, of which TLS has read all and the link only a part
            return super().place(link, message, nbytes)

    link, _, server = pair(host, server=Holder())
    link.send(*cargo(noise(2 * STAGING_BYTES)))
    idle(host, 0.05)
    assert not server.messages
    server.links[0].hold(False)
    until(host, lambda: server.messages, timeout_s=10)


def test_a_frozen_peer_only_grows_the_backlog_and_close_lets_go_of_it(host, anywhere):
    frozen, server, client = RealHost(RUN), Recorder(), Recorder()
    link = host.dial(frozen.listen(anywhere, server, limit=1), client)
    link.send(Bye())
    while not server.messages:
        idle(host, 0.002)
        idle(frozen, 0.002)
    array = np.zeros(64 << 20, np.uint8)
    link.send(*cargo(array))
    array = weakref.ref(array)
    idle(host, 0.1)
    assert link.backlog > 16 << 20 and array() is not None
    link.close()
    assert link.backlog == 0 and array() is None
    until(frozen, lambda: server.down)
    assert server.messages == [Bye()] and not client.down
    frozen.close()


def test_finish_delivers_what_is_queued_though_the_peer_keeps_talking(host, anywhere):
    class Talker(Recorder):
        def on_message(self, link, message, payload):
            super().on_message(link, message, payload)
            link.send(*cargo(noise(100_000)))

    client, server = Recorder(), Talker()
    link = host.dial(host.listen(anywhere, server, limit=1), client)
    for _ in range(20):
        link.send(*cargo(noise(1 << 20)))
    link.finish()
    link.send(Bye())
    until(host, lambda: server.down and link.closed)
    assert [len(payload) for payload in server.payloads] == [1 << 20] * 20
    assert not client.messages and not client.down


@pytest.mark.parametrize("write_first", [False, True])
def test_a_reset_delivers_the_last_words_and_then_one_on_down(host, write_first):
    link, client, server = pair(host)
    far = server.links[0]
    far._sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    far.send(Taken(1))
    far.close()
    for _ in range(3 * write_first):
        link.send(Bye())
    assert not client.down
    until(host, lambda: client.down)
    idle(host, 0.02)
    assert client.messages == [Taken(1)] and client.down == [link] and not server.down


def test_a_receiver_may_be_replaced_or_close_between_two_messages_of_one_read(host):
    class Second(Recorder):
        def on_message(self, link, message, payload):
            super().on_message(link, message, payload)
            link.close()

    class First(Recorder):
        def on_message(self, link, message, payload):
            link.receiver = second

    second, client = Second(), Recorder()
    link = host.dial(host.listen(ANY_PORT, First(), limit=1), client)
    for n in range(3):
        link.send(Taken(n))
    until(host, lambda: client.down)
    assert second.messages == [Taken(1)] and not second.down


def test_at_the_limit_newcomers_wait_for_a_place(host, anywhere):
    server = Recorder()
    address = host.listen(anywhere, server, limit=2)
    links = [host.dial(address, Recorder()) for _ in range(3)]
    for n, link in enumerate(links):
        link.send(Taken(n))
    until(host, lambda: len(server.messages) == 2)
    idle(host, 0.3)
    assert len(server.messages) == 2
    server.links[0].close()
    until(host, lambda: len(server.messages) == 3)
    assert sorted(message.blocks for message in server.messages) == [0, 1, 2]


@pytest.mark.parametrize("address", ["127.0.0.1:1", "@nobody-listens-here", "no port", "a..b:1"])
def test_a_dial_that_fails_says_so_later(host, address):
    client = Recorder()
    link = host.dial(address, client)
    link.send(Bye())
    assert not client.down
    until(host, lambda: client.down)
    assert client.down == [link] and link.backlog == 0


def test_hosts_that_share_a_loop_reach_each_other_by_name(host):
    other, server = RealHost(RUN, host.loop), Recorder()
    address = other.listen("localhost:0", server, limit=2)
    for count in (1, 2):
        host.dial(address, Recorder()).send(Bye())
        until(host, lambda count=count: len(server.messages) == count)
    other.close()
    assert address.startswith("localhost:") and own_address(RUN, None) == "127.0.0.1"


def test_a_machines_own_name_that_leads_to_loopback_is_reached_from_elsewhere(host, monkeypatch):
    """As on Debian. Other machines' view of it is played by another address of this one."""
    look_up, server = socket.getaddrinfo, Recorder()
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda name, *a, **k: look_up({"alpha": "127.0.1.1"}.get(name, name), *a, **k)
    )
    run = Run(RUN.directory, Config(run=RunSettings(keepers=("alpha:7400",))), RUN.secret)
    name, _, port = host.listen(f"{own_address(run, None)}:0", server, limit=2).partition(":")
    assert name == "alpha"
    host.dial(f"127.0.2.2:{port}", client := Recorder()).send(Bye())
    until(host, lambda: server.messages or client.down)
    assert server.messages == [Bye()]
    for private in ("localhost", "127.0.1.1"):
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection(
                ("127.0.2.2", host.listen(f"{private}:0", server, limit=2).split(":")[1])
            )


def test_a_taken_address_is_the_users_error(host, anywhere):
    address = host.listen(anywhere, Recorder(), limit=1)
    with pytest.raises(HeadraceError, match="Cannot listen"):
        host.listen(address, Recorder(), limit=1)


def test_a_connection_sends_receives_times_out_and_sees_the_end(host, anywhere):
    address = host.listen(anywhere, Echo(), limit=1)
    connection = off_loop(host, lambda: Connection(RUN, address, 30))
    assert connection.shared_fd is None and connection.receive(0.01) is None
    message, data = cargo(noise(20 << 20))
    off_loop(host, lambda: connection.send(message, data))
    while (arrived := connection.receive(0)) is None:  # times out in the middle of the frame
        idle(host, 0.001)
    assert arrived[0] == message and np.array_equal(arrived[1], data)
    host.close()
    with pytest.raises(OSError):
        connection.receive(None)
    connection.close()
    with pytest.raises(OSError):
        connection.send(Bye())


def test_a_local_peer_is_given_the_shared_memory(host, local):
    arena = Arena()
    _, array = arena.take(100), arena.take(4)
    host.listen(local, Recorder(), limit=1, share_fd=arena.fd)
    with off_loop(host, lambda: Connection(RUN, local, 30)) as connection:
        assert not os.get_inheritable(connection.shared_fd)
        view = ArenaView(connection.shared_fd)
    view.data[arena.locate(array) :][:4] = [1, 2, 3, 4]
    assert array.tolist() == [1, 2, 3, 4]


def test_a_refused_peer_with_shared_memory_is_not_down_until_it_hangs_up(host, local):
    arena, server = Arena(), Recorder()
    host.listen(local, server, limit=1, share_fd=arena.fd)
    with off_loop(host, lambda: Connection(RUN, local, 30)) as connection:
        connection.send(Bye())
        until(host, lambda: server.messages)
        server.links[0].send(*cargo(noise(32 << 20)))  # so that it is waiting to write
        connection.send(Taken(1))
        connection.send(WantBatch(-1))
        connection.send(Taken(2))

        def read_to_the_end():
            with pytest.raises(OSError, match="hung up"):
                connection.receive(None)

        off_loop(host, read_to_the_end)
        idle(host, 0.05)
        assert (server.messages, server.down) == ([Bye(), Taken(1)], [])
    until(host, lambda: server.down)


def test_small_slices_of_one_turn_share_a_write_and_keep_their_order(host, monkeypatch):
    listener, dialer, writes, write = Recorder(), Recorder(), [], Outbox.write
    link = host.dial(host.listen(ANY_PORT, listener, limit=1), dialer, bulk=True)
    link.send(Taken(0))
    until(host, lambda: listener.messages)
    monkeypatch.setattr(Outbox, "write", lambda outbox, sock: writes.append(write(outbox, sock)))
    payload = noise(1000)
    slices = [Slice(checksum(payload), 0, 0, 0, source, 0, 250) for source in range(6)]
    for piece in slices[:3]:
        link.send(piece, payload)
    link.send(Taken(1))  # anything else goes at once
    assert len(writes) == 1
    for piece in slices[3:]:
        link.send(piece, payload)
    link.finish()
    until(host, lambda: listener.down)
    assert listener.messages == [Taken(0), *slices[:3], Taken(1), *slices[3:]] and len(writes) == 2
