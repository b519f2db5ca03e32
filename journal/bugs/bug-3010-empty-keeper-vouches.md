# Bug 3010: a keeper with an empty disk vouched for a laggard

**How it showed.** An empty keeper and a laggard rightly waited for the third. Their directories were gathered, and `export` wrote version 57 for 201, with no warning.

**Who found it.** Independent review and testing.

**Cause.** The empty keeper wrote the laggard's pointer in its own `head.json`, and readers count each such file as a witness.

**Fix.** A keeper writes no pointer until it is *confirmed*: since its start it has read etcd, or seen a leader's serial grow by two. One heartbeat of a leader used to confirm, but a leader that is cut off may have been replaced, and the answer to its last swap may be late.
A new leader makes no swap until its pointer is on enough disks, so a keeper goes on reading etcd until it has an answer, even if it hears a leader.

The same mistake was in another file: a keeper's mere start made a copied directory its own. That now waits until it has caught up, and the copy is marked as in doubt meanwhile.

**Two leads, both real.** `chmod -R` made an old copy look new, since its age was its time of change. It is now the file's time of birth, where the file system has one. And under `--close N`, a reader that missed a file went on to the records of a later job. It now fails, and names the file.

**Cost.** Keepers with no quorum still copy each other's files, but not each other's `head.json`.

**Test.** `test_an_empty_disk_notes_only_the_word_of_a_leader_that_still_swaps`, in `tests/protocol/test_witnesses.py`, and `tests/ledger/test_old_disks.py`.

**Tried by a second tester.** A backup that was put into the existing directory, as by `rsync` or `tar`, kept that directory's inode, and vouched for a laggard: `export` wrote version 54 for 212.
A directory is now also in doubt if its head.json was written before the file was made.
That check at first doubted such a copy again at every start, so it now looks only at what was made since the keeper last caught up.

**A copy without its times,** as by `cp -r`, passed both checks. So the file `home` now holds its own time, which such a copy contradicts, and readers see that with no keeper started.
It is written anew at each commit and close, or `rsync -rc` would leave it out. That costs two syncs a commit. See `test_so_is_one_that_is_copied_over_it_without_its_times`.

The note of custody has its own time already, but is not synced, so a power cut would have looked like a copy. The file system's id was left out too: it can differ between machines and boots, and each keeper's own directory would then be doubted.
So a mounted snapshot of a whole volume still passes for the original, as in [bug 1007](bug-1007-rolled-back-file-system.md).

**A snapshot that is mounted from another device, or on another machine, is now a copy.** `home` also names its volume, as [a save does](bug-1018-copy-with-the-same-inode.md). Only local disks are compared, since a login node may know a shared file system by another name, and its reader must not be refused.
With ext4 on loop devices, `export` then refused. The cost: a keeper's own disk that moves counts as a copy until its keeper has caught up, which matters only if it lags and another is missing.
What is left is a snapshot that is put back on the same device, which is bug 1007's case, and a snapshot of a shared file system. See `tests/storage/test_volumes.py`.

**Ended** on the keeper's own machine, and [undetectable](../undetectable-disks.md) elsewhere.

**Since narrowed,** by [waiting or refusing](../waiting-for-old-disks.md).
