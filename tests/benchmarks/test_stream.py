from benchmarks.stream import main as stream


def test_a_small_stream_is_checked_against_its_ledger(tmp_path):
    small = ["--nodes", "2", "--batch-mb", "2", "--seconds", "1", "--sizes", "ragged", "--no-peer"]
    result = stream.main([*small, "--under", str(tmp_path)])
    assert result["promises_held"]
    assert result["gb_s"] > 0
