# Bug 4013: the bridge dropped the attributes of groups

**How it showed.** `E/unit` changed from kV/m to V/m, and samples arrived a thousand times as large, unmarked.

**Who found it.** Independent review and testing.

**Cause.** The bridge read the attributes of a variable and those with no owner, and no others.

**Fix.** An attribute of no variable is the stream's own, under its path, as in the plugin (`bridge/plain.py`).

**Cost.** None.

**Test.** The case "a group's unit that changes" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.

**The fix stopped a sound run.** A tester's writer had `probe/position`, which followed a moving probe that no kind took. The bridge stopped at step 1, where cc3b1b97 delivered every step: only the last part of a name decided what is a unit. Now, in the bridge and the plugin, a group's unit stops a kind that has a field in that group, and otherwise reads `None`. A kind with no `take` also stops for the few names that can mean nothing else, such as `mesh/unit`, as the plugin already did. The cases "a probe that moves" show it.
