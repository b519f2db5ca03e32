# 3053: an early stop is called a cut after a reboot

**How it showed.** Both trainers closed in training on. The leader and the later one's stager were restarted before the close, and the run failed as cut short, twice in two runs. Everything was committed.

**Who found it.** An independent check of a record of requests under faults.

**Cause.** It comes from the fix for [2052](bug-2052-outage-ends-the-training-on.md). That a trainer chose to leave is only in the memory of the leader and of its stager.

**Fix.** None was tried: the choice has to go into the ledger. The fix for 2052 stays, since a false success after any outage is worse than this false failure.

**Test.** `tests/known/faults/early_stop_fails_after_a_reboot.py`, which is expected to fail.

**Ended.** The choice to leave is now in the log state: see [the journal](../success-on-committed-facts.md).
