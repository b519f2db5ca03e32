"""Scores exported weights on a simulation that was never trained on, by one step and by long rollouts."""

import argparse
import json
from pathlib import Path

import numpy as np
import torch
from plasma import AHEAD, K0, MODES, Plasma
from surrogate import K2, KEPT, KY, advance, network

UNSEEN_SEED = 10**6
STEPS, STARTS = 6400, 16  # of that simulation; and the rollouts that begin in it
ROLLOUT = 200  # of the model's steps, which is 100 units of time
SHOWN = 10  # the picture's step: soon after it, chaos parts any two solutions


def reference(steps=STEPS):
    plasma = Plasma(UNSEEN_SEED)
    plasma.saturate()
    return torch.from_numpy(np.array([plasma.step() or plasma.slab() for _ in range(steps)]))


def spectrum(states):
    """The mean power of density and of vorticity in each shell of wave numbers: 2 x MODES."""
    power = torch.fft.rfft2(states, norm="forward").abs().square().mean(0) * torch.where(KY > 0, 2, 1)
    shells = (K2.sqrt() / K0).round().long()[KEPT] - 1
    return torch.zeros(2, MODES).index_add(1, shells, power[:, KEPT])


@torch.no_grad()
def score(model, truth, rollout=ROLLOUT):
    """`spectrum_error` is the mean |ln(power / true power)| of the shells, past a rollout's first quarter."""
    now, later = truth[:-AHEAD:STARTS], truth[AHEAD::STARTS]
    errors = torch.cat(
        [
            (advance(model, a) - b).square().mean((1, 2, 3))
            for a, b in zip(now.split(8), later.split(8), strict=True)
        ]
    )
    states, spectra, shown = truth[:: len(truth) // STARTS][:STARTS], [], None
    for step in range(1, rollout + 1):
        states = advance(model, states)
        spectra.append(spectrum(states))
        shown = states[0, 0] if step <= SHOWN else shown
    power = torch.stack(spectra[rollout // 4 :]).mean(0)
    return {
        "error": errors.mean().item(),
        "persistence": (later - now).square().mean().item(),
        "spectrum_error": (power / spectrum(truth)).log().abs().mean().nan_to_num(np.inf, np.inf).item(),
        "power": power.numpy(),
        "shown": shown.numpy(),
    }


def draw(scores, truth, path):
    """`scores` has a model's for each title."""
    from matplotlib.figure import Figure

    figure = Figure(figsize=(2.6 * len(scores) + 6.4, 3.1), layout="constrained")
    *panels, spectra = figure.subplots(1, len(scores) + 2, width_ratios=[1] * (len(scores) + 1) + [1.3])
    true = {"shown": truth[SHOWN * AHEAD, 0].numpy(), "power": spectrum(truth).numpy()}
    limit, k = np.abs(true["shown"]).max(), K0 * np.arange(1, MODES + 1)
    for panel, (title, each) in zip(panels, {"The solver": true, **scores}.items(), strict=True):
        panel.imshow(
            each["shown"].T, cmap="RdBu_r", vmin=-limit, vmax=limit, origin="lower", interpolation="bicubic"
        )
        below = "density, 5 units of time on" if each is true else f"one-step error {each['error']:.4f}"
        panel.set(title=title, xticks=[], yticks=[], xlabel=below)
        spectra.loglog(
            k, each["power"][0], "k:" if each is true else "-", label=title, zorder=2 + (each is true)
        )
    spectra.set(title="Density's spectrum in a long rollout", xlabel="wave number")
    spectra.set_xticks([0.2, 0.5, 1, 2, 4], ["0.2", "0.5", "1", "2", "4"])
    spectra.set_xticks([], minor=True)
    spectra.legend(fontsize="small", frameon=False)
    figure.savefig(path, dpi=90)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("weights", type=Path)
    weights = parser.parse_args().weights
    model, truth = network(), reference()
    model.load_state_dict(torch.load(weights))
    result = score(model, truth)
    draw({"The FNO": result}, truth, weights.with_name("prediction.png"))
    figures = {key: value for key, value in result.items() if isinstance(value, float)}
    weights.with_name("score.json").write_text(json.dumps(figures))
    print(figures)
