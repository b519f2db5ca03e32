"""`headrace stop --patience-s N` undoes all training since the last commit, though an idle, answering trainer
holds the latest version.

Promise (`headrace.stop`, `stop --help`; V11): at the deadline, "what only [the busy trainer] holds is then
undone"; training goes back to a checkpoint only if no live replica has the latest version.

What happens: three sound trainers agree on some 30 versions. Two then validate, and the third makes one more
version and waits inside `batches`, answering its stager. `stop --patience-s 2` is given. The run restores its
last commit, undoing the 30 versions that all three had confirmed, and closes there.

Cause: past the deadline `CheckpointSchedule._is_unconfirmed` makes `_donors` empty, since the last version has
one vote of three. Nothing is salvaged, as `_worth_salvaging` looks only at trainers that are behind. When
`wait_for_trainer_s` runs out in the same state, the busy two lose their votes and the version is committed.

`control`: only one of the three validates. Nothing is undone.
"""

import os
import sys
import time

from _rig import launch, main, note, notes, until

BUSY = ("1",) if "control" in sys.argv else ("1", "2")


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        for step in range(10_000):
            out.put(step, x=np.ones((32, 4), np.float32))
            time.sleep(0.05)


def train():
    import torch

    import headrace

    model = torch.nn.Linear(4, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    for count, batch in enumerate(trainer.batches(8)):
        loss = model(batch["x"]).square().mean()
        loss.backward()
        time.sleep(0.02)
        trainer.step(loss)
        if count == 30:
            note("ready")
        if os.environ["HEADRACE_NAME"].endswith(BUSY) and len(notes("ready")) == 3:
            note("validating", version=trainer.version)
            time.sleep(600)


def judge():
    import headrace

    with launch(trainers=3, stagers=1, settings={"training": {"checkpoint_every_s": 300}}) as run:
        until(70, lambda: len(notes("validating")) == len(BUSY), "the trainers to validate")
        agreed = min(each["version"] for each in notes("validating"))
        time.sleep(1)
        headrace.stop(run.directory, patience_s=2)
        ledger = headrace.Ledger.open(run.directory)
        versions = ledger.versions()
    if versions[agreed].survives:
        return False, f"version {agreed} survives, and the run closed at checkpoint {ledger.committed}"
    return True, (
        f"all three trainers had version {agreed}, and an answering one had {versions[-1].version - 1}, "
        f"but the run closed at checkpoint {ledger.committed}"
    )


main(simulate, train, judge)
