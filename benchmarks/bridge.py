"""Bridge: how long SST blocks a writer while its bridge is paused, under each of the writer's settings.

A plain ADIOS2 writer puts one mesh a step, and a bridge takes it into a run with one trainer. After some
healthy steps the bridge is paused for 2 s several times, each at another moment just after a step begins,
since only a pause in mid-transfer shows the worst. Everything stays on loopback.

With --plugin the same writer uses the ADIOS2 plugin instead, and the feeder is paused, and then killed.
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
    parser.add_argument(
        "--plugin", metavar="FILE", help="libheadrace_adios2.so, built against the adios2 wheel"
    )
    parser.add_argument("--reserve-mb", type=int, default=0, help="The plugin's reserve_mb")
    options = parser.parse_args(argv)
    if options.plugin:
        with tempfile.TemporaryDirectory() as directory:
            return {"plugin": measure_plugin(Path(directory) / "run", options)}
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
    guard = [sys.executable, "-m", "headrace", "guard", "--run", str(directory / "run")]
    bridging = [sys.executable, "-m", "headrace", "bridge", str(stream), str(file)]
    with (
        headrace.LocalRun(directory / "run", simulation=bridging, training=role) as run,
        subprocess.Popen(
            [*guard, *writing], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as writer,
    ):
        try:
            times = through_pauses(run, "rank-0", writer, options.step_s)
            writer.stdin.close()
            run.wait(120)
        finally:
            writer.kill()
    ledger = headrace.Ledger.open(directory / "run")
    return times | {
        "bridge_longest_put_ms": round(ledger.max_block_ms()),  # a pause that falls inside the put counts
        "steps_in": len(ledger.lots()),
        "steps_skipped": sum(skip.steps for skip in ledger.skipped_steps()),
    }


def measure_plugin(directory: Path, options: argparse.Namespace) -> dict[str, Any]:
    parameters = {"PluginName": "headrace", "PluginLibrary": options.plugin, "kinds.mesh.tile": "128, 128"}
    parameters["reserve_mb"] = str(options.reserve_mb)
    role = [sys.executable, "-m", "benchmarks.bridge"]
    writing = [*role, "stream", json.dumps(parameters), str(options.step_mb)]
    env = os.environ | {"HEADRACE_RUN": str(directory), "HEADRACE_NODE": "feeder-0"}
    with (
        headrace.LocalRun(directory, training=role, settings={"simulation": {"ranks": 1}}) as run,
        subprocess.Popen(
            writing, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env
        ) as writer,
    ):
        try:
            times = through_pauses(run, "feeder-0", writer, options.step_s)
            run.hold("feeder-0")
            os.kill(run.pid("feeder-0"), signal.SIGKILL)
            killed = [step(writer, options.step_s) for _ in range(HEALTHY_STEPS)]
            run.release("feeder-0")
            writer.stdin.close()
            run.wait(120)
        finally:
            writer.kill()
    ledger = headrace.Ledger.open(directory)
    return times | {
        "writer_longest_with_no_feeder_ms": round(max(killed)),
        "ledger_longest_step_ms": round(ledger.max_block_ms()),
        "samples_offered": ledger.totals()["offered"],
        "samples_dropped": ledger.totals()["dropped"],
    }


def step(writer: subprocess.Popen[str], then_sleep_s: float) -> float:
    print(file=writer.stdin, flush=True)
    blocked_ms = float(writer.stdout.readline())
    time.sleep(then_sleep_s)
    return blocked_ms


def through_pauses(
    run: headrace.LocalRun, name: str, writer: subprocess.Popen[str], step_s: float
) -> dict[str, Any]:
    """Times the writer's steps, first healthy and then through several pauses of the named process."""
    healthy, paused = [step(writer, step_s) for _ in range(2 * HEALTHY_STEPS)][HEALTHY_STEPS:], []
    for pause_after_ms in PAUSE_AFTER_MS:
        before_ms = step(writer, pause_after_ms / 1e3)
        os.kill(pid := run.pid(name), signal.SIGSTOP)
        threading.Timer(PAUSE_S, os.kill, (pid, signal.SIGCONT)).start()
        time.sleep(step_s)
        paused.append(
            max(before_ms, *(step(writer, step_s) for _ in range(int(PAUSE_S / step_s) + RECOVER_STEPS)))
        )
    return {
        "writer_healthy_median_ms": round(statistics.median(healthy)),
        "writer_longest_in_each_pause_ms": [round(ms) for ms in paused],
    }


def write(stream: str, parameters: str, step_mb: str) -> None:
    import adios2

    mesh = np.ones(((int(step_mb) << 20) // (4 * COLUMNS), COLUMNS), np.float32)
    library = adios2.Adios()
    io = library.declare_io("output")
    io.set_engine("plugin" if "PluginName" in parameters else "SST")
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
