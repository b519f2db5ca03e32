"""The share of its time that a GPU waits: for batches, and for the exchange of gradients.

One trainer on one GPU, with a real stream, stager and keeper. CUDA events cut the GPU's own timeline into
the passes, the optimizer's step, and the two waits. The exchange is all the rest of `trainer.step`: the
digests, the copies out and in, the sum and the decision. Gaps within a pass do not count as waiting.
"""

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import headrace

ROOT = Path(__file__).parents[2]
ROLE = [sys.executable, str(Path(__file__).with_name("roles.py"))]
PATIENCE_S = 180


def measure(options: argparse.Namespace, model: str, fetching: str) -> dict[str, Any]:
    training = {
        "checkpoint_every_s": 1e6,
        "replay_share": options.replay_share,
        "wire_dtype": options.wire_dtype,
    }
    with tempfile.TemporaryDirectory(prefix="gpu-", dir=options.under) as directory:
        result = Path(directory, "result.json")
        with headrace.LocalRun(
            Path(directory, "run"),
            simulation=[*ROLE, "simulate"],
            ranks=4,
            training=[*ROLE, "train", model, fetching, str(options.batch), str(options.seconds), str(result)],
            settings={"training": training},
        ) as run:
            give_up_at = time.monotonic() + PATIENCE_S + options.seconds
            while not result.exists():
                if time.monotonic() > give_up_at or run.exit_codes().get("trainer-0"):
                    sys.exit(f"The trainer gave no result:\n{run.log_tail('trainer-0')}")
                time.sleep(0.1)
        return json.loads(result.read_text())


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks gpu", description=__doc__)
    parser.add_argument("--models", nargs="+", choices=["small", "large"], default=["small", "large"])
    parser.add_argument("--fetching", nargs="+", choices=["ahead", "by_hand"], default=["ahead", "by_hand"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=5.0, help="measured in each run, after a warm-up")
    parser.add_argument("--batch", type=int, default=512, help="samples of 64 KB")
    parser.add_argument("--replay-share", type=float, default=0.5)
    parser.add_argument("--wire-dtype", choices=["float32", "bfloat16", "int8"], default="float32")
    parser.add_argument("--under", type=Path, default=ROOT / "runs", metavar="DIR", help="for runs' files")
    options = parser.parse_args(argv)

    options.under.mkdir(parents=True, exist_ok=True)
    results: dict[str, Any] = {}
    for _ in range(options.runs):
        for model in options.models:
            for fetching in options.fetching:
                run = measure(options, model, fetching)
                print(model, fetching, run, flush=True)
                results["gpu"] = run.pop("gpu")
                for key, value in run.items():
                    results.setdefault(f"{model}_{fetching}", {}).setdefault(key, []).append(value)
    return results
