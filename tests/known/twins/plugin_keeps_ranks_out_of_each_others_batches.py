"""Through the plugin, ranks that get their first particles at different steps never share a batch, for the whole run.

Promise (docs/reference/guarantees.md): each trainer's mix matches what was offered, by region; and
docs/guides/adios2-and-openpmd.md asks only that every rank write "the same attributes". `samples.attributes["/"]` is to
have the stream's own, "such as `dt`".

What happens: four ranks write the same attributes in each iteration. `dt` adapts in the first iterations and is then
steady, and the beam reaches rank r at iteration r. Each rank keeps the `dt` of its own first block, and samples whose
attributes differ never share a batch. So every batch is from one rank, a quarter of the domain, and all samples carry
a `dt` that is not theirs. Any attribute that changes does it, such as a time. In the control `dt` is steady throughout.

Cause: clients/adios2/intake.cpp, `Intake::complete`, calls `learn_attributes` once, when this rank first has a block.
"""

from collections import defaultdict

import _rig

WRITER = (
    _rig.OPENPMD
    + f"""
rank = int(os.environ["HEADRACE_RANK"])
open(f"ready-{{rank}}", "w").close()
while not all(os.path.exists(f"ready-{{other}}") for other in range(4)):  # as MPI would
    time.sleep(0.01)
for step, iteration in iterations(60):
    iteration.set("dt", 1.0 if {_rig.IS_CONTROL} else 0.5 ** min(step, 4))
    rows = 256 * (step >= rank)
    iteration.stream.write(iteration.base + "particles/e/weighting", np.ones(rows), [1024], [256 * rank], [rows])
"""
)


def check(tmp):
    got = _rig.through_plugin(tmp, WRITER, {"p": {"species": "e", "bunch": 8}}, "--ranks", 4)
    late = [s for s in got.samples if s["step"] >= 5]  # from here on all ranks write one `dt`
    if got.code != 0 or len(late) != 55 * 4 * 32:
        return 2, f"{len(late)} of {55 * 4 * 32} bunches arrived; {got.gist()}"
    ranks = defaultdict(set)
    for s in late:
        ranks[s["batch"]].add(s["rank"])
    mixed = sum(len(own) > 1 for own in ranks.values())
    dts = sorted({s["attributes"]["/"].get("dt") for s in late}, key=str)
    return int(
        not mixed
    ), f"{mixed} of {len(ranks)} batches have fresh samples of several ranks; their `dt` reads {dts}"


_rig.main(check)
