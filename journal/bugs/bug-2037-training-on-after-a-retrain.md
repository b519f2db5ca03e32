# Bug 2037: training on counted versions that a retrain had undone

**How it showed.** 400 versions were asked for. After a retrain from their beginning, the run closed with about 150 that survived.

**Who found it.** Independent testing.

**Cause.** The count went by the checkpoint that a version restores, which for a retrain is itself.

**Fix.** The log state notes each stretch of training on, and counts those that `core/undoing.py` leaves. So going back to an abandoned checkpoint counts its versions again.

**Cost.** None.

**Test.** `test_training_on_counts_only_the_versions_in_the_history`, in `tests/protocol/test_retrain.py`.
