"""Checkpoints with the very same weights get held-out losses that are far apart, and "best" goes by those.

Promise (docs/guides/recovery.md): the best checkpoint. In the control the score does not depend on the samples.

Cause: each evaluation is of one batch for each trainer, which is drawn anew.
"""

from pathlib import Path

from _team import CONTROL, SIMULATION, main

TRAINING = """
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.0), evaluate=lambda b: 1.0 if sys.argv[1] == "True" else b["y"].square().mean())
for batch in trainer.batches(16):
    (loss := model(batch["x"]).square().mean()).backward()
    trainer.step(loss)
    note(version=trainer.version)
"""


def judge(rig):
    import headrace

    Path("simulate.py").write_text(SIMULATION.replace("0.5", "0.05"))
    with rig.running(CONTROL, settings={"training": {"held_out_share": 0.3, "evaluate_every": 5}}) as run:
        rig.until(lambda: rig.notes("version")[100:], "no training")
        rig.end_the_stream()
        run.wait()
    losses = [each.loss for each in headrace.Ledger.open("run").held_out_losses()]
    return max(losses) > 1.2 * min(losses), f"the losses are from {min(losses):.1f} to {max(losses):.1f}"


main(TRAINING, judge)
