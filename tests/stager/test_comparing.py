"""Checkpoints are compared on the same held-out samples, and on one scale where there are none."""

import math
from random import Random

import numpy as np
import pytest
from msgspec import msgpack

from headrace.core.settings.config import MB, Config, StagingSettings, TrainingSettings
from headrace.core.settings.memory_budget import SAMPLE_OVERHEAD, Models, divide_trainer_node
from headrace.core.stored.checkpoints import choose, describe_checkpoints, in_order_of_going
from headrace.core.stored.eras import Portion, gathered, united
from headrace.protocol.log.grades import Grades
from tests.stager.best_checkpoints import EVERY, STEPS, STREAMS, TRAININGS, Leader, Stager, regrets


def play(leader, stagers, factors, first=1, hardness=lambda step, row: (1 + step) * (1 + row)):
    """Each checkpoint's loss is its factor times the sample's own, which grows with the step."""
    for number, factor in enumerate(factors, first):
        leader.commit(version := EVERY * number)
        for stager in stagers:
            for step in STEPS[4 * number :][:4]:
                stager.take(step)
            leader.enter(stager.evaluate(version, version, 16, lambda *at, by=factor: by * hardness(*at))[0])
        leader.grades = msgpack.decode(msgpack.encode(leader.grades), type=Grades)


def best(leader, by=""):
    return choose(leader.pointer, "best", by).version // EVERY


@pytest.mark.parametrize(
    ("factors", "number"),
    [
        ([1 - n / 1000 for n in range(12)], 12),
        ([1, 0.99, 0.98, 0.97, 0.975, 0.99, 1, 1.01], 4),
        ([1, 0.9, 1e30, 1e20, 0.8, 0.85], 5),
        ([1, 0.9, math.nan, math.inf, 0.8, 0.85], 5),
        ([1e-40, 0.9e-40, 0.95e-40], 2),
        ([1, 0.5, -0.5, -0.6, -0.55, 0.2], 4),
    ],
)
def test_the_best_is_found_however_much_the_samples_differ(factors, number):
    play(leader := Leader(), [Stager(Random(0)), Stager(Random(1))], factors)
    assert best(leader) == number


def test_the_same_weights_have_the_same_grade():
    play(leader := Leader(), [Stager(Random(0))], [1] * 10)
    assert len({each.grade.loss for each in leader.pointer.history}) == 1
    assert len({each.score.loss for each in leader.pointer.history}) == 10


def test_a_series_outlives_stagers_that_are_replaced_in_turn_or_miss_a_checkpoint():
    leader, old, new = Leader(), Stager(Random(0)), Stager(Random(1))
    for first, (stagers, factor) in enumerate([([old], 3), ([new, old], 2), ([old], 4), ([new], 1.9)], 1):
        play(leader, stagers, [factor], first)
    assert best(leader) == 4


def play_jobs(*jobs, hardness=lambda step, row: 100 + step + row):
    """Each has a new stager, and so no sample in common with the one before."""
    leader, first = Leader(), 1
    for seed, factors in enumerate(jobs):
        play(leader, [Stager(Random(seed))], factors, first, hardness)
        first += len(factors)
    return leader


@pytest.mark.parametrize(
    ("jobs", "number"),
    [
        ([[3, 1, 2], [2, 1.5, 1.2]], 2),
        ([[3, 1, 2], [2, 0.8, 0.85]], 5),
        ([[3, 2, 1], [1e6, 1e5, 2e5]], 3),  # it diverged just at the resume
        ([[3, 1, 1e6], [1.1, 0.5, 0.6]], 5),  # it went back
        ([[3, 1, 2], [1e3, 2e3], [3e3, 1e3], [4e3, 9e3]], 2),
    ],
)
def test_checkpoints_with_no_samples_in_common_are_on_one_scale(jobs, number):
    leader = play_jobs(*jobs)
    assert best(leader) == number
    rows = describe_checkpoints(leader.pointer)
    assert [row["version"] for row in rows if row["best"]] == [EVERY * number]
    assert EVERY * best(leader, "loss") == min(rows, key=lambda row: row["held_out_loss"])["version"]


def test_the_first_jobs_best_outlasts_any_number_of_worse_jobs():
    leader = play_jobs([3, 1, 2], *[[1e3, 2e3, 3e3]] * 8)
    assert best(leader) == 2 and [*in_order_of_going(leader.pointer.history)][-1].version == 2 * EVERY


def test_forgetting_spoilt_samples_is_not_taken_for_learning():
    leader = Leader()
    play(leader, [Stager(Random(0))], [2, 1], hardness=lambda *_: 1e-6)
    play(leader, [stager := Stager(Random(1))], [1], 3, lambda *_: 1e-6)
    play(leader, [stager], [1, 1, 1], 4, lambda step, _: 1e-6 if step < STEPS[16] else 1.0)
    play(leader, [Stager(Random(2))], [1, 3, 5], 7, lambda *_: 1e-6)
    grades = [each.grade.loss for each in leader.pointer.history]
    assert grades[-3:] == pytest.approx([1e-6, 3e-6, 5e-6])


def test_across_a_seam_the_lowest_held_out_loss_is_kept_as_well():
    history = play_jobs(
        [1, 0.9], [0.9, 0.8, 0.7, 1, 1, 1], hardness=lambda step, _: 30 + step
    ).pointer.history
    assert min(history, key=lambda each: each.score.loss).version == 2 * EVERY
    assert [each.version // EVERY for each in in_order_of_going(history)][-3:] == [2, 4, 5]


@pytest.mark.parametrize("stream", STREAMS)
def test_a_real_trainings_best_is_nearly_always_found(stream):
    compared, by_losses = np.mean([regrets(stream, how, seed) for how in TRAININGS for seed in range(4)], 0)
    assert compared < min(1.05, by_losses)


@pytest.mark.parametrize(("gap", "most"), [(1, 2), (8, 1.4), (100, 1.2)])
def test_comparing_takes_a_bounded_share_of_the_time(gap, most):
    stager, batches = Stager(Random(0)), 0
    for number in range(400):
        stager.take(STEPS[number // 4], 8 * (number % 4), 8 * (number % 4) + 8)
        batches += len(stager.evaluate(EVERY * (number + 1), number // gap, 16, lambda *_: 1.0)[1])
    assert 400 < batches <= most * 400


def test_panels_take_their_room_from_the_reservoir():
    stager = Stager(Random(0))
    for number, step in enumerate(STEPS, 1):
        stager.buffer.resize(60_000)
        stager.take(step)
        assert stager.buffer.reservoir.nbytes + stager.buffer._panels.own_bytes <= 60_000
        stager.evaluate(EVERY * number, number, 16, lambda *_: 1.0)
    assert 0 < stager.buffer._panels.own_bytes <= 20_000


@pytest.mark.parametrize(
    ("sample_mb", "held_out_mb", "least", "most"),
    [(0.01, 0, 64, 64), (4, 0, 256, 256), (80, 0, 800, 1200), (80, 9, 9, 9)],
)
def test_large_held_out_samples_get_room_from_the_other_buffers(sample_mb, held_out_mb, least, most):
    staging = StagingSettings(memory_mb=4000, held_out_mb=held_out_mb)
    config = Config(staging=staging, training=TrainingSettings(held_out_share=0.1))
    budget = divide_trainer_node(config, 1e12, Models(held_out_bytes=int(64 * sample_mb * MB)))
    assert least * MB <= budget.held_out_bytes <= most * MB
    assert SAMPLE_OVERHEAD * sum(budget[:3]) < 4000 * MB


def test_too_many_ranges_are_joined_where_they_are_nearest_and_none_is_lost():
    assert united([(0, 0), (2, 2), (10, 10), (13, 13), (50, 51)], 3) == ((0, 2), (10, 13), (50, 51))
    portions = gathered(Portion(f"{n:03}", ((n, n),), ((n, n),)) for n in range(100))
    assert len(portions) == 33 and portions[0] == (None, ((32, 99),), ((32, 99),))
