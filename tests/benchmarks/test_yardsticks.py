"""The arithmetic of `benchmarks tail` and of the fair yardstick, on made-up times."""

import json
from types import SimpleNamespace

import pytest

from benchmarks.harness.workload import WORKLOADS, load_workload
from benchmarks.scaling import judge
from benchmarks.scaling.yardstick import Exchange, yardstick
from benchmarks.tail.board import Board
from tests.simulator import capped

EXCHANGE = Exchange(parameters=1e6, compute_s=0.5, layers=4, backward_share=2 / 3)


def board_with(gradients):
    board = Board(4)
    board.gradient_at[1] = 10.000, 10.002, 10.003, 10.009
    board.told_at[1], board.row[1] = (10.010, 10.011, 10.030, 10.017), (0, 0, 1, 1)
    board.gradients[1] = gradients
    return board


def test_the_tail_runs_from_the_last_gradient_until_one_in_every_row_is_told():
    assert board_with(4).phases_ms(1) == pytest.approx([9, 1, 7, 13])


def test_a_gradient_that_is_left_out_does_not_shorten_the_tail():
    assert board_with(3).phases_ms(1) == pytest.approx([3, 7, 7, 13])


@pytest.mark.parametrize(
    ("exchange", "links", "seconds"),
    [
        (EXCHANGE, [70e6] * 8, 0.5 + 0.1 / 4),  # only the last layer shows
        (EXCHANGE, [7e6] * 8, 0.5 + 1.0 - 0.25),  # busy from the first layer on
        (EXCHANGE, [70e6], 0.5),
        (Exchange(1e6, 0.5, 1, 2 / 3, nodes_a_link=4), [80e6] * 2, 0.5 + 0.2),
    ],
)
def test_the_ideal_moves_two_models_through_each_link(exchange, links, seconds):
    assert exchange.ideal_s(links) == pytest.approx(seconds)


def test_one_slow_link_costs_the_ideal_only_its_gradient():
    assert EXCHANGE.ideal_s([7e6, *[70e6] * 8]) == pytest.approx(0.525 * 9 / 8)


def test_the_yardstick_is_the_ideals_time_over_ours_times_what_counted():
    figures = yardstick(EXCHANGE, 0.5 / 0.7 * 0.9, [70e6] * 8, [0.7, 0.8, 0.95])
    assert figures == {"ideal_ms": 525, "ideal_share": 0.675, "ratio_to_8": 0.804}
    assert set(yardstick(EXCHANGE, 0.8, [], []).values()) == {None}


@pytest.mark.parametrize(("closes_at", "version_ms"), [(2.9, 1000), (12.0, 4000)])
def test_a_runs_pace_counts_cut_batches_and_a_last_standstill(closes_at, version_ms):
    workload = load_workload(WORKLOADS / "machines-1m.toml")  # 16 batches of 16, in 0.5 s
    moves = [SimpleNamespace(version=version, time=version - 1.0) for version in (1, 2, 3)]
    offers = [SimpleNamespace(version=version, size=8) for version in (1, 2, 3) for _ in range(16)]
    evidence = SimpleNamespace(
        workload=workload,
        trainers=[SimpleNamespace(moves=moves)],
        closes_at=closes_at,
        counted=lambda: offers,
    )
    pace = judge.pace(evidence)
    assert pace["counted"] == 0.5 and pace["share"] == pytest.approx(250 / pace["version_ms"], abs=1e-3)
    assert pace["version_ms"] == version_ms


def test_a_named_case_of_the_model_gives_the_yardstick_and_takes_no_other_option(capsys, monkeypatch):
    monkeypatch.setattr("gc.set_threshold", lambda _: None)
    capped.main(["--case", "thin_8"])
    figures = json.loads(capsys.readouterr().out)
    assert figures["ideal_ms"] == 525 and figures["ratio_to_8"] == 1
    assert figures["ideal_share"] == pytest.approx(figures["share"] * 1.05, abs=1e-3)
    with pytest.raises(SystemExit):
        capped.main(["--case", "thin_8", "--nodes", "64"])
