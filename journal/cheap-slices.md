# What a slice costs a stager

## The problem

At 1 M parameters and 8 nodes (`step`'s `general_1m`), a stager had used 43 ms of processor time for a version. The target was 15. A slice's Python was put at 0.15 ms, against a prototype's 0.02,
so we expected to rewrite the framing and the reducer, perhaps in C.

## That guess was wrong

`python -m benchmarks slices` plays one stager of a grid, with its real reducer and links, on the event loop. Slices are a few bytes, so caches stay warm. Before any change:

| Stagers | Slices sent or received | ms a round | ms a slice, with its system calls |
|---|---|---|---|
| 8 | 28 | 0.7 | 0.026 |
| 512 | 2,044 | 44 | 0.021 |
| 2,048 | 8,188 | 187 | 0.023 |

That is the prototype's figure, and the profile has no line over 5%. So the framing stayed as it was.

The cost was in threads. This model's slices average just over 512 KB, from which size each link had two threads, and each sum went to a worker. A hand-over wakes a thread, which then competes for the interpreter lock.

## Each change by itself

A stager's means over 100 versions, one run each, with the whole run on four cores of a busy machine. Versions took 130 to 170 ms there, so ticks and samples weigh double.

| | Processor ms a version | Times that it slept |
|---|---|---|
| Before | 32.5, 30.7 | 122, 123 |
| Only: sums of under 2 MB are done on the loop | 25.3 | 92 |
| Only: a model under 8 MB has no threads | 23.7, 21.6 | 25, 25 |

Both were kept. The first still serves larger models, whose last slices are small. Raising the limit for a slice would have been simpler than the second, but 100 M parameters on 512 nodes have slices of 780 KB,
and one thread would then move 1.6 GB a version. Links on the loop cannot withdraw a stale slice; at this size the kernel's buffer would have taken it anyway.

## Where the rest goes

From timers round the stager's entry points, which themselves add about 2 ms:

| | ms a version |
|---|---|
| Reading and writing sockets, with the payloads' hashes: 9 MB of slices each way, and samples | 5.7 |
| Framing, and handing about 90 messages to their receivers | 5.4 |
| The reducer; its sums | 3.5; 0.8 |
| The trainer's session: 30 events | 2.6 |
| Statuses, assignments and relaying; their TLS | 2.2; 1.5 |
| Samples and batches | 1.8 |
| Ticks and all else | 2.3 |

The same Python takes about five times as long here as in `slices`, probably because each call follows a copy of 512 KB or a sleep, and finds the caches cold. No part is large, so only fewer messages would gain much more.

Not taken: stopping at a short read would save about 35 system calls a version. But uvloop reports a failed socket only once, so a link must be read until it is empty.
