"""A run that has never trained is started again, by trainers that each draw their own first weights."""

from contextlib import contextmanager

import pytest

from headrace.core.messages import Attach
from tests.protocol.script import KEEPERS, story

TRAINERS = "trainer-0", "trainer-1", "trainer-2"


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
        assert run.committed == 1
        run.resume(first)
        run.until("it takes part", lambda: first in run.contributors(run.version))


@contextmanager
def with_mistaken_first_weights(homes):
    """Only trainer-0 runs, and it holds them. No sample has come. Also yields their digest."""
    with story(homes=homes, has_trained=False, lost_after_s=1.0) as run:
        run.until("the feeder is up", lambda: run.site.posts["feeder-0"].process)
        run.pause("feeder-0")
        run.until("there are first weights", lambda: run.site.truth.pointer and run.committed == 0)
        run.wait(1)
        run.kill(*(f"trainer-{n}" for n in range(1, len(homes))))
        yield run, run.loop("trainer-0").replica.digest()


@pytest.mark.parametrize("after_s", [0.0, 5.0])
def test_new_first_weights_are_taken_once_the_old_have_no_holder_though_the_keepers_ran_on(after_s):
    with with_mistaken_first_weights((0, 0, 1)) as (run, mistaken):
        run.kill("trainer-0")
        run.wait(after_s)
        run.start(*TRAINERS)
        run.wait(3)
        (state,) = {run.loop(trainer).replica.digest() for trainer in TRAINERS}
        assert state != mistaken and run.committed == 1
        run.resume("feeder-0")
        run.train(3, within_s=10)
        run.close_and_audit()


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_late_trainer_loads_the_first_weights_that_another_holds(is_paused):
    with with_mistaken_first_weights((0, 1)) as (run, first):
        run.pause(*["trainer-0"] * is_paused)
        run.wait(3)
        run.start("trainer-1")
        run.wait(3)
        assert run.loop("trainer-1").replica.digest() == first and run.committed == 0


def test_a_holder_whose_node_was_given_up_comes_back_to_the_new_first_weights():
    with with_mistaken_first_weights((0, 1)) as (run, mistaken):
        run.pause("stager-0", "trainer-0")
        run.wait(5)
        run.start("trainer-1")
        run.wait(3)
        assert run.loop("trainer-1").replica.digest() != mistaken and run.committed == 1
        run.resume("stager-0", "trainer-0", "feeder-0")
        run.until("it takes part", lambda: run.loop("trainer-0").contributed_at > 0, within_s=20)
        run.close_and_audit()
