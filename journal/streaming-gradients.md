# Sending gradients during the backward pass

**Problem.** No byte of a gradient left its trainer until `backward` had ended, so the whole exchange was added to every step. An autograd
hook can send each parameter's gradient as soon as it exists. But a hook cannot know that a gradient is final: a loop may call `backward`
again, clip, unscale or edit before `step`. What is summed must be `.grad` as it stands at `step`, with no change to the user's loop.

**Choice.** Guess, send, and check. `trainer/gradients/streaming.py` guesses from earlier steps, `streaming.py` has the hooks, and `writer.py` writes
and checks. A wrong guess costs a second send and can never make a sum wrong.

## How a change is noticed

| Option | |
|---|---|
| The tensor's version counter | Free, and wrong both ways. `.grad.data.clamp_()`, an edit through NumPy and `GradScaler.unscale_` leave it as it was. `clip_grad_norm_` advances it even when it scales by 1.0, so a loop whose clipping never bites would never stream. |
| Compare `.grad` with the slot at `step` | Reads twice the bytes, and the slot is the stager's once it has been announced. Not built. |
| A `no_sync` block, as in DDP | Changes the user's loop, and says nothing about edits. |
| **Hash each 512 KB while it is in cache for the copy, and again at `step`** | The second pass runs while the last pieces travel. |

The hook cannot be exempt for being the last: the loop's edits come after all of them.

## What it costs

25 M parameters in 24 layers, with a sink that does nothing. Milliseconds a step, as the median and the worst of 14, on a shared machine
whose 32 cores were all busy.

| | float32 | bfloat16 |
|---|---|---|
| Before: all written at `step`, by NumPy | 12.3, 12.8 | 16.2, 21.6 |
| All written at `step`, by the native pass | 8.4, 9.7 | 8.2, 10.2 |
| Streamed: in all the hooks together, with the hash | 10.5, 11.2 | 9.4, 11.1 |
| Streamed: left to write at `step` | 0.2, 0.3 | 0.2, 0.3 |
| Streamed: the check | 6.2, 14.0 | 5.6, 15.7 |
| Handing the mean to the optimizer, in place | 0.3, 0.4 | not possible |
| Handing it over as a copy | 6.1, 8.2 | 4.6, 8.2 |

With one core in place of four threads, the check took 6.1 ms and the copy 7.8: threads gained little where no core was spare. A bfloat16
wire writes no slower than float32, but its mean has to be widened, which is 5 ms that float32 now saves.

## The guesses

**When a gradient is final.** At the most firings that its hook has had in any of the last 32 to 64 steps. The last step's count would be
wrong at every rise, and the count does vary: with the size of a batch that is taken in parts, and with branches. Fewer firings than
expected only mean that the gradient goes at `step`. A parameter that has had no gradient lately is sent as zeros with the first hook,
and one whose gradient was set by hand is left for `step`.

**Whether to send at all.** After a change, streaming stops for exponentially longer, up to 127 steps, and starts again only after
*probes*: steps in which hooks hash and send nothing. The first step is a probe too, so a loop with a GradScaler never sends twice, and
never overlaps either. The rule alone, over 200,000 steps in each of which the loop changes its gradient by chance:

| Chance of a change | Steps streamed well | Steps sent twice | Probes |
|---|---|---|---|
| 0.1% | 99.8% | 0.09% | 0.1% |
| 1% | 97.4% | 1.0% | 1.3% |
| 5% | 11.1% | 0.6% | 5.3% |
| 20% | 0.5% | 0.11% | 3.0% |
| 100% | 0 | 0 | 0.8% |

It gives up early on purpose, since one trainer's second send holds up everybody's round. The constants were not tuned on a whole run.

**Compiled code.** A compiled model's hooks fire as usual. If `backward` itself is compiled, hooks are traced, and ours then do nothing, so
the gradient goes at `step`. A hook that opted out of tracing would break that graph at every parameter. I guessed that a hook that
`backward` calls from inside a compiled function would run uncompiled; it is traced too.

A whole run checks all this from the loop's side (`tests/system/test_streamed_means.py`). Six trainers accumulate, branch, clip, edit, scale and compile,
and every version must be the weighted mean of what they saw in `.grad`. With the check's answer ignored, it fails on both wires.

## The mean in place

The optimizer is given views of the stager's own vector if it is known neither to write to its gradients nor to keep them. That vector is
shared by the node's trainers and is logged, so the test is strict, and is made at every step: one of nine exact PyTorch types, no
Nesterov momentum (its `foreach` path adds into the gradient), no step hook, and no function around `step` but PyTorch's own. A wrapper is known by its
globals, since `functools.wraps` copies its name and module. A test runs every combination of those optimizers' options both ways, and compares bits.

That left the trainer with one copy fewer on paper, and far more in fact. Resident memory, in copies of a 31 MB model under Adam, where a plain
loop has 1 before its first step and 3 after:

| | After the constructor | After two steps | After a load |
|---|---|---|---|
| Before | 12.1 | 12.1 | 12.1 |
| In place, and the cycle below broken | 9.2 | 9.2 | 9.2 |
| **And `malloc_trim` after a load** | 1.0 | 3.1 | 3.0 |

Trimming alone left 5.0 after the constructor. The function that flattens a state is recursive, so it was a reference cycle, and it kept
every replaced optimizer state alive until the collector next ran. The peak during a load is unchanged.

## On a GPU

A hook only queues work: the gradient is weighted into the device's copy of the vector, and a side stream copies that to the pinned slot.
The device's copy stays, so the check is a subtraction there and needs no hash. The host runs far ahead of the device, and all hooks may
have fired before the first copy ends. So `step` polls the copies' events, and announces each, before it reads the loss. A loop that calls
`loss.item()` between `backward` and `step` waits for the whole pass there, and loses most of the overlap.

**None of this has run on a GPU.** The same code runs on a CPU with PyTorch's stand-ins for streams and events, once with every copy
put off until it is waited for. `tests/trainer/test_streaming.py` repeats its cases on a GPU where there is one.

Both launchers now number a machine's trainers in `LOCAL_RANK`. The Slurm launcher used to show each trainer only one GPU, under which
`set_device(LOCAL_RANK)` would fail. So it shows all, as `torchrun` does, and a trainer that stays on GPU 0 with another's number logs a warning.
