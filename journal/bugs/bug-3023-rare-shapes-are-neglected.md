# Bug 3023: the held-out loss neglected rare shapes

**How it showed.** One of 24 members, with its own attributes, put half of the samples and made 0.84 of the loss.

**Who found it.** Independent review and testing.

**Cause.** A batch has one shape of a kind. A rare one was picked seldom, had too few samples to fill the batch, and was then weighed by those few.

**Fix.** A shape is picked by its worth, and stands for all of its kind. If it cannot fill its kind's places, the other kinds shrink with it. The score records the places that stayed empty (`Evaluated.unfilled`), and they count as its samples do when scores are pooled. The script now gives 0.50.

**What failed.** Three other cures were rejected on paper. Filling the batch with copies gives the same number, but overstates `samples`. Picking rare shapes more often is right for many trainers and wrong for one. Having all stagers pick the same shape fails where they hold different ones.

**Cost.** One more field in a record, which is 0 in earlier runs. Where a shape cannot fill a batch, the pooled loss is no longer the plain mean over the samples that were scored.

**Test.** `tests/stager/test_fair_evaluations.py`.
