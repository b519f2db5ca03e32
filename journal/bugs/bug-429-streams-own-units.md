# Bug 429: a change of the stream's own unit or grid went unnoticed

**How it showed.** A program doubled a `gridSpacing` that belonged to no variable. Through the bridge and the plugin, later steps arrived with the old one and were paired with earlier ones. So it was with openPMD's `timeUnitSI`.

**Who found it.** Independent review and testing.

**Cause.** Both compared only the fields' attributes with their first values.

**Fix.** Both compare the stream's own too, and refuse a change. The bridge now also watches those that had no room in a sample, or that it first heard in a later step. In the plugin, one that is among `scalars` arrives with each sample, and may change.

**Cost.** The plugin reads those attributes once more for each kind and step. A program that changes one is now refused.

**Test.** `test_a_change_of_the_unit_of_time_is_refused` in `tests/bridge/test_changes.py`, and `test_a_change_of_the_streams_own_unit_is_refused` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** A stream's `immunity` or `community` counted as a unit, so a program that changed one was refused. The letters `unity` no longer count.
`test_a_name_that_only_spells_unit_may_change` shows it for the plugin, and `test_a_name_that_only_spells_unit_is_not_held_steady` for the bridge.
