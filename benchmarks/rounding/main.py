"""Held-out loss on each wire over float32's, at equal versions: for the example, an FNO and a transformer.

One process plays eight trainers in two rows, with the real writer and sums, so each gradient, a row's sum and
the mean are rounded as in a run. The wires of one seed see the same batches. journal/int8.md has the figures.
"""

import argparse
import itertools
import multiprocessing
import os
from statistics import geometric_mean
from typing import Any

import numpy as np
import torch

from benchmarks.rounding import tasks
from headrace.core.layout import ModelSpec
from headrace.core.native import sums
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.gradients.writer import HostWriter

ROW, WARM_UP = 4, 30
MODELS = ("example", "fno", "transformer")


def held_out_loss(model: str, seed: int, wire: str, versions: int) -> float:
    torch.set_num_threads(1)
    task = tasks.make(model, seed)
    optimizer = torch.optim.Adam(task.model.parameters(), task.rate)
    schedule = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda done: min((done + 1) / WARM_UP, max(0.01, 1 - done / versions))
    )
    gradients = Gradients(list(task.model.parameters()), set(), wire)
    spec = ModelSpec(gradients.elements, "float32", 0, gradients.pairs, blocks=gradients.blocks)
    row_sum, mean, *slots = np.empty((2 + 2 * ROW, spec.elements), np.float32)
    for _ in range(versions):
        for slot in slots:
            optimizer.zero_grad()
            torch.autograd.backward(task.next_loss())
            list(HostWriter(gradients).finish(slot, 1))
            gradients.write_flags(slot, 1)
        sums.add(slots[ROW:], row_sum, spec, 0)
        gradients.install(sums.add([*slots[:ROW], row_sum], mean, spec, 0, len(slots)), None)
        optimizer.step()
        schedule.step()
    print(f"{model}, seed {seed}, {wire}: {(loss := task.held_out_loss()):.6g}", flush=True)
    return loss


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks rounding", description=__doc__)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=MODELS)
    parser.add_argument("--wires", nargs="+", choices=("bfloat16", "int8"), default=["int8"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--versions", type=int, default=1000)
    options = parser.parse_args(argv)
    jobs = list(itertools.product(options.models, options.seeds, ["float32", *options.wires]))
    with multiprocessing.get_context("spawn").Pool(min(len(jobs), len(os.sched_getaffinity(0)))) as pool:
        results = pool.starmap(held_out_loss, [(*job, options.versions) for job in jobs], chunksize=1)
    losses = dict(zip(jobs, results, strict=True))
    figures: dict[str, Any] = {}
    for model, wire in itertools.product(options.models, options.wires):
        ratios = [losses[model, seed, wire] / losses[model, seed, "float32"] for seed in options.seeds]
        figures[f"{wire}_ratio_{model}"] = round(geometric_mean(ratios), 4)
        figures[f"{wire}_by_seed_{model}"] = [round(ratio, 4) for ratio in ratios]
    return figures
