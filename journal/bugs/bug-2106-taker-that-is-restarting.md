# Bug 2106: a stager whose only taker was restarting left with everything

**Who found it.** Independent review and testing.

**How it showed.** The second of two stagers got SIGTERM before the first had joined again. It exited at once, with both nodes' samples.

**Cause.** `Parting` took "no taker just now" for "none will come".

**Fix.** It [waits for one](../bequests-with-receipts.md) for `lost_after_s`, unless it has always been alone or the keepers have gone.

**Cost.** The last stager of several takes up to `lost_after_s` to exit.

**Test.** `test_it_waits_for_a_taker_that_is_starting_again`, in `tests/protocol/test_farewell.py`.
