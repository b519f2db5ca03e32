# Bug 349: a resumed run whose rank never found its feeder counted as a success

**How it showed.** The rank had another `HEADRACE_NODE`. Nothing was trained, and the launcher exited with 0.

**Who found it.** An independent tester.

**Cause.** A resumed run needed a gradient only if the ledger had new offers, and these never arrived.

**Fix.** A launch that trained nothing has failed if a rank noted a start that the ledger never heard of.

**Cost.** A launcher reads the ranks' notes as it begins.

**Test.** `test_a_resumed_run_whose_rank_finds_no_feeder_has_failed` in `tests/cli/test_last_exits.py`.
