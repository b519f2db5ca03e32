"""A node that puts no pairs hears of its neighbour's, whose targets its halos show."""

import itertools

import numpy as np

import headrace
from headrace.core.run import Run
from headrace.core.samples import Holdout, PutId
from tests.system.rig import until


def test_a_node_with_no_pairs_drops_the_steps_that_are_another_nodes_held_out_targets(tmp_path):
    settings = {"simulation": {"ranks": 2}, "training": {"held_out_share": 0.1}}
    with (
        headrace.LocalRun(tmp_path, feeders=2, settings=settings),
        headrace.Producer(tmp_path, rank=0, node="feeder-0") as paired,
        headrace.Producer(tmp_path, rank=1, node="feeder-1") as plain,
    ):
        holdout, cells = Holdout(Run.open(tmp_path).config), np.ones(6, np.float32)
        held_out = [step for step in range(100_000) if PutId(0, 1, step, "k", 1) in holdout]
        targets = iter(step + 1 for step, following in itertools.pairwise(held_out) if following > step + 1)
        paired.declare("pairs", tile=(4,), halo=1, ghosts=1, target_after=1)
        plain.declare("plain", tile=(4,), halo=1, ghosts=1, origin=(4,))
        paired.put(held_out[0], "pairs", u=cells)
        until(lambda: headrace.status(tmp_path).get("live"), "for a keeper, before which there is no ledger")

        def gives_way():
            plain.put(next(targets), "plain", u=cells)
            return headrace.Ledger.open(tmp_path).totals()["dropped"].get("held_out_overlap")

        until(gives_way, "for the second node to drop a held-out pair's target")
