# A stager that slept through one run's close stopped the next

**How it showed.** A run was begun again from its run.toml and secret. A paused stager of the old one woke, and no keeper of the new one led again.

**Who found it.** Independent testing. It was new since cc3b1b97.

**Cause.** It testified to commits that the new keepers lacked, and nothing said that those were another run's.

**Fix.** The commit pointer has a *founding*: the digest of the run's first segment, which takes no random draw and is the same in every backup. Stagers, trainers, feeders and followers are told it, and testify with it.
A run that has a commit ignores the word of another founding. Such a stager, feeder or follower is turned away, and waits until it is ended. Such a trainer gets an error from a new stager.
At first the stager was dismissed too. A second tester emptied the only keeper's disk while that node was paused, and the only copy of the model went with it.

Letting a testimony lapse with its witness would have passed the script too, but a witness that is only paused would then let old disks go on.

**What is left.** Before its first commit a new run cannot be told from the old one on emptied disks, so a sleeper that wakes just then still stops it, with an error that names it.
And if every disk is emptied while every witness is paused, the run begins anew, and only the witnesses' own logs say that they are left out.

**Cost.** One more field in the commit pointer and in five messages.

**Tests.** The two about an earlier run in `tests/protocol/test_witnesses.py`.

## The second fix, with bug 1009

**What the first broke,** as independent testing found. It took a commit for proof of a new run. But a run on emptied disks commits its first weights too, and then sent the only witnesses away, with no error.
And only the keeper that took the call asked whose word it was. One with an empty disk believed the sleeper and told the others, who stopped the new run for good.

**The rule now.** Nothing in a run's own records can tell a new run from an emptied one, so a witness of another founding always stops it. The one exception needs evidence: a keeper has seen that founding close, with all that the witness was told.
A keeper notes each close among its machine's temporary files (`storage/closed_runs.py`), and the next run's leader copies the note into the commit pointer. Testimony is kept apart by founding, and judged whenever it is used, so a keeper drops a sleeper's word as soon as it learns of the close.

| Tried | Why not |
|---|---|
| Put the note in the pointer with the takeover's swap | I1's checker rightly allows a takeover no other change. It goes with a segment. |
| Note only the founding | A keeper that missed a resume would excuse witnesses of the later job. |
| Have the close write in `run.toml`, which the new run copies | Not built: that file is the user's, and each machine has its own. |

The first note was a JSON list, which `seal_json` does not take, so it was never read. The wrong guess was that keepers exited before they wrote it. It is now written before `head.json` all the same.

**Cost.** A file of about 100 bytes for each keeper of a closed run, in two places, for a week. Without it, or if the old run never closed, a leftover process stops the new run with an error that names it.
A trainer of a lost run that meets a new stager still gets an error in its loop, but now stops the run too.

**Tests.** `tests/protocol/test_witnesses.py` and `tests/storage/test_closed_runs.py`.

**Later.** [Bounded waits](../bounded-waits.md) takes up what was left here.
