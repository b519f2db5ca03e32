"""A feeder whose node is given back before the run closes."""

import os
import signal

import headrace
from headrace.client.close_detector import latest_pointer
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


def test_one_that_signed_off_long_ago_is_not_waited_for_again(tmp_path):
    forgetful = (
        "import runpy, headrace.protocol.log.log_state as state; state.FORGET_AFTER_SEGMENTS = 1; "
        "review = state.LogState.review_past; "  # which is called for each segment
        "state.LogState.review_past = lambda self: (review(self), self.forget_the_long_gone()); "
        "runpy.run_module('headrace', run_name='__main__')"
    )

    def wrap(name, argv):
        return [argv[0], "-c", forgetful, *argv[3:]] if name == "keeper-0" else argv

    def segment():
        return latest_pointer(run.opened).segment.number

    putting = "import headrace, itertools, time\nout = headrace.Producer()\n"
    putting += "for step in itertools.count(): out.put(step, x=[[1.0]]), time.sleep(0.05)"
    rank = [*simulation()[:2], putting]
    with headrace.LocalRun(tmp_path, simulation=rank, feeders=2, stagers=0, wrap=wrap) as run:
        until(lambda: run.status().get("open_feeders") == 2)
        os.kill(run.pid("feeder-1"), signal.SIGUSR1)
        until(lambda: run.status().get("open_feeders") == 1)
        since = segment()
        until(lambda: segment() > since + 10)
        assert until(lambda: run.status().get("open_feeders")) == 1
