# Measuring goodput

`python -m benchmarks goodput` is the number that every later change is judged by, so its workload and its way of
measuring are frozen. That leaves two ways to go wrong for good: a harness that takes the CPU which the system
needs, and a definition that rewards something other than training on the stream.

The small timings below are medians of 15 calls on one core of a shared 32-core Xeon virtual machine, with warm caches.

## New data at 4 GB/s, and every byte checked

The default workload offers 2 GB every half second, on the cores that the system runs on.

| Making an average rank's step, 31 MB | ms | Cores for 64 ranks |
|---|---|---|
| Draw it from a generator | 8.9 | 1.1, and the trainers must draw it again to check it |
| Rewrite it in place | 1.2 | 0.16, and much more once 2 GB no longer fits the cache |
| **A window into a repeating pool, and a stamp on each sample** | 0.19 | 0.02 |

The window's offset is hashed from the lot's identity, so a trainer can tell what any sample holds from its identity.
Each rank has its own full-size copy, because one shared pool would sit in the cache and flatter `put`. The stamps are
wiped when `put` returns, so a `put` that copied later would deliver wrong bytes.

Checking a batch of 8 MB takes 0.85 ms with one `memcmp` a sample, and 1.3 ms by gathering and comparing in NumPy. A
checksum carried with the sample was not tried: it costs the ranks a pass over all 4 GB/s, shed samples included.

The model is four linear layers with 1,002,000 parameters under Adam (2.2 ms a step). Its gradient is that of the
distance to a moving target: 0.77 ms, against 5.9 ms for a real forward and backward pass over 128 rows. That, the check
and a digest of the weights (0.18 ms) all happen inside the 50 ms of compute, and the trainer sleeps for the rest.

**The price.** The pool repeats every 4 MB, so a system that deduplicated or compressed over long distances would look
better here than on real data. No such result may be quoted from this benchmark.

## What counts

The stagers can hold 4.3 GB of unseen samples: over 3 s of the trainers' appetite, or 5% of the window.

| Window | Trouble |
|---|---|
| Warm up, then count what is applied inside it | Pays for buffers filled beforehand |
| Count what is offered inside it and ever applied | Pays for draining afterwards |
| Warm up, and require both | Charges for whatever was buffered at the start, so it pays for shrinking buffers |
| **The first put opens it; count what is applied before it closes** | Includes the keep rate's settling and the first touch of memory |

The last was chosen, because its only error is against the system. First touches are dear on this machine (1.0 s for
512 MB of shared memory), so a short `--seconds` understates goodput; the diagnostics show it over time.

A sample counts if its trainer had it as fresh, was told before the window closed that the gradient was applied, and
that version leads to the final checkpoint. Its size comes from its identity, not from the system. Which versions
survive is the ledger's claim, checked by Adam's own count of steps and by the digest of the checkpoint's weights.

Other ways to gain without being faster, and what stops each:

| Way | Stopped by |
|---|---|
| Larger batches | The cap is checked, and compute time is proportional to size |
| Less replay | Fresh samples may exceed their share by only two batches' worth for each trainer, for its start |
| Calling a used sample fresh again | It counts once, and fails the run |
| Keeping the large ragged samples | The mean size used is compared with the mean offered |
| Copying lazily, during the sleep | The compute clock starts once every array has been fetched |
| Stalling for good | The gap from the last version to the window's end is a gap |

The test falsifies a real run's evidence in thirteen ways, and each must fail its check.

## The guards

- **Blocking** is the sum over a step's calls, less the wait for a core that `/proc/thread-self/schedstat` reports.
  The raw figure is printed too, since 64 ranks put at one moment on 32 cores.
- **Memory.** PSS took 2.6 ms for a process with 512 MB of shared memory, and grows with what is mapped; the counters
  take 0.02 ms. So the watcher adds anonymous pages to the blocks of each shared-memory file, and takes PSS once, after
  the window, as a check. The figure includes the ranks' own arrays and PyTorch; the diagnostics split it by role.
- **Sockets** and memory are sampled four times a second from launch to exit. A shorter peak can be missed.

## The first real runs

Both were on a busy machine, where other work took 19 and 11 of the 32 cores. They test the harness; they are no baseline.

| Default workload | Goodput, MB/s | Share | Longest block (raw), ms | Longest gap, ms | Promises |
|---|---|---|---|---|---|
| Cut to 20 s | 372 | 0.28 | 371 (415) | 975 | held |
| In full | 587 | 0.44 | 122 (177) | 365 | held |

- In the full run the ledger has 578,000 samples as used, and about 537,000 counted. Counting the drain would have added
  nearly 8%, more than the 5% guessed above, because the ranks' rings hold samples too.
- The small timings were too kind. With cold caches and shared cores the trainer's own work took 5.0 ms of CPU a batch,
  not 1.8. With the watcher that is 51 of the run's 510 CPU-seconds, or under one core.
- The counters' peak was 26,453 MB and PSS 26,444 MB. In the short run PSS had been 8 GB lower, when the ranks were free
  to exit while it was being read. They now stay a second longer.

Not checked here: that an update really is the mean of the gradients named in it. That needs marked gradients, and
belongs to the tests of the promises.

## The layered workload

`default.toml` has a model of 1 M parameters whose gradient appears all at once. Real surrogates have 10 M to 100 M, and their
gradients appear layer by layer, which lets DDP sum most of them while the backward pass goes on. `layered.toml` is a second frozen
workload for that case: the same samples, overload and pauses, with 8 trainers, 25 M parameters in 24 layers, 500 ms of compute and fused Adam.

- **Gradients come through autograd,** as new tensors, over the last two thirds of the compute time. Both sides run the same `Learner`.
- **A short hook is free.** The layers sleep as a host does while an accelerator works, and a host queues a layer ahead. A hook that
  takes longer than a layer (14 ms) delays the rest, and the last layer's hook always counts. DDP's copy into its buckets gains by this too.
- **The harness's own checks** (the samples, and a digest of 100 MB of weights) take 7 to 9 ms of the forward pass's 167, on both sides.
- **malloc keeps freed memory** in both sides' trainers, as an accelerator's allocator would. Otherwise each step faults 100 MB in again.
- **The count of updates is read from the weights,** not from the optimizer, whose state a sharded step may keep elsewhere. One weight
  always has the gradient -1, so Adam moves it by the learning rate at each step.

**The price.** Weights and gradients repeat every 1,021 elements, so a system that compressed them would look better here than it is.

`benchmarks/BASELINE` names one commit on each line: the first baseline, and then the second, which added this workload and still has the
round that begins when the backward pass has ended. The first run, with other work on 1 to 5 cores, gave 38.4 MB/s against the peer's 46.6, and 761 ms a version against 567.
