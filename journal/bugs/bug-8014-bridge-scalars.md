# Bug 8014: the guide sent users to the bridge for scalars, and it had none

**How it showed.** `scalars` was an unknown key, and `take` refused a single value.

**Who found it.** Independent review and testing.

**Cause.** Only the plugin had them.

**Fix.** The bridge has `scalars` (`bridge/scalars.py`). It needs them anyway, as the way to have a `dt` that changes.

**Cost.** A value that was written before a gap may have changed in it, so the bridge stops unless it is written again. It has no scalars that differ between blocks.

**Test.** The cases "an attribute among the scalars" and "values among the scalars" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.
