import numpy as np
import pytest

from benchmarks.allreduce import Series
from benchmarks.rounds.lockstep import Turn
from benchmarks.rounds.paced import open_board
from benchmarks.rounds.pauses import Pause, added_ms, weights_agree


def test_a_round_is_timed_from_the_last_call_to_the_last_optimizer_and_only_if_all_are_in_it():
    series, early = Series(), Turn(0, 1.0, 1.5, 1.75, 4, 7, 1)
    series.add([early, Turn(1, 1.25, 1.375, 1.5, 4, 7, 1)], 0.0, True)
    series.add([early, Turn(1, 1.25, 1.375, 1.5, 4, None, 1)], 0.0, True)
    assert (series.in_hand_ms, series.step_ms, series.versions) == ([250], [500], [7])


def test_a_pause_is_charged_with_the_longest_wait_of_any_trainer_but_its_victim(tmp_path):
    board = open_board(tmp_path, 3)
    board["reached_at"][:, 1:100] = np.arange(1, 100) / 10
    board["reached_at"][0, 10:30] = 0
    board["reached_at"][2, 35:37] = 0  # when the victim returns
    assert added_ms(board, Pause(1.0, spared=0), 100) == pytest.approx(200)
    assert added_ms(board, Pause(1.0), 100) == pytest.approx(2000)


def test_different_weights_at_one_version_are_noticed(tmp_path):
    board = open_board(tmp_path, 3)
    board["digest"][:2, 5] = 11
    assert weights_agree(board)
    board["digest"][2, 5] = 12
    assert not weights_agree(board)
