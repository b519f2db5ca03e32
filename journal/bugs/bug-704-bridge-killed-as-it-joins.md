# Bug 704: Ctrl-C while a bridge joined crashed the simulation

**How it showed.** The writer died of SIGSEGV at its next step.

**Who found it.** The project's own developers.

**Cause.** A writer answers a new reader only as it ends a step, and crashes if that reader has gone. The bridge put SIGTERM off for that long, but the launcher sent SIGKILL after 3 s.

**Tried first.** To keep only the dead bridge's connection open. The writer then does not crash, but waits for ever for the reader's reply, even once that connection closes. So the bridge itself must live.

**Fix.** A joining bridge shows that in its process's name (`core/joining.py`), which can be read through any wrapper. The supervisor kills all else, tells the bridge to end, and waits for it, with a line that says why.
If the launcher is killed, its guard spares the bridge too, and the bridge has made its parent-death signal SIGTERM meanwhile.

**Cost.** Ctrl-C can take one step of the simulation. A joining bridge outlives a killed launcher by as much. The supervisor reads `/proc` once more for each rank that ends.

**Test.** `test_a_launcher_that_ends_never_takes_a_joining_bridge_from_its_writer` in `tests/bridge/test_harm.py`: a close, an end and a killed launcher, with and without a shell in between.

**What is left.** A SIGKILL from elsewhere, such as `srun`'s or `mpirun`'s, still crashes the writer. That fault is inside ADIOS2.

It is now documented as a limit of SST, beside the first promise: none of our code runs in the writer.
