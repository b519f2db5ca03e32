"""After `replace_weights`, "best" stays with the model that was replaced.

The promise (docs/guides/recovery.md): the run keeps "the two best" checkpoints, and "`headrace export run
--best` writes the best one's weights". docs/guides/habits.md: with `replace_weights`, "the script's model,
optimizer and scheduler, which may all be of another kind, are committed as the next version".

What happens: a run is resumed with a wider model and `replace_weights=1`. `export --best` then writes a
checkpoint of the earlier model, which the run's model cannot load, and gives no warning. After the same change
by `headrace retrain --from scratch` (the `control`), it writes the new model's best.

The cause: `best_first` (core/checkpoints.py) leaves out only what `Retraining.undone` lists, which
`Commits._on_stored` (protocol/recovery/commits.py) fills only for a retrain. `LogState._is_undone` does count
the scores of replaced weights as void.
"""

import _rig
from _rig import CONTROL, CannotTell, command, until


def check(rig):
    import torch

    rig.create(training={"checkpoint_every_s": 1, "held_out_share": 0.3, "evaluate_every": 5})
    scored = lambda after: [c for c in rig.checkpoints() if c["version"] > after and c["held_out_loss"]]
    launcher = rig.launch(evaluate=1, lr=0.02)
    until(lambda: len(scored(0)) >= 2, "scored checkpoints")
    new = {"evaluate": 1, "width": 32, "lr": 1e-4}
    if CONTROL:
        code, said = rig.retrain("scratch", **new)
        if code != 0:
            raise CannotTell(said)
    else:
        rig.flag("finish")
        launcher.wait(90)
        rig.flag("finish", False)
    before = rig.committed()
    if not CONTROL:
        rig.launch(name="resume", replace=1, **new)
    until(lambda: len(scored(before + 1)) >= 2, "scored checkpoints of the new model")
    print(command("checkpoints", rig.run)[1])
    code, said = command("export", rig.run, "--best", "-o", rig.top / "best.pt")
    if code != 0:
        raise CannotTell(said)
    width = len(torch.load(rig.top / "best.pt")["0.weight"])
    return (
        width != 32,
        f"the model has had width 32 since version {before + 1}; --best gave width {width}: {said}",
    )


_rig.main(check)
