# A `best_by` that was set after the close was ignored

**How it showed.** `export --best` wrote the checkpoint with the best held-out loss, whose score was 1.40 where the lowest was 0.05.

**Who found it.** Independent review and testing.

**Cause.** Readers went by the setting that the last leader had written into the commit pointer.

**Fix.** `export`, `checkpoints`, `retrain`, and `status` of a run with no leader go by their own run.toml. The pointer's copy is for keepers, which decide what is kept.

**Test.** `test_a_reader_goes_by_its_own_best_by` in `tests/protocol/test_reported_scores.py`.
