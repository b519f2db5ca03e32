# 3051: an ensemble's held-out loss names no step

**How it showed.** Seed 9407, an ensemble of 200 members, broke H4 in both of its runs, 24 and 34 times: "held-out loss on 64 of steps []".

**Who found it.** The check from outside.

**Cause.** The fix for [3046](bug-3046-ensemble-claims-forgotten-steps.md) takes a forgotten member's steps out of a score's `steps`. That field has two meanings: the steps of which the score is a fair draw, and those that its samples are from. They now differ.

**Fix.** None. Undoing 3046 would claim a fair draw that there is not, which is worse. A score needs both ranges, or its members.

**Options and wrong guesses.** We first blamed the fix for [3048](bug-3048-left-out-pairs-count-as-covered.md), and undid half of that. The seed then failed alike. The judge was not changed.

**Test.** `tests/known/faults/ensembles_loss_names_no_step.py`, which is expected to fail.

**Ended** by [a later change](../comparing-checkpoints.md), whose tests have replaced its scripts.
