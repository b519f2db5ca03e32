# Full disks stopped all commits, beside nine earlier checkpoints

**How it showed.** Another file took all but 3 MB of two keepers' disks. Training went on, nothing was committed, and each keeper still held nine checkpoints of 10 MB.

**Who found it.** Independent review and testing. The journal had admitted it, under [bug 244](bug-244-history-fills-the-disks.md).

**Cause.** Only a commit thinned the history, and only a disk that had just taken a checkpoint told its room.

**Fix.** A keeper's heartbeat now has its room, whether it is refusing writes, and which checkpoints it would give up (`keeper/room.py`). It names some only if too few keepers have room for a commit,
and only if they would make up what is lacking. The leader takes them off the list between commits, and all keepers delete them. A checkpoint that cannot fit is not begun, since each try would take etcd's last bytes.

A shorter list takes a segment, which a disk with no room at all cannot store. Such a disk deletes its own copies first, 8 MB of them after every 10 s, and never the best or the last to go back to.
It goes slowly because a user who is far beyond a quota gains nothing by it.

| Other option | Why not |
|---|---|
| Measure the free space all the time | A quota is not in it, and one disk that is full for a moment would cost every keeper's history. |
| Only the leader decides, by a swap with no segment | etcd lives on the same full disks. |
| A file of ballast, freed when needed | It costs every run room, and helps once. |

Those were weighed, and not built. The first version of the fix left no earlier checkpoint at all in a run with no held-out loss; the bug's own script showed that. One now stays, as before.
It also deleted at the first refused segment. A second tester filled a disk for 2 s, and 16 checkpoints became one. Hence the wait before the first deletion.

**Cost.** A disk that has given way is nearly full, so the history then shrinks until three checkpoints and 128 MB are spare. It grows again afterwards. Heartbeats are about 30 bytes longer.
If only the best is left, and not even a segment fits, commits wait, and `status` names the disks.

**Tests.** `tests/protocol/test_room.py` and `tests/etcd/test_room.py`. Quotas were tried only there, and not on a real file system.
