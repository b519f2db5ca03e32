# A stager that came back called the last job's sound samples forgotten

**Who found it.** Testing of the fix of [2138](bug-2138-cut-at-the-keepers-erases-the-past.md), which had caused it.

**How it showed.** Half of the first job's steps were forgotten in the second. A stager was then declared lost, and came back with its reservoirs. The first job's 2,560 sound samples then counted as 396, for good.

**Cause.** Under its new id its share of the save had a file that it had not read. It skipped that file's sound samples, which it had from a bequest, and counted the forgotten ones. The leader takes the share that a load finds forgotten for the whole era's.

**Fix.** A reservoir tells that share only of its first load.

**Cost.** None. A stager that is declared lost in the middle of its first load may still count a part of one file's forgotten samples twice.

**Test.** `test_a_later_load_which_skips_the_sound_samples_does_not_call_their_era_forgotten`, in `tests/forgetting/test_rules.py`.
