"""The three keepers' nodes fail in turn, Slurm gives each up, and the job replaces its keeper on another.

The gap is the longest time between two versions from the first failure on. Each of those nodes trains too.
"""

import time
from itertools import pairwise
from pathlib import Path
from typing import Any

import headrace
from benchmarks.failures import on_slurm

MOST = {"keeper_swap_gap_s": 2.0}
KEEPERS_NODES = "node4", "node5", "node6"


def measure(directory: Path) -> dict[str, Any]:
    with on_slurm.user_of_a_site(directory, nodes=7) as user:
        job = user.submit(7, *on_slurm.programs(user), "--trainer-nodes=4", "--spare-nodes=2")
        user.see_training(*(f"trainer-node{n}-0" for n in range(4, 8)))
        on_slurm.train_for_a_while(user)
        first = on_slurm.latest_version(user)
        for node in KEEPERS_NODES:
            user.fail(node)
            time.sleep(10)  # with the training that follows, the time that the job is given to replace it
            on_slurm.train_for_a_while(user)
        last, replaced = on_slurm.latest_version(user), user.output(job).count("has caught up, and votes")
        figures = on_slurm.stop_and_judge(user, job)
    versions = headrace.Ledger.open(user.directory, at_hand=True).versions()
    times = [each.time for each in versions if first <= each.version <= last]
    gap_s = round(max(later - earlier for earlier, later in pairwise(times)), 1)
    return {"keeper_swap_gap_s": gap_s, "keepers_replaced": replaced, **figures}
