"""Starts the ranks and trainers of these tests, and holds the ledger against their notes."""

import os
import sys
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

import headrace
from headrace.ledger.fates import ANY_RANK
from tests.system.notes import Notes

PATIENCE_S = 120
PATHS = filter(None, [str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH")])
ENV = {"PYTHONPATH": os.pathsep.join(PATHS), "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
HEADRACE = [sys.executable, "-m", "headrace"]


def until(condition, what=""):
    """Returns the condition's first true value."""
    give_up_at = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < give_up_at, f"waited in vain {what}"
        time.sleep(0.1)
    return value


class Rig:
    def __init__(self, directory):
        self.directory, self.notes = directory / "run", Notes(directory / "notes")

    def command(self, program, *options):
        return [sys.executable, "-m", f"tests.system.{program}", str(self.notes.directory), *options]

    def launch(self, simulation=(), training=(), **counts):
        return headrace.LocalRun(
            self.directory,
            simulation=self.command("simulation", *simulation),
            training=self.command("training", *training),
            env=ENV,
            **counts,
        )

    def applied(self):
        """How many gradients each name has had applied."""
        return Counter(step.name for step in self.notes.read("step") if step.version is not None)

    def see_training(self, *names, steps=3):
        before = self.applied()
        until(
            lambda: all((self.applied() - before)[name] >= steps for name in names), f"for {names} to train"
        )

    def finish(self, run, doubted=()):
        self.notes.flag("finish")
        run.wait(PATIENCE_S)
        self.notes.lower("finish")
        return self.check(headrace.Ledger.open(self.directory), doubted)

    def check(self, ledger, doubted=()):
        """What must hold at the end of any run in which no rank or trainer was killed.

        `doubted` are ranks of which the ledger cannot know that they never started elsewhere.
        """
        self.check_whatever_happened(ledger)
        puts, steps = self.notes.read("put"), self.notes.read("step")
        assert sorted(tuple(put.put) for put in puts if put.put[4]) == [
            put_id for put_id in ledger.lots() if put_id.count
        ]
        undeclared = [] if ledger._config.simulation.ranks else [ANY_RANK]
        assert set(ledger.open_ranges()) <= {(rank, 0, 0) for rank in (*doubted, *undeclared)}
        applied = [step for step in steps if step.version is not None]
        assert sorted((step.id, step.number, step.size, step.version) for step in applied) == sorted(
            (c.trainer, c.number, c.samples, v.version) for v in ledger.versions() for c in v.contributions
        )
        trained_on = [tuple(sample) for step in applied for sample in step.fresh]
        assert sorted(trained_on) == sorted(samples(ledger, "used"))
        return ledger

    def check_whatever_happened(self, ledger):
        totals = ledger.totals()
        assert ledger.closed
        assert (ledger.audit(), ledger.unproven()) == ([], [])  # no test freezes a rank
        assert (totals["in_flight"], totals["unaccounted"]) == (0, 0)
        assert [wrong for step in self.notes.read("step") for wrong in step.wrong] == []
        states, moves = defaultdict(set), defaultdict(list)
        for move in self.notes.read("version"):
            states[move.version].add(move.whole)
            moves[move.id].append(move)
        assert [version for version, seen in states.items() if len(seen) > 1] == []
        for before, after in (pair for own in moves.values() for pair in pairwise(own)):
            assert after.version == before.version + 1 or (
                after.how == "load" and after.version >= before.version
            )


def samples(ledger, fate):
    """The identities in that state, or dropped for that reason."""
    return [
        (*put_id[:4], index)
        for put_id in ledger.lots()
        for met, indices in ledger.fates(put_id)
        if fate in (met.state, met.reason)
        for index in indices.tolist()
    ]
