# Bug 102: an old disk and a laggard outvoted a late keeper

**How it showed.** Everything crashed. One keeper came back from a snapshot, one had been down for a while, and the third booted 20 s late. Commit 247 became 68, and version numbers were used again.

**Who found it.** The project's own developers.

**Cause.** The roll call took 2 s of silence for absence. And if a bare majority had no quorum after 6 s, every member with a log started.

**Fix.** A majority may vote only if all keepers have been heard and it has the longest log, or if each of its logs is known to be current (`storage/etcd/recovery.py`). The members that start after 6 s
obey the same rule, and so does `headrace move`. One that etcd rejects counts as having no log. `status`, the launcher and the logs say whom the keepers wait for, and `headrace go-on --without` ends the wait, for that outage only.

Waiting for all, always, would have been simpler. But with one keeper's machine lost, the restart of any other keeper's process would then have stopped the run until somebody came. So a keeper rewrites a small note, unsynced, while it knows its
log to be current (`storage/etcd/custody.py`). Its successor believes the note if the machine has not booted, etcd's directory is no copy, its log goes as far as the note says, nothing in it was written later, and under ten minutes have passed.

**Cost.** Availability. After a reboot, a move or ten minutes without a quorum, a majority is not enough: the last keeper must answer, if only from an empty directory, or the operator must speak. A Slurm job moves its keepers,
so it needs all of them at its start. The roll call's answer and `Unavailable` have new fields, and the handshake's protocol is 3. [What still cannot be detected](../etcd.md#what-cannot-be-detected).

**Test.** `tests/etcd/test_cold_start.py` has the late keeper, the operator's word and the note, and 40,000 drawn starts with late keepers and a bad disk. `tests/etcd/test_damage.py` damages a real member's files, beside a laggard and a late keeper. `tests/system/test_identity.py` has `status`.

**Tried by a second tester.** The loss came back if the backup was put over the files with a plain `cp -r`. That keeps every inode and gives the old note a new time, so the old log passed for current,
and a write that two members had acknowledged was lost. The note now has its own time inside its checksum (`test_a_backup_that_is_copied_over_the_files_in_place_is_not_taken_for_current`). The test of custody used to touch the note to renew it, and now writes that time.
With one keeper of three gone, the others came back by themselves after kills, terminations and a close. They do not if one of them was frozen for over a second while its etcd ran on, and was then killed:
its note is then older than its files, as after a copy. `status` asks for `go-on`. That was [bug 750](bug-750-frozen-then-killed-keeper.md).
