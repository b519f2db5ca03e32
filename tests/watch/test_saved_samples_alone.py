"""The verdict on a run that has used only saved samples, which no running total counts."""

import pytest

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.core.stored.records import Commit, CommitPointer, FileRef, Phase
from headrace.ledger import reading
from headrace.protocol.log.log_state import LogState
from headrace.watch.overview import compose


def closed_with(has_updates):
    commit = Commit(FileRef("checkpoint", 9, 1, 1), 1, 0.0, untrained=False, has_updates=has_updates)
    return CommitPointer(phase=Phase.CLOSED, commit=commit)


@pytest.mark.parametrize("has_updates", [True, False])
def test_the_last_commit_says_whether_anything_was_trained_on(tmp_path, has_updates):
    status = LogState(counts={"carried": 64}).figures() | {"phase": "closed", "live": False, "loss": None}
    seen = compose(
        Run(tmp_path, Config(), b""), status, MetricsHistory(), 1.0, None, closed_with(has_updates)
    )
    assert seen["succeeded"] is has_updates


@pytest.mark.parametrize(("has_updates", "is_read_whole"), [(None, True), (True, False), (False, False)])
def test_a_large_ledger_is_read_whole_if_an_older_commit_does_not_say(has_updates, is_read_whole):
    assert (
        reading._hides_its_training(closed_with(has_updates), LogState(counts={"carried": 64}))
        is is_read_whole
    )
