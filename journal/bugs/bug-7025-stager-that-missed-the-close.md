# Bug 7025: a stager that read of the close failed its trainers

**How it showed.** A node was cut off as the run closed. Its trainer held the final version, and yet its loop raised.

**Who found it.** Independent review and testing.

**Cause.** The stager only stopped its loop, and dismissed nobody.

**Fix.** It ends as at any close. The trainer then reads the final version from the checkpoint. So does one whose stager has died, and which reads of the close itself. Either still raises if it cannot know what became of its last gradient.

**Cost.** None.

**Test.** `test_a_trainer_whose_stager_missed_the_close_ends_with_the_final_version` in `tests/system/test_missed_end.py`. The test before it had asserted the error.
