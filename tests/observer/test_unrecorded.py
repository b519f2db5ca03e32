"""A step that a rank dropped whole is only a count in the ledger. A wrong count is a violation."""

import subprocess
import sys
import time

import headrace
from observer import records
from observer.checks import check
from observer.simulation import Rank

HEADRACE = [sys.executable, "-c", "from headrace.cli.main import main; main()"]
STEPS = 8300  # more than a ring has slots


def test_steps_dropped_whole_are_accounted_for(tmp_path, monkeypatch):
    run, notes = tmp_path / "run", tmp_path / "records"
    monkeypatch.setenv("HEADRACE_RANK", "0")
    monkeypatch.setenv("OBSERVER_RECORDS", str(notes))
    rank = Rank()
    with (
        headrace.LocalRun(run, simulation=["true"], training=["true"], ranks=0, trainers=0, stagers=1),
        headrace.Producer(run, node="late") as out,
    ):
        for step in range(STEPS):
            rank.put(out, step, "particles", 1)
        feeder = subprocess.Popen([*HEADRACE, "feeder", run, "--node", "late"])
        try:
            while not any(receipt.staged for receipt in rank.unstaged):
                step += 1
                rank.put(out, step, "particles", 1)
                time.sleep(0.1)
            out.close()
            headrace.stop(run, patience_s=1)
        finally:
            feeder.kill()
            feeder.wait()
    ledger = headrace.Ledger.open(run)
    assert ledger.totals()["offered"] == step + 1 > len(list(ledger.lots()))
    assert set(check([notes], run).violations) == {"recovers"}, "only that nobody trained"

    unheard = STEPS - 1
    rank.recorder.write(records.Putting(0, rank.life, unheard, "tiles", 1))
    lot = (0, out.incarnation, unheard, "tiles")
    rank.recorder.write(records.Put(lot, 1, 0, {"ring_full": 1}, [], {"ring_full": [0]}))
    assert "P2" in check([notes], run).violations
