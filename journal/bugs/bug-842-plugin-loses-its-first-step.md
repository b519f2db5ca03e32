# Bug 842: on a busy machine, the plugin dropped its first step

**How it showed.** A test of three tiny blocks a step failed now and then: step 0 was dropped as `deadline`. With twelve such runs on four cores, a quarter of them did that.

**Who found it.** The project's own developers, from that failure.

**Cause.** Waiting for a core does not count against the deadline. But the plugin's first `Open` works for some 30 ms, and then opens its producer, which starts a stopwatch of its own. That forgot the waits so far, which came to 400 ms. The opening itself was also counted twice.

**Fix.** The plugin reads its stopwatch before it calls the library, as it already did before a put.

**Cost.** None.

**Test.** `test_a_rank_that_is_held_up_as_the_plugin_looks_adios2_over_loses_no_first_step` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** That test fails without the fix. With it, all of `tests/plugin/test_calls.py` and `tests/plugin/test_short_of_time.py` passed. The twelve runs on four cores were not repeated.
