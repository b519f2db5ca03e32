# Bug 420: in an ensemble that is one job, bridges read other members' streams

**How it showed.** With `sim-{rank}`, bridge 1 read `sim-2`, which was held out, and it was trained on. Other streams were never read.

**Who found it.** A tester from outside.

**Cause.** The fix of [bug 406](bug-406-bridge-members.md) added the member's first rank to the rank. Where no member is named, the rank already counts through the whole run.

**Fix.** `{rank}` is the number under which the producer puts, and is not worked out a second time.

**Cost.** None.

**Test.** `test_each_member_of_one_job_reads_a_stream_of_its_own` in `tests/bridge/test_pairs.py`.

**Tried by a second tester.** Names with `{rank}` held. Those without did not: see [bug 425](bug-425-bridges-of-one-job-read-a-part.md).
