"""The uneven benchmark's workload, and its cases on two trainers."""

import os
import signal
import time

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.harness.evidence import gather_trainers
from benchmarks.harness.records import Desk
from benchmarks.harness.workload import WORKLOADS, changed, load_workload
from benchmarks.rounds.site import await_that
from benchmarks.sst.launch import Tuning
from benchmarks.sst.restarts import RestartingRun
from benchmarks.uneven.cases import MID_CASES, workload_of
from benchmarks.uneven.main import MID_ROLES, run_case, summarize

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


def test_the_later_workloads_are_what_they_say():
    large, jitter, burst = map(workload_of, ("large", "jitter", "burst"))
    assert [round(kind.row_bytes / 1e6) for kind in large.kinds] == [10, 34, 96]
    assert large.counts(0).tolist() == [[5, 2, 1]] * 3
    assert workload_of("single").capacity_bytes_s == large.capacity_bytes_s
    times_s = [jitter.compute_s(0, n, jitter.training.batch, 0) for n in range(2000)]
    assert np.log(times_s).std() == pytest.approx(0.3, rel=0.05)
    assert burst.counts(5).sum() == 5 * burst.counts(4).sum() == 5 * burst.counts(8).sum()


@pytest.mark.parametrize(
    ("case", "figure", "most"),
    [
        ("burst", "burst_share", 2),
        ("late_start", "late_start_dropped", 1),
        ("first_step", "first_step_block_ratio", np.inf),
    ],
)
def test_a_case_about_time_gives_its_figure(tmp_path, case, figure, most):
    changes = {"simulation": {"burst_steps": [2], "burst_factor": 5}, "training": {"first_batch_s": 1}}
    summary = summarize({case: run_case(case, changed(SMALL, changes), tmp_path, Tuning())})
    assert summary["failures"] == []
    assert 0 <= summary[figure] <= most


def test_both_sides_are_held_to_the_replay_share_in_batches_of_one(tmp_path):
    pytest.importorskip("adios2")
    workload = changed(SMALL, {"training": {"batch": 1, "by_count": True, "compute_ms": 20}})
    results = {
        case: run_case(case, workload, tmp_path / case, Tuning(1)) for case in ("single", "single_peer")
    }
    summary = summarize(results)
    assert summary["failures"] == []
    assert 0 < summary["large_share"] <= 1 and summary["large_peer_ratio"] > 0
    peer = results["single_peer"]
    assert peer["replayed_share"] == pytest.approx(0.5, abs=1 / peer["versions"])


def test_every_trainer_is_timed_after_a_crash_of_everything(tmp_path):
    result = run_case("rejoin", SMALL, tmp_path, Tuning())
    if "skipped" in result:
        pytest.skip(result["skipped"])
    assert result["failures"] == []
    assert len(result["loaded_s"]) == 2 and min(result["loaded_s"]) > 0


def tiny(case):
    """The case's own samples and switches, on three small trainers. Its kills come 2 s apart."""
    workload = workload_of(case)
    faults = [replace(fault, first_s=1 + 2 * n, for_s=0.2) for n, fault in enumerate(workload.faults)]
    training = {"trainers": 3, "stagers": 3, "parameters": 200_000, "layers": 2, "batch": 4, "compute_ms": 50}
    changes = {"simulation": {"ranks": 2, "feeders": 1, "step_s": 0.5}, "training": training}
    if faults:
        return replace(changed(workload, changes), seconds=7, faults=tuple(faults))
    return replace(changed(workload, changes), seconds=3, keepers=1)


def test_the_mid_size_workloads_are_what_they_say():
    heavy, hooked, churning = map(workload_of, ("heavy", "hooked", "churning"))
    batches = heavy.kinds[0].lengths() * heavy.kinds[0].row_bytes / heavy.batch_bytes
    assert 1 / (batches > 1).mean() == pytest.approx(900, rel=0.15)
    assert batches.max() == pytest.approx(2.5, rel=0.05)
    times_s = [hooked.compute_s(0, n, hooked.training.batch, 0) for n in range(2000)]
    assert np.log(times_s).std() == pytest.approx(0.3, rel=0.05)
    kills_s = sorted(at for f in churning.faults for at in np.arange(f.first_s, 90, f.every_s))
    assert np.diff(kills_s).tolist() == [15] * 5


@pytest.mark.parametrize("case", MID_CASES)
def test_a_mid_size_case_learns_and_accounts_for_all_of_its_time(tmp_path, case):
    if case.endswith("peer"):
        pytest.importorskip("adios2")
    summary = summarize({case: run_case(case, tiny(case), tmp_path, Tuning(64))})
    assert summary["failures"] == []
    assert 0 < summary["held_out_loss"][case] <= 1
    assert case.endswith("peer") or 0 <= summary[f"{case}_share"] <= 1
    causes = summary["time_by_cause"][case]
    assert sum(causes.values()) == pytest.approx(1, abs=0.001)
    assert (causes["outages"] > 0) == case.startswith("churning")


def test_the_peer_gives_a_killed_trainers_successor_the_survivors_state(tmp_path):
    pytest.importorskip("adios2")
    desk = Desk(tmp_path)
    desk.set_up(replace(tiny("churning_peer"), seconds=300))

    def have_stepped(processes):
        logs = gather_trainers(desk.notebooks())
        return sum(sum(bool(offer.version) for offer in log.offers) >= 3 for log in logs) == processes

    with RestartingRun(desk, [MID_ROLES, "peer"], Tuning(64)) as run:
        run.await_start()
        desk.announce(time.monotonic())
        await_that(lambda: have_stepped(3), "three steps of each trainer")
        run.hold("trainer-0")
        os.kill(run.pid("trainer-0"), signal.SIGKILL)
        run.release("trainer-0")
        await_that(lambda: have_stepped(4), "three steps of the successor")
    logs = gather_trainers(desk.notebooks())
    assert max(log.weights[0].version for log in logs) >= 3
    states = {(weights.version, weights.digest) for log in logs for weights in log.weights}
    assert len(states) == len(dict(states))
