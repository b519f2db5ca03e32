"""The run's past outlives closes and lost stagers. Where it does not, the status says what is gone."""

from contextlib import contextmanager
from random import Random
from statistics import fmean

import pytest

from headrace.core.messages import Answer, Assignment, PastBlock
from headrace.core.stored.records import Phase, TrainOn
from headrace.stager.past.sharing import PAUSES_S
from tests.protocol.script import KEEPERS, story
from tests.simulator.saved import DAMAGES

pytestmark = pytest.mark.long

STAGERS, TRAINERS = ("stager-0", "stager-1"), ("trainer-0", "trainer-1")
HOLDING_OUT = {"held_out_share": 0.3, "evaluate_every": 2}


@contextmanager
def a_job(**more):
    with story(homes=(0, 1), waits=HOLDING_OUT, put_samples=12, lost_after_s=1.0, **more) as run:
        run.train(25)
        yield run


def status(run):
    run.wait(1.5)
    return run.next(Answer).message.status


def requeue(run, meanwhile=lambda folder: None):
    """Returns what had been put by the close."""
    run.close_and_audit()
    run.wait(1.0)
    earlier = set(run.site.truth.puts)
    meanwhile(run.site.saved.folder())
    run.site.resume()
    run.train(25, within_s=20)
    run.site.resuming = False
    return earlier


def shares_from(run, earlier):
    """Of the last replays, and of the last evaluations."""
    truth = run.site.truth
    replays = [part for _, _, parts in truth.applied[-20:] for part in parts if not part.fresh]
    scored = [part for evaluation in truth.evaluations[-10:] for part in evaluation.parts]
    return [share_from(parts, earlier) for parts in (replays, scored)]


def share_from(parts, earlier):
    return fmean([part.span.put in earlier for part in parts], [len(part.span) for part in parts])


def jobs_saved(run):
    return sorted(name.job for name in run.site.saved.folder().files)


def test_the_next_job_replays_and_evaluates_the_last_and_its_save_replaces_that_one():
    with a_job() as run:
        assert shares_from(run, requeue(run)) == pytest.approx([0.6, 0.6], abs=0.25)
        seen = status(run)
        assert (seen["forgotten"], seen["carry_over_errors"]) == ({}, [])
        assert seen["held_out_steps"] and not seen["held_out_missing"] and jobs_saved(run) == [0, 0]
        requeue(run)
        assert jobs_saved(run) == [1, 1]


def test_with_no_carry_over_nothing_is_written_and_the_next_job_says_what_it_lacks():
    with a_job(staging={"carry_over_mb": 0}) as run:
        totals = run.close_and_audit().ledger.totals()
        assert shares_from(run, requeue(run)) == [0, 0] and jobs_saved(run) == []
        seen = status(run)
        assert [each["samples"] for each in seen["forgotten"].values()] == [
            totals["used"],
            totals["held_out"],
        ]
        assert seen["carry_over_errors"] == []


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_or_missing_file_is_reported_and_the_other_stands_for_it(damage):
    with a_job() as run:
        earlier = requeue(run, lambda folder: folder.damage(min(folder.files), damage, Random(0)))
        assert min(shares_from(run, earlier)) > 0.35
        seen = status(run)
        assert seen["forgotten"] == {}
        assert ("1 of the 2 file" if damage == "delete" else "damaged") in seen["carry_over_errors"][0]


@pytest.mark.parametrize("fault", ["kill", "full", "hang"])
def test_a_save_that_fails_leaves_the_last_one_and_the_run_closes(fault):
    with a_job(staging={"carry_over_s": 2}) as run:
        first, saved = requeue(run), run.site.saved
        saved.delay_s, run.site.stopping = {"kill": 0.05, "full": 0, "hang": 1e6}[fault], True
        saved.folder().fails_in = 4 if fault == "full" else None
        if fault == "kill":
            run.until("a file is begun", lambda: len(saved.folder().files) == 4, 30)
            run.kill("stager-0")
        run.close_and_audit()
        saved.delay_s, run.site.posts["stager-0"].holds = 0, 0
        requeue(run)
        assert jobs_saved(run)[:2] == [0, 0] and min(shares_from(run, first)) > 0.15
        seen = status(run)
        assert "made no whole save" in " ".join(seen["carry_over_errors"])
        assert bool(seen["forgotten"]) == (fault == "hang")


def test_a_stops_deadline_cuts_the_wait_for_a_hung_disk():
    with a_job() as run:
        run.site.saved.delay_s = 1e6
        run.stop(deadline_s=1.0)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 9)
        assert run.pointer.is_saved


def test_a_stager_that_sleeps_through_a_close_writes_nothing_during_the_next_job():
    with a_job() as run:
        hold, run.site.stopping = run.hold(Assignment, lambda it: it.phase is Phase.CLOSING), True
        run.until("the run is closing", lambda: hold.caught, 30)
        run.pause(*STAGERS)
        hold.release()
        run.until("it has closed without them", lambda: run.pointer.phase is Phase.CLOSED, 30)
        run.wait(2)
        run.resume(*STAGERS)
        run.wait(3)
        assert jobs_saved(run) == []


def test_a_save_that_goes_missing_in_mid_job_is_reported_once_it_is_needed():
    with a_job() as run:
        requeue(run)
        assert status(run)["carry_over_errors"] == []
        run.site.saved.folder().files.clear()
        run.restart(*STAGERS)
        run.train(25, within_s=20)
        assert "2 of the 2 file" in status(run)["carry_over_errors"][0]


def test_a_stager_that_is_killed_as_it_loads_loads_again():
    with a_job() as run:
        run.close_and_audit()
        earlier, run.site.saved.delay_s = set(run.site.truth.puts), 0.1
        run.site.resume()
        run.until("it loads", lambda: run.site.posts["stager-0"].program._carry_over.is_loading, 20)
        run.wait(0.25)
        run.restart(*STAGERS)
        run.wait(0.1)
        since = sum(put.count for put in set(run.site.truth.puts) - earlier)  # these died with both stagers
        run.train(30, within_s=20)
        assert min(shares_from(run, earlier)) > 0.3
        assert sum(lost["samples"] for lost in status(run)["forgotten"].values()) <= since


def test_the_past_outlives_every_stager_if_they_are_replaced_in_turn():
    with a_job() as run:
        earlier = set(run.site.truth.puts)
        for stager in STAGERS:
            run.restart(stager)
            run.train(12, within_s=10)
            run.wait(2 * PAUSES_S[1])  # it asks again, for what was used while it was away
        used = [part for _, _, parts in run.site.truth.applied[:-10] for part in parts if part.fresh]
        due = [share_from(used, earlier), len(earlier) / len(run.site.truth.puts)]
        assert shares_from(run, earlier) == pytest.approx(due, abs=0.25)
        assert status(run)["forgotten"] == {} and jobs_saved(run) == []
        run.close_and_audit()


def test_after_a_crash_of_everything_the_last_save_is_loaded_and_what_came_since_is_forgotten():
    with a_job(checkpoint_every_s=0.3) as run:
        first = requeue(run)
        run.restart(*KEEPERS, *STAGERS, *TRAINERS, "feeder-0", "rank-0")
        second = set(run.site.truth.puts) - first
        run.train(25, within_s=30)
        assert min(shares_from(run, first)) > 0.3 and shares_from(run, second) == [0, 0]
        forgotten, steps = status(run)["forgotten"], [put.step for put in second]
        assert list(forgotten) == ["replayed", "evaluated"]
        assert forgotten["replayed"]["steps"] == [pytest.approx([min(steps), max(steps)], abs=8)]


def test_stagers_with_only_saved_samples_go_on_with_the_training_on():
    with a_job(checkpoint_every_s=0.3) as run:
        requeue(run)
        run.stop(deadline_s=0.0, train_on=TrainOn(versions=80))
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        run.until("it trains on", lambda: log_state.training_on_from, 20)
        _, began = log_state.training_on_from
        run.restart(*STAGERS)
        ledger = run.close_and_audit().ledger
        assert sum(v.survives and v.loss is not None for v in ledger.versions()[began + 1 :]) >= 80


def test_a_copy_that_a_restore_overtakes_is_not_taken():
    with a_job(replays=False) as run:
        hold = run.hold(PastBlock)
        run.restart("stager-0")
        run.until("a copy is on its way", lambda: hold.caught)
        restores = len(run.restores)
        run.restart(*TRAINERS)
        stager = run.site.posts["stager-0"].program
        run.until("it hears of the restore", lambda: stager.view.assignment.recovery.restore[0] > 1, 10)
        hold.release()
        run.train(10)  # the invariants see every replay
        assert len(run.restores) == restores + 1
        run.close_and_audit()
