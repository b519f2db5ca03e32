"""The time of a step for an FNO, transformers and a ResNet, through a plain loop, Lightning and Accelerate.

The products are real, on one thread a trainer. Each ratio is to a plain loop under DDP with the same model
and optimizer, so a framework's own work counts against Headrace. Only `step` checks the means.
`deep` and `resnet` have hundreds of small tensors. For those, compare processor times with `apart`.
"""

import argparse
import itertools
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

import headrace
from benchmarks.harness.drive import add_directory_options, new_directory
from benchmarks.harness.tracing import start_trace
from benchmarks.loops.roles import MODELS, OPTIMIZERS
from benchmarks.rounds.site import number_trainers
from benchmarks.sst.launch import die_with_parent
from benchmarks.step.runs import ENVIRONMENT, PATIENCE_S, SETTINGS

PEERS = ("apart", "ddp")
LOOPS = (*PEERS, "plain", "lightning", "accelerate")
ROLES = [sys.executable, "-m", "benchmarks.loops.roles"]
WARM_UP_STEPS = 8


@contextmanager
def under_headrace(directory: Path, command: list[str], trainers: int) -> Iterator[None]:
    local = headrace.LocalRun(
        directory / "run",
        simulation=[*ROLES, "rank"],
        ranks=1,
        training=command,
        trainers=trainers,
        stagers=trainers,
        keepers=3,
        settings=SETTINGS,
        env=ENVIRONMENT,
        wrap=number_trainers,
    )
    with local:
        try:
            yield
        finally:  # a trainer that is asked to end waits for a checkpoint, which nothing here needs
            for name, pid in local.pids().items():
                if name.startswith("trainer-"):
                    local.hold(name)
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)


@contextmanager
def without_headrace(directory: Path, command: list[str], trainers: int) -> Iterator[None]:
    with ExitStack() as stack:
        for index in range(trainers):
            process = subprocess.Popen(
                [*command, str(index)], env=os.environ | ENVIRONMENT, preexec_fn=die_with_parent
            )
            stack.callback(process.wait)
            stack.callback(process.kill)
        yield


def await_passes(directory: Path, more: int) -> NDArray[np.float64]:
    """When each of the next so many began, on the clock and in processor time."""
    passes, give_up_at = directory / "passes", time.monotonic() + PATIENCE_S
    before = len(passes.read_text().splitlines())
    while len(times := passes.read_text().splitlines()[before:]) < more:
        if time.monotonic() > give_up_at:
            raise SystemExit(f"The training in {directory} is not stepping: see its logs.")
        time.sleep(0.1)
    return np.loadtxt(times)


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks loops", description=__doc__)
    for flag, names in ("--models", MODELS), ("--optimizers", OPTIMIZERS), ("--loops", LOOPS):
        parser.add_argument(flag, nargs="+", choices=names, default=list(names))
    parser.add_argument("--trainers", type=int, default=4)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--trace", action="store_true", help="trace each run of Headrace afterwards")
    add_directory_options(parser)
    options = parser.parse_args(argv)
    top, ms, cpu_ms = new_directory("loops", options.under), {}, {}
    for model, optimizer, loop in itertools.product(options.models, options.optimizers, options.loops):
        if (model, optimizer) == ("fno", "fused"):
            continue
        (directory := top / f"{model}_{optimizer}_{loop}").mkdir()
        (directory / "passes").touch()
        command = [*ROLES, str(directory), loop, model, optimizer, str(options.trainers)]
        with (without_headrace if loop in PEERS else under_headrace)(directory, command, options.trainers):
            await_passes(directory, WARM_UP_STEPS)
            gaps_ms, used_ms = 1000 * np.diff(await_passes(directory, options.steps + 1).T)
            if options.trace and loop not in PEERS:
                start_trace(directory / "run", directory / "trace.json").wait()
        ms[directory.name] = round(float(np.median(gaps_ms)), 1)
        cpu_ms[directory.name] = round(float(np.median(used_ms)), 1)
        times = (
            f"median {ms[directory.name]} ms, mean {gaps_ms.mean():.1f}, processor {cpu_ms[directory.name]}"
        )
        print(f"{directory.name}: {times}", flush=True)
        if not options.keep:
            shutil.rmtree(directory)
    if not options.keep:
        top.rmdir()
    peers = {name: ms.get(f"{name.rpartition('_')[0]}_ddp") for name in ms if not name.endswith(PEERS)}
    ratios = {name: round(ms[name] / peer, 3) for name, peer in peers.items() if peer}
    return {"ratios": ratios, "ms": ms, "cpu_ms": cpu_ms}
