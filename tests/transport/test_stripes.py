"""Links over several network cards, for which loopback's addresses stand in."""

import queue
import socket
import struct
import threading
import time
import weakref
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.errors import HeadraceError
from headrace.core.host import NOTHING
from headrace.core.messages import AddStripe, Taken
from headrace.core.settings.config import parse_config
from headrace.transport import detours, striping
from headrace.transport.cards import LONGEST_REST_S, Cards, addresses_of
from headrace.transport.frames import Inbox, Outbox
from headrace.transport.host import RealHost
from headrace.transport.link_threads import LinkThreads
from headrace.transport.stripe import TcpStripe, Traffic, traffic_of
from headrace.transport.striping import StripeHealth, failed_cards
from tests.transport.rig import OTHER_RUN, RUN, Recorder, cargo, noise, until, with_tls


class OnThreads(Recorder):
    def on_message(self, link, message, payload):
        link.use_threads()
        super().on_message(link, message, payload)


class Ends:
    def __init__(self, host, run, near_cards, far_cards, receiver):
        self.host, self.dialer, self.listener = host, Recorder(), receiver()
        self.hosts = [
            RealHost(run, host.loop, [f"127.0.{card}.{node}" if card else "" for card in cards])
            for node, cards in ((1, near_cards), (2, far_cards))
        ]
        self.address = self.hosts[1].listen_on_cards("127.0.0.2", self.listener, limit=8)
        self.near = self.hosts[0].dial(self.address, self.dialer, bulk=True)
        self.near.use_threads()
        self.near.send(Taken(0))
        until(host, lambda: self.listener.messages)
        self.far = self.listener.links[0]

    def await_stripes(self, count):
        until(self.host, lambda: all(e.striping and len(e.striping.stripes) == count for e in self.links))

    @property
    def links(self):
        return self.near, self.far


@pytest.fixture
def link_up(host, monkeypatch):
    monkeypatch.setattr(striping, "THREAD_BYTES_S", float("inf"))
    monkeypatch.setattr(striping, "failed_cards", lambda _: set())  # test_failing_cards.py has those
    monkeypatch.setattr("headrace.transport.detours.Detours._try", lambda *_: [])  # likewise
    monkeypatch.setattr("headrace.transport.cards.NEXT_PATH_S", 60)
    made, threads_before = [], set(threading.enumerate())

    def link_up(near_cards=(1, 2, 3), far_cards=(1, 2, 3), run=RUN, receiver=OnThreads):
        made.append(Ends(host, run, near_cards, far_cards, receiver))
        return made[-1]

    yield link_up
    for each in (each for ends in made for each in ends.hosts):
        each.close()
    until(host, lambda: set(threading.enumerate()) <= threads_before)


def frames(seed, count=300):
    random = Random(seed)
    sizes = (round(2 ** random.uniform(0, 19)) for _ in range(count))
    return [cargo(noise(size)) if size % 3 else (Taken(number),) for number, size in enumerate(sizes)]


def as_bytes(messages, payloads):
    return [(message, bytes(payload)) for message, payload in zip(messages, payloads, strict=True)]


def expected(sent):
    return [(message, b"".join(payload)) for message, *payload in sent]


@pytest.mark.parametrize("tls", ["control", "all"])
def test_frames_arrive_whole_and_in_order_over_every_card_and_under_the_links_tls(host, link_up, tls):
    ends, there, back = link_up(run=with_tls(tls)), frames(1), frames(2)
    for number, frame in enumerate(back):  # some are sent before the stripes have joined
        ends.far.send(*frame)
        if number == 20:
            ends.await_stripes(3)
    until(host, lambda: len(ends.dialer.messages) == len(back))
    for node, link in (2, ends.near), (1, ends.far):
        assert {s.card for s in link.striping.stripes} == {f"127.0.{card}.{node}" for card in (1, 2, 3)}
        assert {s.is_plain for s in link.striping.stripes} == {tls != "all"}
    assert [each.sockets() for each in ends.hosts] == [3, 3]
    for frame in there:
        ends.near.send(*frame)
    ends.near.finish()
    until(host, lambda: ends.listener.down and not any(each.sockets() for each in ends.hosts))
    assert as_bytes(ends.dialer.messages, ends.dialer.payloads) == expected(back)
    assert as_bytes(ends.listener.messages, ends.listener.payloads)[1:] == expected(there)
    assert (ends.listener.down, ends.dialer.down) == ([ends.far], [])


@pytest.mark.parametrize("broken", range(3))
def test_if_any_stripe_breaks_both_ends_hear_once_and_what_was_delivered_has_no_gap(host, link_up, broken):
    ends, sent = link_up(), frames(broken)
    ends.await_stripes(3)
    for frame in sent:
        ends.near.send(*frame)
    list(ends.near.striping.stripes)[broken].fence()
    until(host, lambda: ends.listener.down and ends.dialer.down)
    got = as_bytes(ends.listener.messages, ends.listener.payloads)[1:]
    assert got == expected(sent)[: len(got)]
    assert (ends.dialer.down, ends.listener.down) == ([ends.near], [ends.far])
    assert [each.sockets() for each in ends.hosts] == [0, 0]


def test_a_stripe_that_broke_in_mid_payload_lets_go_of_its_memory_without_waiting_for_the_collector():
    (near, far), outbox, rooms = socket.socketpair(), Outbox(), [np.empty(1000, np.uint8)]
    (message, *payload), room = cargo(noise(1000)), weakref.ref(rooms[0])
    outbox.add(message, tuple(payload))
    with near:
        near.sendall(outbox.peek()[:-1])
    stripe = TcpStripe(far, Inbox(), Outbox(), "")
    assert stripe.read(lambda *_: rooms.pop()) is None
    assert not rooms and room() is not None
    stripe.close()
    assert room() is None


def test_only_cards_that_both_nodes_have_are_used(link_up):
    ends = link_up((1, 0, 3, 4), (1, 2, 0, 4))
    ends.await_stripes(2)
    assert {stripe.card for stripe in ends.near.striping.stripes} == {"127.0.1.2", "127.0.4.2"}


def test_a_peer_with_no_threads_gets_everything_on_one_connection_until_it_has_some(host, link_up):
    ends, sent = link_up(receiver=Recorder), frames(3, 30)
    for frame in sent:
        ends.near.send(*frame)
    until(host, lambda: len(ends.listener.messages) > len(sent))
    assert as_bytes(ends.listener.messages, ends.listener.payloads)[1:] == expected(sent)
    assert [each.sockets() for each in ends.hosts] == [1, 1]
    ends.far.use_threads()
    until(host, lambda: ends.near.send(Taken(0)) or len(ends.near.striping.stripes) == 3)
    ends.near.send(Taken(777))
    until(host, lambda: ends.listener.messages[-1] == Taken(777))


def test_a_link_over_one_card_gets_more_connections_only_if_its_threads_limit_it(host, link_up, monkeypatch):
    ends = link_up((), ())
    ends.await_stripes(1)
    monkeypatch.setattr(LinkThreads, "backlog", 1)
    ends.near.striping._look()
    assert ends.address.count(":") == ends.hosts[0].sockets() == 1
    assert not ends.near.striping.threads._is_numbering
    monkeypatch.setattr(striping, "THREAD_BYTES_S", 0)
    ends.hosts[0]._network.striping.readers = striping.MOST_STRIPES_A_PATH
    until(host, lambda: ends.near.send(Taken(0)) or ends.hosts[0].sockets() >= striping.MOST_STRIPES_A_PATH)
    ends.await_stripes(striping.MOST_STRIPES_A_PATH)


@pytest.mark.parametrize(
    ("cores", "links", "stripes"), [(1, 1, 1), (4, 1, 3), (12, 1, 4), (12, 4, 2), (256, 9, 1), (256, 46, 1)]
)
def test_a_node_adds_stripes_only_for_cores_that_its_links_leave_idle(monkeypatch, cores, links, stripes):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(cores))
    assert striping.StripingContext(None, None, None, links=links).most_stripes_a_path == stripes


@pytest.mark.parametrize("lacking", ["the secret", "the link's name", "TLS"])
def test_a_connection_cannot_join_a_link_without(host, link_up, lacking):
    ends, caller = link_up(run=with_tls("all")), Recorder()
    ends.await_stripes(3)
    ends.hosts.append(RealHost(OTHER_RUN if lacking == "the secret" else with_tls("all"), host.loop))
    ends.hosts[-1]._bulk_under_tls = lacking != "TLS"
    name = ends.near.striping._name ^ (lacking == "the link's name")
    ends.hosts[-1].dial(ends.address, caller, bulk=True).send(AddStripe(name))
    until(host, lambda: caller.down)
    assert len(ends.far.striping.stripes) == 3


def test_a_dial_falls_back_on_a_card_if_the_usual_address_does_not_answer(host, link_up):
    ends = link_up()
    host.dial("127.0.0.2:1," + ends.address.partition(",")[2], Recorder()).send(Taken(5))
    until(host, lambda: Taken(5) in ends.listener.messages)


class QueueStripe:
    """Another transport than TCP."""

    backlog = 0

    def __init__(self, incoming, outgoing, delay_s):
        self.incoming, self.outgoing, self.delay_s = incoming, outgoing, delay_s

    def write(self, *frames):
        time.sleep(self.delay_s)
        for message, _ in frames:
            self.outgoing.put((message, NOTHING))

    def read(self, place):
        return self.incoming.get()

    def finish(self):
        self.outgoing.put(None)

    def fence(self):
        self.incoming.put(None)

    def close(self):
        self.finish()


def test_stripes_of_any_kind_and_speed_deliver_in_order_and_the_end_last(host):
    heard = []
    near = LinkThreads(host.loop, None, None, lambda _: None)
    far = LinkThreads(host.loop, None, lambda message, _: heard.append(message.blocks), heard.append)
    near.number_frames()
    for delay_s in 0.03, 0.001, 0.0001:
        there, back = queue.SimpleQueue(), queue.SimpleQueue()
        near.add(QueueStripe(back, there, delay_s))
        far.add(QueueStripe(there, back, 0))
    for number in range(500):
        near.send(Taken(number))
    near.finish()
    until(host, lambda: None in heard)
    near.stop()
    far.stop()
    assert heard == [*range(500), None]


BUSY, IDLE = True, False


@pytest.mark.parametrize(
    ("one", "other", "failed"),
    [
        ([(0, BUSY)] * 4, [(1000, BUSY)] * 4, {"one"}),
        ([(0, BUSY)] * 4, [(0, IDLE)] * 4, {"one"}),
        ([(100, BUSY)] * 5, [(9000, IDLE)] + [(0, IDLE)] * 4, {"one"}),
        ([(900, BUSY)] * 5, [(1000, IDLE)] + [(0, IDLE)] * 4, set()),  # the last frame, on thin links
        ([(300, BUSY)] * 9, [(1000, BUSY)] * 9, set()),
        ([(0, BUSY)] * 3, [(1000, BUSY)] * 3, set()),  # a lost packet
        ([(0, BUSY)] * 9, [(0, BUSY)] * 9, set()),  # the peer is cut off
        ([(0, IDLE)] * 9, [(1000, BUSY)] * 9, set()),  # the peer is not reading
    ],
)
def test_a_card_has_failed_only_if_another_does_far_better(one, other, failed):
    healths = [StripeHealth("one", 0), StripeHealth("other", 0)]
    for health, looks in zip(healths, (one, other), strict=True):
        for moved, is_waiting in looks:
            health.look(Traffic(health.delivered + moved, is_waiting=is_waiting))
    assert failed_cards(healths) == failed


@pytest.mark.parametrize(
    ("moved", "is_all_sent", "is_held_up"), [(100, True, False), (100, False, True), (0, True, True)]
)
def test_a_trickle_is_not_taken_for_a_slow_card(moved, is_all_sent, is_held_up, monkeypatch):
    stripe, watched = StripeHealth("one", 0), detours._Watched()
    busy = StripeHealth("other", 0)
    busy.look(Traffic(1_000_000))
    monkeypatch.setattr(detours, "traffic_of", lambda traffic: traffic)
    for look in range(1, 9):
        stripe.look(traffic := Traffic(look * moved, is_waiting=True, is_all_sent=is_all_sent))
        watched.look(SimpleNamespace(socks=[traffic]))
    assert bool(failed_cards([stripe, busy])) == (watched.waited > detours.STUCK_TICKS) == is_held_up


@pytest.mark.parametrize(
    ("window", "silent_ms", "is_waiting"), [(0, 748, False), (0, 3000, True), (9, 748, True)]
)
def test_a_paused_peers_kernel_need_not_answer_every_probe(window, silent_ms, is_waiting):
    info = bytearray(232)  # a `struct tcp_info`
    for offset, code, value in (3, "B", 1), (56, "I", silent_ms), (228, "I", window):
        struct.pack_into(code, info, offset, value)
    assert traffic_of(SimpleNamespace(getsockopt=lambda *_: bytes(info))).is_waiting == is_waiting


def test_a_card_that_keeps_failing_rests_ever_longer_and_is_forgiven_in_the_end():
    now, rests_s = 0.0, []
    cards = Cards(now=lambda: now)
    for _ in range(7):
        rests_s.append(cards.rest("far"))
        assert cards.is_resting("far") and not cards.is_resting("other")
        now += rests_s[-1]
        assert not cards.is_resting("far")
    now += LONGEST_REST_S
    assert [*rests_s, cards.rest("far")] == [2, 4, 8, 16, 32, 64, 64, 2]


def test_a_missing_card_is_left_out_but_wrong_names_are_refused(caplog):
    assert addresses_of(["lo", "absent0"]) == ["127.0.0.1", ""]
    assert "no network card absent0" in caplog.text
    with pytest.raises(HeadraceError, match=r"correct staging\.cards in run\.toml\. These have one: lo"):
        addresses_of(["absent0", "absent1"])
    for wrong in '["ib0", "ib0"]', '["ib*"]', '["ib0,ib1"]', '[""]':
        with pytest.raises(HeadraceError, match="name each network card once"):
            parse_config(f"staging.cards = {wrong}".encode())
