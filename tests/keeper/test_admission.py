"""What a leader tells the feeders."""

from unittest.mock import MagicMock

import pytest

from headrace.core.layout import Layout
from headrace.core.settings.config import Config
from headrace.core.stored.records import Phase, PhaseChange
from headrace.keeper.flow.admission import Admission
from headrace.protocol.log.log_state import LogState


@pytest.mark.parametrize(("time_of_day", "open_s"), [(1090.0, 90.0), (900.0, 0.0)])
def test_a_new_leader_counts_from_the_resume_and_not_from_its_election(time_of_day, open_s):
    """A feeder throws away the ring and the ending of a rank that closed earlier (bug 2051)."""
    host, writer, state = MagicMock(now=lambda: 5.0, wall=lambda: time_of_day), MagicMock(), LogState()
    for phase, at in (Phase.CLOSED, 500.0), (Phase.RUNNING, 1000.0), (Phase.DRAINING, 1050.0):
        state.enter(PhaseChange(phase, at))
    writer.commit_log.log_state = state
    admission = Admission(host, writer, MagicMock(layout=Layout()), Config(), host.now, host.now)
    admission.children = MagicMock()
    admission.broadcast()
    assert admission.children.broadcast.call_args.args[0].open_s == open_s
