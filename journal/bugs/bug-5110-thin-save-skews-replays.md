# Bug 5110: a save that was loaded in part skewed every later job's replays

**Who found it.** Independent review and testing.

**How it showed.** A short job on a slow disk loaded a part of the last save, and saved that. The next job loaded both, and 185 of 1,000 steps had 53% of their era's replays, for good.

**Cause.** Each save's samples have worths by which they stand for their whole era, and two saves were mixed as they were.

**Fix.** `WorthUnits` gives each earlier save the mean worth of the latest, era by era, for stagers and for `SavedSamples`, used and held out alike. A stager goes by the mean so far, since reading the files twice would double the time on a slow disk. A giver's copies are not evened: each giver stands for its own part of an era, however little it has left.

**Cost.** Where two saves have the files of different stagers, the difference between those stagers' worths is lost.

**Test.** `test_what_one_job_loaded_of_a_save_weighs_no_more_than_the_rest_in_later_jobs`, in `tests/histories/test_histories.py`.
