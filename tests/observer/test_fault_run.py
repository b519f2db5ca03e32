"""A short run of real faults under the observer. How fast it recovers is for the benchmark to judge."""

from benchmarks.chaos import main as chaos

FAULTS = ["kill reducer", "kill active keeper", "pause training node", "kill simulation node", "no trainers"]


def test_every_promise_holds_through_faults_and_a_crash_of_everything(tmp_path):
    only = [f"--only={fault}" for fault in FAULTS]
    size = ["--trainers=4", "--ranks=2", "--calm=2", f"--faults={len(FAULTS)}"]
    result = chaos.main(["--seed=2", f"--directory={tmp_path / 'run'}", *size, *only])
    assert result["violations_by_promise"] == {}
    assert result["faults_fired"] == len(FAULTS) + 1
    assert result["closed"] and result["restores"] >= 2  # version 0 is one
    assert result["offered_samples"] > 3 * result["used_samples"] > 0
