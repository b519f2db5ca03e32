"""Scores exported weights on a run of fbpic with a laser that no rank had."""

import argparse
import json
from pathlib import Path

import numpy as np
import torch
from laws import HALO, Laws
from matplotlib.figure import Figure
from wakefield import SCALES, Wakefield

HELD_OUT_A0, HELD_OUT_SEED = 1.4, 999
STEPS, FIRST_SCORED = 200, 100  # by then there is a wake


class Examiner:
    """A diagnostic that asks the model about every step."""

    def __init__(self, wake, model):
        self.wake, self.model, self.before = wake, model, None
        self.charges, self.kicks, self.electric_kicks = [], [], []

    @torch.no_grad()
    def write(self, iteration):
        if iteration < FIRST_SCORED:
            return
        whole = {
            name: torch.from_numpy(np.pad(array, [(0, 0), (HALO, HALO)], mode="edge"))[None]
            for name, array in self.wake.fields(ghosts=HALO).items()
        }
        self.charges.append(self.model.charge(whole, SCALES["fields"]))
        now = {name: torch.tensor(array) for name, array in self.wake.electrons().items()}
        before, self.before = self.before, now
        if before is not None and torch.equal(before["id"], now["id"]):
            self.kicks.append(self.model.kick(before, now, SCALES["electrons"]))
            electric = torch.stack([before["Ex"], before["Ey"], before["Ez"]], dim=1)
            self.electric_kicks.append((-electric * SCALES["electrons"]["Ex"], self.kicks[-1][1]))


def unexplained(pairs):
    """The share of the variance that the predictions miss."""
    predicted, true = (torch.cat(column) for column in zip(*pairs, strict=True))
    return ((predicted - true).square().mean() / true.var()).item()


def draw(path, predicted, true):
    figure = Figure(figsize=(8, 2.4), layout="constrained")
    panels = {"charge density": true, "inferred from the electric field": predicted}
    for axes, (title, values) in zip(figure.subplots(2), panels.items(), strict=True):
        mirrored = torch.cat([values[0].T.flip(0), values[0].T])
        axes.imshow(mirrored, cmap="RdBu_r", vmin=-1.5, vmax=1.5, aspect="auto")
        axes.set(title=title, xticks=[], yticks=[])
    figure.savefig(path, dpi=90)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("weights", type=Path, help="from `headrace export`; the results are written beside it")
options = parser.parse_args()
model = Laws().eval()
model.load_state_dict(torch.load(options.weights))

wake = Wakefield(HELD_OUT_A0, HELD_OUT_SEED)
wake.sim.diags.append(examiner := Examiner(wake, model))
wake.sim.step(STEPS, show_progress=False)

score = {
    "charge": unexplained(examiner.charges),
    "kick": unexplained(examiner.kicks),
    "electric_kick": unexplained(examiner.electric_kicks),
}
options.weights.with_name("score.json").write_text(json.dumps(score))
draw(picture := options.weights.with_name("prediction.png"), *examiner.charges[-1])
print(f"With the held-out laser, the model misses {score['charge']:.1%} of the charge's variance,")
print(f"and {score['kick']:.2%} of the kicks'. The electric force alone misses {score['electric_kick']:.1%}.")
print(f"See {picture}.")
