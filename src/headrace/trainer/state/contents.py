"""Sees to it that every value of a model that a digest covers is also saved, and is loaded back exactly.

A model's `state_dict` and `load_state_dict` are the script's to change. They may leave a weight out, round it
or rename it, and that is what an export should have. But a resume must get the version's very bits (P4). So
a value that the `state_dict` lacks as it stands is *unlisted*, and is saved beside it. And after the model's
own load, each value is put in its place directly.
"""

import copy
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.state.extra_state import has_extra_state
from headrace.trainer.state.structure import copy_sparse
from headrace.trainer.team.tensors import local

EXTRA_STATE = "_extra_state"  # PyTorch's key for it


class _ModelValue(NamedTuple):
    read: Callable[[], Any]
    write: Callable[[Any], None]


class ModelContents:
    def __init__(self, model: nn.Module, unwrapped: Callable[[str], str]) -> None:
        self._unwrapped = unwrapped
        self._values = {unwrapped(name): value for name, value in _values_of(model)}
        entries = {unwrapped(k): v for k, v in model.state_dict(keep_vars=True).items()}
        by_identity = {id(value): name for name, value in entries.items()}
        self._listed: dict[str, str] = {}  # the name of each one's entry in the `state_dict`
        for name, value in self.present().items():
            if not name.endswith(EXTRA_STATE):
                self._listed |= {name: by_identity[id(value)]} if id(value) in by_identity else {}
            elif name in entries and _is_as_pytorch_saves(model, name, unwrapped):
                self._listed[name] = name

    def present(self) -> dict[str, Any]:
        return {name: value.read() for name, value in self._values.items()}

    def unlisted(self) -> dict[str, Any]:
        return {name: value.read() for name, value in self._values.items() if name not in self._listed}

    def fit(self, unlisted: dict[str, Any]) -> bool:
        own = {name: value for name, value in self.unlisted().items() if name in unlisted}
        tensors = (name for name in own if not name.endswith(EXTRA_STATE))
        return all(own[name].shape == unlisted[name].shape for name in tensors)

    def keeping_equal(self, entries: dict[str, Any]) -> dict[str, Any]:
        """With the model's own extra state where the saved one equals it, as the script may hold that."""
        own = {name: value.read() for name, value in self._values.items() if name.endswith(EXTRA_STATE)}
        return entries | {
            entry: own[name]
            for entry, saved in entries.items()
            if (name := self._unwrapped(entry)) in own and _are_equal(own[name], saved)
        }

    def write(self, entries: dict[str, Any], unlisted: dict[str, Any]) -> None:
        """What neither has stays as it is: a file of weights has none unlisted, nor has a run of format 6."""
        plain = {self._unwrapped(name): value for name, value in entries.items()}
        saved = unlisted | {name: plain[entry] for name, entry in self._listed.items() if entry in plain}
        for name, value in self._values.items():
            if name in saved:
                value.write(saved[name])

    def digests(self, digest: Callable[[Any], int]) -> dict[str, int]:
        return {name: digest(local(value)) for name, value in self.present().items()}

    def require_back(self, digests: dict[str, int], digest: Callable[[Any], int]) -> None:
        """After a save, a change and a load."""
        if lost := [name for name, now in self.digests(digest).items() if now != digests[name]]:
            raise HeadraceError(
                f"The model's {lost[0]} does not come back as it was when it is saved and loaded, so no "
                "checkpoint could be resumed: have load_state_dict and set_extra_state restore it exactly."
            )


def _values_of(model: nn.Module) -> Iterator[tuple[str, _ModelValue]]:
    for name, weight in model.named_parameters():
        yield name, _tensor_in({name: weight}, name)
    for prefix, module in model.named_modules():
        own = {}
        for key, buffer in module.named_buffers(recurse=False, remove_duplicate=False):
            if key not in module._non_persistent_buffers_set:
                own[key] = _tensor_in(module._buffers, key)
            elif buffer.layout is not torch.strided:  # `ModelBuffers.digested` has the one from the start
                own[key] = _tensor_in({key: buffer}, key)
        if has_extra_state(module):
            own[EXTRA_STATE] = _ModelValue(module.get_extra_state, partial(_write_extra_state, module))
        yield from ((f"{prefix}.{key}".lstrip("."), each) for key, each in own.items())


def _tensor_in(table: dict[str, Any], key: str) -> _ModelValue:
    def write(saved: Tensor) -> None:
        # A constant may lie in read-only memory.
        if (own := table[key]).requires_grad or not _are_equal(own, saved):
            if own.layout is torch.strided:
                local(own).detach().copy_(local(saved).detach())
            else:
                copy_sparse(own, saved)

    return _ModelValue(lambda: table[key], write)


def _write_extra_state(module: nn.Module, saved: Any) -> None:
    if not _are_equal(module.get_extra_state(), saved):
        module.set_extra_state(copy.deepcopy(saved))


def _is_as_pytorch_saves(model: nn.Module, name: str, unwrapped: Callable[[str], str]) -> bool:
    """Extra state may be made anew at each call. So it is only known to be itself if nothing can alter it."""
    return not any(
        module._state_dict_hooks or getattr(module.state_dict, "__func__", None) is not nn.Module.state_dict
        for prefix, module in model.named_modules()
        if name.startswith(unwrapped(prefix))
    )


def _are_equal(one: Any, other: Any) -> bool:
    return snapshot.are_equal(local(one), local(other))
