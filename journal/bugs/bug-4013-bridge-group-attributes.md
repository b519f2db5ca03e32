# Bug 4013: the bridge dropped the attributes of groups

**How it showed.** `E/unit` changed from kV/m to V/m, and samples arrived a thousand times as large, unmarked.

**Who found it.** Independent review and testing.

**Cause.** The bridge read the attributes of a variable and those with no owner, and no others.

**Fix.** An attribute of no variable is the stream's own, under its path, as in the plugin (`bridge/plain.py`).

**Cost.** None.

**Test.** The case "a group's unit that changes" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.
