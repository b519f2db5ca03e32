"""A rank waits for nobody, so the launcher must not start one before its feeder."""

import subprocess
import sys

import numpy as np
import pyarrow.parquet

import headrace
from headrace.ledger.export.exporter import export
from headrace.ledger.export.selection import Selection
from headrace.wire.run import Run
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


def test_a_node_that_never_reaches_a_keeper_leaves_open_ranges_if_its_trace_can_be_read(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", BRIEF], ranks=1) as run:
        until(lambda: run.status().get("phase") == "draining")
        headrace.stop(tmp_path, patience_s=0)
        run.wait(PATIENCE_S)
    assert headrace.Ledger.open(tmp_path).open_ranges() == []

    command = [sys.executable, "-m", "headrace"]
    with subprocess.Popen([*command, "feeder", str(tmp_path), "--node", "far"]) as feeder:
        try:
            until(lambda: (trace := tmp_path / "logs" / "far.feeder").exists() and trace.read_bytes())
            with headrace.Producer(tmp_path, rank=0, node="far") as out:
                out.put(0, x=np.zeros((5, 3)))
        finally:
            feeder.kill()
    ledger = headrace.Ledger.open(tmp_path)
    assert ledger.fate((0, out.incarnation, 0, "default", 0)).state == "open"
    assert (ledger.open_ranges(), ledger.audit()) == ([(0, 0, 0)], [])
    export(Run.open(tmp_path), tmp_path / "tables", Selection.parse(None, None, None))
    rows = pyarrow.parquet.read_table(tmp_path / "tables" / "open_ranges.parquet").to_pylist()
    assert [tuple(row.values()) for row in rows] == [(0, 0, 0)]
