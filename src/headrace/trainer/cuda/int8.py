"""Packs and widens the 8-bit wire on a device, so that only a quarter of the bytes cross to the host.

`core/native/int8.py` has the format, and writes the same bits. Nothing here waits for the device.
"""

from collections.abc import Iterator

import torch
from torch import Tensor

from headrace.core.native import int8
from headrace.core.native.int8 import ELEMENTS, INFINITE, VALUES
from headrace.trainer.cuda import fast

CHUNK = 1 << 15  # blocks at a time. The temporaries take about 40 bytes a value, so 170 MB.


class DeviceBlocks:
    def __init__(self, device: torch.device) -> None:
        self._kernels = fast.kernels_for(device)
        self._steps = torch.tensor(int8.STEPS, device=device).view(-1)
        self._ranges = torch.tensor(int8.RANGES, device=device)
        self._mantissas = torch.tensor(int8.MANTISSAS, device=device)
        self._columns = torch.arange(VALUES, dtype=torch.int32, device=device)

    def pack(self, source: Tensor, packed: Tensor, seed: int) -> None:
        """`packed` (int32) becomes the blocks of `source`, which fills them. Block n has `seed + n`."""
        if self._kernels:
            self._kernels.pack(source, packed, seed, self._ranges, self._mantissas)
            return
        for number, (values, blocks) in enumerate(_chunks(source, packed)):
            self._round(values, blocks, seed + number * CHUNK)

    def widen(self, packed: Tensor, out: Tensor) -> None:
        if self._kernels:
            self._kernels.widen(packed, out, self._steps)
            return
        for values, blocks in _chunks(out, packed):
            codes, step = blocks.view(torch.uint8)[:, :VALUES], blocks[:, -1:]
            torch.mul(self._steps[(step & 3) << 8 | codes], step.view(torch.float32), out=values)

    def _round(self, values: Tensor, blocks: Tensor, seed: int) -> None:
        sizes = values.view(torch.int32) & int8.SIZE
        top, given = sizes.amax(1, keepdim=True), _count(sizes > 0)
        choices = (top.clamp(min=int8.LEAST_TOP).view(torch.float32) / self._ranges).view(torch.int32)
        coding = torch.zeros_like(top)
        for choice in choices[:, :-1].unbind(1):
            coding += (given - _count(sizes >= choice[:, None])) * int8.LOST_SHARE > given
        step, mantissa = choices.gather(1, coding.long()) & ~3 | coding, self._mantissas[coding]

        bits = (sizes.view(torch.float32) * step.view(torch.float32).reciprocal()).view(torch.int32)
        even = torch.minimum(bits, (128 + mantissa) << 23)
        exact = (even.view(torch.float32) * 65536).int() + ((bits - even) >> (7 - mantissa))

        seeds = torch.arange(seed, seed + len(values), device=values.device).int()[:, None]
        exact += int8.noise(sizes.sum(1, keepdim=True, dtype=torch.int32), seeds, self._columns)
        codes = (exact >> 16).clamp_(max=127) * (top < INFINITE)
        blocks.view(torch.int8)[:, :VALUES] = codes * (values.view(torch.int32) >> 31 | 1)
        blocks[:, -1:] = torch.where(top < INFINITE, step * (top > 0), int8.ONE_NAN)


def _count(marks: Tensor) -> Tensor:
    """For each block. A byte holds the count, and a wider sum would first widen every mark."""
    return marks.view(torch.uint8).sum(1, keepdim=True, dtype=torch.uint8).int()


def _chunks(values: Tensor, packed: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
    return zip(
        torch.split(values.view(-1, VALUES), CHUNK),
        torch.split(packed.view(-1, ELEMENTS), CHUNK),
        strict=True,
    )
