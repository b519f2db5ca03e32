# Bug 533: a resume with another schedule function kept the old rate

**How it showed.** `MultiplicativeLR` with a milder factor went on from the old one's rate, a hundred times too low.

**Who found it.** An independent tester.

**Cause.** Two scripts' schedules were compared by their `state_dict`, which has no function.

**Fix.** The functions of `LambdaLR`, `MultiplicativeLR` and `ProgressLR` are compared by their values, at about 90 places (`trainer/schedulers.py`).

**Cost.** Each such function is called that often as a `Trainer` is made. An older run that has one counts as having other settings at its next resume, so its schedule is replayed once.

**Test.** `test_nothing_of_the_old_schedule_outlasts_a_resume_with_another` in `tests/trainer/test_like_pytorch.py`.
