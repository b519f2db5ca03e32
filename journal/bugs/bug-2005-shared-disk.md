# The history filled a disk that five keepers shared

**How it showed.** With checkpoints of 200 MB on one disk of 4.2 GB, training reached version 292, and 12 was saved.

**Who found it.** Independent review and testing.

**Cause.** Each keeper counted all the free space as its own.

**Fix.** A keeper also tells its file system's id, or its size if it has none, and the leader divides the free space among those with the same. Looking at the other keepers' directories would have been exact, but one of them may hang.
Two disks that are mistaken for one only get a shorter history. If a shared one is missed, [the history gives way](bug-2013-full-disks.md) when it fills.
The room now travels in heartbeats, so a keeper that is too slow for every commit tells it too.

**Test.** `test_keepers_that_share_a_disk_leave_room_for_the_next_checkpoint_of_each` in `tests/protocol/test_room.py`.
