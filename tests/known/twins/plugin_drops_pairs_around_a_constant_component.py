"""Through the plugin, a step in which one component is stored as a constant ends the pairs on both sides of it.

Promise (docs/reference/simulation.md, "Pairs"): a pair is dropped as `no_target` "if the later step is skipped, has
another size or origin, or never comes". And docs/guides/adios2-and-openpmd.md: a constant component is "An array full
of the constant", through the plugin "As from the bridge".

What happens: an openPMD writer stores `E/y` with `make_constant` in each third iteration, in which it is zero all
over. Every step is put, with the same fields, size and origin. But 12 of the 18 pairs are dropped as `no_target`, and
the run exits with 0. The bridge delivers all 18, and so does the control, which stores the zeros as an array.

Cause: clients/adios2/intake.cpp, `global_identity`, hashes the shape of each array that was put, so the identity
changes with their number. `window_identity` does the same with the offsets.
"""

import _rig

WRITER = (
    _rig.OPENPMD
    + f"""
for step, iteration in iterations(10):
    iteration.store("meshes/E/x", np.full((32, 16), step, "f8"))
    if step % 3 or {_rig.IS_CONTROL}:
        iteration.store("meshes/E/y", np.full((32, 16), step % 3, "f8"))
    else:
        iteration.make_constant("meshes/E/y", 0, (32, 16))
"""
)


def check(tmp):
    kinds = {"f": {"take": ["E"], "tile": [16, 16], "target_after": 1}}
    got, twin = _rig.through_plugin(tmp, WRITER, kinds), _rig.through_bridge(tmp, WRITER, kinds)
    if got.code is None or len(twin.samples) != 18 or not got.samples:
        return 2, f"the plugin: {got.gist()}; the bridge gave {len(twin.samples)} of 18 pairs: {twin.gist()}"
    right = sum(bool((s["fields"]["target/E/y"] == (s["step"] + 1) % 3).all()) for s in got.samples)
    return int(right != 18), (
        f"the plugin gave {right} of 18 pairs, of the steps {sorted({s['step'] for s in got.samples})}, and the "
        f"bridge all; the launcher exits with {got.code}"
    )


_rig.main(check)
