"""`put_boxes` does what a put of each box does, with work for only those that it may copy (N77, 7018)."""

from itertools import count
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from headrace.core.stored.records import Offered
from headrace.producer.budget import Stopwatch
from headrace.ring.layout import BLOCKED_US
from tests.docs.pages import Page
from tests.producer.rig import World, each_client
from tests.producer.test_one_draw import TICK_S, ticking_library, timeless_library, timeless_rank
from tests.producer.test_ring import drained
from tests.producer.test_unruly import at_each_call

__all__ = ["ticking_library", "timeless_library", "timeless_rank"]
TILES, PAIRS = {"tile": (2, 2)}, {"tile": (2, 2), "target_after": 1}


def mesh(boxes, step=0):
    """Its origins and fields. `u` has gaps, and runs backwards."""
    u = np.arange(step, step + 16 * boxes, dtype="f4").reshape(boxes, 2, 8)[::-1, :, ::2]
    return np.arange(boxes)[:, None] * [2, 0], {"u": u, "level": np.arange(boxes) % 3, "time": step / 2}


def one_by_one(out, step, kind, origins, u, level, time):
    return [
        out.put(step, kind, origin=at, u=u[box], level=level[box], time=time)
        for box, at in enumerate(origins.tolist())
    ]


def story(out, drain, rules, keep_rate, put):
    """All that the rank is told, and all that its feeder sends and records."""
    out.declare("mesh", **rules)
    drain.source.reader.steer(keep_rate, False)
    told = []
    for step, boxes in enumerate([6000, 6000, 5000, 50]):
        origins, fields = mesh(boxes, step)
        if keep_rate < 1:
            told.append(out.wants(step, "mesh"))
        receipts = [*put(out, step, "mesh", origins, **fields), out.put(step, "rows", x=np.ones(3))]
        told += [(each.step, each.first, each.offered, each.kept, each.dropped) for each in receipts]
        for block in drain.blocks():
            told.append((block.span, block.chance, np.concatenate(block.parts).tobytes()))
            block.put.answered(block, 5, taken=True)
        told += [row.put if isinstance(row, Offered) else repr(row) for row in drain() if has_no_time(row)]
        told.append([each.staged for each in receipts])
    return told


def has_no_time(row):
    return isinstance(row, Offered) or type(row).__name__ in ("Unrecorded", "Dropped", "Held")


@each_client
@pytest.mark.parametrize(("rules", "keep_rate"), [(TILES, 1), (PAIRS, 1), (PAIRS | {"targets": 2}, 0.25)])
def test_samples_receipts_and_records_are_those_of_single_puts(
    rules, keep_rate, client, request, tmp_path, monkeypatch
):
    monkeypatch.setattr("headrace.producer.producer.Stopwatch", lambda *_: Stopwatch(lambda: 0.0))
    monkeypatch.setattr("headrace.producer.producer.Random", lambda: Random(0))
    library = request.getfixturevalue("timeless_library") if client == "c" else None
    stories = []
    for put in one_by_one, lambda out, *where, **fields: out.put_boxes(*where, **fields):
        (directory := tmp_path / str(len(stories))).mkdir()
        request.addfinalizer((world := World(directory, library=library)).close)
        stories.append(story(*drained(world), rules, keep_rate, put))
    assert len(stories[0]) == len(stories[1])
    assert [(one, other) for one, other in zip(*stories, strict=True) if one != other][:1] == []


@each_client
def test_if_any_box_is_wrong_none_is_put(timeless_rank):
    (out, drain), (origins, fields) = timeless_rank, mesh(20)
    out.declare("pairs", **PAIRS)
    out.declare("plain", **TILES)
    out.declare("heavy", **TILES, max_weight=2)
    out.put_boxes(0, "pairs", origins[:1] - 2, part=0, **mesh(1)[1])
    incarnation, huge = out.incarnation, np.broadcast_to(np.uint8(0), (20, 1 << 15, 1 << 14))
    for kind, at, more, sentence in [
        ("rows", origins, {}, "with a `tile`"),
        ("heavy", origins, {}, "one by one"),
        ("pairs", origins[1:], {}, "each of the 19 origins"),
        ("pairs", origins[:, :1], {}, "origin"),
        ("pairs", np.r_[origins[1:], origins[5:6]], {}, "of its own"),
        ("pairs", np.r_[origins[1:], origins[:1] - 2], {}, "of its own"),
        ("pairs", np.r_[origins[1:], [[0, 1 << 62]]], {}, r"2\*\*61"),
        ("pairs", origins, {"time": 1}, "Keep the fields"),
        ("plain", origins, {"u": huge}, "at most 2147483647 samples"),
        ("plain", origins, {"part": 0}, "`part`"),
    ]:
        with pytest.raises(ValueError, match=sentence):
            out.put_boxes(0, kind, at, **fields | more)
    assert len(out.put_boxes(1, "pairs", origins[:0], **mesh(0)[1])) == 0
    assert [row.put.count for row in drain() if isinstance(row, Offered)] == [2]
    further, again = (out.put_boxes(0, "pairs", origins, part=part, **fields)[-1] for part in (1, 0))
    assert (further.incarnation, further.first) == (incarnation, 40)
    assert (again.incarnation, again.first) == (incarnation + 1, 38)


def test_lists_are_taken_and_receipts_add_up(timeless_rank):
    (out, _), (origins, fields) = timeless_rank, mesh(6000)
    out.declare("mesh", **TILES)
    listed = {"u": list(fields["u"]), "level": fields["level"].tolist(), "time": 0.0}
    for wrong in np.zeros((2, 4)), np.zeros((2, 2), "f4"), np.ma.masked_all((2, 4), "f4"):
        with pytest.raises(ValueError, match=r"one shape and dtype|masked"):
            out.put_boxes(0, "mesh", origins, **listed | {"u": [*listed["u"][1:], wrong]})
    receipts = out.put_boxes(0, "mesh", origins.tolist(), **listed)
    kept = sum(receipt.kept for receipt in receipts)
    assert (receipts.offered, receipts.kept, receipts.dropped) == (12_000, kept, {"ring_full": 12_000 - kept})
    assert kept and not receipts.staged and [each.first for each in receipts[-2:]] == [11_996, 11_998]


def test_the_guides_call_puts_every_box(timeless_rank):
    boxes = [SimpleNamespace(corner=(64 * n, 0), level=n, u=np.ones((3, 64, 32))) for n in range(3)]
    names = {"out": timeless_rank[0], "boxes": boxes, "step": 0, "t": 0.5}
    exec(Page("docs/guides/python.md").block_with("put_boxes"), names)
    assert [receipt.kept for receipt in names["receipts"]] == [2, 2, 2]


def test_the_work_in_python_does_not_grow_with_the_boxes_that_are_only_counted(timeless_rank):
    (out, drain), calls = timeless_rank, []
    out.declare("mesh", **TILES)
    for step, boxes in enumerate([1_000_000, 1_000_000]):
        origins, fields = mesh(boxes)
        with at_each_call((made := count()).__next__):
            receipts = out.put_boxes(step, "mesh", origins, **fields)
        calls.append(next(made))
        assert receipts.offered == 2 * boxes and receipts.kept > 2000
        drain()
    assert max(calls) < 1_500_000  # a put that is only counted makes about 40


@pytest.mark.parametrize("client", ["c"])
def test_nor_do_the_readings_of_the_clock_in_c(client, ticking_library, tmp_path, request):
    request.addfinalizer((world := World(tmp_path, library=ticking_library)).close)
    world.feeder()
    (out, drain), (origins, fields) = drained(world), mesh(100_000)
    out.declare("mesh", **TILES)
    assert sum(receipt.offered for receipt in out.put_boxes(0, "mesh", origins, **fields)) == 200_000
    readings = drain.source.reader._header[BLOCKED_US] / 1e6 / TICK_S
    assert 0 < readings < 30_000  # a put that is only counted makes three
