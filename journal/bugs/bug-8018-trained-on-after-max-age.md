# Bug 8018: samples were trained on long after `max_age_s`

**How it showed.** After a validation of 12 s, 128 fresh samples were up to 14 s old, with `max_age_s = 2`.

**Who found it.** Independent review and testing.

**Cause.** Ages were looked at only as a batch was drawn, and a trainer always has one batch ahead.

**Fix.** The stager sends `Recall` for such a batch, and the trainer gives it back unless its loop has it. It is a message, and not a time on the batch, so that all of a team decide alike. Batches that a loop has fetched ahead, and holds while it is silent for longer than `max_age_s` and four of its usual batches, are revoked: their gradients miss. The script's oldest sample is now 2.1 s old.

**What failed.** At first the batch that the loop was on was revoked too. Independent testing found that five of six costly samples were then never trained on. So a loop that fetches ahead, and validates with its next batch in hand, still trains on that one: its stager cannot tell this from a slow batch.

**Cost.** One more message. A batch has a grace of a quarter of `max_age_s`, or 1 s if that is less, since under overload nearly every one has a sample that is about to expire.

**Test.** `tests/protocol/test_max_age.py`.

## The second attempt

**Fix.** Every batch that is too old is recalled. A `Loader` reads its link after each batch, and gives back those that it has only prefetched. It never does so with one that it has just fetched, or a slow transform would yield nothing. A batch in the hand of the script, or of Lightning, is still trained on.

**Cost.** With `max_age_s`, a `Loader` makes two more of the loop's calls for each batch.

**Test.** `tests/system/test_outstanding.py`: `test_what_a_loader_has_prefetched_goes_back_if_it_grew_too_old_while_the_loop_was_away`.
