"""Samples give way to gradients: the gate that stops them, and the credit that bounds what is under way."""

import sched
from itertools import pairwise
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from headrace.core.messages import Assignment, Stocking
from headrace.core.settings.config import MB, Config
from headrace.feeder.sender import PATIENCE_S
from headrace.stager.samples.gate import Gate
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.view import View
from tests.protocol.rig import filled
from tests.stager.test_replay_buffer import Shop


class Rig:
    def __init__(self, step_s, links=1):
        self.now, self.opened_at, self.reassured_at = 0.0, [], []
        self.timers = sched.scheduler(lambda: self.now, self.sleep)
        view = SimpleNamespace(
            clock=lambda: self.now,
            config=Config(),
            budget=SimpleNamespace(unseen_bytes=200 * MB, transit_bytes=10 * MB),
            host=SimpleNamespace(after=lambda delay_s, action: self.timers.enter(delay_s, 0, action)),
            assignment=filled(Assignment, stocking=SimpleNamespace(step_s=step_s)),
        )
        self.gate = Gate(
            view, lambda: self.opened_at.append(self.now), lambda: self.reassured_at.append(self.now)
        )
        for _ in range(links):
            self.gate.watch(type("Link", (), {"hold": lambda self, held: None})())

    def sleep(self, seconds):
        self.now += seconds


@pytest.mark.parametrize(
    ("step_s", "compute_s", "shut_s"),
    [(20, 5, 1), (20, 0.2, 0.4), (1, 5, 0.5), (0.1, 5, 0.15)],
    ids=["a second at most", "twice the compute", "half a step", "short steps"],
)
def test_a_round_that_never_ends_shuts_the_gate_for_a_bounded_time(step_s, compute_s, shut_s):
    rig = Rig(step_s)
    rig.gate.shut_for(compute_s)
    rig.timers.run()
    assert rig.opened_at == [pytest.approx(shut_s)]
    heard_at = [0, *rig.reassured_at, shut_s]
    assert all(later - earlier < PATIENCE_S for earlier, later in pairwise(heard_at))


@pytest.mark.parametrize("age_s", [1.0, 1.9, 40.0])
def test_a_flood_that_queues_in_the_rings_does_not_switch_the_gate_off(age_s):
    rig = Rig(step_s=2)
    rig.gate.note_arrival(age_s, 1000)
    rig.gate.shut_for(0.5)
    assert rig.gate.shut


def test_a_stock_is_not_thinned_in_the_middle_of_a_sum():
    view = View(Mock(now=lambda: 1.0, random=Random(1)), Mock(), Config(), 1, Mock())
    view.assignment = filled(Assignment, stocking=Stocking(intakes={1: 10}, limit_s=2, step_s=1))
    shuffler, shop = Shuffler(view, Mock()), Shop()
    shop.buffer = shuffler.buffer
    shop.add(0, 0, 200, 1)
    shuffler.gate.shut_for(0.5)
    shuffler.tick(idle=False)
    assert shuffler.buffer.ready == 200
    shuffler.gate.open()
    shuffler.tick(idle=False)
    assert shuffler.buffer.ready < 30


@pytest.mark.parametrize("bytes_per_s", [50e6, 3e9])
def test_the_credit_fills_a_link_of_any_speed_and_builds_only_a_short_queue(bytes_per_s):
    rig, round_trip_s = Rig(step_s=2, links=30), 0.002
    for _ in range(500):
        in_flight = 30 * rig.gate.credit
        rig.sleep(max(round_trip_s, in_flight / bytes_per_s))
        rig.gate.note_arrival(0.0, in_flight)
    assert round_trip_s * bytes_per_s <= in_flight <= max(2.01 * MB, 0.05 * bytes_per_s)


class HeldLink:
    received = 0

    def hold(self, held):
        self.held = held


def announcing(rig, megabytes, room_mb):
    links = [HeldLink() for _ in megabytes]
    for link, size in zip(links, megabytes, strict=True):
        rig.gate.watch(link)
        rig.gate.expect(link, size * MB)
        rig.gate.admit(lambda _: room_mb * MB)
    return links


@pytest.mark.parametrize(("room_mb", "large"), [(-1, 0), (10, 1), (100, 2), (1000, 4)])
def test_large_blocks_are_read_as_there_is_room_and_small_ones_at_once(room_mb, large):
    rig = Rig(step_s=2)
    links = announcing(rig, [48, 48, 48, 48, 1], room_mb)
    rig.gate.shut_for(0.5)
    rig.timers.run()
    assert [link.held for link in links] == [False] * large + [True] * (4 - large) + [False]


@pytest.mark.parametrize("end", ["has come", "is cut", "stalls"])
def test_a_large_block_makes_way_for_the_next(end):
    rig = Rig(step_s=2)
    first, second, third = announcing(rig, [48] * 3, 10)
    {"has come": rig.gate.end_turn, "is cut": rig.gate.forget, "stalls": lambda _: rig.sleep(1)}[end](first)
    rig.gate.admit(lambda _: 10 * MB)
    assert third.held and not second.held


@pytest.mark.parametrize("trickle", [0, 1])
def test_slow_blocks_take_only_what_the_buffer_lends_and_silent_ones_make_way(trickle):
    rig = Rig(step_s=2)
    links, cut = announcing(rig, [48] * 8, 10), []
    for _ in range(100):
        rig.sleep(1)
        for link in links:
            link.received += trickle * (not link.held)
        rig.gate.admit(lambda _: 10 * MB)
        for link in rig.gate.stuck():
            rig.gate.forget(link)
            cut.append(link)
        read = sum(not link.held for link in links if link not in cut)
        assert 48 * MB * (read - 1) <= rig.gate.borrowed_bytes <= 100 * MB
    assert links[-1].held == (not cut) == bool(trickle)
