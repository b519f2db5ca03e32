# Bug 3011: `stop` reported an old close

**How it showed.** On the machine of a keeper that had missed a resume, with the others down, `stop` exited with 0 and printed close 1. `export --close 1` then gave the first job's weights.

**Who found it.** Independent review and testing.

**Cause.** `stop` heeded the reader's doubts only if a keeper was silent or refused it, and not if their ports were merely closed.

**Fix.** It always heeds them, unless it has itself heard the run open before that close. `retrain` does too before it calls a run closed, and `status` says beside such a close that other keepers may have more.

**Cost.** With no shared file system, a second `stop` of a run that has really closed now fails, after 15 s.

**Test.** `test_stop_and_an_unconfirmed_keeper_believe_a_close_only_where_a_reader_would`, in `tests/ledger/test_old_disks.py`.
