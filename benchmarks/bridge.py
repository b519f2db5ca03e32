"""Bridge: how long SST blocks a writer while its bridge is paused, under each of the writer's settings.

A plain ADIOS2 writer puts one mesh a step, and a bridge takes it into a run with one trainer. After some
healthy steps the bridge is paused for 2 s several times, each at another moment just after a step begins,
since only a pause in mid-transfer shows the worst. Everything stays on loopback.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

import headrace

LOOPBACK = {"NetworkInterface": "lo", "DataTransport": "WAN"}
SETTINGS = {
    "block": {"QueueLimit": "2", "QueueFullPolicy": "Block"},
    "discard": {"QueueLimit": "2", "QueueFullPolicy": "Discard"},
    "unlimited": {},
}
COLUMNS = 1024
HEALTHY_STEPS, PAUSE_S, RECOVER_STEPS = 8, 2.0, 4
PAUSE_AFTER_MS = (0, 5, 10, 20, 40, 80)  # from the end of the writer's step


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(prog="python -m benchmarks bridge", description=__doc__)
    parser.add_argument("--step-mb", type=int, default=64)
    parser.add_argument("--step-s", type=float, default=0.4)
    parser.add_argument("--settings", nargs="+", choices=SETTINGS, default=list(SETTINGS))
    parser.add_argument("--preload", default="OFF", help="The bridge's SpeculativePreloadMode")
    options = parser.parse_args(argv)
    results = {}
    for name in options.settings:
        with tempfile.TemporaryDirectory() as directory:
            results[name] = measure(Path(directory), SETTINGS[name], options)
    return results


def measure(directory: Path, parameters: dict[str, str], options: argparse.Namespace) -> dict[str, Any]:
    stream, file = directory / "stream", directory / "bridge.toml"
    reader = LOOPBACK | {"SpeculativePreloadMode": options.preload}
    lines = ["[kinds.mesh]", "tile = [128, 128]", "[sst]", *(f'{k} = "{v}"' for k, v in reader.items())]
    file.write_text("\n".join(lines))
    role = [sys.executable, "-m", "benchmarks.bridge"]
    writing = [*role, str(stream), json.dumps(LOOPBACK | parameters), str(options.step_mb)]
    bridging = [sys.executable, "-m", "headrace", "bridge", str(stream), str(file)]
    with (
        headrace.LocalRun(directory / "run", simulation=bridging, training=role) as run,
        subprocess.Popen(writing, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as writer,
    ):

        def step(pause_after_ms: int | None = None) -> float:
            print(file=writer.stdin, flush=True)
            blocked_ms = float(writer.stdout.readline())
            if pause_after_ms is not None:
                time.sleep(pause_after_ms / 1e3)
                os.kill(pid := run.pid("rank-0"), signal.SIGSTOP)
                threading.Timer(PAUSE_S, os.kill, (pid, signal.SIGCONT)).start()
            time.sleep(options.step_s)
            return blocked_ms

        try:
            healthy = [step() for _ in range(2 * HEALTHY_STEPS)][HEALTHY_STEPS:]
            around_pause = int(PAUSE_S / options.step_s) + RECOVER_STEPS
            paused = [max(step(ms), *(step() for _ in range(around_pause))) for ms in PAUSE_AFTER_MS]
            writer.stdin.close()
            run.wait(120)
        finally:
            writer.kill()
    ledger = headrace.Ledger.open(directory / "run")
    return {
        "writer_healthy_median_ms": round(statistics.median(healthy)),
        "writer_longest_in_each_pause_ms": [round(ms) for ms in paused],
        "bridge_longest_put_ms": round(ledger.max_block_ms()),  # a pause that falls inside the put counts
        "steps_in": len(ledger.lots()),
        "steps_skipped": sum(skip.steps for skip in ledger.skipped_steps()),
    }


def write(stream: str, parameters: str, step_mb: str) -> None:
    import adios2

    mesh = np.ones(((int(step_mb) << 20) // (4 * COLUMNS), COLUMNS), np.float32)
    library = adios2.Adios()
    io = library.declare_io("output")
    io.set_engine("SST")
    io.set_parameters(json.loads(parameters))
    with adios2.Stream(io, stream, "w") as out:
        for _ in sys.stdin:
            began = time.monotonic()
            out.begin_step()
            out.write("mesh", mesh, list(mesh.shape), [0, 0], list(mesh.shape))
            out.end_step()
            print((time.monotonic() - began) * 1e3, flush=True)


def train() -> None:
    import torch

    model = torch.nn.Linear(1, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.1))
    for _ in trainer.batches(256):
        loss = model(torch.ones(1)).square().mean()
        loss.backward()
        trainer.step(loss)


if __name__ == "__main__":
    write(*sys.argv[1:]) if sys.argv[1:] else train()
