"""Undoes what an evaluation does to buffers with `persistent=False`, of which a version has no copy."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import torch
from torch import Tensor, nn


@contextmanager
def put_back(model: nn.Module) -> Iterator[None]:
    with ExitStack() as stack:
        for layer in model.modules():
            if buffers := _unsaved(layer):
                stack.callback(_exchange_back, layer, buffers, dict(vars(layer)))
            for tensor in buffers.values():
                if tensor is not None and tensor.layout is torch.strided and not tensor.is_inference():
                    # On the host, since large constants are kept in such buffers.
                    stack.callback(_write_back, tensor, tensor.detach().to("cpu", copy=True))
        yield


def _unsaved(layer: nn.Module) -> dict[str, Tensor | None]:
    return {key: each for key, each in layer._buffers.items() if key in layer._non_persistent_buffers_set}


def _exchange_back(
    layer: nn.Module, buffers: dict[str, Tensor | None], attributes: dict[str, object]
) -> None:
    """A cache that was built anew, as for a longer input, must not leave its length in an attribute."""
    now = _unsaved(layer)
    if any(now.get(key) is not tensor for key, tensor in buffers.items()):
        for key, tensor in buffers.items():
            layer._buffers[key] = tensor
        vars(layer).update(attributes)


def _write_back(tensor: Tensor, value: Tensor) -> None:
    if (tensor.shape, tensor.dtype) != (value.shape, value.dtype):
        tensor.data = value.to(tensor.device)
    elif tensor.is_contiguous() or 0 not in tensor.stride():  # an expanded one cannot be written to
        tensor.data.copy_(value)
