# Bug 406: an ensemble's bridges all read member 0's stream

**How it showed.** With `sim-{rank}`, two members had the same samples, and the held-out loss was measured on what was trained on.

**Who found it.** Independent review and testing.

**Cause.** `{rank}` was the number within the member.

**Fix.** It is the rank's number in the whole run.

**Cost.** An ensemble whose names told members apart in another way, and had `{rank}` too, must renumber its streams.

**Test.** `test_each_member_reads_a_stream_of_its_own` in `tests/bridge/test_pairs.py`.
