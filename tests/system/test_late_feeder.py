"""A rank waits for nobody, so the launcher must not start one before its feeder."""

import sys

import headrace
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
