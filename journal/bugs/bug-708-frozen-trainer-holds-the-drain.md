# Bug 708: a frozen trainer held the drain for ever

**How it showed.** One of two trainers was frozen while it waited for samples. It was served the last batch, and the run stayed in `draining`.

**Who found it.** Independent review and testing.

**Cause.** A trainer owes its stager nothing for a batch that it has not begun, so it stayed active, and the batch was never taken back.

**Fix.** In a drain, a stager sends a `Probe` to a trainer that has been silent for a second. One that does not answer within `lost_after_s` is absent, and its samples go to the others.
A loop that has been that slow before gets twice as long, or one that validates after every step would lose every batch. If all trainers are absent, the drain ends after `wait_for_trainer_s`
([bug 203](bug-203-newcomer-undoes-a-busy-trainer.md)).

**Cost.** Two small messages a second for each idle trainer, in a drain only.

**Test.** `test_a_frozen_trainer_does_not_keep_the_last_samples_from_the_others` and the stories on either side of it, in `tests/protocol/test_busy_trainer.py`.
