# Bug 344: `status --watch` called a live run finished

**How it showed.** The watcher ran where a `move` had left copies of the keepers' directories. When the leader was killed it printed the close before the move, with `succeeded`, and exited with 0.

**Who found it.** An independent tester.

**Cause.** With no leader, any closed commit pointer on the disk passed for the end of the run that had just been seen.

**Fix.** A watcher ignores a commit pointer that is older than the one that it last heard from a leader.

**Test.** `test_a_watcher_does_not_take_an_earlier_close_for_the_end` in `tests/ledger/test_reading.py`.
