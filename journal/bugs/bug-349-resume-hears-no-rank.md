# Bug 349: a resumed run whose rank never found its feeder counted as a success

**How it showed.** The rank had another `HEADRACE_NODE`. Nothing was trained, and the launcher exited with 0.

**Who found it.** An independent tester.

**Cause.** A resumed run needed a gradient only if the ledger had new offers, and these never arrived.

**Fix.** A launch that trained nothing has failed if a rank noted a start that the ledger never heard of.

**Cost.** A launcher reads the ranks' notes as it begins.

**Test.** `test_a_resumed_run_whose_rank_finds_no_feeder_has_failed` in `tests/cli/test_last_exits.py`.

**Tried by a second tester.** A resumed run that was stopped during the simulation's set-up read as failed, if a rank opened its Producer in the 3 s after the close.
A launcher now counts only the starts that were noted by the time it saw the stream end: `test_a_rank_that_opens_its_producer_after_a_stop_does_not_fail_a_resumed_run`.
