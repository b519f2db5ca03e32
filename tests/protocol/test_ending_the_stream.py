"""A launcher ends the stream while its only trainer is starting again."""

import pytest

from headrace.core.stored.records import Phase
from tests.protocol.script import story


@pytest.mark.parametrize(("patience_s", "waits"), [(None, True), (2.0, False)])
def test_a_stop_with_no_patience_named_waits_for_a_trainer_as_the_last_ranks_end_would(patience_s, waits):
    with story(homes=(0,), compute_s=0.03) as run:
        run.kill("trainer-0")
        run.wait(1.0)
        run.stop(patience_s=patience_s)
        run.wait(40.0)
        assert run.pointer.phase is (Phase.DRAINING if waits else Phase.CLOSED)
        if waits:
            before = run.version
            run.start("trainer-0")
            run.close_and_audit()
            assert run.committed > before
