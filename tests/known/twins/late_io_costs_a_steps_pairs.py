"""4018. In the plugin, with an IO for each file, one that first writes local blocks in mid-run costs pairs.

Promise: a light load with no faults drops nothing.

What happens: steps 0 and 1 have one file, and steps 2 and 3 two. The first file's sample of step 2 gets no target.
In the control every step has two.

Cause: `Intake::is_again` (clients/adios2/intake.cpp) cannot tell the new part from another attempt at the step.
"""

import _rig

WRITER = f"""{_rig.OPENING}
for step in range(4):
    for part in ["old", "new"][: 2 if step > 1 or {_rig.IS_CONTROL} else 1]:
        own = adios.declare_io(part + str(step))
        own.set_engine("plugin")
        own.set_parameters(json.loads(os.environ["PARAMETERS"]))
        with adios2.Stream(own, "out.bp", "w") as stream:
            stream.begin_step()
            stream.write("n", np.array(step))
            stream.write("a", np.full(4, step + 10 * (part == "new"), "f4"), [], [], [4])
            stream.end_step()
"""


def check(tmp):
    got = _rig.through_plugin(
        tmp, WRITER, {"a": {"take": "a", "tile": 4, "target_after": 1}}, top={"step": "n"}
    )
    if got.code != 0 or not got.samples:
        return 2, got.gist()
    firsts = sorted(int(s["fields"]["a"][0]) for s in got.samples)
    return int(2 not in firsts), f"the pairs begin with {firsts}"


_rig.main(check)
