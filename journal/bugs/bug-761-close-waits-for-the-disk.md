# Bug 761: beside a paused feeder, a close waits for the run's file system

**How it showed.** The feeder was paused, and each `open` under `logs/` took a second. The rank's close took 2 s.

**Who found it.** An independent tester.

**Cause.** The fix of [bug 753](bug-753-rank-closes-with-no-feeder.md). A rank whose feeder does not answer within 40 ms writes the note of its ending itself.

**Fix.** None yet. A write cannot be given up without a thread, and a rank promises to start none. 753's fix is kept: that bug left the run waiting for ever, and this one needs a slow file system as well, and delays only the last call.

The ending must be put where it outlives both the rank and a paused feeder that is then killed. Each such place breaks another promise:

| Place | What it would break |
|---|---|
| None: trust a feeder that is connected | Bug 753 is back: the run waits for ever |
| The run's directory, as the process exits | The exit waits in its place, and a rank that is killed after its close leaves no note |
| A file in `/dev/shm` | Killed processes leave no shared memory behind. A feeder in another container does not see it. |
| A file in `/tmp` | That disk can stall too, and other users can take the name |
| A second process beside the feeder | Launchers end it with the feeder, and a pause of their group stops both |

For the same reason a close waits up to 40 ms for its feeder, though `headrace.h` says that no call waits for another process. Without that wait, every close would have to write the note.
That is part of this bug, and the promise stands as it is.

**Test.** `tests/known/samples/close_beside_a_paused_feeder_waits_for_the_disk.py`, which is expected to fail.

**Ended.** Notes are written on a thread, for which the rank waits 40 ms at most: see [crowded steps and slow notes](../crowded-steps.md).
