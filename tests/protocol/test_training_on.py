"""The only trainer dies while the run trains on for a number of versions, or just before (I13, I16)."""

import pytest

from headrace.core.messages import GroupReport, Leave
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase, TrainOn
from headrace.protocol.log.log_state import FinalAttendance
from headrace.watch.overview import compose
from tests.protocol.script import KEEPERS, story

pytestmark = pytest.mark.long

VERSIONS = 130


@pytest.mark.parametrize("checkpoint_every_s", [8.0, 0.5])  # the last is from before it began, or since
@pytest.mark.parametrize("deaths_after", [[60, 60], [VERSIONS]])  # sooner, a stager has a snapshot to give
def test_versions_that_were_undone_are_made_again(deaths_after, checkpoint_every_s):
    with story(homes=(0,), compute_s=0.03, checkpoint_every_s=checkpoint_every_s, replays=False) as run:
        # A restore empties the reservoirs of what its checkpoint was not trained on (I13).
        run.until("a checkpoint has been trained on", lambda: run.committed > 0, 10)
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from)
        _, began = log_state.training_on_from
        for restores, versions in enumerate(deaths_after, len(run.restores)):
            goal = max(began, run.version * bool(restores)) + versions
            run.until("it is time", lambda goal=goal: run.version >= goal)
            run.restart("trainer-0")
            run.until("it has gone back", lambda before=restores: len(run.restores) > before, 30)
        ledger = run.close_and_audit().ledger
        assert sum(v.survives and v.loss is not None for v in ledger.versions()[began + 1 :]) == VERSIONS


@pytest.mark.parametrize(
    ("dies", "succeeded"),
    [("before the drain", False), ("while it trains on", False), ("long before", True), ("never", True)],
)
def test_a_restore_that_leaves_nothing_to_train_on_fails_the_run(tmp_path, dies, succeeded):
    def restore():
        before = len(run.restores)
        run.restart("trainer-0")
        run.until("it has gone back", lambda: len(run.restores) > before, 30)

    with story(homes=(0,), compute_s=0.03, checkpoint_every_s=8.0) as run:
        run.until("a checkpoint has been trained on", lambda: run.committed > 0, 10)
        run.restart("stager-0")  # so that the reservoir has only samples that the checkpoint lacks
        run.train(80, 15)
        if dies == "long before":
            restore()
            run.train(10)
        if dies == "before the drain":
            run.pause("rank-0")  # or fresh samples would fill the reservoir again
            run.restart("stager-0")
            restore()
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))
        if dies == "while it trains on":
            run.train(20)
            # Fresh samples would fill the reservoir again.
            run.next(GroupReport, lambda report: not any(status.samples.unseen for status in report.statuses))
            restore()
        run.until("it has closed", lambda: run.pointer.attendance, 30)
        run.resume("rank-0")
        checks, pointer = run.close_and_audit(), run.pointer
    history = MetricsHistory.recall([entry for segment in checks.segments for entry in segment.entries])
    status = {"live": False, "phase": "closed", "exact": True, "loss": 0.5, "samples": checks.ledger.totals()}
    seen = compose(Run(tmp_path, Config(), b""), status, history, 1.0, None, pointer)
    assert seen["succeeded"] is succeeded
    assert (seen["verdict"]["code"] == "training_on_cut") is not succeeded


def test_a_second_restore_to_the_same_checkpoint_keeps_what_that_holds():
    with story(homes=(0,), compute_s=0.03, checkpoint_every_s=8.0, replays=False) as run:
        run.until("a checkpoint has been trained on", lambda: run.committed > 0, 10)
        run.train(100)
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=2 * VERSIONS))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from)
        _, began = log_state.training_on_from
        run.until("some of that is committed", lambda: run.committed > began, 10)
        checkpoint = run.committed
        for restores in range(2):
            run.train(60)
            run.restart("trainer-0")
            run.until("it has gone back", lambda before=restores: len(run.restores) > before, 30)
        assert run.committed == checkpoint
        versions = run.close_and_audit().ledger.versions()[began + 1 :]
        assert sum(v.survives and v.loss is not None for v in versions) == 2 * VERSIONS


def test_training_on_that_was_cut_is_still_cut_after_a_resume_with_no_new_samples():
    with story(homes=(0,), compute_s=0.03, checkpoint_every_s=8.0) as run:
        run.until("a checkpoint has been trained on", lambda: run.committed > 0, 10)
        run.train(20)
        run.site.posts["rank-0"].program.finishing = True
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))
        run.train(20)
        run.restart("stager-0", "trainer-0")
        for resumes in (True, False):
            run.until(
                "it has closed", lambda: run.pointer.attendance and run.pointer.phase is Phase.CLOSED, 40
            )
            assert FinalAttendance.unpack(run.pointer.attendance).is_training_on_cut
            if resumes:
                run.wait(2)
                run.site.resume()
                run.kill("rank-0")
                run.until("it is open again", lambda: run.pointer.phase is Phase.RUNNING, 20)
                run.site.resuming = False
                run.wait(1)
                run.stop(deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))


def test_training_on_that_is_given_up_for_want_of_trainers_and_then_undone_is_cut():
    with story(homes=(0,), compute_s=0.03, checkpoint_every_s=8.0, waits={"wait_for_node_s": 20}) as run:
        run.until("a checkpoint has been trained on", lambda: run.committed > 0, 10)
        run.stop(patience_s=None, deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))
        run.train(20)
        run.kill("stager-0", "trainer-0")
        run.until("it has closed", lambda: run.pointer.attendance, 120)
        assert run.restores and FinalAttendance.unpack(run.pointer.attendance).is_training_on_cut


@pytest.mark.parametrize("new_samples", ["none", "undone", "saved"])
def test_training_on_that_was_cut_is_owed_until_a_new_sample_is_saved(new_samples):
    def closes_as_cut():
        run.until("it has closed", lambda: run.pointer.attendance and run.pointer.phase is Phase.CLOSED, 40)
        return FinalAttendance.unpack(run.pointer.attendance).is_training_on_cut

    def resume(simulates):
        run.wait(2)
        run.site.resume()
        if not simulates:
            run.kill("rank-0")
        run.until("it is open again", lambda: run.pointer.phase is Phase.RUNNING, 20)
        run.site.resuming = False
        run.wait(1)

    with story(homes=(0,), compute_s=0.03, checkpoint_every_s=8.0) as run:
        run.until("a checkpoint has been trained on", lambda: run.committed > 0, 10)
        run.train(20)
        run.site.posts["rank-0"].program.finishing = True
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))
        run.train(20)
        run.restart("stager-0", "trainer-0")
        assert closes_as_cut()
        resume(simulates=new_samples != "none")  # this one is stopped before it can train on
        if new_samples != "none":
            run.train(10)
        if new_samples == "undone":
            run.kill("rank-0", "feeder-0")
            run.restart("stager-0", "trainer-0")
        run.stop(deadline_s=0.0, keeps_training=new_samples == "saved")
        assert not closes_as_cut()
        resume(simulates=False)
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=VERSIONS))
        assert closes_as_cut() is (new_samples != "saved")


@pytest.mark.parametrize(
    ("fault", "for_s", "is_whole", "is_cut"),
    [
        ("cut", 45, True, False),
        ("cut", 100, False, True),
        ("kill", 45, False, True),
        ("leave", 45, False, False),
    ],
)
def test_training_on_outlasts_an_outage_or_is_cut_unless_its_trainers_left(fault, for_s, is_whole, is_cut):
    with story(homes=(0, 1), checkpoint_every_s=1.0, lost_after_s=120.0) as run:
        run.train(20)
        run.site.posts["rank-0"].program.finishing = True
        run.stop(patience_s=None, train_on=TrainOn(versions=VERSIONS))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from, 20)
        began = run.version
        run.train(30)
        for n in 0, 1:
            if fault == "cut":
                run.cut(f"node-{n}", list(KEEPERS))
            else:
                getattr(run, fault)(f"trainer-{n}")
        run.wait(10)
        if fault == "leave":
            run.restart(run.leader)
        run.wait(for_s - 10)
        run.site.network.cuts.clear()
        run.site.network.retry(within_s=0.0)
        if fault == "kill":
            run.start("trainer-0", "trainer-1")
        run.until("it has closed", lambda: run.pointer.attendance, 60)
        assert (run.version >= began + VERSIONS) is is_whole
        assert FinalAttendance.unpack(run.pointer.attendance).is_training_on_cut is is_cut


@pytest.mark.parametrize("patience_s", [10.0, 30.0, 45.0])
def test_training_on_that_a_stop_asks_for_and_that_never_begins_is_cut(patience_s):
    with story(homes=(0,), checkpoint_every_s=0.5) as run:
        run.kill("trainer-0")
        run.stop(patience_s=patience_s, deadline_s=patience_s, train_on=TrainOn(versions=VERSIONS))
        run.until("it has closed", lambda: run.pointer.attendance, 90)
        assert FinalAttendance.unpack(run.pointer.attendance).is_training_on_cut


def test_a_neighbour_that_lags_between_its_steps_still_counts_in_training_on():
    with story(homes=(0, 0), update_log_mb=1.0) as run:
        run.site.posts["rank-0"].program.finishing = True
        run.stop(patience_s=None, train_on=TrainOn(seconds=600))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from, 20)
        run.train(5)
        (session,) = (
            each
            for each in run.site.posts["stager-0"].program.trainers.sessions.values()
            if each.name == "trainer-1"
        )
        run.until("it has a batch", lambda: session.supply.batches)
        run.pause("trainer-1")
        run.train(6)
        assert session.supply.batches and not any(each.revoked for each in session.supply.batches.values())


def test_a_validation_that_is_shorter_than_lost_after_s_does_not_end_training_on():
    with story(homes=(0,), lost_after_s=60.0) as run:
        run.site.posts["rank-0"].program.finishing = True
        run.stop(patience_s=None, train_on=TrainOn(versions=VERSIONS))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from, 20)
        run.keep_busy("trainer-0", 40)
        run.train(10, within_s=45)


def closes_as_cut(run, within_s=150):
    run.until("it has closed", lambda: run.pointer.attendance, within_s)
    return FinalAttendance.unpack(run.pointer.attendance).is_training_on_cut


def begin_training_on(run):
    run.train(20)
    run.site.posts["rank-0"].program.finishing = True
    run.stop(patience_s=None)
    log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
    run.until("it trains on", lambda: log_state.training_on_from, 20)
    return run.version


@pytest.mark.parametrize("length", [{"train_on_versions": 1000}, {"train_on_s": 60}], ids=str)
def test_training_on_that_the_settings_ask_for_and_that_never_begins_is_cut(length):
    settings = {"wait_for_trainer_s": 10, "max_replays": 1} | length
    with story(homes=(0,), checkpoint_every_s=0.5, put_samples=4, waits=settings) as run:
        run.pause("rank-0")  # until all is committed, so that nothing has to be undone
        run.wait(15)
        run.pause("trainer-0")
        run.resume("rank-0")
        run.wait(1)
        run.stop(patience_s=None)
        assert closes_as_cut(run)


@pytest.mark.parametrize("dead", [["trainer-0"], ["stager-0", "trainer-0"]], ids=str)
def test_time_does_not_make_up_for_trainers_that_died(dead):
    with story(homes=(0,), checkpoint_every_s=1.0, waits={"train_on_s": 10, "wait_for_node_s": 20}) as run:
        begin_training_on(run)
        run.wait(3)
        run.kill(*dead)
        assert closes_as_cut(run)


@pytest.mark.parametrize("fault", ["none", "trainer dies", "node is cut off", "keepers are down"])
def test_only_time_in_which_versions_were_made_counts(fault):
    with story(homes=(0,), checkpoint_every_s=1.0, lost_after_s=60.0, waits={"train_on_s": 10}) as run:
        began = begin_training_on(run)
        run.wait(3)
        pace = (run.version - began) / 3
        down = {"trainer dies": ["trainer-0"], "keepers are down": KEEPERS}.get(fault, [])
        run.kill(*down)
        if fault == "node is cut off":
            run.cut("node-0", list(KEEPERS))
        run.wait(15 * (fault != "none"))
        run.site.network.cuts.clear()
        run.site.network.retry(within_s=0.0)
        run.start(*down)
        assert not closes_as_cut(run)
        versions = run.close_and_audit().ledger.versions()[began + 1 :]
        made = sum(each.survives and each.loss is not None for each in versions)
        assert made / pace == pytest.approx(10, rel=0.2)


@pytest.mark.parametrize("is_committed", [False, True])
def test_a_choice_to_leave_outlives_every_process_that_heard_of_it(is_committed):
    with story(homes=(0,), checkpoint_every_s=0.5, waits={"train_on_versions": 10**6}) as run:
        begin_training_on(run)
        run.train(10)
        if is_committed:  # so that it has no commit to wait for
            run.withhold_batches("trainer-0")
            run.wait(3)
            assert run.pointer.is_saved
            run.loop("trainer-0")._leave()  # in the midst of its wait for a batch
        run.leave("trainer-0")
        run.until("it has gone", lambda: not run.site.posts["trainer-0"].process.alive)
        run.restart("stager-0", *KEEPERS)
        assert not closes_as_cut(run)


@pytest.mark.parametrize(("then", "is_cut"), [("nothing", False), ("a stop asks for more", True)])
def test_a_script_may_end_its_loop_before_the_stream_ends(then, is_cut):
    with story(homes=(0,), waits={"train_on_s": 60}) as run:
        run.leave("trainer-0")
        run.until("it has gone", lambda: not run.site.posts["trainer-0"].process.alive)
        run.site.posts["rank-0"].program.finishing = True
        run.stop(train_on=TrainOn(versions=VERSIONS) if is_cut else None)
        assert closes_as_cut(run) is is_cut


def test_a_trainer_that_an_error_makes_leave_has_not_chosen_to():
    with story(homes=(0,), waits={"train_on_versions": 10**6}) as run:
        begin_training_on(run)
        run.train(10)
        run.loop("trainer-0").driver.machine.departure.has_failed = True
        run.leave("trainer-0")
        assert run.next(Leave).message.has_failed and closes_as_cut(run)
