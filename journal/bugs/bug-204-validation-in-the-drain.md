# Bug 204: a validation as the simulation ended undid training

**How it showed.** The only trainer validated for 45 s as the simulation ended. The versions since the last commit were undone and the staged samples dropped, though nobody had asked for a stop.

**Who found it.** Independent review and testing.

**Cause.** A launcher ends the stream with a patience of 30 s. That patience ran while the trainer was busy, and its end also ended the wait for the last checkpoint. So did the default of `headrace stop`.

**Fix.** A stop's patience does not run while the run is waiting for absent trainers ([bug 203](bug-203-newcomer-undoes-a-busy-trainer.md)), and never undoes anything. Only a deadline of the user's does:
a `--patience-s` that was given, or a job's time limit. A plain `headrace stop` still ends training after 30 s, and then waits for the last commit.

**Cost.** A plain stop may take as long as the validation does, up to `wait_for_trainer_s`. `patience_s` now defaults to `None`.

**Test.** `test_a_stop_without_a_deadline_loses_neither_training_nor_samples` and the two after it, in `tests/protocol/test_busy_trainer.py`.
