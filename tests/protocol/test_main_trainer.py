"""The main trainer keeps its role while it lives, and knows without a message when it may have lost it."""

import math

import pytest

from tests.protocol.script import Run, story

pytestmark = pytest.mark.long


def main_of(run: Run) -> str:
    return next(post.name for post in run.site.of("trainer") if post.program.id == run.pointer.decision.main)


def holds_lease(run: Run, trainer: str) -> bool:
    return run.loop(trainer).driver.lease_until > run.loop(trainer)._process.now()


@pytest.mark.parametrize("with_leader", [False, True])
def test_it_stays_through_a_long_validation(with_leader):
    with story(lost_after_s=2.0) as run:
        main, first = main_of(run), run.version
        run.keep_busy(main, 8.0)
        if with_leader:
            run.pause(main.replace("trainer", "stager"))
            run.restart(run.leader)
            run.wait(1.2)
            run.resume(main.replace("trainer", "stager"))
        run.wait(6)
        assert main_of(run) == main and run.version > first + 20
        assert [post.name for post in run.site.of("trainer") if holds_lease(run, post.name)] == [main]


@pytest.mark.parametrize("fault", ["paused stager", "cut", "unheard"])
def test_its_lease_ends_before_another_takes_over(fault):
    with story(lost_after_s=2.0) as run:
        main, before = main_of(run), run.pointer.decision.main
        node = run.site.posts[main].machine
        others = frozenset(post.machine for post in run.site.posts.values()) - {node}
        run.keep_busy(main, 30.0)
        if fault == "paused stager":
            run.pause(main.replace("trainer", "stager"))
        elif fault == "cut":
            run.cut(node, list(others))
        else:
            run.site.network.cuts.append((frozenset([node]), others))
        run.until("its lease ends", lambda: not holds_lease(run, main))
        assert run.pointer.decision.main == before
        run.until("another takes over", lambda: run.pointer.decision.main != before)
        assert not holds_lease(run, main)


def test_another_takes_over_at_once_if_it_dies():
    with story() as run:
        before = run.pointer.decision.main
        run.kill(main_of(run))
        run.train(3)
        assert run.pointer.decision.main != before


def test_it_stays_the_main_one_for_its_scripts_last_lines():
    with story() as run:
        loop = run.loop(main := main_of(run))
        run.leave(main)
        run.until("another takes over", lambda: run.pointer.decision.main != loop.id)
        run.wait(6)
        assert loop.driver.lease_until == math.inf
