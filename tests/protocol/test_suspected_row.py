"""A plan reaches a stager that the leader suspects, which has no part in it (I18). Seed 1 crashed here."""

import pytest

from headrace.core.messages import Assignment, Plan
from headrace.core.stored.records import Decision
from headrace.protocol.round.allreduce import AllReduce, Assigned
from tests.protocol.machines import grid
from tests.protocol.rig import filled


@pytest.mark.parametrize("whole_row", [False, True])
def test_it_reports_that_nobody_owes_it_a_slice(whole_row):
    me, mate = grid(4, width=2).present[1]
    routes, machine = grid(4, width=2, suspected=(me, mate)[: 1 + whole_row]), AllReduce(me)
    assignment = filled(Assignment, decision=Decision(0, restores=0), plan=Plan(1, [0], []), patience_s=0.08)
    machine.step(Assigned(assignment, routes, 1), 0.0)
    assert machine.waiting(1.0) == (0, [])
