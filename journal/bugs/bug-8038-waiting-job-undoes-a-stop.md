# Bug 8038: a job that had yet to start undid `headrace stop`

**How it showed.** The second job of a chain opened the stopped run again.

**Who found it.** Independent testing.

**Cause.** Any job that had not run before counted as the user's wish to go on.

**Fix.** Only one that was submitted after the stop does. An earlier one ends at once, if the run has closed.

**Options and wrong guesses.** The first fix also ended the second stage of one batch script, and forgot the stop at the next launch, as independent testing found. A job that only simulates is left to run, as it is if it has begun.

**Cost.** None.

**Test.** `test_a_stop_holds_for_a_job_that_had_yet_to_start` in `tests/cli/test_notes_of_jobs.py`.
