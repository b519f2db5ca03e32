"""Tells a DTensor from a plain tensor with no import, which is slow and which some builds of PyTorch lack."""

from typing import Any

from torch import Tensor


def is_distributed(value: Any) -> bool:
    return hasattr(value, "_local_tensor")


def local(tensor: Tensor) -> Tensor:
    """The part that this process holds, in the same memory."""
    return getattr(tensor, "_local_tensor", tensor)


def whole(value: Any) -> Any:
    """A DTensor as a plain one. Its other holders must ask for it too."""
    return value.full_tensor() if is_distributed(value) else value


def number_in(value: Any) -> float:
    """Of a loss or a metric. Each process may hold only a part of a DTensor's sum."""
    return float(whole(value.detach() if hasattr(value, "detach") else value))
