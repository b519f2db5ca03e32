"""A rank with many paired boxes keeps some of them twice as often as others, and no report shows it.

Promised: what is kept matches what was offered, by region; bias that a rank's own limits force is reported. docs/reference/simulation.md says
that each of a kind's puts "keeps a like part of its samples, whatever the order of the puts". journal/boxes.md admits 65 against 742.
Happens: 1,800 tiny boxes a step, as pairs, with less time than they need (`deadline_ms` is halved here; a busy core does the same).
The first boxes of a step are used about twice as often as the last. `Ledger.bias()` is by rank, kind and time, so it shows nothing.
Cause (not traced; by reading): producer/budget.py, `TimeBudget.allowance_s`, holds time back for the boxes whose turn is earlier but gives a put
that copies nothing only PUT_S = 50 us, where it takes about 100. So the time runs out before the last boxes, and a pair needs its luck twice.
"""

import time
from pathlib import Path

import _tools as tools

BOXES, STEPS, GROUPS = 1800, 48, 9


def simulate(scratch):
    import numpy as np

    import headrace

    tools.wait_for(Path(scratch, "go"))
    with headrace.Producer() as out:
        out.declare("mesh", tile=(4,), target_after=1)
        for step in range(STEPS):
            for box in range(BOXES):
                out.put(step, "mesh", x=np.full(4, box, "f4"), origin=(4 * box,))
            time.sleep(0.5)


def train(scratch):
    import torch

    import headrace

    model = torch.nn.Linear(1, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-3))
    for batch in trainer.batches(256):
        model(torch.ones(1)).sum().backward()
        with open(Path(scratch, "boxes"), "a") as boxes:
            print(*batch["x"][:, 0].int().tolist(), file=boxes)
        trainer.step(torch.zeros(()))


def judge(scratch):
    import numpy as np

    import headrace

    with headrace.LocalRun(
        scratch / "run", simulation=tools.me("simulate", scratch), training=tools.me("train", scratch),
        settings={"simulation": {"deadline_ms": 200}, "training": {"replay_share": 0}, "staging": {"stock": "memory"}},
    ) as run:  # fmt: skip
        tools.until(lambda: run.status().get("trainers"), "a trainer")
        (scratch / "go").touch()
        run.wait(110)
    boxes = np.array([int(box) for line in tools.lines(scratch / "boxes") for box in line.split()])
    shares = (
        (np.bincount(boxes * GROUPS // BOXES, minlength=GROUPS) * GROUPS / BOXES / STEPS).round(2).tolist()
    )
    dropped = headrace.Ledger.open(scratch / "run").totals()["dropped"]
    return max(shares) > 1.5 * min(
        shares
    ), f"share used, in each ninth of the rank's boxes: {shares}; dropped {dropped}"


tools.main(judge, simulate=simulate, train=train)
