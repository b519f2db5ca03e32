# Bug 3006: an attached run succeeded though the simulation had not

**How it showed.** The first run's launcher gave up and killed the simulation, or a rank exited with 3 after a `stop`. The attached run said "Finished", and exited with 0.

**Who found it.** Independent review and testing.

**Cause.** It read the first run's record once, as soon as that run was no longer running, and took "no failure yet" for success. A rank that the launcher ended leaves no failure at all.

**Fix.** The record says whether the simulation is still to end, and a final record that says so means that it was cut short. The attached run drains at once, and then waits for that word: see [one answer to how a run ended](../one-outcome.md).

**What the first fix broke,** as a tester found: a script that waited for the attached `LocalRun` before the first hung, since only `wait` ended a stopped simulation. A run that has had others attached now does that by itself.

**Cost.** After a stop, an attached run exits only once the first run's ranks have, which may be after its training on.

**Test.** `test_it_has_the_first_launchers_last_word_on_the_simulation` in `tests/fanout/test_endings.py`.
