# Following the bottleneck of goodput

The default workload could reach 1,342 MB/s if a round took only its 50 ms of compute. The target is 0.7 of that. All
figures here are from a quiet 32-core EPYC virtual machine, in short windows; docs/performance.md has the full runs.

## Where a round goes

At the baseline: 530 to 600 MB/s, a round of 100 ms. Timed by wrapping each role's calls, in ms from the median offer:

| | Median trainer | Slowest |
|---|---|---|
| Offer begins (the slowest is late from the round before) | 0 | 7 |
| Digest checked, gradient written | 3.5 | 13 |
| Slices scattered; the plan goes out | 7 | 15 |
| Two stagers hold the mean | | 28 |
| etcd has decided; the update is in hand | 34 | 38 |
| Optimizer stepped, state digested | 46 | 54 |

The wrong guess was that the protocol would dominate. The optimizer's step takes 2.8 ms alone, but 8 to 10 ms when
sixteen run at once, and 16 for the slowest, nearly all of it CPU time. One process copies 9 GB/s on this machine, and
sixteen together only 42. Every phase of a round is sixteen nodes crossing one machine's memory at the same moment. DDP
does no better: the peer's median step is 47 ms, as ours is. (On a Xeon with faster memory it does: 21 ms, for a share of 0.67 with no pauses against our 0.57. So there is more to
gain in our step than this machine shows.) With a free exchange, the slowest optimizer step alone would
hold the share under about 0.77.

## Tried

| Attempt | MB/s | Verdict |
|---|---|---|
| Nothing (12 s windows) | 532 | |
| Each trainer and stager pinned to a core of its own; to a pair of cores | 548; 553 | Noise |
| Trainers spin instead of sleeping | 543 | Noise, at 2.6 times the trainers' CPU |
| Reno, and feeders at low priority | 571 | Noise here; see [allreduce-speed.md](allreduce-speed.md) |
| `malloc` never trims (14 s) | 604, against 558 and 578 for 24 s | No page faults in the optimizer either way |
| **Stagers read no samples during the exchange** (`stager/samples/gate.py`; 14 s) | 626, 630; without it 572, 596 | Kept: 7% |
| A thread touches the stager's memory ahead of need (`patches/touch-ahead.patch`, against f316c55; 14 s) | 626, 630; without it 625, 615 | Dropped: 1% |
| Smaller blocks, for a better mix (20 s, with pauses) | 603, 609, 603; before 496 (cold), 602, 584 | Kept: free |
| Overlapping the exchange with compute ([overlap.md](overlap.md); another machine) | 846 against 615 | Dropped: a worse model, and still only 0.63 |

The gate helps because a step arrives as a burst, and one round in five met one: the mean round was 8 ms above the median.
Since the gate, one hop for large steps ([hops.md](hops.md)) and a swap that overlaps the last stage together gained
under 5% here, and so did the smaller blocks. That is where we stopped.

Not built: scattering before the digest is checked, and copying the mean out while etcd decides. By the table each is
worth under 2%, for a second message in the protocol.

## The first ten seconds

All of the above looked at the median round. On a Xeon whose hypervisor takes free memory back, a 30 s run had a median gap
between versions of 88 ms but a mean of 105, and made 622 MB/s where its last third made 740. Listing the slow rounds showed
nearly all of them in the first ten seconds: 767, 663 and 440 ms, then a long tail. The buffers were filling, and each new page
was faulted in on the stager's event loop. Slow answers also stretch the keeper's patience, so the first pause cost 963 ms
and the later ones 150.

| Design | |
|---|---|
| A thread touches 64 MB ahead of need | Tried before, for 1%: a step fills the buffers faster than any thread can run ahead. Those runs also had warm memory. |
| Touch all the declared buffers at the start | Works: stagers' CPU in the first 12 s fell from 80 s to 34, and the worst gap from 851 ms to 241. But a light load would hold 512 MB a stager that it never uses. |
| **Touch four steps' worth, up to the declared buffers** | The same (34 s; 281 ms). Ranks say what they have reserved, or else offered; the keeper passes on each stager's share. Kept. |

The last two ran beside other work that took three quarters of the cores, and the first figure did not.

Alone, a digest takes 0.6 ms and Adam's step 2.2; among sixteen they take 2.1 and 6.4, even with the state just touched. One core
hashes 12 GB/s from memory and thirty together 196, so we [hashed on three threads](patches/threaded-digest.patch) (against
efebf10). The median digest fell from 2.2 ms to 1.7, and the round from 86.5 to 86.2, or rose to 87.3 with two threads: nothing. A
round waits for the slowest trainer, whose step takes 10 ms where most take 6. It is a different one each time, and the difference is
all CPU time, so probably two of them share a physical core. Dropping the digest after the step (2.4% of a round) would let a
change made alike on most replicas pass for the version, so it stays.

In full runs on the EPYC, alternating with the baseline, f10d250 gave 688 MB/s against 592, a share of 0.51. The gain over the
baseline was 12% before the buffers were touched ahead, and 10% and 16% in two series since: no clear change on that machine.

## What would reach the target

The share is a miss. Two things would move it, and both change what a user gets. Overlap costs accuracy. Or each root
could step the optimizer for its own slice and send out weights, so that a node does a sixteenth of that work; that
rules out optimizers that are not element-wise, and replicas would no longer check each other. On real trainer nodes, each
with its own memory, most of this table shrinks by itself: see [scaling.md](scaling.md).

## On the other machine, the lead is smaller

Every run with pauses beside the peer had been on an EPYC, where we led by 1.33. At 5fa1fac, three on the Xeon gave 1.13, 1.17 and 1.18, which
misses 1.25. We make more there, 740 MB/s against 688, but the peer makes 632 against 513: its step takes 25 to 28 ms in place of 44 to 47, and
ours 37 in place of 42. The all-reduce alone shows the same, at 0.91 of Gloo's time for 1 MB where it had been 0.52. We had taken a ratio
within one run to hold on any machine, and it does not.

## Four small ideas, measured within one run

To reach 1.25 on the Xeon a round must lose 6 ms. Between runs on a shared machine that much is noise, so each idea was switched on or off by a
hash of the version, all in one run of 640 rounds at a518bca, and a round's length was regressed on the four switches. The slowest 15% of rounds
were capped. Other work took five cores. The standard error is 0.4 ms.

| Idea | Change in a round of 93 ms |
|---|---|
| An owner spreads nothing along its row until it has all of its own slices | 0.0 |
| The next batch is copied while etcd decides, not while slices are scattered | 0.0 |
| A second thread writes the gradient while the digest is checked | -1.1 |
| The optimizer reads the mean in the stager's memory, with no copy | -1.0 |

Neither gain was kept. Each is 1%; one puts a thread into the user's process, and the other lets a hook that writes to a gradient spoil the
update for other replicas. A finer trace found no timer hiding in the round, only a chain: 3 ms from the last offer to the plan, 9 to 10 for the sum,
4.5 for etcd and 1.4 to say so.

Sixteen replicas with no exchange at all spend 15 ms a round: 8.5 in the optimizer, 5 on two digests and 1.8 writing the gradient. Huge pages under
their tensors took 1.1 to 2.7 ms off that, in three pairs; a user can ask glibc for those, and so can the peer. A share of 0.7 leaves 21 ms for
everything, and the slowest trainer's own work takes about that. **So no exchange, however fast, reaches 0.7 on this machine** while each replica steps
the whole optimizer.

## The same machine, hours later

At 3501414 the Xeon gave 594 MB/s, and we feared for the fixes made since. But the peer had slowed too, and so had the harness's own work, from 6 ms of CPU
a batch to 9. In turns of 15 s, 5fa1fac made 549, 568 and 580 MB/s and 3501414 made 563, 548 and 577, with median steps of 58.5, 58.8 and 58.2 ms against
60.4, 63.8 and 59.7. So about 2 ms are probably ours. They were not traced; look first at what `replica.py` and `gradients.py` now do at each update.

They were not there on a calm host. In turns of 20 s, 3501414 made 701 and 723 MB/s, and the code of cbed02a 725 and 734. Full runs at c02ffbe gave 737, as at 5fa1fac.

## The optimizer's own step

A trace at 729fa66, beside other work, put a round at 100 ms: 50 of compute, 18 from the last offer to the decision, and 32 from there
to the slowest trainer's next offer. The optimizer is the largest part of those 32. PyTorch's plain Adam makes seven passes over each tensor,
so we tried stepping it in pieces that stay in a core's cache, by handing its own loop views in place of whole tensors. The five ways took
turns in one run of sixteen replicas with no exchange, each step after a sleep:

| Adam's step, CPU ms | Plain | Pieces of 32 K | 64 K | 128 K | `fused=True` |
|---|---|---|---|---|---|
| Median replica | 8.6 | 7.6 | 7.3 | 7.7 | 2.9 |
| Slowest | 11.6 | 9.8 | 9.5 | 10.2 | 3.8 |

Pieces would gain 2% of a round, through a private method of the optimizer, so they were dropped. The fused kernel would gain about 8%, but it rounds
differently, and choosing it behind the user's back would train another model than the one asked for. It is one word in the user's code, and
the peer would gain as much. So the workload keeps plain Adam, and [the API's page](../docs/reference/training.md#speed) gives the advice.
