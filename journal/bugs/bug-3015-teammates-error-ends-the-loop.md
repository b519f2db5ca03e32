# A teammate's error ended the others' loops as if they were done

**How it showed.** Independent review and testing. One trainer raised after a step. The other's loop ended with no error at version 10 of 65, and it published that model.

**Cause.** The wish to close was one bit.

**Fix.** The wish says why. If a trainer has failed, or exits without `close()`, the team commits and every later call raises in the others. Python does not tell an exit handler the status, so any exit counts.

**A wrong guess.** A handler's exception first counted as a failure at once. That broke a script that catches Ctrl-C in one trainer and then calls `close()`. The others now wait up to 5 s, after the commit, to see whether it does.

**A test that was wrong.** `test_one_trainer_that_leaves_has_its_whole_team_commit_and_leave` expected status 0 from the teammate of one that exits with 7, which is this bug. It now expects 1.

**Test.** `tests/team/test_interruptions.py`.

**What the first fix broke,** as independent testing found. A `close()` in an `except` block counted as a failure. It looks like one in a `finally`, so the others now wait up to 5 s, and raise only if that process ends of an error by then.
