"""A run with no launcher that is started again after a crash succeeds only by a gradient of its own."""

import pytest

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.watch.overview import compose
from tests.protocol.script import KEEPERS, story

WORKERS = ("stager-0", "feeder-0", "rank-0")


@pytest.mark.parametrize(
    ("restarted", "trains", "succeeded"),
    [
        ((*KEEPERS, *WORKERS), False, False),
        ((*KEEPERS, *WORKERS), True, True),
        # The trainer has stopped early, and what follows is no crash of everything.
        ((*KEEPERS, "stager-0"), False, True),
        (WORKERS, False, True),
    ],
)
def test_only_a_gradient_since_the_last_crash_counts(tmp_path, restarted, trains, succeeded):
    with story(homes=(0,), checkpoint_every_s=0.5, lost_after_s=1.0) as run:
        run.restart(run.leader)
        run.train(10)
        run.leave("trainer-0")
        run.wait(1.0)
        run.restart(*restarted)
        if trains:
            run.start("trainer-0")
        run.wait(5.0)
        run.restart(run.leader)  # the next one must know of the crash
        run.wait(3.0)
        run.stop(drain=False)
        run.until("it has closed", lambda: run.pointer.attendance, 30)
        checks, pointer = run.close_and_audit(), run.pointer
    history = MetricsHistory.recall([entry for segment in checks.segments for entry in segment.entries])
    status = {"live": False, "phase": "closed", "exact": True, "loss": 0.5, "samples": checks.ledger.totals()}
    seen = compose(Run(tmp_path, Config(), b""), status, history, 1.0, None, pointer)
    assert seen["succeeded"] is succeeded
    assert ("no gradient was applied since the run resumed" in seen["verdict"]["sentence"]) is not succeeded
