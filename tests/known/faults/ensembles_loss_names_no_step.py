"""Once a member's held-out samples are forgotten, an ensemble's loss does not say which steps it is from (3051).

Promise (docs/reference/training.md, H4 in check/promises.md): a held-out loss says which steps its samples are from.

What happens: the first member's save is lost, and a second job runs the second member. Its losses have samples, and
`steps` lacks some or all of theirs. In the control the save is kept.

Cause: `steps_of` (stager/samples/eval_buffer.py) takes out every step of which some member may be forgotten.
"""

import json
import os
import shutil

import _rig as rig


def check(top):
    import headrace

    run, notes = top / "run", top / "notes"
    programs = {"simulation": rig.SIMULATE, "training": rig.TRAIN}
    settings = {"training": {"held_out_share": 0.2, "evaluate_every": 2}}
    with headrace.LocalRun(run, **programs, members=1, settings=settings) as first:
        first.wait(120)
    if not rig.CONTROL:
        shutil.rmtree(run / "carry-over")
    rig.edit(run, ranks=2)
    os.environ["NOTES"] = str(notes)
    with headrace.LocalRun(run, **programs, members=2) as second:
        second.wait(120)
    last = headrace.Ledger.open(run).held_out_losses()[-1]
    rows = map(json.loads, notes.read_text().splitlines())
    scored = {
        step
        for row in rows
        if (row["use"], row["version"]) == ("evaluate", last.version)
        for step, _ in row["marks"]
    }
    if not scored:
        raise rig.CannotTell("the second job scored nothing")
    unnamed = [step for step in sorted(scored) if not any(lo <= step <= hi for lo, hi in last.steps)]
    return bool(unnamed), f"the last loss is from steps {sorted(scored)}, and names {last.steps}"


rig.main(check)
