# When every holder of a thing dies

Three losses stay in the README's table. Each is of something that is in memory on a few nodes for a while, and all of those die in that while. The costs below are worked out, and not measured.
None breaks a promise: no commit is lost, and the ledger says what happened. A story for each holds that report against the simulator's truth.

## A decided version's update (2017)

The leader decides once two nodes have the mean. If both die whole before any trainer has applied it, it is gone.

| Cure | Cost |
|---|---|
| Decide on three copies, or k | It only moves the loss to k deaths in that moment. |
| Decide once every node has it | Each round then waits for the slowest node, and a pause of 2 s costs all trainers 2 s. That breaks "no straggler tail". |
| Send the mean to two keepers first | A model of 100 M parameters in bfloat16 is 200 MB, so 64 ms a version on a keeper's link of 25 Gbit/s, and 0.64 s at 1 B. The keepers' heartbeats and commits share that link. |
| Make it again from the survivors' gradients | The dead nodes' gradients are gone, so it would be other bits under the same number (P3). |

**Reported as:** that one version does not survive, the next is a restore to the one before, and its samples are `rolled_back` (`tests/protocol/test_kept_mean.py`).

## The updates since the last commit (N144)

To undo nothing, each stager needs room for 2 × (versions between commits) × (an update's bytes) / stagers. Commits are 30 s apart.

| Run | Needs on each stager | Has by default |
|---|---|---|
| 512 nodes, 400 MB, 5 versions a second | 234 MB, so one update | One update: it fits |
| 8 nodes, 10 MB, 5 a second | 375 MB | 256 MB, beside the log |
| 4 nodes, 64 MB, 5 a second | 4.8 GB | 256 MB, beside the log |

Updates are noise to a compressor, and a sum of them does not give Adam's state. So the only cures are that memory, which is taken from the samples' buffers, or earlier commits.
The last run keeps about nine updates, so it would commit 192 MB of weights and moments every 1.8 s: 107 MB/s to every keeper's disk, for a failure that may never come. Both are the user's to choose, by `update_log_mb` and `checkpoint_every_s`.

**Reported as:** the versions from the first that did not fit do not survive, and their samples are `rolled_back` (`tests/protocol/test_replayed_versions.py`).

## A held-out score (N15)

A score is made on one node, and leaves in its stager's next event batch: within 0.25 s, or 0.5 s among 512 stagers. No design can save a number that has not left a node that dies, so this window can be made shorter, but not closed.
Sending each score at once would shorten it to a message's flight and a swap in etcd. It would cost the leader one more message from each of 512 stagers at each evaluation, all in one round. Scoring again would need that version's weights, which the other trainers have left.
The loss is one trainer's batch of one evaluation, which is 0.2% of its samples at 512 trainers. With a lone trainer it is that whole evaluation.

**Reported as:** that version's loss is the mean of the other trainers' scores, and its `samples` counts only theirs (`tests/protocol/test_kept_scores.py`). The node is on record as lost.
