"""A sound training that is watched only once it is trained gets the verdict "diverging".

Promise: the verdict is true. In the control it is watched from its first version. Cause: the watch has not seen
how bad an untrained model is, so a leap in the loss passes its ceiling (journal/diverging.md).
"""

import sys
from pathlib import Path

import torch

sys.path.insert(0, str(Path(__file__).parents[3]))
from benchmarks.diverging.main import TRAINED_AT, verdict_on
from benchmarks.diverging.trainings import train

torch.set_num_threads(1)
run = train(5237)
verdict = verdict_on(run, 0 if "control" in sys.argv else TRAINED_AT)
print(f"the training is {run.label}, and the verdict's version and last good one are {verdict}")
sys.exit(bool(verdict) if run.label == "sound" else 2)
