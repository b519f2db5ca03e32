"""Through the plugin, a step that the simulation throws away and does again is paired with the other history.

Promise (docs/reference/simulation.md, "Pairs"): a pair is dropped as `no_target` if the rank rewinds, and "Where a
step has several puts of a kind, each finds its target by its `origin`, in any order, so no two may share one".
The plugin itself refuses two such blocks in one ADIOS2 step, and the bridge refuses this writer: "The stream has
the step 3 twice running".

What happens: the writer puts step 3, finds it unsound, goes back to its state of step 2, and puts step 3 again.
Both arrive as step 3, at the same positions. The rejected state gets step 4 as its target, though step 4 came from
the other one; and step 2's target is the rejected state alone. The run exits with 0. In the control the writer goes
back by two steps, which is seen as a rewind.

Cause: clients/adios2/intake.cpp: `Intake::follow` counts a rewind only if `step < latest_step`, and `match_blocks`
looks for blocks of one identity only within one ADIOS2 step.
"""

import _rig

# A cell has 100 times its history, plus its step.
WRITER = (
    _rig.OPENING
    + f"""
outputs = [(0, step) for step in range(4)] + [(1, step) for step in range({2 if _rig.IS_CONTROL else 3}, 7)]
with adios2.Stream(io, "sim", "w") as stream:
    for history, step in outputs:
        stream.begin_step()
        stream.write("T", np.full((32, 16), 100 * history + step, "f4"), [32, 16], [0, 0], [32, 16])
        stream.write("step", step)
        stream.end_step()
        time.sleep(0.2)
"""
)


def check(tmp):
    kind = {"take": ["T"], "tile": [16, 16], "target_after": 1}
    got = _rig.through_plugin(tmp, WRITER, {"f": kind}, top={"step": "step"})
    pairs = [(int(s["fields"]["T"][0, 0]), int(s["fields"]["target/T"][0, 0])) for s in got.samples]
    if got.code is None or (0, 1) not in pairs:
        return 2, f"the first pair did not arrive; {got.gist()}"
    wrong = [pair for pair in pairs if pair[0] == 3]  # nothing was ever computed from that state
    return int(bool(wrong)), (
        f"{len(wrong)} of {len(pairs)} pairs give the rejected state a target from the other history "
        f"{sorted(set(wrong))}; the launcher exits with {got.code}"
    )


_rig.main(check)
