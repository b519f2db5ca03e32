# Bug 217: a plain stop after training on undid training

**How it showed.** `headrace stop --train-on-s 3000` was followed, over 30 s later, by a plain `stop`, while the only trainer was in a validation of 10 s. After 3 s the run went back to its last commit,
and both commands exited with 0.

**Who found it.** A tester from outside.

**Cause.** Of several stops, the earliest deadline holds. The first one's had been only for the drain and had long passed, and it also ended the wait for a busy trainer.

**Fix.** The time from which a busy trainer is given up is now a term of its own (`stop_undo_at`). A stop that trains on clears it, and a plain stop does not set it
([bug 204](bug-204-validation-in-the-drain.md)).

**Cost.** None beyond that of bug 204.

**Test.** `test_a_stop_that_ends_training_on_does_not_inherit_the_deadline_of_its_drain` in `tests/protocol/test_busy_trainer.py`.
