# Whose run answers, and whose save it is

Ends bugs 3039 and 1018.

## An older run's identity (3039)

A run is told from its successor by its founding. Earlier releases recorded none, and a resume gave every such run the same one, 1. So `stop` on one ended run closed another.

| Option | Why not, or why |
|---|---|
| A random founding, and a closed directory with none trusts only its disk | The run's own directory has none until the resume is noted there, so it would disown its own leader, and so would a copy on a login node, for good. |
| **The digest of the last segment from before** | Chosen. A directory with no founding can work it out, and two runs never share it. |

A run that already has 1 keeps it, since a process that was told of 1 would take a new founding for emptied disks and stop the run. Two such pointers are of one run only if they share their last segment or a term's mark.

**Cost.** A copy that cannot show its kinship is taken for another run's, and is read from its own disk: a lagging directory of a crashed run with no founding, or a copy with founding 1 that is over eight terms old.

## Deleting a save (1018)

Two fixes had tried to tell the run from its copy: by inode, file system, mount point, device, boot and machine name. The clone of a whole machine has them all, as it must if it is to look like a reboot.
And the original deleted what a copy still needed, by design.

So the guess is gone, and a run deletes only inside its own directory. That is the default place, which stays bounded. Elsewhere, `headrace prune` is told which copies are wanted.

| Also considered | Why not |
|---|---|
| Keep the last few saves | A clone that runs a few more jobs deletes the original's all the same. |
| A file of claims beside the saves | The clone makes the original's claim, and then gives it up. |

**A miss.** `prune` first asked the keepers about any copy that was not closed. For a backup taken after a crash, the live original's keepers answered, and the backup's save was deleted. What a copy's own disks name is now always kept.

**Cost.** A `carry_over_dir` outside the run grows by one save at each close until it is pruned. The random histories in `tests/histories` no longer excuse a copy whose borrowed save has gone.
