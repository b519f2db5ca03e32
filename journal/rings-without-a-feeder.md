# A ring that no feeder reads, and a large first step

Bugs 2023, 2024, 3020 and N45 are still open. This is what was weighed, and measured.

## A rank that ends while no feeder has its ring

The ring goes with the last process that holds it. The ledger then has an open range, and no count. None of these was built:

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

None fits, so none was taken. [first-step.md](first-step.md) has what does help.
