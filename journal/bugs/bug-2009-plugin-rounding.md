# Bug 2009: in the plugin, the rounding of `gridSpacing` ended the stream

**How it showed.** A moving window's spacing changed in its last bits, and the rank was aborted.

**Who found it.** Independent review and testing.

**Cause.** The plugin compared the numbers' text. Only the bridge allowed for rounding.

**Fix.** The plugin has the bridge's tolerance. Samples keep the first value, so that they share batches.

**Cost.** None.

**Test.** The case "a spacing that is rounded and then stretched" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.
