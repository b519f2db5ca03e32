# Bug N71: a bridge waited for a writer whose node had vanished

**How it showed.** With no `silence_s` it did not end. With one that was shorter than a step, it died as it joined, which could crash the simulation.

**Who found it.** The project's own documents: see [bug 739](bug-739-bridge-hangs-as-it-opens.md).

**Cause.** A bridge judged by steps, which may be any time apart. SST does turn TCP's probes on, but leaves the kernel's two hours before the first.

**Fix.** [The gate](../gate.md) has the bridge's connections probed every 2 s, and broken after a minute with no answer, or after `wait_s` if that is less. The writer's kernel answers, so a long step or a paused writer breaks nothing.
A writer behind the gate also [survives a bridge that dies as it joins](bug-n55-killed-as-it-joins.md).

**Cost.** An outage of the network of over a minute now fails the bridge.

**What is left.** A short `silence_s` can still crash the writers that N55 leaves out. With `HEADRACE_OPEN_PORTS=1` there are no such probes.

**Test.** `test_a_bridge_fails_once_its_writers_machine_has_vanished` in `tests/hostile/test_gate.py`.
