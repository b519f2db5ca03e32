"""Packing batches to one time, with a heavy tail of sizes and compute that follows bytes."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from headrace.core.messages.samples import Death
from headrace.core.messages.status import GradientStatus, PackingStatus
from headrace.protocol.replica.speed import Cost
from headrace.protocol.round.long_rounds import choose_packing
from headrace.stager.samples import packing
from headrace.stager.samples.blocks import count_of
from tests.stager.test_batching import MEAN_BYTES, TARGET_S, Node

SIZE, FULL_BYTES = 32, 32 * MEAN_BYTES
LIMITS = pytest.mark.parametrize("limits", [(SIZE, 0), (16 * SIZE, FULL_BYTES)], ids=["by count", "by bytes"])


def seconds(samples: int, nbytes: int) -> float:
    return TARGET_S * nbytes / FULL_BYTES


def warmed(size: int, max_bytes: int = 0, sigma: float = 1.5, **options) -> Node:
    node = Node(size, max_bytes, batch_s=packing.LEAN * TARGET_S, sigma=sigma, **options)
    view = node.batcher._view
    orders = replace(view.assignment.round, sample_bytes=packing.LEAN * MEAN_BYTES)
    view.assignment = replace(view.assignment, round=orders)
    node.first = node.train(20, seconds)
    return node


def until_one_waits(node: Node) -> None:
    while (
        not any(each.fresh for each in node.batcher.packer.long)
        or node.batcher.packer.long[0].passed_over > 1
    ):
        node.train(1, seconds)


@LIMITS
def test_batches_take_one_time_within_their_limits(limits):
    node = warmed(*limits)
    batches = [(count_of(draws), nbytes) for draws, nbytes, _ in node.train(600, seconds)]
    assert all(
        count <= limits[0] and (nbytes <= (limits[1] or np.inf) or count == 1) for count, nbytes in batches
    )
    shares = np.array([nbytes / FULL_BYTES / packing.LEAN for count, nbytes in batches if count > 2])
    assert len(shares) > 550 and shares.max() < 1.04 and np.percentile(shares, 10) > 0.94


@LIMITS
def test_sizes_keep_their_shares_and_no_sample_is_lost_or_fresh_twice(limits):
    node = warmed(*limits, samples=32_000)
    draws = [draw for batch, _, _ in node.first + node.train(1500, seconds) for draw in batch]
    used = [(draw.span.put.step, at) for draw in draws if draw.fresh for at in range(draw.lo, draw.hi)]
    assert len(set(used)) == len(used) == len(node.offered) - node.buffer.ready and not node.buffer.served
    fresh, replayed = (node.sizes([each for each in draws if each.fresh is kind]) for kind in (True, False))
    assert len(replayed) == pytest.approx(len(fresh), rel=0.03)
    for got in fresh, replayed:
        for least in MEAN_BYTES / 10, MEAN_BYTES, 8 * MEAN_BYTES:
            assert np.mean(got > least) == pytest.approx(np.mean(node.offered > least), rel=0.15)


@LIMITS
def test_a_sample_waits_for_a_bounded_number_of_batches_though_no_long_round_comes(limits):
    node = warmed(*limits)
    draws = [draw for batch, _, _ in node.train(1000, seconds) for draw in batch]
    usual = [each.passed_over for each in draws if node.sizes([each]).max() < FULL_BYTES / 4]
    assert max(usual) <= 2 * packing.DUE_AFTER
    longest = packing.LONG_DUE_AFTER + packing.LONG_GRACE
    assert longest <= max(each.passed_over for each in draws) <= longest + packing.MOST_LONG


def test_no_batch_has_a_sample_twice_or_only_one_unless_bytes_forbid_more():
    for draws, _, _ in warmed(SIZE, sigma=2).train(600, seconds):
        served = Counter((draw.span.put.step, at) for draw in draws for at in range(draw.lo, draw.hi))
        assert max(served.values()) == 1 < len(served)


@pytest.mark.parametrize("cause", ["long round", "drain"])
def test_a_long_sample_waits_until_its_round_or_the_end(cause):
    until_one_waits(node := warmed(SIZE))
    waiting, view = node.batcher.packer.long[0].span, node.batcher._view
    assert node.batcher.packer.status.long_s > TARGET_S * packing.LEAN
    assert all(draw.span != waiting for draw in node.train(1, seconds)[0][0])
    if cause == "drain":
        view.assignment = replace(
            view.assignment, samples=replace(view.assignment.samples, last_samples=True)
        )
    else:
        node.session.supply.like_s = 1.0
    assert node.train(1, seconds)[0][0][0].span == waiting


def test_no_thinning_takes_a_long_sample_that_waits():
    until_one_waits(node := warmed(SIZE))
    waiting, dropped = [each.span for each in node.batcher.packer.long if each.fresh], []
    node.buffer._report_drop = lambda draw, _: dropped.append(draw)
    node.buffer.thin_to(1.0)
    while node.buffer.is_busy:
        node.buffer.work()
    node.session.supply.like_s = 1.0
    served = [
        draw.span for draws, _, _ in node.train(len(node.batcher.packer.long), seconds) for draw in draws
    ]
    assert count_of(dropped) > 30_000 and all(span in served for span in waiting)


def test_samples_that_may_have_killed_go_one_to_a_batch():
    node = warmed(SIZE, samples=3200)
    marked = set()
    for block in list(node.buffer.queue)[::4]:
        block.deaths = Death(14, 16, 1), Death(14, 16, 2)
        marked.add(block.span)
    apart = [
        sum(max(0, draw.hi - max(14, draw.lo)) for draw in draws if draw.fresh and draw.block.span in marked)
        for draws, _, _ in node.train(100, seconds)
    ]
    assert max(apart) == 1 and sum(apart) > 20


@pytest.mark.parametrize(
    ("sigma", "cost"), [(0, seconds), (1.5, lambda samples, _: TARGET_S * samples / SIZE)]
)
def test_batches_that_take_one_time_anyway_are_not_packed(sigma, cost):
    node = Node(SIZE, batch_s=TARGET_S, sigma=sigma)
    batches = node.train(200, cost)
    assert node.batcher.packer.status is None
    assert {count_of(draws) for draws, _, _ in batches[-50:]} == {SIZE}


def test_where_samples_cost_as_well_as_bytes_no_batch_of_many_small_ones_is_late():
    node = warmed(16 * SIZE, FULL_BYTES)
    batches = node.train(
        400, lambda n, nbytes: 0.9 * TARGET_S * (n / SIZE) ** 0.4 * (nbytes / FULL_BYTES) ** 0.6
    )
    assert node.batcher.packer.status
    assert max(took_s for _, _, took_s in batches[200:]) < 1.1 * packing.LEAN * TARGET_S


@pytest.mark.parametrize("limits", [(3, 0), (SIZE, MEAN_BYTES // 2), (SIZE, 0)])
@pytest.mark.parametrize("slowness", [1, 100])
def test_no_batch_is_empty_however_tight_its_limits_or_slow_its_trainer(limits, slowness):
    batches = warmed(*limits).train(300, lambda *sizes: slowness * seconds(*sizes))
    assert all(0 < count_of(draws) <= limits[0] for draws, _, _ in batches)


def test_a_large_batch_is_packed_in_runs_of_samples():
    node = Node(1024, batch_s=packing.LEAN * TARGET_S, sigma=2, samples=160_000)
    batches = node.train(60, lambda _, nbytes: TARGET_S * nbytes / 1024 / MEAN_BYTES)[20:]
    assert np.percentile([abs(took_s / packing.LEAN / TARGET_S - 1) for _, _, took_s in batches], 75) < 0.05


def test_a_cost_says_how_many_bytes_fit_in_a_time():
    cost = Cost()
    for samples, nbytes in [(32, 30_000), (64, 40_000), (16, 90_000)] * 4:
        cost.observe(samples, nbytes, samples**0.2 * nbytes**0.7 / 1e4)
    assert cost.predict_s(20, cost.bytes_in(0.5, 20)) == pytest.approx(0.5)


def test_the_leader_names_one_mean_and_a_long_round_once_half_have_a_long_sample_or_one_is_due():
    def chosen(*packed: PackingStatus | None) -> tuple[float, float]:
        return choose_packing([GradientStatus(packing=each) for each in packed])

    usual, long = PackingStatus(90), PackingStatus(120, 2.0, 1.0)
    assert chosen() == chosen(None) == (0, 0)
    assert chosen(usual, usual, long, None) == (100, 0)
    assert chosen(usual, long) == (105, 2.0)
    assert chosen(usual, usual, replace(long, is_due=True)) == (100, 2.0)
    assert chosen(replace(long, long_share=0.25)) == (120, 0)


def test_a_packed_batch_is_not_ended_by_the_clock_which_would_cut_off_its_small_samples():
    node = warmed(SIZE)
    assert node.batcher.packer.status and node.batcher.within_s(node.session, SIZE, FULL_BYTES) == 0
