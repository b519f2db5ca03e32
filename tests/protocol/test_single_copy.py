"""The mean is finished, but only on one node (I9). If that died after the decision, nobody could apply it."""

import pytest

from headrace.core.messages import GroupReport, Slice
from headrace.protocol.invariants import InvariantViolation
from headrace.protocol.round.attempt import MEAN
from headrace.protocol.round.copies import Copies
from headrace.protocol.run.membership import Membership
from tests.protocol.machines import OneRound
from tests.protocol.rig import sealed
from tests.protocol.script import KEEPERS, story


def test_a_root_that_dies_with_the_only_copy_has_made_no_version():
    with story() as run:
        spread, version = run.hold(Slice, lambda piece: piece.stage == MEAN), run.version
        run.next(
            GroupReport, lambda report: any(s.sums.update and s.version == version for s in report.statuses)
        )
        run.wait(0.2)
        assert spread.caught and run.version == version

        root = run.seen(Slice, lambda piece: piece.stage == MEAN)[-1].sender
        run.kill(root)
        spread.release()
        run.train(3)
        assert run.restores == []


def test_the_owners_of_two_rows_are_two_copies_only_while_no_link_is_known_to_be_cut():
    for rows_are_whole, phase in (True, "DECIDING"), (False, "SUMMING"):
        leader = OneRound(4, width=2)
        leader.rows_are_whole = rows_are_whole
        leader.at(0.0, *map(sealed, (1, 2, 3, 4)))
        in_pieces = (leader.holding(stager, update=0, share=99) for stager in (1, 2, 3, 4))
        assert leader.at(0.1, *in_pieces)[0] == "SUMMING"
        assert leader.at(0.1, leader.holding(1, update=99, share=99))[0] == phase


def expel_one_that_answers_to_the_last(run, stager: int) -> None:
    """Its link is back before its death is published, so it answers each heartbeat that it is still sent."""
    others = [f"node-{n}" for n in range(len(run.site.of("stager"))) if n != stager]
    run.cut(f"node-{stager}", [*others, *KEEPERS])
    run.wait(0.9)
    death = run.catch_swap(lambda pointer: pointer.segment != run.pointer.segment and has_expelled(run))
    run.site.network.cuts.clear()
    run.site.network.retry(within_s=0.0)
    run.wait(0.3)
    death.release()


def has_expelled(run) -> bool:
    return any(b"Lost" in data for disk in run.site.platters for data in disk.files.values())


def test_a_stager_that_has_been_declared_dead_is_owed_no_copy_though_it_answered_a_moment_ago():
    """Seed 2500177, in which the monitor counted it, and so took the one that was left not to be alone."""
    with story(homes=(0,), stagers=2, lost_after_s=1.0, compute_s=0.02) as run:
        expel_one_that_answers_to_the_last(run, 1)
        run.train(5)


def test_the_monitor_still_wants_two_copies_from_the_two_that_are_left(monkeypatch):
    with story(homes=(0,), stagers=3, lost_after_s=1.0, compute_s=0.02) as run:
        expel_one_that_answers_to_the_last(run, 2)
        run.train(5)
        monkeypatch.setattr(Copies, "in_stagers", lambda copies, _: next(iter(copies._wholes.values()), 0))
        monkeypatch.setattr(Copies, "is_at_hand", lambda *_: True)
        run.hold(Slice, lambda piece: piece.stage == MEAN)
        with pytest.raises(InvariantViolation, match="I9"):
            run.train(3)


def versions_during_a_hiccup_after_pauses() -> int:
    with story(homes=(0,), stagers=2, compute_s=0.002) as run:
        for pause_s in 0.3, 0.3, 0.3, 0.075:
            run.train(10)
            run.wait(0.2)
            run.pause("stager-1")
            before = run.version
            run.wait(pause_s)
            run.resume("stager-1")
        return run.version - before


def test_a_stager_that_is_suspected_in_haste_is_still_owed_its_copy(monkeypatch):
    """Seed 3500143, in which frequent pauses had shortened the leader's patience."""
    assert versions_during_a_hiccup_after_pauses() <= 1  # whose mean it had already
    monkeypatch.setattr(Membership, "are_gone", lambda *_: True)
    assert versions_during_a_hiccup_after_pauses() > 1
