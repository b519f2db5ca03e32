"""Each machine's part when a script brings weights of its own, played on that machine (I1, I12, I18, I20)."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from headrace.core.layout import Layout
from headrace.core.messages import Assignment, Attach, Snapshot
from headrace.core.messages.assignment import RunWeights
from headrace.core.settings.memory_budget import Budget
from headrace.core.stored.records import (
    CommitPointer,
    Decision,
    FileRef,
    FirstWeights,
    Retraining,
    RetrainRequest,
)
from headrace.protocol.log.log_state import LogState
from headrace.protocol.recovery.offers import Offers
from headrace.protocol.replica.first_weights import OLD_NEWS_S, OTHER_WEIGHTS, Choice, Newcomer
from headrace.protocol.replica.remote_replica import RemoteReplica
from headrace.protocol.replica.session_events import RunFacts, SnapshotAtHand
from headrace.protocol.replica.speed import Speed
from tests.protocol.machines import MODEL
from tests.protocol.rig import STATE, Leader, filled, sealed, status


def run_with(decision: Decision, weights: RunWeights) -> RunFacts:
    restore = (0, 0) if decision.restores is None else (decision.version, decision.restores)
    assignment = filled(Assignment, decision=decision, state=STATE, weights=weights, restore=restore)
    return RunFacts(1, 5.0, Budget(0, 0, 0, 2, 2, ""), assignment, MODEL, decision.version)


def new_trainer(weights: FirstWeights) -> Attach:
    return Attach(9, "trainer", MODEL, -1, weights.digest, 0, weights=weights)


@pytest.mark.parametrize("other", ["holds the run's", "is unheard", "has no trainer"])
def test_a_replacement_is_taken_only_if_no_other_node_can_have_the_runs_weights(other):
    layout = Layout(model=MODEL)
    commit_log = SimpleNamespace(
        pointer=CommitPointer(decision=Decision(5)),
        log_state=LogState(layout=layout),
        is_starting_afresh=False,
    )
    offers = Offers(commit_log, SimpleNamespace(layout=layout))
    offer = status(1, active=0, model=MODEL, weights=FirstWeights(11, replacement=1))
    heard = [offer] if other == "is unheard" else [offer, status(2, active=int(other == "holds the run's"))]
    offers.survey(heard, is_everybody_heard=len(heard) == 2)
    assert offers.offering_weights(heard, is_saved=True) == ([offer] if other == "has no trainer" else [])


def test_a_trainer_that_may_mean_to_join_or_to_correct_is_refused_once_the_news_is_sure():
    run = run_with(Decision(0, restores=0), RunWeights(FirstWeights(STATE), is_held=False))
    newcomer = Newcomer(new_trainer(FirstWeights(11)), 0.0)
    assert newcomer.review(run, 0.0) == "" and newcomer.waits(run)
    assert newcomer.review(run, OLD_NEWS_S) == OTHER_WEIGHTS


CHOSEN = {
    "a file": FirstWeights(STATE, request=RetrainRequest(1, "file")),
    "a checkpoint": FirstWeights(STATE, request=RetrainRequest(1, 0)),
    "scratch": FirstWeights(STATE, request=RetrainRequest(1, "scratch")),
    "replace_weights": FirstWeights(STATE, replacement=1),
}


@pytest.mark.parametrize("first", CHOSEN.values(), ids=CHOSEN)
@pytest.mark.parametrize("has_closed", [False, True])
@pytest.mark.parametrize("model", [{}, {"fingerprint": 77}, {"fingerprint": 77, "structure": 78}], ids=str)
def test_weights_that_the_user_chose_stand_though_no_update_has_followed(first, has_closed, model):
    run = run_with(Decision(1, restores=1), RunWeights(first, has_closed, is_held=False))
    for more, choice in enumerate([Choice.LOAD, Choice.OFFER]):
        attach = new_trainer(FirstWeights(11, replacement=first.replacement + more))
        assert Newcomer(replace(attach, model=replace(MODEL, **model)), 0.0).choice(run) is choice


@pytest.mark.parametrize(
    ("landed", "is_replaced", "is_called_off"), [(0, False, True), (5, False, False), (6, True, False)]
)
def test_a_retrains_trainer_stays_only_if_its_own_request_has_landed_or_may_yet(
    landed, is_replaced, is_called_off
):
    layout = Layout(model=MODEL)
    commit_log = SimpleNamespace(
        pointer=CommitPointer(), log_state=LogState(layout=layout, called_off=(5,)), is_starting_afresh=False
    )
    offers = Offers(commit_log, SimpleNamespace(layout=layout))
    retraining = Retraining(RetrainRequest(1, "file", landed), 8) if landed else Retraining()
    run = run_with(Decision(8), replace(offers.weights, retraining=retraining))
    newcomer = Newcomer(new_trainer(FirstWeights(11, request=RetrainRequest(1, "file", 5))), 0.0)
    assert (newcomer.is_replaced(run, -1), newcomer.is_called_off(run)) == (is_replaced, is_called_off)


def test_a_retrains_trainer_is_sent_no_snapshot_from_before_the_retrain():
    request = RetrainRequest(1)
    run = run_with(Decision(8, restores=8, replaces=True), RunWeights(retraining=Retraining(request, 8)))
    replica = RemoteReplica(new_trainer(FirstWeights(11, request=request)), Speed())
    before, after = (
        SnapshotAtHand(Snapshot(FileRef("checkpoint", version, 1, 4), version, STATE), "bytes", 0, 4)
        for version in (7, 8)
    )
    assert replica.load(before, run) is None
    assert replica.load(after, run).version == 8


def test_no_round_is_planned_while_first_weights_are_on_their_way_into_the_pointer():
    leader = Leader(2)
    leader.commit_log.is_starting_afresh = True
    assert leader.at(0.0, sealed(1), sealed(2))[1] is None
    assert leader.at(5.0)[1] is None
    leader.commit_log.is_starting_afresh = False
    assert leader.at(5.0) == ("SUMMING", [1, 2])


@pytest.mark.parametrize(("version", "main", "is_told"), [(8, 9, True), (8, 3, False), (7, 9, False)])
def test_a_main_trainer_that_catches_up_by_a_snapshot_is_told_that_it_still_is(version, main, is_told):
    run = run_with(decision := Decision(8, main=main), RunWeights())
    at_hand = SnapshotAtHand(Snapshot(FileRef("checkpoint", version, 1, 4), version, STATE), "bytes", 0, 4)
    load = RemoteReplica(new_trainer(FirstWeights(11)), Speed()).load(at_hand, run)
    assert load.decision == (decision if is_told else None)
