# Bug 401: the plugin read a block after PerformDataWrite

**How it showed.** A program wrote several large variables through one scratch array, with `PerformDataWrite` after each. All arrived with the last one's values. If it freed the array, it died in `EndStep`.

**Who found it.** Independent review and testing.

**Cause.** ADIOS2 does not pass that call on to a plugin, so deferred blocks stayed borrowed until `EndStep`.

**Fix.** The call's entry in `PluginEngine`'s table of virtual functions is made `PerformPuts`, which copies them. If that cannot be done, the plugin refuses that ADIOS2.

**Cost.** Such a program's blocks are copied once more, within the step's deadline.

**Test.** `test_an_array_may_be_reused_or_freed_after_perform_data_write` in `tests/plugin/test_calls.py`.
