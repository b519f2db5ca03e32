"""`python -m benchmarks.loops.roles rank`, or `... DIRECTORY LOOP MODEL OPTIMIZER TRAINERS INDEX`.

Each runs until it is killed. The first trainer writes down when each of its forward passes begins, and
its processor time until then.
"""

import itertools
import sys
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

import headrace
from benchmarks.harness.gloo import choose_congestion_control, wrap_in_ddp
from benchmarks.harness.layered import keep_freed_memory
from benchmarks.harness.workload import Gloo

CELLS, BATCH, CLIP_NORM = 32, 8, 0.01


class Fno(nn.Module):
    """A Fourier neural operator: 9.5 M real numbers, nearly all in four complex tensors."""

    def __init__(self, width: int = 64, modes: int = 12) -> None:
        super().__init__()
        self.lift, self.project = nn.Conv2d(1, width, 1), nn.Conv2d(width, 1, 1)
        self.local = nn.ModuleList(nn.Conv2d(width, width, 1) for _ in range(4))
        self.spectral = nn.ParameterList(
            torch.randn(2 * modes, modes, width, width, dtype=torch.complex64) / width**2 for _ in self.local
        )

    def forward(self, field: Tensor) -> Tensor:
        x = self.lift(field[:, None])
        for local, weights in zip(self.local, self.spectral, strict=True):
            low = torch.fft.rfft2(x)[..., : weights.shape[0], : weights.shape[1]]
            mixed = torch.einsum("bixy,xyio->boxy", low, weights)
            x = nn.functional.gelu(local(x) + torch.fft.irfft2(mixed, (CELLS, CELLS)))
        return self.project(x)[:, 0]


def transformer(width: int = 256, layers: int = 8) -> nn.Module:
    """An encoder over the field's rows: by default, 6.3 M parameters in 100 tensors."""
    layer = partial(nn.TransformerEncoderLayer, width, 8, 4 * width, 0, batch_first=True, norm_first=True)
    return nn.Sequential(nn.Linear(CELLS, width), *(layer() for _ in range(layers)), nn.Linear(width, CELLS))


class Residual(nn.Sequential):
    def __init__(self, width: int) -> None:
        super().__init__(nn.Conv1d(width, width, 3, padding=1, bias=False), nn.BatchNorm1d(width), nn.ReLU())

    def forward(self, x: Tensor) -> Tensor:
        return x + super().forward(x)


def resnet() -> nn.Module:
    """0.5 M parameters in 332 tensors of uneven sizes, and 324 statistics. The field's rows are channels."""
    layers: list[nn.Module] = []
    for before, width in itertools.pairwise((CELLS, 16, 32, 64)):
        layers += [nn.Conv1d(before, width, 1), *(Residual(width) for _ in range(36))]
    return nn.Sequential(*layers, nn.Conv1d(64, CELLS, 1))


MODELS = {
    "fno": Fno,
    "transformer": transformer,
    "deep": partial(transformer, 32, 50),  # 0.6 M parameters in 604 tensors
    "resnet": resnet,
}
OPTIMIZERS = {
    "sgd": partial(torch.optim.SGD, momentum=0.9),
    "adamw": torch.optim.AdamW,
    "fused": partial(torch.optim.AdamW, fused=True),  # PyTorch has none for complex weights
    "clipped": torch.optim.AdamW,
}


class Training:
    def __init__(self, directory: Path, model: str, optimizer: str, trainers: int, index: int) -> None:
        torch.set_num_threads(1)
        torch.manual_seed(0)
        keep_freed_memory()
        self.model = MODELS[model]()
        self.optimizer = OPTIMIZERS[optimizer](self.model.parameters(), lr=1e-4)
        self.clip_norm = CLIP_NORM if optimizer == "clipped" else None
        self._directory, self._trainers, self._index = directory, trainers, index

    def loss(self, model: nn.Module, field: Tensor) -> Tensor:
        if not self._index:
            with open(self._directory / "passes", "a") as passes:
                passes.write(f"{time.monotonic()} {time.process_time()}\n")
        return nn.functional.mse_loss(model(field), field.roll(1, -1))

    def loader(self) -> Any:
        return headrace.Loader(BATCH, lambda batch: batch["field"], exact=True)

    def plain(self) -> None:
        trainer = headrace.Trainer(self.model, self.optimizer, clip_norm=self.clip_norm)
        for batch in trainer.batches(BATCH, exact=True):
            (loss := self.loss(self.model, batch["field"])).backward()
            trainer.step(loss)

    def accelerate(self) -> None:
        accelerator = headrace.Accelerator(trainer_options={"clip_norm": self.clip_norm})
        model, optimizer, loader = accelerator.prepare(self.model, self.optimizer, self.loader())
        for field in loader:
            accelerator.backward(self.loss(model, field))
            optimizer.step()
            optimizer.zero_grad()

    def lightning(self) -> None:
        import lightning

        class Module(lightning.LightningModule):
            def training_step(_, field: Tensor) -> Tensor:
                return self.loss(self.model, field)

            def configure_optimizers(_) -> Any:
                return self.optimizer

        module = Module()
        module.model = self.model
        lightning.Trainer(
            strategy=headrace.LightningStrategy(),
            max_epochs=-1,
            gradient_clip_val=self.clip_norm,
            logger=False,
            enable_checkpointing=False,
        ).fit(module, self.loader())

    def ddp(self) -> None:
        model = wrap_in_ddp(self.model, Gloo(), f"file://{self._directory}/gloo", self._index, self._trainers)
        for step in self._steps(model):
            if step < 2:
                choose_congestion_control(Gloo().congestion_control)

    def apart(self) -> None:
        """Each trainer by itself, with nothing shared."""
        for _ in self._steps(self.model):
            pass

    def _steps(self, model: nn.Module) -> Iterator[int]:
        """Of a plain loop, with one batch that never changes."""
        field = torch.rand(BATCH, CELLS, CELLS)
        for step in itertools.count():
            self.loss(model, field).backward()
            if self.clip_norm:
                nn.utils.clip_grad_norm_(model.parameters(), self.clip_norm)
            self.optimizer.step()
            self.optimizer.zero_grad()
            yield step


def simulate() -> None:
    draw = np.random.default_rng(0)
    with headrace.Producer() as out:
        for step in itertools.count():
            out.put(step, field=draw.random((128, CELLS, CELLS), np.float32))
            time.sleep(0.25)


if __name__ == "__main__":
    if sys.argv[1] == "rank":
        simulate()
    else:
        directory, loop, model, optimizer, trainers, index = sys.argv[1:]
        getattr(Training(Path(directory), model, optimizer, int(trainers), int(index)), loop)()
