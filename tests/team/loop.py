"""A teammate's script. It notes which samples each gradient is of, for plain PyTorch to repeat."""

import json
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Shard, distribute_module, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn.parallel import DistributedDataParallel

import headrace
from headrace.transport.machine import MEETING_VARIABLE
from tests.team.mixes import POINTS, WIDTH, Mix, loss_of, samples_of


class Script:
    def __init__(self, folder, mix, layout):
        self.folder, self.mix, self.kind, size = folder, mix, layout[:-1], int(layout[-1])
        mesh = headrace.team_mesh(model={"tp": size, "domain": size, "both": 2}.get(self.kind, 1))
        self.mesh = mesh
        if self.kind == "alone":
            self.mesh = None
            del os.environ[MEETING_VARIABLE]
        self.is_last = dist.get_rank() == size - 1
        model = mix.model(dist.get_rank() if self.kind in ("ddp", "tp", "plain") else 0)
        for block in model.blocks if self.kind in ("tp", "both") else ():
            parallelize_module(block, mesh["model"], {"up": ColwiseParallel(), "down": RowwiseParallel()})
        for module in (*model.blocks, model) if self.kind in ("fsdp", "both") else ():
            fully_shard(module, mesh=mesh["data"])
        for module in (*model.blocks, model) if self.kind == "hybrid" else ():
            fully_shard(module, mesh=mesh._unflatten(0, (2, 2), ("copies", "shards"))["copies", "shards"])
        for module in (model.blocks, model.head) if self.kind == "domain" else ():
            distribute_module(module, mesh["model"])
        self.model = DistributedDataParallel(model) if self.kind == "ddp" else model
        self.optimizer, self.scheduler = mix.optimizing(model)
        self.weight = model.blocks[1].up.weight
        self.weight.register_post_accumulate_grad_hook(lambda _: self.strike("backward"))
        self.optimizer.register_step_pre_hook(lambda *_: self.strike("update"))

    def join(self, **options):
        self.trainer = headrace.Trainer(
            self.model,
            self.optimizer,
            self.scheduler,
            mesh=self.mesh,
            clip_norm=self.mix.clip_norm,
            ema_decay=self.mix.ema_decay,
            averaged_buffers={"level": "mean"},
            evaluate=self.loss,
            **options,
        )
        return self.trainer

    def loss(self, batch, counts=True):
        return loss_of(self.model, batch["x"].to(self.mix.dtype), self._divide, counts)

    def batches(self):
        """Their sizes vary, and a limit in bytes makes the trainers' parts unequal."""
        for size in self.mix.sizes * 1000:
            limit = int((size - 0.3) * (POINTS * WIDTH * 8 + 32))
            for count, batch in enumerate(self.trainer.batches(size, limit)):
                self.note_batch(batch)
                assert len(batch) == 1 or batch["x"].nbytes + batch["ragged"].values.nbytes <= limit
                yield batch
                if count == 2:
                    break
            else:
                return

    def step(self, batch):
        if self.is_due("flip"):
            getattr(self.weight, "_local_tensor", self.weight).detach().view(torch.int32)[0, 0] ^= 1
        for number in range(self.mix.passes):
            # The plain twin makes one pass.
            loss = self.loss(batch, counts=number == self.mix.passes - 1)
            self.trainer.backward(loss / self.mix.passes)
        self.note_outcome(self.trainer.step(loss, metrics={"mean": batch["x"].mean()}))

    def note_batch(self, batch):
        note_batch(self.folder, self.trainer, batch)

    def note_outcome(self, outcome):
        note(self.folder, applied=outcome.version, version=self.trainer.version, metrics=self.trainer.metrics)

    def is_due(self, fault):
        with suppress(FileNotFoundError):
            (self.folder / f"{fault}.{os.environ['HEADRACE_NAME']}.{dist.get_rank()}").unlink()
            return True
        return False

    def strike(self, where):
        for name in ("KILL", "STOP", "TERM", "INT"):
            if self.is_due(f"{name}-in-{where}"):
                os.kill(os.getpid(), signal.Signals[f"SIG{name}"])

    def _divide(self, x):
        if self.kind != "domain":
            return x
        return distribute_tensor(x, self.mesh["model"], [Shard(1)], src_data_rank=None)


def note(folder, **row):
    with open(folder / f"{os.getpid()}.jsonl", "a") as file:
        print(json.dumps({"name": os.environ["HEADRACE_NAME"], "number": dist.get_rank(), **row}), file=file)


def note_batch(folder, trainer, batch):
    samples = batch.kinds["default"]
    keys = [*zip(samples.step.tolist(), samples.index.tolist(), strict=True)]
    assert (batch["x"].numpy() == samples_of(keys)).all()
    assert batch["ragged"].values.tolist() == [
        [step, index] for step, index in keys for _ in range(index % 3)
    ]
    note(folder, id=trainer.id, base=trainer.version, keys=keys, pid=os.getpid())


def train(script):
    script.join()
    for batch in script.batches():
        script.step(batch)


if __name__ == "__main__":
    train(Script(Path(sys.argv[1]), Mix(), sys.argv[2]))
