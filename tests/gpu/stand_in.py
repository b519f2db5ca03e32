"""Sends a process's replicas on a CPU through the GPU's code, with all of the faster ways on.

Copies are made at once, but are seen to end late, and at other times in each process. So it can show a fault
of logic or of lockstep, and no race with a device.
"""

import os
import random

import torch

from headrace.trainer.batch import Placement
from headrace.trainer.cuda import fast, gpu, held_state, pinning
from headrace.trainer.state import replica
from headrace.trainer.team import replica as team_replica


def take_the_gpus_ways():
    os.environ[fast.VARIABLE] = "1"
    draw = random.Random(os.environ.get("RANK"))
    replica.device_of = team_replica.device_of = lambda _: gpu.Gpu(torch.device("cpu"))
    fast.is_on_a_gpu, held_state.free_bytes = lambda _: True, lambda _: 1 << 40
    pinning.Pinning._call = lambda *_: True
    gpu.Gpu.placement = lambda _: Placement()
    gpu.Gpu.busy = lambda _: draw.random() < 0.7
    torch.cpu.Event.query = lambda _: draw.random() < 0.3
