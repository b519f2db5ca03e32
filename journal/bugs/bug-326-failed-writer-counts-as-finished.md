# Bug 326: a failed simulation can count as finished

**How it showed.** A writer that closes its SST stream as it fails leaves its bridge, and so the launcher, with exit status 0. Under Slurm, a task could fail and `srun` give up before its status came; that has never been seen.

**Who found it.** The project's own developers.

**Cause.** The exit that matters is not one that the launcher sees.

**Not fixed, for a writer that is started apart from the launcher.** ADIOS2's `Stream.__exit__` ignores its exception and calls `close()`, so a bridge gets the very same messages from a writer that fails as from one that finishes.
Only the writer's parent learns its status. The guide now shows how to make the launcher that parent.

**Narrowed, under Slurm.** Since [bug 314](bug-314-aborted-member-was-a-success.md), a task that aborts its producer fails the job whatever `srun` says. One that fails after closing it, or is killed, still rests on `srun`'s status.

**Cost.** None.

**Test.** None for the bridge. For an abort with status 0, see bug 314.

## A writer on the bridge's node

It is not so that only the parent learns a status: since Linux 6.15, anybody with a pidfd does.

**Fix.** As it joins, a bridge finds the process at the other end of its connection (`bridge/writer_process.py`). Once the stream has closed it waits up to 10 s for that process to exit, and aborts if the status is not 0.
On an older kernel it sees the status only if the parent has not yet collected it.

**Cost.** A run ends 10 s later if its writer goes on after closing the stream.

**Test.** `test_a_writer_that_closes_its_stream_as_it_fails_has_not_finished` in `tests/bridge/test_harm.py`.

## A writer that takes long to fail

One that exited more than 10 s after its close still counted as finished.

**Fix.** The bridge waits until the process has exited, as a rank of the plugin lasts until then. After 10 s its log says what it waits for, and that `exit_s` bounds the wait.
The exception is a writer that is the bridge's own ancestor: that one is likely to wait for the run, and whoever started it gets its status anyway.

**Cost.** A run stays open while its writer computes on after the close. A writer that waits for the run's end without having started it needs `exit_s`.

**Test.** `test_a_writer_that_fails_long_after_its_close_has_not_finished` and the next two in `tests/bridge/test_harm.py`.

**What is left.** A writer on another node, and kernels before 6.15 once the parent has collected the status. From another node, all that a reader gets is SST's messages and the end of its connection, and those are the same for
either status. To call every such ending a failure would fail every healthy run across nodes, which is one of the three things that the bridge is for.

**Tried by a second tester.** Two things broke. Status called the run healthy for as long as the bridge waited, and blamed the simulation's pace. The leader knew that the stream had ended, so the verdict now says what is waited for,
and names `exit_s` and `headrace stop`. And a writer with one stream after another, read by one bridge after another, hung for good: it waited for its second reader, and the first bridge for its exit.
After the 10 s, a bridge now leaves once its writer listens on a new port that a contact file in the same directory names. The exit status is then left to that stream's bridge, and is missed if there is none.
A next stream in another directory, or a writer that waits for the run in some other way, still needs `exit_s`, as status says.
The tests are `test_status_says_that_a_writer_is_waited_for_and_a_stop_ends_that_well` and `test_a_writers_next_stream_may_have_its_bridge_after_the_first`.

Ended by [the bridge's `--writer`](../bridge-ending.md).
