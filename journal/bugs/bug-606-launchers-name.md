# Bug 606: another user kept a run from being resumed

**How it showed.** Another user locked `launcher.lock`, or bound the abstract name by which a launcher keeps a copy of its run from starting beside it. `headrace run` then refused.

**Who found it.** Independent review and testing.

**Cause.** The lock was readable, and the name was the same at every launch, with no look at who held it.

**Fix.** The lock has been out of reach since [bug 602](bug-602-run-directory-open.md). Each launcher now binds a name with a random end, and refuses only if another process of its own user holds one with the same beginning.

**Cost.** Two copies of a run that start at the same instant may both refuse. A copy that another user runs is no longer noticed.

**Test.** `test_a_stranger_who_binds_the_launchers_name_does_not_keep_the_run_from_starting` in `tests/hostile/test_squatters.py`.

**Tried by a second tester.** A socket's name may hold a newline, so a stranger could add a row to `/proc/net/unix` that gave a launcher's name to any socket of this user's. The run was refused again.
A launcher's name now follows from the secret and its socket's inode, in place of the random end, so a forged row matches nothing.
The test is `test_a_stranger_cannot_forge_a_row_that_calls_one_of_our_sockets_a_launchers`.
