# Bug 411: the plugin read a scratch array after it had been reused

**How it showed.** Variables of 4 MB or more with a memory selection all arrived with the last one's values, though BP5 stored them rightly.

**Who found it.** A tester from outside.

**Cause.** BP5 takes a deferred block at once if it has a memory selection or an operator. The plugin did so only for small ones.

**Fix.** It copies those at once too.

**Cost.** One more copy of such blocks, within the step's deadline.

**Test.** `test_an_array_with_a_memory_selection_may_be_reused_at_once` in `tests/plugin/test_calls.py`.
