"""Copies between a GPU and the stager's memory, which is pinned so that nothing is copied on the way.

That memory is a sparse file as large as RAM, and vectors turn up anywhere in the part that is in use.
So it is registered with CUDA a tract at a time, when a vector first lies there. One copy must not span
two registrations. Each is over when the call returns, since the stager may then reuse the memory.
"""

import logging
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.core.host import NOTHING

log = logging.getLogger(__name__)

TRACT_BYTES = 16 << 20
LEAST_BYTES = 256 << 10  # a smaller copy would never repay the pinning of its tract


class Pinning:
    def __init__(self, device: torch.device) -> None:
        self.device = device
        self._memory = NOTHING  # held, so that it stays mapped for as long as it is registered
        self._pinned: set[int] = set()  # the tracts' addresses
        self._refused = False

    def share(self, memory: Bytes) -> None:
        while self._pinned:
            self._call("cudaHostUnregister", self._pinned.pop())
        self._memory = memory

    def download(self, source: Tensor, target: NDArray[Any]) -> None:
        for on_device, on_host in self._pieces(source, target):
            on_host.copy_(on_device)

    def upload(self, source: NDArray[Any], target: Tensor) -> None:
        for on_device, on_host in self._pieces(target, source):
            on_device.copy_(on_host)

    def _pieces(self, tensor: Tensor, array: NDArray[Any]) -> Iterator[tuple[Tensor, Tensor]]:
        """The same bytes of each, in pieces that lie within one tract."""
        on_device, on_host = tensor.view(torch.uint8), torch.from_numpy(array.view(np.uint8))
        base, size = self._memory.ctypes.data, len(self._memory)
        start, at = on_host.data_ptr() - base, 0
        while at < len(on_host):
            tract = (start + at) // TRACT_BYTES * TRACT_BYTES
            if 0 <= start < size and len(on_host) >= LEAST_BYTES:
                self._pin(base + tract, min(TRACT_BYTES, size - tract))
            stop = tract + TRACT_BYTES - start
            yield on_device[at:stop], on_host[at:stop]
            at = stop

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
