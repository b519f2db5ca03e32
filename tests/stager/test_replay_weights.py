"""Replays by stretch of time, against what was offered."""

from collections import Counter
from random import Random

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config, StagingSettings
from headrace.core.stored.records import Reason
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.replay_weights import MOST_STRETCHES, ReplayWeights
from tests.stager.test_replay_buffer import priorities

SCHEMA = encode_schema([("x", np.dtype("u1"), (1,), False)])


def train(chances, block=4, batch=32, reservoir_mb=64.0):
    """Each step brings 128 samples, with its chance, and training uses them. Returns all the batches."""
    buffer = ReplayBuffer(Config(staging=StagingSettings(64, reservoir_mb)), Random(1), lambda *_: None)
    batches = []
    for step, chance in enumerate(chances):
        for lo in range(0, 128, block):
            columns = Columns(SCHEMA, block, np.empty(block, np.uint8))
            buffer.add(Span(PutId(0, 1, step, "k", 128), lo, lo + block), columns, 1, step, chance)
        while buffer.ready:
            buffer.reweigh(None)
            batches.append(draws := buffer.draw(batch))
            buffer.mark_used(draws, 1)
    return buffer, batches


@pytest.mark.parametrize(("block", "batch", "reservoir_mb"), [(4, 32, 64), (128, 256, 64), (1, 64, 1)])
def test_a_burst_has_its_share_of_the_batches_and_no_batch_has_a_sample_twice(block, batch, reservoir_mb):
    chances = np.array([0.06 if 10 <= step < 16 else 0.3 for step in range(60)])
    _, batches = train(chances, block, batch, reservoir_mb)
    assert all(len(set(priorities(draws))) == len(priorities(draws)) for draws in batches)
    uses = np.bincount([step for draws in batches for _, step, _ in priorities(draws)])
    offered, is_burst = 1 / chances, chances < 0.1
    share = uses[is_burst].sum() / uses.sum() / (offered[is_burst].sum() / offered.sum())
    assert 0.85 < share < 1.2
    assert sum(not draw.fresh and len(draw.span) for draws in batches for draw in draws) > 0.45 * uses.sum()


def test_a_loss_that_is_weighted_by_the_chances_is_not_corrected_twice():
    buffer, _ = train([0.02, 0.1, 0.1, 0.1])
    totals = np.zeros(4)
    for draw in (draw for _ in range(2000) for draw in buffer.draw(16, fill=True)):
        totals[draw.span.put.step] += len(draw.span) / (draw.chance * draw.replay_weight)
    assert totals / totals.sum() == pytest.approx(np.array([5, 1, 1, 1]) / 8, rel=0.1)


def test_every_sample_of_a_block_that_weighs_little_is_replayed_alike():
    buffer, _ = train([0.05, 0.5], block=128)
    counts = Counter(each for _ in range(4000) for each in priorities(buffer.draw(16, fill=True)))
    light = np.array([counts[0, 1, priority] for priority in range(128)])
    assert 4 * light.sum() < counts.total()
    assert light.reshape(8, 16).mean(1) == pytest.approx(light.mean(), rel=0.3)


def test_nothing_is_weighted_while_nothing_is_lost_or_in_doubt():
    weights = ReplayWeights(0.5)
    for step, weight in enumerate([1, 3, 1]):
        weights.note_held(step, 100 * (1 + step), 1.0, weight)
        weights.note_waiting(step, 50)
    assert weights.weigh(None) is None and weights.weigh(2.0) is not None


def test_a_backlog_of_which_nothing_is_lost_leaves_every_chance_at_1():
    buffer, _ = train([1.0, 1.0])
    for lo in range(0, 512, 4):
        buffer.add(
            Span(PutId(0, 1, 1, "j", 512), lo, lo + 4), Columns(SCHEMA, 4, np.empty(4, np.uint8)), 1, 1, 1.0
        )
    buffer.reweigh(10.0)
    replays = [draw for _ in range(20) for draw in buffer.draw(16) if not draw.fresh]
    assert 2 * sum(len(draw.span) for draw in replays if draw.span.put.step == 0) < sum(
        len(draw.span) for draw in replays
    )
    assert {draw.chance * draw.replay_weight for draw in replays} == {1.0}


def test_long_after_a_short_burst_it_is_still_told_apart_and_weighs_what_was_offered():
    weights, random = ReplayWeights(0.5), Random(0)
    for second in range(20_000):
        weights.note_held(second + 0.5, 50, random.uniform(0.28, 0.32) / (5 if 100 <= second < 106 else 1), 1)
    found = weights.weigh(None)(np.array([97.0, 103.0, 109.0, 15_000.0, -5.0]))
    assert found == pytest.approx([1, 5, 1, 1, 1], rel=0.15)
    assert len(weights._stretches) <= MOST_STRETCHES


@pytest.mark.parametrize("replay_share", [0.02, 0.1])
def test_where_replays_are_few_a_burst_leaves_the_beginning_most_of_its_share(replay_share):
    weights, births = ReplayWeights(replay_share), np.arange(100) + 0.5
    offered = np.where((births > 45) & (births < 55), 5.0, 1.0)
    for born, load in zip(births, offered, strict=True):
        weights.note_held(born, 500, 0.3 / load, 1)
    of_share = weights.weigh(None)(births) / (offered / offered.mean())
    assert of_share[:45].min() > 0.9 and of_share[45:55].min() > 1


@pytest.mark.parametrize("chance", [1.0, 0.2])
@pytest.mark.parametrize("reason", [Reason.SKIPPED, Reason.NON_FINITE, Reason.FATAL, Reason.TOO_OLD])
def test_samples_that_were_not_wanted_are_not_made_up_for(reason, chance):
    buffer = ReplayBuffer(Config(), Random(1), lambda *_: None)
    for step in range(4):
        for lo in range(0, 128, 4):
            columns = Columns(SCHEMA, 4, np.empty(4, np.uint8))
            buffer.add(Span(PutId(0, 1, step, "k", 128), lo, lo + 4), columns, 1, step, chance)
        while buffer.ready:
            if step == 2 and buffer.ready > 16:
                buffer.discard(buffer.draw(32), reason)
            else:
                buffer.mark_used(buffer.draw(32), 1)
    buffer.reweigh(None)
    draws = [draw for _ in range(1000) for draw in buffer.draw(16, fill=True)]
    replays = Counter(step for _, step, _ in priorities(draws))
    assert replays[2] / replays.total() == pytest.approx(16 / 400, rel=0.2)
    assert all(draw.replay_weight == pytest.approx(1) for draw in draws)
