# Bug 7032: a drain waited for a trainer that applies its updates slowly

**How it showed.** One trainer's `on_version` took 4 s. It held a batch, and the drain waited until it had applied a hundred updates.

**Who found it.** Independent testing.

**Cause.** A laggard's batches were taken back only if updates had yet to be sent to it. With a long log, all had been.

**Fix.** The version that it has reached counts. That alone left the same wait where a quick trainer shares its node, since such a node is no laggard. So a neighbour that is in step is reason enough. Batches of replays alone are left, or such a trainer would be locked out of training on, as a tester suspected.

**Cost.** A trainer that is two versions behind in a drain may compute one batch in vain.

**Test.** `test_they_are_held_by_a_trainer_that_was_sent_every_update_and_applies_them_slowly` in `tests/protocol/test_last_samples.py`.
