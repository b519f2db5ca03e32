# A team's short batch gave each trainer one row

**How it showed.** Independent review and testing. Batch norm ended the run at version 0.

**Cause.** The stager's floor of two samples was for the whole team, which divided them.

**Fix.** A short batch is dealt to only as many trainers as can have two rows. The others compute copies with no weight, as one with no rows already did. For batches of two, the stager serves an even number.
Raising the stager's floor would not have been enough, since it may have no more to give. A batch of one sample in all stays one row, as for a lone trainer.

**Test.** `tests/team/test_rows.py`.

**Closed for several shapes too:** see [the frameworks' entry](../frameworks-told.md).
