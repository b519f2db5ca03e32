"""A launcher or the user may say that silent nodes are gone for good, which ends the wait for them (I20)."""

from headrace.core.host import Receiver
from headrace.core.messages import Ask
from tests.protocol.script import Run, story
from tests.protocol.test_busy_trainer import SPARSE, goes_on_without_a_restore


def say_gone(run: Run, *names: str) -> None:
    run.site.client._process.dial(f"{run.leader}:7400", Receiver()).send(Ask(gone_nodes=names))


def test_the_wait_ends_once_every_node_that_may_hold_more_is_named():
    with story(homes=(0, 1), stagers=3, **SPARSE, replays=False) as run:
        run.wait(2.5)
        run.kill("stager-0", "trainer-0", "stager-1", "trainer-1")
        run.add_trainer(stager=2)
        run.until("both are waited for", lambda: "go-on --without-nodes" in (run.waiting_for or ""))
        say_gone(run, "node-0")
        run.wait(6)
        assert run.restores == [] and "node-0" not in run.waiting_for
        say_gone(run, "node-1")
        run.until("the run goes back", lambda: run.restores == [0], 3)


def test_the_word_holds_only_for_the_silence_in_which_it_was_given():
    with story(homes=(0,), stagers=2, **SPARSE) as run:
        say_gone(run, "node-0")  # while it answers
        run.wait(1)
        run.kill("stager-0")
        run.wait(2)
        say_gone(run, "node-0")  # with nobody waiting for its state
        run.wait(1)
        run.start("stager-0")
        run.train(2, 10)
        run.wait(2.5)
        run.kill("stager-0")
        newcomer = run.add_trainer(stager=1)
        run.wait(10)
        run.start("stager-0")
        goes_on_without_a_restore(run, newcomer, 20)
