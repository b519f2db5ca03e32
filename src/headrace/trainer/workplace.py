"""Where a trainer's process computes, for `status`: its devices and its cores."""

import os
from collections.abc import Iterable
from itertools import groupby

import torch
from torch import Tensor

from headrace.core.monitoring.metrics import LONGEST_PLACE, Workplace


def workplace(parameters: Iterable[Tensor]) -> Workplace:
    devices = ",".join(sorted(map(_name_of, {parameter.device for parameter in parameters})))
    return devices[:LONGEST_PLACE], as_ranges(os.sched_getaffinity(0))[:LONGEST_PLACE]


def as_ranges(numbers: Iterable[int]) -> str:
    """As `taskset` writes them: "0-3,8"."""
    runs = ([n for _, n in run] for _, run in groupby(enumerate(sorted(numbers)), lambda at: at[1] - at[0]))
    return ",".join(f"{run[0]}-{run[-1]}" if run[1:] else str(run[0]) for run in runs)


def _name_of(device: torch.device) -> str:
    """Each process may number its GPUs differently, so one is known by the start of its UUID."""
    if device.type != "cuda":
        return str(device)
    return f"{device}/{str(torch.cuda.get_device_properties(device).uuid)[:8]}"
