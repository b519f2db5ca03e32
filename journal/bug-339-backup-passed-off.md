# Bug 339: readers passed a backup off as the run's end

**How it showed.** A keeper's directory was put back from a backup. `headrace run` refused it, but `export` wrote its model, and `status` said that the run had succeeded.

**Who found it.** A tester from outside.

**Cause.** Only keepers looked at `reached-N.json`.

**Fix.** That note now has the committed version too. Readers refuse a copy that a commit or a resume has followed, unless given `--at-hand`, and then say so. The verdict is a failure.

**Cost.** A rescue by `export` from such a copy needs `--at-hand`. Older notes are read as before.

**Test.** `test_a_backup_is_read_only_on_request_beside_a_note_of_later_commits` in `tests/ledger/test_reading.py`.
