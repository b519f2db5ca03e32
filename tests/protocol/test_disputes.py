"""A machine gives the same wrong bits twice while its peers are away, and they come too late to vote (I3).

The wrong digest does go on record here, as no round waits for them. So in place of the simulator's check of
each swap, these stories require that no commit builds on it. Every wait for such a peer ends (I18).
"""

import pytest

from headrace.core.messages import GoBack, Load, Update
from headrace.core.settings.memory_budget import JOINING_UPDATES
from headrace.core.stored.checkpoints import BEFORE_A_COMMIT
from headrace.core.stored.records import Phase
from tests.protocol.script import Run, story
from tests.simulator.model import NOT_REPRODUCIBLE

pytestmark = pytest.mark.long


@pytest.fixture(autouse=True)
def no_commit_builds_on_a_wrong_step(monkeypatch):
    def check(truth, *_):
        if commit := truth.pointer.commit:
            history = {commit.state, *(step.before for step in truth.lineage(commit.state))}
            assert history.isdisjoint(truth.wrong)

    monkeypatch.setattr("tests.simulator.site.check_swap", check)


def step_wrongly_without(run: Run, *paused: str) -> int:
    """Returns that version, once trainer-0 has built on it."""
    run.train(2)
    swap, wrong, replica = run.catch_decision(), run.version + 1, run.loop("trainer-0").replica
    replica.bias = 0.5
    run.pause(*paused)
    swap.release()
    run.until("it is on record", lambda: run.version > wrong or (run.version == wrong and run.pointer.state))
    replica.bias = 0.0
    run.train(1)
    return wrong


@pytest.mark.parametrize("checkpoint_every_s", [0.5, 600.0])
@pytest.mark.parametrize(
    ("homes", "paused"),
    [
        ((0, 1), ["trainer-1"]),
        ((0, 1), ["trainer-1", "stager-1"]),
        ((0, 1, 1), ["trainer-1", "trainer-2"]),
        ((0, 1, 2, 3, 4), ["trainer-1", "trainer-2", "trainer-3", "trainer-4"]),
    ],
)
def test_a_late_peer_has_the_wrong_step_undone_and_no_earlier_one(homes, paused, checkpoint_every_s):
    with story(homes=homes, checkpoint_every_s=checkpoint_every_s, update_log_mb=1.0) as run:
        wrong = step_wrongly_without(run, *paused)
        run.wait(2)
        run.resume(*paused)
        run.until("it is undone", lambda: run.restores, 10)
        run.train(5)
        assert run.restores == [wrong - 1]
        run.close_and_audit()


@pytest.mark.parametrize("checkpoint_every_s", [0.5, 600.0])
@pytest.mark.parametrize("with_leader", [False, True])
@pytest.mark.parametrize("paused", [["trainer-1"], ["trainer-1", "stager-1"]], ids=["trainer", "node"])
def test_a_long_pause_costs_time_and_no_check_though_the_log_is_short(
    paused, with_leader, checkpoint_every_s
):
    with story(
        homes=(0, 1), checkpoint_every_s=checkpoint_every_s, update_log_mb=1e-6, lost_after_s=15
    ) as run:
        wrong = step_wrongly_without(run, *paused)
        if with_leader:
            run.restart(run.leader)
        run.wait(12)
        assert run.version < wrong + JOINING_UPDATES and run.committed < wrong
        assert "a trainer on node-1 to check version" in run.waiting_for
        run.resume(*paused)
        run.until("it is undone", lambda: run.restores == [wrong - 1], 15)  # a restore waits 9 s
        run.train(5)


def test_a_peer_that_applies_updates_slowly_skips_none_that_it_must_check():
    with story(homes=(0, 1), compute_s=0.02, checkpoint_every_s=2.0, update_log_mb=1e-6) as run:
        (session,) = run.site.posts["stager-1"].program.trainers.sessions.values()
        loads, first = len(run.seen(Load)), run.version
        for _ in range(8):
            session.speed.backlog.is_outpaced = True
            run.pause("trainer-1")
            run.wait(1)
            run.resume("trainer-1")
            run.wait(0.01)
        assert len(run.seen(Load)) == loads and run.version > first + 2 * JOINING_UPDATES


def test_no_round_waits_for_a_third_node():
    with story(checkpoint_every_s=0.5, update_log_mb=1e-6) as run:
        run.pause("trainer-2")
        goal = run.version + 4 * JOINING_UPDATES
        run.train(4 * JOINING_UPDATES, within_s=8)
        run.until("it is committed", lambda: run.committed >= goal, 10)


@pytest.mark.parametrize(("lost_after_s", "with_leader"), [(5.0, False), (1.0, False), (5.0, True)])
def test_a_commit_waits_for_a_peer_whose_stager_restarts(lost_after_s, with_leader):
    with story(homes=(0, 1), checkpoint_every_s=0.5, update_log_mb=1.0, lost_after_s=lost_after_s) as run:
        wrong = step_wrongly_without(run, "stager-1")
        run.kill("stager-1")
        run.pause("trainer-1")
        if with_leader:
            run.restart(run.leader)
        run.wait(2)
        run.start("stager-1")
        run.wait(1)
        run.resume("trainer-1")
        run.until("it is undone", lambda: run.restores == [wrong - 1], 10)


@pytest.mark.parametrize("checkpoint_every_s", [0.5, 600.0])
@pytest.mark.parametrize("update_log_mb", [1.0, 1e-6])
def test_a_peer_that_computes_the_step_after_its_stager_has_died_disputes_it(
    checkpoint_every_s, update_log_mb
):
    with story(homes=(0, 1), checkpoint_every_s=checkpoint_every_s, update_log_mb=update_log_mb) as run:
        wrong = step_wrongly_without(run, "trainer-1")
        run.wait(1)
        run.restart("stager-1")
        run.wait(3)
        run.resume("trainer-1")
        run.until("it is undone", lambda: run.restores == [wrong - 1], 15)
        run.train(5)


@pytest.mark.parametrize("after_s", [0.0, 1.0])
def test_a_dispute_outlives_its_leader(after_s):
    with story(homes=(0, 1), checkpoint_every_s=0.5) as run:
        wrong = step_wrongly_without(run, "trainer-1")
        run.resume("trainer-1")
        run.wait(after_s)
        run.restart(run.leader)
        run.until("it is undone", lambda: run.restores == [wrong - 1], 10)


def test_a_dispute_outlives_its_trainer():
    with story(homes=(0, 1), checkpoint_every_s=0.5) as run:
        wrong = step_wrongly_without(run, "trainer-1")
        run.wait(1)
        run.resume("trainer-1")
        run.next(GoBack)
        run.wait(0.1)
        run.kill("trainer-1")
        run.until("it is undone", lambda: run.restores, 10)
        assert run.restores[0] < wrong


def test_no_samples_are_spent_once_a_dispute_is_upheld():
    with story(homes=(0, 1)) as run:
        step_wrongly_without(run, "trainer-1")
        run.resume("trainer-1")
        run.wait(1)
        version = run.version
        run.wait(1)
        assert run.version == version


def test_the_last_commit_waits_for_the_peer_too():
    with story(homes=(0, 1)) as run:
        wrong = step_wrongly_without(run, "trainer-1")
        run.stop(drain=False)
        run.wait(10)
        assert BEFORE_A_COMMIT in run.waiting_for
        run.resume("trainer-1")
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 15)
        assert run.committed == wrong - 1


@pytest.mark.parametrize("fault", ["paused node", "dead trainer", "paused trainer", "cut"])
def test_nothing_waits_for_good_for_a_peer_that_stays_away(fault):
    waits = {"wait_for_trainer_s": 8.0 if fault == "paused trainer" else 600.0, "wait_for_node_s": 6.0}
    with story(homes=(0, 1), checkpoint_every_s=0.5, update_log_mb=1e-6, waits=waits) as run:
        if fault == "cut":
            run.cut("node-0", ["node-1"])
        elif fault == "dead trainer":
            run.kill("trainer-1")
        else:
            run.pause("trainer-1", *["stager-1"] * (fault == "paused node"))
        version = run.version + 2 * JOINING_UPDATES
        run.until("a commit", lambda: run.committed > version, 5 if fault == "dead trainer" else 20)
        version = run.version
        run.until("another, which does not wait", lambda: run.committed > version, 2)


def test_nor_does_a_stop_past_its_deadline():
    with story(homes=(0, 1)) as run:
        run.pause("trainer-1")
        run.train(3)
        version = run.version
        run.stop(deadline_s=2.0)
        run.until("it is committed", lambda: run.committed >= version, 4)


def test_a_late_peer_whose_own_two_results_differ_undoes_nothing():
    with story(homes=(0, 1)) as run:
        loop = run.loop("trainer-1")
        run.pause("trainer-1")
        loop.replica.glitch = True
        run.train(5)
        run.resume("trainer-1")
        run.train(50, within_s=10)
        assert loop.failures == [NOT_REPRODUCIBLE] and run.restores == []


def test_a_third_node_that_is_later_still_outvotes_the_dispute():
    with story() as run:
        replica = run.loop("trainer-1").replica
        run.until("all hold that version", lambda: run.loop("trainer-1").driver.version == run.version)
        run.pause("trainer-1", "trainer-2")
        replica.bias = 0.5
        run.train(5)
        run.resume("trainer-1")
        run.next(GoBack)
        replica.bias = 0.0
        run.wait(1)
        run.resume("trainer-2")
        run.until("all take part", lambda: len(run.contributors(run.version)) == 3)
        assert run.restores == []


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("faulty", [(2,), (0, 1)], ids=["the smaller", "the larger"])
def test_of_two_nodes_the_faulty_one_does_not_win_however_many_trainers_it_has(faulty, is_late):
    with story(homes=(0, 0, 1), checkpoint_every_s=1.0, update_log_mb=1.0) as run:
        run.train(2)
        swap, wrong = run.catch_decision(), run.version + 1
        replicas = [run.loop(f"trainer-{each}").replica for each in faulty]
        for replica in replicas:
            replica.bias = 0.5
        run.pause(*["trainer-2"] * is_late)
        swap.release()
        if is_late:
            run.train(2)
            run.resume("trainer-2")
        run.until("it is undone", lambda: run.restores, 15)
        for replica in replicas:
            replica.bias = 0.0
        run.until("much is committed", lambda: run.committed > wrong + 40, 20)
        assert run.errors == [] and run.restores == [wrong - 1]


def test_a_joiner_is_given_no_step_that_a_peer_has_yet_to_check():
    with story(homes=(0, 1), stagers=3, update_log_mb=1.0) as run:
        wrong = step_wrongly_without(run, "trainer-1")
        loads, joiner = len(run.seen(Load)), run.add_trainer(2)
        run.wait(4)
        assert not any(load.message.version >= wrong for load in run.seen(Load)[loads:])
        run.resume("trainer-1")
        run.until("it is undone", lambda: run.restores == [wrong - 1], 15)
        run.until("it takes part", lambda: joiner in run.contributors(run.version), 10)


def test_a_joiner_that_loads_a_wrong_state_does_not_second_it():
    with story(homes=(0, 1), stagers=3, update_log_mb=1.0, waits={"wait_for_trainer_s": 1.0}) as run:
        wrong = step_wrongly_without(run, "trainer-1")
        joiner = run.add_trainer(2)
        run.until("it takes part", lambda: joiner in run.contributors(run.version), 10)
        run.train(3)
        run.resume("trainer-1")
        run.until("it is undone", lambda: run.restores == [wrong - 1], 15)


def test_two_slow_nodes_outvote_a_fast_one_that_keeps_going_wrong():
    with story(update_log_mb=1.0) as run:
        slow = "trainer-1", "trainer-2"
        run.loop("trainer-0").replica.bias = 0.5
        for _ in range(80):
            late = [run.hold(Update, to=name) for name in slow]
            run.wait(0.3)
            for hold in late:
                hold.release()
            run.wait(0.05)
        assert run.errors == [] and len(run.restores) <= 2


def test_disputes_that_a_third_node_could_have_settled_dismiss_nobody():
    with story(update_log_mb=1.0) as run:
        for _ in range(4):
            run.train(10)
            wrong = step_wrongly_without(run, "trainer-1", "trainer-2")
            run.resume("trainer-1", "trainer-2")
            run.until("it is undone", lambda wrong=wrong: wrong - 1 in run.restores, 10)
            run.until("all take part", lambda: len(run.contributors(run.version)) == 3, 10)


def test_a_paused_trainer_adds_no_weight_to_its_faulty_neighbour():
    with story(homes=(0, 0, 1), checkpoint_every_s=0.5, update_log_mb=1.0) as run:
        wrong = step_wrongly_without(run, "trainer-1", "trainer-2")
        run.resume("trainer-2")
        run.wait(2)
        run.resume("trainer-1")
        run.until("it is undone", lambda: run.restores == [wrong - 1], 15)


@pytest.mark.parametrize(("homes", "slowness"), [((0, 1), 100), ((0, 1), 200), ((0, 1, 1), 100)])
def test_a_much_slower_peer_computes_every_step_though_the_log_is_short(homes, slowness):
    with story(homes=homes, compute_s=0.02, checkpoint_every_s=2.0, update_log_mb=1e-6) as run:
        for index in range(1, len(homes)):
            run.loop(f"trainer-{index}").slowness = slowness
        run.wait(20)
        loads, replica, first = len(run.seen(Load)), run.loop("trainer-0").replica, run.version
        run.wait(20)
        assert len(run.seen(Load)) == loads and run.version > first + 100
        run.until("the peer is far behind", lambda: run.loop("trainer-1").driver.version < run.version - 4)
        replica.bias = 0.5
        run.train(2, within_s=10)
        replica.bias = 0.0
        run.until("it is undone", lambda: run.restores, 30)


@pytest.mark.parametrize("homes", [(0, 1), (0, 1, 2)])
def test_only_in_a_run_of_two_do_rounds_wait_for_a_peer_that_is_cut_from_the_other_stagers(homes):
    """(I18)"""
    with story(homes=homes, compute_s=0.05, update_log_mb=1e-6) as run:
        run.train(3)
        for home in homes[1:]:
            run.cut(f"node-{home}", [f"node-{other}" for other in homes if other != home])
        cut_at = run.version
        run.wait(10)
        assert (run.version > cut_at + 32) == (len(homes) > 2)
