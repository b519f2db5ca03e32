# Bug 3111: a keeper with a slow disk fell ever further behind, and held up the end

**How it showed.** With 0.4 s for each sync, a standby had 81 of 258 segments after a minute, and was `ok`. All keepers were still running 150 s after the close.

**Who found it.** Independent testing.

**Cause.** Segments were written one by one, with two syncs each, and four come in a second. At the close the keepers wait for every copy that is getting on.

**Fix.** The segments that arrive during a write are written together, up to 16 at once. In the same test the standby had 179 of 179, and the others exited 2 s after the close. It was called `etcd_down`, since its etcd lagged: see [1103](bug-1103-emptied-keeper-is-ok.md).

**Options.** A queue for each segment would have let a hung disk take all of the keeper's worker threads. A group takes one, and threads of its own only if it has several files.

**What is left.** A keeper that refills an empty disk still fetches one segment at a time, since each names the one before.

**Cost.** Up to 16 segments wait in a slow keeper's memory, where 4 did, within the same 512 MiB.

**Test.** `test_segments_that_come_while_one_is_being_synced_are_synced_together`, in `tests/etcd/test_disk.py`.
