"""A live stager that is declared lost comes back with its reservoirs, and heeds what it has missed (I13)."""

from contextlib import contextmanager
from unittest.mock import patch

import pytest

from headrace.core.messages import Answer
from tests.protocol.script import Run, story
from tests.protocol.test_farewell import ROOMY, remembered
from tests.protocol.test_large_reservoir import large
from tests.protocol.test_remembering import a_job, requeue
from tests.protocol.test_retrain import begin, trained, until_training
from tests.simulator.forgetting import Forgetter

pytestmark = pytest.mark.long

SOON = {"lost_after_s": 1.0}


def stager(run: Run):
    return run.site.posts["stager-1"].program


def used(run: Run) -> set:
    blocks = stager(run)._shuffler.buffer.reservoir.walk()
    return {
        (each.span.put, each.span.lo + at) for each in blocks for seen in each.seen for at in range(*seen)
    }


@contextmanager
def written_off(run: Run):
    """It sleeps through all that is done meanwhile, and then has its first assignment under a new id."""
    before = run.stager_id("stager-1")
    run.pause("stager-1")
    run.break_links("stager-1")
    run.until("it is lost", lambda: before not in run.site.posts["stager-0"].program.view.members, 10)
    yield
    run.resume("stager-1")
    run.until("it is back", lambda: run.stager_id("stager-1") != before and stager(run).view.assignment, 10)


def test_it_keeps_its_used_and_held_out_samples_and_its_panels():
    options = ROOMY | {"waits": {"held_out_share": 0.3, "evaluate_every": 2}}
    with story(homes=(0, 1), checkpoint_every_s=0.5, **SOON, **options) as run:
        run.until(
            "it has a panel",
            lambda: any(p.scores for p in stager(run)._shuffler.eval_buffer._panels._panels),
            10,
        )
        before, panels = remembered(run), list(stager(run)._shuffler.eval_buffer._panels._panels)
        with written_off(run):
            pass
        assert before <= remembered(run)
        assert stager(run)._shuffler.eval_buffer._panels._panels == panels
        until_training(run, ["trainer-1"])
        assert run.next(Answer).message.status["forgotten"] == {}
        run.close_and_audit()


def test_no_turn_of_that_goes_through_a_large_reservoir():
    with large() as run:
        before = used(run)
        with written_off(run):
            pass
        assert before <= used(run)


def test_it_lets_go_of_what_a_restore_has_rolled_back_meanwhile():
    with story(homes=(0, 1), **SOON, **ROOMY) as run:
        run.wait(2.0)
        run.kill("trainer-1")
        run.wait(0.5)
        assert used(run)
        with written_off(run):
            run.lose_every_replica()
            run.kill("trainer-1")
            run.until("version 0 is restored", lambda: run.restores == [0], 10)
        assert not used(run)
        run.start("trainer-1")
        until_training(run, ["trainer-1"])
        run.close_and_audit()


@pytest.mark.parametrize("is_missed", [False, True])
def test_it_serves_again_what_a_retrain_has_undone(is_missed):
    with trained(**SOON, **ROOMY) as run:
        run.kill("trainer-1")
        run.wait(0.5)
        before = used(run)
        if not is_missed:
            new = begin(run, "scratch")
            run.until("it is serving them", lambda: stager(run).trainers.redoing, 20)
        with written_off(run):
            if is_missed:
                new = begin(run, "scratch")
                until_training(run, new[:1])
        assert stager(run)._shuffler.buffer.undone.samples
        run.until("all are used again", lambda: before <= used(run), 30)
        run.close_and_audit()


def test_it_forgets_what_was_forgotten_meanwhile():
    with story(homes=(0, 1), **SOON, **ROOMY) as run:
        run.wait(3.0)
        before, run.site.truth.forgetter = used(run), Forgetter(run.site, 0)
        last = sorted(put.step for put, _ in before)[len(before) // 2]
        with written_off(run):
            run.site.truth.forgetter._call(0, last)
            run.wait(2.0)
        assert used(run) >= {each for each in before if each[0].step > last}
        assert all(put.step > last for put, _ in used(run))
        run.close_and_audit()


def test_it_reads_no_saved_file_twice():
    with a_job() as run:
        requeue(run)
        files = stager(run)._carry_over._files
        with patch.object(files, "_load_file", side_effect=AssertionError), written_off(run):
            pass
        run.until(
            "it has loaded", lambda: stager(run)._carry_over._load and not stager(run)._carry_over.is_loading
        )
        assert stager(run)._carry_over._files is files and len(files._loaded) == 2
        run.close_and_audit()


def test_it_keeps_nothing_for_another_job():
    with story(homes=(0, 1), staging={"carry_over_mb": 0}, **SOON) as run:
        run.train(10)
        process = run.site.posts["stager-1"].process
        with written_off(run):
            run.kill("trainer-1")
            with patch.object(process, "exit"):
                run.close_and_audit()
                run.wait(1.0)
                run.site.resume()
            until_training(run, ["trainer-0"])
        assert not used(run)


def test_what_a_busy_trainer_was_lent_is_not_used_again_until_it_is_back():
    with story(homes=(0, 1), **SOON) as run:
        memory = stager(run).view.memory
        run.keep_busy("trainer-1", 8.0, "during")
        with written_off(run):
            pass
        run.wait(4.0)
        assert run.loop("trainer-1").is_busy and memory._frozen
        run.until("it thaws", lambda: not memory._frozen, 10)
