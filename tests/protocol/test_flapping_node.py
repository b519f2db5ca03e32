"""A node that keeps falling silent holds up a restore only if it may hold an unsaved version (I20, I18)."""

import pytest

from headrace.core.messages import Assignment, GroupReport, Load, Status
from tests.protocol.script import Run, story

pytestmark = pytest.mark.long


def flap(run: Run, stager: str, times: int = 10) -> None:
    for _ in range(times):
        run.wait(0.4)
        run.pause(stager)
        run.wait(0.3)
        run.resume(stager)


@pytest.mark.parametrize("roles", [("stager", "trainer"), ("trainer",)])
@pytest.mark.parametrize("homes", [(0, 1, 2), (2,)])
def test_its_word_that_its_trainers_are_blank_stands(homes, roles):
    with story(homes=homes, replays=False) as run:
        run.wait(2)
        run.restart(*(post.name for role in roles for post in run.site.of(role)))
        flap(run, "stager-2")
        assert run.restores == [0]


def test_the_older_version_that_it_holds_is_committed_first():
    with story(update_log_mb=1e-6) as run:
        run.pause("trainer-2", "stager-2")
        run.train(30)
        held = run.loop("trainer-2").driver.version
        run.wait(0.1)
        run.restart(*(f"{role}-{n}" for role in ("stager", "trainer") for n in range(2)))
        run.resume("trainer-2", "stager-2")
        flap(run, "stager-2", times=15)
        assert len(run.restores) == 1 and run.restores[0] >= held > 0


def test_it_is_awaited_once_it_has_been_named_a_donor():
    with story(homes=(0, 1)) as run:
        run.wait(2)
        run.restart("trainer-1")
        run.next(Assignment, lambda assignment: assignment.recovery.snapshot_donors, to="stager-1")
        stager = run.stager_id("stager-1")
        unheard = run.hold(Status, lambda status: status.stager == stager)
        reports = run.hold(GroupReport, sender="stager-1")
        run.next(Load, to="trainer-1")
        run.kill("trainer-0")
        run.add_trainer(0)
        run.wait(8)
        assert run.restores == []
        unheard.release()
        reports.release()
