# Bug 547: a resume at another rate began a script's own scheduler again

**How it showed.** A scheduler multiplied the rate at each step, and saved only its count. Resumed with half the first rate, the run trained at five times what the schedule had.

**Who found it.** An independent tester.

**Cause.** A schedule was replayed only if the scheduler's own first state differed. PyTorch's have the first rate in theirs, and this one had not.

**Fix.** Another first rate has the schedule replayed too, unless a plateau is part of it.

**Cost.** Such a resume steps the scheduler once for each version. Beside a plateau, the rate is set to the new first one, as before.

**Test.** `test_a_resume_at_another_rate_replays_a_scheduler_whose_state_has_no_rate` in `tests/trainer/test_like_pytorch.py`.

**Tried by a second tester.** The finder's script passes. But a scheduler that watches the weights is now replayed too, which is [bug 549](bug-549-own-plateau-is-cut-by-a-resume.md).
