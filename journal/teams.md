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
| Write the boxes straight into the stager's room | None, but that room may hold only every eighth chunk, and the file's checksum needs them all. Chosen for a whole file. |
| Pass the tensors twice through a shared window, on threads (chosen for a share) | 32 MB, or the largest tensor |

The file is the one that a lone trainer would write, so `export` did not change.

## Results

97 random mixes of layout, optimizer, schedule and uneven batches gave plain PyTorch's weights to within 2e-13, in float64, through a kill, a resume at another size and an export. Seeds 199 to 141 passed later, about half of them with the save in one pass.
The rest of `HEADRACE_TEAM_MIXES=200 pytest tests/team/test_differential.py` has not been run.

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

## Where the memory goes

We sampled each process's private memory and each arena's resident pages every 0.3 s, with two teams of two, 100 M parameters and a bfloat16 wire, on four busy cores.
For this table `malloc` gave freed memory back at once. The figures are float32 copies of the model, from one run.

| | The donor's node | The joiner's |
|---|---|---|
| What hybrid sharding has too: weights, moments, gradient, PyTorch | 5.2 (5.7 for the peer) | 5.2 |
| A small run's copy of the state | 3 | 3 |
| Four vectors, and a fifth for a round after the join | 2 to 2.5 | 2 to 2.9 |
| The stager's process and its slices | 0.36 | 0.36 |
| The snapshot | 3 | 3, but gone before its first gradient |
| The peak, less the peer's and the copy | 5.4 | 3.0 |

**Our wrong guess was that the trainers hid further copies.** They have the small run's and no other. The rest of what the benchmark shows is the allocator's: told to keep freed memory,
glibc gave the peer 11.3 copies and our trainers 15.9. The benchmark also took the mean of the two nodes, and now takes the worse.

| Change | What it removes |
|---|---|
| `Memory.file`: a joiner's snapshot and the first weights go back once they are free | 3 copies that stayed on the joiner, and 1 on the first node, for tens of versions |
| A load reads the file where it lies | 3, for a trainer that is in no team. Counted, not measured. |
| A load lets go of the old moments before it copies the new | 2, in each load and in the trial. Counted, not measured. |
| Only the captain gathers the state to check another kind of digest | 3 for each other teammate. Counted, not measured. |
| A whole file is written in one pass, straight into the room | The save took 4.1 s, and then under 2, on cores whose load varied. The header is padded, so that its checksum's digits do not move the tensors. |
| The copy of the state is not made anew after the first gradient, on a CPU | About 0.8 s of page faults in a joiner's second update |

**2.5 copies cannot be reached this way.** The donor's state moves on at each version, so it must hold all 3 copies of a snapshot while that travels, beside at least 2 of vectors.
Fetching shares from several donors, as checkpoints do, would divide the 3. With one donor, the run would have to stand still. A checkpoint's room still stays for the next one, since giving it back lowers no peak.

A join takes up to a round until the donor saves, one more until it says so, which is at its next `step`, and one or two until a gradient counts. We did not make the saving thread answer by itself:
on GPUs a large save outlasts the passes, so nothing would be gained.

## The stager's cost was its idle time

At 30 M parameters, in one run each, a stager spent 181 ms on a lone trainer's version of 0.7 s, 338 ms on one of 4.3 s, and 261 ms on a team of eight's of 3.5 s. So it spends 4% of a core on heartbeats and samples,
and the ratio of 1.32 mostly said that the team's passes are slower on CPUs. Between the lone trainer's two figures, at equal times, it is 0.9. The benchmark now gives both the same time for their passes.

## Near a billion parameters

One team of four trained 0.9 B parameters for four versions on four busy cores, with tcmalloc, at 42 s a version, of which the passes took 30. Its node peaked at 44.2 GB, and at 34.6 in the trial.
We ended it in the closing save, when it passed the 49.5 GB that it was allowed, so its weights were not checked.
On 32 quiet cores, hybrid sharding took 18.2 s a version and 20.3 GB a node in the case `1b`, also with tcmalloc. Our limit of 290 s ended that run before the teams had a result.

## What failed on the way

- A team first parted as soon as it had the run's final version. A loop that had prefetched then went on with no team, and so with a scale for each trainer. It now parts once no batch is outstanding.
- In that same test, before the change, one teammate once never returned from its last `step`, at a load average of 100. We have no stack from it, and did not find the cause. The tests now log the stacks of a teammate that hangs.
- Under Lightning, teammates share the trainer's id, and so waited for each other's lock on the list of checkpoints.
- DDP's gradient is sent after its backward pass, not from hooks. A communication hook streamed only 14 to 30% of it in the prototype, and would take the place of the user's own.
