# Bug 1007: a file system that was rolled back passed for current

**How it showed.** One keeper was down, and another's file system was put back to a snapshot of a minute before, with no reboot. The two did not wait for the third. Commit 243 became 23, and 216 numbers came to name other weights. The project had admitted it, as a case that cannot be detected.

**Who found it.** Independent review and testing.

**Cause.** The note of custody ([bug 102](bug-102-old-disk-outvotes.md)) lay on the file system that it vouched for. A snapshot brings it back with the very inodes and times that it names.

**Fix.** Nothing on the two disks can tell: they are just as they would be had all three keepers died at the snapshot. So the note has a counterfoil off that disk, in `/tmp` or `/var/tmp`, and a log is current only if it goes as far as both say. With no counterfoil, the keeper waits to hear everybody.

Rot at the end of the log had two holes. The note could be 0.2 s behind the log, so it is now also renewed before each write of `head.json`, and so before any commit is shown. And a sector of zeros inside a long entry left every frame's header in place, though etcd
takes such an entry for a torn write, and drops the rest. `storage/etcd/wal.py` now ends the log there too.

| Also considered | Why not |
|---|---|
| No note: only a keeper that has stayed up is current | With one keeper gone, every restart of another would need `go-on`. |
| The mount's id in the note | ZFS and file servers roll back with no new mount. |
| `/dev/shm` | A killed process must leave no shared memory. |
| The kernel's keyring | Containers often forbid it. |

**What is left.** A machine that goes back as a whole with no new boot, temporary files and all, has nothing by which to know it. Only [a live witness](bug-1009-backup-under-a-live-trainer.md) catches that.

**Cost.** One file of 512 bytes for each keeper stays among the temporary files, until a later keeper of that user finds it too old. A keeper whose `/tmp` is emptied between two starts, as in a new container, waits as after a reboot.

**Test.** `test_a_file_system_that_is_rolled_back_with_its_note_is_not_taken_for_current` and `test_a_log_ends_at_a_sector_that_has_been_lost_inside_an_entry`, in `tests/etcd/test_cold_start.py`.

**Tried by a second tester,** who broke it twice.

- A keeper was copied to a new disk, and its former directory came back when that mount dropped: commit 309 became 95. The counterfoil was named by the directory's inode, so each directory had its own, and the former one's still fitted.
  It is now named by the run and the keeper's address, and says which directory and member wrote it last. Any start on a log that is not unbroken removes it first.
- With `/tmp` full, a plain restart waited for a keeper that was gone. The counterfoil had one place, and failed there in silence. It now goes in both, and every one that is there must fit.

The tests are the last two in `tests/etcd/test_cold_start.py`.

**Closed** as [undetectable](../undetectable-disks.md).

**Since narrowed,** by [waiting or refusing](../waiting-for-old-disks.md).
