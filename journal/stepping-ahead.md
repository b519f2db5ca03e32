# Stepping the optimizer before the decision

**Problem.** Once the gradients travel during the backward pass, what is left between two passes is each replica's own work: a digest
before it offers, the optimizer's step, and a digest of the result. With Adam the state is three times the model, so at 25 M parameters
each digest reads 300 MB.

## First try: hash on several threads

The digest on a CPU is now a hash of each tensor's own hash (`trainer/device.py`), and threads share the chunks (`core/hashing.py`).
One digest in ms, with all processes digesting at once just after a step, on 18 cores of a shared EPYC. The ways took turns in one run.
Each cell has the median process, and then the slowest.

| | One running hash, as before | Per tensor, 1 thread | 2 threads | Up to 4 |
|---|---|---|---|---|
| 1 process, 25 M | 16.7 | 15.9 | 8.6 | 6.0 |
| 8 processes, 25 M | 30.8; 33.4 | 36.8; 38.6 | 25.6; 28.2 | 23.9; 25.9 |
| 16 processes, 1 M | 2.25; 2.76 | 2.32; 2.84 | 1.70; 2.44 | 1.68; 2.53 |

Threads help little when replicas share a machine: eight of them together reach 100 GB/s and no more, and spend 51 ms of CPU each in place
of 31. On one thread the new digest was the slower of the two there, and we did not find out why. Python's part is about 2 µs a tensor, or
0.08 ms for eight parameters with Adam. Short cuts in the walk of the tree saved only what the list of hashes had added.
So the way to gain is to read fewer bytes between the passes, and hashes per tensor allow that.

## Shadows

With `step_ahead=True`, each trained parameter has a *shadow*: a copy of it and of its optimizer state (`trainer/optimizer/shadow.py`, `ahead.py`).

1. After a version's digest, one thread copies the state into the shadows, and checks each copy against that digest's hashes.
2. When a parameter's whole mean has arrived, one of three threads steps its shadow with the user's own optimizer class, and hashes it.
3. At the decision, `apply` steps whatever is left, and then the live tensors and the shadows exchange their memory.

The copy does not depend on the mean, so it is made during the forward pass, and the last tensor costs only its step and its hash.
An update that comes with no pieces, as when a replica catches up, takes the same path, so there is only one to test.

**Memory.** Resident memory of one process at 25 M with fused Adam, after eight steps and a load, in copies of the model: 3.0 on the
ordinary path and 6.2 with shadows; with bfloat16 on the wire, 4.0 and 6.7. Shadows for the weights alone would need the optimizer's
state to be stepped twice, and to lag behind the version while the user's code runs. We did not build that.

**Time.** On a machine that ran nothing else, a version took 654 ms against the general path's 669 at 25 M, and 2,396 against 2,552 at 100 M. At 1 M it
lost, with 94 against 81. On a faster machine, 25 M gave 562 to 571 against 606 to 608. With no spare core it [gains nothing](sharded-optimizer.md#the-race).
So it is an option, and not the default. The choice of three threads and the early copy were not raced.

## What each digest reads

| When | Large weights | Large optimizer tensors | All else |
|---|---|---|---|
| Before an offer (`check_digest`) | Read | Trusted, if copied and their address and count of changes are the same | Read |
| Right after `apply` | Hash from the step | Hash from the step | Read |
| Any other, as before a save | Read | Read | Read |

We had hoped to trust a weight too, once the backward pass had finished with it. But a replica cannot know when that is: a second pass may
follow, and a weight may be used detached. So weights are always read, which leaves a third of the bytes with Adam. The optimizer's state
cannot reach a gradient, and `apply` steps only a copy whose hash matched. A change that the check missed is therefore either replaced at the
flip, or makes `apply` raise `StateChanged` before it has changed anything.

A scheduler may change weights, also through `.data`, which PyTorch does not count. So it runs under a `TorchFunctionMode`, and if it
touches a flipped tensor, the digest reads everything. A list of known schedulers would have shut out `LambdaLR`.

## Views that the loop keeps

After a plain exchange of memory, a kept `state_dict()` or NumPy view would show the next *shadow*, which is undecided. So a tensor whose
storage has any other holder is copied into place, and hashed again. That is slower and right. It needs PyTorch's private count of a
storage's holders. The count misses memory that PyTorch has only borrowed, so that is [always copied into place](bugs/bug-521-stepping-ahead-went-wrong.md).

## Which optimizers

The constructor runs its trial a third time, tensor by tensor, and the digest must be that of the whole step. So the fingerprint is the same
with and without, and both kinds of replica can be in one run. The trial's gradients are small, and an optimizer that clips by the norm of
them all can pass it. Hence two more steps: one with a huge gradient for the first parameter, and one with no gradients, which must change
nothing. Every later step of a shadow is checked for changes to the optimizer's groups and attributes.

This is evidence and not proof. An optimizer that couples its parameters only from its thousandth step would be stepped otherwise than
its author meant. One that begins to draw random numbers later would not get the seed that an ordinary step gets, so replicas would disagree.
So only PyTorch's own classes are stepped ahead, and any other gets the ordinary step.

## The shadows are deleted

After [the early sweep](early-step.md), `step_ahead=True` had two implementations, and the shadows served only what the kernel cannot step. They were 650 lines, and needed a third trial, an exception in the replica's checks and
nine refusals. One of those told the user that a fused SGD "does not step each parameter on its own". Now whatever the sweep cannot take gets the ordinary step, with a line in the log. The bits are the same.
What is lost is speed for a large model under RMSprop, NAdam, `amsgrad` or float64, or on another processor than x86-64. We have not measured that; for Adam the shadows' gain is above. The code is in d9f578cf.
