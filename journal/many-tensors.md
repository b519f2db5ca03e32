# Models of many tensors

This follows [round-end](round-end.md). The design is in `trainer/small_tensors.py` and `core/native/_tensors.c`.

## The problem, and the limit

With 1 M parameters in 600 tensors and Adam, a trainer used 83 to 104 ms of processor time a version more than a plain loop. With the same parameters in four tensors it used 5 to 8 more, which is the limit.
Adam makes 2,400 tensors of 600, and each version walked them in Python for two digests, the copy, the plan and the step. Biases of under 64 values were left to PyTorch, through stand-ins.

All figures are from a shared EPYC, on which a core's speed changed by up to twice from one minute to the next. So old and new ran in turn, and every run is given.

## The designs

| Design | Verdict |
|---|---|
| Keep a table of addresses, and check it before each use | Not built. The check must ask PyTorch for every address anyway, and one missed check writes to freed memory. |
| Ask for each address in C, through the tensor's Python attributes | Not built. Each attribute takes 70 to 135 ns, a tensor needs about eight, and a version looks at each tensor about nine times. |
| **Ask for each address in C, through DLPack's table of functions, just before it is used** | Chosen. One call gives the address, dtype, shape and strides in about 100 ns, with no Python and no link to PyTorch. |
| Put all small weights in one flat tensor | Not built. The script owns its weights, and may hold views of them or rebind them. |
| One hook for each run of small parameters | Not built. Parameters are not registered in the order in which their gradients come, and a wrong guess turns streaming off. |

**No address is remembered, so none can be stale.** The interpreter lock is held from the question until the bytes have been used. Each call leaves what is not small, contiguous, real and on the CPU to the Python that was there before.
So a PyTorch without that table, or an install with no compiler, takes the old way for all of them, and gets the same bits.

What is remembered is only text: the JSON of a digest's long lists and dictionaries, and of its tensors' forms. Every digest still walks the whole state, in C, and that walk's output is the key. So nothing needs invalidating.

## What each change gains by itself

One replica's whole version at 600 tensors, with its forward and backward pass and no stager. The variants took turns in one process, and each figure is a median of 16 versions.

| Processor ms, three runs | |
|---|---|
| All of the changes | 28.8, 28.3, 29.5 |
| Without the remembered texts | 33.4, 34.4, 33.5 |
| Without the hashes in one call | 38.8, 39.7, 39.9 |
| Without the copy in one call, into one block | 38.7, 39.1, 40.9 |
| Without the step in one call, which takes any length from 2 values | 41.0, 40.7, 41.5 |
| Without joining neighbouring gradients into stretches | 34.5, 34.5, 35.0 |

**Most of what is left is waiting for PyTorch's own records,** which lie all over the heap. With cold caches, fetching them four tensors ahead took the hashes of 2,400 tensors from 4.6 ms to 3.0, and their copy from 6.8 to 4.9.
The copy's tensors then became views of one block that is written past the cache, which took it from 4.6 to 2.8 ms in a real run.

**Small now means under 256 KB,** where it meant 64. A large tensor saves passes over memory by tripwires and by changing places with its copy, but that takes Python. Here is the time beyond a plain loop, over that of its forward and backward pass, in two runs each:

| Fused Adam, tensors of | As large ones | As small ones |
|---|---|---|
| 64 KB | 3.4, 3.2 | 1.6, 1.6 |
| 128 KB | 2.3, 2.7 | 1.7, 1.7 |
| 256 KB | 2.2, 1.9 | 1.6, 1.8 |

Small tensors are handled on one thread, so the line stays below the size at which the two meet. With 25 M parameters on three cores, the wall time beyond a plain loop's went from 168 and 192 ms to 77 and 103 in 800 tensors, and from 282 and 435 to 91 and 105 in 1,600.
In 48 tensors it was 25 and 33 before, and 33 and 36 after, while the plain loop itself took 66 and 84, and then 85 and 88. On one core it was 43 before and 32 after, in one run.

Statistics' settled values and the average's means are now views of their bundles, and the check for an overflow looks at small weights in one call. Those were not timed by themselves.

## The result

Three trainers with their stagers, fused Adam, and 1 M parameters. Each run timed a plain loop afterwards, on a core that was often faster.

| Processor ms a version, 600 tensors | 4689f869 | Now |
|---|---|---|
| A trainer | 112.8, 111.1, 116.4 | 41.7, 52.0, 31.5 |
| The plain loop | 13.6, 27.8, 12.5 | 24.7, 16.7, 13.4 |
| Beyond it | 99, 83, 104 | 17, **35**, 18 |
| The same, with the plain loop scaled to the trainer's forward pass | 91, 86, 93 | 19, **26**, 15 |

With four tensors a trainer took 9.9, 10.1, 10.5, 13.2, 11.3 and 12.6 ms before, and 13.5, 10.4, 14.0, 14.0, 11.3, 10.7 and 9.7 after.
The slow runs of both are slow in `backward`, as some of the plain loop's are. With malloc told to keep freed memory, none was: 9.2 and 10.4 before, and 10.4 and 9.2 after.

Other models, in one process with no stager. The plain loop took turns with the replica. Each pair had the same digest after 14 versions.

| Processor ms beyond a plain loop, three runs | Tensors | 4689f869 | Now |
|---|---|---|---|
| Linear layers, fused Adam | 60 | 6, 7, 10 | 3, 3, 5 |
| | 600 | 66, 68, 92 | 19, 15, 20 |
| | 3,000 | 322, 400, 537 | 50, 51, 63 |
| AdamW, not fused | 600 | 53, 69, 85 | 0, 1, 3 |
| RMSprop, which the kernel lacks | 600 | 51, 67, 75 | 26, 14, 23 |
| SGD with an `after_step` | 600 | 39, 56, 34 | 10, 15, 12 |
| A trainer that is alone, and repeats each step | 600 | 106, 171, 143 | 21, 32, 33 |
| An average of the weights | 600 | 103, 99, 100 | 21, 18, 18 |
| bfloat16 weights | 600 | 113, 148, 168 | 23, 25, 26 |
| Half of them frozen | 600 | 29, 46, 49 | 6, 10, 10 |
| Two backward passes a step | 600 | 52, 81, 92 | 12, 20, 20 |
| A transformer of 2.4 M: `foreach` AdamW, clipping, a schedule | 576 | 70, 85, 102 | 2, 5, 7 |
| A transformer of 4.8 M, AdamW | 288 | 34, 56, 39 | **16, 23, 28** |
| A ResNet of 1.8 M with 108 batch norms, SGD | 330 | 48, 52, 63 | 13, 20, 21 |
| The same, `channels_last` | 330 | 52, 77, 78 | **38, 54, 48** |

Since then, the native calls put small tensors of other strides in C order themselves, along their longest axis. That took the last row from 47, 45 and 33 ms to 33, 37 and 30.

In one run of `loops --models deep --optimizers fused`, a trainer used 153 ms in a plain loop, 159 under Lightning and 149 under Accelerate, and a loop that shares nothing 116.

## Wrong guesses

- **That reading the bytes was the cost.** After the first native calls the time was still 0.3 of the old, and a profile showed it spread over cache misses in PyTorch's records and in Python's own loops.
- **That a fresh array for each stretch was free.** Its pages were faulted in each time, for 1.9 ms a version.
- **That PyTorch would put a `channels_last` tensor in C order faster than NumPy.** Both take 1 to 2.5 ns a value.

## What is left

- A tensor that is not contiguous is put in C order for each digest and each gradient, and PyTorch copies and steps it.
- A tensor of 256 KB to 1 MB still takes Python's time for its tripwires and its passes.
- Parameter groups are walked in Python for the digests, the copy and the checks of the settings. With one for each of 600 weights, a version took 151 ms more than a plain loop.
- Each parameter has a hook of its own, and with their writes those add about 4 ms to a backward pass of 600.
- A team's digest does not use the remembered texts.
