# N82: slow arrays were read past the deadline

**How it showed.** Ten lazy arrays of 0.2 s each held a put for 2 s.

**Who found it.** The project's own documents.

**Cause.** A put converted every argument before it looked at the clock.

**Fix.** It looks between them, and counts the put by the shape of one that it has read.

**A regression, found by a tester.** An `origin` was taken for one of those arrays, so a late put raised. It is now passed over.

**What is left.** One array of each put must still be read, and the caller's code cannot be interrupted. Opening still waits for `run.toml`, without which no put can be checked.

**Test.** `test_slow_arrays_are_read_only_until_the_deadline`.
