# A native step, made before the decision

This follows [one-pass](one-pass.md), whose sweep it replaces. `trainer/optimizer/rules.py`, `sweep.py` and `early.py` describe the design.

## The problem, and the roofline

At 25 M parameters, 186 ms passed between the last trainer's `step` and the next forward pass, and 124 of them were the optimizer and its digest. A *pass* below reads or writes one model's size.

| Passes of one trainer | DDP | Before | Stepped early |
|---|---|---|---|
| Between the last gradient and the next forward pass | 7, for Adam | 9: also the checks of `.grad` and of the weights | 4: those checks, and the copy of the new weights |
| Hidden in the two passes | 2, for the buckets | 2, for the slot | 11: also Adam's 7, and 2 to read the replaced moments |
| A small run's copy of the state, which is never hidden | | 6 | 2 |

`step_ahead=True` also took Adam off the path. But it first copied the state, so it hid 15 passes, and its Python made it lose at 1 M. And it refuses scripts that the default accepts.

With real products and no spare core, only processor time counts. This is all of it, from `perf` on `real_25m` at 05fb3a0e, on five loaded Intel cores. A version took 8.0 s; DDP took 5.9 s in another run there.

| Share, % | In all | Its largest parts |
|---|---|---|
| Trainers | 59 | The benchmark's own products and checks 41, hashes 5.3, Adam 4.3, Python 3.9, writing the slot 1.5 |
| Stagers | 27 | **Python 10.5,** the kernel 9.8 (its copies 4.8, new pages 1.4), hashes 3.4, sums 1.1 |
| Keepers | 7.7 | Python 5.3 |
| etcd | 2.4 | |

So the trainers already cost less than DDP's, and 1.1 of DDP needs nearly all of the other roles' Python gone. No line of that is large. In the stagers it is divided among handing work between threads,
shuffling samples, the tick, statuses and heartbeats. In the leader the largest is a new survey for each status, once any gradient is in.

## What was kept

1. **A kernel of our own** (`core/_steps.c`) for Adam, AdamW and SGD, fused or not, with complex weights too. It hashes what it reads and writes, and can write elsewhere than it reads.
2. **The early step, by default.** It is a cache of a pure function: a result is used only if its mean, its rule and the hashes of what it read are those of the real step. So it refuses nothing.
3. **The copy by exchange.** A small run steps its moments into the memory of their old copies, and keeps the old moments as the new copies. The weights are still copied, since they never move.
4. **Signals are held without `signal`'s enums,** which took a sixth of the hooks' time under a profiler. That was not timed by itself.

One replica's update and digest, with AdamW at 25 M, on five loaded Intel cores. Each is the median of six, in ms.

| | Fused: after the decision | Processor time in all | Not fused: after the decision | Processor time in all |
|---|---|---|---|---|
| PyTorch's step, then a digest | 74 | 85 | 182 | 199 |
| With 1 | 36 | 68 | 38 | 74 |
| With 1 and 2 | 25 | **136** | 22 | 143 |

So the early step doubles the processor time, and it pauses while the loop waits for a core over 8% of the time. That threshold is reasoned, and was not raced.
It also takes one more copy of the state, so unasked it is only for a state under 1/64 of the machine's memory. The node's budget already had that room, for a snapshot, and the spares are freed before one is loaded.

### On models that it was not tuned to

`python -m benchmarks loops --trainers 2 --steps 12`, once, on five loaded Intel cores. The products are real, and AdamW is not fused. Each figure is the median ms of a step.

| | DDP | Plain loop | Lightning | Accelerate |
|---|---|---|---|---|
| An FNO of 9.5 M values | 221 | 211 | 217 | 212 |
| With clipping. We did not trace why DDP is so slow here. | 372 | 212 | 213 | 202 |
| A transformer of 6.3 M | 203 | 178 | 175 | 173 |
| With clipping | 206 | **211** | 199 | 202 |

Where PyTorch's own step is cheap, Headrace still loses. In a later run of the plain loop, SGD took **209** ms against 158 for the FNO, and **238** against 196 for the transformer. A fused AdamW took **240** against 189.

The early step by itself, in `step` with two trainers on those cores: 652 and 585 ms at 25 M, against 647 and 600 without. In the second pair's traces the next forward pass began 76 ms after the last `step`, in place of 93:
the checks took 33, the decision 10, the copy of the weights 13, and the optimizer 14 in place of 38. At 1 M it lost, with 91 against 81, so unasked it needs a state of 16 MB.

With clipping nothing can be stepped early. A first trace of that showed the copy of the state taking 32 of the 140 ms between two passes, which led to the third change. That was not timed by itself.

### It is not the default

The rules above, of size and of waits for a core, were for a default that we then timed on 32 idle cores of an AMD EPYC: `general_25m` at 563d7217, in turn, three runs of 12 versions each.

| | Median version, ms | Mean | Worst | Copies of the model, in one run |
|---|---|---|---|---|
| Stepping early | 604, 616, 601 | 605, 653, 627 | 619, 985, 839 | 10.2 |
| In place | 621, 612, 614 | 628, 617, 615 | 664, 674, 628 | 6.7 |

It gained 1.5% in the median and nothing in the mean, for 19% more of a trainer's processor time. In two of its runs a trainer missed a round, but later runs without it [did too](performance-history.md#stalls-with-no-fault).
So those rules are deleted, and it is made only with `step_ahead=True`. The kernel in place had taken most of what there was to gain.

## Wrong guesses

- **That native code could not have PyTorch's bits.** Trying each place for a fused multiply-add found them at once. A fused Adam rounds the square otherwise in the tail of its vectors.
  One that is not fused uses MKL's square root, which differs from the processor's in 0.5% of values, but PyTorch's library exports that. Each kind of step is tried against the optimizer before it is used.
- **That normal random values were trial enough.** Zeros of both signs showed two more kinds that differ: a fused SGD, and a `foreach` AdamW on complex weights. Both are left to PyTorch. After that, 600 random cases agreed.
- **That MKL would not share out 256 square roots.** On a new thread it does, and an update took 2.3 s. The kernel now holds it to one thread.
- **That memory would limit the kernel.** On the Intel machine it took 52 ms with everything in the cache, and 75 without. AVX-512 took the second to 61. Longer runs and further prefetching gained nothing.
- **That equal bits were all that a script could see of a step.** The kernel's writes were not counted by PyTorch, so a graph from before a step gave a wrong gradient where plain PyTorch raises. They are now counted, unless the step is fused.
- **That a moment whose copy was put off always moves.** One of which the script holds a view is overwritten instead, and its copy was then taken too late, so the step could be neither repeated nor undone. Random mixes of views, early steps and repeats found it.

## Not built

- **Moving the weights too** would save the last two passes. But a script may hold their address, and the frozen workloads keep views of them, so those would not gain.
- **Writing the copy during a step in place** has as few passes as the exchange. But after a second Ctrl-C nobody would know which pieces had been copied.
- **Stepping only the weights early** needs a third of the memory, but the script would see moments that lag behind the version.

## An independent check

About 3,300 random cases of eight steps had plain PyTorch's bits, once the copy of a viewed moment was mended. They mixed the optimizers' options, changes by a scheduler, all three wires, clipping, hooks,
complex and unused weights, denormals, infinities, views, loads and repeats. The plain step ran on one thread, since on several PyTorch's own step gives a few zeros of complex moments another sign.

In eight real runs, six of them stepping early, with one or two trainers, Lightning and Accelerate, each of 2,043 updates was compared with a plain step while processes were killed and paused. Only those differed in which we had flipped a bit.
All 16 flipped bits, in weights, moments and spares, were caught, and no update began from a damaged state. One crash [stays open](bugs/bug-797-sharing-weights-crashes-an-early-step.md).
