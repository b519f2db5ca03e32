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

The digest must still be the same for every layout, since a resume checks it. So it is a keyed sum, whose parts add up. In NumPy it ran at 5.9 GB/s a core on 34 MB, and at 2.6 on 500 MB on a busy machine.
`core/_keyed.c` gave 4.7 to 7.3 there, and on four quiet threads takes 0.2 s for 3 GB. Trusting a loaded file's digest in place of checking it would have allowed XXH3, and would have weakened C2.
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

## Streaming a snapshot

The donor's state moves on at each version. So it must hold whatever has not been read by then: at least the state, less the link's rate times a version. Only standing still would avoid that.

| Option | Why not |
|---|---|
| The donor stands still while it is read | A paused reader would stop it, and each missed update is a vector to hold. |
| The small run's copy is the file | It gains nothing in a large run, or if reading outlasts a version. The stager would have to lend the copy its memory for good. |
| The snapshot serves as the next copy | The old copy is needed until the digest is on record, and a share is no copy. |
| Write only as it is read, and give the pages back behind the readers (chosen, and alone built) | It meets the bound, but passes over the state three times, since the header and the checksum come first. With versions of a second or two it saves little. |

The saving thread describes the file itself, so a transfer no longer waits for the donor's next `step`. The stager paces it by a word in the room, since a busy trainer reads no link.
These are copies of the model, with two teams of two at 200 M under tcmalloc on five busy cores, in one run before and one after.

| Change | Before | After |
|---|---|---|
| A streamed share: the donor's room, at its fullest | 3, which stayed | 0.66 |
| The trial's files have mappings of their own: the trainers, in a calm run | 9.7 | 7.9 |
| A joiner's log drops the updates that its snapshot has: its vectors | 3.5 | 2.5 |
| All three: the join | 35.6 s, or 3.3 versions | 28.3 s, or 3.2 |
| The trial no longer fills a bfloat16 mean's padding in every teammate: a joiner's trainers, at 1 B | 6.3 | 4.3 |
| A joiner gives a snapshot of over 1 GB back before its first update copies the state | They overlapped by 2 | No overlap at 1 B, for 3.5 s of the join |
| A retrain's checkpoint is read once into the team's shared memory, and a file of weights is mapped. Counted, not measured. | 3 or more in each teammate | 3 in all; 6 while another optimizer's is taken apart |

## Two teams at a billion parameters

Each of these ran once, on a virtual machine with 32 cores. Hybrid sharding took 19.25 s a version and 20.3 GB a node, with one link; two were not tried. A plain transfer of the state took 6.4 s.

| | A version: median, mean | Its passes | The join | Donor's peak | Joiner's peak |
|---|---|---|---|---|---|
| No commits, before the trial's padding was mended. Our limit of 470 s ended it in the closing save. | 18.7 s, 18.8 s | 16.4 s | 83 s | 43.3 GB | 46.3 GB |
| A commit each minute. It finished, with the right weights. Its cores waited 37 s in all for their host. | 20.3 s, 22.6 s | 17.7 s | 101 s | 44.7 GB | 42.2 GB |

**Memory.** A calm node has 7.5 copies in its trainers and 2.3 in its stager, which is 1.8 beyond the peer and the copy. The joiner's peak was 2.49 beyond them.
The donor's was 3.1, since half of the snapshot was still unread when its gradient was ready. A plan that is replaced adds a fifth vector for a while.

**The join** is half a version's wait, 5 s to describe the file, the transfer, 1 s to load, 3.5 s to give the pages back, 4 s for a first update that is repeated, and a gradient.
The transfer took 18 s beside a keeper's, and 24 s in the first run, where the joiner's pages came at 0.4 GB/s. We think that the machine had never touched them, and touched them all before the second.
Both times the joiner began 10 s after the donor. The leader waited 8 s and closed 1 to 3 s before the gradient came, which cost a version; the second time the joiner then sat one more out.
A transfer of 12 s should just make that round, for a ratio near 1.2. So would loading boxes as they arrive, which we did not build: a failed transfer would leave half a model, and nothing to pass on.

**Commits.** Our wrong guess was that a keeper would read 12 GB within a version. It took about 36 s, and each team began on the rest only once its gradient was in, which held that version up for 6 s.
The thread now times its own writing, and stops waiting early enough to end with the gradient. That has not been measured at this size, and will hold a little more memory.
The passes beside a save also took 2.4 s longer, so we expect 0.96 at best.

## A second try at memory, the join and commits

We timed every effect in the trainers, the saving threads and the leader's plans, with two teams of two at 150 M on three busy cores. Processor times carry over from there, and waits do not.
One core of that machine does this many GB a second, and the state at 1 B is 12 GB.

| Copy | Keyed sum | XXH3, from memory | Copy into new shared pages | Get such pages | Free them: mapped; unmapped | The disk, kept busy |
|---|---|---|---|---|---|---|
| 7.1 | 6.7 | 5.5 | 1.0 | 1.4 | 3.5; 6.1 to 8.4 | 1.3 |

| For | What the trace showed | The other design | Its gain by itself |
|---|---|---|---|
| Commits | In a share's third pass the captain alone touched every new page, and hashed the whole file a second time, to no purpose. That is 8 s at 1 B. | Each teammate writes a part of each piece, and none hashes it. | The captain's third pass: 1.55 to 0.79 s, of which about 0.1 is the next row's. Versions had waited 0.7 to 1.7 s for each of six shares, and waited for none of the next six. |
| All three | Each pass copied a box, and then read it again for its sum. | `core/_keyed.c` does both at once, for a box that is one block of float32. | 3.2 to 3.4 GB/s before, 4.9 to 5.6 after. Describing the file: 1.28 to 1.10 s. |
| Memory | A donor holds what the keeper has not taken, and the keeper wrote 4 MB, synced, and rested, in turn. | For a file over 1 GB it has the disk begin on each chunk at once, and syncs every 25 ms. A slow disk still gets 4 MB at a time. | See the next table. |
| The join | One thread got the joiner's pages, which is 8.6 s at 1 B, against 6.4 for a plain transfer. | Up to four threads, one for each GB. The runs below had three. | Not measured apart |
| The join | Its pages were freed while the stager still had them mapped. | The stager unmaps them while the team loads. | 1.5 to 2 s at 1 B by the rates above; the captain's part went from 0.32 to 0.26 s. |
| All three | Two hiccups of 80 ms made the leader [alert](strikes.md), which accuses the silent at once. So it dropped the plan beside three of four saves, and twice a team missed that version. | A silence is a pause only if pulses would have found it, which takes 4% of a round. | Shown in a scripted test only |
| The join | A joiner has timed no gradient, so it began one at the very end of a round. The leader waited 3.2 s for it, of 5, in vain. | In a round of 2 s or more it is taken to need two thirds of the others' time, and may sit out. | Likewise. It came after the runs below. |

Writing 0.5 GB, three times each, beside a thread that syncs a small file as etcd does:

| Between syncs | The disk begins at once | GB/s | The small sync's median, ms |
|---|---|---|---|
| 4 MB, as before | No | 0.58 | 1.6 to 2.2 |
| 4 MB | Yes | 0.73 to 0.76 | 1.1 to 1.9 |
| 32 MB | No | 0.68 to 0.72 | 1.8 to 2.4; a tenth over 14 |
| 32 MB, which is about 25 ms | Yes | 1.20 to 1.33 | 11 to 13, which only a large model's versions can afford |

The case `eighth` is `1b` with an eighth of the parameters, of the compute and of the time between commits. Its run with commits was made three times before and after, in turn, on 32 quiet cores.
Our limit of 56 s ended the first in its closing save; the other five had the right weights.

| | Before | After |
|---|---|---|
| The join, s | 12.5, 7.5, 7.7 | 6.4, 6.3, 6.5 |
| Its ratio, to a transfer of 0.7 s and two of that run's versions (target 1.5) | 1.90, 1.16, 1.23 | 0.96, 0.97, 0.98 |
| From a version until its checkpoint is written, s | 7.7, 5.9, 5.8 | 5.0, 4.7, 4.8 |
| The donor's peak, GB | 7.58, 7.43, 7.38 | 7.24, 7.55, 7.42 |
| A version beside both teams' saves, s; one with no commit under way takes about 2.75 | 3.16 to 3.56 | 3.21 to 3.52 |
| A version, the mean, s | 3.04, 3.03, 2.89 | 3.08, 3.03, 3.03 |

**So the join gained, and memory and goodput did not.** Our wrong guess was that a faster save would cost the loop less, and that the disk was the keeper's limit.
A commit still costs 0.75 s of 7.5, which keeps 0.90. Here the passes are Gloo's work on the same cores and memory as the save. The save's hashing and NumPy's copies do not hold the interpreter's lock, and passes that only sleep were at most 0.2 s longer, of 5.
We did not find what else they contend for. The two passes that the loop itself must wait for would alone keep 0.99.

A keeper now takes 0.38 GB/s. Its loop decrypts and hashes every byte, which would fill a core at about 0.65. For 2.5 copies at 1 B it would need 0.6 GB/s from two donors, and 0.85 from one.
That needs links on threads of their own, or checkpoints without TLS, which we will not make the default.

Not built: a header whose checksum is made of the keyed sums would save the first pass, but every stored file would need two ways of checking.
A log of one update would save half a copy, but a node that missed one version would then need a snapshot.

## The stager's cost was its idle time

At 30 M parameters, in one run each, a stager spent 181 ms on a lone trainer's version of 0.7 s, 338 ms on one of 4.3 s, and 261 ms on a team of eight's of 3.5 s. So it spends 4% of a core on heartbeats and samples,
and the ratio of 1.32 mostly said that the team's passes are slower on CPUs. Between the lone trainer's two figures, at equal times, it is 0.9. The benchmark now gives both the same time for their passes.

## One team near a billion parameters, before streaming

One team of four trained 0.9 B parameters for four versions on four busy cores, with tcmalloc, at 42 s a version, of which the passes took 30. Its node peaked at 44.2 GB, and at 34.6 in the trial.
We ended it in the closing save, when it passed the 49.5 GB that it was allowed, so its weights were not checked.
On 32 quiet cores, hybrid sharding took 18.2 s a version and 20.3 GB a node in the case `1b`, also with tcmalloc. Our limit of 290 s ended that run before the teams had a result.

## From outside

In `python -m check` each teammate's gradient has another size, so a wrong weighting inside a team shows in the mean. No launcher ends a dead trainer's teammates there.
Seeds 9, 14, 18 and 29 passed, with five retrains in which a teammate was killed or paused, at least four of them with int8. Seed 38 failed L1: the audit did not excuse a rank that was frozen for 7.5 s.

## What failed on the way

- A team first parted as soon as it had the run's final version. A loop that had prefetched then went on with no team, and so with a scale for each trainer. It now parts once no batch is outstanding.
- In that same test, before the change, one teammate once never returned from its last `step`, at a load average of 100. We have no stack from it, and did not find the cause. The tests now log the stacks of a teammate that hangs.
- Under Lightning, teammates share the trainer's id, and so waited for each other's lock on the list of checkpoints.
- DDP's gradient is sent after its backward pass, not from hooks. A communication hook streamed only 14 to 30% of it in the prototype, and would take the place of the user's own.
