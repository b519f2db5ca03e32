"""In a closed run, `export --best` silently ignores the `best_by` in run.toml.

Promise: C26: "With `best_by`, that score decides ... what `export --best` and `retrain --from best` take"
(docs/guides/following.md). A process reads run.toml as it starts (docs/configuration.md).

What happens: after the close, `best_by` is set to a score that `checkpoints` lists for the checkpoints. `export
--best` exits with 0, and writes the one with the best held-out loss, whose score is 1.40 where the lowest is 0.05.

Cause: `best_first` (core/checkpoints.py) goes by the `best_by` that the last leader wrote into the commit pointer.
No reader compares that with run.toml.

Control: `best_by` is set before the run.
"""

from _rig import *  # noqa: F403


def check(top):
    run = top / "run"
    init(run, checkpoint_every_s=1, held_out_share=0.2, evaluate_every=5)
    if CONTROL:
        edit(run, best_by="size")
    must(job(run, END=200))
    edit(run, best_by="size")
    rows = json.loads(must(command("checkpoints", run, "--json")))
    scores = {row["version"]: row["scores"]["size"] for row in rows if row["scores"] and not row["untrained"]}
    if len(scores) < 2:
        raise CannotTell("too few checkpoints have a score")
    code, said = command("export", run, "--best")
    if code:
        return False, f"it was refused: {said}"
    wrote, best = int(re.search(r"version (\d+)", said)[1]), min(scores, key=scores.get)
    return wrote != best, (
        f'with best_by = "size", `export --best` said {said[:18]!r}, whose size is {scores[wrote]:.2f}; '
        f"the lowest is version {best}'s, {scores[best]:.2f}"
    )


main(check)
