# Bug 2038: with five nodes, an update that raised threw all unsaved training away

**How it showed.** `OneCycleLR` ran out on all five trainers at version 80, and the run closed with checkpoint 0.

**Who found it.** Independent review and testing.

**Cause.** The optimizer had stepped when the scheduler raised. With no copy to put back, every replica was left blank.

**Fix.** The copy of [bug 2016](bug-2016-no-copy-in-large-runs.md). The run now closes with checkpoint 80.

**Cost.** As there.

**Test.** `test_an_update_that_raises_leaves_the_version_before`, for the newest update and for one on the way there.
