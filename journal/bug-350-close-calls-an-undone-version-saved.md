# Bug 350: `close` returned as if an undone version had been saved

**How it showed.** The only trainer validated for longer than the run waits. A newcomer had the run restored, trained and committed. The first trainer's `close` then returned with no error, and its script threw away the only copy.

**Who found it.** An independent tester.

**Cause.** It compared only version numbers, which go on through a restore.

**Fix.** A stager tells its trainers of each restore with the commits, and `close` raises if one undid the version that it holds.

**Cost.** One more field in `Committed`. A trainer that had no stager during the restore, and gets none before a second restore or the run's end, still goes by the numbers.

**Test.** `test_a_later_commit_does_not_pass_for_that_of_an_undone_version` in `tests/protocol/test_busy_trainer.py`.
