# A ring that no feeder reads, and a large first step

Bug 2023 is still open. The holder has since been [replaced by a count](no-holder-no-witness.md). This is what was weighed, and measured.

## A rank that ends while no feeder has its ring

The ring goes with the last process that holds it. The ledger then has an open range, and no count. At first none of these was built. The third then was: see [bug 2024](bugs/bug-2024-ring-with-no-feeder.md).

| Option | Against it |
|---|---|
| The close, or the exit, waits for a feeder | It breaks the 500 ms. |
| The ring is a file in `/dev/shm`, or on a disk | Killed processes would leave memory behind, or samples would touch storage. |
| The rank starts a process that holds the ring | The simulation gets a child and a SIGCHLD, and a launcher ends it with the rank's group. |
| The launcher holds the feeder's socket, so that an offer waits there | It would end 3020, with its samples, but only under a launcher. A dead feeder would look like a paused one. |
| The rank notes its count in the run directory | It saves no sample. The count is safe only as a total from which the ledger takes what it knows, which `status`, the members and the export would all have to do. It is the one that would serve N45 too. |

## 800 MB into untouched memory

Two tries of each, on a busy machine, with a deadline of 400 ms:

| The rank | Seconds |
|---|---|
| Copies, as now | 0.95, 0.98 |
| Makes huge pages just ahead of the copy | 3.5, 1.5 |
| Writes with `pwrite` | 0.55, 0.57 |

A later try, three times each: the plain copy took 0.85 to 0.93 s, and 0.06 s into pages that were there. A second thread that touched pages from the far end gave 0.49 to 0.56, with or without huge pages.
So the kernel makes under 1 GB a second on each core, and a rank that is bound to one core cannot have 800 MB in time.

None fits, so none was taken. [first-step.md](first-step.md) has what does help.
