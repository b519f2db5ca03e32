# Bug 212: members that were never trained on counted as finished

**How it showed.** Members exited while the trainer was still loading. Its typo then ended the launch, and the corrected launch skipped them, the held-out ones first.

**Who found it.** Independent review and testing.

**Cause.** `finished-members` went by exit statuses alone.

**Fix.** The next launch checks each line against the ledger, as of the latest checkpoint. A member has finished if its ranks closed their producers, none of its samples was lost, rolled back or cut off by the run's end,
and some were used or held out. Held-out members run again whenever any other does, since their samples were only in memory.

**Cost.** A relaunch of an ensemble reads the whole ledger once. A member that lost only a few samples is run again whole, and so is one that opens no producer.
Each line of `finished-members` gains a segment's number; older lines are read, and judged by all of that member's starts.

**Test.** `test_members_that_were_never_trained_on_are_run_again` in `tests/cli/test_failures.py`.
