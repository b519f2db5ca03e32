from benchmarks import checkpoint


def test_a_checkpoint_from_two_trainers_shares_outlives_a_crash_of_everything(tmp_path):
    result = checkpoint.resume(parameters=3_000_000, trainers=2, every_s=1.0, directory=tmp_path, shares=2)
    assert result["failures"] == [] and result["resumed_from"] > 0
    assert result["checkpoint_mb"] >= 34 and result["keeper_peak_mb"] > 0
    assert result["resumed_from"] in checkpoint.versions_saved_from(2, tmp_path / "run")
