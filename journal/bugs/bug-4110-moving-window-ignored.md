# A further key made a replay ignore a moving window (4110)

**Found by** independent review and testing.

**How it showed.** With `domain` or `axes`, four of five pairs had a target at another place. Units that changed stopped nothing, and samples had no attributes.

**Cause.** Such a kind went to `AsProducer`, a second pipeline that knew none of the bridge's rules.

**Fix.** `Intake` has the further keys, and `AsProducer` is gone. `moving` with a `domain` is refused, as in the plugin. See [the design](../replay-only-reads.md).

**Test.** tests/plugin/test_twins.py, the cases with axes named; `test_a_moving_mesh_has_no_domain`.

**Cost.** Such kinds' samples now have attributes, and local blocks are tiled apart.
