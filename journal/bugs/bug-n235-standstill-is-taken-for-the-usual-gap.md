# Bug N235: a large run takes a standstill for its usual gap

**Who found it.** The project's own documents: [offers](../offers.md#found-on-the-way).

**How it showed.** After an outage, up to six heartbeats were skipped although the next version was late.

**The cause.** `HeartbeatSkipping` held each version against the last gap, however long that was.

**The fix.** A gap counts for at most twice the one before it.

**The test.** `test_a_version_is_late_just_as_soon_after_a_standstill`, in `tests/protocol/test_heartbeat_skipping.py`.

**What it cost.** The heartbeats of a term's first round or two, none of which is now skipped.

## The story that it broke

The patch had waited because `test_a_trainer_that_was_left_alone_waits_for_the_rest_to_catch_up[2]` failed with it. That was an older fault, which other draws show without it.

Five nodes' links mend one by one, as TCP tries again. The first began to fetch a snapshot, but one node is no majority, so the lone trainer made up to six more versions until a second had bytes too. Each cost the first an update of 2 s.
Those that await a snapshot now count towards the majority, once any one is receiving (`Majority`, with a test in `tests/protocol/test_pacing.py`).

| **Simulated:** until all six have contributed; the test allows 20 s | Draws | Seconds | Over 20 |
|---|---|---|---|
| Before either change | 9 | 14.5 to 20.5 | 1 |
| With the patch, among other changes | 9 | 14.5 to 21.5 | 4 |
| With this too | 12 | 12 to 16.5 | 0 |

While most trainers await a snapshot that they cannot get, one slow node that is catching up can now set the pace.
