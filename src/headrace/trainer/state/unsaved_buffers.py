"""Undoes what an evaluation, a trial or a repeated update does to buffers with `persistent=False`.

A cache must not leave behind the attributes that say what it holds, such as its length. So where a buffer
goes back, so do the attributes of its layer, and of the layers that contain that one.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import torch
from torch import Tensor, nn

from headrace.trainer.team.tensors import local

MOST_ELEMENTS = 1 << 20  # a larger attribute is the script's data, and is not copied


@contextmanager
def put_back(model: nn.Module, and_attributes: bool = False) -> Iterator[None]:
    """`and_attributes` adds the numbers and tensors in plain attributes, such as a dropout's rate."""
    held = [each for layer in model.modules() if (each := _Held(layer, and_attributes))]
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
    def __init__(self, layer: nn.Module, and_attributes: bool) -> None:
        self.layer, self._buffers = layer, _unsaved(layer)
        attributes = vars(layer).items() if and_attributes else ()
        self._attributes = {key: each for key, each in attributes if _may_be_set(each)}
        self._values = [  # on the host, since large constants are kept in such buffers
            (local(tensor), local(tensor).detach().to("cpu", copy=True))
            for tensor in (*self._buffers.values(), *self._attributes.values())
            if isinstance(tensor, Tensor) and tensor.layout is torch.strided
            if not (tensor.is_inference() or tensor.is_meta or tensor.is_nested)
        ]

    def __bool__(self) -> bool:
        return bool(self._buffers or self._attributes)

    def has_changed(self) -> bool:
        return (
            any(self.layer._buffers.get(key) is not each for key, each in self._buffers.items())
            or any(vars(self.layer).get(key) is not each for key, each in self._attributes.items())
            or not all(_is_same(tensor, value) for tensor, value in self._values)
        )

    def go_back(self) -> None:
        for key, tensor in self._buffers.items():
            self.layer._buffers[key] = tensor
        for tensor, value in self._values:
            if (tensor.shape, tensor.dtype) != (value.shape, value.dtype):
                tensor.data = value.to(tensor.device)
            # A constant may lie in read-only memory, and an expanded tensor cannot be written to either.
            elif not _is_same(tensor, value) and (tensor.is_contiguous() or 0 not in tensor.stride()):
                tensor.data.copy_(value)


def _may_be_set(value: object) -> bool:
    return isinstance(value, int | float) or (isinstance(value, Tensor) and value.numel() <= MOST_ELEMENTS)


def _unsaved(layer: nn.Module) -> dict[str, Tensor | None]:
    return {key: each for key, each in layer._buffers.items() if key in layer._non_persistent_buffers_set}


def _is_same(tensor: Tensor, value: Tensor) -> bool:
    if (tensor.shape, tensor.dtype) != (value.shape, value.dtype):
        return False
    now = tensor.detach().cpu()
    return torch.equal(now, value) or bool(((now == value) | ((now != now) & (value != value))).all())
