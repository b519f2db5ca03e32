# Bug 5102: a forgotten share was counted out twice

**How it showed.** After two forgets and a stager's restart, 2,560 sound samples counted as 737, and were replayed that much less.

**Who found it.** Independent review and testing.

**Cause.** A stager that loads the saved files tells what share of an era is forgotten. The leader took that share off the count that was left, once for each edition of the orders.

**Fix.** The leader keeps how many it has taken off since the last whole save, so it knows the count that the share is of. A later word replaces the earlier ones. A restore first undoes what is off already, and so no longer spills into earlier eras. A repeated call makes no edition.

**Test.** `test_a_share_of_saved_samples_is_taken_off_once_whatever_the_edition`, `test_a_restore_does_not_take_forgotten_samples_off_again`. The first case now counts 2,654 for 2,560.

**Cost.** A field more in `Forgot` and in `Chronicle`. If a restore undoes sound samples of an era that has older forgotten ones, the era counts as too large by at most those undone. A run of format 8 that crashed between a forget and its next close may be counted out once more.
