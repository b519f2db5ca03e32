"""Copies between a GPU and the stager's memory, which is pinned so that nothing is copied on the way.

That memory is a sparse file as large as RAM, and vectors turn up anywhere in the part that is in use.
So it is registered with CUDA a slot at a time, when a vector first lies there. The stager may end a slot that
it has not lent, and give its pages back. A copy from that place would then read the old pages, so such a slot
is unregistered before any memory that is lent later is touched.

An upload is over when its call returns, since the stager may then reuse the memory.
A download runs on a side stream, and whoever starts one must wait for its event before giving the memory up.
"""

import logging
from contextlib import suppress
from functools import cached_property
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.core.host import NOTHING
from headrace.transport.memory import slot_at

log = logging.getLogger(__name__)

LEAST_BYTES = 256 << 10  # a smaller vector would never repay its pinning


class Pinning:
    def __init__(self, device: torch.device) -> None:
        self.device = device
        self._memory = NOTHING  # held, so that it stays mapped for as long as it is registered
        self._pinned: dict[int, tuple[int, int]] = {}  # each slot as `slot_at` gave it, by its offset
        self._refused = False
        self._api: Any = torch.get_device_module(device)  # a CPU has stand-ins for streams and events
        self._last_download: Any = None

    @cached_property
    def _side_stream(self) -> Any:
        return self._api.Stream(self.device)

    def share(self, memory: Bytes) -> None:
        self._unpin(list(self._pinned))
        self._memory = memory

    def pin(self, offset: int) -> None:
        """Register the slot that begins here, if there is one and that has not been done."""
        slot = slot_at(self._memory, offset) if len(self._memory) else None
        if slot and slot[0] >= LEAST_BYTES and slot != self._pinned.get(offset):
            self.unpin_ended()
            self._pin(offset, slot)

    def unpin_ended(self) -> None:
        if ended := [at for at, slot in self._pinned.items() if slot_at(self._memory, at) != slot]:
            self._unpin(ended)

    def _unpin(self, offsets: list[int]) -> None:
        if self._last_download:
            self._last_download.synchronize()
        for offset in offsets:
            self._call("cudaHostUnregister", self._memory.ctypes.data + offset)
            del self._pinned[offset]

    def start_download(self, pairs: list[tuple[Tensor, NDArray[Any]]], extra: Tensor) -> tuple[Tensor, Any]:
        """Queue a copy of each tensor to its array, behind the work that the current stream has now.

        Returns a copy of `extra` on the host, and an event. Nothing may be read before that event is done.
        """
        stream, done = self._side_stream, self._api.Event()
        stream.wait_stream(self._api.current_stream(self.device))
        with self._api.stream(stream):
            for source, target in pairs:
                _as_bytes(target).copy_(source.view(torch.uint8), non_blocking=True)
            copy = extra.to("cpu", non_blocking=True)
            done.record(stream)
        if extra.is_cuda:  # or its memory could be handed out again before the side stream has read it
            extra.record_stream(stream)
        self._last_download = done
        return copy, done

    def upload(self, source: NDArray[Any], target: Tensor) -> None:
        target.view(torch.uint8).copy_(_as_bytes(source))

    def _pin(self, offset: int, slot: tuple[int, int]) -> None:
        if self._refused:
            return
        if self._call("cudaHostRegister", self._memory.ctypes.data + offset, slot[0], 0):
            self._pinned[offset] = slot
        else:
            self._refused = True
            log.warning("CUDA cannot pin the stager's memory, so gradients will travel more slowly.")

    def _call(self, function: str, *arguments: int) -> bool:
        runtime: Any = torch.cuda.cudart()  # type: ignore[no-untyped-call]
        with torch.cuda.device(self.device):
            if getattr(runtime, function)(*arguments) == runtime.cudaError.success:
                return True
            # CUDA keeps the error for the next kernel's launch to find, which must not be the user's.
            with suppress(RuntimeError):
                torch.ones(1, device=self.device)
        return False


def _as_bytes(array: NDArray[Any]) -> Tensor:
    return torch.from_numpy(array.view(np.uint8))
