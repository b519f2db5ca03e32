# The end of a round

This follows [early-step](early-step.md) and [mid-size-cases](mid-size-cases.md). The design is in `trainer/state/copying_step.py`, `moment_hashes.py` and `trainer/optimizer/tripwires.py`.

## The problem, and the roofline

With 32 M parameters, the round's end took 0.25 to 0.41 of the trainers' time, and more than DDP's in each case. Any hook on the optimizer turned the native step off, and nothing said so.
A *pass* reads or writes one model's size. Eight trainers on one machine share its memory, so there a pass takes 11 to 14 ms, however many threads each has.

| Passes after the last `backward`, with Adam | Before | Now | Before, with a hook | Now, with a hook before the step | after it |
|---|---|---|---|---|---|
| Is `.grad` what was sent? | 1 | 1 | 1 | 1 | 1 |
| Is the state the version's? | 3 | 1 | 3 | 1 | 1 |
| The copy of the state | 2 | 1 | 6 | 2 | 1 |
| A copy of the mean, for the hook | | | 2 | | |
| Adam | 7 | 7 | 7, on one thread | 7 | 7 |
| The digest | | | 3 | | 1 |
| **In all** | **13** | **10** | **22** | **11** | **11** |

**Ten is the floor with two buffers.** The first is what P5 costs. The second is what P3 costs: a gradient must not come from wrong weights. The copy needs one write, as long as the weights may not move.
Only the first two overlap the wait for others. To hide any of the other eight takes a third buffer, as the next section shows.

## The designs

A replica must always be able to go back. So while the script may run, or the version's digest is not on record, the copy of the version before must stay whole. And that digest goes on record only with the *next* decision.

| Design | Passes that are exposed; in all | Copies of the state | Verdict |
|---|---|---|---|
| Copy during the next compute, and step in place | 9; 15 | 2 | With one copy it is unsafe. A script that clamps a weight after `step` damages the state while its only good copy is being overwritten. |
| Copy, or step, during the wait for the slowest | 2 to 9; 10 to 15 | 2 | With one copy it is unsafe too. The digest is then only in the leader's memory. If that and the peer die, nobody can repeat the step, and versions are lost. |
| Step during the backward pass, into spare memory | 8; 17 | 2 | This is `step_ahead=True`, and stays an option. |
| Fewer replicas keep a copy | 9, but 10 for those that do, and a round waits for them | Under 1 | It gains no time. A trainer with no copy cannot repeat its step when its neighbour dies. |
| **The step takes the copy, and checks the moments** | **10; 10** | **1** | Chosen. |

The first two and the fourth were ruled out by reading, and not built. With a second copy, the first two are `step_ahead` with more passes.

## What was kept

1. **The kernel writes each old weight to the copy,** past the cache. An earlier entry rejected this, since after a second Ctrl-C nobody would know which pieces had been copied. So the kernel itself marks each piece.
2. **Tripwires in place of reading the moments.** `torch._lazy_clone` gives a tensor a copy-on-write twin, and PyTorch moves the tensor before anybody can write to it. We tried 20 ways of reaching a tensor.
   Every one that could write moved it: `.data`, NumPy, DLPack, `data_ptr`, its storage and `out=`. `norm`, `item` and `clone` did not. So the check sees all that a script does, as before, and at the same moment.
3. **The native step runs between the hooks.** Nothing is guessed about them. The step is planned after the first hooks, from the gradients, weights, moments and settings that they have left, so it has plain PyTorch's bits whatever they wrote.
   Before such a hook the weights are copied, and the moments get tripwires, whose twins are the copy if one is tripped. After a later hook the weights are hashed again.
4. **A registered hook is lent the mean through a copy-on-write mapping.** If it keeps a gradient, every page is then made its own.
5. **No garbage is collected during a digest or a step.** With 300 tensors, their short-lived objects brought on a full collection every 13 versions, of 0.13 s. Among eight trainers, that is a straggler in about half of the rounds. There are now none in 40 versions.
6. **`clip_norm`'s norm is taken on threads,** with the same bits.

**What tripwires give up.** A bit that the memory flips in a moment is found by the step, and no longer just before it. Nothing is built on it, saved or copied, and the trainer raises as before. But by then its copy is overwritten, so it holds no version, and the run goes on from its peers.
A replica that has repeated its last step may have no peer, so it sets no tripwires. To lose a version now takes such a flip and the death of every peer.

One replica's check, copy, step and digest, at 32 M parameters in 16 tensors, on five cores of a busy EPYC. Each figure is a median of eight versions, and both of two runs, made in turn, are given.

| Fused Adam, unless said | Before: ms | Processor ms | Now: ms | Processor ms |
|---|---|---|---|---|
| No hook | 67, 78 | 126, 124 | 40, 46 | 84, 80 |
| Without 1 | | | 54, 51 | 90, 82 |
| Without 2 | | | 62, 57 | 118, 82 |
| A hook that reads, before the step | 104, 124 | 179, 174 | 75, 67 | 112, 117 |
| Without 4 | | | 69, 66 | 111, 101 |
| A hook that reads, after it | 97, 112 | 177, 160 | 75, 62 | 105, 114 |
| A `before_step` that clips every gradient | 137, 132 | 196, 175 | 113, 99 | 130, 146 |
| `clip_norm` | 75, 86 | 123, 129 | 53, 56 | 81, 96 |
| SGD with momentum | 58, 59 | 91, 85 | 40, 42 | 65, 71 |
| A trainer that is alone, and repeats each step | 156, 165 | 231, 225 | 135, 140 | **264,** 205 |

So 4 gains no time for one replica: mapping 128 MB costs about what copying it does. It is kept since it saves a copy of the model, and two passes where the memory is shared. 6 was not timed by itself.
With 300 tensors of 66 KB, which is mostly Python, 5 took a version from 64 processor ms to 49. Before all these changes it took 60.

## The frozen cases

`uneven --trace` at 4cb478ff and 3000d3d1, in turn, on a quiet EPYC of 32 cores. `hooked` had 16 cores and `heavy` the other 16 at the same time, so they shared the memory. Every run kept the promises.

| Three runs each | `hooked`, before | Now | `heavy`, before | Now |
|---|---|---|---|---|
| Share of the ceiling | 0.348, 0.388, 0.391 | **0.461, 0.463, 0.466** | 0.364, 0.397, 0.421 | **0.435, 0.455, 0.433** |
| Held-out loss | 0.203, 0.164, 0.163 | 0.112, 0.109, 0.108 | 0.162, 0.144, 0.135 | 0.121, 0.104, 0.126 |
| From the last `step` until the last stager has the mean, ms | 60, 57, 47 | 42, 51, 57 | 273, 294, 268 | 234, 254, 222 |
| Until the last trainer's next pass, ms | 381, 368, 356 | 212, 206, 234 | 454, 435, 409 | 353, 387, 342 |
| The trainers' processor time in 45 s, s | 228, 228, 230 | 170, 170, 176 | 167, 153, 158 | 117, 123, 120 |

The medians rose 1.19 and 1.10 times. **The target of 1.5 is missed in both.** The step itself now takes 93 to 98 ms for its eight passes, and 117 to 123 for the nine with a hook, so it is at the memory's limit.
In `heavy`, two thirds of what is left is the stagers' sum. In `hooked`, the wait for the slowest is now as large as the round's end. `churning`, `step` and a team were not timed.

`loops --trainers 2`, once each on five cores of a machine with a load of 190, was mostly noise: the same code gave medians of 236 and 363 ms under Lightning.

| Median ms of a step | DDP | Before | Now |
|---|---|---|---|
| A transformer of 6.3 M, SGD | 195 | 364 | 231 |
| Fused AdamW | 219 | 283 | 238 |
| The same under Lightning, twice | | 236, 363 | **463,** 262 |
| Under Accelerate | | 266 | **362** |
| An FNO of 9.5 M values, AdamW | 184 | 198 | 180 |

In the traces of the second pair under Lightning, the check, the copy, the step and the digest took 46 ms before, and 31 now.
In three more runs, through a plain loop, Lightning and Accelerate, hooks compared each of 126 updates with a plain step, and all had its bits. In the first, a trainer and a keeper were killed.

## The trainer's heap

From the kernel's account of each mapping, at 25 M parameters with Adam: a trainer holds 7.5 copies of the model more than an empty one. Four are the user's, three are the copy of the state, and 0.5 is malloc's slack.
**So the heap has nothing to give back,** but for the copy of the mean that a hook used to need. The rest of `copies_a_further_trainer`, about 2.5, is memory that the stager shares for that trainer's gradients.
With two trainers, and a third that joined, `model_copies` was 8.4 before and 9.1 after, and `copies_a_further_trainer` 5.6 and 6.2: one run each, in which the nodes differed by up to 4.6 copies. The targets are 6 and 3. The second cannot be met while each trainer has a copy of three and a slot.

## The copy on a GPU

It was placed after the first batch, which is often short, and only if four times its size was free. Now the trial tells its size, and the constructor takes the memory. It goes to the host, pinned and with a warning, only if it would take over half of what is left for batches.
A script that had filled its GPU needs smaller batches, or `copy_on_host=True`. This has run only on the CPU's stand-in for a GPU, and on PyTorch's `meta` device.

## Wrong guesses

- **That the trainer's heap had three copies to spare.** The plan's figure had counted shared memory. Readings of 20 copies were an artefact: `smaps` lists a heap twice if it grows while it is read.
- **That `.grad` could have tripwires too.** In its hook, autograd still holds the gradient's memory, so nobody can tell whether the script holds a view as well. And no later read would find a write that was missed.
- **That writing a gradient at `step` was slow.** It takes 8 to 10 ms for 128 MB, where `memcpy` takes 14. What such a gradient costs is its sum, which no backward pass hides.

## What is left

- A trainer that is alone made 27 passes. Its repeat [now stores nothing](trainer-seconds.md), so it makes 16.
- Python takes about 0.15 ms for each large tensor, while the memory is idle. Planning the step during the wait for the decision would hide two fifths of that.
- A team, and any optimizer that the kernel lacks, still copy and digest the state in passes of their own.
