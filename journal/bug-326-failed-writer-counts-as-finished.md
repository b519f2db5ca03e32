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

**What is left.** A writer on another node, one that fails more than 10 s after its close, and older kernels. From another node, all that a reader gets is SST's messages and the end of its connection, and those are the same for
either status. To wait longer would hang a run whose writer waits for it, or computes on for hours.
