"""Scores exported weights on a run of hw2d that no rank made, against persistence: "nothing will change"."""

import argparse
import importlib
import json
from pathlib import Path

import numpy as np
import torch
from matplotlib.figure import Figure
from plasma import LEAD, turbulence

HELD_OUT_SEED = (0, 2**31)  # a rank's is (the ensemble's seed, its rank)
PAIRS = 50


def draw(path, now, change, predicted):
    panels = {"density now": now, "true change": change, "predicted": predicted, "error": predicted - change}
    figure = Figure(figsize=(8, 2.1), layout="constrained")
    for axes, (title, values) in zip(figure.subplots(1, 4), panels.items(), strict=True):
        limit = 3 * (now if values is now else change).std()
        axes.imshow(values, cmap="RdBu_r", vmin=-limit, vmax=limit, origin="lower")
        axes.set(title=title, xticks=[], yticks=[])
    figure.savefig(path, dpi=90)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("weights", type=Path, help="from `headrace export`; the results are written beside it")
parser.add_argument("--model", default="cnn")
options = parser.parse_args()
design = importlib.import_module(options.model)
model = design.build().eval()
model.load_state_dict(torch.load(options.weights))

states = np.stack([state for _, state in turbulence(HELD_OUT_SEED, PAIRS * LEAD, LEAD)])
states = torch.from_numpy(states).permute(0, 3, 1, 2)
now, change = states[:-1], states.diff(dim=0)[:, :2]
with torch.no_grad():
    predicted = model(torch.nn.functional.pad(now, [design.HALO] * 4, mode="circular"))

error, persistence = (predicted - change).square().mean().item(), change.square().mean().item()
options.weights.with_name("score.json").write_text(json.dumps({"error": error, "persistence": persistence}))
draw(picture := options.weights.with_name("prediction.png"), now[-1, 0], change[-1, 0], predicted[-1, 0])
print(f"Mean squared error on the held-out seed: {error:.4f}, against {persistence:.4f} for persistence.")
print(f"That is {persistence / error:.1f} times better. See {picture}.")
