# Bug 536: Lightning lost a buffer that was set between batches

**How it showed.** With three trainers and a slow simulation, some of the changes that `on_train_batch_end` made to a buffer were in no version.

**Who found it.** Independent review and testing.

**Cause.** Lightning holds one batch while it fetches the next, so the change was taken to be for the batch that it held. A peer's version came during the fetch and put the buffer back.
That batch had not been begun, so it counted, and the change was forgotten as if it had carried it.

**Fix.** Any loop that waits for a fetch before it has begun its batch finds its changes again afterwards, unless a version has changed that buffer.
And the strategy tells the trainer when Lightning is between batches, so such a change is kept as in a plain loop, even if the next batch is lost.

**Cost.** Under Lightning each batch reads the buffers once more, as in a plain loop. So does a fetch ahead that has to wait.

**Test.** `test_a_buffer_that_is_set_before_a_fetch_ahead_outlasts_the_wait` and `test_what_a_lightning_hook_sets_between_batches_all_counts` in `tests/system/test_script_changes_last.py`.

**Tried by a second tester.** It held with three Lightning trainers as separate processes and a slow simulation. All 12 marks that `on_train_batch_end` set were in the last model, and a counter there came to 1,344 in 1,343 versions.
