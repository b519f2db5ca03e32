"""With no launcher, a run that is resumed after a crash and trains on nothing counts as a success.

Promised (docs/reference/status.md): `succeeded` says that "a gradient was applied". A launcher fails such a resume with
"no gradient was applied since the run resumed".

What happens: roles that were started by hand train, commit and are all killed. They are started again with a trainer that
skips every batch. The simulation puts new samples and ends, the run closes with the weights that it had, and `succeeded`
is True.

Cause: a crash leaves no mark in the ledger, so `SinceOpened.updated` still counts the updates from before it. Only a
launcher records where it resumed (`resumed_at` in ledger/exits.py).

With `control`, the run is closed where it would have crashed, and resumed with `--resume`.
"""

import sys

from _rig import CONTROL, CannotTell, main, status, until

import headrace

SKIPPING = """
import torch, headrace
model = torch.nn.Linear(4, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
for batch in trainer.batches(32):
    trainer.skip(batch)
    open(NOTE, "w").close()
"""


def check(rig):
    rig.make_machines([], keepers=1)
    rig.start_keeper(0, rig.run)
    rig.start_workers()
    until(lambda: status(rig.run).get("committed", 0) > 10, "a commit", 30)
    if CONTROL:
        rig.finish()
        rig.exit_codes("keeper-0")
        rig.finish(up=False)
    rig.kill()
    before, steps = status(rig.run), len(rig.steps())

    skipped = rig.notes / "skipped"
    rig.training = [sys.executable, "-c", SKIPPING.replace("NOTE", repr(str(skipped)))]
    rig.start_keeper(0, rig.run, *(["--resume"] if CONTROL else []))
    until(lambda: (seen := status(rig.run)).get("live") and seen["phase"] == "running", "the keeper", 30)
    rig.start_workers()
    until(lambda: skipped.exists() and len(rig.steps()) > steps + 20, "a skipped batch", 30)
    rig.finish()
    rig.exit_codes("keeper-0")
    after, succeeded = status(rig.run), headrace.overview(rig.run)["succeeded"]
    offered = after["samples"]["offered"] - before["samples"]["offered"]
    if succeeded is None or offered <= 0:
        raise CannotTell(f"{offered} more samples were offered, and succeeded is {succeeded}")
    return (
        succeeded,
        f"the resume was offered {offered} samples and trained on none; succeeded is {succeeded}",
    )


main(check)
