"""A stager comes back from a pause, into a round that has left it out (I11).

It must have that round's mean before the next version is decided, or else wait rounds more for a donor.
"""

from headrace.core.messages import Assignment, Plan, Slice, Update, WantSlices
from headrace.core.stored.records import Decision
from headrace.protocol.round.allreduce import AllReduce, Assigned, LinkRestored, Received
from headrace.protocol.round.attempt import MEAN, Send
from tests.protocol.machines import MODEL, grid
from tests.protocol.rig import filled
from tests.protocol.script import Run, story


def come_back_just_before_a_decision(run: Run) -> int:
    """Returns that version, which is on its way to etcd. The stager has the one before."""
    me = run.stager_id("stager-2")
    run.pause("stager-2")
    run.next(Assignment, lambda assignment: me in assignment.round.suspected)
    decision = run.catch_decision()
    run.resume("stager-2")
    run.next(
        Assignment,
        lambda assignment: assignment.round.plan and me in assignment.round.suspected,
        to="stager-2",
    )
    decision.release()
    return run.version + 1


def gets_update(run: Run, version: int, within_s: float) -> None:
    run.next(Update, lambda update: update.decision.version == version, to="trainer-2", within_s=within_s)


def test_it_is_sent_the_mean_of_that_round_once_it_answers_and_has_nothing_to_ask_for():
    with story(compute_s=0.5) as run:
        me = run.stager_id("stager-2")
        run.pause("stager-2")
        run.next(Assignment, lambda assignment: me in assignment.round.suspected)
        decision, version = run.catch_decision(), run.version + 1
        run.resume("stager-2")
        run.wait(0.15)
        run.hold(WantSlices)
        decision.release()
        gets_update(run, version, within_s=0.02)


def test_it_asks_at_once_though_it_has_only_just_heard_the_plan():
    with story(compute_s=0.5) as run:
        gets_update(run, come_back_just_before_a_decision(run), within_s=0.02)


def test_a_plan_that_it_has_only_just_heard_is_no_sign_that_the_mean_is_arriving():
    routes, left_out = grid(3, suspected=(3,)), AllReduce(3)
    for decision, plan in (Decision(0, restores=0), Plan(1, [0], [(1, 1)])), (Decision(1, attempt=1), None):
        assignment = filled(Assignment, decision=decision, plan=plan, patience_s=0.08)
        effects = left_out.step(Assigned(assignment, routes, 0), 10.0)
    assert any(isinstance(each, Send) and isinstance(each.message, WantSlices) for each in effects)


def test_it_asks_again_if_its_link_breaks_with_the_request_on_it():
    with story(compute_s=0.5) as run:
        version = come_back_just_before_a_decision(run)
        unasked = run.hold(
            Slice, to="stager-2"
        )  # if its answer beats the decision, it is sent the mean anyway
        lose_next(run, WantSlices, sender="stager-2")
        unasked.release()
        run.next(WantSlices, sender="stager-2", within_s=0.06)
        gets_update(run, version, within_s=0.01)


def test_it_is_answered_again_if_the_donors_link_breaks():
    routes, donor = grid(3, suspected=(3,)), AllReduce(1)
    donor.step(
        Assigned(filled(Assignment, decision=Decision(0, restores=0), plan=None, patience_s=0.08), routes, 0),
        0.0,
    )
    mean = Slice(0, MEAN, 0, 1, 0, 0, MODEL.elements, 8)
    donor.step(Received(2, mean, None, in_place=True), 0.0)
    answer = donor.step(Received(3, WantSlices(1, [], 0, 1)), 0.0)
    assert [(send.peer, send.message) for send in answer] == [(3, mean)]
    assert donor.step(LinkRestored(3), 0.1) == answer


def lose_next(run: Run, kind: type, **ends: str) -> None:
    """Breaks the links on which such messages are waiting. Both ends notice at once, whatever the seed."""
    hold = run.hold(kind, **ends)
    run.until("it is sent", lambda: hold.caught)
    run.wait(0.002)
    for end in list(run.site.network.stalled):
        end.frames.clear()
        end.snap(noticed_in_s=(0,))
    hold.release()
