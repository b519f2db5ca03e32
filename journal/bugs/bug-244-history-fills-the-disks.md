# Earlier checkpoints filled the keepers' disks, and nothing was committed again

**How it showed.** In chaos seed 175536, with `--layered`, the last commit was of version 36, and training went on to 422. Joiners could not leave, as they wait for a commit.
Then every stager was lost, the trainers' version 421 had to be committed before a restore, and the run stood still. In seed 175533 a keeper exited with 3 at the close.

**Who found it.** `python -m benchmarks check`. We first suspected its starved cores, and the last fault. The keepers' logs had said "No space left on device" for ten minutes before that fault.

**Cause.** The history's bound was 10 GB, whatever the disk, and these had 512 MB, of which etcd took 123 MB. Twelve checkpoints filled all three.
Only a commit thins the history, and a commit needs room for one more file, so that never ended. In the second run, 16 checkpoints and 95 MB of damaged ones that had been set aside filled one disk.

**Fix.** A keeper that has stored a checkpoint tells the leader its room: what is free, and what its checkpoints take. The next commit thins the history to the least of those, less three checkpoints and 128 MB.
The best one always stays. When a disk has no room for a checkpoint, all but the latest of the damaged files go.

| Other option | Why not |
|---|---|
| Larger disks, or a lower bound, in the check | The defaults would still stop a user's commits for good. |
| A full keeper deletes earlier checkpoints by itself | All three would delete the same ones, which the pointer still lists. |
| Room in each heartbeat, or the leader's own | One disk that is full for a few seconds would cost the whole history. A disk that has just taken a checkpoint and is nearly full still does. |

**What is left.** If other files take all the spare room on two disks between two commits, or the disks do not hold three checkpoints, commits wait until somebody makes room. The verdict is then "checkpoint overdue", and `waiting_for` is empty.
A keeper that always gets its copies by repair, later than the next commit begins, does not tell its room. No log says that the history was thinned for a disk's sake.

**Tests.** `test_commits_go_on_and_every_copy_is_whole_on_disks_too_small_for_the_history` in `tests/protocol/test_checkpoint_history.py`, and
`test_damaged_files_give_way_to_a_checkpoint_and_the_disk_tells_its_room` in `tests/etcd/test_disk.py`.
