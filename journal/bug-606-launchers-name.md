# Bug 606: another user kept a run from being resumed

**How it showed.** Another user locked `launcher.lock`, or bound the abstract name by which a launcher keeps a copy of its run from starting beside it. `headrace run` then refused.

**Who found it.** Independent review and testing.

**Cause.** The lock was readable, and the name was the same at every launch, with no look at who held it.

**Fix.** The lock has been out of reach since [bug 602](bug-602-run-directory-open.md). Each launcher now binds a name with a random end, and refuses only if another process of its own user holds one with the same beginning.

**Cost.** Two copies of a run that start at the same instant may both refuse. A copy that another user runs is no longer noticed.

**Test.** `test_a_stranger_who_binds_the_launchers_name_does_not_keep_the_run_from_starting` in `tests/hostile/test_squatters.py`.
