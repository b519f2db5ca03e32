# Bug 712: the leader's hung disk blocked a restore for ever, or filled its memory

**How it showed.** The leader's disk stopped answering, and then the last trainer was restarted. Two keepers had the checkpoint, and the run never trained again. A keeper that took charge while
a read hung kept every ledger entry in memory. And a hung disk gained up to 24 MB of queued chunks with each commit.

**Who found it.** Independent review and testing.

**Cause.** The other keepers were asked for a file only after this one's disk had answered, and nothing noticed that it did not.

**Fix.** `storage/hung_disk.py` notes when each piece of work is due: after 3 s, and a second for each 10 MB in its queue. While one is overdue, that queue takes no more writes, and a file that the leader
waits for is also read from the other keepers, without touching this disk. Nothing is timed out, since a slow disk may have the only copy: silence never counts as "no such file", and `status` says what the restore waits for.
The metrics history starts from what it has once a single read has taken 30 s. A keeper whose disk hangs says so in its log, and exits at the close without waiting for it.

**Cost.** A disk that is over 3 s behind is treated as a full one until it has caught up, and fetches what it missed afterwards.

**Test.** `tests/storage/test_hung_disk.py`.

**Tried by a second tester.** With every read and write of the leader's files hanging, restores, commits and the close went on. But nothing was compacted, so the other disks filled with segments.
A keeper that has led for a minute with a hung disk now says that it cannot commit, and a standby takes over. If every disk hangs, that costs a change of leader each minute.
The test is `test_a_leader_whose_disk_stays_hung_makes_way_for_one_that_can_compact`.
