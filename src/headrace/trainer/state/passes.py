"""Tells each buffer when a forward pass begins and ends, so that its changes can be told from the rest.

A pass's changes go back with a batch that does not count, or one that is tried again would be in a running
statistic twice. The script's own changes are put by, and may be kept (see `Buffer.end_batch`).

The hooks are on only while the loop holds a batch, and only on layers with buffers in or below them. They are
in no copy, pickle or TorchScript of the model that is made meanwhile. PyTorch's global hooks would not be
either, but with those a strict `torch.export` fails.
"""

import weakref
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

import torch
from torch import nn

from headrace.trainer.state.buffers import Buffer

# Always the same keys, or compiled code would take the hooks for new ones at every batch.
HOOK_KEY = -0x4852

_watches: "weakref.WeakValueDictionary[int, PassWatch]" = weakref.WeakValueDictionary()  # by a layer's `id`


class PassWatch:
    def __init__(self, model: nn.Module, buffers: list[Buffer]) -> None:
        own: dict[int, list[Buffer]] = {}
        for buffer in buffers:
            own.setdefault(id(buffer.module), []).append(buffer)
        self._layers: dict[int, tuple[nn.Module, list[Buffer]]] = {}
        for layer in model.modules():
            below = [buffer for each in layer.modules() for buffer in own.get(id(each), ())]
            if below and not isinstance(layer, torch.jit.ScriptModule):
                self._layers[id(layer)] = layer, below
        self._outermost: nn.Module | None = None  # of the layers that are being called
        self._is_on = False

    def switch(self, on: bool) -> None:
        self._outermost = None  # an interrupt ends a pass without its hook
        if on == self._is_on:
            return
        self._is_on = on
        for key, (layer, _) in self._layers.items():
            tables = layer._forward_pre_hooks, layer._forward_hooks, layer._forward_hooks_always_called
            if on:
                _watches[key] = self
                tables[0][HOOK_KEY], tables[1][HOOK_KEY], tables[2][HOOK_KEY] = _before, _after, True
                tables[0].move_to_end(HOOK_KEY, last=False)  # type: ignore[attr-defined]
                for table in tables:
                    _hide_hook(table)
            else:
                for table in tables:
                    _remove_hook(table)

    def enter(self, layer: nn.Module) -> None:
        if self._outermost is None and self._tell(layer, Buffer.note_pass_begins):
            self._outermost = layer

    def leave(self, layer: nn.Module) -> None:
        if self._outermost is layer:
            self._outermost = None
            self._tell(layer, Buffer.note_pass_ends)

    def _tell(self, layer: nn.Module, note: Callable[[Buffer], None]) -> bool:
        """Nothing here may become part of a graph that is being traced, transformed or captured."""
        if (
            torch.jit.is_tracing()  # type: ignore[attr-defined, no-untyped-call]
            or torch._C._are_functorch_transforms_active()
            or (torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing())  # type: ignore[no-untyped-call]
        ):
            return False
        with torch._C._DisableTorchDispatch():
            for buffer in self._layers[id(layer)][1]:
                note(buffer)
        return True


def _hide_hook(table: dict[int, Any]) -> None:
    """A call of the layer reads `items`. Copies and pickles use `__reduce_ex__`, and TorchScript `values`.

    The table itself must stay, since the handles of the script's own hooks refer to it.
    """

    def others() -> OrderedDict[int, Any]:
        return OrderedDict((key, hook) for key, hook in [*table.items()] if key != HOOK_KEY)

    vars(table).update(__reduce_ex__=lambda _: others().__reduce__(), values=lambda: others().values())


def _remove_hook(table: dict[int, Any]) -> None:
    table.pop(HOOK_KEY, None)
    for name in ("__reduce_ex__", "values"):
        vars(table).pop(name, None)


def _before(layer: nn.Module, *_: Any) -> None:
    if not torch.compiler.is_compiling():
        _call(PassWatch.enter, layer)


def _after(layer: nn.Module, *_: Any) -> None:
    if not torch.compiler.is_compiling():
        _call(PassWatch.leave, layer)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _call(method: Callable[[PassWatch, nn.Module], None], layer: nn.Module) -> None:
    if watch := _watches.get(id(layer)):
        method(watch, layer)
