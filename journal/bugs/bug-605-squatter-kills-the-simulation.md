# Bug 605: taking a role's name or a standby's port made the launcher kill the simulation

**How it showed.** A stager or a standby keeper died once, and another user took its socket's name or its port. Some 5 s later `headrace run` ended every process, the simulation included, with no commit.

**Who found it.** Independent review and testing.

**Cause.** The role refused to start four times in a row. The supervisor took that for a crash loop, and one crash loop ended the whole launch.

**Fix.** The launcher's policy from [bug 210](bug-210-one-trainer-ended-the-run.md): a role is never given up, only tried less often, and a running simulation is left to finish.

**Cost.** None beyond that bug's. The squatter still keeps the role down for as long as it stays, and the role may take 10 s more to come back.

**Test.** `test_a_role_that_a_squatter_keeps_from_starting_does_not_end_the_simulation` in `tests/hostile/test_squatters.py`.
