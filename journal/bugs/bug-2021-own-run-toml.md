# Bug 2021: with a run.toml that the user wrote, no pair was held out

**How it showed.** A new run with `held_out_share = 0.1` and pairs held out nothing, dropped 200 of 800 pairs, and exited with 0.

**Who found it.** Independent review and testing.

**Cause.** `declare` refuses a stretch that is too short for its pairs, except in a run of an earlier release. It took every run.toml with no `format` for one.

**Fix.** The exception now needs `format` from 1 to 5, in Python and C. A launcher or `move` writes 5 into the run.toml of a run that has begun, has no `format`, and that no keeper of this release has touched. The refusal names that line, for runs that are started by hand.

**What else was considered.** Writing today's `format` into a new run's file breaks nobody. But roles that are started by hand have no moment at which to do it, so they would keep the silent loss. A rank cannot ask the keepers' notes either: its machine may not see them.

**Cost.** One line to add when such an older run is resumed by hand.

**Test.** `test_a_file_that_names_no_format_is_not_taken_for_an_earlier_releases`, and `test_a_launcher_tells_the_ranks_only_of_a_run_that_an_earlier_release_began`.
