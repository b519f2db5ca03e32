# Bug 3029: an interrupted export left new tables beside old ones

**How it showed.** Ctrl-C, as the first table was replaced, left `samples` of two jobs beside `versions` of one.

**Who found it.** Independent review and testing.

**Cause.** Twelve files were renamed one by one, and none had been synced.

**Fix.** `core/drafts.py` syncs the new files, moves all the old ones aside, and then moves the new ones in. An exception undoes the moves, and two exports of a run take turns. SIGKILL in that moment leaves some tables missing, which a query reports, and never a mixture.

**What else was considered.** Swapping the whole directory is atomic, but it may hold the user's own files, and NFS has no `RENAME_EXCHANGE`. The first version took turns by a lock beside the tables. Another account could have held that one, so it is on the run's directory.

**Cost.** Twelve syncs.

**Test.** `tests/core/test_drafts.py`, which interrupts before and after each rename.
