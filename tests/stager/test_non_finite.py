"""Samples that hold NaN: which are dropped, which are served again, and what a score makes of them."""

import math
from collections import Counter
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

from headrace.core.columns import LENGTH, Columns, encode_schema
from headrace.core.messages import Assignment
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config
from headrace.core.stored.eras import Use
from headrace.core.stored.records import Reason
from headrace.protocol.replica.speed import Speed
from headrace.stager.samples import non_finite
from headrace.stager.samples.batching import Batcher
from headrace.stager.samples.blocks import Draw, StoredBlock
from headrace.stager.samples.held_out import HeldOutReservoir
from headrace.stager.samples.non_finite import Strikes, taints
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.spoilt_scores import SpoiltScores
from headrace.watch import diagnosis
from tests.protocol.rig import filled

SCHEMA = encode_schema([("x", np.dtype("f4"), (2,), False)])
SOUND, LAND, BAD = (1, 1), (math.nan, 1), (1, math.inf)  # the script masks the first value
HUGE = (1, 1e38)


def block_of(rank, step, samples):
    data = np.array(samples, "f4").reshape(-1).view(np.uint8)
    return Span(PutId(rank, 1, step, "k", len(samples)), 0, len(samples)), Columns(SCHEMA, len(samples), data)


def values_in(draws):
    return [x for d in draws for x in d.block.columns.cut(d.lo, d.hi)[0].view("f4").reshape(-1, 2)]


def spoils(draws):
    return any(not value[1] < 1e30 for value in values_in(draws))


class Node:
    """A stager, and a trainer that has fetched one batch ahead."""

    def __init__(self, exact=False):
        self.dropped, self.outcomes, self._ahead = [], Counter(), []
        self.named = set()
        self.buffer = ReplayBuffer(Config(), Random(0), lambda draw, _: self.dropped.append(draw))
        host = SimpleNamespace(random=Random(1))
        view = SimpleNamespace(assignment=filled(Assignment), host=host, config=Config(), clock=lambda: 0.0)
        self._batcher = Batcher(view, self.buffer)
        supply = SimpleNamespace(size=32, max_bytes=0, shares=1, exact=exact, like_s=0.0)
        self._session = SimpleNamespace(supply=supply, speed=Speed())

    def run(self, steps, samples_of, is_refused=spoils):
        """Twelve ranks put four samples each in a step. At the end everything is drained."""
        for step in steps:
            for rank in range(12):
                self.buffer.add(*block_of(rank, step, samples_of(rank, step)), 1, 0.0)
            while self.buffer.ready > 100:
                self._train(is_refused)
        while self.buffer.ready or self._ahead:
            self._train(is_refused)
        assert self.buffer.served == 0

    def _train(self, is_refused):
        draws, self._ahead = self._ahead, self._batcher.draw(self._session)[0] if self.buffer.ready else []
        if draws and is_refused(draws):
            self.outcomes["refused"] += 1
            self.buffer.discard(draws, Reason.NON_FINITE)
            self.named |= {rank for rank, _ in self.buffer.strikes.guilty}
        elif draws:
            self.outcomes["applied"] += 1
            self.buffer.mark_used(draws, self.outcomes["applied"])

    @property
    def sound_lost(self):
        return sum(value[1] == 1 for value in values_in(self.dropped))


def test_taints_are_found_in_ragged_complex_and_structured_fields():
    pair = np.dtype([("id", "i4"), ("at", "f2", (3,))])
    fields = [("a", pair, (), False), ("b", np.dtype("c8"), (2,), True), ("c", np.dtype("i4"), (), False)]
    a, b, c = np.zeros(5, pair), np.zeros((6, 2), "c8"), np.full(5, -1, "i4")  # -1 would be NaN as a float
    a["at"][0, 2], b[3, 1] = np.inf, complex(0, math.nan)
    parts = np.array([1, 2, 0, 3, 0], LENGTH), a, b, c
    schema = encode_schema([*fields, ("d", np.dtype("f8"), (0,), False)])
    columns = Columns(schema, 5, np.concatenate([part.reshape(-1).view(np.uint8) for part in parts]))
    assert taints(columns, 0, 5).tolist() == [True, False, False, True, False]
    assert taints(columns, 2, 4).tolist() == [False, True]
    assert taints(columns, 2, 3).tolist() == [False]


@pytest.mark.parametrize("exact", [False, True])
@pytest.mark.parametrize("others", [SOUND, LAND])
@pytest.mark.parametrize("bad_ranks", [{3}, {1, 3, 5, 7}])
def test_ranks_that_put_nan_cost_the_others_next_to_nothing(bad_ranks, others, exact):
    node = Node(exact)
    node.run(range(200), lambda rank, step: [others, *[BAD if rank in bad_ranks and step > 9 else SOUND] * 3])
    bad = 190 * 3 * len(bad_ranks)
    assert len(values_in(node.dropped)) - node.sound_lost == bad
    # The land of a rank that has blown up cannot be told from its other NaN.
    assert node.sound_lost - (others is LAND) * bad / 3 <= 0.01 * 200 * 48
    assert node.outcomes["refused"] < 30 + bad / 12
    assert node.named == bad_ranks


def test_no_sample_is_looked_at_while_no_gradient_is_refused():
    with patch.object(non_finite, "taints", side_effect=AssertionError):
        (node := Node()).run(range(20), lambda *_: [LAND] * 4)
    assert node.buffer.used == 20 * 48


def test_one_refusal_among_masked_samples_costs_one_batch_at_most_and_no_trial():
    node = Node()

    def is_refused(_):
        assert not node.buffer.strikes.has_suspects
        return node.outcomes.total() == 10

    node.run(range(50), lambda *_: [LAND, SOUND] * 2, is_refused)
    assert node.outcomes["refused"] == 1 and 0 < node.sound_lost <= 16


def test_masked_ranks_are_cleared_after_a_spell_of_refusals_though_another_stays_guilty():
    def samples_of(rank, _):
        return [BAD if rank == 3 else LAND if rank < 2 else SOUND] * 4

    node = Node()
    node.run(range(50), samples_of, lambda _: True)
    assert {rank for rank, _ in node.buffer.strikes.guilty} == {0, 1, 3}
    node.run(range(50, 250), samples_of)
    assert {rank for rank, _ in node.buffer.strikes.guilty} == {3}


def test_masked_samples_are_trained_on_again_after_a_spell_of_refusals():
    node = Node()
    node.run(range(50), lambda *_: [LAND, SOUND] * 2, lambda _: True)
    assert node.buffer.strikes.guilty and node.sound_lost == 50 * 48
    node.run(range(50, 100), lambda *_: [LAND, SOUND] * 2)
    assert node.buffer.used == 50 * 48 and not node.buffer.strikes.has_suspects


def test_a_finite_sample_that_spoils_gradients_is_not_served_for_ever_among_masked_ones():
    node = Node()
    node.run(range(50), lambda rank, step: [LAND, SOUND, LAND, HUGE if (rank, step) == (0, 20) else SOUND])
    assert node.outcomes["refused"] <= non_finite.GUILTY


def keep(reservoir, rank, step, samples):
    block = StoredBlock(*block_of(rank, step, samples), 0, 0.0, 0.0, Random(f"{rank} {step}").random(), [])
    reservoir.note_seen(block, 0, len(samples), 0)
    return Draw(block, 0, len(samples), False)


def held_in(reservoir):
    return [Draw(block, lo, hi, False) for block in reservoir.walk() for lo, hi in block.seen]


def evaluate(spoilt, draws, has_overflowed=False, panel=()):
    """The samples that count in the score."""
    batches = spoilt.apart([draws]) if (apart := spoilt.keeps_apart) else [draws]
    losses = [math.nan if has_overflowed or spoils(batch) else 1.0 for batch in batches]
    sound = spoilt.sound(batches, [*losses, *panel], apart)
    return [draw for batch, counts in zip(batches, sound, strict=True) if counts for draw in batch]


def test_a_score_leaves_out_only_the_samples_that_spoil_it():
    spoilt = SpoiltScores(held_out := HeldOutReservoir(1e9, Random(0)), Strikes())
    draws = [keep(held_out, rank, 0, [SOUND, odd, SOUND]) for rank, odd in enumerate([SOUND, LAND, BAD])]
    assert evaluate(spoilt, draws) == []
    scored = evaluate(spoilt, draws)
    assert len(values_in(scored)) == held_out.samples == 8 and not spoils(scored + held_in(held_out))
    assert spoilt.guilty == {(2, "k"): 0}
    assert len(values_in(spoilt.less_the_guilty(draws))) == 8


def test_samples_that_all_spoil_it_give_no_score():
    spoilt = SpoiltScores(held_out := HeldOutReservoir(1e9, Random(0)), Strikes())
    draws = [keep(held_out, 0, 0, [BAD, BAD])]
    assert evaluate(spoilt, draws) == evaluate(spoilt, draws) == evaluate(spoilt, draws, panel=[1.0]) == []


@pytest.mark.parametrize(
    ("ranks", "who"), [(2, "rank 3 and rank 1"), (900, "rank 3, rank 1 and at least 898 more")]
)
def test_status_names_the_ranks_from_the_one_that_was_first(ranks, who):
    named = [(((9, 1, "k"),), 1), (((7, 3, "k"), (8, 1, "k")), ranks)]
    metrics = (SimpleNamespace(non_finite=puts, non_finite_ranks=count) for puts, count in named)
    nodes = {at: SimpleNamespace(metrics=each) for at, each in enumerate(metrics)}
    found = diagnosis._refused(SimpleNamespace(current=SimpleNamespace(nodes=nodes), count=lambda _: 5))
    assert found.what == f"{who} put NaN or infinity" and "at step 7" in found.evidence


@pytest.mark.parametrize(("samples", "panel"), [([LAND, SOUND], ()), ([LAND, LAND], [math.nan])])
def test_weights_that_overflow_count_against_their_score_and_not_against_masked_samples(samples, panel):
    spoilt = SpoiltScores(held_out := HeldOutReservoir(1e9, Random(0)), Strikes())
    draws = [keep(held_out, rank, 0, samples) for rank in range(3)]
    evaluate(spoilt, draws, has_overflowed=True)
    assert len(values_in(evaluate(spoilt, draws, True, panel))) == held_out.samples == 6
    assert len(values_in(evaluate(spoilt, draws))) == 6 and not spoilt.keeps_apart


def test_a_save_has_a_guilty_ranks_held_out_nan_only_from_while_that_was_masked():
    held_out, replays = HeldOutReservoir(1e9, Random(0)), Reservoir(Use.REPLAY, 1e9, Random(0))
    keep(replays, 0, 5, [LAND])
    for rank, step, odd in (0, 4, LAND), (0, 6, BAD), (1, 6, LAND):
        keep(held_out, rank, step, [odd, SOUND])
    (strikes := Strikes()).guilty[0, "k"] = 9
    SpoiltScores(held_out, strikes).sweep(replays)
    assert held_out.samples == 5 and not spoils(held_in(held_out))
