# Bug 3022: an overloaded run was scored on its first seconds

**How it showed.** With the mean step as its loss, a run of 900 steps at 20 times its trainer's pace had a held-out loss of 205, for 450.

**Who found it.** Independent review and testing.

**Cause.** The evaluation buffer was a uniform draw from what *arrived*. All arrives until an overload has been found, and a twentieth afterwards.

**Fix.** `stager/samples/held_out.py` gives each sample a worth, which is the inverse of its chance. Blocks are let go by priority sampling, so the room goes to the whole run alike, and a draw takes samples in proportion to their worth. It is never so large that a sample would be due twice, since capping such a sample is the same bias again. The script now gives 446.

The leader counts an era's held-out samples as they arrive. So a saved or copied sample's label has its era's mean chance, and its worth has the rest. Files of format 6, with each block's own chance and no worth, read rightly by the same rule. All samples of an evaluation report one `chance`, so that a weighted loss corrects nothing twice.

**What failed.** Weights at the draw alone were rejected on paper: at a keep rate of 0.1%, a full buffer has no late sample to weigh. The table's first stream with a full buffer had room for 2.5 of its early blocks, so a closed era's share was less than one block, and none of those was scored. That stream now has room for 20. An era whose share of `held_out_mb` is under one block is still represented only by its smaller blocks.

**Cost.** An evaluation looks at every held-out block, in NumPy, where it looked at 8,192. It was not timed. No format changed.

**Test.** `tests/stager/test_fair_evaluations.py`.
