# Bug 2044: between epochs, a newcomer overwrote the best file

**How it showed.** A script under Accelerate saved its best model between epochs. A trainer that joined later wrote its own first score over the main trainer's best.

**Who found it.** Independent testing of the fix of bug 8004.

**Cause.** Outside the loop every trainer wrote, since none can wait there for the main one.

**Fix.** Each trainer notes the paths that it is asked to save to outside its loop. A file that exists, and is on the list of a main trainer that still runs, is left to that one. A trainer notes a path even if it leaves it, so the list outlasts a takeover.

**Options and wrong guesses.** Leaving every such save to the main trainer was the first fix of 8004: the others then read an earlier job's file. Putting the save off until `wait_for_everyone` would still overwrite the file in a script that waits after it saves. A real wait cannot tell a main trainer that is about to leave its loop from one that trains on for hours.

**Cost.** A trainer that reads such a file at once may get the main one's previous save, since `wait_for_everyone` does not wait there (bug 8004).

**Test.** `test_outside_the_loop_a_file_is_left_to_the_main_trainer_once_that_has_saved_it` in `tests/system/test_frameworks_among_others.py`.
