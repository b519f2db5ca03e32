# Bug 7015: a cut among five stagers stopped training for good

**How it showed.** The stagers were cut from each other just as one trainer had applied an update. No version came again, and `stop` did not close the run.

**Who found it.** Independent review and testing.

**Cause.** That trainer had no copy to repeat from, and the others counted as yet to vote, though they could not fetch the update.

**Fix.** With the copy of [bug 2016](bug-2016-no-copy-in-large-runs.md), it repeats its step and goes on.

**Cost.** As there.

**Test.** `test_the_only_node_that_has_an_update_goes_on_when_the_stagers_are_cut_from_each_other`.
