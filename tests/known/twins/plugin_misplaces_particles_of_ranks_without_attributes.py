"""With openPMD's `attribute_writing_ranks`, the plugin gives the other ranks' particles wrong positions, without a word.

Promise (docs/guides/adios2-and-openpmd.md): the trainer gets the sum of `position` and `positionOffset` "in float64 and
SI". Every rank must write the same attributes, and where what is written does not fit, "the plugin prints one line that
names the fix, ends the rank as `aborted`". It does so for a variable-based series: "leave out `attribute_writing_ranks`".

What happens: a group-based or file-based series has its attributes written by rank 0 alone. The writer here lays that out
as openPMD-api 0.17 does: every rank has its internal attribute, and only rank 0 the rest. Rank 1 sees no `unitSI`, takes it
for 1, and delivers 11.0 for a particle at 1.1e-05 m, marked `unitSI: 1.0`. The run exits with 0. In the control both ranks
write the attributes.

Cause: clients/adios2/openpmd.cpp: `is_series` is satisfied by the internal attribute, `unit` makes a missing `unitSI` 1,
and only `iteration_number`, for a variable-based series, notices that a rank has no attributes.
"""

import math

import _rig

WRITER = (
    _rig.OPENING
    + f"""
rank = int(os.environ["HEADRACE_RANK"])
with adios2.Stream(io, "sim", "w") as stream:
    stream.write_attribute("__openPMD_internal/useModifiableAttributes", np.array([0], "u1"))
    for step in range(6):
        stream.begin_step()
        for record, value in {{"position": 1.0, "positionOffset": 10.0}}.items():
            path = f"/data/{{step}}/particles/e/{{record}}/x"
            if rank == 0 or {_rig.IS_CONTROL}:
                stream.write_attribute("/openPMD", "1.1.0")
                stream.write_attribute(path + "/unitSI", 1e-6)
            stream.write(path, np.full(16, value), [32], [16 * rank], [16])
        stream.end_step()
        time.sleep(0.1)
"""
)


def check(tmp):
    got = _rig.through_plugin(tmp, WRITER, {"p": {"species": "e", "bunch": 16}}, "--ranks", 2)
    if got.code is None or not (got.samples or "headrace: " in got.rank_logs):
        return 2, f"nothing arrived; {got.gist()}"
    found = [(s["rank"], float(s["fields"]["position/x"][0])) for s in got.samples]
    wrong = [(rank, x) for rank, x in found if not math.isclose(x, 11e-6)]
    return int(bool(wrong)), (
        f"{len(wrong)} of {len(found)} bunches are not at 1.1e-05, but as (rank, x) at {sorted(set(wrong))}; "
        f"the launcher exits with {got.code}"
    )


_rig.main(check)
