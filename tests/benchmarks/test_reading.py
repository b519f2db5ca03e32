from benchmarks import reading


def test_each_reader_finds_every_sample(tmp_path):
    result = reading.main(["--feeders", "8", "--steps", "1", "--under", str(tmp_path)])
    assert result["ledger"]["found"] == result["samples"]["found"] == result["offered"]
    assert 0 < result["spans"]["found"] < result["offered"]
