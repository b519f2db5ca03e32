# Opening waits for a slow file system (N82)

A rank reads `run.toml` and the secret as it opens, on the caller's thread. This is still open. These cures were weighed by reading the code, and none was built.

| Option | What stands in the way |
|---|---|
| Read on a thread, and fail after 400 ms | A slow file system would raise into the simulation, which is worse than the wait. |
| Read on a thread, and copy the puts meanwhile | A put's draw needs the run's seed, the rank's number in the run and the kind's weight. The ring's size and the deadline are settings too. |
| Read on a thread, and only count the puts meanwhile | It keeps the bound. But the ring's count says `ring_full`, which would be untrue, so it needs a new reason in the ring and the ledger. `member`, and the checks of `declare` against the held-out steps, could not answer at once. And every job whose ranks all read those files at one moment would lose its first step, where now it starts a little later. |
| The launcher puts both in the environment | Opening then reads no file. But the secret goes wherever the scheduler or MPI copies or stores a job's environment, and ranks that are started by hand still wait. |
| The rank asks its node's feeder | It finds the feeder by the secret, and must open with no feeder too. |

The third is the only one that keeps the promise everywhere. It should come with a `reserve` that waits for the settings, so that a program which reserves loses nothing.
