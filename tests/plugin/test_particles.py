"""Particles that are matched by id, in local blocks on one rank and in a global array on the other."""

import sys
from itertools import pairwise

import numpy as np

from tests.plugin.particles import STEPS, blocks_at, x_of

OUTPUT = {"step": "cycle"} | {
    f"kinds.ions.{key}": value
    for key, value in {"take": "id, x", "bunch": "8", "target_after": "1", "match": "id"}.items()
}


def true_rows(rank):
    for output, (step, later) in enumerate(pairwise(STEPS)):
        ids, later_ids = (np.concatenate(blocks_at(each, rank)) for each in (output, output + 1))
        matched = np.isin(ids, later_ids)
        rows = zip(ids, x_of(ids, output), matched, x_of(ids, output + 1) * matched, strict=True)
        yield from ((rank, step, *row) for row in rows if later == step + 1)


def test_a_particle_is_found_in_any_block_and_never_across_a_rewind(rig):
    running = rig.serve(2)
    for rank in range(2):
        xml = rig.xml(rank, output=OUTPUT)
        writer = rig.rank(rank, sys.executable, "-m", "tests.plugin.particles", xml, rank)
        writer.write(len(STEPS))
        assert writer.close() == ""
    rig.finish(running)
    arrived = [
        (sample.rank, sample.step, *row)
        for sample in rig.samples("ions")
        for row in zip(*(sample.fields[name] for name in ("id", "x", "@matched", "target/x")), strict=True)
    ]
    assert sorted(arrived) == sorted([*true_rows(0), *true_rows(1)])
