"""A slice whose pages were lent to the kernel is held until the peer has read it."""

import os
import resource
import socket
import threading
import weakref

import numpy as np
import pytest

from headrace.core.columns import checksum
from headrace.core.messages import Slice, Taken
from headrace.transport import lending
from headrace.transport.host import RealHost
from headrace.transport.lending import LEAST_LENT_BYTES
from tests.transport.rig import ANY_PORT, Recorder, noise, until, with_tls

pytestmark = pytest.mark.skipif(not lending.lend, reason="the native module was not built")
LENT_BYTES = 32 << 10  # so that a peer's kernel takes all of it, even if the peer reads nothing


def a_slice(payload):
    return Slice(checksum(payload), 0, 0, 0, 0, 0, 1), payload


class Reader(Recorder):
    """Its thread stops at each payload, as if the process were paused, unless `awake` is set."""

    def __init__(self):
        super().__init__()
        self.awake, self.has_stopped = threading.Event(), False
        self.awake.set()

    def on_message(self, link, message, payload):
        link.use_threads()
        super().on_message(link, message, payload)

    def place(self, link, message, nbytes):
        self.has_stopped = not self.awake.is_set()
        self.awake.wait()
        return super().place(link, message, nbytes)


class Pair:
    """Both ends have threads, and the dialer knows that."""

    def __init__(self, host, tls):
        self.host, self.own = host, RealHost(with_tls(tls), host.loop)
        self.reader, self.dialer = Reader(), Recorder()
        self.near = self.own.dial(self.own.listen(ANY_PORT, self.reader, limit=1), self.dialer, bulk=True)
        self.near.use_threads()
        self.near.send(Taken(0))
        until(host, lambda: self.reader.links and self.reader.links[0].striping)
        self.far = self.reader.links[0]
        self.far.send(*a_slice(noise(LENT_BYTES)))
        until(host, lambda: self.dialer.messages)

    def send_to_a_paused_peer(self):
        """Returns a weak reference to the payload, once the peer's kernel has confirmed all of it."""
        self.reader.awake.clear()
        self.near.send(*a_slice(payload := noise(LENT_BYTES).copy()))
        (stripe,), sent = self.near.striping.stripes, weakref.ref(payload)
        del payload
        until(self.host, lambda: self.reader.has_stopped and not self.near.backlog)
        until(self.host, lambda: not stripe.traffic().undelivered)
        return sent


@pytest.fixture
def pair_up(host, monkeypatch):
    monkeypatch.setattr(lending, "LEAST_LENT_BYTES", LENT_BYTES)
    pairs, threads_before = [], set(threading.enumerate())
    yield lambda tls="control": pairs.append(Pair(host, tls)) or pairs[-1]
    for pair in pairs:
        pair.reader.awake.set()
        pair.own.close()
    until(host, lambda: set(threading.enumerate()) <= threads_before)


def test_a_slice_is_held_until_it_has_been_read_and_that_news_counts_as_no_progress(host, pair_up):
    pair = pair_up()
    sent, received = pair.send_to_a_paused_peer(), pair.near.received
    assert sent() is not None
    pair.reader.awake.set()
    until(host, lambda: sent() is None)  # though the peer has nothing else to send
    assert np.array_equal(pair.reader.payloads[-1], noise(LENT_BYTES))
    assert len(pair.dialer.messages) == 1
    assert pair.near.received == received


def test_under_tls_nothing_is_lent(host, pair_up):
    pair = pair_up("all")
    sent = pair.send_to_a_paused_peer()
    until(host, lambda: sent() is None)


@pytest.mark.parametrize("has_broken_off", [True, False])
def test_bytes_that_changed_while_lent_are_not_delivered_and_are_corrupt_only_on_a_whole_link(
    host, pair_up, caplog, has_broken_off
):
    pair = pair_up()
    payload, threads = pair.send_to_a_paused_peer()(), pair.near.striping.threads
    if has_broken_off:
        pair.near.close()
        until(host, lambda: not threads._loans.are_out)
    payload[-1] ^= 1
    pair.reader.awake.set()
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
            lending.lend(ours.fileno(), b"head", b"payload")
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
        assert theirs.recv(11, socket.MSG_WAITALL) == b"headpayload"
