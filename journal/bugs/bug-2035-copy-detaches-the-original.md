# Bug 2035: launching a copy of an attached run detached the original

**How it showed.** The original got no more samples, and exited with 0.

**Who found it.** Independent testing.

**Cause.** Links were withdrawn by the run's id, which a copy shares.

**Fix.** A run leaves alone a link that leads to another directory. Rings tell runs apart by id, so a copy is refused while the original is attached to the same simulation.

**Cost.** None.

**Test.** `test_a_copy_of_an_attached_run_leaves_that_attached`, in `tests/fanout/test_attaching.py`.
