# A replica on a GPU

**Problem.** The CPU's way is right on any device, by copying. But it digests the whole state twice a round, so with Adam a GPU
would send seven times the model's size to the host in each step, unpinned, and wait for a CPU to hash it. And a GradScaler
has state of its own, and skips steps, which no replica may do alone.

## What has been run

It was written with no GPU at hand, so the options below were weighed by counting bytes, not by timing. It has since run on one.

At ef7119d, on one H200 with PyTorch 2.11, the 91 tests of `tests/gpu` passed, and so did 15 cases that an independent tester wrote.
One run of `python -m benchmarks gpu` there, fetching ahead, gave:

| Parameters | The passes | The whole step |
|---|---|---|
| 75,000 | 35 ms | 48 ms |
| 101 M | 237 ms | 281 ms |

At 29413084, on the same kind of GPU, 23 of 28 training loops matched plain PyTorch, most to the bit. One run of each size gave:

| ms a step | Plain loop | Headrace | Ratio |
|---|---|---|---|
| A transformer of 101 M, batch 512; 128; 32 | 248; 65; 24 | 309; 134; 119 | 1.24; 2.05; 4.9 |
| A U-Net of 10 M, batch 128; 32 | 52; 17 | 94; 70 | 1.81; 4.2 |

At 928aa515 all 115 tests of `tests/gpu` passed there. The README's loop, and one with a stream of its own, had plain PyTorch's bits, and int8 was 0.02 of the way from them.
Teams failed there: under DDP a team of one never joined, and in a team of two NCCL's connections were refused. [Both were the gate's doing](bugs/nccl-hangs-up-first.md).

At 47755d6b, on one H200 with PyTorch 2.11 and the faster ways off in all whole runs:

| Check | Result |
|---|---|
| `tests/gpu` | 246 of 248 pass. One is [bug 5114](bugs/bug-5114-randperm-on-a-gpu.md). The other needs `ss`, which could not start on that machine. |
| Each mean that reached an optimizer, against the gradients that the ledger lists, through a kill and a pause | 16 of 16 kinds of loop, with no fork and no wrong batch. Float32 means are within 2.2e-7 of their norm. |
| Training loops against plain PyTorch | 27 of 28 pass, most with the same bits. The other has a step hook that draws on the GPU, and got the refusal that the guide promised. |
| Teams of two under FSDP and DDP | Within 7e-7 of the way from plain PyTorch's weights. Both processes shared the GPU, and NCCL used sockets on loopback. |

[What has been done about the pace since](gpu-pace.md) has its own entry.

Several GPUs and a real interconnect are untried. CI has no GPU: it runs the same code on a CPU, and skips pinning, the side stream and the whole runs on CUDA.

## The digest

| Option | |
|---|---|
| Copy to the host and hash there | 2.4 GB a step over the bus for 100 M parameters |
| A sum or XOR of the words | Misses two flips of the same bit, and words that changed places |
| 64-bit words times odd keys | Two flips of the top bit always cancel, and that is a float's sign |
| A kernel of our own, in Triton or CUDA | Reads the state once, but needs a compiler where the trainer runs, and a second version for the CPU |
| **32-bit words times odd keys, modulo 2^64, in rows** | Plain PyTorch; about nine passes' worth of the GPU's memory traffic; 1/2048 of the bytes come to the host |

Any damage within one word, and any two flipped bits, are certain to change a row's sum; a test checks the keys for that. Wider
damage is missed with a chance of at most 2^-32, where xxh3's is about 2^-64. A CPU gets the same digest from the same state.
Checkpoint files keep their xxh3 checksums, so exporting and auditing know nothing of this.

## Whose scale it is

If the scale were part of a version, one trainer's overflow would have to be agreed by all, and would void everybody's round.
It is each trainer's own instead, and is divided out before the offer. The vote, the sum and the checkpoint are unchanged.

An overflow is routine, and falls on the samples with the largest gradients, so dropping them as `non_finite` would bias the
model. They are tried again. A sample that is bad at any scale then halves the scale at each try, so at 2^-8 it is given up and
the scale goes back. The tries are of the same batch, in a row: while the samples went back to the buffer instead, good
batches in between were trained on at scales down to 2^-8. The test gives every trainer another scale, and marks each gradient: the mean that each optimizer sees
matches the ledger's contributions, by samples, to 1e-5.

## Pinning

A pinned buffer of the trainer's own would cost a copy by the CPU each way. Registering all of the stager's memory would pin a
sparse file as large as RAM. Registering each vector would be paid again in every step, since vectors move. So tracts of 16 MB
are registered once, when first used.

A copy that a GPU has begun may outlive its process. So a stager leaves a departed trainer's vectors unused for two seconds.
That is a precaution: the fault was reasoned out, not seen. A simulated run plays the late copy, and fails both if the vectors
are freed at once and if they never are.

## A CPU and a GPU in one run

Their optimizers may round differently, and three trial steps need not show it. So the fingerprint names each parameter's kind
of device, and the second kind is refused at the door, where otherwise it might be healed again and again.

## Summed on the node first

Four CPU trainers on one stager and one on another, a 4.5 MB gradient, a busy machine. The kernel's count of the bytes that the
first stager sent, for each of its trainers' gradients and in units of one, over three windows:

| | |
|---|---|
| As it is | 0.29, 0.25, 0.25 |
| With the stager changed to send each gradient at once | 0.63, 0.63, 0.63 |

## Found on the way

Autocast caches its casts of the weights until its block ends. A loop that is wholly inside one would train on the old weights
under a new version's number, and the digest could not see it. The replica now clears that cache whenever it moves.

A review by reading found that a load left on the host whatever PyTorch does not move for itself: a module's extra state, and a
learning rate that is a tensor. The constructor's trial loads, so making a `Trainer` was enough to take them off their GPU. A
loaded tensor now goes to the device of the one that it replaces. The test that runs without a GPU uses the meta device.

## A transform's thread had its own stream

On one H200, at 29413084, a loop with a CUDA stream of its own trained on wrong bytes with no error, and ended 0.68 of the way from its plain twin. PyTorch keeps the current stream and device for each thread,
so the `Loader`'s pool queued the transform on GPU 0's default stream, and nothing ordered that with the loop's. For the same reason, a transform's `.cuda()` went to GPU 0 in every trainer.

| Option | |
|---|---|
| An `initializer` that sets the device, and an event that the loop waits for | Orders the result, but not what the transform reads: a constant that the loop has just made on its own stream. And every result needs `record_stream`, which cannot reach tensors inside a user's object. |
| A stream for each of the pool's threads | The same two gaps. The transform's kernels could overlap the loop's, which they never did. |
| **The thread takes the loop's stream, and with it the device** | The order is that of a transform called in the loop, so there is nothing to record. Only a loop that changes its stream between two batches needs the event. |

**The test of digests that failed there was wrong itself.** It gave a CPU's replica a GPU's `device`, but since the one-pass step a CPU's replica hashes through `MomentHashes` and no longer asks its device.
Only a GPU ran that test, so it had been wrong unseen. It now calls `goes_by`, as a resume does, and runs on a CPU too.
