"""How a test and its ranks and trainers talk, apart from the system: files in one directory."""

import json
import os
import socket
from pathlib import Path
from types import SimpleNamespace


def fresh_of(batch):
    kinds = batch.kinds.values()
    return [s for samples in kinds for s, new in zip(samples.ids, samples.fresh, strict=True) if new]


class Notes:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.directory.mkdir(exist_ok=True)

    def write(self, what, **fields):
        with (self.directory / f"{what}.{socket.gethostname()}.{os.getpid()}.jsonl").open("a") as file:
            file.write(json.dumps(fields) + "\n")

    def write_step(self, name, trainer, outcome, batch, wrong, **more):
        """A batch was trained on. `wrong` lists whatever in it was not what had been put."""
        which = {"name": name, "id": trainer.id, "number": outcome.number, "version": outcome.version}
        self.write("step", **which, size=len(batch), fresh=fresh_of(batch), wrong=wrong, **more)

    def write_evaluation(self, version, batch, loss, wrong, training):
        """A held-out batch was scored. `training` is the mode that the model was in."""
        ids = [sample for samples in batch.kinds.values() for sample in samples.ids]
        learning = training or loss.requires_grad
        self.write("evaluation", version=version, loss=float(loss), ids=ids, wrong=wrong, learning=learning)

    def read(self, what):
        """In order within each process. A line that is still being written is left out."""
        texts = [path.read_text() for path in sorted(self.directory.glob(f"{what}.*.jsonl"))]
        return [SimpleNamespace(**json.loads(line)) for text in texts for line in text.split("\n")[:-1]]

    def flag(self, name):
        (self.directory / name).touch()

    def lower(self, name):
        (self.directory / name).unlink()

    def raised(self, name):
        return (self.directory / name).exists()
