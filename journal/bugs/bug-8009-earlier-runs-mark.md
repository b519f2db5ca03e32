# Bug 8009: an earlier run's mark kept a new run from starting

**How it showed.** A new run was made at the path of an earlier one, whose keepers' directories were moved away as advised. It was told that it had lost its data.

**Who found it.** Independent review and testing.

**Cause.** `reached-N.json` did not say whose it was. Nor did `begun`.

**Fix.** Both have the run's id, and another run's are passed over. A mark of an earlier format has none, and must still count, so the error now names the files.

**Cost.** The form of the two files.

**Test.** `test_the_marks_of_an_earlier_run_at_the_same_path_bind_nobody`, in `tests/ledger/test_old_disks.py`.
