# Bug 3050: a stop closed with none of the training on that it asked for, as a success

**How it showed.** With the trainers down, `headrace stop --train-on-versions 100` closed the run after 31 s, as `Finished`.

**Who found it.** Independent testing.

**Cause.** With a patience of 30 s or more the run stalled while it was still draining, and only a stall during training on was noted as a cut.

**Fix.** It is a cut whenever the stop's training on is still owed, and also if the run gives up on frozen trainers.

**Cost.** None.

**Test.** `test_training_on_that_a_stop_asks_for_and_that_never_begins_is_cut` in `tests/protocol/test_training_on.py`.

**What is left.** A second tester found its twin: training on that `run.toml` asks for is still skipped in silence if the run gives up on frozen trainers in the drain. `is_to_come` could go by `self.train_on` in that case, which was not tried.

**Ended.** Training on is now judged once, at the close: see [the journal](../success-on-committed-facts.md).
