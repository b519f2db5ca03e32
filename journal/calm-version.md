# The trainer's share of a calm version

## The problem

With 8 trainers, 25 M parameters and 500 ms of compute, a version took 661 to 668 ms. DDP took 619, and plain loops that exchange nothing 590.
`headrace trace` put nearly all of the difference in the trainer, between its last gradient and its next forward pass.

| Work | Bytes read or written, in model sizes | ms |
|---|---|---|
| Checking `.grad` | 1 | 12 |
| Checking the digest | 3 | 19 to 21 |
| Fused Adam | 7 | 57 to 62 |
| The new digest | 3 | 21 to 22 |

The roofline is the memory's bandwidth. The eight trainers share about 115 GB/s, so each model size costs 7 to 8 ms, whatever is done with it.
A small run also copies the state, which is 6 more, and a lone trainer puts it back, steps and hashes again, which is another 16.

## What was kept

Three runs each of afc759f3 and 8283da78, in turn, in ms. The first pair ran on a busy host. The parts come from traces of the same runs.

| | Before | After |
|---|---|---|
| **A version, 8 trainers** | 691, 684, 672 | 678, 664, 661 |
| The check, with moments on trust | 22, 23, 21 | 10, 8, 8 |
| The optimizer, with no private mapping | 68, 70, 70 | 69, 61, 57 |
| **A version, a lone trainer** | 701, 671, 670 | 634, 633, 640 |
| The copy, on threads | 37, 33, 31 | 21, 19, 21 |
| The repeat, with both of the last two changes | 67, 56, 57 | 44, 37, 39 |

[Bug 582](bugs/bug-582-a-spoilt-copy-confirms-itself.md) has since added a digest to the repeat. **Every target against DDP is still missed,** and a small run's copy is cheaper, but not hidden.
The quick check gains less than it saves, since the update now waits for the last slices, which arrive 30 to 50 ms after the last `step`.
With real products the trainers use less processor time than DDP's (5.3 s a version, against 5.9), but the stagers add 2.1 s on the same cores. Lightning and Accelerate were not timed.

**The mean is no longer mapped privately.** A mean lies in the stager's memory, and became the parameters' `.grad`, to which any thread of the script might write. So each update mapped it anew, copied on write.
That was taken to be free. But reading 100 MB through a new mapping took 15 to 17 ms in place of 5, and unmapping it 4 to 6 more. `MADV_POPULATE_READ` made no difference.
Now PyTorch's own optimizers step *stand-ins*, which share the parameters' memory and have a `.grad` that the script cannot reach. Any other optimizer had a copy already. Only a team still maps the mean.

**The quick check takes the moments on trust,** if their address and PyTorch's count of writes are as they were. No gradient comes from them, and wrong ones give a wrong digest at the next version, which is outvoted.
They are still read before a save, a load or a copy, by a replica that has a copy, and at every 32nd version. So a small run is checked as before.
One case is left: in a large run, a script that changes every replica's moments alike, through `.data`. That raises or acts as in plain PyTorch. The digest's definition is unchanged, so stored runs open as before.

**The copy is made on up to four threads,** each of which takes one long stretch.

**`clip_norm` takes its norm in C,** in the order of NumPy's pairwise sum, so the bits are the same. For 25 M values that takes 7 ms of a core, in place of 24.

## What failed: one sweep

If memory is the limit, the state should be read once. The first design cut weights and moments into pieces of 1 MiB each, and checked, copied, stepped and hashed a piece while it was in the cache, on four threads.
It gave the plain step's bits for nine optimizers, and left no case open, as it checked the moments as it read them. The bare kernels promised much: a step took 18 ms and its hashes 13, but together only 22.

**It was slower: a version took 692 to 697 ms, in place of 661 to 668.** Below are the ms for the check and the update of one replica alone, with fused Adam and 25 M parameters; each is the median of seven.

| Pieces, threads | 24 tensors | With a copy | With a copy and a repeat | A transformer's 96 tensors | The same, not fused |
|---|---|---|---|---|---|
| No sweep | 42 | 74 | 138 | 42 | 77 |
| 1 MiB, 1 | 48 | 80 | 150 | 53 | 85 |
| 1 MiB, 4 | 59 | 79 | 146 | 78 | 136 |
| 2 MiB, 4 | 43 | 67 | 120 | 58 | 110 |
| 4 MiB, 4 | 33 | 53 | 107 | 52 | 104 |

Two guesses were wrong. One was that a piece's Python costs what it does in a tight loop, 25 µs; it cost about 150, probably since each piece drives the interpreter out of the cache too.
The other was that four threads would share the work. A piece gives up the interpreter lock about ten times, for tens of µs each, and the threads doubled the processor time for no gain.
Large pieces won only on the benchmark's own model. A sweep would have to be native code, and so could not have PyTorch's bits. The code is `patches/one-sweep.patch`, against 75995393.

## What random models found

Random Adams were held against plain PyTorch, in one process with one thread and the native modules, and in another with three and none. Three cases differed.

- With `step_ahead`, bfloat16 and complex weights were stepped in pieces too, and the trial then refused a stock Adam. Only float32 and float64 are now.
- An Adam that is not fused was taken to give the same bits on any number of threads. With a first beta of 0 it does not: `lerp` gives a zero one sign in vectors and the other in a part's tail.
  Of 368 settings of Adam and SGD on awkward values, 52 differed, all with that beta. Such a step now takes one thread.
- So does any step while denormals are flushed, since PyTorch's threads keep the mode that they began with.

## Not built

- **Hashing the new moments during the next pass** would take two model sizes off the path, about 14 ms here. But `Reached` and `Begin` name the digest, and a stager sums only gradients of one digest.
  So a trainer would have to begin a version that it cannot name yet, and send its name from another thread. It saves no processor time, and so nothing where no core is spare.
- **Hiding the copy** needs a second one, for the reason in [two-computations](two-computations.md#what-it-costs).
- **A digest's Python** is 3.5 µs a tensor, spread evenly over walking the tree, viewing each tensor and hashing it. For a transformer of 1 M parameters in 144 tensors that is 2 ms, more than fused AdamW takes. No one part was worth a cache.
- A GPU's and a team's digests are not made of one hash for each tensor, so their checks still read the moments.
