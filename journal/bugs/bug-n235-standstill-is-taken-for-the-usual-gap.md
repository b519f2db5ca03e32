# Bug N235: a large run takes a standstill for its usual gap

**Who found it.** The project's own documents: [offers](../offers.md#found-on-the-way).

**How it showed.** After an outage, up to six heartbeats were skipped although the next version was late.

**The cause.** `HeartbeatSkipping` held each version against the last gap, however long that was.

**The fix.** A gap counts for at most twice the one before it.

**The test.** `test_a_version_is_late_just_as_soon_after_a_standstill`, in `tests/protocol/test_heartbeat_skipping.py`.

**What it cost.** The heartbeats of a term's first round or two, none of which is now skipped.
