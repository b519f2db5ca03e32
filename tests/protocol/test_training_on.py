"""The only trainer dies while the run trains on for a number of versions."""

import pytest

from headrace.core.records import TrainOn
from tests.protocol.script import story

VERSIONS = 130


@pytest.mark.parametrize("checkpoint_every_s", [8.0, 0.5])  # the last is from before it began, or since
@pytest.mark.parametrize("deaths_after", [[60, 60], [VERSIONS]])  # sooner, a stager has a snapshot to give
def test_versions_that_were_undone_are_made_again(deaths_after, checkpoint_every_s):
    with story(homes=(0,), compute_s=0.03, checkpoint_every_s=checkpoint_every_s) as run:
        # A restore empties the reservoirs of what its checkpoint was not trained on (I13).
        run.until("a checkpoint has been trained on", lambda: run.committed > 0, 10)
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from)
        _, began = log_state.training_on_from
        for restores, versions in enumerate(deaths_after, len(run.restores)):
            goal = max(began, run.version * bool(restores)) + versions
            run.until("it is time", lambda goal=goal: run.version >= goal)
            run.restart("trainer-0")
            run.until("it has gone back", lambda before=restores: len(run.restores) > before, 30)
        ledger = run.close_and_audit().ledger
        assert sum(v.survives and v.loss is not None for v in ledger.versions()[began + 1 :]) == VERSIONS
