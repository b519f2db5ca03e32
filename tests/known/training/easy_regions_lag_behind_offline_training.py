"""The held-out loss in the easier regions is well above that of offline training.

Promise: held-out loss in every region is close to that of shuffled offline training; the benchmark's limit
is 1.15 times. This is the learning benchmark's overloaded run, judged by every region and not only the worst.
Likely cause: half of each batch comes from one moment of the run. `control` judges the worst region alone.
"""

import os
import sys
import tempfile
from pathlib import Path

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")  # or idle threads spin on every core
sys.path.insert(0, str(Path(__file__).parents[3]))
from benchmarks.learning.main import MOST_RATIO, compare
from benchmarks.learning.roles import Experiment

with tempfile.TemporaryDirectory(prefix="headrace-learning-") as scratch:
    result = compare(Experiment(), Path(scratch, "run"))
ratio = result["worst_region_loss_ratio" if "control" in sys.argv else "largest_region_ratio"]
print(f"the held-out loss is {ratio:.2f} times that of offline training, and the limit is {MOST_RATIO}")
sys.exit(ratio > MOST_RATIO)
