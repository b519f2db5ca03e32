from collections import Counter
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import MB, Config, StagingSettings, TrainingSettings
from headrace.stager.samples.eval_buffer import EvalBuffer
from headrace.stager.view import View

SCHEMA = encode_schema([("x", np.dtype("u1"), (1024,), False)])


def filled(steps, held_out_mb, size_of=lambda step: 9):
    config = Config(
        staging=StagingSettings(held_out_mb=held_out_mb), training=TrainingSettings(held_out_share=0.5)
    )
    pool = EvalBuffer(View(SimpleNamespace(random=Random(0), now=float), None, config, 1, lambda: None))
    for step in range(steps):
        count = size_of(step)
        span = Span(PutId(0, 1, step, "a", count), 0, count)
        pool.claim(span, Columns(SCHEMA, count, np.zeros(1024 * count, np.uint8)))
    return pool


def evaluation(pool, size):
    return [(draw.span.put, priority) for draw in pool.draw(size)[0] for priority in range(draw.lo, draw.hi)]


def test_it_stays_within_its_room_and_spans_the_whole_run():
    pool = filled(20_000, held_out_mb=4)
    puts = {put for _ in range(200) for put, _ in evaluation(pool, 64)}
    assert 3 * MB < 9 * 1024 * len(puts) <= 4 * MB
    quarters = np.bincount([put.step // 5000 for put in puts])
    assert quarters / len(puts) == pytest.approx([0.25] * 4, abs=0.07)


def test_an_evaluation_is_full_repeats_nothing_and_favours_no_size_of_block():
    pool = filled(40, held_out_mb=4, size_of=lambda step: 1 + 30 * (step % 3))
    times = Counter()
    for _ in range(2000):
        taken = evaluation(pool, 50)
        assert len(set(taken)) == len(taken) == 50
        times.update(taken)
    everything = evaluation(pool, 10_000)
    assert sorted(everything, key=str) == sorted(times, key=str)
    assert list(times.values()) == pytest.approx([2000 * 50 / len(everything)] * len(times), rel=0.35)


def test_an_empty_reserve_sets_no_evaluation():
    assert filled(0, held_out_mb=1).draw(8) == ([], 0)
