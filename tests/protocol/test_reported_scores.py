"""A follower's score counts once, is durable when it is confirmed, and finds its checkpoint still there."""

import math

import pytest
from msgspec import msgpack

from headrace.core.host import Receiver
from headrace.core.messages import Answer, ReportScores, WantDonor
from headrace.core.monitoring.measures import bounded
from headrace.core.settings.config import TrainingSettings
from headrace.core.stored.checkpoints import best_first, choose
from headrace.core.stored.records import CommitPointer, Decision, Evaluated, MeanScore, Version
from headrace.protocol.log.checkpoint_history import HOLD_S, MOST_KEPT, CheckpointHistory
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import Append
from headrace.protocol.log.log_state import LogState
from headrace.protocol.log.swap import POINTER_KEY
from tests.protocol.script import story
from tests.protocol.test_checkpoint_history import commit_of, new_history


class Asker(Receiver):
    def __init__(self, run, message):
        self.reply = None
        run.site.client._process.dial(f"{run.leader}:7400", self).send(message)

    def on_message(self, link, message, payload):
        self.reply = message


def ask(run, message):
    asker = Asker(run, message)
    run.until("it is answered", lambda: asker.reply)
    assert isinstance(asker.reply, Answer)


def change_leader(run):
    leader = run.leader
    run.kill(leader)
    run.until("another leads", lambda: run.leader != leader, 10)
    run.start(leader)
    run.train(2, 20)


def test_a_confirmed_score_outlives_its_leader_and_one_that_is_sent_again_counts_once():
    with story(homes=(0,)) as run:
        first, second = (ReportScores(0, (("error", value, 1),), int(value)) for value in (1.0, 3.0))
        ask(run, first)
        change_leader(run)
        assert run.pointer.history[0].scores == {"error": MeanScore(0, 1.0, 1)}
        for report in first, second, second:
            ask(run, report)
        assert run.pointer.history[0].scores == {"error": MeanScore(0, 2.0, 2)}


def test_the_checkpoint_that_a_follower_is_given_stays_through_a_change_of_leader():
    with story(homes=(0,), checkpoint_every_s=0.3, waits={"checkpoint_history_mb": 0}) as run:
        run.until("one is trained", lambda: run.committed > 0)
        taken = run.pointer.history[-1]
        ask(run, WantDonor("weights", scorer=1, scoring=(taken.version,)))
        run.train(10)
        change_leader(run)
        run.train(10)
        assert run.pointer.history[0].commit == taken.commit
        assert all(disk.holds(taken.commit.file) for disk in run.site.platters)


def versions(history):
    return [each.version for each in history.kept()]


@pytest.mark.parametrize("ending", ["it moves on", "it dies"])
def test_one_that_is_being_scored_takes_the_room_of_no_other_and_goes_afterwards(ending):
    history = new_history(checkpoint_history_mb=1)
    history.hold_for_scorer(7, (300,), 0.0)
    for version in range(100, 1000, 100):
        history.add(commit_of(version), 0)
        history.note_score(Evaluated(version, 8, abs(version - 500)))
    assert versions(history) == [300, 500, 900]
    history.hold_for_scorer(7, (1000,), 1.0) if ending == "it moves on" else history.note_rooms({}, HOLD_S)
    history.add(commit_of(1000), 0)
    assert versions(history) == [500, 1000]


def test_a_crowd_of_followers_neither_lengthens_the_list_nor_costs_the_best():
    history = new_history()
    for version in range(100, 5000, 100):
        history.hold_for_scorer(version, (version,) * (version != 500), 0.0)
        history.add(commit_of(version), 0)
        history.note_score(Evaluated(version, 8, abs(version - 500)))
    assert len(versions(history)) == MOST_KEPT and 500 in versions(history)


@pytest.mark.parametrize("value", [math.inf, -math.inf, math.nan])
@pytest.mark.parametrize("best_by", ["error", "-error"])
def test_a_checkpoint_that_blew_up_on_one_case_is_never_the_best(best_by, value):
    history = new_history(best_by=best_by)
    for version, errors in (100, [2.0]), (200, [1.0, value, 3.0]):
        history.add(commit_of(version), 0)
        for error in errors:
            history.note_named_score("error", MeanScore(version, bounded(error), 1))
    pointer = CommitPointer.from_json(CommitPointer(history=history.kept()).to_json())
    assert [each.version for each in best_first(pointer.history)] == [100]


def test_a_held_out_loss_that_blew_up_for_one_trainer_ranks_last_under_the_next_leader_too():
    history = new_history()
    for version, losses in (100, [2.0]), (200, [math.inf, 1.0]):
        history.add(commit_of(version), 0)
        for loss in losses:
            history.note_score(Evaluated(version, 8, loss))
    history = CheckpointHistory(CommitPointer(history=history.kept()), 0, [], TrainingSettings())
    assert [(each.version, each.score.loss) for each in best_first(history.kept())] == [(100, 2), (200, 1)]


def test_a_checkpoint_that_a_follower_skipped_does_not_take_the_next_ones_score():
    history = new_history()
    for version in 100, 105:
        history.add(commit_of(version), 0)
    history.note_named_score("error", MeanScore(105, 1.0, 1), is_followers=True)
    assert [bool(each.scores) for each in history.kept()] == [False, True]


def test_a_reader_goes_by_its_own_best_by():
    history = new_history()
    for version in 100, 200:
        history.add(commit_of(version), 0)
        history.note_score(Evaluated(version, 8, 1 / version))
        history.note_named_score("size", MeanScore(version, version, 1))
    pointer = CommitPointer(commit=commit_of(200), history=history.kept())
    assert [choose(pointer, "best", by).version for by in ("", "size", "-size")] == [200, 100, 200]


@pytest.mark.parametrize(("version", "loss"), [(100, 95.5), (97, 92.5), (70, None)])
def test_a_checkpoint_has_the_mean_loss_of_ten_versions_whoever_led_them(version, loss):
    before = LogState()
    for each in range(1, 99):
        before.enter(Version(Decision(each, loss=float(each)), [], 0.0))
    log = CommitLog(
        (1, {POINTER_KEY: msgpack.encode(CommitPointer()), **before.pack()}), TrainingSettings(), 0
    )
    for each in 99, 100:
        log.step(Append(Version(Decision(each, loss=float(each)), [], 0.0)), 0, 0)
    log.step(Append(commit_of(version)), 0, 0)
    assert log.history.kept()[-1].loss == loss
