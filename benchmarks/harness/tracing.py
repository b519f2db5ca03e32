"""The `--trace` flag: `headrace trace` on a benchmark's live run."""

import json
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

ROUNDS = 8
STAGES = (
    "check .grad",
    "Gradient",
    "holds its whole result",
    "decision heard",
    "Update",
    "optimizer",
    "digest",
)


def start_trace(run_dir: Path, output: Path) -> subprocess.Popen[bytes]:
    """It prints its summary and ends by itself."""
    options = ["--rounds", str(ROUNDS), "--output", str(output)]
    return subprocess.Popen([sys.executable, "-m", "headrace", "trace", str(run_dir), *options])


def end_of_round_ms(trace: Path) -> dict[str, float]:
    """From the last trainer's entry into `step` until the last process ends each stage: the medians."""
    rounds: dict[int, dict[str, int]] = defaultdict(lambda: defaultdict(int))
    for event in json.loads(trace.read_bytes())["traceEvents"]:
        if (name := event["name"]) in (*STAGES, "step", "forward"):
            times = rounds[event["args"]["round"] - (name == "forward")]
            times[name] = max(times[name], event["ts"] + event.get("dur", 0) * (name in STAGES))
    whole = [times for times in rounds.values() if "step" in times]
    delays = {name: [t[name] - t["step"] for t in whole if name in t] for name in (*STAGES, "forward")}
    return {name: round(median(delays_us) / 1000, 1) for name, delays_us in delays.items() if delays_us}
