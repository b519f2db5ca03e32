"""2053. Through the plugin, a rank loses sound pairs if a step has a further frame in which it has no array.

Promise: a light load with no faults drops nothing.

What happens: after every second step, the writer ends one more frame with the step's number, in which rank 0 alone
has an array, which no kind takes. Rank 1 loses those steps' pairs. The control has no such frame.

Cause: to `Process::put_nothing` (clients/adios2/process.cpp), that frame is just like another attempt at the step.
"""

import _rig

WRITER = f"""{_rig.OPENING}
with adios2.Stream(io, "out.bp", "w") as stream:
    for step in range(12):
        stream.begin_step()
        stream.write("n", np.array(step))
        for name in "ab":
            stream.write(name, np.full(4, step, "f4"), [4], [0], [4])
        stream.end_step()
        if step % 2 == 0 and not {_rig.IS_CONTROL}:
            stream.begin_step()
            stream.write("n", np.array(step))
            if os.environ["HEADRACE_RANK"] == "0":
                stream.write("slice", np.zeros(2, "f4"), [2], [0], [2])
            stream.end_step()
"""


def check(tmp):
    kinds = {name: {"take": name, "tile": 4, "target_after": 1} for name in "ab"}
    got = _rig.through_plugin(tmp, WRITER, kinds, "--ranks", 2, top={"step": "n"})
    if got.code != 0:
        return 2, got.gist()
    return int(len(got.samples) != 44), f"{len(got.samples)} of 44 pairs arrived"


_rig.main(check)
