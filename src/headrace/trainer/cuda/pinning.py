"""Copies between a GPU and the stager's memory, which is pinned so that nothing is copied on the way.

That memory is a sparse file as large as RAM, and vectors turn up anywhere in the part that is in use.
So it is registered with CUDA a tract at a time, when a vector first lies there. One copy must not span
two registrations. Copies that are only started run on side streams, one for each direction, and whoever
starts one must wait for its event before giving the memory up.
"""

import logging
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.core.host import NOTHING

log = logging.getLogger(__name__)

TRACT_BYTES = 16 << 20
LEAST_BYTES = 256 << 10  # a smaller vector would never repay the pinning of its tract


class Pinning:
    def __init__(self, device: torch.device) -> None:
        self.device = device
        self._memory = NOTHING  # held, so that it stays mapped for as long as it is registered
        self._pinned: set[int] = set()  # the tracts' addresses
        self._refused = False
        self._api: Any = torch.get_device_module(device)  # a CPU has stand-ins for streams and events
        self._last_download: Any = None
        self._last_upload: Any = None
        self.shares = 0  # how many memories it has been given

    @cached_property
    def _side_stream(self) -> Any:
        return self._api.Stream(self.device)

    @cached_property
    def _upload_stream(self) -> Any:
        return self._api.Stream(self.device)

    def share(self, memory: Bytes) -> None:
        for event in filter(None, (self._last_download, self._last_upload)):
            event.synchronize()
        while self._pinned:
            self._call("cudaHostUnregister", self._pinned.pop())
        self._memory = memory
        self.shares += 1

    def pin_runs(self, memory: Bytes, starts: NDArray[np.int64], sizes: NDArray[np.int64]) -> bool:
        """Returns whether a kernel may read these parts of the memory. No size is 0."""
        if memory is not self._memory or starts.min() < 0 or (starts + sizes).max() > len(memory):
            return False
        spans = {
            *zip(
                (starts // TRACT_BYTES).tolist(), ((starts + sizes - 1) // TRACT_BYTES).tolist(), strict=True
            )
        }
        for first, last in spans:
            self._pin_between(first * TRACT_BYTES, last * TRACT_BYTES + 1)
        return not self._refused

    def pin(self, array: NDArray[Any]) -> None:
        """Register the tracts in which it lies, unless that has been done or it is not the stager's."""
        start = array.ctypes.data - self._memory.ctypes.data
        if 0 <= start < len(self._memory) and array.nbytes >= LEAST_BYTES:
            self._pin_between(start, start + array.nbytes)

    def event(self) -> Any:
        """One that is done when the work that the current stream has now is."""
        (event := self._api.Event()).record(self._api.current_stream(self.device))
        return event

    def start_download(self, pairs: list[tuple[Tensor, NDArray[Any]]], extra: Tensor) -> tuple[Tensor, Any]:
        """Queue a copy of each tensor to its array, behind the work that the current stream has now.

        Returns a copy of `extra` on the host, and an event. Nothing may be read before that event is done.
        """
        stream, done = self._side_stream, self._api.Event()
        stream.wait_stream(self._api.current_stream(self.device))
        with self._api.stream(stream):
            for source, target in pairs:
                for on_device, on_host in self._pieces(source, target):
                    on_host.copy_(on_device, non_blocking=True)
            copy = extra.to("cpu", non_blocking=True)
            done.record(stream)
        if extra.is_cuda:  # or its memory could be handed out again before the side stream has read it
            extra.record_stream(stream)
        self._last_download = done
        return copy, done

    def note_upload_target(self, target: Tensor) -> None:
        """Or its memory could be written while its last user is at work, and be handed out in mid-copy."""
        if target.is_cuda:
            self.event().wait(self._upload_stream)
            target.record_stream(self._upload_stream)

    def start_upload(self, pairs: list[tuple[Tensor, NDArray[Any]]], after: Any) -> Any:
        """Queue a copy of each array to its tensor, behind this event if it is one. Returns their event."""
        stream, done = self._upload_stream, self._api.Event()
        if after:
            after.wait(stream)
        with self._api.stream(stream):
            for target, source in pairs:
                for on_device, on_host in self._pieces(target, source):
                    on_device.copy_(on_host, non_blocking=True)
            done.record(stream)
        self._last_upload = done
        return done

    def upload(self, source: NDArray[Any], target: Tensor) -> None:
        """It is over when the call returns."""
        self.pin(source)
        for on_device, on_host in self._pieces(target, source):
            on_device.copy_(on_host)

    def _pieces(self, tensor: Tensor, array: NDArray[Any]) -> Iterator[tuple[Tensor, Tensor]]:
        """The same bytes of each, in pieces that lie within one tract."""
        on_device, on_host = tensor.view(torch.uint8), torch.from_numpy(array.view(np.uint8))
        start, at = on_host.data_ptr() - self._memory.ctypes.data, 0
        while at < len(on_host):
            stop = ((start + at) // TRACT_BYTES + 1) * TRACT_BYTES - start
            yield on_device[at:stop], on_host[at:stop]
            at = stop

    def _pin_between(self, start: int, stop: int) -> None:
        base, size = self._memory.ctypes.data, len(self._memory)
        for tract in range(start // TRACT_BYTES * TRACT_BYTES, stop, TRACT_BYTES):
            self._pin(base + tract, min(TRACT_BYTES, size - tract))

    def _pin(self, address: int, nbytes: int) -> None:
        if address in self._pinned or self._refused:
            return
        if self._call("cudaHostRegister", address, nbytes, 0):
            self._pinned.add(address)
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
