# Three reports that said the wrong thing

Each was seen by a tester who held a report against what had happened. The options that lost were rejected on paper.

| The report | Options | Choice |
|---|---|---|
| A drain dropped 71 to 75% of 170 MB as `buffer_full`, with an `unseen_mb` of 500. | Calling the limit in steps a buffer's too, as we had, sends a user to raise a setting that changes nothing. `keep_rate` would disagree with the ranks' receipts, and `run_ended` is false outside a drain. | A reason of its own, `thinned`. A batch that comes back late is `buffer_full` only if an overflow would have taken it. The same samples are dropped as before. |
| A follower called a restore committed, and the ledger called it undone once the next restore repeated it. | The follower could wait for a later checkpoint. But a run that closes on a restore would then leave its final weights marked as not committed. | The follower was right: a restore survives if its checkpoint does. Scores that were given under its number still go with the next restore. |
| A keeper wrote its first notes in a backup that was put back as it started, and then took that backup's lock for its own. | Comparing paths before each write leaves a gap after each comparison. | It opens its directory once, checks that this has the lock that it holds, and writes through the descriptor. etcd and its TLS files still go by path, after a second check. |

[Frozen ranks](bugs/bug-321-frozen-rank.md), [starts that ended before an attaching](several-runs.md) and [paused peers](stripes.md) are in their own entries.
