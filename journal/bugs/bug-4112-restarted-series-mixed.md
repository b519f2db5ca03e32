# A restarted series mixed its attempts (4112)

**Found by** independent review and testing.

**How it showed.** Iterations that were done again had the abandoned fields with the new `time`, and one pair went from one attempt to the other.

**Cause.** The series was read by random access, sorted by number. ADIOS2 then gives a variable's first step and an attribute's last.

**Fix.** BP is read step by step, through the bridge's `Step` and `Rewinds`. See [the design](../replay-only-reads.md).

**Test.** `test_a_restarted_series_gives_each_attempt_apart`.

**Cost.** A repeated iteration that is compressed needs an adios2 with its operator.
