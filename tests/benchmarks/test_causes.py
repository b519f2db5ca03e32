"""The account of the trainers' time, on turns made by hand."""

import pytest

from benchmarks.harness.causes import Turn, account


def seconds(trainers, began, ended, kills=()):
    shares = account(trainers, began, ended, kills)
    assert sum(shares.values()) == pytest.approx(1, abs=0.001)
    return {
        cause: round(share * (ended - began) * len(trainers), 1) for cause, share in shares.items() if share
    }


def test_each_second_of_a_run_without_kills_has_its_cause():
    fast = [Turn(1, 3, 3, 6, 1), Turn(6, 8, 8, 9, 2), Turn(9, 11, 11, 16, 3)]
    slow = [Turn(1, 3, 5, 6, 1), Turn(6, 8, 12, 13, None)]
    assert seconds([fast, slow], 0, 16) == {
        "for_batch": 2,
        "computing": 8,
        "computing_slowly": 2,
        "for_others": 2,
        "round_end": 4,
        "slow_round_ends": 4,
        "thrown_away": 7,
        "unfinished": 3,
    }


def test_the_waits_after_a_kill_and_undone_steps_are_outages():
    restarted = [Turn(10, 11, 11, 12, 3), Turn(0, 1, 1, 2, 1)]  # its processes come in any order
    survivor = [
        Turn(0, 1, 1, 2, 1),
        Turn(2, 3, 3, 4, None),
        Turn(10, 11, 11, 12, 3),
        Turn(13, 14, 14, 15, 4, True),
    ]
    assert seconds([restarted, survivor], 0, 15, kills=[2.5]) == {
        "computing": 4,
        "round_end": 4,
        "outages": 18,
        "for_batch": 1,
        "unfinished": 3,
    }


def test_only_the_part_of_a_turn_inside_the_window_counts():
    assert seconds([[Turn(0, 4, 4, 6, 1), Turn(6, 10, 10, 12, 2)]], 3, 8) == {"computing": 3, "round_end": 2}
