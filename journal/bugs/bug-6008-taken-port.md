# Bug 6008: a taken port kept a closed run from going on

**How it showed.** Another program listened on a closed run's port, and the next `headrace run` made no version.

**Who found it.** Independent review and testing. The project's own documents had it too (N50).

**Cause.** A Slurm job moves its keepers as it starts. The local launcher never did.

**Fix.** It now moves them to free ports if any of theirs stays taken for 5 s (`launch/taken_ports.py`), once it has seen that the run is not live. Only keepers on loopback are moved, since no other machine can know those.

**Cost.** Those 5 s and a move, in such a launch only.

**What is left.** A port that is taken while one keeper of a live run restarts, or that of a keeper which is started by hand, still needs a new launch or `headrace move`: see [bug 613](bug-613-squatted-name.md).

**Test.** `tests/hostile/test_taken_ports.py`.

**Now a stated limit,** with N51. Either lets a local user deny service, and read or command nothing. Any server on an unprivileged port has that.
