# One replica in several processes

Surrogates of a billion parameters do not fit one GPU with their optimizer, and Headrace refused any sharded model. Where a model did fit, every GPU of a node sent its whole
gradient through the host: at 100 M parameters and 240 ms of compute, a step took 260 ms with one trainer and 440 to 526 with eight, on three busy cores.
So the trainers of a node may now hold one replica, as a team, which to the protocol is one trainer. No message, stager or keeper changed. Nothing here has run on a GPU.

## Orders, or lockstep

| | Orders | Lockstep (chosen) |
|---|---|---|
| How | The captain alone has the state machine. Each call on its replica becomes an order for the others. | Every teammate runs the whole `Trainer`. The captain relays each message that it reads, and all share one clock. |
| Built | As a prototype, which equalled plain PyTorch with no buffers, schedulers, scaler or frameworks | Whole |
| Second copy of logic | A follower's side of every public call, callback and framework hook | None: `team/alone.py` lists the places where teammates must agree |
| Exchanges a step | 9 | About 24, counted over 20 steps of a team that is alone in its run, with clipping |

Each exchange is a barrier, which is what makes the memory safe, and which is slow where processes outnumber cores. With 1 M parameters on four overloaded cores, two teams of two took 373 ms a version
against hybrid sharding's 117. Teams are for large models, so we did not merge the barriers.

## The vector has boxes, not whole tensors

The prototype kept whole gradients in C order, so that unlike layouts could train together. That needs strided writes, a writer of its own for each wire, and a norm that is summed in integers. And it does not hold anyway,
since fused AdamW rounds by the shards' sizes. With the layout in the fingerprint, the vector can be that of a model whose parameters are the boxes, and the lone trainer's writer and reader serve.

The digest must still be the same for every layout, since a resume checks it. So it is a keyed sum, whose parts add up. It runs at 5.9 GB/s a core in NumPy, against 30 for a lone trainer's XXH3, on 34 MB.
A kernel in C was not tried. Trusting a loaded file's digest in place of checking it would have allowed XXH3, and would have weakened C2.
A lone trainer and a team have different digests, as a CPU and a GPU already had, so after a load each tries the other kinds (`state/other_digests.py`).

## The orphan's slot

We expected to change the stager, to count a link for each teammate. Handing every teammate a copy of the captain's socket does the same with no change: the kernel closes the link when the last one has gone.

## A collective that one trainer has left out

If one trainer skips a batch or raises, it waits for its team while the team waits for it in a collective. A timer cannot tell that from a teammate that is making a plot.
The process groups' counts of collectives can, so a thread shares them. Our wrong guess was that they count only collectives: Gloo also counts sends and receives,
and a script that swapped halos among three trainers was ended for no reason. The counts are now trusted only while they have agreed at every call.

A signal comes to each trainer between two other collectives. So handlers are held until the batch's step, and a `close` or an exit becomes a wish that travels with the next exchange.

## Saving

| Option | Extra memory on the node |
|---|---|
| Gather the state in the captain, or in shared memory, as the prototype did | One whole state |
| Write the boxes straight into the stager's room | None, but that room may hold only every eighth chunk, and the file's checksum needs them all |
| Pass the tensors twice through a shared window, on threads (chosen) | 32 MB, or the largest tensor |

The file is the one that a lone trainer would write, so `export` did not change.

## Results

97 random mixes of layout, optimizer, schedule and uneven batches gave plain PyTorch's weights to within 2e-13, in float64, through a kill, a resume at another size and an export. That was all of those that were run
(`HEADRACE_TEAM_MIXES=200 pytest tests/team/test_differential.py`, stopped for lack of time).

`python -m benchmarks teams --only 25m --links 1` was run once, with its eight trainers on four cores of a busy machine, so it shows little more than that the benchmark works.
The aims are for 100 M and 1 B parameters, where fixed costs weigh less.

| | Hybrid sharding | Teams | Figure | Aim |
|---|---|---|---|---|
| A version | 0.74 s | 1.10 s | 1.48 | 1.0 |
| A stager's processor time, against 124 ms for a lone trainer | | 163 ms | 1.32 | 1.1 |
| A node's peak memory | 3.13 GB | 4.38 GB | 9.6 copies | 2.5 |
| Joining | | 5.3 s | 1.83 | 1.5 |

`--only 100m --short` was then run twice, on 32 cores that ran nothing else. [The second run](../docs/performance.md#teams) is the published one, and in it a stager spent 1.2 s of processor time on a version.
In the first, a version took 4.14 s against hybrid sharding's 4.77, joining took 26 s, and two links were the peer's better setting. We do not count its ratio of 0.87: its cores waited
388 s in all for their host, against 1 s in the second. Our limit of 270 s also ended it before the final check of the weights.

## What failed on the way

- A team first parted as soon as it had the run's final version. A loop that had prefetched then went on with no team, and so with a scale for each trainer. It now parts once no batch is outstanding.
- In that same test, before the change, one teammate once never returned from its last `step`, at a load average of 100. We have no stack from it, and did not find the cause. The tests now log the stacks of a teammate that hangs.
- Under Lightning, teammates share the trainer's id, and so waited for each other's lock on the list of checkpoints.
- DDP's gradient is sent after its backward pass, not from hooks. A communication hook streamed only 14 to 30% of it in the prototype, and would take the place of the user's own.
