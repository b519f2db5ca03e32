"""4012. In the plugin, a step that is done again with no array on this rank looks like a further part of it.

Promise: a target is of its sample's own history.

What happens: an IO of two kinds, one of which this rank lacks, writes step 0, then step 0 again with nothing, and
then step 1 of the new history. The state that was thrown away gets that as its target.
In the control the second attempt has its arrays.

Cause: `Process::put_nothing` (clients/adios2/process.cpp): other ranks may be writing the other kind.
"""

import _rig

WRITER = f"""{_rig.OPENING}
with adios2.Stream(io, "out.bp", "w") as stream:
    for step, value in (0, 1), (0, {20 * _rig.IS_CONTROL}), (1, 21):
        stream.begin_step()
        stream.write("n", np.array(step))
        for name in "a" if value else "":
            stream.write(name, np.full(4, value, "f4"), [4], [0], [4])
        stream.end_step()
"""


def check(tmp):
    kinds = {
        "a": {"take": "a", "tile": 4, "target_after": 1},
        "b": {"take": "b", "tile": 4, "optional": True},
    }
    got = _rig.through_plugin(tmp, WRITER, kinds, top={"step": "n"})
    if got.code != 0 or not got.samples:
        return 2, got.gist()
    pairs = [
        (int(s["fields"]["a"][0]), int(s["fields"]["target/a"][0])) for s in got.samples if s["kind"] == "a"
    ]
    return int((1, 21) in pairs), f"the pairs are {pairs}"


_rig.main(check)
