"""Undoes what an evaluation or a repeated update does to buffers with `persistent=False`.

A cache must not leave behind the attributes that say what it holds, such as its length. So where a buffer
goes back, so do the attributes of its layer, and of the layers that contain that one.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn

from headrace.trainer.team.tensors import local


@contextmanager
def put_back(model: nn.Module) -> Iterator[None]:
    held = [_Held(layer) for layer in model.modules() if _unsaved(layer)]
    attributes = [(layer, dict(vars(layer))) for layer in model.modules()] if held else []
    try:
        yield
    finally:
        # All are compared first, since layers may share a buffer.
        changed = {id(each.layer): each for each in held if each.has_changed()}
        for each in changed.values():
            each.go_back()
        for layer, before in attributes if changed else ():
            if id(layer) in changed:
                for name in vars(layer).keys() - before.keys():
                    del vars(layer)[name]
            if any(id(inner) in changed for inner in layer.modules()):
                vars(layer).update(before)


class _Held:
    def __init__(self, layer: nn.Module) -> None:
        self.layer, self._buffers = layer, _unsaved(layer)
        self._values = [  # on the host, since large constants are kept in such buffers
            (local(tensor), local(tensor).detach().to("cpu", copy=True))
            for tensor in self._buffers.values()
            if tensor is not None and tensor.layout is torch.strided and not tensor.is_inference()
        ]

    def has_changed(self) -> bool:
        is_exchanged = any(self.layer._buffers.get(key) is not each for key, each in self._buffers.items())
        return is_exchanged or not all(_is_same(tensor, value) for tensor, value in self._values)

    def go_back(self) -> None:
        for key, tensor in self._buffers.items():
            self.layer._buffers[key] = tensor
        for tensor, value in self._values:
            if (tensor.shape, tensor.dtype) != (value.shape, value.dtype):
                tensor.data = value.to(tensor.device)
            # A constant may lie in read-only memory, and an expanded tensor cannot be written to either.
            elif not _is_same(tensor, value) and (tensor.is_contiguous() or 0 not in tensor.stride()):
                tensor.data.copy_(value)


def _unsaved(layer: nn.Module) -> dict[str, Tensor | None]:
    return {key: each for key, each in layer._buffers.items() if key in layer._non_persistent_buffers_set}


def _is_same(tensor: Tensor, value: Tensor) -> bool:
    if (tensor.shape, tensor.dtype) != (value.shape, value.dtype):
        return False
    now = tensor.detach().cpu()
    return torch.equal(now, value) or bool(((now == value) | ((now != now) & (value != value))).all())
