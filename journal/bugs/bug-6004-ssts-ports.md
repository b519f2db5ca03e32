# Bug 6004: anybody could freeze a bridged simulation through SST's ports

**How it showed.** A second machine could connect to four ports. One idle connection held the simulation in its step for as long as it stayed.

**Who found it.** Independent review and testing. The project's own documents had the ports (N49).

**Cause.** SST binds every interface, and reads a caller's first four bytes on its only network thread, with no limit.

**Fix.** [The gate](../gate.md), in the bridge and in its `--writer`. Beside two idle calls the simulation then made 96 steps in 10 s, the worst blocked for 20 ms, and the second machine reached no port.

**Cost.** A bridge takes no call from another node, which SST needs only with `CPCommPattern = Peer` or preloading. Bridges need a compiler at installation.

**What is left.** Nothing of ours runs in a simulation that is started by hand without `headrace guard`, that is linked with no dynamic loader, or whose `mpirun` drops `LD_PRELOAD`. Its ports stay open.

**Test.** `tests/hostile/test_gate.py`, across two network namespaces, and `tests/hostile/test_all_that_is_held.py`.

**Ended:** [the bridge now refuses](../gate.md#a-bridge-refuses-a-writer-that-the-gate-does-not-protect) a writer whose first rank is not behind the gate.
