# Bug 109: a lone keeper went on from nothing, or from a backup

**How it showed.** With `keeper-0` deleted, `headrace run` trained from fresh weights and succeeded. With it put back from a backup, commit 217 became 48.

**Who found it.** The project's own developers.

**Cause.** All that showed how far the run had got was in the directory that was lost.

**Fix.** Each keeper notes the commit pointer's serial in `reached-N.json`, beside its directory: at each commit and change of phase, and else once a second. While one is in sight, no keeper founds the run,
or leads it from an earlier pointer. It stops with an error. The way on from older weights is a new run, from what `headrace export` saves. Going on in the same run would use version numbers again, or leave a gap in them.

**Cost.** One more small synced write a second, off the keeper's loop. A backup from the last second before a crash, with no commit since, can pass. So can one of the whole run directory.

**Test.** `test_a_lone_keeper_goes_on_neither_from_nothing_nor_from_a_backup`, in `tests/system/test_identity.py`. `tests/observer/test_planted.py` used this bug to plant a lost commit, and now deletes the note as well. `tests/system/test_separate_machines.py` expects the new file.
