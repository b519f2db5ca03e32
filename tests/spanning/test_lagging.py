"""A run that lags on rings which others need goes on with copies of its boxes."""

from collections import Counter
from math import inf
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.messages import FeederAssignment
from headrace.core.settings.config import Config
from headrace.core.stored.records import Held, Phase, Reason
from headrace.feeder.feeder import Feeder
from headrace.feeder.outlets import share_out
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring.claims import RingClaims
from headrace.ring.declaration import declare
from headrace.ring.layout import Geometry
from headrace.ring.reader import RingReader
from tests.spanning.cases import CASES, KIND, Case, whole
from tests.spanning.nodes import Play

HALF = 512
BOX_BYTES = 8 * HALF + 128


class TwoRuns:
    """One node with two ranks. The second run's feeder reads, and gets no further until it `catches_up`."""

    def __init__(self, copies_bytes, **more):
        self.now, self.copies_bytes, self.catches_up = 0.0, copies_bytes, False
        self.due, self.sent, self.counts = ([], []), (set(), set()), (Counter(), Counter())
        self.feeders = [Feeder(self._host(due), Config(), "node", lambda: None) for due in self.due]
        for feeder, due in zip(self.feeders, self.due, strict=True):
            feeder.uplink.stop()
            due.clear()
        self.ranks, self.rings = [], []
        for number in range(2):
            geometry = Geometry(128, 4096)
            ring = bytearray(geometry.data_at + 16 * BOX_BYTES)
            rank = Rank(Config(), number, ring, geometry, Stopwatch(lambda: self.now), Random(number))
            rank.writer.note_start(1)
            rank.declare(KIND, declare(**whole(2 * HALF), **more))
            first = self.feeders[0].attach(RingReader(ring))
            claims = RingClaims(first.reader)
            sources = first, self.feeders[1].attach(claims.join(1))
            self.ranks.append(rank)
            self.rings.append((claims, dict(zip(self.feeders, sources, strict=True))))

    def _host(self, due):
        random, after = Random(due is self.due[0]), lambda _, action: due.append(action)
        return SimpleNamespace(random=random, now=lambda: self.now, after=after, sockets=lambda: 0)

    def put(self, step):
        for number, rank in enumerate(self.ranks):
            u = np.arange(HALF) + HALF * number + step * 1e4
            assert not rank.put(step, KIND, {"origin": (HALF * number,), "u": u}).dropped
        self.pass_time()

    def pass_time(self):
        for _ in range(4):
            self.now += 0.25
            for run, feeder in enumerate(self.feeders):
                self._work(run, feeder)
            for claims, sources in self.rings:
                share_out(claims, sources, self.now, False, self.copies_bytes)

    def _work(self, run, feeder):
        feeder._read()
        if not run or self.catches_up:
            for _ in range(len(self.due[run])):
                self.due[run].pop(0)()
        while feeder._backlog.load:
            if block := feeder._backlog.cut(0.5, 4):
                step = block.span.put.step
                for later, part in enumerate(block.parts[:-1]):
                    assert np.array_equal(part.view("f8"), np.arange(2 * HALF) + (step + later) * 1e4)
                self.sent[run].add(step)
                block.put.answered(block, 99, taken=True)
        durable = {}
        for batch in feeder._report().event_batches:
            self.counts[run].update(batch.counts)
            durable = {feeder.id: batch.number}
        feeder._hear(FeederAssignment(1, [], 0.25, Phase.RUNNING, 1.0, None, [], 4, [], durable))


@pytest.mark.parametrize("after", [0, 1], ids=["single", "pairs"])
@pytest.mark.parametrize("boxes", [0, 40, 400])
def test_a_lagging_run_loses_only_the_samples_that_its_copies_have_no_room_for(boxes, after):
    node = TwoRuns(boxes * BOX_BYTES, target_after=after or None)
    for step in range(100):
        node.put(step)
        assert node.feeders[1].spanning.moved_bytes <= node.copies_bytes
    node.catches_up = True
    for _ in range(20):
        node.pass_time()
    steps, (first, second) = set(range(100 - after)), node.sent
    assert first == steps and second >= set(range(min(boxes // 2 - 2, 100 - after)))
    assert len(steps - second) == sum(n for key, n in node.counts[1].items() if key.startswith("dropped/"))
    assert (second == steps) == (boxes == 400)
    assert node.counts[1]["dropped/lagged"] >= len(steps - second) - 2 * (1 + after)
    assert not node.feeders[1].spanning.moved_bytes or after


def move_out(play):
    for feeder in play.nodes.feeders:
        for source in feeder.sources:
            feeder.spanning.move_out(source.reader, inf, inf)


def test_boxes_that_have_left_their_rings_are_still_lent():
    play = Play(Case(whole(32, 32) | {"target_after": 1}, (2, 1), ranks=2, nodes=2), ring_bytes=1 << 16)
    for rank in range(2):
        for step in range(60):
            play.put(step, [rank])
            play.nodes.run(0.5)
            move_out(play)
    assert play.finish() == {"sent": 59, "no_target": 1}


@pytest.mark.parametrize("name", ["tiles-2", "coarse-tiles"])
def test_a_put_that_is_half_sent_goes_on_with_the_copies(name, monkeypatch):
    monkeypatch.setattr("headrace.feeder.backlog.block_samples", lambda *_: 1)
    play = Play(CASES[name])
    for feeder in play.nodes.feeders:
        feeder.is_sending = False
    play.steps(range(3), 1.0)
    for feeder in play.nodes.feeders:
        for point in (0.1, 0.5, 0.9):
            play.nodes.receive(block := feeder.backlog.cut(point, 4))
            block.put.answered(block, 99, taken=True)
    move_out(play)
    for feeder in play.nodes.feeders:
        feeder.is_sending = True
        for source in feeder.sources:
            source.reader._ring.data[:] = 0
    assert set(play.finish()) - {"no_target"} == {"sent"}


def test_a_target_that_was_never_copied_is_not_blamed_on_the_lag(monkeypatch):
    play = Play(Case(whole(32, 32) | {"target_after": 1}, (1, 1), ranks=1, nodes=1))
    feeder = play.nodes.feeders[0]
    play.put(0)
    monkeypatch.setattr("headrace.producer.copier.Copier.copy_whole", lambda *_: (Reason.DEADLINE, 0.0))
    play.put(1)
    feeder.sources[0].read()
    move_out(play)
    assert not feeder.spanning.drop(Reason.LAGGED, feeder.sources[0].reader, inf)
    play.nodes.run(1.0)
    assert play.nodes.fates()[0] == {"piece_dropped": 1}


def test_to_an_heir_the_copied_samples_were_with_the_feeder_that_died():
    play = Play(Case(whole(32, 32), (2, 1), ranks=2, nodes=1))
    play.nodes.feeders[0].is_sending = False
    play.steps(range(3), 1.0)
    move_out(play)
    dead, play.nodes.rows = play.nodes.feeders[0].event_buffer.writer, []
    play.nodes.replace_feeder(0)
    play.nodes.run(1.0)
    assert [row.process for row in play.nodes.rows if isinstance(row, Held)] == [dead] * 3
    assert not play.nodes.delivered and set(play.nodes.totals()) == {"waiting"}
