"""A script's change to one weight through `.data` is undone, with only a warning (bug 535).

Promised: what a script does to its model takes effect, or is refused.
Happens: the script sets its bias by `bias.data.fill_`, once. The model is reloaded, and the run ends with no error.
Cause: PyTorch does not count such a write, so trainer/state/writes.py cannot tell it from a flipped bit.
With `control`, the script writes under `torch.no_grad()`.
"""

import contextlib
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
        trainer = headrace.Trainer(
            model, torch.optim.SGD(model.parameters(), 0.01), run=folder, node="stager-0"
        )
        try:
            for number, batch in enumerate(trainer.batches(4)):
                (loss := model(batch["x"]).mean()).backward()
                trainer.step(loss)
                if number == 2:
                    with torch.no_grad():
                        (model.bias if "control" in sys.argv else model.bias.data).fill_(100)
        except headrace.HeadraceError as error:
            print(f"refused: {error}")
            sys.exit(0 if "step hook" in str(error) else 2)
        finally:
            with contextlib.suppress(headrace.HeadraceError):
                trainer.close()

print(f"after {trainer.version} versions the bias is {model.bias.item():g}, and was set to 100")
sys.exit(2 if trainer.version < 5 else int(model.bias.item() < 90))
