"""Weights through each stage that thins: the rank, a feeder's heir, another run, and a stager's buffer."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config
from headrace.ring.claims import RingClaims
from headrace.ring.reader import RingReader
from headrace.stager.samples.unseen_buffer import UnseenBuffer
from tests.puts.cases import KIND
from tests.puts.play import Feeders


def bursts(step, tiles=(10, 10)):
    """Two tiles in a hundred weigh 64, and ten weigh 4."""
    weights = np.ones(tiles)
    weights.flat[:10], weights.flat[np.arange(2) * 7 + 10 + step % 80] = 4, 64
    return weights


def test_every_burst_is_kept_with_its_target_and_each_tile_stands_for_itself():
    feeders, steps = Feeders(1), 1601
    rank = feeders.rank(0, 0, tile=(2, 2), target_after=1, max_weight=64)
    feeders.keep_rate = 1 / 32
    feeders.run(1)
    for step in range(steps):
        rank.put(step, KIND, {"u": np.full((20, 20), step), "weight": bursts(step)})
        feeders.run(0.02)
        if step == 800:
            feeders.replace_feeder(0)
    stand_for, heavy = Counter(), Counter()
    for step, (x, y), chance, weight, sample in feeders.samples:
        assert weight == bursts(step)[x // 2, y // 2] and (sample["target/u"] == step + 1).all()
        stand_for[x] += 1 / chance
        heavy[step] += weight == 64
    assert heavy == dict.fromkeys(range(steps - 1), 2)
    assert sum(stand_for.values()) == pytest.approx(100 * 1600, rel=0.02)
    assert list(stand_for.values()) == pytest.approx([10 * 1600] * 10, rel=0.12)


@pytest.mark.parametrize("form", [np.asfortranarray, lambda weights: weights.ravel().tolist()])
def test_weights_that_are_read_in_slices_reach_their_samples(form, monkeypatch):
    monkeypatch.setattr("headrace.producer.weights.SLICE_WEIGHTS", 7)
    weights = form(bursts(0, (20, 20)))
    shape, feeders = np.shape(weights), Feeders(1)
    rank = feeders.rank(0, 0, tile=(1,) * len(shape), max_weight=64)
    rank.put(0, KIND, {"u": np.zeros(shape), "weight": weights})
    feeders.run(1)
    assert {at: weight for _, at, _, weight, _ in feeders.samples} == dict(np.ndenumerate(weights))


@pytest.mark.parametrize("asks", [False, True])
def test_a_run_that_wants_less_than_another_has_true_chances(asks):
    feeders, steps = Feeders(1), 400
    rank = feeders.rank(0, 0, tile=(2, 2), max_weight=2 if asks else 64)
    (source,) = feeders.feeders[0].sources
    claims = RingClaims(source.reader)
    greedy = claims.join(5)
    assert isinstance(greedy, RingReader)
    greedy.take_over(77)
    greedy.steer(1 / 8, False)
    feeders.keep_rate = 1 / 32
    feeders.run(1)
    for step in range(steps):
        assert not asks or rank.wants(step, KIND) in (True, False)
        rank.put(step, KIND, {"u": np.zeros((20, 20), "f4"), "weight": bursts(step)})
        claims.catch_up()
        feeders.run(0.02)
        while greedy.unread:
            greedy.mark_settled(greedy.next()[0], staged=False)
    assert {chance * 32 / weight for _, _, chance, weight, _ in feeders.samples if weight < 64} == {1}
    assert sum(1 / chance for _, _, chance, _, _ in feeders.samples) == pytest.approx(100 * steps, rel=0.15)
    assert asks or sum(weight == 64 for _, _, _, weight, _ in feeders.samples) == 2 * steps


@pytest.mark.parametrize("how", ["thin_to", "thin_arrears_to"])
def test_a_stager_thins_the_heavy_last(how):
    buffer, schema = (
        UnseenBuffer(Config(), Random(1), lambda *_: None),
        encode_schema([("x", np.dtype("u1"), (64,), False)]),
    )
    for number in range(5000):
        span, weight = Span(PutId(0, 1, number // 500, KIND, 1, number), 0, 1), 1 if number % 50 else 64
        buffer.add(span, Columns(schema, 1, np.zeros(64, np.uint8)), 1, 0.0, put_weight=weight)
    if how == "thin_arrears_to":
        buffer.set_apart(1.0)
    while buffer.is_busy:
        buffer.work()
    getattr(buffer, how)(buffer.ready_bytes / 8)
    while buffer.is_busy:
        buffer.work()
    left = buffer.draw_fresh(5000, buffer.schemas)
    assert len(left) < 800 and [draw.chance for draw in left if draw.block.put_weight == 64] == [1] * 100
    assert sum(1 / draw.chance for draw in left) == pytest.approx(
        5000, rel=0.15 if how == "thin_to" else 1e-6
    )


@pytest.mark.parametrize(("weight", "due"), [(64, 1), (4, 4 * 80 / (1960 + 4 * 40))])
def test_while_a_backlog_grows_each_weight_is_drawn_as_a_keep_rate_would_leave_it(weight, due):
    """2,000 samples come in a second, 40 of them heavy, and training takes 80."""
    buffer, drawn = UnseenBuffer(Config(), Random(1), lambda *_: None), Counter()
    schema = encode_schema([("x", np.dtype("u1"), (1,), False)])
    for step in range(600):
        now, put = step / 20, PutId(0, 1, step, KIND, 100)
        buffer.queue.postpone(now, 2.0)
        for lo, hi, its_weight in (0, 2, weight), (2, 100, 1):
            columns = Columns(schema, hi - lo, np.zeros(hi - lo, np.uint8))
            buffer.add(Span(put, lo, hi), columns, 1, now, put_weight=its_weight)
        for draw in buffer.draw_fresh(16, buffer.schemas) if step % 4 == 3 else ():
            drawn[draw.block.put_weight] += (draw.hi - draw.lo) * (40 <= draw.span.put.step < 560)
    assert drawn[weight] / (2 * 520) == pytest.approx(due, rel=0.01 if due == 1 else 0.2)
