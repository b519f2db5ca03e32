# Bug 3036: a teammate's error ended the others' loops with no error

**How it showed.** A trainer closed in a `finally`, and a wrapper such as Hydra printed its error and exited with 1. The other went on as if the training were done.

**Who found it.** Independent review and testing.

**Cause.** A close with an error at hand is judged as the process ends. That went by `sys.last_value`, which `sys.exit` does not set.

**Fix.** It goes by the exit status. Python tells that to no hook, so `core/_exits.c` writes the verdict from the C library's `on_exit`.

**Cost.** The others wait until that trainer's interpreter has ended, within the same 5 s.

**What is left.** A trainer that fails later than that, or by `os._exit`, or that has no compiler's help. To wait without a bound would hang a script that catches its error, closes, and then waits for its teammates.

**Test.** `test_a_close_with_an_error_at_hand_is_judged_by_the_exit_status` in `tests/team/test_endings.py`.

**Ruled out by reading.** Raising after those 5 s would fail the teammates of a script that catches its error, closes and then saves for longer. Waiting while the error is still being handled would hang one that waits for its teammates in that handler.

**Closed.** The 5 s and `_exits.c` are deleted, and the script says `ok=True`: see [the frameworks' entry](../frameworks-told.md).
