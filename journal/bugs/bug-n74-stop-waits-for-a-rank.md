# Bug N74: after a stop, the launcher waited for a rank that had never put

**How it showed.** Rank 0 put while rank 1 was still setting up. After `headrace stop`, rank 1 simulated for nobody, and was waited for. So was a driver that repeated an earlier launch's members.

**Who found it.** The project's own documents.

**Cause.** A rank that was never heard of was spared, as it may be writing the others' output. And a driver's next member looked finished, by the earlier launch's record.

**Fix.** Such a rank is ended if a rank of the same simulation was still open at the close. A member that a driver opens after the close counts as finished only if it ended in this launch.

**Cost.** The launcher reads the ledger once more if a rank starts after the close.

**Test.** `test_a_stop_ends_a_rank_that_never_put_with_the_one_that_did`, and `test_a_stop_ends_a_driver_that_repeats_an_earlier_launchs_members`, in `tests/cli/test_last_exits.py`.
