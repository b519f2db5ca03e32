import pytest

from headrace.protocol.round.clearance import Clearance


def after_rounds(round_s):
    """The last of them ended at 0."""
    clearance = Clearance(-10.0)
    for n in range(-3, 1):
        clearance.note_decision(n * round_s)
    return clearance


def put_off_at(clearance, chore_s, longest_s=0.3):
    """The first and the last millisecond of a round that never ends."""
    times = [ms for ms in range(2000) if clearance.put_off_s(chore_s, longest_s, (ms + 0.5) / 1000)]
    return times[0], times[-1]


@pytest.mark.parametrize(
    ("round_s", "chore_s", "expected"),
    [(0.5, 0.03, (410, 529)), (1.0, 0.5, (775, 1074)), (0.06, 0.03, (30, 69))],
    ids=["usual", "no_longer_than_any_can_bear", "half_of_a_quick_round_is_left"],
)
def test_chores_wait_from_just_before_a_version_is_due_until_it_is_overdue(round_s, chore_s, expected):
    assert put_off_at(after_rounds(round_s), chore_s) == expected


def test_they_go_on_at_the_decision():
    clearance = after_rounds(0.5)
    assert clearance.put_off_s(0.03, 0.3, 0.49) == pytest.approx(0.04)
    clearance.note_decision(0.5)
    assert clearance.put_off_s(0.03, 0.3, 0.501) == 0


def test_none_waits_for_two_rounds():
    clearance = after_rounds(0.02)
    waits = []
    for n in range(4):
        waits.append(clearance.put_off_s(0.03, 0.3, 0.02 * n + 0.015) > 0)
        clearance.note_decision(0.02 * (n + 1))
    assert waits == [True, False, True, False]


def test_a_new_leader_keeps_only_the_feeders_and_the_metrics_waiting_and_not_for_long():
    clearance = Clearance(0.0)
    assert clearance.put_off_s(0.03, 0.3, 0.0) == 0
    assert [clearance.is_taking_over(0.03, now) for now in (0.5, 0.6)] == [True, False]
    assert [clearance.is_taking_over(1.0, now) for now in (1.4, 1.6)] == [True, False]
    clearance.note_decision(0.2)
    assert not clearance.is_taking_over(0.03, 0.2)
