"""3047. With a large ledger, a job that used only saved samples succeeds though its model has had no update.

Promise: the verdict does not depend on the ledger's size.

What happens: a job retrains from scratch on saved samples, and then from a file, with a script that makes no update.
Read whole, its ledger says "Nothing was trained on". Read as one of over 16 MB is, which here takes a lower
`SMALL_BYTES`, it has succeeded.

Cause: `Situation.has_used_samples` goes by whether the last checkpoint is `untrained`, and a file's is not.
"""

import sys

from _rig import CannotTell, command, job, launch, main, must, python, status, until

import headrace
from headrace.ledger import reading

IDLE = "import headrace, time\nwith headrace.Producer(): time.sleep(300)"
NO_UPDATE = """
import torch, headrace

model = torch.nn.Linear(8, 1)
trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters()))
for batch in trainer.batches(32):
    break
"""


def check(top):
    must(job(run := top / "run"))
    must(command("export", run, "-o", top / "weights.pt"))
    launcher = launch(run, simulation=[sys.executable, "-c", IDLE])
    until(lambda: (seen := status(run)).get("phase") == "running" and seen.get("trainers"), "the resume")
    began = headrace.retrain(run, source="scratch")
    until(lambda: status(run)["version"] > began, "an update from saved samples")
    headrace.retrain(run, source=top / "weights.pt", training=python(top, "idle.py", NO_UPDATE))
    must(command("stop", run, "--patience-s=0"))
    launcher.wait(60)
    whole = headrace.overview(run)
    reading.SMALL_BYTES = 0
    large = headrace.overview(run)
    if whole["verdict"]["headline"] != "Nothing was trained on":
        raise CannotTell(f"read whole: {whole['verdict']['sentence']}")
    return large["succeeded"], f"read as a large ledger: {large['verdict']['sentence']}"


main(check)
