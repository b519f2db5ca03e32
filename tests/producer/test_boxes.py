"""Several puts of a kind in a step, scalars and named axes, through a real ring and a real feeder."""

import numpy as np
import pytest

from headrace import Ragged
from headrace.core.columns import parse_schema
from headrace.core.stored.records import Offered
from headrace.feeder import cutter
from tests.meshes import reference
from tests.producer.rig import each_client
from tests.producer.test_declared import as_delivered

pytestmark = each_client
random = np.random.default_rng(0).random


def with_scalars(samples, **scalars):
    extra = {name: np.asarray(value).tobytes() for name, value in scalars.items()}
    return {index: sample | extra for index, sample in samples.items()}


def shapes_of(world, kind):
    schemas = {b.schema for stager in world.stagers for b, _ in stager.blocks if b.span.put.kind == kind}
    (schema,) = schemas
    return {field.name: (field.dtype.str, field.shape) for field in parse_schema(schema)}


def test_each_box_has_its_own_origin_size_and_scalars_and_indices_count_on(world):
    how = {"tile": (4, 4), "halo": 1, "edge": "repeat"}
    boxes = [((0, 0), (8, 8)), ((0, 8), (0, 4)), ((-8, 3), (4, 9)), (None, (4, 4))]
    world.feeder()
    out = world.producer()
    out.declare("mesh", **how, origin=(70, 90))
    for step in (0, 1):
        meshes = [{"phi": random(size)} for _, size in boxes]
        receipts = [
            out.put(step, kind="mesh", **mesh, **({"origin": origin} if origin else {}), level=n, time=0.5)
            for n, ((origin, _), mesh) in enumerate(zip(boxes, meshes, strict=True))
        ]
        assert [(receipt.first, receipt.offered) for receipt in receipts] == [(0, 4), (4, 0), (4, 3), (7, 1)]
        world.until(lambda receipts=receipts: all(receipt.staged for receipt in receipts))
        for n in (0, 2, 3):
            tiles = reference.cut(meshes[n], **how, origin=boxes[n][0] or (70, 90))
            assert world.delivered(receipts[n]) == with_scalars(as_delivered(tiles), level=n, time=0.5)
    assert shapes_of(world, "mesh").items() >= {"level": ("<i8", ()), "time": ("<f8", ())}.items()


def test_boxes_find_their_targets_by_origin_in_any_order(world):
    how = {"tile": (4,)}
    now, later = ({at: {"u": random(8)} for at in origins} for origins in ((0, 8, 16), (24, 16, 0)))
    world.feeder()
    out = world.producer()
    out.declare("mesh", **how, target_after=1)
    receipts = {at: out.put(0, kind="mesh", origin=at, **box, time=0.0) for at, box in now.items()}
    with pytest.raises(ValueError, match="an `origin` of its own"):
        out.put(0, kind="mesh", origin=8, **now[8], time=0.0)
    for at, box in later.items():
        out.put(1, kind="mesh", origin=at, **box, time=0.25)
    out.close()
    world.until(lambda: receipts[0].staged and receipts[16].staged and world.fates(receipts[8])["no_target"])
    for at in (0, 16):
        pairs = reference.paired(*(reference.cut(step[at], **how, origin=at) for step in (now, later)))
        expected = with_scalars(as_delivered(pairs), time=0.0, **{"target/time": 0.25})
        assert world.delivered(receipts[at]) == expected
    assert len(world.keeper.of(Offered)) == 6


def test_boxes_of_particles_are_paired_once_the_later_step_is_over(world):
    now, later = (
        [{"id": 100 * box + ids} for box in range(3)] for ids in (np.arange(5), np.arange(6, 1, -1))
    )
    world.feeder()
    out = world.producer()
    out.declare("ions", bunch=2, target_after=1, match="id")
    receipts = [out.put(0, kind="ions", part=at, **box, charge=np.int8(2)) for at, box in enumerate(now)]
    for at, box in enumerate(later):
        out.put(1, kind="ions", part=at, **box, charge=np.int8(3))
    out.put(2, kind="ions", **later[0], charge=np.int8(4))
    world.until(lambda: all(receipt.staged for receipt in receipts))
    for receipt, *steps in zip(receipts, now, later, strict=True):
        pairs = as_delivered(reference.matched(*steps, "id", bunch=2), ragged=True)
        scalars = {"charge": np.int8(2), "target/charge": np.int8(3)}
        assert world.delivered(receipt) == with_scalars(pairs, **scalars)


def test_scalars_arrive_with_samples_that_are_not_cut(world):
    rows, scalars = np.arange(7.0), {"a": np.float32(1.5), "flag": True, "z": 2 - 1j}
    world.feeder()
    out = world.producer()
    receipts = [out.put(0, x=Ragged(rows, np.array(ends)), **scalars) for ends in ([0, 3, 7], [0], [0, 7])]
    world.until(lambda: all(receipt.staged for receipt in receipts))
    first = {0: {"x": rows[:3].tobytes(), "x.rows": 3}, 1: {"x": rows[3:].tobytes(), "x.rows": 4}}
    assert world.delivered(receipts[0]) == with_scalars(first, **scalars)
    assert world.delivered(receipts[2]) == with_scalars({0: {"x": rows.tobytes(), "x.rows": 7}}, **scalars)
    assert receipts[2].first == 2


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("large", [False, True])
def test_channels_keep_their_place_when_the_axes_are_named(world, monkeypatch, order, large):
    monkeypatch.setattr(cutter, "LARGE_BYTES", 0 if large else cutter.LARGE_BYTES)
    how = {"tile": (4, 3), "halo": (1, 2), "edge": "repeat", "periodic": (True, False), "origin": (5, 6)}
    how["whole"] = True
    mesh = {"u": random((5, 9, 7)).copy(order), "phi": random((9, 7)), "f": random((2, 3, 9, 7)).copy(order)}
    world.feeder()
    out = world.producer()
    out.declare("mesh", **how, axes=(-2, -1))
    out.declare("between", tile=(4, 3), axes=(2, 0))
    receipt, between = out.put(0, kind="mesh", **mesh), out.put(0, kind="between", u=mesh["u"])
    world.until(lambda: receipt.staged and between.staged)
    for put, fields, axes, cut in (
        (receipt, mesh, (-2, -1), how),
        (between, {"u": mesh["u"]}, (2, 0), {"tile": (4, 3)}),
    ):
        tiles = reference.cut({name: np.moveaxis(a, axes, (0, 1)) for name, a in fields.items()}, **cut)
        back = [(at, {name: np.moveaxis(a, (0, 1), axes) for name, a in tile.items()}) for at, tile in tiles]
        assert world.delivered(put) == as_delivered(back)
    assert shapes_of(world, "mesh")["f"] == ("<f8", (2, 3, 6, 7))
    assert shapes_of(world, "between")["u"] == ("<f8", (3, 9, 4))


def test_channels_that_would_be_tiled_are_refused_unless_there_is_no_doubt(world):
    out = world.producer()
    for kind in "abcd":
        out.declare(kind, tile=(4, 4))
    with pytest.raises(ValueError, match="Declare which axes"):
        out.put(0, kind="a", u=random((8, 16, 16)))
    with pytest.raises(ValueError, match="axes are not the first"):
        out.put(0, kind="a", u=random((3, 16, 16)))
    out.declare("a", tile=(4, 4), axes=(0, 1))
    assert out.put(0, kind="a", u=random((8, 16, 16))).offered == 8
    assert out.put(0, kind="b", u=random((16, 16, 8))).offered == 16
    assert out.put(1, kind="b", u=random((4, 16, 8))).offered == 4  # only the first put is doubted
    assert out.put(1, kind="c", u=random((8, 16, 16)), phi=random((8, 16))).offered == 8
    assert out.put(1, kind="d", u=random((4, 4, 3))).offered == 1


def test_a_put_that_forgets_its_kind_is_refused(world):
    phi = random((8, 8))
    out = world.producer()
    out.declare("mesh", tile=(4, 4))
    for _ in range(2):  # before the kind's first put, and after
        with pytest.raises(ValueError, match=r"Name this put's kind.*'mesh'"):
            out.put(0, phi=phi, time=0.0)
        out.put(0, kind="mesh", phi=phi, time=0.0)
    assert out.put(0, probes=phi).offered == 8  # other fields, so another kind is meant
    other = world.producer(rank=1)
    other.declare("mesh", tile=(4, 4))
    assert other.put(0, probes=phi[0]).offered == 8  # and these could not be tiled


def test_a_wrong_put_takes_no_index_and_leaves_no_record(world):
    phi = random((8, 8))
    world.feeder()
    out = world.producer()
    out.declare("mesh", tile=(4, 4), axes=(0, 1))
    out.declare("rear", tile=(4, 4), axes=(1, 2))
    out.put(0, kind="mesh", phi=phi, time=0.0)
    for sentence, wrong in {
        "one number for each axis": {"kind": "mesh", "phi": phi, "time": 0.0, "origin": (1, 2, 3)},
        r"2\*\*61": {"kind": "mesh", "phi": phi, "time": 0.0, "origin": (1, 1 << 62)},
        "Keep the fields": {"kind": "mesh", "phi": phi, "time": 0},
        "beside `time`": {"kind": "mesh", "time": 0.0},
        "Rename the field": {"kind": "mesh", "phi": phi, "@position": 0.0},
        "lacks": {"kind": "rear", "phi": phi},
        "`name`": {"kind": "plain", "x": phi, "name": np.array(b"text")},
    }.items():
        with pytest.raises(ValueError, match=sentence):
            out.put(0, **wrong)
    with pytest.raises(ValueError, match="a different axis"):
        out.declare("twice", tile=(4, 4), axes=(1, 1))
    last = out.put(0, kind="mesh", phi=phi, time=0.0)
    world.until(lambda: last.staged)
    assert [(row.put.kind, row.put.first) for row in world.keeper.of(Offered)] == [("mesh", 0), ("mesh", 4)]


def test_small_boxes_are_shed_independently(world):
    """With one draw for all of a step's boxes, either every box would keep its one tile, or none."""
    world.keeper.assignment.keep_rate = 0.25
    world.feeder()
    out = world.producer()
    steps = iter(range(1 << 20))
    world.until(lambda: out.put(next(steps), kind="probe", x=np.zeros(100)).kept < 100)
    step = next(steps)
    assert 25 < sum(out.put(step, kind="box", x=np.zeros(1)).kept for _ in range(240)) < 95


def test_boxes_share_a_ring_that_is_too_small_whatever_their_order(make_world):
    world = make_world("[simulation]\nring_mb = 4\n")
    world.feeder()
    out, box, kept = world.producer(), np.zeros((256, 256)), np.zeros(16)
    out.declare("mesh", tile=(256, 256))
    for step in range(42):
        receipts = [out.put(step, kind="mesh", origin=(256 * n, 0), phi=box) for n in range(len(kept))]
        world.until(lambda receipts=receipts: all(receipt.staged for receipt in receipts))
        kept += [receipt.kept * (step >= 2) for receipt in receipts]
    assert 0.3 < kept.sum() / (40 * 16) < 0.5
    assert kept.min() > 0 and kept[8:].sum() == pytest.approx(kept[:8].sum(), rel=0.4)
