# The first step, into untouched memory

**Problem.** With no `reserve`, a rank's first step blocked 7.9 times as long as any later one ([`first_step`](uneven.md): 134 MB a rank). It meets pages that nobody has touched.

## Options

A plain copy of 134 MB into a new ring, in ms, on Linux 7.3 in a busy virtual machine. Each is the worse of two runs. A later copy takes 26 to 30.

| Option | The rank's first step | The feeder | |
|---|---|---|---|
| Nothing | 126 | | |
| The rank populates, and then copies | 112 | | No |
| The rank writes with `pwrite` | 87, and 91 for its second step | | No |
| The feeder touches the pages | 91 | about 80 | The rank still takes a fault for each |
| The same, and the rank maps them at once with `MADV_POPULATE_READ` | 46 | about 80 | A ratio of 1.6 |
| The feeder makes huge pages with `MADV_COLLAPSE` | 81 | 35 | The rank's mapping was not aligned |
| The same, and the rank maps them at once | 31 | 32 | |
| **The same, in a mapping that begins at a multiple of 2 MiB** | **28** | 35 | Chosen. No put changes. |
| A thread in the rank | | | Not built: it would have to poll, in two languages, on the simulation's core |

We had expected the feeder's touch alone to do it. It gains only a third, since page tables are each process's own. `MADV_COLLAPSE` works though `shmem_enabled` is `never`, from Linux 6.1.
Python's `mmap` takes no address, so the rank fills a larger gap but for an aligned hole, into which the kernel then puts the ring.

## How much

Nobody knows a step's size before the first put. The feeder takes the rank's own anonymous memory for it, since the arrays are there, and follows that as it grows.
That can be far too much, so all of a node's rings together get at most a 32nd of its free memory, and each rank gives the excess back from its second step on, 32 MB a put.
The first version divided that limit among the rings that were unused just then, so ranks that opened in turn got a whole, a half, a third and so on of it, and together could pass `memory_mb`.
It now counts all that it has touched for ranks that still live, and one that opens much later than the rest may get nothing. A rank that never puts a second step keeps its part until it closes.
Ranks under 96 MB, ranks that reserve, and an ensemble's members are left alone.

In `first_step` the ratio went from 7.9 to **1.02** (on four shared cores). A second run gave 0.51, since other work slowed its later steps.

## A rank that puts at once (2023)

A first step of 800 MB, put straight after opening, on three cores of a busy virtual machine. The deadline is 0.4 s.

**A wrong guess** had been that huge pages are slow to make: 2 s for 800 MB. That was the host. It takes back free blocks of 2 MB after a few seconds, and then needs 2 to 6 ms to supply each.
Where 2 GB had just been used and freed, the same copy took 0.2 s of processor time, against 0.88 into small pages.

| Option, each on top of the one before | Memory just freed | Memory that lay idle |
|---|---|---|
| The feeder begins 0.1 s after the opening | Dropped | Dropped |
| It begins at once | Dropped | Dropped |
| It begins 32 MB ahead | Dropped: 0.5 ms a huge page until the rank caught up, and then 2 ms, in step with it | Dropped |
| **It skips ahead whenever the rank has caught up** | **Kept, 3 of 3, in 0.30 to 0.33 s** | Dropped, 1 of 1; 280 MB was kept |
| On four threads | Kept, in 0.29 and 0.31 s | Dropped, 2 of 3 |

The rank could make the huge pages itself, which would help ensembles too. But `MADV_COLLAPSE` may compact memory for as long as it likes, inside the 500 ms.
Reserving by default gains nothing: opening and declaring count towards the first step. What stands in the way is the host's 0.3 to 1 GB/s, so the bug stays listed.

**Not helped:** a rank that starts before its feeder, whose arrays are on a GPU, or that the feeder cannot see in `/proc`.

**Not built: a predicted keep rate for the first step.** Until training's pace is known the load may be light, and must then lose nothing. A resume already starts from the last rate, which is in the log's state.
