"""A tiny instance of the step benchmark, and its checks and figures on boards made by hand."""

import numpy as np
import pytest
import torch

from benchmarks.harness import layered
from benchmarks.step import main as step
from benchmarks.step.board import MISSED, Board
from benchmarks.step.disturbances import Disturbance, effects_of
from benchmarks.step.replay import check_means
from benchmarks.step.setup import SEED, Setup
from benchmarks.step.trainer import adam, fold

TINY = Setup(20_000, 2, compute_ms=0, rounds=0, batch=128, trainers=8)


def test_a_tiny_instance_gives_its_ratios_and_checks_every_mean(tmp_path):
    sizes = ["parameters=50_000", "layers=4", "compute_ms=30", "batch=16", "trainers=3", "stagers=3"]
    cases = ["--only", "general_25m", "missed_round_25m", "at_step_25m", "--rounds", "10"]
    result = step.main([*cases, "--setup", *sizes, "sample_kb=1", "--under", str(tmp_path)])
    assert result["failures"] == []
    assert min(result[key] for key in ("ddp_ratio_25m", "each_bucket_ratio_25m", "missed_round_ratio")) > 0
    assert min(result["plain_ratio_25m"], result["at_step_ratio_25m"]) > 0
    assert result["longest_miss_streak"] is not None
    assert result["ddp_ratio_1m"] is None
    del result["peers"]["plain_25m"]  # which has no means
    for run in *result["cases"].values(), *result["peers"].values():
        assert run["means_checked"] >= 10
    for run in result["cases"]["general_25m"], result["peers"]["ddp_25m"]:
        assert sum(run["time_by_cause"].values()) == pytest.approx(1, abs=0.001)
        assert run["time_by_cause"]["computing"] > 0
    assert list(tmp_path.iterdir()) == []


def write_batch(board, trainer, *fields):
    own = board.trainers[trainer]
    own["batches"][own["begun"]] = (*fields, 0)
    own["ready"], own["begun"], own["finished"] = 1, own["begun"] + 1, own["finished"] + 1


def trained(directory, spoil):
    """The board of four versions in one process. `spoil` may change how the second one's mean is made."""
    board = Board(directory)
    model = layered.LayeredModel(TINY.parameters, TINY.layers, SEED, layered.SimulatedAccelerator(2))
    optimizer, samples = adam(model.parameters()), [TINY.batch_of(t) for t in range(TINY.trainers)]
    for base in range(5):
        period, spread = fold(model)
        shares = np.array(samples) / sum(samples)
        if base == 1:
            spoil(shares=shares)
        for trainer, share in enumerate(shares):
            write_batch(board, trainer, 0, 0, base, base + 1, samples[trainer], 0, spread, -1)
            board.trainers["batches"]["weights"][trainer, base] = board.keep_weights(period)
            before = [torch.zeros_like(w) if w.grad is None else w.grad for w in model.weights]
            optimizer.zero_grad()
            model(layered.targets(TINY.layers, SEED, trainer, base)).backward()
            for weight, total in zip(model.weights, before, strict=True):
                weight.grad = total + share * weight.grad
        if base == 1:
            spoil(mean=model.weights[1].grad.view(-1).numpy())
        optimizer.step()
        optimizer.zero_grad()
    return board


def spoiling(part, change):
    return lambda **parts: change(parts[part]) if part in parts else None


@pytest.mark.parametrize(
    "spoil",
    [
        pytest.param(spoiling("shares", lambda s: s.put(7, 0)), id="a contribution left out"),
        pytest.param(spoiling("shares", lambda s: s.fill(1 / 8)), id="not weighted by samples"),
        pytest.param(spoiling("shares", lambda s: np.multiply(s, 1.01, out=s)), id="a wrong divisor"),
        pytest.param(spoiling("mean", lambda m: m.put(5000, m[5000] + 0.01)), id="one element"),
        pytest.param(spoiling("mean", lambda m: m.put(-1, np.nan)), id="the last element not a number"),
        pytest.param(spoiling("mean", lambda m: np.copyto(m[:1024], m[1024:2048])), id="a misplaced piece"),
    ],
)
def test_a_wrong_mean_is_found_in_its_own_version(tmp_path, spoil):
    _, (problem,) = check_means(trained(tmp_path, spoil), TINY)
    assert "a weight of version 2 is off" in problem


def test_right_means_pass_and_a_stale_gradient_does_not(tmp_path):
    board = trained(tmp_path, lambda **_: None)
    assert check_means(board, TINY)[1] == []
    board.trainers["batches"]["version"][3, 1] += 1
    assert "gradient from version 1 is in version 3" in check_means(board, TINY)[1][0]


def test_a_disturbance_is_charged_with_the_others_wait_and_the_victims_misses(tmp_path):
    board = Board(tmp_path)
    for version, ended in enumerate([1, 2, 3.25, 4.25, 5.25, 6.25, 7.25], start=1):
        write_batch(board, 0, ended - 1, ended, version - 1, version, 1, 0, 0, -1)
    for began, ended, base, version in (0, 1, 0, 1), (1, 2, 1, 2), (2, 4.5, 2, MISSED), (4.5, 5.5, 4, MISSED):
        write_batch(board, 1, began, ended, base, version, 1, 0, 0, -1)
    pause = Disturbance(victim=1, began=2.5, ended=4.4)
    assert effects_of(board, pause, 7.5, 1000)["rounds_away"] is None
    write_batch(board, 1, 6.25, 7.25, 6, 7, 1, 0, 0, -1)
    effects = effects_of(board, pause, 7.5, 1000)
    assert (effects["added_ms"], effects["miss_streak"], effects["rounds_away"]) == (250, 2, 3)
