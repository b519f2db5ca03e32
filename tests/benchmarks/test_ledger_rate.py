from benchmarks.ledger import main as ledger


def test_every_row_and_receipt_reaches_the_disk(tmp_path):
    result = ledger.main(["--feeders", "128", "--seconds", "1", "--under", str(tmp_path)])
    assert result["exact"]
    assert result["ranks"] == 1024 and result["bytes_on_disk_an_hour"] > 0
