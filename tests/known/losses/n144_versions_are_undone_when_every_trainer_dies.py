"""N144. If every trainer dies, the versions whose updates did not fit are undone, though every stager lives.

Promise (docs/guides/recovery.md): "The stagers keep the updates since the last commit. Trainers that are started again
load that checkpoint and apply them, ... and nothing is undone." Updates that do not fit are its stated exception.

What happens, with the default settings: a model of 32 MB trains for 60 versions after a commit, and its only trainer
is killed and started again. Most of those versions are undone. In the control the model has 40 KB.

Cause: the log and the store beside it are bounded by `update_log_mb`, and nothing asks for a commit as they fill.
"""

from _rig import CONTROL, SIMULATION, main, until

TRAINING = """
import os, time, torch, headrace
model = torch.nn.Linear(4, int(os.environ["WIDTH"]), bias=False)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
for batch in trainer.batches(2):
    loss = model(batch["x"]).square().mean()
    loss.backward()
    time.sleep(0.05)
    trainer.step(loss)
"""


def judge(site):
    import headrace

    site.init()
    site.keeper(0), site.role("feeder", "sim"), site.role("stager", "gpu")
    site.program("rank", SIMULATION, "sim")
    width = 2500 if CONTROL else 2_000_000
    site.program("trainer", TRAINING, "gpu", WIDTH=width)

    def is_far_enough():
        status = site.status()
        return (
            status.get("committed") is not None and status["version"] >= status["committed"] + 60 and status
        )

    before = until(120, is_far_enough, "60 versions after a commit")
    site.kill("trainer")
    site.program("trainer", TRAINING, "gpu", WIDTH=width)
    until(90, lambda: (site.status().get("version") or 0) > before["version"] + 30, "training to go on")
    versions = headrace.Ledger.open(site.run).versions()
    undone = [each.version for each in versions if each.restores is None and not each.survives]
    return bool(
        undone
    ), f"{len(undone)} of about {before['version'] - before['committed']} versions were undone"


main(judge)
