"""The switch for the faster ways of using a GPU, and the kernels that some of them need."""

import logging
import os
from functools import cache
from importlib import import_module
from typing import Any

import torch

from headrace.core.errors import HeadraceError
from headrace.core.handlers import raise_if_a_handlers

log = logging.getLogger(__name__)

# These shorten a step, a save and a trainer's start: journal/gpu-pace.md has the counts for each. They are
# off because no whole run on a GPU has used them. Set it to 1, or to some of the names, once
# `HEADRACE_GPU_FAST=1 pytest tests/gpu` has passed.
VARIABLE = "HEADRACE_GPU_FAST"
WAYS = ("kernels", "groups", "means", "statistics", "trial", "saves", "teams", "batches", "draws")


def is_on(way: str) -> bool:
    assert way in WAYS
    setting = os.environ.get(VARIABLE) or "0"
    named = {"0": (), "1": WAYS}.get(setting, setting.split(","))
    if not set(named) <= set(WAYS):
        raise HeadraceError(f"Set {VARIABLE} to 0, 1 or some of {','.join(WAYS)}, and not to {setting!r}.")
    return way in named


def is_on_a_gpu(tensor: torch.Tensor) -> bool:
    """Tests have a CPU's tensors pass."""
    return tensor.is_cuda


def kernels_for(device: torch.device) -> Any:
    """The module `kernels`, or None. Plain PyTorch gives the same bits, so replicas need not agree on it."""
    return _built_for(device) if device.type == "cuda" and is_on("kernels") else None


@cache
def _built_for(device: torch.device) -> Any:
    try:
        kernels = import_module("headrace.trainer.cuda.kernels")
        kernels.squares_in_lanes(torch.ones(1, dtype=torch.float32, device=device), 2)
    except Exception as error:  # Triton has no narrower class for a missing compiler or an old GPU
        raise_if_a_handlers(error)
        log.warning("Triton cannot run here (%r), so digests and the int8 wire are slower.", error)
        return None
    return kernels
