"""A stager has all of the decided attempt's mean, but a bit of it is not what the others have (I2)."""

from headrace.core.messages import Assignment, Plan, Slice
from headrace.core.stored.records import Decision
from headrace.protocol.effects import Deliver
from headrace.protocol.round.allreduce import AllReduce, Assigned, Received
from headrace.protocol.round.attempt import MEAN
from tests.protocol.machines import grid
from tests.protocol.rig import filled

ATTEMPT, ROUTES = 5, grid(3)


def assigned(decision: Decision, plan: Plan | None = None) -> Assigned:
    return Assigned(filled(Assignment, decision=decision, plan=plan, patience_s=0.08), ROUTES, 0)


def stager_with_a_mean(me: int, checksum: int) -> AllReduce:
    machine = AllReduce(me)
    machine.step(assigned(Decision(0, restores=0), Plan(ATTEMPT, [0], [(1, 11)])), 0.0)
    machine.step(Received(1, Slice(checksum, MEAN, 0, ATTEMPT, 0, 0, 100), "mean", in_place=True), 0.1)
    return machine


def test_only_a_mean_with_the_decided_digest_reaches_the_trainers():
    right, wrong = stager_with_a_mean(2, checksum=1234), stager_with_a_mean(3, checksum=1235)
    _, digest, _ = right.holding()
    decision = Decision(1, attempt=ATTEMPT, update=digest)

    assert Deliver(decision) in right.step(assigned(decision), 0.2)
    assert Deliver(decision) not in wrong.step(assigned(decision), 0.2)
