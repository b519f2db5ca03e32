"""Batches from a stream whose members differ in their shapes, as a stager serves them."""

from collections import Counter
from math import inf
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.messages import Assignment
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config, DropSettings, TrainingSettings
from headrace.protocol.replica.speed import Speed
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.serving import BatchServer
from tests.protocol.rig import filled

SIZE = 32


class Node:
    """Each step takes a second."""

    def __init__(self, share, exact=True, max_bytes=0, max_age_s=0.0):
        config = Config(
            training=TrainingSettings(replay_share=share, max_replays=2),
            drops=DropSettings(max_age_s=max_age_s),
        )
        self.buffer = ReplayBuffer(config, Random(0), lambda *_: pytest.fail("nothing is dropped"))
        self.step, self.offered = 0, []
        self.view = SimpleNamespace(
            assignment=filled(Assignment),
            host=SimpleNamespace(random=Random(1), now=lambda: self.step),
            clock=lambda: self.step,
            config=config,
            closing=False,
            event_buffer=SimpleNamespace(full=False),
            facts=None,
            me=1,
            version=1,
            memory=SimpleNamespace(locate=lambda _: 0),
            most_batch_bytes=lambda _: inf,
            make_room_for_batch=lambda *_: None,
        )
        supply = SimpleNamespace(
            size=SIZE, max_bytes=max_bytes, shares=1, exact=exact, wanted_at=0, batches={}
        )
        self.session = SimpleNamespace(
            supply=supply, speed=Speed(), is_hungry=lambda *_: True, submitted_on=0, is_computing=False
        )
        self.server = BatchServer(self.view, self.buffer)

    def put(self, widths, block, kinds=1):
        self.step += 1
        for rank, width in enumerate(widths):
            put = PutId(rank, 1, self.step, f"kind {rank % kinds}", block)
            schema = encode_schema([("x", np.dtype("u1"), (width,), False)])
            columns = Columns(schema, block, np.empty(block * width, np.uint8))
            self.buffer.add(Span(put, 0, block), columns, 1, self.step)
            self.offered += [(put, at) for at in range(block)]
        self.buffer.queue.hurry(self.step - 4)

    def train(self, most=inf):
        """The different samples of each batch, each with whether it is fresh."""
        batches = []
        while len(batches) < most and (served := list(self.server.serve([self.session]))):
            batch = served[0][1].batch
            assert len(shapes := {draw.block.shape for draw in batch.draws}) == len(dict(shapes))
            assert batch.samples == SIZE or not self.session.supply.exact
            rows = [
                ((each.span.put, at), each.fresh) for each in batch.draws for at in range(each.lo, each.hi)
            ]
            assert len(dict(rows)) == len(rows), "a sample was drawn twice"
            batches.append(dict(rows))
            self.buffer.mark_used(batch.draws, 1)
        assert self.buffer.shapes.samples.total() == self.buffer.ready
        assert self.buffer.reservoir.shapes.samples.total() == self.buffer.reservoir.samples
        return batches

    def drain(self):
        self.view.assignment = filled(Assignment, last_samples=True)
        return self.train()


def fresh(batches):
    return Counter(sample for batch in batches for sample, is_fresh in batch.items() if is_fresh)


@pytest.mark.parametrize("share", [0.0, 0.5])
@pytest.mark.parametrize(
    ("members", "block", "kinds"), [(1, 4, 1), (16, 4, 1), (40, 1, 1), (8, 3, 2), (3, 50, 1)]
)
def test_an_exact_batch_waits_for_enough_of_one_shape_and_the_drain_leaves_none(members, block, kinds, share):
    node, batches = Node(share), []
    for _ in range(70):
        node.put(range(1, 1 + members), block, kinds)
        batches += node.train()
    assert {len(batch) for batch in batches} == {SIZE}
    assert node.buffer.ready < members * SIZE
    assert fresh(batches + node.drain()) == Counter(node.offered)


def test_under_overload_a_rare_shape_has_its_exact_batches_too():
    node, batches = Node(0.0), []
    for _ in range(200):
        node.put([1] * 15 + [2], 4)
        batches += node.train(most=1)
    assert {len(batch) for batch in batches} == {SIZE}
    assert sum(put.rank == 15 for put, _ in fresh(batches)) >= len(fresh(batches)) / 16


def test_a_shape_that_is_put_no_more_does_not_wait_for_the_end():
    node = Node(0.0)
    for step in range(1, 40):
        node.put([step], 4)
        node.train()
    assert node.buffer.ready <= 5 * 4


def test_samples_do_not_wait_for_their_like_until_they_are_too_old():
    node = Node(0.0, max_age_s=6)
    for _ in range(40):
        node.put([1, 2, 3], 1)
        node.train()
    assert node.buffer.used > 100


@pytest.mark.parametrize("share", [0.0, 0.5])
def test_nor_do_those_of_one_shape_wait_for_an_exact_batch_until_then(share):
    node = Node(share, max_age_s=4)
    for _ in range(40):
        node.put([1], 1)
        node.train()
    assert node.buffer.used > 35


def test_what_must_gather_for_whole_batches_of_many_shapes_is_no_backlog():
    node = Node(0.0, exact=False)
    for _ in range(30):
        node.put(range(1, 17), 1)
        node.train(most=1)
    assert node.buffer.ready > SIZE and node.server.waiting([node.session]) <= 0
    for _ in range(2 * SIZE):
        node.put(range(1, 17), 1)
    assert node.server.waiting([node.session]) > SIZE


def test_a_trainer_that_waits_for_a_shape_does_not_pass_for_a_slow_one():
    node = Node(0.0)
    for _ in range(3):
        node.put(range(1, 17), 4)
    assert node.train() == [] and node.server.waiting_bytes([node.session]) == 0


@pytest.mark.parametrize("block", [1, 5])
def test_a_batch_is_whole_while_enough_of_its_shape_wait(block):
    node = Node(0.0, exact=False)
    for _ in range(300):
        node.put(range(1, 9), block)
    assert {len(batch) for batch in node.train(most=20)} == {SIZE}


def test_replays_that_did_not_fit_in_one_batch_are_not_drawn_again_for_the_next():
    node, batches = Node(0.5, exact=False, max_bytes=200), []
    for _ in range(30):
        node.put([10], 16)
        batches += node.train()
    assert sum(map(len, batches)) > 1.5 * len(fresh(batches)) > 500
