"""A process's very first step, on many threads, must give the bits that later ones do."""

import os
import subprocess
import sys

# Only one start in tens would show it, so they are forked from one import.
STARTS = """
import os, sys, torch, torch._dynamo
from headrace.trainer.state.replica import TorchReplica

for _ in range(50):
    if not os.fork():
        model = torch.nn.Linear(1000, 16)
        TorchReplica(model, torch.optim.AdamW(model.parameters()), None, None)
        os._exit(0)
    if os.wait()[1]:
        sys.exit(1)
"""


def test_a_plain_optimizer_is_never_refused():
    threads = str(min(6, len(os.sched_getaffinity(0))))
    env = os.environ | {"OMP_NUM_THREADS": threads, "MKL_NUM_THREADS": threads}
    starts = subprocess.run([sys.executable, "-c", STARTS], env=env, capture_output=True, text=True)
    assert starts.returncode == 0, starts.stderr
