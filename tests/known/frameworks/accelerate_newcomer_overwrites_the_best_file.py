"""Between epochs, a trainer that is not the main one writes a worse model over the main one's best file.

Promise: "`save` ... follow[s] the main trainer" (docs/guides/frameworks.md). The guide excepts the time after a `break`,
but a loop that is cut into epochs by `islice` has none, and goes on.

What happens: after each epoch of five batches, a script saves if its score is its best so far. The score only gets
worse, so the main trainer saves once. A second trainer joins, and overwrites that file after its own first epoch, while
the main one is alive and well. In the control the same save is made inside one long loop.

Cause: `AmongTrainers._writes_files` is true on every trainer whenever no loop is under way.
"""

from _team import CONTROL, main

TRAINING = """
from itertools import islice
accelerator = headrace.Accelerator()
model, best = torch.nn.Linear(4, 1), float("inf")
loader = headrace.Loader(2, lambda batch: (batch["x"], batch["y"]))
model, optimizer, loader = accelerator.prepare(model, torch.optim.SGD(model.parameters(), 0.01), loader)

def end_epoch():
    global best
    if (score := accelerator.trainer.version) < best:
        accelerator.save({"score": (best := score), "model": model.state_dict()}, "best.pt")
    note(best=best, main=accelerator.is_main_process)

for epoch in range(1000):
    for number, (x, y) in enumerate(islice(loader, None if sys.argv[1] == "True" else 5)):
        accelerator.backward((model(x) - y).square().mean())
        optimizer.step()
        optimizer.zero_grad()
        if sys.argv[1] == "True" and number % 5 == 4:
            end_epoch()
    end_epoch()
"""


def judge(rig):
    import torch

    with rig.running(CONTROL) as run:
        rig.until(lambda: rig.notes("best"), "no epoch")
        name = run.add_trainer()
        newcomer = rig.until(lambda: rig.notes("best", name=name), "the newcomer had no epoch")[0]
    assert not newcomer["main"]
    best, saved = rig.notes("best", main=True)[-1]["best"], torch.load("best.pt")["score"]
    return saved != best, f"the main trainer's best score is {best}, and best.pt has {saved}"


main(TRAINING, judge)
