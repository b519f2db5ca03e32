"""Keeps the modes that a training loop is in out of Headrace's own code.

`torch.compile` follows every call that a compiled function makes, and would run our NumPy as PyTorch. And a
batch or an optimizer's moments that were made in inference mode could not be trained with afterwards.
"""

import functools
from collections.abc import Callable
from typing import ParamSpec, TypeVar, cast

import torch

P = ParamSpec("P")
T = TypeVar("T")


def outside_modes(function: Callable[P, T]) -> Callable[P, T]:
    @functools.wraps(function)
    def plainly(*args: P.args, **kwargs: P.kwargs) -> T:
        if not torch.is_inference_mode_enabled():
            return function(*args, **kwargs)
        with torch.inference_mode(False):
            return function(*args, **kwargs)

    return cast(Callable[P, T], torch.compiler.disable(plainly))  # type: ignore[no-untyped-call]
