# Bug 1009: keepers went back to a backup under a live trainer

**How it showed.** All three run directories were put back from backups, while the stager and the trainer stayed up. The keepers led from the older commit, with no error.

**Who found it.** Independent review and testing.

**Cause.** The only witnesses were `head.json` and `reached-N.json`, which the backup brought back too.

**Fix.** A stager, a feeder and a follower say what they were told whenever they look for a leader, and a trainer says so to each new stager (`core/messages/testimony.py`). All of it has been in etcd. So if a read that began after the testimony lacks any of it, etcd has gone back, and nobody leads.
Keepers pass a testimony on in their heartbeats, and a leader that lacks any of it steps down. They remember it after the witness has died, or a crash of the trainer would turn the error into the silent loss again.

A witness needs time to call, and etcd is up in under a second. So logs that are not known to be current start only once their keeper has listened for 2 s.

A testimony has a checksum, though links are authenticated: one message can now stop a run, and a message of senseless values must not (`tests/hostile/test_insiders.py`).

**What is left, and why.** A witness that is frozen or cut off is, to the keepers, one that is dead, and then the backup must be believed: that is how a backup is restored. It stops the run when it is heard.

**Cost.** Up to 2 s at a start after a reboot, a move or a copy. Five messages have one more field. To go back to a backup, every process of the run must be ended first.

**Test.** `tests/protocol/test_witnesses.py`, with each of a stager, a trainer and a feeder as the only survivor. The models in `tests/model` assume an etcd that forgets nothing, so they are unchanged.

**Emptied disks** under paused witnesses are in [bug 7030](bug-7030-sleeper-of-the-old-run.md#the-second-fix-with-bug-1009).

## A witness that the new history has passed

A testimony had only numbers, so a run that went on from a backup for long enough agreed with it again. Now the commit pointer lists the latest eight terms, each with a mark from its first segment's digest, and the commit and segment before it.
A witness is told the mark with those two numbers. It objects if it has more than its term had, or an unknown mark with more than came before the list. The mark travels in the upper bits of the founding.
A stager holds its trainers' word, and its own from earlier terms, against each assignment, since a leader that calls it has heard neither.

| Considered | Why not |
|---|---|
| The term's number in place of a mark | The old history and the new both go on with the backup's next term. |
| The witness says for how long it has known its numbers | A keeper whose machine was suspended would stop a sound run. |

**Its bound.** A witness that sleeps through eight more terms of the new history is not noticed, if that had passed its numbers before them.

**Cost.** Up to about 120 bytes in each commit pointer and assignment.

**Test.** `test_what_it_was_told_is_missed_even_by_a_run_that_has_passed_its_numbers`, and the three after it.

**What that broke,** as independent testing found. A closing trainer with no stager reads the latest commit from the disk. It put that down to the last term that it knew, and so stopped a sound run. It now testifies only to a commit that came with its mark.

**Closed** as [undetectable](../undetectable-disks.md).
