# Ctrl-C threw a team's training away

**How it showed.** Independent review and testing. Under a `Loader` or Lightning, or as a batch was being taken, a handler raised in one teammate while another waited in a collective. Nothing was committed.

**Cause.** Only `Trainer.batches` held the handlers, and only once it had the batch.

**Fix.** Every loop goes through `BatchSupply.loop`, which holds them from before a batch is taken until the next is asked for. Word of a waiting handler travels with each exchange, and all run theirs at one point.
Outside a loop, [the stand-in](bug-1011-teams-close-before-the-commit.md) saves the training.

Reading found two more of the kind. A handler that was waiting at a `break` ran as the generator was collected, where Python ignores its exception: the signal is now sent again.
An iterator that outlived `close` held the handlers for good: the hold now ends as the team leaves.

**Tests.** `tests/team/test_interruptions.py`, and the last two in `tests/trainer/test_signals.py`.
