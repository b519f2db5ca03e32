# Old disks that cannot be detected

Bugs 1007, 1009 and 3010 had each had real attempts, and were said to be undetectable. The test of such a claim: is there a history with no such fault, in which every byte that the product can read is the same, and in which it must go on?
If so, any check that catches the one refuses the other.

## 1007: a machine goes back as a whole. It stands.

Keeper A's machine is put back to time T with its memory, boot id and temporary files. B was down since T, and C, which shared the later commits with A, is down now. No other process is left.
The twin: at T, A's machine was suspended, B went down, and C went down for good before any further commit. A and B hold the same bytes in both, and in the twin they are a majority with every commit, so they must go on.

| Objection | Answer |
|---|---|
| The time of day has jumped | It does after a suspension too. A jump shows that time has passed, and nothing of what happened in it. |
| Always wait for all three | That gives up recovery with one keeper lost, which is promised, for a fault beyond the promise: two of three have lost their state. |
| A hypervisor's generation id | It is outside the machine's state, and would tell. But only some hypervisors have one, and a process has no portable way to read it. |

## 1009: all keepers go back, and every witness is silent. It stands, but for the bound.

The twin is a user who restores a backup after the witnesses have died, which must work. A frozen process sends what a dead one does. So the loss cannot be prevented.

The bug's script showed something else: a witness that *wakes* is not heard once the new history has passed its commit and had eight more terms. That is not undetectable in principle.
The witness asks whether its term was one of this history's, and where that ended. An exact answer needs a record of every term, in the commit pointer and in each assignment, at about 15 bytes a term without bound.
Any fixed size has some such bound, and to object whenever the list has overflowed would let a sleeper stop a sound run.
By then nothing can be saved either: the commits went when the backup was put back. So eight stays, as a stated limit on a late warning.

## 3010: a volume goes back on its own device. It fell in part.

The claim was that all is as in a legal history: keeper 0 died at the snapshot, and the others went on only as far as the laggard knows. That is true of the volume.
But in the script the *machine* had not gone back. Its counterfoils, which [bug 1007](bugs/bug-1007-rolled-back-file-system.md) put among the temporary files, still said that this very directory's log had got further. Keepers read them, and readers did not.

A reader now does (`Custody.was_rolled_back`), and does not count that directory as a witness. It asks for the same boot, inode and time of change, so that neither a power cut nor a backup that was copied back can look like it.

What is left stands: after a reboot, from another machine, or with the temporary files gone, a reader has only the volume, and the twin above has the same bytes.
