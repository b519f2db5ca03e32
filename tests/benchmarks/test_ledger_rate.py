from benchmarks.ledger import main as ledger


def test_every_row_and_receipt_reaches_the_disk(tmp_path):
    options = "--only rate --feeders 128 --seconds 1 --compact-after-mb 0.1"
    result = ledger.main([*options.split(), "--under", str(tmp_path)])
    assert result["exact"]
    assert result["ranks"] == 1024 and result["segments_gb_h"] > 0


def test_a_built_ledger_passes_its_audit_before_and_after_it_shrinks(tmp_path):
    """The benchmark raises if an audit fails or misses a sample."""
    result = ledger.lasting.measure(tmp_path / "run", feeders=16, steps=1, compact_after_mb=0.3, export=False)
    assert result["archive_gb"] > 0 and result["shrunk_gb_h"] > 0
