"""A teammate that is paused while its team gives a checkpoint's share stops all commits, though another team trains.

Promise: "If one pauses, its team misses rounds and the others go on" (docs/guides/teams.md). `checkpoint_every_s`
is "the interval between committed checkpoints, and so about the most training that is undone if every trainer
dies" (docs/configuration.md). C4, T15, R20.

What happens: two teams on two nodes train a model whose state is 400 MB, with a commit every 2 s. One teammate is
stopped during a save. The other team goes on making versions, and holds the whole state, but nothing is committed
for about a minute. A pause just before the save is asked for does the same. The wait is a tenth of a second for
each MB, which would be 20 minutes at a billion parameters. A close waits too. In the control, nobody is stopped.

Cause: the leader's attempt (`Checkpoint._on_surveyed`, protocol/recovery/checkpoint.py) looks only at whether a
donor's stager answers, and else waits `transfer_time_s` of the whole file. That stager calls the team hung after
`lost_after_s`, but `SnapshotDonor._drop_streams` (protocol/recovery/donor.py) takes its unfinished stream for one
that is growing, and `_serve` its unanswered Save for one that is coming. So the keepers ask it again and again.
"""

import os
import signal
import time
from pathlib import Path

from _rig import CONTROL, main

LIMIT_S, WATCH_S = 35, 80
TRAINING = """
from torch import nn
from torch.distributed.fsdp import fully_shard

mesh = headrace.team_mesh()
model = nn.Sequential(nn.Linear(4, 2048), *[nn.Linear(2048, 2048) for _ in range(8)], nn.Linear(2048, 1))
for module in (*model, model):
    fully_shard(module, mesh=mesh["data"])
trainer = headrace.Trainer(model, torch.optim.AdamW(model.parameters(), 1e-5, fused=True), mesh=mesh)
for batch in trainer.batches(2):
    loss = nn.functional.mse_loss(model(batch["x"]), batch["y"])
    trainer.backward(loss)
    note(applied=trainer.step(loss).version)
"""


def is_saving(pid):
    """A save maps a window of the team's shared memory, beside the small part that is always there."""
    return Path(f"/proc/{pid}/maps").read_text().count("memfd:headrace-team") > 1


def judge(rig):
    training = {"checkpoint_every_s": 2, "checkpoint_history_mb": 0}
    settings = {"training": training, "staging": {"memory_mb": 3500}}
    with rig.running(team=2, trainers=2, stagers=2, settings=settings) as run:
        rig.until(
            lambda: len({row["name"] for row in rig.notes("applied") if row["applied"]}) == 2, "no start", 120
        )
        pid = rig.notes("applied", name="trainer-1", rank=1)[0]["pid"]
        before = run.status()["committed"]
        rig.until(lambda: run.status()["committed"] > before, "no commit")
        rig.until(lambda: is_saving(pid), "no save")
        if not CONTROL:
            os.kill(pid, signal.SIGSTOP)
        try:
            began, first = time.monotonic(), run.status()
            while (now := run.status())["committed"] <= first[
                "committed"
            ] and time.monotonic() < began + WATCH_S:
                time.sleep(0.2)
            took_s, made = time.monotonic() - began, now["version"] - first["version"]
        finally:
            os.kill(pid, signal.SIGCONT)
    if took_s > LIMIT_S and made < 5:
        raise RuntimeError(f"only {made} versions in {took_s:.0f} s: the machine is too busy")
    return (
        took_s > LIMIT_S,
        f"from the start of a save, {took_s:.0f} s and {made} versions passed with no commit",
    )


main(TRAINING, judge)
