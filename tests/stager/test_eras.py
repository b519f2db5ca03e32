"""A block stays in its stratum, whatever numbers later eras get."""

from random import Random

import numpy as np
import pytest

from headrace.core.columns import Columns
from headrace.core.samples import PutId, Span
from headrace.core.stored.eras import Era, Use
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.reservoir import Reservoir


@pytest.mark.parametrize("is_copy", [True, False])
def test_a_block_from_an_era_that_only_a_fallen_leader_began_can_be_let_go(is_copy):
    reservoir, eras = Reservoir(Use.REPLAY, 0, Random(0)), [Era(n, samples=(5, 0)) for n in range(3)]
    reservoir.follow(eras[:2], 1)
    for step in range(3):
        columns = Columns(b'[["x","|u1",[],false]]', 1, np.zeros(1, np.uint8))
        block = StoredBlock(Span(PutId(0, 1, step, "k", 1), 0, 1), columns, 0, 0.0, 0.0, step / 4, [])
        block.era, block.seen = 2, [(0, 1)]
        reservoir.add(block) if is_copy else reservoir.note_seen(block, 0, 1, block.era)
    reservoir.follow(eras, 1)
    reservoir.shrink()
    assert [stratum.samples for stratum in reservoir.strata] == [0, 1, 0]
