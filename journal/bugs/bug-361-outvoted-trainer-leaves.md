# Bug 361: an outvoted trainer left with wrong weights, and no error

**How it showed.** One trainer of three took a wrong last step. The others committed the right state. Its `close()` returned with `version == committed`, and other weights than the checkpoint's.

**Who found it.** Independent review and testing.

**Cause.** Leaving went by version numbers, so the reload only raced the end of the wait.

**Fix.** `close` raises if the replica was outvoted and has not been reloaded. Word of a commit now has its digest, where the stager or the disk knows it, so it does not matter whether the word of the vote comes later. A trainer that has to ask the ledger compares digests there too.

**Cost.** One more field in `Committed`. Such a trainer does not wait for a reload, which may never come: it gets an error, and the model is to be taken from `headrace export`.

**Test.** `test_close_raises_if_the_last_step_was_outvoted_and_no_reload_can_come` in `tests/system/test_leaving.py`, and `test_word_of_the_commit_is_enough_to_learn_that_it_was_outvoted` in `tests/protocol/test_leaving_trainer.py`.

**Tried by a second tester.** It held with three trainers as separate processes, in six runs: with the stager killed, with it and the keeper restarted, and with later commits by a newcomer.
Each time `close` raised, or the trainer had been reloaded with the right weights.
