# Bug 207: `close` after a stager's restart saved nothing

**How it showed.** The only trainer validated, its stager was restarted meanwhile, and `close` returned at once. The next trainer went back to the last periodic commit.

**Who found it.** Independent review and testing.

**Cause.** `close` dialled only if it already knew that the link was down, and took a broken link for the end of its wait.

**Fix.** It dials for as long as it waits, and a replica that is leaving says so again on each new link. With no stager, a commit pointer on a disk in sight also counts.

**Cost.** With no stager on its node, `close` waits a minute and then raises.

**Test.** `test_close_finds_a_stager_that_was_restarted` in `tests/system/test_leaving.py`.

**Tried by a second tester.** A script that trained inside `with LocalRun(...)`, and left the block early or by an exception, waited a minute at exit for the stager that it had ended, and failed.
Leaving an open run's block now first closes the trainers of that thread, which commits. So such a trainer cannot be carried into a second block: make a new one. Test: `test_leaving_a_local_run_...`.
