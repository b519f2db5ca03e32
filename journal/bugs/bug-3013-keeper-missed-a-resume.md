# Bug 3013: a keeper that had missed a resume exited with 0

**How it showed.** After a power cut it was the first to be back. It heard nobody, took the old close on its disk for the run's end, and exited with 0. Its restart loop ended, and the other two waited for it for ever.

**Who found it.** Independent review and testing.

**Cause.** After 10 s, a close that nobody had confirmed counted as one that somebody had.

**Fix.** A keeper exits with 0 only if it has been [confirmed](bug-3010-empty-keeper-vouches.md), or sees enough directories that a reader would have no doubt. Otherwise it exits with 3, says why, and is started again. A record that it had once seen the close confirmed would not do: this keeper had.

**Cost.** With no shared file system, a keeper that is restarted after the others have left a run that has really closed exits with 3 too. It cannot tell the two cases apart.

**Test.** `test_stop_and_an_unconfirmed_keeper_believe_a_close_only_where_a_reader_would`, in `tests/ledger/test_old_disks.py`.
