# Bug 3040: a trace gave its first phase to the next round

**How it showed.** `test_a_trace_of_a_live_run_has_every_process_in_causal_order` failed once. In its trace, round 42 was being decided before any of its gradients had begun.

**Who found it.** The project's own tests.

**Cause.** The leader's recorder took the round from the commit log's version, which rises as a swap lands. The round hears of that a little later. A recording that began in between gave round 41's `DECIDING` to round 42.

**Fix.** The recorder asks the round itself.

**What else was considered.** The test passed when it was run alone, and the trace's file had just begun to be written by a draft, so that was the first suspect. The kept trace showed the cause.

**Cost.** None.

**Test.** `tests/protocol/test_trace_rounds.py`.
