# Bug 4010: the plugin ignored a constant that came late

**How it showed.** A `positionOffset` began at iteration 2, and a particle at 21 arrived at 1.

**Who found it.** Independent review and testing.

**Cause.** The plugin looked for constant components only in a kind's first step.

**Fix.** It looks in every step. A late offset is added, and any other late constant is refused as a change of the kind's fields, as by the bridge. So is a constant that is no number, or has the shape of none of the kind's meshes.

**Cost.** That of [bug 4003](bug-4003-first-dt.md).

**Test.** The cases "an offset that comes late" and "another constant that comes late" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.
