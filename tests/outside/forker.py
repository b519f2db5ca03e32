"""Starts trainers by forking, since importing PyTorch takes seconds. Each is orphaned, and so becomes the
cluster's child."""

import ctypes
import json
import os
import runpy
import sys
from pathlib import Path

import torch
import torch._dynamo  # an optimizer imports it at its first step

print("ready", flush=True)
for line in sys.stdin:
    job, network, environment, log = json.loads(line)
    if child := os.fork():
        os.waitpid(child, 0)
        continue
    if trainer := os.fork():
        print(trainer, flush=True)
        os._exit(0)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    for descriptor in (1, 2):
        os.dup2(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND), descriptor)
    assert ctypes.CDLL(None).setns(os.open(network, os.O_RDONLY), 0) == 0
    os.environ.update(environment)
    torch.seed()
    sys.argv[1:] = [job]
    runpy.run_path(str(Path(__file__).with_name("trainer.py")), run_name="__main__")
    break
