# Slices in parts, and what a message costs

## The problem

Among 448 stagers, a model of 1 M parameters had 255 slices of 16 KB, so that [no root had too much to receive](slices-by-the-grid.md).
That cost each stager about 510 messages a version each way, and 60 to 67 ms of processor time, three quarters of it in Python.
All but about 30 of those messages went along the row, where a small slice helps no root.

## The change

Neighbouring slices with one owner are now the *parts* of one slice (`Routes.parts`). The row carries the slice, and the column carries each part to its own root, as before.
The owner joins the parts' means, and sends the slice along its row. So a root receives what it did, and a stager has 201 messages (counted).

Slices are joined only if that leaves a row six turns, makes them at least 1.5 times fewer, and keeps a slice's trip within half of the exchange.
At 448 stagers that holds from about 0.6 M to 5 M parameters. It never holds among fewer than about 80, nor for slices that are large enough for threads and stripes.

Times are from 30 real stagers with the rows and slices of 448, on ten cores, with samples of 64 bytes. Each pair of rows ran in turn, three times.
The machine's other cores were busy, so only the two rows of a pair can be compared. The *tail* runs from a stager's last slice until it has the decided mean.

| Processor ms a version | Gradients | The whole stager | Its tail |
|---|---|---|---|
| Before | 67.2, 66.0, 59.5 | 83.3, 77.6, 70.1 | 32.3, 17.8, 16.2 |
| In parts, with four turns | 38.6, 36.8, 37.3 | 59.1, 54.1, 55.4 | 15.2, 13.0, 12.2 |
| The same | 28.9, 30.7, 31.7 | 43.1, 46.4, 47.1 | 9.4, 10.6, 10.0 |
| With less Python for each message | 28.2, 27.3, 28.5 | 43.8, 41.6, 44.4 | 9.3, 8.9, 9.5 |
| The same | 26.6, 26.1, 27.1 | 42.4, 40.0, 42.3 | 9.1, 8.7, 9.2 |
| With six turns, as it is now | 28.5, 26.6, 29.7 | 41.8, 39.1, 43.5 | 9.2, 8.9, 10.0 |
| Before, with a second sum in every version (four cores) | 59.7, 65.1, 56.5 | 81.5, 83.5, 75.2 | 30.1, 25.3, 27.8 |
| Now, likewise | 29.2, 31.3, 30.2 | 49.7, 52.3, 50.1 | 12.4, 17.0, 11.6 |

Other work ran on the same cores during both of the first runs. Trainers' weights agreed in every run.
In the simulator, the seeds from 9,800,000 on have parts, and 215 of them kept every invariant. Eight seeds without parts had as many events as before.

## How many turns: what the links pay

A larger slice has a longer trip, and an absent owner's work is shared among fewer stand-ins. Loopback shows neither.
So these are **modelled,** from one seed: the real routes of 448, links of 730 Mbit/s that connections share evenly, 60 µs a message, and no leader.
Each is the ms from the backward pass's end until the last stager has the mean.

| Layers | Relieved stagers | No parts | 4 turns | 6 turns | 8 turns | Turns of 2, 3, 5, 5, 2 parts | Of 1, 2, 4, 5, 4, 1 |
|---|---|---|---|---|---|---|---|
| 3 | 5 | 49 | 69 | 57 | | 61 | 59 |
| | 83 | 63 | 89 | 72 | | 89 | 75 |
| 4 | 0 | 45 | 61 | 45 | 49 | | |
| | 5 | 45 | 61 | 47 | 48 | 46 | 58 |
| | 83 | 54 | 87 | 64 | 58 | 64 | 66 |
| 24 | 0 | 21 | 41 | 31 | 32 | | |
| | 5 | 23 | 48 | 32 | 32 | 30 | 23 |
| | 83 | 25 | 77 | 44 | 43 | 43 | 27 |
| A second sum | 0 | 62 | 65 | 61 | 61 | | |
| | 83 | 105 | 106 | 106 | 106 | | |

Four turns were built first, for their 145 messages. But they give back 16 to 52 ms on the links, which is about what they save in processor time.
Six cost 0 to 19 ms there, and about 1 ms more of processor time than four, so six were kept. Uneven turns win only where they happen to suit the layers.
At 128 stagers, which have eight turns, the mean was 3 to 4 ms later, and 9 to 14 with five relieved.

## What a message costs

With four turns, `perf` found 71% of a stager's time in the interpreter and 18% in the kernel. Copies, hashes and sums together were about 5%.
No Python function had more than 3%, apart from those that make system calls. The same code takes 15 ms in `python -m benchmarks slices --stagers 448 --parameters 1048576`, and 34 to 38 if the caches are emptied before each message.
So the cost is that of fetching the interpreter's code and objects again after each of about 70 sleeps, and only touching fewer of them helps.

- A payload of up to 256 KB is hashed once, when it is whole.
- Only a message that may be about the link itself is matched against those kinds.
- A slice's events and effects are `Struct`s, and are told apart by type before any pattern is tried.
- An owner strikes inputs off as they come, where it had looked for all of them at each arrival.
- A pooled buffer comes back by a plain weak reference, and a socket's family is looked up once.

Together these took that benchmark from 14.7 to 15.3 ms to 11.9 to 12.3, and with empty caches from 34 to 38 to 27 to 33. Real stagers gained about half as much: see the table.
Eight stagers with 1 M parameters went from 3.7 to 3.9 ms to 3.2 to 3.7. With 64 MB on four trainers and four busy cores, a sum took 190, 208 and 293 ms before all of this, and 149, 221 and 213 after.

## What did not work

**Sleeping after a read, so that several messages share one waking** (`patches/rest-after-reading.patch`). A third of one run's stagers had each setting.

| A stager's processor ms a version | No rest | 1 ms | 3 ms |
|---|---|---|---|
| Samples of 64 bytes, two runs | 45.4, 50.8 | 50.9, 57.1 | 46.8, 52.8 |
| The flood of a run's start, two runs | 62.9, 61.1 | 66.4, 62.3 | 62.8, 60.7 |

A rest is a sleep too: with 1 ms a stager slept 141 to 163 times a version, for 88 to 115 without.

**Keeping a root's own inputs from when its row was complete.** A withdrawn partial sum then no longer stopped the root, which spread a mean that nobody could use. One seed's changed history showed it.

## Not built

- **Joining slices in each row by itself,** so that stand-ins could take single parts. Rows would then cut the mean differently, and its digest, the requests for missing slices and I10 all go by a slice's bounds.
- **Framing in C.** The Python of `transport/frames.py` and `link.py` is about an eighth of a stager's time, and it would have to stay for machines with no compiler.
