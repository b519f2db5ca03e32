"""A slice whose pages were lent to the kernel is held until the peer has read it."""

import os
import resource
import socket
import threading
import weakref
from unittest import mock

import numpy as np
import pytest

from headrace.core.columns import checksum
from headrace.core.messages import Slice, Taken
from headrace.core.native import tasks
from headrace.transport import lending
from headrace.transport.frames import Outbox
from headrace.transport.host import RealHost
from headrace.transport.lending import LEAST_LENT_BYTES
from tests.transport.rig import ANY_PORT, Recorder, noise, until, with_tls

pytestmark = pytest.mark.skipif(not tasks.NATIVE, reason="the native module was not built")
LENT_BYTES = 32 << 10  # so that a peer's kernel takes all of it, even if the peer reads nothing


def a_slice(payload):
    return Slice(checksum(payload), 0, 0, 0, 0, 0, 1), payload


class Reader(Recorder):
    def on_message(self, link, message, payload):
        link.use_threads()
        super().on_message(link, message, payload)


class Pair:
    """Both ends have threads, and the dialer knows that."""

    def __init__(self, host, tls, is_native):
        self.host, self.own = host, RealHost(with_tls(tls), host.loop)
        self.reader, self.dialer = Reader(), Recorder()
        self.near = self.own.dial(self.own.listen(ANY_PORT, self.reader, limit=1), self.dialer, bulk=True)
        self.near.use_threads()
        until(host, lambda: self.near.striping)
        self.near.send(Taken(0))
        with mock.patch.object(tasks, "NATIVE", is_native):
            until(host, lambda: self.reader.links and self.reader.links[0].striping)
        self.far = self.reader.links[0]
        self.far.striping.threads.number_frames()
        self.far.send(*a_slice(noise(LENT_BYTES)))
        until(host, lambda: self.dialer.messages)

    def pause_peer(self, is_paused):
        for pump in self.far.striping.threads._pumps:
            pump.hold(is_paused)

    def send_to_a_paused_peer(self):
        """Returns a weak reference to the payload, once the peer's kernel has confirmed all of it."""
        self.pause_peer(True)
        self.near.send(*a_slice(payload := noise(LENT_BYTES).copy()))
        (stripe,), sent = self.near.striping.stripes, weakref.ref(payload)
        del payload
        until(self.host, lambda: not self.near.backlog)
        until(self.host, lambda: not stripe.traffic().undelivered)
        return sent


@pytest.fixture
def pair_up(host, monkeypatch):
    monkeypatch.setattr(lending, "LEAST_LENT_BYTES", LENT_BYTES)
    pairs, threads_before = [], set(threading.enumerate())
    yield lambda tls="control", is_native=True: pairs.append(Pair(host, tls, is_native)) or pairs[-1]
    for pair in pairs:
        pair.own.close()
    until(host, lambda: set(threading.enumerate()) <= threads_before)


def test_a_slice_is_held_until_it_has_been_read_and_that_news_counts_as_no_progress(host, pair_up):
    pair = pair_up()
    sent, received = pair.send_to_a_paused_peer(), pair.near.received
    assert sent() is not None
    pair.pause_peer(False)
    until(host, lambda: sent() is None)  # though the peer has nothing else to send
    assert np.array_equal(pair.reader.payloads[-1], noise(LENT_BYTES))
    assert len(pair.dialer.messages) == 1
    assert pair.near.received == received


def test_nothing_is_lent_under_tls_or_to_a_peer_that_has_no_native_tasks(host, pair_up):
    for pair in pair_up("all"), pair_up(is_native=False):
        assert not pair.near.striping.threads._loans.peer_tells
        sent = pair.send_to_a_paused_peer()
        until(host, lambda: sent() is None)  # noqa: B023


def test_once_a_link_is_closed_no_more_of_a_payload_lands(host, pair_up):
    pair, outbox, room = pair_up(), Outbox(), np.zeros(1 << 20, np.uint8)
    outbox.add(a_slice(ones := np.ones_like(room))[0], (ones,))
    pair.reader.place, (stripe,) = lambda *_: room, pair.near.striping.stripes
    tasks.sending(stripe.sock.fileno(), [outbox.peek()[:20_000]], False)()
    until(host, lambda: room[19_000])
    stripe.sock.send(outbox.peek()[20_000:60_000])
    pair.far.close()
    landed = room.sum()
    until(host, lambda: pair.dialer.down)
    assert room.sum() == landed and len(pair.reader.messages) == 1


@pytest.mark.parametrize("has_broken_off", [True, False])
def test_bytes_that_changed_while_lent_are_not_delivered_and_are_corrupt_only_on_a_whole_link(
    host, pair_up, caplog, has_broken_off
):
    pair = pair_up()
    payload = pair.send_to_a_paused_peer()()
    if has_broken_off:
        pair.near.close()
    payload[-1] ^= 1
    pair.pause_peer(False)
    until(host, lambda: pair.reader.down)
    assert pair.reader.messages == [Taken(0)]
    assert ("payload is corrupt" in caplog.text) != has_broken_off


def test_slices_of_any_size_arrive_in_order_both_ways_and_all_are_let_go(host, pair_up):
    pair, sizes = pair_up(), [n * LEAST_LENT_BYTES // 7 + n for n in range(1, 40)]
    for size in sizes:
        for end in pair.near, pair.far:
            end.send(*a_slice(noise(size)))
    until(host, lambda: len(pair.reader.messages) == len(pair.dialer.messages) == len(sizes) + 1)
    for end in pair.reader, pair.dialer:
        assert all(map(np.array_equal, end.payloads[1:], map(noise, sizes)))
    until(host, lambda: not any(end.striping.threads._loans.are_out for end in (pair.near, pair.far)))


def test_with_no_pipe_to_be_had_the_bytes_are_copied():
    (ours, theirs), limits = socket.socketpair(), resource.getrlimit(resource.RLIMIT_NOFILE)
    with ours, theirs:
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            with pytest.raises(OSError, match="Too many open files"):
                os.pipe()
            assert tasks.sending(ours.fileno(), (b"head", b"payload"), lends_last=True)() == 0
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        assert theirs.recv(11, socket.MSG_WAITALL) == b"headpayload"
