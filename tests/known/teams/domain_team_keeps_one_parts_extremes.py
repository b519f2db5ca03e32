"""In a domain-parallel team, a `RunningNorm` keeps the extremes of only the last trainer's part of the domain.

Promised: `RunningNorm` keeps each channel's "`minimum` and `maximum` over the batches of all trainers ... The extremes
are exact" (docs/guides/habits.md). In a team its buffers must be plain tensors (docs/reference/training.md), so under
`team_mesh(domain=2)` (docs/guides/teams.md) each trainer normalises its own part.

What happens: the first half of the domain has values 100 times those of the second. The saved mean and variance come
from both halves, but `minimum` and `maximum` from the second alone, so `by="range"` maps the first to far outside
-1..1, with no error. In the control, the large values are in the second half.

Cause: `Teammate.mean` (trainer/team/teammate.py) puts the trainers' measures in a `dict` by their place along "data",
which keeps only the last of each place. New records of an `Extreme` travel in those measures.
"""

import json

from _rig import CONTROL, main

TRAINING = """
from torch import nn
from torch.distributed.tensor import DTensor, Shard, distribute_module

mesh = headrace.team_mesh(domain=2)
domain, part = mesh["domain"], mesh.get_local_rank("domain")
model = nn.ModuleDict({"norm": headrace.RunningNorm(1, dim=2, by="range")})
model["net"] = distribute_module(nn.Linear(1, 1), domain)
trainer = headrace.Trainer(model, torch.optim.Adam(model.parameters()), mesh=mesh)
profile, seen = torch.tensor(json.loads(sys.argv[1])), []
for batch in trainer.batches(16):
    own = (batch["x"] * profile)[..., None].chunk(2, dim=1)[part]
    loss = model["net"](DTensor.from_local(model["norm"](own), domain, [Shard(1)])).square().mean()
    trainer.backward(loss)
    if trainer.step(loss).applied:
        seen.append(own.max().item())
note(version=trainer.version, maximum=max(seen))
"""


def judge(rig):
    code, output = rig.run(
        json.dumps([1, 1, 100, 100] if CONTROL else [100, 100, 1, 1]), more=["--team", 2], steps=20
    )
    if code and "RunningNorm" in " ".join(rig.errors()):
        return False, f"refused: {rig.errors()[0]}"
    assert code == 0, output
    assert rig.python("-m", "headrace", "export", "run", "-o", "model.pt")[0] == 0
    got = float(rig.python("-c", "import torch; print(torch.load('model.pt')['norm.maximum'].item())")[1])
    true = max(note["maximum"] for note in rig.notes())
    return got != true, (
        f"after {rig.notes()[0]['version']} versions the export's maximum is {got:.1f}, and that of the rows trained on "
        f"{true:.1f}"
    )


main(TRAINING, judge)
