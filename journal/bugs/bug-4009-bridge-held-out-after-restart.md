# Bug 4009: after a restart, the bridge trained on held-out states

**How it showed.** A writer restarted from its step 21, which the bridge numbered 0. Of 28 states that had been scored, 17 were trained on.

**Who found it.** Independent review and testing.

**Cause.** With no `step`, the bridge took SST's count. Only the plugin refused that in a run that holds steps out.

**Fix.** The bridge refuses it too, before its first put.

**Cost.** Such a bridge's file needs a `step`.

**Test.** The case "steps that are only counted, where some are held out" of `tests/plugin/twins.py`, which `test_twins.py` runs through the bridge and the plugin.
