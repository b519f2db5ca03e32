# Bug 510: a look at one batch ended a `Loader`'s loop

**How it showed.** `next(iter(loader))` inside the loop ended the training, with exit 0.

**Who found it.** Independent review and testing.

**Cause.** The inner loop returned the outer one's prefetched batch, which the outer took for a `close`.

**Fix.** The outer loop fetches another, and returns what the inner one had prefetched. Lightning holds a batch of its own, which would be credited to the wrong samples, so there it raises.

**Cost.** The prefetched batches are transformed again.

**Test.** `test_a_loader_goes_on_after_a_look_at_one_batch` in `tests/system/test_script_takes_effect.py`, and `test_lightning_refuses_what_a_hook_changes_during_the_fit` in `tests/system/test_script_takes_effect.py`.
