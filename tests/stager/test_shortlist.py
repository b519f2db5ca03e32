"""Whole snapshots of three sizes, one or two to a batch, on stagers that have only a few in stock."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.messages import Assignment
from headrace.core.messages.status import GradientStatus
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config, TrainingSettings
from headrace.protocol.replica.speed import Speed
from headrace.protocol.replica.supply import Supply
from headrace.protocol.round.heavy import choose_like_s
from headrace.stager.samples.batching import Batcher
from headrace.stager.samples.blocks import count_of
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.shortlist import MOST_PASSED_OVER
from tests.protocol.rig import filled

SIZES, SHARES, BYTE_S = (100_000, 340_000, 960_000), (0.625, 0.25, 0.125), 2e-6
STOCK = 8  # samples
DATA = np.zeros(max(SIZES), np.uint8)


class Node:
    def __init__(self, seed: int, size: int, room: int = 8_000_000, replay_share: float = 0.5) -> None:
        config = Config(training=TrainingSettings(replay_share))
        self.random, self.steps = Random(seed), 0
        self.fates: dict[int, list[str]] = {}  # by step
        self.sizes: dict[int, int] = {}
        self.buffer = ReplayBuffer(config, self.random, lambda draw, _: self.note(draw, "dropped"))
        self.buffer.resize(room, 1e9)
        host = SimpleNamespace(random=self.random)
        view = SimpleNamespace(assignment=filled(Assignment), host=host, config=config, clock=lambda: 0.0)
        self.batcher = Batcher(view, self.buffer)
        self.session = SimpleNamespace(supply=Supply(self.random, None), speed=Speed())
        self.session.supply.size = size
        self.replays: Counter[int] = Counter()  # by size

    def note(self, draw, fate: str) -> None:
        self.fates.setdefault(draw.span.put.step, []).append(fate)

    def offer(self, nbytes: int = 0, kind: str = "") -> None:
        self.steps += 1
        self.sizes[self.steps] = nbytes = nbytes or self.random.choices(SIZES, SHARES)[0]
        columns = Columns(encode_schema([("x", np.dtype("u1"), (nbytes,), False)]), 1, DATA[:nbytes])
        self.buffer.add(Span(PutId(0, 1, self.steps, kind or f"of {nbytes}", 1), 0, 1), columns, 1, 0.0)

    def status(self) -> GradientStatus:
        listed, full_s = self.batcher.shortlist, self.batcher.full_s(self.session)
        return GradientStatus(batch_s=full_s, choices_s=listed.choices_s, claims=listed.claims)

    def train(self, like_s: float) -> float:
        self.session.supply.like_s = like_s
        draws, nbytes = self.batcher.draw(self.session, fill=not self.buffer.ready)
        self.session.speed.cost.observe(sum(len(draw.span) for draw in draws), nbytes, nbytes * BYTE_S)
        self.buffer.mark_used(draws, 1)
        for draw in draws:
            self.replays[draw.nbytes] += not draw.fresh
            if draw.fresh:
                self.note(draw, "used")
        return nbytes * BYTE_S


def train(nodes: list[Node], rounds: int, offers: int, is_matched: bool = True) -> float:
    """Returns the share of the time for which the trainers compute."""
    busy_s = total_s = 0.0
    for _ in range(rounds):
        for node in nodes * offers:
            if node.buffer.ready < STOCK:  # as the keep rate has it, which is blind to a sample's size
                node.offer()
        like_s = choose_like_s([node.status() for node in nodes]) * is_matched
        times_s = [node.train(like_s) for node in nodes]
        busy_s, total_s = busy_s + np.mean(times_s), total_s + max(times_s)
    return busy_s / total_s


@pytest.mark.parametrize("size", [1, 2])
def test_trainers_finish_together_and_every_size_keeps_its_share_under_overload(size):
    nodes = [Node(seed, size) for seed in range(6)]
    assert train([Node(seed, size) for seed in range(6)], 100, size, is_matched=False) < 0.55
    assert train(nodes, 600, size) > 0.75
    used = Counter(
        node.sizes[step] for node in nodes for step, fates in node.fates.items() if "used" in fates
    )
    assert [used[nbytes] / used.total() for nbytes in SIZES] == pytest.approx(SHARES, abs=0.03)
    assert sum(node.replays.total() for node in nodes) == pytest.approx(used.total(), rel=0.05)
    for node in nodes:
        assert all(len(fates) == 1 for fates in node.fates.values())
        assert (len(node.fates) + node.buffer.ready, node.buffer.served) == (node.steps, 0)


def test_a_buffer_that_overflows_for_good_keeps_every_sizes_share(monkeypatch):
    monkeypatch.setitem(globals(), "STOCK", 10**9)  # nothing is shed at the source
    train(nodes := [Node(seed, 1) for seed in range(6)], 600, 1)
    used = Counter(node.sizes[step] for node in nodes for step in node.fates if node.fates[step] == ["used"])
    assert [used[nbytes] / used.total() for nbytes in SIZES] == pytest.approx(SHARES, abs=0.03)


@pytest.mark.parametrize(("size", "replay_share"), [(1, 0.5), (2, 0.5), (1, 0.8), (2, 0.2), (1, 0.0)])
def test_small_reservoirs_are_enough_to_finish_together_and_replays_keep_their_shares(size, replay_share):
    nodes = [Node(seed, size, replay_share=replay_share) for seed in range(18)]
    for node in nodes:
        node.buffer.resize(2e7, 2.56e6)
    assert train(nodes, 400 // size, 2 * size) > 0.8
    replayed = sum((node.replays for node in nodes), Counter())
    assert replayed.total() / 7200 == pytest.approx(replay_share, abs=0.02)
    if replay_share:
        assert [replayed[nbytes] / replayed.total() for nbytes in SIZES] == pytest.approx(SHARES, abs=0.04)


@pytest.mark.parametrize("size", [1, 2])
def test_trainers_that_only_replay_finish_together_too(size):
    train(nodes := [Node(seed, size) for seed in range(6)], 100, size)
    assert train(nodes, 200, 0) > 0.85
    assert all(node.buffer.ready == 0 for node in nodes)


@pytest.mark.parametrize("replay_share", [0.0, 0.5])
@pytest.mark.parametrize("shapes", [3, 8])
def test_a_kind_whose_ranks_have_unlike_shapes_still_gets_batches_of_two(shapes, replay_share, monkeypatch):
    node, batches = Node(0, 2, 40_000_000, replay_share), []
    mark_used = node.buffer.mark_used
    monkeypatch.setattr(node.buffer, "mark_used", lambda *used: (batches.append(used[0]), mark_used(*used)))
    for _ in range(1200):
        while node.buffer.ready <= STOCK:
            node.offer(SIZES[0] * node.random.randint(1, shapes), "mesh")
        node.train((min(SIZES) + max(SIZES)) * BYTE_S)
    assert Counter(len({draw.span for draw in batch}) for batch in batches) == {2: 1200}
    assert node.replays.total() / 2400 == pytest.approx(replay_share, abs=0.05)


@pytest.mark.parametrize("replay_share", [0.0, 0.5])
@pytest.mark.parametrize(("each", "shares"), [(2, 2), (2, 4), (3, 2), (3, 1), (8, 1)])
def test_nor_does_a_team_or_a_larger_batch_get_a_single_row(each, shares, replay_share, monkeypatch):
    node, rows = Node(0, each * shares, 400_000_000, replay_share), []
    node.session.supply.shares, mark_used = shares, node.buffer.mark_used
    monkeypatch.setattr(
        node.buffer, "mark_used", lambda *used: (rows.append(count_of(used[0])), mark_used(*used))
    )
    for _ in range(600):
        while node.buffer.ready <= STOCK:
            node.offer(SIZES[0] * node.random.randint(1, 8), "mesh")
        node.train(0.0)
    assert min(rows) >= 2 and not (each == 2 and any(count % 2 for count in rows))
    assert (len(node.fates) + node.buffer.ready, node.buffer.served) == (node.steps, 0)


def test_a_replay_that_waited_for_a_partner_is_not_paired_with_itself():
    (node := Node(0, 2)).offer(SIZES[0], "mesh")
    node.train(0.0)
    node.offer(SIZES[0], "mesh")
    node.batcher._carried = [node.buffer.reservoir.pick() for _ in range(2)]
    assert sorted(draw.span.put.step for draw in node.batcher.draw(node.session)[0]) == [1, 2]


@pytest.mark.parametrize("replay_share", [0.0, 0.5])
def test_a_sample_whose_shape_no_other_has_is_served_alone_in_the_end(replay_share):
    (node := Node(0, 2, replay_share=replay_share)).offer(SIZES[0] + 1, "mesh")
    for _ in range(2 * MOST_PASSED_OVER):
        while node.buffer.ready < STOCK:
            node.offer(SIZES[0], "mesh")
        node.train(0.0)
    assert node.fates[1] == ["used"]


def test_no_thinning_takes_a_sample_that_is_on_the_shortlist():
    train([node := Node(0, 1)], 40, 1)
    while not any(draw.fresh for draw in node.batcher._carried):
        node.offer(max(SIZES))
        node.train(min(SIZES) * BYTE_S)
    listed = [draw for draw in node.batcher._carried if draw.fresh]
    node.offer()
    node.buffer.thin_to(100)
    assert node.buffer.ready == len(listed) > 0 and all(draw.chance == 1 for draw in listed)


def test_a_sample_that_no_other_stager_can_match_is_served_all_the_same():
    node = Node(0, 1, room=10**9)
    for _ in range(20):
        node.offer()
        node.train(0.0)
    while node.buffer.ready:
        node.train(0.0)
    node.offer(max(SIZES))
    large = node.steps
    for _ in range(2 * MOST_PASSED_OVER):
        if node.buffer.ready < 2:
            node.offer(min(SIZES))
        node.train(min(SIZES) * BYTE_S)
    assert node.fates[large] == ["used"]
