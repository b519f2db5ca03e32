# Bug 341: a feeder that returned after a long time stayed counted as lost

**How it showed.** A feeder with a backlog was paused for over 2,000 segments. It woke, and its backlog was trained on. The ledger had nothing lost, but `status` showed the backlog as `lost` for the rest of the run.

**Who found it.** Independent review and testing.

**Cause.** The log state forgot the lost feeder's account and its links' balances. On its return there was nothing to take the losses back from.

**Fix.** A lost feeder is not forgotten while anything is booked against it, unless an heir has shown it to be dead. The latest 1,024 are kept, so that the log state stays bounded.

**What is left.** A feeder is still miscounted in `status` if it is away for 2,000 segments while 1,024 more are lost for good. The ledger is right in any case.

**Cost.** Up to 1,024 more accounts in etcd.

**Test.** `test_a_feeder_that_returns_after_a_long_time_has_lost_nothing` in `tests/protocol/test_losses.py`. The test there that forgets a feeder now sets that bound to 0 for it.

**Why the rest stays.** To take a loss back, the leader needs that feeder's holding and its links' balances. The feeder cannot supply them: it does not know which of its last event batches were filed, nor what the stagers reported.
So something must be kept for each feeder that may return, and nothing says which will. Any bound on the log state leaves this case, and a larger one only moves it.
`tests/known/admitted/forgotten_feeder_stays_lost.py` shows it.

**Ended** by deleting the guess: see [reports say "unknown"](../unknown-in-reports.md).
