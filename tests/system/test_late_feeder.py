"""A rank waits for nobody, so the launcher must not start one before its feeder."""

import re
import signal
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow.parquet

import headrace
from headrace.core.settings.run import Run
from headrace.ledger.export.exporter import Selection, export
from headrace.producer.errands import await_errands
from headrace.ring.endings import endings_of_node
from headrace.ring.notes import read_note
from tests.system.rig import PATIENCE_S, until

BRIEF = """
import headrace, numpy
with headrace.Producer() as out:
    out.put(0, x=numpy.zeros((5, 3)))
"""


def test_a_simulation_that_is_over_sooner_than_a_feeder_starts_loses_nothing(tmp_path):
    def slow_feeder(name, argv):
        return ["sh", "-c", 'sleep 3; exec "$@"', "sh", *argv] if name == "feeder-1" else argv

    simulation = [sys.executable, "-c", BRIEF]
    with headrace.LocalRun(tmp_path, simulation=simulation, ranks=2, feeders=2, wrap=slow_feeder) as run:
        until(lambda: run.status().get("phase") == "draining")
        headrace.stop(tmp_path, patience_s=0)  # no trainer will come
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(tmp_path)
    assert (ledger.totals()["offered"], ledger.open_ranges(), ledger.audit()) == (10, [], [])
    assert list(ledger.endings().values()) == ["finished"] * 2


def test_a_rank_with_no_feeder_notes_which_opening_of_the_run_it_ended_in(tmp_path):
    for opening in 1, 2:
        with headrace.LocalRun(tmp_path) as run:
            until(lambda run=run: run.status().get("feeders"))
            until(lambda opening=opening: opening == 1 or read_note(tmp_path / "logs" / "opening"))
            headrace.Producer(tmp_path, node="far").close()
            await_errands(PATIENCE_S)
            headrace.stop(tmp_path, patience_s=0)
            run.wait(PATIENCE_S)
    assert [words.closed_in for words, _ in endings_of_node(Run.open(tmp_path), "far")] == [0, 2]


@contextmanager
def lonely_feeder(directory, node):
    """No keeper is up. It is stopped in order, once its loop has taken over the signal."""

    def catches_sigterm():
        caught = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{feeder.pid}/status").read_text())[1]
        return int(caught, 16) >> (signal.SIGTERM - 1) & 1

    with subprocess.Popen([sys.executable, "-m", "headrace", "feeder", directory, "--node", node]) as feeder:
        try:
            until(lambda: (directory / "logs" / f"{node}.feeder").exists() and catches_sigterm())
            yield
        finally:
            feeder.terminate()


def test_a_node_that_never_reaches_a_keeper_is_in_doubt_if_its_trace_can_be_read(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", BRIEF], ranks=1) as run:
        until(lambda: run.status().get("phase") == "draining")
        headrace.stop(tmp_path, patience_s=0)
        run.wait(PATIENCE_S)
    with lonely_feeder(tmp_path, "idle"):
        pass
    assert headrace.Ledger.open(tmp_path).open_ranges() == []

    with lonely_feeder(tmp_path, "far"), headrace.Producer(tmp_path, rank=0, node="far") as out:
        out.put(0, x=np.zeros((5, 3)))
    ledger = headrace.Ledger.open(tmp_path)
    assert ledger.fate((0, out.incarnation, 0, "default", 0)).state == "open"
    assert (ledger.open_ranges(), ledger.audit()) == ([], [])
    export(Run.open(tmp_path), tmp_path / "tables", Selection.parse(None, None, None))
    rows = pyarrow.parquet.read_table(tmp_path / "tables" / "nodes.parquet").to_pylist()
    assert [tuple(row.values()) for row in rows if row["may_lack_starts"]] == [
        ("far", 0, True),
        (None, None, True),
    ]
