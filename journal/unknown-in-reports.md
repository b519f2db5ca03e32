# Reports say "unknown"

## The problem

Six bugs had one cause: a reader or a keeper stated something that it could only guess.

| Bugs | The guess |
|---|---|
| 319, 341 | How many samples a dead process held. The leader kept a balance for each link, corrections from heirs, and the "ways" of blocks, each with a bound. Each bound was a bug. |
| 328 | That a dead feeder might have had any rank, so every rank got an open range. |
| 327 | That a node which left no sign did not exist. |
| 342 | Whether `--resume` was meant for this close, from what the keeper's disk and its peers had seen. |
| 304 | That a closed copy was the latest close. |

## Lost samples

- **Larger bounds** only move the bug, as the log state lives in etcd.
- **The leader opens event batches.** That is exact, but it is the compactor's core of work on the leader's one thread.
- **Chosen: the leader counts lost processes, and nothing else.** `lost` is `None` once a process is written off, and `link_lost` once a link broke with blocks on it.
  A client fills both in from the ledger if that has at most 16 MB, and rests for nine times as long as that took.

The other counts must then be least values, so nothing may be counted twice. An heir used to count a put again and have the leader take one count back.
Now the first feeder marks the put as counted before its batch leaves, and an heir leaves it alone. A full ring's tally has no word to spare for such a mark,
so an heir counts only what it sees a tally grow by. The ledger has all of both. The simulator now checks, for every seed, that the running `offered` is never
above the ledger's, and equal unless it is marked as a least value. It checked neither before.

`in_flight` has two rules, which I had hoped to avoid. The sum of what live processes hold can be 0 while a block is between two reports. So the balance
is kept until something is lost.

## Nodes

The doubt is about a node, so `Ledger.nodes()` has a row for each, and always one for any other. That last row is all that can be done for 327:
a rank may not wait to be heard, so a node from which no byte leaves cannot be told from no node. `fate` and `may_lack` still call such samples open.

## Closes

The commit pointer counts closes. `--resume N` opens close N only, which replaces three flags in the election and one in the heartbeat. A keeper forgets
its N once it has seen the run in any other state, so a number from the future does not lie in wait.

Readers refuse whenever they have a doubt, and `--close N` is the way past that which is always true. Earlier releases did not count, so any close of theirs is 0.
Two copies from different closes of such a run both answer to it. The log state's count of resumes would have told them apart, but a reader has only the pointer at hand.
