# The speed of a round

`python -m benchmarks allreduce --crowded`. [exchange-roofline](exchange-roofline.md) goes on from here. Unless said, the figures are medians from a shared 32-core machine with a load average
of 17 to 70, where one build took from 295 to 431 ms at 64 MB. [docs/performance.md](../docs/performance.md) has those
from a quiet one.

## How it is measured

A conductor releases all trainers at once. A round runs from the last call of `step` to the last entry into an
optimizer, so it includes the replica's digest, the copies into and out of shared memory, and the swap in etcd. Gloo is
timed on one flat tensor, before it is divided. Every element of every mean is checked, between rounds. Gloo waits for
everybody, so `training.grace_ms` makes Headrace do so too; every timed round so far held all the gradients. Bytes are
the kernel's count for each socket: 1.94-1.96 times the model, against 1.94 on paper.

## Where the time goes

The last of each event, in ms from the first offer, with 32 trainers:

| | Offers | Scattered | Plan | Swap begins, ends | Mean spread | Update in hand |
|---|---|---|---|---|---|---|
| 1 MB, load 17 | 1.5 | 3.6 | 3.7 | 7.9, 11.1 | 8.9 | 13.6 |
| 64 MB, load 40 | 128 | 421 | 198 | 454, 465 | 543 | 553 |

At 1 MB it is a chain of a dozen hops and the swap. At 64 MB all cores are busy moving bytes: a stager uses 140-170 ms
of CPU a round, and its trainer makes passes that Gloo does not, for the digest and the two copies.

## What was kept

**No BBR.** On a quiet machine 1 MB took 48.9 ms (17-154) against Gloo's 41. The first guess was a status waiting for
the next beat. But in the slow rounds the plan was on time, and one slice took 100 ms to cross loopback. The kernel's
default was BBR, which paces a link at the rate that it last saw. With Cubic: 26.9 ms (14-156) became 13.8 (11-23),
though the load also fell from 39 to 17. Gloo is now given the same choice; it went from 29.2 ms to 26.3.

**The swap overlaps the last stage.** The keeper waited for two stagers to have the whole mean. But once a group's owners
have their slices, that group can finish alone; so two such groups outlive any one node, as two holders do. Owners report
their part of the digest, and spread slices along the row only after those that the columns wait for. With 16 trainers and
4 MB, plan to decision went from 14.0 to 10.7 ms, and the round from 27.1 to 23.3; three other pairs of runs gave 34.7 to
27.4, 28.1 to 28.5 and 29.5 to 28.5. The price: if a node in *every* group pauses just then, the update waits for one.

**Fewer passes.** Slices are added in chunks that stay in cache, and a gradient is tested for finiteness as it is written:
19-22 ms for 64 MB became 15-16. [bfloat16](bf16.md) halves the bytes, as a setting.

## What was tried for 64 MB, and not kept

With these, one run gave 0.56 of Gloo's time at 1 MB, and **1.68 at 64 MB, against a target of 1.5** (295 against 175 ms;
1.41 for the whole step, and 1.18 in bfloat16). Against Gloo on BBR it had been 1.38, and 1.45 on the quiet machine.

| Design | Without, with; ms | |
|---|---|---|
| [Slices of 512 KB, and little unsent data in the kernel](patches/small-slices.patch), to stay in cache | 357, 330 | One pair, within the noise; and four times the messages |
| [Lend the kernel a slice's pages](patches/lent-slices.patch) with `sendfile`, saving one copy | 357, 266; then 431, 349 and 518 | The first pair did not repeat. At 16 MB: 85, 86. It needs an answer to each slice before the memory is used again. |

Both apply to commit c579302. The second is complete, with tests, and deserves a run on a quiet machine or a real network.
Handing the optimizer the shared update itself would save another copy, but an optimizer or a hook may write to its
gradients.

## On a quiet machine

At 64 MB, three runs at 9213dbd took 1.54, 1.22 and 1.31 of Gloo's time, and three at f10d250 took 1.37, 1.59 and 1.58, which misses the 1.5.
Our median round went from 515 ms to 573, and Gloo's from 373 to 366. Each series had a fresh virtual machine, so the two could not
be compared.

**The code did not get slower.** 9213dbd and b2463b2, which follows f10d250, then took turns on one fresh EPYC, with one Python environment and
`--mb 64 --dtype float32 --rounds 10` (the default is 15). In the order in which they ran:

| Commit | Our round, ms | Gloo's | Ratio | A stager's CPU a round, ms |
|---|---|---|---|---|
| 9213dbd | 548 | 333 | 1.65 | 281 |
| b2463b2 | 524 | 335 | 1.57 | 275 |
| 9213dbd | 520 | 339 | 1.53 | 270 |
| b2463b2 | 536 | 337 | 1.59 | 275 |
| 9213dbd | 571 | 339 | 1.69 | 291 |
| b2463b2 | 489 | 341 | 1.43 | 255 |

The newer median, 524 ms, lies inside the older commit's range, so it is no gain either. **Both miss the target**, at 1.65 and 1.57.
So the 1.31 was not a speed that we had and lost: the same commit gave both figures, on different machines and with 15 rounds and 10.

Two other looks agree. The changes between the commits add no copy, digest or test to a gradient's way; stagers only touch their memory
earlier. And in four alternating pairs with 8 trainers, on a Xeon whose load rose from 10 to 36, a stager used 114, 132, 141 and 151 ms of
CPU a round before, and 128, 131, 144 and 152 after. There, after the warm-up, a stager or a trainer averaged under 140 page faults a round,
against a vector's 16,384 pages. A profile showed copies, checksums and sums, and no pass that could go without losing a check or
exposing the shared update, so nothing was changed.

Not explained: on the EPYC the busiest keeper used 291 to 338 ms of CPU a round at both commits, time between rounds included.
