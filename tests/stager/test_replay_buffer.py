from collections import Counter
from random import Random

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import Permutation, PutId, Span
from headrace.core.settings.config import MB, Config, StagingSettings
from headrace.core.stored.records import Reason
from headrace.stager.samples.replay_buffer import Draw, ReplayBuffer

SAMPLE_BYTES = 1024


class Shop:
    """A buffer, and a record of what it drops."""

    def __init__(self, unseen_mb: float = 64, reservoir_mb: float = 64, seed: int = 1) -> None:
        config = Config(staging=StagingSettings(unseen_mb, reservoir_mb))
        self.dropped: list[tuple[Draw, Reason]] = []
        self.buffer = ReplayBuffer(config, Random(seed), lambda *drop: self.dropped.append(drop))

    def add(self, rank, step, count, block, width=SAMPLE_BYTES, chance=1.0):
        schema = encode_schema([("x", np.dtype("u1"), (width,), False)])
        for lo in range(0, count, block):
            columns = Columns(schema, block, np.empty(block * width, np.uint8))
            self.buffer.add(Span(PutId(rank, 1, step, "k", count), lo, lo + block), columns, 1, step, chance)


def priorities(draws):
    return [(d.span.put.rank, d.span.put.step, t) for d in draws for t in range(d.span.lo, d.span.hi)]


def test_every_sample_is_used_or_dropped_once_whatever_becomes_of_its_batches():
    shop, random, used = Shop(unseen_mb=0.5), Random(2), []
    for step in range(200):
        shop.add(0, step, 64, 16)
        draws = shop.buffer.draw(48)
        assert len(set(priorities(draws))) == len(priorities(draws)) <= 48
        assert set(priorities(d for d in draws if not d.fresh)) <= set(used)
        if random.random() < 0.3:
            shop.buffer.give_back(draws)
        else:
            shop.buffer.mark_used(draws, 1)
            used += priorities(d for d in draws if d.fresh)
        assert shop.buffer.fill <= 1
    shop.buffer.drop_born_before(float("inf"), Reason.RUN_ENDED)
    assert {reason for _, reason in shop.dropped} == {Reason.BUFFER_FULL, Reason.RUN_ENDED}
    assert sorted(used + priorities(d for d, _ in shop.dropped)) == [
        (0, s, t) for s in range(200) for t in range(64)
    ]
    assert shop.buffer.ready == shop.buffer.served == 0


def test_eviction_favours_neither_heavy_ranks_nor_early_arrivals():
    shop = Shop(unseen_mb=32)
    for step in range(3000):
        shop.add(0, step, 16, 16)
        if step % 20 == 0:
            shop.add(1, step, 320, 16)
    lost = Counter((rank, step < 1500) for rank, step, _ in priorities(d for d, _ in shop.dropped))
    kept_share = 1 - lost.total() / 96000
    assert kept_share == pytest.approx(32 * MB / (96000 * SAMPLE_BYTES), rel=0.1)
    assert [1 - count / 24000 for count in lost.values()] == pytest.approx([kept_share] * 4, abs=0.04)


def test_eviction_spares_puts_of_one_sample_as_much_as_large_ones_when_the_ranks_shed_too():
    shop, staged = Shop(unseen_mb=4), Counter()
    schema = encode_schema([("x", np.dtype("u1"), (8,), False)])
    for step in range(10000):
        for put in (PutId(0, 1, step, "k", 1), PutId(1, 1, step, "k", 10))[: 1 + (step % 2)]:
            for priority in range(Permutation(0, put).kept(0.2)):
                shop.buffer.add(
                    Span(put, priority, priority + 1), Columns(schema, 1, np.empty(8, "u1")), 1, step
                )
                staged[put.rank] += 1
    lost = Counter(draw.span.put.rank for draw, _ in shop.dropped)
    assert lost[1] > staged[1] / 2
    assert lost[0] / staged[0] == pytest.approx(lost[1] / staged[1], abs=0.04)


def test_half_of_a_batch_is_replayed_from_the_whole_run():
    shop = Shop(reservoir_mb=4)
    for step in range(2000):
        shop.add(0, step, 16, 16)
        shop.buffer.mark_used(shop.buffer.draw(32), 1)
    quarters: Counter[int] = Counter()
    for _ in range(200):
        shop.add(0, 2000, 16, 16)
        replayed = priorities(d for d in shop.buffer.draw(32) if not d.fresh)
        assert len(replayed) == 16
        quarters.update(step // 500 for _, step, _ in replayed)
    assert [quarters[q] / 3200 for q in range(4)] == pytest.approx([0.25] * 4, abs=0.1)


def test_ranks_that_disagree_about_a_shape_never_share_a_batch_and_both_drain():
    shop = Shop()
    shop.add(0, 0, 256, 8, width=8)
    shop.add(1, 0, 256, 8, width=9)
    while shop.buffer.ready:
        draws = shop.buffer.draw(32)
        assert len({d.span.put.rank for d in draws}) == 1
        shop.buffer.mark_used(draws, 1)


def test_samples_of_undone_versions_are_never_replayed():
    shop = Shop()
    for version in range(1, 21):
        shop.add(0, version, 16, 16)
        shop.buffer.mark_used(shop.buffer.draw(32), version)
    shop.buffer.forget_used_after(10)
    shop.add(1, 0, 1600, 16)
    replayed = [draw for _ in range(50) for draw in shop.buffer.draw(32) if not draw.fresh]
    assert {step for _, step, _ in priorities(replayed)} == set(range(1, 11))


def test_replay_matches_what_was_seen_when_one_rank_is_far_heavier_than_many_others():
    shop = Shop()
    for step in range(40):
        shop.add(0, step, 180, 180, width=8)
        for rank in range(1, 21):
            shop.add(rank, step, 1, 1, width=8)
    while shop.buffer.ready:
        shop.buffer.mark_used(shop.buffer.draw(64), 1)
    replayed = []
    for step in range(40, 240):
        shop.add(21, step, 16, 16, width=8)
        batch = priorities(d for d in shop.buffer.draw(32) if not d.fresh)
        assert len(set(batch)) == 16
        replayed += batch
    assert sum(rank == 0 for rank, _, _ in replayed) / 3200 == pytest.approx(0.9, abs=0.03)


def test_a_greatest_age_takes_the_same_share_of_large_blocks_as_of_small_ones():
    shop, used = Shop(), Counter()
    for step in range(400):
        shop.add(0, step, 300, 300, width=8)
        for rank in (1, 2, 3):
            shop.add(rank, step, 4, 4, width=8)
        shop.buffer.drop_born_before(step - 8, Reason.TOO_OLD)
        for _ in range(4):
            used.update(rank > 0 for rank, _, _ in priorities(shop.buffer.draw(32)))
    assert used[True] / (400 * 12) == pytest.approx(used[False] / (400 * 300), rel=0.15)


def test_even_a_batch_of_four_has_two_equal_ranks_equally():
    shop = Shop()
    for step in range(8):
        for rank in 0, 1:
            shop.add(rank, step, 100, 100, width=8)
    for _ in range(50):
        draws = shop.buffer.draw(4)
        shop.buffer.mark_used(draws, 1)
        assert [rank for rank, _, _ in priorities(draws)].count(0) == len(priorities(draws)) / 2


def test_a_backlog_goes_last_and_what_is_left_of_it_stands_for_each_of_its_steps():
    shop, stands_for = Shop(), Counter()
    for step in range(10):
        shop.add(0, step, 1000, 100, width=8)
    shop.buffer.queue.postpone(now=9, after_s=0.5)
    shop.buffer.thin_backlog_to(90 * 8)
    drawn = []
    while shop.buffer.ready:
        drawn += shop.buffer.draw(20)
    for draw in drawn:
        stands_for[draw.span.put.step] += len(draw.span) / draw.chance
    assert {step for _, step, _ in priorities(drawn)[:1000]} == {9}
    assert stands_for == pytest.approx(dict.fromkeys(range(10), 1000))
    assert len(set(priorities(drawn + [draw for draw, _ in shop.dropped]))) == 10_000


@pytest.mark.parametrize(("steps", "together"), [(10, 1), (48, 16)])
def test_stagers_that_each_keep_less_than_a_sample_a_step_together_stand_for_every_step(steps, together):
    stands_for = Counter()
    for place in range(4):
        shop = Shop(seed=place)
        for step in range(steps):
            shop.add(0, step, 100, 10, width=8)
        shop.buffer.queue.postpone(now=steps, after_s=0.5)
        shop.buffer.thin_backlog_to(3 * 8, place, stagers=4)
        for draw in shop.buffer.draw(100):
            stands_for[draw.span.put.step // together] += len(draw.span) / draw.chance
    assert stands_for == pytest.approx(dict.fromkeys(range(steps // together), 400 * together))


@pytest.mark.parametrize("place", range(4))
def test_a_stager_that_can_leave_a_sample_of_each_step_does_not_count_on_the_others(place):
    shop, counts = Shop(seed=place), [200, 200, 200, 200, 80]
    for step, count in enumerate(counts):
        shop.add(0, step, count, 10, width=8)
    shop.buffer.queue.postpone(now=5, after_s=0.5)
    shop.buffer.thin_backlog_to(6 * 8, place, stagers=4)
    stands_for = Counter()
    for draw in shop.buffer.draw(100):
        stands_for[draw.span.put.step] += len(draw.span) / draw.chance
    assert stands_for == pytest.approx(dict(enumerate(counts)))


@pytest.mark.parametrize("seed", range(10))
def test_the_one_sample_that_stands_for_a_backlog_is_never_lost_to_a_later_thinning(seed):
    shop = Shop(seed=seed)
    for step in range(600):
        shop.add(step % 8, step, 1, 1)
    shop.buffer.queue.postpone(now=600, after_s=0.5)
    shop.buffer.thin_backlog_to(SAMPLE_BYTES / 4, seed % 2, stagers=2)
    while shop.buffer.is_busy:
        shop.buffer.work()
    shop.buffer.thin_to(SAMPLE_BYTES / 10)
    assert [1 / draw.chance for draw in shop.buffer.draw(100)] == pytest.approx([600])


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("left", [1, 5])
def test_what_is_left_of_a_backlog_also_stands_for_a_sample_that_another_stager_had_left(seed, left):
    shop = Shop(seed=seed)
    for step in range(100):
        shop.add(0, step, 1, 1, chance=1 / 500 if step == 50 else 1)
    shop.buffer.queue.postpone(now=100, after_s=0.5)
    shop.buffer.thin_backlog_to(left * SAMPLE_BYTES, seed % 2, stagers=2)
    assert sum(1 / draw.chance for draw in shop.buffer.draw(100)) == pytest.approx(599)


@pytest.mark.parametrize("apart", [1, 1000])
def test_a_few_batches_mix_the_ranks_better_than_a_shuffle_though_samples_travel_in_blocks(apart):
    shop, offered = Shop(), np.array([1024] * 3 + [128] * 29)
    for rank, count in enumerate(offered.tolist()):
        shop.add(rank * apart, 0, count, 4)
    ranks = [rank // apart for _ in range(16) for rank, _, _ in priorities(shop.buffer.draw(128))]
    fair = offered / offered.sum()
    shuffled = np.random.default_rng(0).multinomial(len(ranks), fair, 16) / len(ranks)
    assert np.abs(np.bincount(ranks) / len(ranks) - fair).sum() < np.abs(shuffled - fair).sum(1).mean()


def test_the_grain_is_that_of_the_blocks_with_most_of_the_bytes():
    shop = Shop(unseen_mb=32)
    shop.add(0, 0, 100, 1, width=8)
    shop.add(1, 1, 8, 1, width=2 * MB)
    assert shop.buffer.grain == pytest.approx(1 / 16, rel=0.02)
    shop.buffer.drop_born_before(2, Reason.TOO_OLD)
    assert shop.buffer.grain == 0


def bursts(shop: Shop, random: Random, thin: bool) -> tuple[np.ndarray, np.ndarray]:
    """Ranks shed at a rate that changes, and some batches miss. Gives steps' estimated and true counts."""
    schema = encode_schema([("x", np.dtype("u1"), (SAMPLE_BYTES,), False)])
    counts, estimates = np.array([80, 80, 800, 800, 80, 80]), np.zeros(6)

    def train() -> None:
        draws = shop.buffer.draw(16)
        if thin and shop.buffer.ready > 60:
            shop.buffer.thin_to(40 * SAMPLE_BYTES)
        if random.random() < 0.3:
            return shop.buffer.give_back(draws)
        shop.buffer.mark_used(draws, 1)
        for draw in draws:
            estimates[draw.span.put.step] += draw.fresh * len(draw.span) / draw.chance

    for step, (count, share) in enumerate(zip(counts.tolist(), (1, 0.5, 0.5, 0.2, 0.2, 0.5), strict=True)):
        for lo in range(0, round(share * count), 4):
            columns = Columns(schema, 4, np.empty(4 * SAMPLE_BYTES, np.uint8))
            shop.buffer.add(Span(PutId(0, 1, step, "k", count), lo, lo + 4), columns, 1, step, share)
        for _ in range(5):
            train()
    while shop.buffer.ready:
        train()
    return estimates, counts


@pytest.mark.parametrize("thin", [True, False], ids=["thinned", "overflowed"])
def test_samples_weighted_by_their_chances_add_up_to_what_was_offered_in_every_step(thin):
    ratios = []
    for seed in range(500):
        shop = Shop(unseen_mb=64 if thin else 0.08, seed=seed)
        estimates, counts = bursts(shop, Random(-seed), thin)
        assert shop.dropped
        ratios.append(estimates / counts)
    errors = np.std(ratios, axis=0) / np.sqrt(len(ratios))
    assert errors.max() < 0.03
    assert (np.abs(np.mean(ratios, axis=0) - 1) < 3.5 * errors).all()


def test_thinning_keeps_large_samples_as_often_as_small_ones():
    kept = Counter()
    for seed in range(300):
        shop = Shop(seed=seed)
        shop.add(0, 0, 40, 1, width=1024)
        shop.add(1, 0, 10, 1, width=16 * 1024)
        shop.buffer.thin_to(40 * 1024)
        kept.update({0: 40, 1: 10})
        kept.subtract(draw.span.put.rank for draw, _ in shop.dropped)
    assert [kept[0] / 12000, kept[1] / 3000] == pytest.approx([0.2, 0.2], abs=0.02)


def test_overdue_samples_are_drawn_first():
    shop = Shop()
    for step in (5, 1, 4, 2, 6):
        shop.add(0, step, 64, 1)
    shop.buffer.queue.hurry(born_before=3)
    shop.add(1, 0, 64, 1)
    steps = [step for _ in range(6) for _, step, _ in priorities(shop.buffer.draw(64))]
    assert sum(step < 3 for step in steps) >= 192 - 16  # the rest are in open blocks
