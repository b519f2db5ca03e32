"""Under DDP, with two forward passes for a batch, a `RunningNorm` forgets rows that were trained on.

Promised: `RunningNorm` "keeps each channel's `mean`, `variance`, `minimum` and `maximum` over the batches of all
trainers", with exact extremes (docs/guides/habits.md); in a team "averaged buffers are means over the team's rows", and
DDP is `DistributedDataParallel(model)` (docs/guides/teams.md). To accumulate, a team is told to "call trainer.backward
on each part's loss" (`Trainer.accumulate`).

What happens: a team of two goes through each batch in two parts. The statistics that the second trainer took from its
first part are gone, and the first trainer's count twice. The committed model's `minimum` and `maximum` are wrong, with no
error. A rollout that calls the model twice does the same. The control leaves out only the DDP wrapper.

Cause: DDP's default `broadcast_buffers=True` overwrites every trainer's buffers with the first one's before each
forward pass. `Teammate.module_of` (trainer/team/teammate.py) neither turns that off nor refuses it, and
`TeamReplica._write_statistics` and `new_records` read the buffers only at `step`.
"""

import json

from _rig import CONTROL, main

TRAINING = """
from torch import nn
mesh = headrace.team_mesh()
torch.manual_seed(0)
channels, norm = torch.randn(4, 64), headrace.RunningNorm(64, by="range")
model = nn.Sequential(norm, nn.Linear(64, 1))
if sys.argv[1] == "ddp":
    model = nn.parallel.DistributedDataParallel(model)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3), mesh=mesh)
seen = []
for batch in trainer.batches(8, exact=True):
    fields, loss = (100 * batch["x"] @ channels).frac().erfinv(), 0.0  # 64 unrelated channels
    for x, y in zip(fields.chunk(2), batch["y"].chunk(2)):
        part = (model(x) - y).square().mean() / 2
        trainer.backward(part)
        loss += part.item()
    version = trainer.version
    trainer.step(loss)
    if trainer.version > version:  # this is the only team, so its gradient was applied
        seen.append(fields)
note(version=trainer.version, maximum=torch.cat(seen).amax(0).tolist())
"""


def judge(rig):
    code, output = rig.run("whole" if CONTROL else "ddp", more=["--team", 2], steps=30)
    if code and "broadcast_buffers" in " ".join(rig.errors()):
        return False, f"refused: {rig.errors()[0]}"
    assert code == 0, output
    assert rig.python("-m", "headrace", "export", "run", "-o", "model.pt")[0] == 0
    saved = rig.python("-c", "import torch; print(torch.load('model.pt')['0.maximum'].tolist())")[1]
    one, other = rig.notes()
    pairs = [
        *zip(json.loads(saved.splitlines()[-1]), map(max, one["maximum"], other["maximum"]), strict=True)
    ]
    wrong = sum(got != true for got, true in pairs)
    got, true = min(pairs, key=lambda pair: pair[0] / pair[1])
    return wrong > 0, (
        f"after {one['version']} versions the export's maximum is wrong in {wrong} of {len(pairs)} channels; "
        f"at worst it is {got:.2f}, and that of the rows trained on {true:.2f}"
    )


main(TRAINING, judge)
