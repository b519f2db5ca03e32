"""A leader is replaced without knowing it (I1, I8, I14)."""

import pytest

from headrace.core.messages import Assignment, Heartbeat
from headrace.protocol.round.round import PlanFailed
from tests.protocol.machines import OneRound
from tests.protocol.rig import computing, sealed
from tests.protocol.script import KEEPERS, story


@pytest.mark.parametrize("fate", ["release", "time_out"])
def test_the_version_that_it_had_proposed_is_never_announced(fate):
    with story() as run:
        old, decision = run.leader, run.catch_decision()
        run.hold(Heartbeat, to=old)  # or it would hear of its successor
        run.pause(old)
        run.train(1)
        assert run.pointer.decision != decision.pointer.decision

        run.resume(old)
        getattr(decision, fate)()
        run.train(3)


def test_stagers_that_hear_both_leaders_follow_the_new_one():
    with story() as run:
        old = run.leader
        run.cut(old, list(KEEPERS))
        run.next(Assignment, lambda assignment: run.leader != old and assignment.term == run.pointer.term)
        run.next(Assignment, sender=old)
        run.train(3)


def test_its_successors_plans_have_other_numbers():
    """Or a row sum that was made under the old plan would be added into the new one's mean."""
    old, new = OneRound(3, term=1), OneRound(3, term=2)
    old.at(0.0, *map(computing, (1, 2, 3)))
    new.at(0.5, *map(sealed, (1, 2)))
    assert new.machine.planned.attempt > old.machine.planned.attempt


def test_a_leader_proposes_once_whatever_it_hears_while_etcd_is_silent():
    leader = OneRound(3)
    leader.at(0.0, *map(sealed, (1, 2, 3)))
    assert leader.at(0.1, leader.holding(1), leader.holding(2)) == ("DECIDING", [1, 2, 3])
    leader.machine.step(PlanFailed(), 0.2)
    leader.members.remove(3)
    assert leader.at(0.3) == ("DECIDING", [1, 2, 3]) and len(leader.proposed) == 1
