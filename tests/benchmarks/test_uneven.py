"""The uneven benchmark's workload, and its cases on two trainers."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.harness.workload import WORKLOADS, load_workload
from benchmarks.sst.launch import Tuning
from benchmarks.uneven.main import run_case, summarize

FROZEN = load_workload(WORKLOADS / "uneven.toml")
SMALL = replace(
    FROZEN,
    seconds=3,
    keepers=1,
    simulation=replace(FROZEN.simulation, ranks=2, feeders=1, heavy_ranks=1, step_s=0.5),
    training=replace(FROZEN.training, trainers=2, stagers=2, parameters=50_000, compute_ms=50),
)


def test_the_frozen_workload_is_as_uneven_as_it_says():
    sizes = FROZEN.kinds[0].lengths() * FROZEN.kinds[0].row_bytes
    assert np.log(sizes).std() == pytest.approx(1, rel=0.01)
    assert 16 * sizes.mean() == pytest.approx(FROZEN.batch_bytes, rel=0.001)
    times_s = np.array(
        [[FROZEN.compute_s(t, n, 1, FROZEN.batch_bytes) for n in range(400)] for t in range(16)]
    )
    assert np.sort(times_s.mean(1)) == pytest.approx([0.3] * 12 + [0.45] * 4, rel=0.02)
    assert times_s[0].std() == pytest.approx(0.03, rel=0.1)
    assert FROZEN.capacity_bytes_s == pytest.approx(
        (FROZEN.batch_bytes / 2 / times_s.mean(1)).sum(), rel=0.01
    )


def test_a_calm_run_gives_its_figures_and_keeps_the_promises(tmp_path):
    summary = summarize({"calm": run_case("calm", SMALL, tmp_path, Tuning())})
    assert summary["failures"] == []
    assert 0 < summary["goodput_share"] <= 1 and summary["p99_wait_steps"] > 0
    assert summary["peer_ratio"] is None and "peer_ratio" not in summary["missed_targets"]


def test_every_trainer_is_timed_after_a_crash_of_everything(tmp_path):
    result = run_case("rejoin", SMALL, tmp_path, Tuning())
    if "skipped" in result:
        pytest.skip(result["skipped"])
    assert result["failures"] == []
    assert len(result["loaded_s"]) == 2 and min(result["loaded_s"]) > 0
