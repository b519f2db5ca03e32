# Bug 434: the plugin lost a step that a destructor closed

**How it showed.** A program left its last step to the `Close` in a global object's destructor. That step was in no record, and the rank was `finished`.

**Who found it.** Independent review and testing.

**Cause.** The first `Open` registered the exit handler that closes the producer. Handlers run in reverse order, so it ran before every older handler and destructor.

**Fix.** The handler is now registered as the loader finalizes the plugin, which is itself the last handler's work. So it runs after all the others, and after the destructors of every shared library.
The plugin's own static strings are never destroyed, since an engine may use them that late.

By then OpenSSL has cleaned up, and the first try crashed in its `HMAC` when the rank had no feeder. `test_a_writer_runs_to_its_end_with_no_run_or_no_feeder` showed that.
So the C client now makes the same signature from OpenSSL's `SHA256_` calls, which use no global state.

**Cost.** A rank ends only once its destructors have run. One that crashes in them has died, where it used to be `finished`. OpenSSL 3 has deprecated those calls, so a build of it without the deprecated ones will not do.

**Test.** `test_a_step_arrives_that_is_ended_as_the_program_exits` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** It held for a global object's destructor that closes a step or writes one more, `exit` from a thread or a signal handler, `pthread_exit`, a forked child's exit, a second `ADIOS` object and Python's `atexit`.
A destructor that aborts or calls `_exit` leaves the rank `died`. After bugs 432 to 437, the test against BP5 passed on 200 fresh programs (9000 to 9199).
