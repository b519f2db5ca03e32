# Bug N55: a bridge that was killed as it joined crashed its writer, or blocked it for good

**How it showed.** Killed before the writer's answer, the writer died of SIGSEGV. Killed after it, the writer never ended its step.

**Who found it.** The project's own documents: see [bug 704](bug-704-bridge-killed-as-it-joins.md).

**Cause.** Two faults in ADIOS2 2.12.1's `cp_writer.c`. A request to join is queued with no reference to its connection. And when a joining reader's connection closes, the writer is woken, but finds the reader still "opening", and waits again.

**Fix.** Earlier entries gave up because no code of ours ran in the writer. [The gate](../gate.md) now does, and `core/_gate_joins.c` comes with it. It holds the connection, and hands SST the dead reader's "I am ready".
The writer's next message to that reader fails, which SST copes with. It reads none of SST's structures, only the names of three handlers, and does nothing if they are not there.

**Wrong guess.** The first version spoke before SST's own handler of the close had run. The writer survived, but logged "Failed during startup", on a path that unlocks a mutex twice. It now speaks last.

**Considered.** A thin process in front of the bridge, to take the signals. That would pass a test that kills one process, and do nothing about `srun`, which kills them all.

**Cost.** A small record in the writer for each join.

**What is left.** A writer with no gate, or whose ADIOS2 is linked statically, as in openPMD-api's wheel. A writer with several MPI ranks has not been tried.

**Test.** `test_a_writer_behind_the_gate_outlives_a_bridge_that_is_killed_as_it_joins` in `tests/bridge/test_harm.py`.
