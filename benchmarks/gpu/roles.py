"""The ranks and the trainer of `python -m benchmarks gpu`."""

import itertools
import json
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np

import headrace

SIDE, TILES_A_STEP, STEP_S = 128, 512, 0.1
WARM_UP_STEPS, WARM_UP_S = 8, 2.0


def simulate() -> None:
    tiles = np.random.default_rng().standard_normal((TILES_A_STEP, 1, SIDE, SIDE), np.float32)
    with headrace.Producer() as out:
        out.reserve(4 * tiles.nbytes)
        for step in itertools.count():
            out.put(step, x=tiles)
            time.sleep(STEP_S)


def train(size: str, fetching: str, batch_size: str, seconds: str, result: str) -> None:
    import torch  # ranks do without it
    from torch import nn

    class Tokens(nn.Module):
        def forward(self, patches: torch.Tensor) -> torch.Tensor:
            return patches.flatten(2).transpose(1, 2)

    if not torch.cuda.is_available():
        sys.exit("This benchmark needs a CUDA GPU.")
    if size == "small":
        widths = itertools.pairwise([1, 64, 64, 64])
        layers = [layer for pair in widths for layer in (nn.Conv2d(*pair, 3, padding=1), nn.GELU())]
        model = nn.Sequential(*layers, nn.Conv2d(64, 1, 1))
    else:
        layers = [nn.TransformerEncoderLayer(1024, 16, 4096, 0.0, batch_first=True) for _ in range(8)]
        model = nn.Sequential(nn.Conv2d(1, 1024, 8, 8), Tokens(), *layers, nn.Linear(1024, 64))
    optimizer = torch.optim.AdamW(model.cuda().parameters(), 1e-4, fused=True)
    marks: list[tuple[str, torch.cuda.Event]] = []

    def end_of(phase: str) -> None:
        marks.append((phase, torch.cuda.Event(enable_timing=True)))
        marks[-1][1].record()

    optimizer.register_step_pre_hook(lambda *_: end_of("exchange"))
    optimizer.register_step_post_hook(lambda *_: end_of("optimizer"))
    trainer = headrace.Trainer(model, optimizer, fetch_to_device=fetching == "ahead")
    began, sizes = None, []
    for number, batch in enumerate(trainer.batches(int(batch_size))):
        x = batch["x"].cuda()
        end_of("batch")
        with torch.autocast("cuda", torch.bfloat16):
            loss = nn.functional.mse_loss(model(x).reshape(x.shape), x)
        loss.backward()
        end_of("passes")
        sizes.append(len(batch) * trainer.step(loss).applied)
        end_of("exchange")
        began = began or time.monotonic()
        if number < WARM_UP_STEPS or time.monotonic() < began + WARM_UP_S:
            del marks[:-1], sizes[:]
            warm_at = time.monotonic()
        elif time.monotonic() > warm_at + float(seconds):
            break

    torch.cuda.synchronize()
    spent_ms: Counter[str] = Counter()
    for (_, start), (phase, stop) in itertools.pairwise(marks):
        spent_ms[phase] += start.elapsed_time(stop)
    total_ms = spent_ms.total()
    figures = {
        "gpu": torch.cuda.get_device_name(),
        "parameters": sum(parameter.numel() for parameter in model.parameters()),
        "step_ms": round(total_ms / len(sizes), 1),
        "passes_ms": round(spent_ms["passes"] / len(sizes), 1),
        "samples_s": round(1000 * sum(sizes) / total_ms),
        "waits_for_batch": round(spent_ms["batch"] / total_ms, 3),
        "waits_for_exchange": round(spent_ms["exchange"] / total_ms, 3),
    }
    draft = Path(f"{result}.new")
    draft.write_text(json.dumps(figures))
    draft.replace(result)


if __name__ == "__main__":
    {"simulate": simulate, "train": train}[sys.argv[1]](*sys.argv[2:])
