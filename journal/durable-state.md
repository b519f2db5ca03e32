# One key, one writer

## The problem

Versions, receipts, membership, checkpoints and restores must agree after any crash. In particular a sample in a
surviving version must be known as used even if its stager and the keeper die together just after the decision.

## Options

| For | Option | Verdict |
|---|---|---|
| Consensus | NATS: 5 to 6 s to fail over, and known to lose writes (measured and read before the design) | No |
| | etcd: 2.4 ms a swap, about 0.45 s to fail over when tuned | Yes |
| Ordering | A key each for version, checkpoint and ledger, each transaction comparing the others | More cases to get right |
| | One key, the head, swapped by the active keeper, with waiting changes batched | Yes: at worst a decision waits for one other swap |
| Who is active | An etcd lease | Its shortest life is seconds, and it fences nothing |
| | Whoever last swapped itself into the head | Yes: a rival is always safe, so the timer can be 0.2 s |
| Receipts | With the next segment | Lost if keeper and stager die together while replicas live on |
| | In a file synced before each decision | Twenty files a second |
| | In the deciding transaction, archived by the next segment | Yes |

A swap that times out is repeated as it was. Only one copy can find the old revision, and if a repeat is refused, reading
the head says whether ours got in. The first plan was to resign on any timeout; that would have made every etcd election
a change of keeper too.

## Seen means findable

A run that is down has no etcd to ask, so each keeper notes the head in a file. That file lags etcd. If a commit were
announced straight after its swap, a crash of everything could leave `export` giving an older checkpoint than a trainer
had been told of. So commits, staged marks and layouts are published only when two keepers have noted them.

## Version 0 is a checkpoint

Trainers start with different random weights. Taking one's as the first commit makes joining, resuming and starting the
same path, and there is always something to restore.

## Left out

Syncing once on a file system declared shared. Two copies work there too, and it would be a second path to test.

## A stager that was declared lost starts a new process image

The first plan was to discard its samples in place. But its trainers may still be reading batches from, or writing
gradients into, memory that it would then reuse. A new image has new memory, and trainers already know how to survive a
stager's death: they ask the keeper, through the new one, what became of their last offer.
