"""Under overload, `replay_share` of all that is served is replayed, however small or cut the batches are."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.columns import Columns, encode_schema
from headrace.core.samples import PutId, Span
from headrace.core.settings.config import Config, TrainingSettings
from headrace.protocol.replica.speed import Speed
from headrace.stager.samples.batching import Batcher
from headrace.stager.samples.replay_buffer import ReplayBuffer

SERVED, BLOCK = 4000, 8


def replayed_shares(size, share, max_bytes=0, kinds=1, shapes=1, trainers=1):
    """For each trainer."""
    config = Config(training=TrainingSettings(replay_share=share))
    buffer = ReplayBuffer(config, Random(0), lambda *_: pytest.fail("nothing is dropped"))
    view = SimpleNamespace(assignment=None, host=SimpleNamespace(random=Random(1)), config=config)
    batcher = Batcher(view, buffer)
    session = SimpleNamespace(
        supply=SimpleNamespace(size=size, max_bytes=max_bytes, shares=1, exact=False), speed=Speed()
    )
    counts, step = [Counter() for _ in range(trainers)], 0
    while counts[-1].total() < SERVED:
        for count in counts:
            while buffer.ready < 40 * BLOCK:
                step, width = step + 1, 100 + step % shapes
                schema = encode_schema([("x", np.dtype("u1"), (width,), False)])
                span = Span(PutId(step % shapes, 1, step, f"kind {step % kinds}", BLOCK), 0, BLOCK)
                buffer.add(span, Columns(schema, BLOCK, np.empty(BLOCK * width, np.uint8)), 1, 0.0)
            is_warm, (draws, _) = buffer.used > 100, batcher.draw(session)
            assert 0 < sum(len(draw.span) for draw in draws) <= size
            buffer.mark_used(draws, 1)
            for draw in draws if is_warm else ():
                count[draw.fresh] += len(draw.span)
    return [count[False] / count.total() for count in counts]


@pytest.mark.parametrize("share", [0.0, 0.1, 0.25, 0.5, 0.9])
@pytest.mark.parametrize("size", [1, 2, 3, 7])
def test_a_batch_of_any_size_replays_its_share(size, share):
    assert replayed_shares(size, share) == pytest.approx([share], abs=0.025)


@pytest.mark.parametrize("share", [0.2, 0.5, 0.8])
@pytest.mark.parametrize(
    "how",
    [
        {"size": 64, "max_bytes": 150},
        {"size": 64, "max_bytes": 350},
        {"size": 3, "kinds": 7},
        {"size": 3, "shapes": 20},
        {"size": 1, "trainers": 2},
    ],
    ids=str,
)
def test_so_do_cut_batches_many_kinds_or_shapes_and_each_of_a_nodes_trainers(how, share):
    shares = replayed_shares(share=share, **how)
    assert shares == pytest.approx([share] * len(shares), abs=0.025)


@pytest.mark.parametrize("kinds", [1, 2])
@pytest.mark.parametrize("share", [0.25, 0.5])
@pytest.mark.parametrize("size", [1, 3, 32])
def test_a_shape_that_is_put_no_more_is_still_replayed_as_often_as_any(size, share, kinds):
    config = Config(training=TrainingSettings(replay_share=share))
    buffer = ReplayBuffer(config, Random(0), lambda *_: pytest.fail("nothing is dropped"))
    change, step, served, due = max(800, 125 * size), 0, Counter(), 0.0
    while step < 3 * change:
        while buffer.ready < 20 * BLOCK:
            step += 1
            width = 100 + (step > change and step % kinds == 0)
            schema = encode_schema([("x", np.dtype("u1"), (width,), False)])
            span = Span(PutId(0, 1, step, f"kind {step % kinds}", BLOCK), 0, BLOCK)
            buffer.add(span, Columns(schema, BLOCK, np.empty(BLOCK * width, np.uint8)), 1, 0.0)
        buffer.mark_used(draws := buffer.draw(size), 1)
        samples = [(draw.span.put, at) for draw in draws for at in range(draw.lo, draw.hi)]
        assert min(2, size) <= len(set(samples)) == len(samples) <= size
        assert len(shapes := {draw.block.shape for draw in draws}) == len(dict(shapes))
        for draw in draws if step > change else ():
            is_former = draw.span.put.step <= change and draw.span.put.kind == "kind 0"
            served["fresh" if draw.fresh else "former" if is_former else "other"] += len(draw.span)
            due += len(draw.span) * share * change / kinds / step
    assert served["fresh"] / served.total() == pytest.approx(1 - share, abs=0.025)
    assert served["former"] == pytest.approx(due, rel=0.2)
