# Bug 2046: a disk that was nearly full for 4 s cost all earlier checkpoints

**How it showed.** Commits came every second. Another program filled the disk and deleted its file 4 s later, and none of the five earlier checkpoints was left.

**Who found it.** Independent testing.

**Cause.** A keeper held a low figure back only after a refused write. Any other went to the leader, who cut the history to fit it at once.

**Fix.** The patience is the leader's, for all figures. They count only at a commit, and take at most one checkpoint for the one that it adds, until every commit for 10 s has found a disk short. The keeper's special case is gone.

| Also considered | Why not |
|---|---|
| A keeper tells the best figure of the last 10 s | It measures only as it stores a checkpoint, so one unlucky figure would last until the next. And a keeper that starts during the shortage has no better one. |

**Cost.** On a disk that stays short, the history shrinks 10 s and up to two commits later. A write that is refused still has checkpoints give way for it after a second.

**Test.** `test_disks_that_are_nearly_full_thin_the_history_only_if_that_lasts`, in `tests/protocol/test_room.py`.
