"""Runs an example's one command, as its README says."""

import json
import os
import subprocess
import sys
from pathlib import Path

import headrace
from tests.system.notes import Notes
from tests.system.rig import ENV

EXAMPLES = Path(__file__).parents[2] / "examples"
PATIENCE_S = 900  # the work is a fixed number of steps, which a loaded machine may take long over


class Example:
    def __init__(self, name, directory):
        self.source, self.directory, self.notes = (
            EXAMPLES / name,
            directory / "run",
            Notes(directory / "notes"),
        )
        path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
        self.env = ENV | {"PATH": path, "NUMBA_NUM_THREADS": "1"}

    def witnessed(self, script, *options):
        return [
            sys.executable,
            "-m",
            "tests.examples.witness",
            str(self.notes.directory),
            str(script),
            *options,
        ]

    def run(self, *options):
        """Returns the score, and the ledger of a run in which nothing was left in doubt."""
        command = [self.source / "run.sh", self.directory, *options]
        done = subprocess.run(command, env=os.environ | self.env, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        ledger = headrace.Ledger.open(self.directory)
        totals = ledger.totals()
        assert (ledger.closed, ledger.audit(), ledger.unproven()) == (True, [], [])
        assert (totals["in_flight"], totals["open"], totals["unaccounted"]) == (0, 0, 0)
        assert (self.directory / "prediction.png").read_bytes().startswith(b"\x89PNG")
        return json.loads((self.directory / "score.json").read_text()), ledger
