# Bug 532: a resume without `CyclicLR` kept the momentum at which the cycle had stopped

**How it showed.** The ledger gave the new script's momentum, and the run trained with the old schedule's.

**Who found it.** An independent tester.

**Cause.** Of what a scheduler moves, only the rate was set anew.

**Fix.** With another schedule, every setting of one of PyTorch's optimizers is set anew. Others may keep running values in their groups, so of theirs only the rate, the betas, the momentum and the weight decay are.

**Test.** `test_nothing_of_the_old_schedule_outlasts_a_resume_with_another` in `tests/trainer/test_like_pytorch.py`.
