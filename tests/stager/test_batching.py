"""Cutting batches by bytes and by cost, with samples whose sizes are log-normal."""

import tracemalloc
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import LENGTH, Columns, encode_schema
from headrace.core.dealing import are_within, deal_by_bytes
from headrace.core.messages import Assignment
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config
from headrace.protocol.replica.speed import Cost, Speed
from headrace.stager.samples.batching import Batcher
from headrace.stager.samples.replay_buffer import Draw, ReplayBuffer
from headrace.stager.samples.serving import ReplayAllowance
from tests.protocol.rig import filled

SCHEMA = encode_schema([("x", np.dtype("u1"), (), True)])
BLOCK, MEAN_BYTES, TARGET_S = 16, 1000, 0.3


class Node:
    """A stager with far more samples than its one trainer will take."""

    def __init__(
        self,
        size: int,
        max_bytes: int = 0,
        batch_s: float = 0.0,
        samples: int = 40_000,
        seed: int = 0,
        sigma: float = 1.0,
    ) -> None:
        self.buffer = ReplayBuffer(Config(), Random(seed), lambda *_: pytest.fail("nothing is dropped"))
        assignment, host = filled(Assignment, batch_s=batch_s), SimpleNamespace(random=Random(1))
        view = SimpleNamespace(assignment=assignment, host=host, config=Config(), clock=lambda: 0.0)
        self.batcher = Batcher(view, self.buffer)
        self.session = SimpleNamespace(
            supply=SimpleNamespace(size=size, max_bytes=max_bytes, shares=1, exact=False, like_s=0.0),
            speed=Speed(),
            trainer=1,
        )
        self.offered = (
            np.random.default_rng(0)
            .lognormal(np.log(MEAN_BYTES) - sigma**2 / 2, sigma, samples)
            .astype(LENGTH)
        )
        for step, lengths in enumerate(self.offered.reshape(-1, BLOCK)):
            data = np.concatenate([lengths.view(np.uint8), np.empty(lengths.sum(), np.uint8)])
            self.buffer.add(
                Span(PutId(0, 1, step, "k", BLOCK), 0, BLOCK), Columns(SCHEMA, BLOCK, data), 1, 0.0
            )

    def train(self, batches: int, seconds=lambda samples, nbytes: 1.0) -> list[tuple[list[Draw], int, float]]:
        """Each batch, with its bytes and the time that it took."""
        done = []
        for _ in range(batches):
            draws, nbytes = self.batcher.draw(self.session)
            samples = sum(len(draw.span) for draw in draws)
            took_s = seconds(samples, nbytes)
            self.session.speed.cost.observe(samples, nbytes, took_s)
            self.buffer.mark_used(draws, 1)
            done.append((draws, nbytes, took_s))
        return done

    def sizes(self, draws: list[Draw]) -> np.ndarray:
        starts = [(draw.span.put.step * BLOCK, draw) for draw in draws]
        return np.concatenate([self.offered[at + draw.lo : at + draw.hi] for at, draw in starts])


def test_a_limit_in_bytes_is_kept_and_filled_with_no_bias_against_large_samples():
    node = Node(size=1000, max_bytes=4 * MEAN_BYTES)  # so tight that one sample in thirty exceeds it alone
    batches = node.train(6000)
    assert all(nbytes <= 4 * MEAN_BYTES or len(node.sizes(draws)) == 1 for draws, nbytes, _ in batches)
    assert np.mean([min(nbytes, 4 * MEAN_BYTES) for _, nbytes, _ in batches]) > 3 * MEAN_BYTES
    large = np.mean(node.offered > 3 * MEAN_BYTES)
    for fresh in (True, False):
        used = node.sizes([draw for draws, _, _ in batches for draw in draws if draw.fresh is fresh])
        assert np.mean(used > 3 * MEAN_BYTES) == pytest.approx(large, rel=0.15)


def test_a_half_batch_with_more_bytes_does_not_hide_what_a_whole_one_took():
    cost = Speed().cost
    for samples, nbytes in [(32, 30_000), (64, 40_000), (32, 30_000), (32, 45_000)] * 4:
        cost.observe(samples, nbytes, samples / 100)
    assert cost.largest_s == pytest.approx(0.64, rel=0.1)


def test_no_sample_is_fresh_twice_or_lost_by_being_carried_over():
    node = Node(size=1000, max_bytes=16 * MEAN_BYTES)
    draws = [draw for batch, _, _ in node.train(500) for draw in batch if draw.fresh]
    used = [(draw.span.put.step, index) for draw in draws for index in range(draw.lo, draw.hi)]
    assert len(set(used)) == len(used) == len(node.offered) - node.buffer.ready
    assert node.buffer.served == 0


def test_a_replay_that_was_carried_over_is_not_served_once_it_has_been_rolled_back():
    node = Node(size=1000, max_bytes=16 * MEAN_BYTES)
    while all(draw.fresh for draw in node.batcher._carried):
        node.train(1)
    node.buffer.forget_used_after(0)
    assert all(draw.fresh for draw in node.batcher.draw(node.session)[0])


@pytest.mark.parametrize(
    "seconds",
    [
        lambda samples, nbytes: 2 * TARGET_S * nbytes / (64 * MEAN_BYTES),
        lambda samples, nbytes: 2 * TARGET_S * samples / 64,
        lambda samples, nbytes: TARGET_S * (0.4 + 1.6 * nbytes / (64 * MEAN_BYTES)),
    ],
    ids=["bytes", "samples", "partly fixed"],
)
def test_a_trainer_that_is_half_as_fast_soon_finishes_with_the_others(seconds):
    times_s = [took_s for _, _, took_s in Node(64, batch_s=TARGET_S).train(100, seconds)[10:]]
    assert max(times_s) < 1.2 * TARGET_S and np.median(times_s) > 0.85 * TARGET_S


def test_batches_are_left_whole_where_smaller_ones_take_as_long():
    node = Node(64, batch_s=TARGET_S)
    batches = node.train(100, lambda samples, nbytes: 2 * TARGET_S)
    assert sum(len(node.sizes(draws)) == 64 for draws, _, _ in batches) > 90


def test_one_pause_does_not_shrink_the_next_batches_and_a_slow_spell_is_forgotten():
    cost = Cost()
    for seconds in (9.0, 1.0, 1.0, 1.0, 30.0):
        cost.observe(64, 64_000, seconds)
    assert cost.predict_s(64, 64_000) == pytest.approx(1.0)
    for samples, slowness in [(64, 4)] * 3 + [(16, 4)] * 20 + [(16, 1)] * 3:
        cost.observe(samples, 1000 * samples, slowness * samples / 64)
    assert cost.can_shrink and cost.predict_s(64, 64_000) == pytest.approx(1.0, rel=0.05)


def test_asking_whether_a_batch_can_be_filled_changes_nothing():
    node = Node(size=16)
    node.train(4)
    assignment = filled(Assignment, batch_s=0.0, last_samples=False, trains_on=False)
    view = SimpleNamespace(assignment=assignment, version=5, config=Config())
    allowance = ReplayAllowance(view, node.buffer, node.batcher)
    before = dict(vars(allowance))
    assert allowance.can_fill(node.session) and vars(allowance) == before
    allowance.note_shortage(node.session)
    assert vars(allowance) != before


def test_a_joiner_whose_first_batches_are_halves_gets_whole_ones_if_they_take_as_long():
    node = Node(64, batch_s=TARGET_S)
    for _ in range(3):
        node.session.speed.cost.observe(32, 32 * MEAN_BYTES, TARGET_S)
    batches = node.train(20, lambda samples, nbytes: TARGET_S)
    assert [len(node.sizes(draws)) for draws, _, _ in batches[5:]] == [64] * 15


def test_noise_alone_hardly_moves_a_prediction_and_a_real_change_does_at_once():
    cost, random, predicted_s = Cost(), Random(0), []
    for _ in range(300):
        cost.observe(64, 64_000, random.lognormvariate(0, 0.1))
        predicted_s.append(cost.predict_s(64, 64_000))
    assert np.std(predicted_s[30:]) < 0.04  # the median of five has 0.055
    for _ in range(3):
        cost.observe(64, 64_000, 2.0)
    assert cost.predict_s(64, 64_000) == pytest.approx(2.0)


def test_an_exact_batch_is_not_cut_for_a_slow_trainer_and_is_padded_only_when_nothing_else_is_left():
    node = Node(64, batch_s=TARGET_S)
    node.session.supply.exact = True
    batches = node.train(20, lambda samples, nbytes: samples * TARGET_S)
    assert {len(node.sizes(draws)) for draws, _, _ in batches} == {64}
    assert node.batcher.padding(node.session, batches[0][0]) == []
    padding = node.batcher.padding(node.session, few := batches[0][0][:2])
    assert len(node.sizes(few + padding)) == 64 and not any(draw.fresh for draw in padding)


def test_a_teams_batch_can_be_dealt_within_each_trainers_bytes_with_no_bias_against_large_samples():
    node, used = Node(size=3 * 64, max_bytes=3 * 4 * MEAN_BYTES), []
    node.session.supply.shares = 3
    for draws, _, _ in node.train(1500):
        used += (sizes := (node.sizes(draws) + np.dtype(LENGTH).itemsize).tolist())
        assert are_within(deal_by_bytes(sizes, 3, 64), sizes, 4 * MEAN_BYTES)
    large = np.mean(node.offered > 3 * MEAN_BYTES)
    assert np.mean(np.array(used) > 3 * MEAN_BYTES) == pytest.approx(large, rel=0.15)


def test_a_replay_that_is_drawn_again_while_it_is_carried_over_is_made_up_for():
    """That is common while the reservoir is small. The first batch has nothing to replay."""
    excess = []
    for seed in range(60):
        node = Node(size=1000, max_bytes=16 * MEAN_BYTES, samples=1600, seed=seed)
        draws = [draw for batch, _, _ in node.train(17)[1:] for draw in batch]
        excess.append(sum(len(draw.span) * (draw.fresh - 0.5) for draw in draws))
    assert np.mean(excess) == pytest.approx(0, abs=1.5)


def test_a_batch_is_due_just_after_the_others_unless_it_is_alone_untimed_or_exact():
    for batch_s, exact, within_s in (TARGET_S, False, 1.05 * TARGET_S), (0, False, 0), (TARGET_S, True, 0):
        node = Node(64, batch_s=batch_s, samples=1600)
        node.session.supply.exact = exact
        assert node.batcher.within_s(node.session, 64, 64 * MEAN_BYTES) == 0
        node.train(5, lambda samples, nbytes: TARGET_S / 2)
        assert node.batcher.within_s(node.session, 64, 64 * MEAN_BYTES) == pytest.approx(within_s)


def test_a_block_of_short_ragged_samples_is_charged_for_its_index():
    buffer, count = ReplayBuffer(Config(), Random(0), lambda *_: pytest.fail("nothing is dropped")), 100_000
    data = np.zeros(count, LENGTH).view(np.uint8)
    tracemalloc.start()
    buffer.add(Span(PutId(0, 1, 0, "k", count), 0, count), Columns(SCHEMA, count, data), 1, 0.0)
    taken_bytes = len(data) + tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert buffer.unseen_bytes == pytest.approx(taken_bytes, rel=0.05)
    assert buffer.payload * buffer.unseen_bytes == pytest.approx(len(data))
