# Bug 402: under the plugin, BetweenStepPairs was always false

**How it showed.** A program that ends a step only `if (engine.BetweenStepPairs())` never ended one. All its steps arrived as step 0, with the last one's scalars.

**Who found it.** Independent review and testing.

**Cause.** ADIOS2's `PluginEngine` does not keep that flag, and the plugin did not notice a step that was begun twice.

**Fix.** The plugin wraps those entries of ADIOS2's table of virtual functions, and sets the flag as BP5 does: at `BeginStep`, and at a `Put` outside a step. A second `BeginStep`, for which BP5 throws, is a mistake that ends the rank as aborted.

**Test.** `test_a_program_may_ask_whether_a_step_is_open` and `test_a_step_that_is_begun_twice_is_refused` in `tests/plugin/test_calls.py`.
