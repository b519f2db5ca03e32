# One pass over the state

This follows [calm-version](calm-version.md). Unless said, figures are from `step` with 8 trainers on 32 idle cores of an AMD EPYC. Such machines differ by about 3%, so compare only within a table.

## The problem, and the roofline

A version of 25 M parameters took 1.08 of DDP's time. One trace of each case at cc39c660, in ms from the last trainer's entry into `step` until the last process got there:

| | 1 M | 25 M | Stepping ahead | Known only at `step` | Real products |
|---|---|---|---|---|---|
| `.grad` and the weights are checked | 2.2 | 30 | 28 | 91 | 15 |
| Two nodes hold the mean | 6.7 | 51 | 71 | 238 | 24 |
| etcd has swapped | 12.8 | 57 | 82 | 245 | 29 |
| The trainer has its update | 17.5 | 62 | 89 | 253 | 37 |
| The optimizer has stepped | 22.3 | 157 | 133 | 344 | 149 |
| The digest is taken | 27.1 | 186 | 137 | 398 | 178 |
| A whole version | 78 | 696 | 680 | 908 | 1,149 |

**etcd's swap is 5.9 ms of the 1 M workload's 77.7, or 7.6%.** At 25 M it is 0.8%. So the keepers' votes could gain 5% only there, and at most about 6 of the 8 ms by which DDP now leads.

At 25 M the limit is the memory, which gave all eight about 72 GB/s: 11 ms for each pass over a model's size. After `step` there were twelve: `.grad` 1, the weights 1, Adam 7 and the digest 3.
The first two are what P3 and P5 cost, and Adam's seven are DDP's too. So nine is the floor. The trainers also ended Adam 50 ms apart, each on one core, and the next round waited for the last.

## What was kept

1. **The sweep** (`trainer/optimizer/sweep.py`). A fused Adam or AdamW is stepped 1 MiB at a time, on up to four threads, and each piece is hashed while it is in the cache. The kernels are PyTorch's, so the bits and the digest are as before.
   Large shadows are stepped that way too. An int8 or bfloat16 mean is widened piece by piece, and never written out whole.
2. **A large gradient is written past the cache,** since an ordinary store first reads the line that it replaces.
3. **Many chunks are hashed for one release of the interpreter lock** (`core/_hashes.c`, on x86-64 with AVX2).

The first rows come from several machines, and from runs that also tried what is listed further down.

| By itself, ms | Without | With | Runs of each |
|---|---|---|---|
| 1: optimizer and digest, 25 M | 111; on a busy host 91 | 72 to 79; on a busy host 89 to 94 | One and one; four and three |
| 1: the same at 1 M; and a version | 6.5; 76.7 | 5.7; 75.3 | One |
| 1: from the first trainer's next pass to the last's, 25 M | 41 to 51 | 17 to 22 | Two; four |
| 2: the hooks' writes, 25 M | 42; on a busy host 34 to 37 | 25 to 28; on a busy host 45 | One and three; four and one |
| 2: writing 300 tensors at `step` | 50 | 29 to 33 | One; four |
| 3: a version with 300 tensors | 860 | 844 | One |
| **All: a version at 25 M, in turn** | 682, 734, 678 | 657, 672, 639 | Three |
| Its median gap | 680, 678, 674 | 648, 651, 637 | |

The second pair each had one slow version, of 1,206 and 818 ms, and a gradient that missed. Beside that last table's runs, once each:

| | Headrace | Peer | Ratio | Before | Target |
|---|---|---|---|---|---|
| 25 M, the median of the three | 657 | DDP 629; plain loops 584 | **1.04; 1.12** | 1.08; 1.10 | 1.0; 1.05 |
| Stepping ahead | 642 | 629 | **1.02** | 1.04 | 0.95 |
| 1 M | 74.6 | 66.9 | **1.12** | 1.35, on a busy host; 1.23 beside the first trace | 1.0 |
| Known only at `step` | 844 | 783 | **1.08** | 1.14 | 1.0 |
| Real products | 1,294 | 956 | **1.35** | 1.41 | 1.1 |

**Every target is still missed.** The column of earlier ratios is from another machine: on this one the old code gave 1.08 and 1.17 in the first row. Only that row was timed against the old code in turn.
Stepping ahead took 611 ms on yet another machine, with no DDP beside it. A stager still uses 28 ms of processor time a version at 1 M, against a target of 15.
On the thin link, two runs of 10 s, without the third change and with the reads in parts (below), gave a share of 0.66, where 0.64 had been measured and 0.72 is needed. DDP was not run beside them.

The sweep costs processor time: the trainers used 2.4 to 2.6 s a version, in place of 2.1. Threads that wait for the memory count as busy. Where cores are short, as with real products, it gains nothing that one run can show.

### On a model that it was not tuned to

A transformer of 11 M parameters in 72 tensors, with real products: two trainers on four cores of a loaded Intel machine. Each change was switched on and off from one version to the next, in one run.
Each figure is a trainer's median processor ms for a version, and both trainers are given. Wall times were as much noise as signal: 216 to 324 ms.

| | None | Sweep | Past the cache | Native hashes | All |
|---|---|---|---|---|---|
| Plain loop, fused AdamW | 190, 185 | 193, 197 | 192, 185 | 186, 185 | |
| Plain loop, not fused | 227, 230 | **260, 262** | 228, 220 | 221, 221 | |
| The same, in another run | 223, 213 | | | | 262, 240 |
| Lightning, not fused | 241, 235 | | | | 275, 272 |
| Accelerate, not fused | 232, 236 | | | | 264, 284 |

The frameworks add about 20 ms. **Sweeping an Adam that is not fused was a wrong guess.** We expected its temporaries to stay in the cache, and on four idle cores one replica's update did fall from 151 to 56 ms.
But that was all threads: it used 14% more processor time, and whoever steps Adam on a CPU has no cores to spare. So it was taken out (`patches/unfused-sweep.patch`, against the commit that adds this entry).
Even the fused sweep gains nothing there, and its wall time was 6 to 8% longer. It pays where several replicas share one memory, and cores are idle.

## Why this sweep gained, and the first did not

[The first](calm-version.md#what-failed-one-sweep) stepped a whole second optimizer for each piece, and checked and copied there too. This one calls the kernel itself, once for each MiB.
It still lost with 300 tensors: optimizer and digest took 129 ms, where 80 was the floor. Each hash of a tensor, and each view that is freed, gives up the interpreter lock. That led to the third change, and to freeing the views afterwards.
A transformer of 1 M parameters in 108 tensors went from 9 to 12 ms, so models of small tensors are stepped whole.

On an Intel machine one thread gained only 6%: a parcel of 4 MiB misses its second cache, and its third is hardly faster than memory. Four threads there took 26 to 31 ms in place of 49 to 58 for one replica.

## What gained nothing

One or two runs each, with the sweep. The code is `patches/stager-passes.patch`, against 4976f4c8.

| | 25 M | Known only at `step` | |
|---|---|---|---|
| None of these | 639 to 672, elsewhere | 853 | |
| Slices of 1 MiB | 642 | | The stagers used a fifth more processor time |
| A payload is read and hashed 512 KiB at a time | 636 | 903 | |
| With that, `TCP_NOTSENT_LOWAT` at 256 KiB | | 882 | The thin link's share was 0.662, against 0.663 |
| A partial sum is hashed by the thread that sends it | 656 | 852, with the reads in parts | About 6% less of the stagers' processor time. But an invariant compares those hashes, so it was not worth it. |

- **Huge pages** for the weights and moments changed neither Adam nor a hash by 4%.
- **A hash fused into the sum or the copy** can save 3 ms in 100 MB at most: XXH3 runs at 35 GB/s in the cache, where those chunks already are.
- **Sending without a copy** was not built. The kernel's copy and its new pages were 2.6% of all processor time with real products, and a slot that is reused under a paused peer would break its link.
- **Adam in C** would fit the second cache, but MKL's square root does not promise the bits that another would give.

## What is left

With real products, the stagers take 2.5 s and the keepers with etcd 0.8 s of the 9.7 s that a version costs. DDP needs 6.9 s in all. No line of either is large; a keeper that does not lead uses 7% of a core on heartbeats and probes.
A small run's copy of the state is still made in line. The sweep could make it piece by piece, which would save three of its six passes.
