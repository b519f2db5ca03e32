# Bug 2102: SIGTERM to one stager got its heir lost

**Who found it.** Independent review and testing.

**How it showed.** After 80 s of one rank that put 64 MB at a time, SIGTERM to one of two stagers stalled the other for 20 s. All 160,000 used samples went.

**Cause.** `Heir` entered the whole reservoir in a `SampleSet` in one turn, and that sorted all of a put's ranges for each block.

**Fix.** A reservoir keeps [an index by put](../reservoir-sweeps.md), in which an heir looks up only what arrives. `SampleSet` bisects. In the same run the heir's trainer now pauses for 0.3 s.

**Cost.** An entry of a dictionary for each put in a reservoir.

**Test.** `test_a_retrain_a_joiner_a_bequest_and_a_close`, in `tests/protocol/test_large_reservoir.py`.
