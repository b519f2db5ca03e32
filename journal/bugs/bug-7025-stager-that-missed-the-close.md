# Bug 7025: a stager that read of the close failed its trainers

**How it showed.** A node was cut off as the run closed. Its trainer held the final version, and yet its loop raised.

**Who found it.** Independent review and testing.

**Cause.** The stager only stopped its loop, and dismissed nobody.

**Fix.** It ends as at any close. The trainer then reads the final version from the checkpoint.

**Cost.** None.

**Test.** `test_a_stager_that_reads_of_the_close_dismisses_its_trainers` in `tests/system/test_missed_end.py`. The test before it had asserted the error.
