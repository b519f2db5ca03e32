# Bug 326: a failed simulation can count as finished

**How it showed.** A writer that closes its SST stream as it fails leaves its bridge, and so the launcher, with exit status 0. Under Slurm, a task could fail and `srun` give up before its status came; that has never been seen.

**Who found it.** The project's own developers.

**Cause.** The exit that matters is not one that the launcher sees.

**Not fixed, for a writer that is started apart from the launcher.** ADIOS2's `Stream.__exit__` ignores its exception and calls `close()`, so a bridge gets the very same messages from a writer that fails as from one that finishes.
Only the writer's parent learns its status. The guide now shows how to make the launcher that parent.

**Narrowed, under Slurm.** Since [bug 314](bug-314-aborted-member-was-a-success.md), a task that aborts its producer fails the job whatever `srun` says. One that fails after closing it, or is killed, still rests on `srun`'s status.

**Cost.** None.

**Test.** None for the bridge. For an abort with status 0, see bug 314.
