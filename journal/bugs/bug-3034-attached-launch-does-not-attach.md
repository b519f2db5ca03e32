# Bug 3034: after an interrupted drain, an attached run's next launch trained on nothing

**How it showed.** `headrace run --attach` only finished the old close, said "Finished" and exited with 0, while the simulation went on.

**Who found it.** Independent review and testing.

**Cause.** An earlier close was seen through first only by a launch that had ranks of its own.

**Fix.** An attached launch does the same, and likewise waits for a leader after a crash, since the disks may be a phase behind.

**Cost.** Entering such a `LocalRun` waits until the run is open.

**Test.** `test_a_launch_after_an_interrupted_drain_attaches` in `tests/fanout/test_endings.py`.
