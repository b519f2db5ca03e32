"""Steps whose saved pairs are all left out are not `forgotten`, if another kind has samples of them (3048).

What happens: the second job declares another `target_after`, so the first one's pairs are replayed no more. `status`
lists no step as forgotten. In the control there is no second kind.

Cause: an era is forgotten only if no stager has any sample of it (`lacks` in stager/samples/reservoir.py).
"""

import _rig as rig

SIMULATE = """
import sys
import numpy as np, headrace
job, has_probes = int(sys.argv[1]), sys.argv[2] == "True"
with headrace.Producer() as out:
    out.declare("pairs", target_after=1 + job, match="@row")
    for step in range(30 * job, 30 * job + 30):
        out.put(step, kind="pairs", x=np.ones((16, 1), "f4"))
        if has_probes:
            out.put(step, kind="probes", x=np.ones((1, 1), "f4"))
"""
TRAIN = """
import time
import torch, headrace
model = torch.nn.Linear(1, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
for batch in trainer.batches(8):
    (loss := model(torch.ones(1)).sum()).backward()
    time.sleep(0.05)
    trainer.step(loss)
"""


def check(top):
    run, training = top / "run", rig.python(top, "train.py", TRAIN)
    for job in 0, 1:
        simulation = rig.python(top, "simulate.py", SIMULATE, job, not rig.CONTROL)
        rig.must(rig.job(run, simulation=simulation, training=training))
    forgotten = rig.status(run)["forgotten"]
    return not forgotten, f"forgotten: {forgotten}"


rig.main(check)
