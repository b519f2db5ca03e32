"""A trainer takes longer to load a snapshot than the updates that follow it are kept (I11)."""

import pytest

from headrace.core.messages import Answer, Load
from tests.protocol.script import Run, story


def join_slowly(run: Run, load_s: float) -> str:
    joiner = run.add_trainer(1)
    run.until("it has started", lambda: run.loop(joiner))
    run.loop(joiner).load_s = load_s
    return joiner


@pytest.mark.parametrize("lost_after_s", [5.0, 1.0], ids=["it counts as active", "it counts as absent"])
def test_the_run_stands_still_for_one_load_and_says_so(lost_after_s):
    with story(homes=(0, 0), stagers=2, update_log_mb=1e-6, lost_after_s=lost_after_s) as run:
        joiner = join_slowly(run, 3.0)
        run.until("it contributes", lambda: joiner in run.contributors(run.version), within_s=24)
        waits = {each.message.status["waiting_for"] for each in run.seen(Answer)}
        assert any("a slow trainer on node-1" in (wait or "") for wait in waits)
        loads = len(run.seen(Load, to=joiner))
        run.train(20)
        assert len(run.seen(Load, to=joiner)) == loads and joiner in run.contributors(run.version)


def test_one_slow_load_holds_nobody_up():
    with story(homes=(0, 0), stagers=2, update_log_mb=1e-6) as run:
        joiner = join_slowly(run, 3.0)
        run.next(Load, to=joiner)
        run.loop(joiner).load_s = 0.0
        for _ in range(45):
            run.train(1, within_s=1.0)
        assert joiner in run.contributors(run.version)
