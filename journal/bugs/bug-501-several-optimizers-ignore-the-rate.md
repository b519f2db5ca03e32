# Bug 501: several optimizers ignored the schedule

**How it showed.** With several optimizers in one object that listed their groups once, a schedule and a resumed run's new rate had no effect.

**Who found it.** Independent review and testing.

**Cause.** Loading an optimizer makes new groups. The old ones were put back only in the outer object, so the scheduler wrote to groups that no optimizer read.

**Fix.** `load_optimizer` keeps the groups of every wrapped optimizer, at any depth.

**Cost.** None.

**Test.** `test_the_weights_are_plain_pytorchs_through_a_resume_and_an_export` in `tests/trainer/test_like_pytorch.py`.
