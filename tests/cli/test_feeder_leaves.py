"""A feeder whose node is given back before the run closes."""

import os
import signal

import headrace
from tests.cli.programs import SAMPLES, simulation
from tests.system.rig import PATIENCE_S, until

PUT = f"import headrace, numpy\nwith headrace.Producer() as out: out.put(0, x=numpy.zeros(({SAMPLES}, 2)))"


def test_what_it_could_not_send_is_dropped_with_a_reason_and_leaves_no_open_range(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=[*simulation()[:2], PUT], stagers=0) as run:
        until(lambda: run.status().get("phase") == "draining")
        assert run.status()["open_feeders"] == 1
        os.kill(run.pid("feeder-0"), signal.SIGUSR2)
        run.wait(PATIENCE_S)
    ledger = headrace.Ledger.open(tmp_path)
    assert (ledger.totals()["dropped"], ledger.open_ranges(), ledger.audit()) == (
        {"run_ended": SAMPLES},
        [],
        [],
    )
