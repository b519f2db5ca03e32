# Summing during the backward pass

[docs/protocol.md](../docs/protocol.md) says what the round now is. This says why. Figures are for 8 trainers, 25 M parameters and 500 ms of
compute unless said, and were taken on a shared 32-core machine; [docs/performance.md](../docs/performance.md) has the final ones.

## The problem

A version took 1.4 to 1.55 times as long as DDP's. Nothing moved until `backward` had ended; then one thread scattered, summed and spread
100 MB, and the trainer hashed its whole state twice. On 16 machines with equal links that was 0.73 of the peer's goodput, and DDP with a
single bucket was just as slow as we were. So overlap was the whole gap. A prototype without samples or faults had shown what each step could give:

| | ms a version |
|---|---|
| The old round | 904 |
| Scattering during the backward pass | 702 |
| Summing during it too | 608 |
| And the optimizer sharded along each row | 530 |
| DDP over Gloo, tuned | 588 |

## How the plan gets there first

An owner can add a slice up only if it knows whose inputs to wait for, so a plan has to exist before the gradients do.

| Option | Verdict |
|---|---|
| The order that announces version v also carries the plan for v+1, naming those who are expected | The prototype's way. It guesses wrong for every trainer that is starved, late or new, and one of its runs planned 206 times too often in 70 rounds. |
| No plan: each row sums whatever has come, tagged with its contributors | Every slice would have to agree on the set, which is a second agreement protocol. Not built. |
| **A stager announces a partial sum when its trainers begin, and the leader plans what is announced** | Costs one status and one order, both during the forward pass. Calm runs make exactly one plan a round. With no compute at all it falls back to the old order of events. |

The choice also kept the safety argument: a plan still names vectors that never change, and the swap still names one set of them. The one new rule is that the
leader decides only once they are all sealed. A gradient that changes after its hook is simply another vector, under another id.

The prototype tagged each row's sum with its contributors, so that a new plan could keep the sums of the other rows. We did not. A slice that a late trainer
has not written is not summed in any row, and the spread, which must be done again in any case, moves three times as many bytes. A round that is
planned again takes 723 ms against 621, of which the wait for the straggler is about half.

Each slice carries the number of samples that it is a sum over. So the plan need not know the batches' sizes, which a loop that fetches ahead reveals only at `step`.

## Fencing

A paused peer can leave a frame half read, in the middle of the vector that trainers will use. The prototype diverted such frames to a sink, under a lock. Here
memory is freed by reference count, so a new attempt just takes another vector from the pool, and the old one returns when the frame ends. That costs a spare copy
of the model for a few seconds after a pause, and no lock. Only one case needs a link to be broken: a second copy of a slice that arrives while the first is stalled.

## Threads and slices

Each link has a thread each way, which blocks in the kernel, and sums go to a pool of workers. That pays only for large slices, so a model whose slices are under
512 KB stays on the event loop, which also spares 512 stagers on one test machine from starting 47,000 threads.

We expected the cost to be copying. A profile showed the kernel's copies at 10% of a stager's CPU, switching threads at 25%, and Python at 36%, with no hot spot:
about 0.3 ms for each message, on cold caches. So the cure was fewer messages.

| Slices | Stagers' CPU a version, ms | A version, ms |
|---|---|---|
| All 1 MB | 2,605 | 607 |
| All 4 MB | 1,805 | 597 |
| **256 KB, then 1 MB, then 4 MB, and a tiny last one** | 1,897 | 603 |

One run each, so the versions' times are equal within the noise. We kept the third for slow links, where a 4 MB slice takes about 0.3 s through the four stages, and the round
ends with the first layers' slices and the flags. That part is reasoning, and was not raced.

## Not the sharded optimizer

Sharding takes the optimizer's step off the end of the round, but then no trainer holds a whole replica, and joins, checkpoints and the loss of a column all become
new protocols. [Stepping ahead](stepping-ahead.md) hides the same step with no change to the protocol beyond one hint, at the price of memory and a spare core.
[sharded-optimizer.md](sharded-optimizer.md) has the race.

The digests stay whole, optimizer state included, and are taken on threads. Digesting only the weights would save about 25 ms of the 100 that follow the backward pass,
but a lone replica's corrupted moments would then pass into the next version unseen.

## No lock-out

A trainer that missed used to sit out for twice its compute time, by its own clock. When the exchange was long it woke in mid-round and missed again, 77 times in a row once.
Streaming would have made that worse, since a late trainer now gains almost nothing on the others in a round. So the leader says how long the round will stay open, the stager
turns that into a time by which its trainer must start, and a trainer that is later waits for the next *version*. The deadline is lifted if the round is overdue with nothing
offered, or one paused trainer could make all the others sit out. And nobody sits out twice in a row, so a wrong estimate cannot lock anybody out.

## Memory

A stager kept 20 copies of the model because it touched room for 16 updates whenever a trainer joined, and never gave touched memory back. Vectors now come from a pool
of their own, where sample blocks cannot split them, and a spare one goes back after a few seconds.

That left the log with two updates at 25 M, while a 2 s pause misses four, and a snapshot stalls its donor. Keeping more would have broken the bound. So stagers
take turns at keeping the older updates, and eight of them reach back about eight versions with the same two each.

## What a review found

Someone who had modelled the protocol read the code, and reproduced five holes that 640 simulator seeds had not shown. All are in `tests/protocol/` and `tests/stager/test_reducer.py` now.

- The vote's patience began at the first announcement, a whole gradient earlier than before. A wrong replica that began first could beat seven of eight.
- A cutoff waited for a paused stager that the plan did not need, so nothing declared the plan dead.
- A trainer that had just missed was owed a place only while its partial sum was unsealed.
- A second copy of a slice could be read over a delivered mean, before its checksum was known.
- A copy into a vector that had been dropped could count for the vector that replaced it.

## Where the rest goes

From `python -m benchmarks step --trace`, in ms after the last trainer enters `step`:

| | 25 M | 25 M, stepping ahead | 1 M |
|---|---|---|---|
| `.grad` and the replica are checked, and the gradient is offered | 24 | 13 | 3 |
| Two rows hold the mean | 41 | 21 | 7 |
| etcd has decided, and trainers know | 49 | 29 | 13 |
| The optimizer has stepped | 99 | 51 | 16 |
| The new state is digested | 113 | 59 | 18 |

At 25 M the eight trainers move 11 GB through one machine's memory in that time, of which DDP moves half: it checks nothing. At 1 M the chain of messages and the swap alone take
10 ms, where DDP's whole overhead is 7, so no tuning reaches 0.97 there while a version is durable before it is applied.

Stepping ahead should leave nothing to do after the decision, yet took 22 ms. The benchmark's layers keep a view of their weights in the autograd graph, which the loss still holds
at `step`, so the new weights must be copied in and cannot be swapped. We left the workload alone, and shared the copy among threads: 23 ms became 15, with the digest.
