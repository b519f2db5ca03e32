"""Whole arrays through a real ring and a real feeder, held against an independent cutting."""

import numpy as np
import pytest

from headrace.core.columns import POSITION, parse_attributes
from tests.meshes import reference
from tests.meshes.stream import swarm
from tests.producer.rig import each_client

pytestmark = each_client


def as_delivered(samples, ragged=False):
    return {
        index: {name: array.tobytes() for name, array in fields.items()}
        | {f"{name}.rows": len(array) for name, array in fields.items() if ragged}
        | {POSITION: np.array(position, "<i8").tobytes()}
        for index, (position, fields) in enumerate(samples)
    }


@pytest.mark.parametrize("order", "CF")
def test_a_mesh_of_many_blocks_arrives_as_tiles_with_its_attributes(world, order):
    how = {
        "tile": (16, 32, 16),
        "halo": 2,
        "edge": "repeat",
        "periodic": (True, False, True),
        "origin": (0, 128, -7),
        "whole": True,
    }
    random = np.random.default_rng(0).random
    mesh = {"n": random((70, 100, 90), "f4").copy(order), "u": random((70, 100, 90, 3)).copy(order)}
    world.feeder()
    out = world.producer()
    out.declare("fields", **how, attributes={"n": {"unitSI": 1e19}})
    receipt = out.put(0, kind="fields", **mesh)
    world.until(lambda: receipt.staged)
    assert world.delivered(receipt) == as_delivered(reference.cut(mesh, **how))
    blocks = [block for stager in world.stagers for block, _ in stager.blocks]
    assert len(blocks) > 16
    assert all(parse_attributes(block.schema) == {"n": {"unitSI": 1e19}} for block in blocks)


def test_large_pairs_arrive_exact_between_small_samples(world):
    how = {"tile": (700, 900), "halo": 3, "edge": "repeat", "periodic": (True, False)}
    states = [{"phi": np.random.rand(900, 1000).T} for _ in range(2)]
    world.feeder()
    out = world.producer()
    out.declare("state", **how, target_after=1)
    large, _ = (out.put(step, kind="state", **state) for step, state in enumerate(states))
    small = out.put(1, x=np.arange(50_000))
    world.until(lambda: large.staged and small.staged)
    pairs = reference.paired(*(reference.cut(state, **how) for state in states))
    assert world.delivered(large) == as_delivered(pairs)


def test_particles_come_and_go(world):
    world.feeder()
    out = world.producer()
    out.declare("electrons", bunch=1024)
    for step, count in enumerate([0, 100_001, 5, 2048, 0]):
        particles = {"xv": np.random.rand(count, 6), "id": np.arange(count)}
        receipt = out.put(step, kind="electrons", **particles)
        world.until(lambda receipt=receipt: receipt.staged)
        assert world.delivered(receipt) == as_delivered(reference.cut(particles, bunch=1024), ragged=True)


def test_steps_that_wait_for_their_targets_outlive_the_feeder(world):
    how = {"tile": (8, 8), "halo": 1, "edge": "repeat"}
    states = [{"phi": np.random.rand(20, 24)} for _ in range(6)]
    feeder = world.spawn()
    out = world.producer()
    out.declare("state", **how, target_after=3)
    receipts = [out.put(step, kind="state", **states[step]) for step in range(3)]
    world.until(lambda: world.keeper.counts["holding"] == 27)
    feeder.kill()
    feeder.wait()
    receipts += [out.put(step, kind="state", **states[step]) for step in range(3, 6)]
    world.feeder()
    out.close()
    world.until(lambda: world.keeper.counts["dropped/no_target"] == world.keeper.counts["staged"] == 27)
    for receipt, state, later in zip(receipts, states, states[3:], strict=False):
        pairs = reference.paired(reference.cut(state, **how), reference.cut(later, **how))
        assert world.delivered(receipt) == as_delivered(pairs)
    assert [world.fates(receipt)["no_target"] for receipt in receipts[3:]] == [set(range(9))] * 3


@pytest.mark.parametrize("bunch", [None, 256])
def test_particles_are_found_again_by_their_ids(world, bunch):
    steps = [swarm(0, step, 200 * (bunch or 1)) for step in range(3)]
    world.feeder()
    out = world.producer()
    out.declare("ions", bunch=bunch, target_after=1, match="id")
    receipts = [out.put(step, kind="ions", **particles) for step, particles in enumerate(steps)]
    out.close()  # until then, the last step may get more boxes
    world.until(lambda: receipts[0].staged and receipts[1].staged)
    for step in range(2):
        pairs = reference.matched(steps[step], steps[step + 1], "id", bunch=bunch)
        assert world.delivered(receipts[step]) == as_delivered(pairs, ragged=bool(bunch))


def test_paired_rows_must_say_how_they_are_matched(world):
    out, ids = world.producer(), np.arange(4)
    for how, words in [
        ({"bunch": 2, "target_after": 1}, "Say how rows are paired"),
        ({"target_after": 1}, "Say how rows are paired"),
        ({"bunch": 2, "match": "id"}, "only with `target_after`"),
        ({"match": "@row"}, "only with `target_after`"),
        ({"tile": (2,), "target_after": 1, "match": "id"}, "no `tile`"),
    ]:
        with pytest.raises(ValueError, match=words):
            out.declare("k", **how)
    out.declare("k", bunch=2, target_after=1, match="id")
    for fields in ({"x": ids}, {"id": ids / 2}, {"id": ids > 1}, {"id": ids.reshape(2, 2)}):
        with pytest.raises(ValueError, match="one integer a row"):
            out.put(0, kind="k", **fields)
    with pytest.raises(ValueError, match="Rename"):
        out.put(0, kind="k", id=ids, **{"@matched": ids})
    assert out.put(0, kind="k", id=ids).kept == 2
    out.declare("k", bunch=2, target_after=1, match="id", origin=5)
    with pytest.raises(ValueError, match="before its first put"):
        out.declare("k", bunch=2, target_after=1, match="@row")


@pytest.mark.parametrize(
    "how", [{"halo": 1}, {"halo": 2, "ghosts": (2, 1)}, {"halo": (1, 1), "periodic": (True, False)}]
)
def test_a_halo_makes_up_no_cells_unless_it_is_told_to(world, how):
    out = world.producer()
    with pytest.raises(ValueError, match="Say what the `halo` has beyond the array"):
        out.declare("k", tile=(4, 4), **how)
    with pytest.raises(ValueError, match='Give `edge` as "repeat"'):
        out.declare("k", tile=(4, 4), edge="reflect", **how)
    out.declare("k", tile=(4, 4), edge="repeat", **how)
    out.declare("k", tile=(4, 4), halo=(1, 2), ghosts=(0, 2), periodic=(True, False))


def test_a_mesh_whose_declaration_failed_does_not_go_in_as_rows(world):
    """A program may not look at a call's status, or may only log an exception."""
    out = world.producer()
    with pytest.raises(ValueError, match="`halo`"):
        out.declare("k", tile=(2, 2), halo=1)
    with pytest.raises(ValueError, match="Correct the declaration of the kind 'k'"):
        out.put(0, "k", u=np.ones((4, 6)))
    out.declare("k", tile=(2, 2))
    assert out.put(0, "k", u=np.ones((4, 6))).offered == 6


def test_a_halo_wraps_round_no_part_of_an_axis(world):
    out, mesh, how = world.producer(), np.ones((6, 6)), {"tile": (2, 2), "halo": 1, "periodic": True}
    out.declare("boxes", **how)
    assert out.put(0, "boxes", u=mesh).kept
    for origin in (32, 0), (0, -6), (0, 0):
        with pytest.raises(ValueError, match=r"split among ranks.*it has an `origin`"):
            out.declare("rank", origin=origin, **how)
        with pytest.raises(ValueError, match=r"split among ranks.*it has an `origin`"):
            out.put(0, "boxes", origin=origin, u=mesh)
    for kind, more in {
        "ghosts": {"ghosts": 1},
        "flat": {"halo": 0},
        "said": {"whole": True},
    }.items():
        out.declare(kind, origin=(32, 0), **how | more)
        assert out.put(0, kind, u=mesh).kept and out.put(0, kind, origin=(64, 0), u=mesh).kept
