# Bug 761: beside a paused feeder, a close waits for the run's file system

**How it showed.** The feeder was paused, and each `open` under `logs/` took a second. The rank's close took 2 s.

**Who found it.** An independent tester.

**Cause.** The fix of [bug 753](bug-753-rank-closes-with-no-feeder.md). A rank whose feeder does not answer within 40 ms writes the note of its ending itself.

**Fix.** None yet. A write cannot be given up without a thread, and a rank promises to start none. 753's fix is kept: that bug left the run waiting for ever, and this one needs a slow file system as well, and delays only the last call.

**Test.** `tests/known/samples/close_beside_a_paused_feeder_waits_for_the_disk.py`, which is expected to fail.
