"""A step's number that comes again is a further part or another attempt, and only `part` says which."""

import numpy as np
import pytest

from tests.producer.rig import each_client
from tests.producer.test_one_draw import BY_ID, PAIRS
from tests.producer.test_ring import drained

pytestmark = each_client


def paired_puts(out, drain, kind="ions"):
    """Of step 0, as the incarnation and first sample of each that has got a target."""
    for step in 1, 2:
        drain.source.steer(1.0, False)
        out.put(step, kind, id=np.arange(4))
    puts = (block.span.put for block in drain.blocks())
    return sorted((put.incarnation, put.first) for put in puts if (put.step, put.kind) == (0, kind))


@pytest.mark.parametrize(
    ("parts", "last_attempt"),
    [([0, 1, 2], 3), ([7, 2, 5], 3), ([0, 0], 1), ([0, 0, 1, 2], 3), ([0, 1, 0], 1), ([0, 1, 1, 0, 0], 1)],
)
@pytest.mark.parametrize("share_ids", [False, True])
def test_only_a_steps_last_attempt_is_paired_whatever_its_ids(world, parts, last_attempt, share_ids):
    out, drain = drained(world)
    out.declare("ions", **BY_ID)
    for at, part in enumerate(parts):
        out.put(0, "ions", part=part, id=np.arange(4) + (0 if share_ids else 4 * at))
    assert paired_puts(out, drain) == [(out.incarnation, first) for first in range(last_attempt)]


@pytest.mark.parametrize(("keep_rate", "rows"), [(0.0, 4), (1.0, 0)], ids=["shed", "empty"])
def test_an_attempt_that_the_feeder_sees_nothing_of_still_ends_the_one_before(world, keep_rate, rows):
    out, drain = drained(world)
    out.declare("ions", **BY_ID)
    out.put(0, "ions", part=0, id=np.arange(4))
    drain.source.steer(keep_rate, False)
    out.put(0, "ions", part=0, id=np.arange(rows))
    assert paired_puts(out, drain) == []


def test_so_does_one_that_follows_a_crowded_step(world):
    out, _ = drained(world)
    out.declare("ions", **BY_ID)
    first = out.incarnation
    for part in range(9000):
        out.put(0, "ions", part=part, id=np.arange(1))
    with pytest.raises(ValueError, match="Number the puts of the kind 'ions' in step 0"):
        out.put(0, "ions", id=np.arange(1))
    assert out.incarnation == first
    assert out.put(0, "ions", part=8999, id=np.arange(1)).incarnation != first


def test_a_second_put_with_no_part_is_refused_and_changes_nothing(world):
    out, drain = drained(world)
    out.declare("ions", **BY_ID)
    receipt = out.put(0, "ions", id=np.arange(4))
    with pytest.raises(ValueError, match="Number the puts of the kind 'ions' in step 0"):
        out.put(0, "ions", id=np.arange(4, 8))
    with pytest.raises(ValueError, match="Give `part` in numbers from 0"):
        out.put(0, "ions", part=-2, id=np.arange(4, 8))
    assert paired_puts(out, drain) == [(receipt.incarnation, 0)]


def test_a_mesh_may_do_its_step_again_and_that_ends_every_kinds_attempt(world):
    out, drain = drained(world)
    out.declare("mesh", **PAIRS)
    out.declare("ions", **BY_ID)
    for _ in range(3):
        out.put(0, "mesh", part=0, id=np.arange(4))
        out.put(0, "ions", id=np.arange(4))
    with pytest.raises(ValueError, match="an `origin` of its own"):
        out.put(0, "mesh", part=1, id=np.arange(4))
    assert paired_puts(out, drain) == [(out.incarnation, 0)]
