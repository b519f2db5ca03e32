# Bug 2138: 8 s without the keepers' network erased every reservoir

**Who found it.** Independent review and testing, on one machine and on 72.

**How it showed.** The three keepers heard each other and nobody else for 8 s. The leader declared every stager lost, and each started again empty: 2,040 of 2,040 used samples went, and 2,050 fresh ones.

**Cause.** Silence alone was taken for death. And a stager that had been declared lost executed itself anew, which dropped its reservoirs too, though no fate depends on them.

**Fix.** [Two rules](../silence.md). A leader that hears nobody writes nobody off, and a live stager comes back with its reservoirs. The same run now loses 0 of 2,022 used samples, no fresh one and no process.
The second rule also covers the stagers on the far side of a cut, and those that are paused.

**Cost.** If all stagers and feeders really die, they are reported lost after `wait_for_node_s` and not `lost_after_s`, unless their nodes restart them or the run is stopped. No format or message changed.

**Test.** `tests/protocol/test_silence.py`, `tests/protocol/test_successor.py` and `tests/system/test_successor.py`.
