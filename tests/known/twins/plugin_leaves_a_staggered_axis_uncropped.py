"""Through the plugin, staggered components keep their extra node along an axis that the tile does not cut.

Promise (docs/guides/adios2-and-openpmd.md), of staggered components: "If some have one more node than others, the
last goes", and through the plugin "As from the bridge".

What happens: a Yee mesh of 16 x 16 x 8 cells is cut into columns, with `tile = 8, 8`. The bridge gives all three
components as 8 x 8 x 8. The plugin gives E/x and E/y as 8 x 8 x 9, so a trainer that stacks them fails. The control
has `tile = 8, 8, 8`.

Cause: clients/adios2/intake.cpp: `measure` and `cropped` look only at the axes that are cut. `_cropped` in
bridge/openpmd.py looks at all.
"""

import _rig

WRITER = (
    _rig.OPENPMD
    + """
for step, iteration in iterations(3):
    for axis, shape in {"x": (16, 17, 9), "y": (17, 16, 9), "z": (17, 17, 8)}.items():
        iteration.store(f"meshes/E/{axis}", np.ones(shape, "f4"))
"""
)


def check(tmp):
    got = _rig.through_plugin(
        tmp, WRITER, {"f": {"take": ["E"], "tile": [8] * (3 if _rig.IS_CONTROL else 2)}}
    )
    if len(got.samples) != 12:
        return 2, f"{len(got.samples)} of 12 tiles arrived; {got.gist()}"
    shapes = {name: values.shape for name, values in got.samples[0]["fields"].items()}
    return int(
        set(shapes.values()) != {(8, 8, 8)}
    ), f"the components of all 12 tiles have the shapes {shapes}"


_rig.main(check)
