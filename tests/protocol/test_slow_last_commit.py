"""A run is stopped at once, and its last checkpoint is slow to be stored (I16)."""

from headrace.core.messages import Stored
from headrace.core.stored.records import Phase
from tests.protocol.script import story


def test_nothing_more_is_decided_and_the_run_closes_only_after_the_commit():
    with story(compute_s=0.03) as run:
        stored = run.hold(Stored, lambda answer: answer.file.kind == "checkpoint")
        run.stop(drain=False)
        run.until("the last checkpoint is on its way", lambda: stored.caught)
        last = run.version
        run.wait(1.0)
        assert (run.version, run.pointer.phase) == (last, Phase.DRAINING)

        stored.release()
        run.close_and_audit()
        assert run.committed == run.version == last
