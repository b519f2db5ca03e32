"""The bridge drops every attribute of a group, and so does not notice that a vector field's unit has changed.

Promise (docs/guides/adios2-and-openpmd.md, "Units"): `samples.attributes["/"]` has up to 4 KB of the stream's own
attributes, and "If a unit or the grid changes later, the bridge stops with an error."

What happens: a plain ADIOS2 writer has `E/x` and `E/y`, one unit for both as `E/unit`, and `params/viscosity`. Neither
attribute reaches the trainer. At step 3 the unit changes from kV/m to V/m: the later samples arrive 1,000 times as
large, unmarked, and the run exits with 0. The plugin delivers both attributes, and stops at step 3. The control names
them `unit` and `viscosity`.

Cause: src/headrace/bridge/bridge.py, `plain_frames`, reads `step.attributes("")`, and bridge/step.py, `Step.array`, those
of the variable itself. An attribute whose owner is neither is never looked at.
"""

import _rig

UNIT, VISCOSITY = ("unit", "viscosity") if _rig.IS_CONTROL else ("E/unit", "params/viscosity")
WRITER = (
    _rig.OPENING
    + f"""
with adios2.Stream(io, "sim", "w") as stream:
    for step in range(6):
        stream.begin_step()
        if step == 0:
            stream.write_attribute("{VISCOSITY}", 0.125)
        if step in (0, 3):
            io.remove_attribute("{UNIT}")
            stream.write_attribute("{UNIT}", "V/m" if step else "kV/m")
        for name in ("E/x", "E/y"):
            stream.write(name, np.full((32, 16), 1 if step < 3 else 1000, "f4"), [32, 16], [0, 0], [32, 16])
        stream.end_step()
        time.sleep(0.2)
"""
)


def check(tmp):
    got = _rig.through_bridge(tmp, WRITER, {"f": {"take": ["E"], "tile": [16, 16]}})
    if got.code is None or not got.samples:
        return 2, f"nothing arrived; {got.gist()}"

    def heard(sample):
        return [value for own in sample["attributes"].values() for value in own.values()]

    unmarked = sum(s["step"] >= 3 and "V/m" not in heard(s) for s in got.samples)
    has_viscosity = 0.125 in heard(got.samples[0])
    return int(unmarked > 0 or not has_viscosity), (
        f"{unmarked} of {len(got.samples)} tiles are in the new unit and do not say so; the viscosity arrived: "
        f"{has_viscosity}; the launcher exits with {got.code}"
    )


_rig.main(check)
