# Bug 4015: the plugin left a staggered axis uncropped

**How it showed.** Columns of a Yee mesh had 9 cells in two components and 8 in the third.

**Who found it.** Independent review and testing.

**Cause.** The plugin cropped only along the axes that the tile cuts, and heeded no constant's shape.

**Fix.** It crops to the shape that all components have in common, constants included, as the bridge does.

**Cost.** None.

**Test.** The case "columns of a staggered mesh that is constant in part" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.
