"""Each sample is replayed as often as any other, though one of two kinds has several shapes."""

from collections import Counter
from itertools import count
from random import Random

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config
from headrace.core.stored.records import Retraining
from headrace.core.stored.undoing import Undone
from headrace.stager.samples.replay_buffer import ReplayBuffer

STEPS = count()
PAST = [("tile", 1), ("tile", 2), ("probe", 3), ("probe", 3)]


def add(buffer, shapes):
    for kind, width in shapes:
        schema = encode_schema([("x", np.dtype("u1"), (width,), False)])
        span = Span(PutId(0, 1, next(STEPS), kind, 16), 0, 16)
        buffer.add(span, Columns(schema, 16, np.zeros(16 * width, np.uint8)), 1, 0.0)


def trained():
    buffer = ReplayBuffer(Config(), Random(0), None)
    add(buffer, PAST * 30)
    while buffer.ready:
        buffer.mark_used(buffer.draw(32), 1)
    return buffer


@pytest.mark.parametrize("fresh", [[], [("tile", 2), ("probe", 3)], PAST], ids=["none", "one tile", "both"])
def test_each_shape_has_its_share_of_the_replays(fresh):
    buffer, replays = trained(), Counter()
    add(buffer, fresh * 2)
    for _ in range(1000):
        draws = buffer.draw(32, fill=not fresh)
        shapes = {draw.block.shape for draw in draws}
        assert len(shapes) == len(dict(shapes))
        for draw in draws:
            replays[draw.block.bytes_of(1)] += 0 if draw.fresh else len(draw.span)
        buffer.give_back(draws)
    assert [replays[width] / replays.total() for width in (1, 2, 3)] == pytest.approx(
        [0.25, 0.25, 0.5], abs=0.05
    )


def test_undone_samples_of_a_former_shape_are_served_while_fresh_ones_keep_coming():
    buffer = trained()
    buffer.undone.follow(Undone(retraining=Retraining(undone=((0, 2),))))
    for _ in range(400):
        add(buffer, [("tile", 2), ("probe", 3)])
        buffer.mark_used(buffer.draw(32), 3)
    assert not buffer.undone.samples


def test_an_undone_sample_that_did_not_fit_is_taken_again():
    buffer = trained()
    buffer.undone.follow(Undone(retraining=Retraining(undone=((0, 2),))))
    waiting, draws = buffer.undone.samples, buffer.draw(32, fill=True)
    buffer.give_back(draws)
    assert all(map(buffer.take_again, draws)) and not any(map(buffer.take_again, draws))
    assert buffer.undone.samples == waiting - 32


def test_a_batch_of_undone_samples_is_whole_among_many_shapes():
    buffer = ReplayBuffer(Config(), Random(0), None)
    add(buffer, [("tile", width) for width in range(1, 40)] * 4)
    while buffer.ready:
        buffer.mark_used(buffer.draw(32), 1)
    buffer.undone.follow(Undone(retraining=Retraining(undone=((0, 2),))))
    draws = buffer.top_up(buffer.draw(32, fill=True), 64)
    assert sum(len(draw.span) for draw in draws if draw.is_redone) == 64
