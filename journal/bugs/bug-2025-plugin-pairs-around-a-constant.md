# Bug 2025: in the plugin, a component that was now and then a constant cost most pairs

**How it showed.** 12 of 18 pairs were dropped as `no_target`.

**Who found it.** Independent review and testing.

**Cause.** A box's identity was a hash of every array's shape, so it changed with their number.

**Fix.** It is a hash of the mesh's size along the axes that are cut. A window's offsets are those of all fields, constant or not.

**Cost.** None.

**Test.** The case "columns of a staggered mesh that is constant in part" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.
