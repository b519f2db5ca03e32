# Bug 8041: a put with no feeder raises SIGCHLD in the simulation

**How it showed.** A C rank that forks nothing got the signal when its feeder was killed.

**Who found it.** Independent testing.

**Cause.** The [holder](bug-2024-ring-with-no-feeder.md) is started through a shell that is the rank's child.

**Options and wrong guesses.** It is open. `clone` can make a child with no exit signal, but `exec` sets that back to SIGCHLD. So it would take a further process that shares the rank's memory and never calls `exec`, which Python cannot make. That was judged a greater risk to a simulation than the signal, and was not built. With no holder, the samples would be lost.

**Test.** `tests/known/faults/holder_raises_sigchld.py` shows it.

**Ended.** The holder is gone, and a rank starts no process: see [no holder and no witness](../no-holder-no-witness.md).
