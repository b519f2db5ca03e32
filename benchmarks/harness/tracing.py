"""The `--trace` flag: `headrace trace` on a benchmark's live run."""

import subprocess
import sys
from pathlib import Path

ROUNDS = 8


def start_trace(run_dir: Path, output: Path) -> subprocess.Popen[bytes]:
    """It prints its summary and ends by itself."""
    options = ["--rounds", str(ROUNDS), "--output", str(output)]
    return subprocess.Popen([sys.executable, "-m", "headrace", "trace", str(run_dir), *options])
