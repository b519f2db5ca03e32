"""A passing fault that splits two replicas for 15 s makes every trainer raise, and restarting them does not help.

Promised: new versions come again once a quorum is back, with no step by hand beyond restarting processes.
Happens: one of two replicas steps wrongly for 20 s, and is then sound. Both are told that the optimizer is not
reproducible, and are refused at each restart for a minute, which is meant to outlast any launcher's patience.
Cause: protocol/checkpoint_schedule.py tells a burst of accidents from a step that is not reproducible only by time
(MOST_SPLITS, LONGEST_BURST_S), and then refuses for REFUSE_S.
"""

import _tools as tools
import pytest

from tests.simulator.test_splits import restore_times, run_with_a_wrong_step

FAULT_S, PATIENCE_S = 20, 20


def judge(_):
    with pytest.MonkeyPatch.context() as patches, run_with_a_wrong_step(2, patches) as (site, errors, wrong):
        site.world.run(FAULT_S)
        if not restore_times(site):
            raise tools.CannotTell("the replicas never split")
        wrong.clear()
        errors.clear()
        before = len(site.truth.updates)
        site.world.run(PATIENCE_S)
        made = len(site.truth.updates) - before
    return (
        not made,
        f"in {PATIENCE_S} s after the fault, {made} versions were made and {len(errors)} starts refused",
    )


tools.main(judge)
