"""The rings of C, Fortran and the plugin, on the feeders of nodes.py. Only the ranks are real."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np

from headrace.core.settings.run import Run, create_secret
from tests.meshes.bench import exact
from tests.spanning import cases
from tests.spanning.nodes import Nodes

SEED = 7


def rings_of(pid="self"):
    rings = {}
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):  # it has been closed since
            if "headrace-ring" in os.readlink(path):
                rings[path.stat().st_ino] = path
    return rings


def at_once(calls):
    """A rank that finds no real feeder looks for one as it closes, until its deadline."""
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(lambda call: call(), calls))


def make_run(directory, settings="ring_mb = 32"):
    """Ranks need HEADRACE_START too. `settings` begin in the section for the simulation."""
    create_secret(directory)
    (directory / "run.toml").write_text(f"[run]\nseed = {SEED}\n[simulation]\n{settings}")
    return Run.open(directory).config


def with_ring(opening):
    """What the call returns, and the ring that it makes in this process."""
    before = rings_of()
    opened = opening()
    (path,) = (path for inode, path in rings_of().items() if inode not in before)
    return opened, np.memmap(path)


class Stage:
    """A case's feeders, and the judge of what they send."""

    def __init__(self, case, config):
        self.case, self.nodes = case, Nodes(case.nodes, config)

    def attach(self, rank, ring):
        self.nodes.feeders[rank % self.case.nodes].attach(ring)

    def play(self, put, step_s=0.05):
        """`put` takes a rank's number and its calls of one step."""
        for attempt, step in self.case.attempts:
            for rank in range(self.case.ranks):
                put(rank, cases.calls(self.case, rank, attempt, step))
            self.nodes.run(step_s)

    def finish(self):
        """Once all ranks have closed. Returns the attempt, step and corner of each sample, all exact."""
        self.nodes.run(4 * self.nodes.patience_s)
        seen = Counter()
        for put, samples in self.nodes.delivered.items():
            for corner, fields in samples.values():
                attempt = int.from_bytes(fields["attempt"][2], "little")
                assert (corner, fields) == exact(corner, cases.sample(self.case, attempt, put.step, corner))
                seen[attempt, put.step, corner] += 1
        assert self.nodes.sentences == [] and set(seen.values()) <= {1}
        assert all(feeder.spanning.is_drained for feeder in self.nodes.feeders)
        return set(seen)

    def check_that_all_arrived(self):
        case, corners = self.case, cases.corners(self.case)
        whole = [attempt for attempt in case.attempts if cases.has_targets(case, *attempt)]
        assert self.finish() == {(*attempt, corner) for attempt in whole for corner in corners}
        due = {"sent": len(whole), "no_target": len(case.steps) - len(whole)}
        assert self.nodes.totals() == {fate: steps * len(corners) for fate, steps in due.items() if steps}
