# Bug 357: the same command hid that training on had been undone

**How it showed.** A launch was killed while it trained on. Given again, it restored the last checkpoint, had no member left to run, and succeeded with 16 of the 600 versions.

**Who found it.** An independent tester.

**Cause.** The launch saw the old close through, and then opened the run again, which forgot any cut. And if training on had been given up for want of trainers, a restore after that was not noted as one.

**Fix.** Giving up is judged again after a restore. And a run whose training on was cut stays set back through a resume, until a new sample is used. So it fails again if training on is still asked for.

**Test.** `test_training_on_that_was_cut_is_still_cut_after_a_resume_with_no_new_samples`, and the test after it, in `tests/protocol/test_training_on.py`.

## A resume in between

**How it showed.** If the next resume was stopped before it could train on, the one after that had forgotten the cut, and succeeded. The project's own developers found that by reading, and reproduced it.

**Fix.** The log state keeps how many samples the model had had at the cut. Every resume is set back while that number stands, so new samples that a restore undoes do not count.

**Cost.** One more number in the log state.

**Test.** `test_training_on_that_was_cut_is_owed_until_a_new_sample_is_saved`, in the same file.

**Tried by a second tester.** On real processes, a stager and its trainer were killed while they trained on. The next resume was stopped without training on, and succeeded.
The two after it had no samples, and failed as `training_on_cut`. One with new samples succeeded, and so did the empty one after that.
