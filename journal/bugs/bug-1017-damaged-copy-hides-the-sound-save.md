# Bug 1017: a damaged copy of a save got the sound one deleted

**How it showed.** A copy into a new `carry_over_dir` was cut short. The sound file in `carry-over` was never read, and the close deleted both: 64 of 640 samples were left.

**Who found it.** Independent review and testing.

**Cause.** Only the first file of a name was read, a damaged one counted as drawn from, and the close deleted that name in every folder.

**Fix.** If the first is damaged, unreadable or unfinished, every other copy is read too, and `SavedSamples` reads them all. A damaged file never counts as drawn from, since a sound copy may be out of sight or still on its way.

**Cost.** A damaged file with no sound copy stays, and is named in each job's `status`, until the user deletes it.

**Test.** `tests/histories/test_histories.py`: `test_a_damaged_copy_does_not_cost_the_sound_one`.
