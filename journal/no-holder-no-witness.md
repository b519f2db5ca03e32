# No holder and no witness

This ends bugs 2024, 3020, 8041, N33, N34, N44, N45 and N107, the rank's part of 8039, and 7022 for rings that the feeder had not taken.
Each had a script in `tests/known` but N44. Options without numbers were weighed by reading, and not built.

## Puts that no feeder reads

A rank with no feeder started `/bin/sh` to hold its ring. That saved the samples for two minutes, but only of a rank that closed or had a launcher, and not under Slurm.
It cost a SIGCHLD, and memory after a kill. Where it failed, the puts were in no count. Where a feeder could only count them, it called them `ring_full`.

| Option | For | Against |
|---|---|---|
| The feeder's supervisor owns its socket, so that offers wait there | Saves the samples of a killed rank | Roles that are started by hand have no supervisor, and a dead feeder looks paused. |
| Each rank maps a small file in `/dev/shm` | An exact count for one store a put; it gives the rings' sizes too | Every job that is killed whole leaves a file for each rank, which breaks "no shared memory behind" for all users to mend a rare case. A later job on other nodes never sees it. |
| The ring's tables in a file, and only its data in the memfd | Every put keeps its identity | The same, at 1.6 MB a rank, and a full `/dev/shm` is a SIGBUS. |
| **A note in the run directory, only while no feeder has the ring** | Nothing is written beside a feeder that is awake. Readers see it too. | A shared file system can be slow, so the write is an errand that a step awaits for only 40 ms. The open range covers what it misses. |

The note must not count a put that a feeder has also recorded. Feeders read in order and mark each put, so the rank counts from its first unmarked put.
A feeder removes the note as it takes the ring, and files it only once the rank's sign is down: a rank that `/proc` hides may still offer its ring.
That was not enough: in 2 of 80 runs on crowded cores, the rank's write came after the feeder's removal, and a crash of both would then have counted those puts twice. So the writer looks at the ring afterwards, and removes the note if another feeder has it.
If a late write survives even that, the ledger drops the count when the incarnation's `RankClosed` shows that its ring was read.
A reader of an ended run counts only the notes of closed rings. A first design counted all, but a rank that runs on through a resume would have had its samples first dropped and then used.

**A short simulation.** With a count alone, `headrace feeder & ./simulate` loses everything if the simulation takes less time than Python takes to start.
The close cannot wait, by P1. So a thread goes on offering the ring, and the exit waits for it, as it already did for notes. [This was turned down before](rings-without-a-feeder.md), as breaking the 500 ms.
It is now bounded from the *opening*: 5 s, and only for a ring that no feeder has had. No call is slower, and no simulation that has run for 5 s waits at all. The price is up to 5 s at the exit of a trial that has no run behind it.
Its ending counts as that of any rank that is still there, also if the run was resumed within those 5 s: that is what starting everything together looks like.

## The node's memory

Ranks read each other's sizes through `/proc/PID/fd`, which a container hides: four ranks kept about twice `memory_mb`. But every rank that can reach the feeder shares its network namespace, and so its list of sockets.
So the size is now in a socket's name, with a proof that covers that socket's inode. No refusal or variable is needed.

The note has the size of a ring that waits in a paused feeder's socket, from the first put and not from the close.
What is left is a ring that the feeder took before it was paused, and whose rank is then killed. That is at most one ring for each rank that ran at the pause, and does not pile up.
Sending each new gauge to the feeder would cover it, since a name lasts while its descriptor is in flight. But descriptors in flight count against the user's `ulimit -n`, and would soon stop other ranks' offers.

## Freezes

The kernel counts a thread's processor time and its waits for a core. The rest is a freeze or a sleep. A second thread told them apart by its own naps, and was wrong both ways:
it excused a real block when it had no core itself, and could not run at all while foreign code held the interpreter.

The audit now gets only the kernel's counts. Over 500 ms of processor time is a violation. Any other excess is "not shown", and the audit then does not say "passed".
The longest step of each sort has its own words in the ring, or a long freeze would hide a shorter step that really computed too long.
The command still exits with 0, since a suspended job has broken no promise. `check/` knows when it froze a rank, and fails one that slept (B1).

The plan was to delete the rule that idle time in plain copying is a freeze, too. It stays for the *deadline* only, where it claims nothing: without it one pause costs the step its samples, and the planners then shed later steps for a pace that was never real.

## Endings and resumes

A rank that never met a feeder did not know which opening of the run it belonged to, so the feeder compared its note's age with the resume's. A clock that stood still made an old note young.
The leader now writes the opening's number in `logs/opening` at a resume, and the rank copies it into its note. On a node that does not share that directory the number is unknown, and after a resume the ending does not count: the run waits for that rank, and `status` says so.
Marking the old notes at the resume was the other way. It would have failed the wrong way on such a node, by ending the new stream.

## Tried from the documents

Ranks in Python, C and Fortran logged their receipts, and the ledger's counts were held against those logs.

| Tried | Result |
|---|---|
| Simulations of 1 s and 12 s whose feeder starts 2 s late by hand, also with a run directory that is read-only or takes 700 ms a call; and 12 s late under `headrace run` | Nothing was lost, but in the case below. The longest step took 392 ms. |
| Simulations of 1 s under a real Slurm, alone and as an ensemble; one through the plugin, whose feeder starts 1.5 s late | Nothing was lost. |
| A feeder that comes after the end, after a kill, or after a resume, or that is killed while it is paused | Every put was counted, as `no_feeder`. |
| A rank that is killed before a slow directory takes its note, or whose node never has a feeder again | An open range, as documented |
| Nine ranks, about half of them killed, under a feeder that is paused or killed every few seconds; 8 seeds | No put was counted twice, and each that was in no count lay in an open range. |

**A forked child of `multiprocessing` did not wait for its late feeder,** and lost all of its 234 samples as `no_feeder`. Such a child runs no `atexit` handler, so the wait is now among `multiprocessing`'s finalizers too.
A `Pool` that terminates its workers still kills the wait with them.
