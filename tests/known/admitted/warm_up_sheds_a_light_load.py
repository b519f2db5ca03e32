"""A light load with no faults loses a large part of its samples if the trainers' first few batches are slow.

Promised (P1): a light load with no faults drops nothing. keeper/horizon.py says so too: "even if it comes in bursts or its trainers come late".
Happens: the load is half of what two trainers can take, and the whole stream is 24 KB. Their first six batches take a second each, as
with torch.compile or cuDNN's tuning. The leader calls that an overload; stagers throw the backlog away as `buffer_full`,
with gigabytes free, and ranks shed more as `keep_rate`. The control, with no warm-up, drops nothing.
Four tests that met this on a busy machine were given `stock = "memory"`, which avoids it, and is not the default.
Cause: keeper/horizon.py, `Horizon._is_overloaded`, trusts an intake that stager/metrics.py, `IntakeMeter.rate`, gives after 2.5
batches and 0.8 s, with a margin of only 1.5 after a join. The stock is then thinned to a few seconds of that wrong intake.
"""

import time
from pathlib import Path

import _tools as tools


def simulate(scratch):
    import numpy as np

    import headrace

    tools.wait_for(Path(scratch, "go"))
    with headrace.Producer() as out:
        for step in range(75):
            out.put(step, x=np.ones((20, 4), "f4"))
            time.sleep(0.2)


def train(slow_batches):
    import torch

    import headrace

    model = torch.nn.Linear(4, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    for number, batch in enumerate(trainer.batches(32)):
        loss = model(batch["x"]).square().mean()
        loss.backward()
        time.sleep(1.0 if number < int(slow_batches) else 0.15)
        trainer.step(loss)


def totals(scratch, slow_batches):
    import headrace

    scratch.mkdir()
    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch), training=tools.me("train", slow_batches),
        trainers=2, stagers=2,
    ) as run:  # fmt: skip
        tools.until(lambda: run.status().get("trainers") == 2, "both trainers")
        (scratch / "go").touch()
        run.wait(90)
    return headrace.Ledger.open(scratch / "run").totals()


def judge(scratch):
    if control := totals(scratch / "control", 0)["dropped"]:
        raise tools.CannotTell(f"the control dropped {control}")
    got = totals(scratch / "warming", 6)
    return bool(
        got["dropped"]
    ), f"after six slow batches, {got['dropped']} of {got['offered']} were dropped (control: none)"


tools.main(judge, simulate=simulate, train=train)
