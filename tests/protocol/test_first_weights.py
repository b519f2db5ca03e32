"""Which first weights a run that has never trained keeps, if its trainers each draw their own."""

from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from headrace.core.layout import ModelSpec
from headrace.core.messages import Attach, Begin
from headrace.core.messages.assignment import RunWeights
from headrace.core.stored.records import FirstWeights
from headrace.protocol.replica.first_weights import OTHER_WEIGHTS, WRONG_MODEL, fits
from tests.protocol.script import KEEPERS, story

pytestmark = pytest.mark.long

BY_HAND, ANOTHER_JOB = 0, 2


@pytest.mark.parametrize("fault", ["it_hangs", "leader_restarts"])
def test_they_train_whatever_befalls_the_first_to_attach(fault):
    trainers = "trainer-0", "trainer-1", "trainer-2"
    with story(homes=(0, 0, 0), has_trained=False, lost_after_s=1.0) as run:
        run.until("the feeder is up", lambda: run.site.posts["feeder-0"].process)
        run.pause("feeder-0")
        run.until("there are first weights", lambda: run.site.truth.pointer and run.committed == 0)
        run.kill(*trainers, "stager-0")
        run.restart(*KEEPERS)
        run.start("stager-0")
        run.wait(8)
        run.start(*trainers)
        first = run.next(Attach).sender
        if fault == "it_hangs":
            run.pause(first)
        else:
            run.restart(run.leader)
        run.resume("feeder-0")
        run.train(6, within_s=20)
        assert run.committed == 0
        run.resume(first)
        run.until("it takes part", lambda: first in run.contributors(run.version))


@contextmanager
def with_first_weights(homes):
    """Only trainer-0 runs, and it holds them. No sample has come. Also yields their digest."""
    with story(homes=homes, has_trained=False, lost_after_s=1.0, waits={"wait_for_node_s": 20.0}) as run:
        hold = run.hold(Attach, sender="trainer-1")
        run.until("the feeder is up", lambda: run.site.posts["feeder-0"].process)
        run.pause("feeder-0")
        run.until("there are first weights", lambda: run.site.truth.pointer and run.committed == 0)
        run.wait(1)
        run.kill("trainer-1")
        hold.release()
        run.wait(1)
        yield run, run.loop("trainer-0").replica.digest()


def joiner_loads(run, first) -> bool:
    run.start("trainer-1")
    run.wait(4)
    return run.loop("trainer-1").replica.digest() == first and run.committed == 0


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_late_trainer_loads_the_first_weights_that_another_holds(is_paused):
    with with_first_weights((0, 1)) as (run, first):
        run.site.truth.job = BY_HAND
        run.pause(*["trainer-0"] * is_paused)
        run.wait(3)
        assert joiner_loads(run, first)


@pytest.mark.parametrize("with_the_leader", [False, True])
def test_they_outlive_their_only_holder(with_the_leader):
    with with_first_weights((0, 0)) as (run, first):
        run.kill("trainer-0", *[run.leader] * with_the_leader)
        run.wait(5)
        assert joiner_loads(run, first)


@pytest.mark.parametrize("after_s", [0.0, 5.0])
def test_a_busy_holder_keeps_them_though_the_leader_and_its_stager_are_new(after_s):
    with with_first_weights((0, 0)) as (run, first):
        run.pause("trainer-0")
        run.wait(3)
        run.kill(run.leader)
        run.restart("stager-0")
        run.wait(after_s)
        run.start("trainer-1")
        run.wait(8)
        assert run.loop("trainer-1").replica.digest() == first and run.committed == 0


@pytest.mark.parametrize("stager_is_new", [False, True])
def test_a_newcomer_trains_beside_one_that_hangs_in_the_first_batch_under_a_new_leader(stager_is_new):
    with with_first_weights((0, 1)) as (run, _):
        run.resume("feeder-0")
        run.next(Begin, sender="trainer-0")
        run.pause("trainer-0")
        run.wait(3)
        run.kill(run.leader)
        run.restart(*["stager-1"] * stager_is_new)
        run.wait(3)
        run.start("trainer-1")
        run.train(3, within_s=15)
        assert run.committed == 0


@pytest.mark.parametrize("returns", [False, True])
def test_a_new_leader_waits_for_the_holders_node_and_says_so(returns):
    with with_first_weights((0, 1)) as (run, _):
        run.pause("stager-0", "trainer-0")
        run.kill(run.leader)
        run.restart("stager-1")
        run.wait(5)
        run.site.truth.job = BY_HAND
        run.start("trainer-1")
        run.wait(5)
        assert run.committed == 0 and "wait_for_node_s" in run.waiting_for
        run.resume("feeder-0", *["stager-0", "trainer-0"] * returns)
        if not returns:
            run.until("it is refused", lambda: run.errors, within_s=30)
            assert run.errors.pop() == OTHER_WEIGHTS
            run.site.truth.joins = True
            run.restart("trainer-1")
        run.until("the joiner trains", lambda: run.loop("trainer-1").contributed_at > 0, within_s=30)
        assert run.committed == 0
        run.resume(*["stager-0", "trainer-0"] * (not returns))
        run.until("the holder takes part", lambda: run.loop("trainer-0").contributed_at > 0, within_s=20)
        run.close_and_audit()


def test_another_model_waits_for_a_busy_holder_whose_stager_is_new_and_is_then_refused():
    with with_first_weights((0, 0)) as (run, _):
        run.pause("trainer-0")
        run.restart("stager-0")
        run.wait(3)
        run.site.truth.spec = replace(run.site.truth.spec, structure=1, fingerprint=2)
        run.start("trainer-1")
        run.wait(5)
        assert run.committed == 0 and "wait_for_trainer_s" in run.waiting_for
        run.resume("trainer-0")
        run.until("it is refused", lambda: run.errors)
        assert run.errors.pop() == WRONG_MODEL and run.committed == 0


@pytest.mark.parametrize("says_so", [False, True])
def test_they_outlive_a_joint_crash_for_a_trainer_of_their_job_or_one_that_says_it_joins(says_so):
    with with_first_weights((0, 0)) as (run, first):
        run.kill("trainer-0", run.leader)
        run.restart("stager-0")
        run.wait(8)
        if says_so:
            run.site.truth.job, run.site.truth.joins = BY_HAND, True
        assert joiner_loads(run, first)


@pytest.mark.parametrize("job", [BY_HAND, ANOTHER_JOB])
@pytest.mark.parametrize(("is_joint", "after_s"), [(False, 0.0), (False, 8.0), (True, 0.0), (True, 8.0)])
def test_any_other_trainer_with_other_weights_is_refused_once_nobody_holds_them(job, is_joint, after_s):
    with with_first_weights((0, 0)) as (run, _):
        run.kill("trainer-0", *[run.leader] * is_joint)
        run.restart(*["stager-0"] * is_joint)
        run.wait(after_s)
        run.site.truth.job = job
        run.start("trainer-1")
        run.until("it is refused", lambda: run.errors, within_s=20)
        assert run.errors.pop() == OTHER_WEIGHTS and run.committed == 0


def test_trainers_that_are_started_together_by_hand_agree_on_one_draw():
    with story(homes=(0, 1, 1), has_trained=False, same_start=False) as run:
        run.site.truth.job = BY_HAND
        run.until("all have started", lambda: all(post.process for post in run.site.of("trainer")))
        run.until("all train", lambda: all(run.loop(f"trainer-{n}").contributed_at > 0 for n in range(3)))
        assert run.pointer.commit.first_weights.job == BY_HAND


def test_only_an_earlier_releases_run_may_have_another_structure_and_another_length():
    """As it has for a compiled model with a constant buffer."""
    ours, runs = ModelSpec(80, "float32", 1, structure=1), ModelSpec(85, "float32", 2, structure=2)
    assert fits(ours, runs, RunWeights(first=None))
    assert not fits(ours, runs, RunWeights(first=FirstWeights()))


@pytest.mark.parametrize("job", [BY_HAND, ANOTHER_JOB])
def test_after_a_crash_of_everything_a_restart_with_other_weights_is_enough(job):
    with with_first_weights((0, 0)) as (run, _):
        run.kill("trainer-0")
        run.restart(*KEEPERS, "stager-0")
        run.site.truth.job = job
        run.start("trainer-0", "trainer-1")
        run.resume("feeder-0")
        run.until("both train", lambda: all(run.loop(f"trainer-{n}").contributed_at > 0 for n in (0, 1)), 30)
        assert run.committed == 1 and run.pointer.commit.untrained
        run.close_and_audit()
