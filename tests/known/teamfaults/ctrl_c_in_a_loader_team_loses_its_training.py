"""Ctrl-C, or a SIGTERM whose handler exits, throws away a team's training if its loop uses a Loader or Lightning.

Promise: "Signal handlers wait until the batch's `step`" (docs/guides/teams.md). "`close()`, or exiting, waits
until the trainer's version is committed", and "A signal handler may call `close`, or exit"
(docs/reference/training.md). C12, T19.

What happens: the signal goes to the whole team, as from `torchrun` or Slurm. One teammate is still computing,
and the other waits for it in FSDP's next collective. The first one's handler runs at once, so it never comes to
that collective. Five seconds later it gives up with "This trainer has left out a forward or backward pass",
nothing is committed, and the run goes back to its last checkpoint. With a signal at a random moment of an
ordinary loop, that was 2 of 6 tries. The control has the same loop over `trainer.batches`, which commits.
With the argument `lightning`, the loop is Lightning's.

Cause: only `Trainer._batches` (trainer/loop/trainer.py) yields inside `team.computing()`, which holds the
handlers. `Loader.with_batches` and `Loader._prefetching` (trainer/loop/loader.py), and so Lightning, do not.
"""

import os
import signal
import sys
import time

from _rig import CONTROL, is_alive, main

TRAINING = """
from torch import nn
from torch.distributed.fsdp import fully_shard

mesh = headrace.team_mesh()
net = nn.Sequential(nn.Linear(4, 16), nn.Linear(16, 1))
versions = []

def on_version(version, how):
    versions.append(version)
    note(version=version)

def shard():
    for module in (*net, net):
        fully_shard(module, mesh=mesh["data"])

def loss_of(batch):
    if RANK == 1 and len(versions) > 20:  # this teammate's part of the pass is the longer one
        note(is_computing=True)
        time.sleep(3)
    return nn.functional.mse_loss(net(batch["x"]), batch["y"])

loader = dict(size=8, transform=lambda batch: {"x": batch["x"], "y": batch["y"]})
if sys.argv[1] == "lightning":
    import lightning.pytorch as pl

    class Module(pl.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = net
        def configure_model(self):
            shard()
        def training_step(self, batch):
            return loss_of(batch)
        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters())

    strategy = headrace.LightningTeamStrategy(mesh, on_version=on_version)
    pl.Trainer(strategy=strategy, devices=1, logger=False, enable_checkpointing=False, max_epochs=1).fit(
        Module(), headrace.Loader(**loader)
    )
else:
    shard()
    trainer = headrace.Trainer(net, torch.optim.AdamW(net.parameters()), mesh=mesh, on_version=on_version)
    for batch in trainer.batches(8) if sys.argv[1] == "plain" else headrace.Loader(**loader, trainer=trainer):
        loss = loss_of(batch)
        trainer.backward(loss)
        trainer.step(loss)
"""


def judge(rig):
    loop = "plain" if CONTROL else "lightning" if "lightning" in sys.argv else "loader"
    with rig.running(loop, team=2, settings={"training": {"checkpoint_every_s": 300}}) as run:
        rig.until(lambda: rig.notes("is_computing"), "no training")
        run.hold("trainer-0")  # it is not started again
        time.sleep(1)
        os.kill(run.pid("trainer-0"), signal.SIGINT)  # the team's process passes it on to both
        pids = {row["pid"] for row in rig.notes("version")}
        rig.until(lambda: not any(map(is_alive, pids)), "the team did not end")
        time.sleep(2)
        held, committed = max(row["version"] for row in rig.notes("version")), run.status()["committed"]
    return (
        committed < held,
        f"at Ctrl-C a team ({loop}) left with version {held}, and {committed} is committed",
    )


main(TRAINING, judge)
