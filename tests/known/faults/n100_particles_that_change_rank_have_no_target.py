"""N100. In a bunch, a particle that moves to another rank has no target, so the fastest are trained on least.

Promise (docs/reference/guarantees.md): what is kept matches what was offered.

What happens: of two ranks' particles, the fast half changes rank at every step. All are put at every step, yet no
fast one ever has a target, and the ledger calls their samples used. In the control none changes rank.

Cause: feeder/matching.py looks for an id only among the same rank's later puts.
"""

import numpy as np
from _rig import CONTROL, CannotTell, job, main, must, python

SIMULATION = """
import os, sys
import numpy as np, headrace

rank, moves = int(os.environ["HEADRACE_RANK"]), int(sys.argv[1])
ids = np.arange(128)
fast = ids % 2
with headrace.Producer() as out:
    out.declare("particles", bunch=16, target_after=1, match="id")
    for step in range(10):
        mine = (ids // 64 + moves * fast * step) % 2 == rank
        out.put(step, kind="particles", id=ids[mine], fast=fast[mine])
"""

TRAINING = """
import sys
import torch, headrace

model = torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(8):
    with open(sys.argv[1], "a") as notes:
        for fast, matched in zip(batch["fast"].values.tolist(), batch["@matched"].values.tolist()):
            print(fast, int(matched), file=notes)
    loss = model(torch.ones(1, 1)).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def check(top):
    simulation = python(top, "simulate.py", SIMULATION, int(not CONTROL))
    training = python(top, "train.py", TRAINING, top / "notes")
    must(job(top / "run", "--ranks", 2, simulation=simulation, training=training))
    is_fast, matched = np.loadtxt(top / "notes").T
    slow, fast = (matched[is_fast == each].mean() for each in (0, 1))
    if slow < 0.9:
        raise CannotTell(f"only {slow:.0%} of the slow particles had a target")
    return fast < 0.9, f"{fast:.0%} of the fast particles had a target, and {slow:.0%} of the slow"


main(check)
