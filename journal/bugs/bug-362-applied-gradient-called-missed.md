# Bug 362: an applied gradient was called missed, if `close` came in the first step after a restore

**How it showed.** A signal handler called `close` while that step waited for another trainer. `step` said "missed", and the gradient was in the next version.

**Who found it.** Independent review and testing.

**Cause.** No commit names a restored version, so a stager dismisses a trainer that leaves at one. It did not look for a gradient that had no verdict yet, and a trainer takes a dismissal to mean that it missed. The same held for a trainer that left with no version.

**Fix.** Neither is dismissed before its verdict. If the gradient is applied, the trainer gets the update, and leaves once that version is committed.

**Cost.** Such a `close` waits for the round, as any other does.

**Test.** `test_a_trainer_that_leaves_is_not_dismissed_before_its_gradient_is_judged` in `tests/protocol/test_session.py`.

**Tried by a second tester.** A new link's stager knows of no verdict, and the run may close before an update comes. So a trainer could still be dismissed between the two, and `step` said "applied" with an older model.
It now takes the run's final version first or, if it was closed, raises and names the version that has its gradient. The test is `test_a_step_that_is_dismissed_before_its_update_does_not_return_with_an_older_model` in `tests/system/test_leaving.py`.
