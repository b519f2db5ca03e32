# Bug 8040: one pause sidelined a healthy node

**How it showed.** After a pause of 1.6 rounds, its trainer missed five in a row. `test_lockout` failed once other changes had moved the simulator's draws. Of twelve seeds, three failed, and one had at 21069f41.

**Who found it.** The simulator's tests.

**Cause.** A stager that is late twice in a round that is held up goes down both steps at once. One pause can be charged twice: as late slices before it is noticed, or as a silence that a growing patience hides for a moment, and then as a silence.

**Fix.** A first silence only relieves a stager, also in such a round.

**Options and wrong guesses.** The changes to catching up were suspected first, but the trace showed none at work. Not charging a silence that follows another at once mended one seed of the three.

**Cost.** A node that keeps pausing may be sidelined one silence later.

**Test.** `test_one_pause_that_is_charged_twice_in_a_round_sidelines_nobody` in `tests/protocol/test_slow_nodes.py`.
