"""A replica repeats its step where no peer confirms it (I3), and goes back to its copy if it must (I20).

The simulator fails any story in which a wrong step goes on record.
"""

import pytest

from headrace.core.messages import Answer, Assignment, LeaveAnswer, Repeat, Slice
from headrace.core.stored.records import Phase
from headrace.protocol.recovery.restores import EVENLY_SPLIT, MOST_SPLITS
from headrace.protocol.round.attempt import MEAN
from tests.protocol.script import KEEPERS, Run, story
from tests.simulator.model import CHANGED, NOT_REPRODUCIBLE

pytestmark = pytest.mark.long

LARGE = (0, 1, 2, 3, 4)


def peers(run: Run) -> list[str]:
    return [post.name for post in run.site.of("trainer")][1:]


def freeze_the_peers_before_an_update(run: Run) -> int:
    """Returns that version, which has everybody's gradient, once trainer-0 alone holds it."""
    run.until("all take part", lambda: len(run.contributors(run.version)) == len(peers(run)) + 1)
    swap, version = run.catch_decision(), run.version + 1
    run.pause(*peers(run))
    swap.release()
    run.until("it has applied the update", lambda: run.loop("trainer-0").driver.version == version)
    return version


def repeats_in(run: Run, versions: int) -> int:
    before = run.site.truth.counts["repeated steps"]
    run.train(versions)
    return run.site.truth.counts["repeated steps"] - before


@pytest.mark.parametrize(("homes", "repeats"), [((0,), 10), ((0, 0), 0), ((0, 1), 0), (LARGE, 0)])
def test_what_a_calm_run_pays(homes, repeats):
    with story(homes=homes) as run:
        run.train(3)
        assert repeats_in(run, 10) == repeats
        assert run.loop("trainer-0").replica.copy is not None


def test_a_lone_trainer_that_steps_wrongly_fails_and_the_version_before_is_saved():
    with story(homes=(0,)) as run:
        loop = run.loop("trainer-0")
        run.spoil_next_update("trainer-0")
        wrong = run.version
        run.until("it is undone", lambda: run.restores, 10)
        assert loop.failures == [NOT_REPRODUCIBLE] and run.restores == [wrong - 1]
        run.train(3, within_s=10)
        run.close_and_audit()


def test_that_trainer_need_not_wait_for_replicas_that_cannot_exist():
    with story(homes=(0,), lost_after_s=120.0) as run:
        run.spoil_next_update("trainer-0")
        wrong = run.version
        run.until("its copy is committed", lambda: run.committed == wrong - 1, 3)


def test_nor_does_the_restore_wait_for_one_that_is_leaving_beside_a_new_one():
    """Seed 2676396."""
    with story(homes=(0, 0), lost_after_s=120.0) as run:
        run.hold(LeaveAnswer)
        run.kill("trainer-1")
        run.wait(2)
        run.spoil_next_update("trainer-0")
        run.start("trainer-1")
        run.until("it is undone", lambda: run.restores, 5)


@pytest.mark.parametrize("when", ["during", "after"])
def test_a_lone_trainer_whose_weights_are_changed_fails_and_loses_no_version(when):
    with story(homes=(0,)) as run:
        loop = run.loop("trainer-0")
        loop.meddling = when
        run.until("it fails", lambda: loop.failures)
        held = run.version
        run.train(3, within_s=10)
        assert loop.failures == [CHANGED] and run.restores == [] and run.committed == held


@pytest.mark.parametrize("homes", [(0, 1), (0, 1, 2), (0, 1, 1)])
@pytest.mark.parametrize("others_are", ["at hand", "busy", "cut off"])
def test_a_wrong_step_is_never_built_on_and_undoes_no_earlier_version(homes, others_are):
    with story(homes=homes, lost_after_s=1.0) as run:
        if others_are == "busy":
            for trainer in peers(run):
                run.keep_busy(trainer, 5.0)
        elif others_are == "cut off":
            for home in set(homes[1:]):
                run.cut(f"node-{home}", ["node-0", *KEEPERS])
            run.wait(2)
        run.train(3)
        run.spoil_next_update("trainer-0")
        wrong = run.version
        run.wait(2)
        run.site.network.cuts.clear()
        run.site.network.retry(within_s=0.0)
        run.train(5, within_s=15)
        # Nodes that were cut off may be back in time to compute that version themselves.
        assert run.restores == [] or (others_are == "cut off" and run.restores == [wrong - 1])
        run.close_and_audit()


def test_a_burst_of_accidents_in_one_of_two_is_not_taken_for_a_split():
    """Seed 413857."""
    with story(homes=(0, 1)) as run:
        for _ in range(6):
            run.until("both take part", lambda: len(run.contributors(run.version)) == 2, 10)
            loop = run.loop("trainer-0")
            run.spoil_next_update("trainer-0")
            run.train(3)
            assert loop.failures == [NOT_REPRODUCIBLE]
        assert run.errors == [] and run.restores == []
        run.close_and_audit()


def test_trainers_that_share_a_faulty_node_do_not_confirm_each_other():
    with story(homes=(0, 0, 1, 2)) as run:
        run.until("all take part", lambda: len(run.contributors(run.version)) == 4)
        swap, version = run.catch_decision(), run.version + 1
        faulty = [run.loop("trainer-0"), run.loop("trainer-1")]
        for loop in faulty:
            loop.replica.bias = 0.5
        run.pause("trainer-2", "trainer-3")
        swap.release()
        run.until("both are wrong", lambda: all(loop.driver.version == version for loop in faulty))
        for loop in faulty:
            loop.replica.bias = 0.0
        run.until("both fail", lambda: all(loop.failures for loop in faulty))
        run.resume("trainer-2", "trainer-3")
        run.train(3)


@pytest.mark.parametrize("homes", [(0, 1), (0, 1, 1, 1), (0, 0, 0), LARGE])
def test_a_pause_of_most_trainers_does_not_hold_up_the_rest(homes):
    with story(homes=homes) as run:
        freeze_the_peers_before_an_update(run)
        run.next(Repeat, to="trainer-0", within_s=0.4)
        run.train(8, within_s=1.5)


@pytest.mark.parametrize("meanwhile", ["nothing", "leader"])
@pytest.mark.parametrize("homes", [(0, 1, 2), LARGE])
def test_a_deadline_that_finds_the_peers_frozen_undoes_nothing(homes, meanwhile):
    with story(homes=homes, lost_after_s=1.0) as run:
        version = freeze_the_peers_before_an_update(run)
        if meanwhile == "leader":
            run.restart(run.leader)
            run.wait(2)
        run.stop(drain=False, deadline_s=0.0)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
        assert run.restores == [] and run.committed >= version


def test_the_copy_is_saved_if_the_update_that_it_would_repeat_is_lost():
    """(I20) The restore waits for it, though its stager is slow to hear that it is wanted."""
    with story(homes=(0, 0), lost_after_s=1.0) as run:
        version = freeze_the_peers_before_an_update(run)
        run.kill("trainer-1")
        news = run.hold(Assignment, lambda each: each.vote.is_abandoned)
        run.restart("stager-0")
        run.until("the vote is abandoned", lambda: news.caught, 10)
        run.wait(0.07)
        news.release()
        run.train(3, within_s=10)
        assert run.restores == [version - 1]
        run.close_and_audit()


def test_a_run_that_cannot_repeat_waits_for_a_second_digest_and_says_so():
    with story(homes=(0, 0), lost_after_s=1.0) as run:
        version = freeze_the_peers_before_an_update(run)
        run.restart("stager-0")
        run.wait(6)
        assert run.version == version and not run.pointer.state and "is not answering" in run.waiting_for
        run.resume("trainer-1")
        run.train(3)
        assert run.restores == []


@pytest.mark.parametrize("nodes", [5, 12])
def test_peers_that_die_before_they_confirm_a_version_undo_nothing(nodes):
    with story(homes=tuple(range(nodes)), lost_after_s=1.0, put_samples=8 * nodes) as run:
        freeze_the_peers_before_an_update(run)
        run.kill(*peers(run))
        run.train(3, within_s=10)
        assert run.restores == []
        run.close_and_audit()


def test_a_confirmed_version_outlives_its_leader_and_all_nodes_but_one():
    with story(homes=LARGE, lost_after_s=1.0) as run:
        run.train(1)
        run.wait(0.05)
        assert not run.pointer.state and run.loop("trainer-4").driver.version == run.version
        run.kill(run.leader, *peers(run), *(f"stager-{home}" for home in LARGE[1:]))
        run.train(3, within_s=10)
        assert run.restores == []


def test_the_only_node_that_has_an_update_goes_on_when_the_stagers_are_cut_from_each_other():
    with story(homes=LARGE) as run:
        run.until("all take part", lambda: len(run.contributors(run.version)) == len(LARGE))
        for home in LARGE[2:]:
            run.hold(Slice, lambda each: each.stage == MEAN, to=f"stager-{home}")
        swap = run.catch_decision()
        run.kill("trainer-1")
        for home in LARGE:
            run.cut(f"node-{home}", [f"node-{other}" for other in LARGE if other != home])
        swap.release()
        run.train(3, within_s=16)
        assert run.restores == []


def test_a_step_that_differs_on_every_trainer_is_refused_and_costs_only_itself():
    with story(homes=LARGE) as run:
        run.train(2)
        swap, wrong = run.catch_decision(), run.version + 1
        loops = [run.loop(post.name) for post in run.site.of("trainer")]
        for loop in loops:
            loop.replica.glitch = True
        swap.release()
        run.until("it is undone", lambda: run.restores, 10)
        assert run.restores == [wrong - 1] and all(loop.failures == [NOT_REPRODUCIBLE] for loop in loops)


@pytest.mark.parametrize("nodes", [2, 6])
def test_one_even_split_costs_one_version_and_no_trainer(nodes):
    with story(homes=tuple(range(nodes))) as run:
        run.train(2)
        swap, split = run.catch_decision(), run.version + 1
        replicas = [run.loop(post.name).replica for post in run.site.of("trainer")]
        for bias, replica in enumerate(replicas):
            replica.bias = bias
        swap.release()
        run.until("it has gone back", lambda: run.restores, 10)
        for replica in replicas:
            replica.bias = 0
        run.until("all take part", lambda: len(run.contributors(run.version)) == nodes)
        assert run.restores == [split - 1]
        run.close_and_audit()


def test_an_even_split_that_recurs_suspends_training_at_the_version_before():
    """(I18) Its trainers are dismissed, and new ones go on."""
    with story(homes=(0, 1)) as run:
        run.train(2)
        swap, split = run.catch_decision(), run.version + 1
        run.loop("trainer-0").replica.bias = 0.5
        swap.release()
        run.until("it has gone back", lambda: run.restores, 10)
        run.until("both are dismissed", lambda: len(run.errors) == 2, 10)
        run.wait(3)
        assert run.errors == [EVENLY_SPLIT] * 2 and run.restores == [split - 1] * MOST_SPLITS
        assert run.seen(Answer)[-1].message.status["error"] == EVENLY_SPLIT
        run.errors.clear()
        run.start("trainer-0", "trainer-1")
        run.train(5, within_s=10)
        run.close_and_audit()


@pytest.mark.parametrize("faulty", ["trainer-0", "trainer-1"])
@pytest.mark.parametrize("restarted", [KEEPERS, ["stager-1"]])
def test_a_restart_during_an_even_split_does_not_let_either_side_win(restarted, faulty):
    with story(homes=(0, 1)) as run:
        run.train(2)
        swap, split = run.catch_decision(), run.version + 1
        run.loop(faulty).replica.bias = 0.5
        swap.release()
        run.wait(1)
        run.restart(*restarted)
        run.until("it has gone back", lambda: run.restores == [split - 1], 15)
        run.until("both are dismissed", lambda: len(run.errors) == 2, 10)
        run.errors.clear()


def test_one_of_three_that_is_always_wrong_stops_nothing():
    with story() as run:
        run.train(2)
        run.loop("trainer-0").replica.bias = 0.5
        run.train(30, within_s=10)
        assert run.restores == []
