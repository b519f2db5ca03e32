"""The simulation (`simulate`) and the training script (`train`) of the scripts in this folder.

Each writes what it sends and gets back to NOTES/NAME.PID.jsonl. A gradient is eight random numbers, repeated over
the whole model, and the optimizer is SGD at a rate of 1, so the weights show what went into each version.
Orders come through files in NOTES: `end` ends the simulation, `quiet` rests it, and `NAME.leave` closes a trainer.
"""

import json
import os
import random
import sys
import time
import zlib
from pathlib import Path

NOTES, NAME = Path(os.environ["NOTES"]), os.environ["HEADRACE_NAME"]
FILE = (NOTES / f"{NAME}.{os.getpid()}.jsonl").open("a", buffering=1)


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def note(what, **fields):
    FILE.write(
        json.dumps({"what": what, "name": NAME, "pid": os.getpid(), "at": time.time(), **fields}) + "\n"
    )


def nap(what, once=False):
    if (order := NOTES / f"{NAME}.{what}").exists():
        seconds = float(order.read_text() or 0)
        if once and seconds:
            order.unlink()
        time.sleep(seconds)


def simulate():
    import numpy as np

    import headrace

    rank, count, waiting = setting("RANK_NUMBER", 0), setting("PUT", 32), []
    with headrace.Producer(rank=rank) as out:
        step = 0
        while not (NOTES / "end").exists():
            if not (NOTES / "quiet").exists():
                x = np.zeros((count, setting("COLUMNS", 4)), "i8")
                x[:, 0], x[:, 1], x[:, 2], x[:, 3:] = rank, step, np.arange(count), os.getpid()
                began = time.monotonic()
                receipt = out.put(step, x=x)
                took = time.monotonic() - began
                dropped = {why: receipt.indices(why).tolist() for why in receipt.dropped}
                note("put", lot=[rank, receipt.incarnation, step], n=count, dropped=dropped, took=took)
                waiting.append(receipt)
                step += 1
            if staged := [each for each in waiting if each.staged]:
                note("staged", lots=[[rank, each.incarnation, each.step] for each in staged])
                waiting = [each for each in waiting if each not in staged]
            time.sleep(setting("STEP_S", 0.2))
    note("closed")


def train():
    import torch

    import headrace

    def moved(version, how):
        w = model.w.detach()
        uneven = (w - w[0]).abs().max().item()
        bits = zlib.crc32(w.numpy())
        note("version", version=version, how=how, bits=bits, w=w[0].tolist(), uneven=uneven,
             committed=trainer.committed, main=trainer.is_main)  # fmt: skip
        nap("hook")

    def rows(batch):
        if "big" in batch.kinds:
            return []
        (samples,) = batch.kinds.values()
        ids = [samples.rank, samples.incarnation, samples.step, samples.index, samples.fresh]
        x = batch["x"].numpy()
        if (
            not ((x[:, 0] == ids[0]) & (x[:, 1] == ids[2]) & (x[:, 2] == ids[3])).all()
            or (x[:, 3:].T != x[:, 3]).any()
        ):
            note("corrupt", x=x[:, :4].tolist())
        return list(zip(*(each.tolist() for each in ids)))

    def evaluate(batch):
        note("scored", version=trainer.version, samples=rows(batch))
        return torch.tensor(1.0)

    model = torch.nn.Module()
    model.w = torch.nn.Parameter(torch.zeros(setting("ROWS", 4), 8))
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    extra = {"evaluate": evaluate} if setting("EVALUATES", 0) else {}
    trainer = headrace.Trainer(
        model, optimizer, on_version=moved, step_ahead=bool(setting("AHEAD", 0)), **extra
    )
    note("start", id=trainer.id)
    try:
        for number, batch in enumerate(trainer.batches(setting("BATCH", 16)), 1):
            g = [random.randint(-64, 64) / 64 for _ in range(8)]
            note("gradient", id=trainer.id, number=number, base=trainer.version, g=g, samples=rows(batch))
            loss = (model.w * torch.tensor(g)).sum()
            time.sleep(setting("COMPUTE_S", 0.05) * random.uniform(0.8, 1.2))
            nap("compute")
            nap("once", True)
            loss.backward()
            outcome = trainer.step(1.0)
            note("step", id=trainer.id, number=outcome.number, status=outcome.status, version=outcome.version,
                 holds=trainer.version)  # fmt: skip
            if (order := NOTES / f"{NAME}.leave").exists():
                order.unlink()
                break
        else:
            note("ended", version=trainer.version)
        note("closing", version=trainer.version)
        trainer.close()
        note("closed", version=trainer.version, committed=trainer.committed)
    except headrace.HeadraceError as error:
        note("error", text=str(error))
        sys.exit(1)


if __name__ == "__main__":
    {"simulate": simulate, "train": train}[sys.argv[1]]()
