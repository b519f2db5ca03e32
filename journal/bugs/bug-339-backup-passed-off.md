# Bug 339: readers passed a backup off as the run's end

**How it showed.** A keeper's directory was put back from a backup. `headrace run` refused it, but `export` wrote its model, and `status` said that the run had succeeded.

**Who found it.** A tester from outside.

**Cause.** Only keepers looked at `reached-N.json`.

**Fix.** That note now has the committed version too. Readers refuse a copy that a commit or a resume has followed, unless given `--at-hand`, and then say so. The verdict is a failure.

**Cost.** A rescue by `export` from such a copy needs `--at-hand`. Older notes are read as before.

**Test.** `test_a_backup_is_read_only_on_request_beside_a_note_of_later_commits` in `tests/ledger/test_reading.py`.

**Tried by a second tester.** The note and `head.json` were written side by side, so on a slow disk a plain crash could leave the note a commit ahead. Readers then took the
directory for a backup, and an ensemble's next launch could not tell which members had finished. Readers now go by what the note says the keeper's own `head.json` had, which adds
`on_disk` to it and one more write for each commit. `tests/keeper/test_high_water.py` shows it.
