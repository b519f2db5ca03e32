"""Stagers outlive a restore, with samples in their reservoirs that only undone versions used (I13).

The ledger calls those `rolled_back`, so they must never be replayed. Seed 12 found that they were.
"""

from unittest.mock import patch

from headrace.core.messages import GroupReport
from headrace.core.stored.records import Reason
from tests.protocol.script import story


def test_they_are_not_replayed_to_the_trainers_that_come_after():
    with story(homes=(0, 1)) as run:
        run.lose_every_replica()
        run.until("version 0 is restored", lambda: run.restores == [0])
        run.train(5)
        assert run.close_and_audit().ledger.totals()["dropped"][Reason.ROLLED_BACK]


def test_a_batch_that_a_trainer_already_holds_does_not_count_if_it_has_any():
    with story(homes=(0, 1)) as run:
        run.wait(2.0)  # until no stager has the snapshot that the run began with
        run.outvote("trainer-0", "trainer-1")
        run.until("version 0 is restored", lambda: run.restores == [0])
        run.train(5)
        run.close_and_audit()


def test_nor_are_they_replayed_by_a_stager_that_slept_through_one_restore_and_wakes_to_a_second():
    """Its assignment names only the second, whose checkpoint is later than all that the first undid."""
    soon = patch("headrace.protocol.recovery.restores.NO_REPLICA_SHARE", 0.02)
    with story(homes=(0, 1, 2, 0), lost_after_s=20.0) as run, soon:
        run.wait(2.0)
        run.kill("trainer-2", "trainer-3")  # the run would wait for a live one, and nothing would be undone
        run.next(GroupReport, lambda report: any(not status.node.trainers for status in report.statuses))
        run.pause("stager-2")
        run.break_links("stager-2")
        run.train(2)
        run.outvote("trainer-0", "trainer-1")
        run.until("version 0 is restored", lambda: run.restores == [0])

        run.start("trainer-3")
        run.until("it has joined", lambda: "trainer-3" in run.contributors(run.version))
        run.leave("trainer-3")
        run.until("its version is committed", lambda: run.committed > 0)
        run.wait(2.5)
        run.outvote("trainer-0", "trainer-1")
        run.until("that commit is restored", lambda: len(run.restores) == 2)

        run.wait(5.5)  # until every link that was dialled meanwhile has timed out
        run.resume("stager-2")
        run.start("trainer-2")
        run.until("it is back", lambda: "trainer-2" in run.contributors(run.version))
        run.train(5)
        run.close_and_audit()
