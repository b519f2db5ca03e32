"""The simulation (`simulate`) and the training script (`train`) of the scripts in this folder.

A trainer writes what it does to NOTES/NAME.PID.jsonl. It takes orders through files in NOTES:

    NAME.freeze   stop itself (SIGSTOP) half a second into its next `step`
    NAME.leave    close and exit
    NAME.slow     compute for 3 s, and not for a few milliseconds; `slow` says so to all
"""

import json
import os
import random
import signal
import sys
import threading
import time
import zlib
from pathlib import Path

NOTES = Path(os.environ.get("NOTES", "."))


def simulate():
    import numpy as np

    import headrace

    with headrace.Producer() as out:
        step = 0
        while not (NOTES / "end").exists():
            if not (NOTES / "quiet").exists():
                out.put(step, x=np.random.standard_normal((128, 8)).astype("f4"))
                step += 1
            time.sleep(0.1)


def train():
    import torch

    import headrace

    name = os.environ["HEADRACE_NAME"]
    file = (NOTES / f"{name}.{os.getpid()}.jsonl").open("a", buffering=1)

    def note(what, **fields):
        file.write(
            json.dumps({"what": what, "name": name, "pid": os.getpid(), "at": time.time(), **fields}) + "\n"
        )

    def moved(version, how):
        weights = torch.cat([p.detach().flatten() for p in model.parameters()])
        note(
            "version",
            version=version,
            how=how,
            bits=zlib.crc32(weights.numpy().tobytes()),
            largest=weights.abs().max().item(),
        )

    def shake_weights(optimizer):
        """A mistake that shows only now and then: the numbers are not from PyTorch's generator."""
        if (trainer.version + 1) % int(os.environ["SHAKE_EVERY"]) == 0:
            model.bias.data += random.gauss(0, 1e-3)

    def on_sigterm(*_):
        note("terminated", version=trainer.version)
        if not os.environ.get("JUST_EXIT"):
            trainer.close()
        sys.exit(0)

    torch.manual_seed(0)
    model = torch.nn.Linear(8, int(os.environ.get("WIDTH", 1)))
    optimizer = torch.optim.Adam(model.parameters(), 1e-3)
    hooks = {"after_step": shake_weights} if os.environ.get("SHAKE_EVERY") else {}
    trainer = headrace.Trainer(model, optimizer, on_version=moved, **hooks)
    signal.signal(signal.SIGTERM, on_sigterm)
    try:
        for batch in trainer.batches(16):
            note("began", version=trainer.version)
            loss = (model(batch["x"]) - batch["x"].sum(1, keepdim=True)).square().mean()
            time.sleep(3 if (NOTES / "slow").exists() or (NOTES / f"{name}.slow").exists() else 0.02)
            loss.backward()
            if (order := NOTES / f"{name}.freeze").exists():
                order.unlink()
                threading.Timer(0.5, lambda: (note("frozen"), os.kill(os.getpid(), signal.SIGSTOP))).start()
            outcome = trainer.step(loss)
            note("step", version=outcome.version)
            if (NOTES / f"{name}.leave").exists():
                break
        trainer.close()
        note("closed", version=trainer.version)
    except headrace.HeadraceError as error:
        note("error", text=str(error))
        raise


if __name__ == "__main__":
    {"simulate": simulate, "train": train}[sys.argv[1]]()
