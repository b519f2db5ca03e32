"""Of two lasting additions to a buffer, for two batches running, the first is lost if its batch is (bug 506).

Promised: what a script does to its model takes effect, or is refused.
Happens: the script raises a curriculum's level by 1 for a batch that it then skips, after its forward pass, and
by 1 again for the next. Plain PyTorch ends at 2. The run ends at 1, with no error.
Cause: trainer/buffers.py takes a buffer that is written for two batches running for a statistic of each batch,
which must go back with a batch that does not count.
With `control`, no batch is skipped.
"""

import sys
import tempfile
import time

import numpy as np
import torch

import headrace

with tempfile.TemporaryDirectory() as folder:
    settings = {"simulation": {"ranks": 1}, "training": {"replay_share": 0.0}}
    with headrace.LocalRun(folder, settings=settings):
        with headrace.Producer(folder, rank=0, node="feeder-0") as out:
            receipt, give_up_at = out.put(0, x=np.ones((32, 2), np.float32)), time.monotonic() + 60
            while not receipt.staged and time.monotonic() < give_up_at:
                time.sleep(0.05)
        model = torch.nn.Linear(2, 1)
        model.register_buffer("level", torch.zeros(()))
        trainer = headrace.Trainer(
            model, torch.optim.SGD(model.parameters(), 0.01), run=folder, node="stager-0"
        )
        try:
            for number, batch in enumerate(trainer.batches(4)):
                if number in (2, 3):
                    model.level += 1
                loss = model(batch["x"]).mean() * (1 + model.level.item())
                if number == 2 and "control" not in sys.argv:
                    trainer.skip()
                else:
                    loss.backward()
                    trainer.step(loss)
        except headrace.HeadraceError as error:
            print(f"refused: {error}")
            sys.exit(0 if "level" in str(error) else 2)
        finally:
            trainer.close()

print(f"after {trainer.version} versions the level is {model.level.item():g}, and was raised by 1 twice")
sys.exit(2 if trainer.version < 5 else int(model.level.item() != 2))
