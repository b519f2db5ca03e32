"""Triton kernels that read their input once. Each gives the same bits as a twin in plain PyTorch.

A kernel that serves many tensors in one launch is given a *table* with a row for each. A row has the number
of the tensor's first program, its address and its length, and then whatever else that kernel needs. Nothing
here waits for the device. Only `fast.kernels_for` imports this, since a CPU's PyTorch comes with no Triton.
"""

# mypy: allow-untyped-defs, allow-incomplete-defs, allow-untyped-calls, allow-untyped-decorators

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
import triton
import triton.language as tl
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.native import int8

TILE, TILES = 4096, 8  # words that a program reads at once, and how many times it does
LANES, BLOCKS = 1024, 16  # for each program


def row_sums(tensors: Sequence[Tensor], word: torch.dtype, keys: Tensor) -> Tensor:
    """As `Digester`'s, of contiguous tensors on the keys' device."""
    lengths = np.array([tensor.nbytes for tensor in tensors], np.int64) // word.itemsize
    stops = np.cumsum(lengths)
    starts, width = stops - lengths, len(keys)
    programs = _whole(starts % width + lengths, width * TILES)
    table = _table(keys.device, programs, [tensor.data_ptr() for tensor in tensors], lengths, starts)
    sums = keys.new_zeros(_whole(int(stops[-1]), width))
    _launch(
        _row_sums, programs.sum(), table, len(table), keys.new_empty(1, dtype=word), keys, sums, width, TILES
    )
    return sums


def keyed_sums(tensors: Sequence[Tensor], word: torch.dtype, keys: Sequence[tuple[Tensor, Tensor]]) -> Tensor:
    """As `team.digest.keyed_sum` of each contiguous tensor, by the keys of its rows and of its columns."""
    lengths = np.array([tensor.nbytes for tensor in tensors], np.int64) // word.itemsize
    programs, sums = _whole(lengths, TILE * TILES), keys[0][0].new_zeros(len(tensors))
    more = zip(*((rows.data_ptr(), columns.data_ptr(), len(columns)) for rows, columns in keys), strict=True)
    table = _table(sums.device, programs, [tensor.data_ptr() for tensor in tensors], lengths, *more)
    _launch(_keyed_sums, programs.sum(), table, len(table), sums.new_empty(1, dtype=word), sums, TILE, TILES)
    return sums


def gather(addresses: NDArray[np.int64], nbytes: NDArray[np.int64], out: Tensor) -> None:
    """`out` becomes these runs of 32-bit words, end to end. They may lie in the host's pinned memory."""
    lengths = nbytes // 4
    table = _table(
        out.device, programs := _whole(lengths, TILE), addresses, lengths, lengths.cumsum() - lengths
    )
    _launch(_gather, programs.sum(), table, len(table), out.view(torch.int32), TILE)


def any_differs(tensors: Sequence[Tensor], factors: list[int], flat: Tensor, starts: list[int]) -> Tensor:
    """1 unless each contiguous tensor, times its factor, is what `flat` has from its start on."""
    lengths = np.array([tensor.numel() for tensor in tensors], np.int64)
    programs, found = _whole(lengths, TILE * TILES), flat.new_zeros(())
    table = _table(flat.device, programs, [tensor.data_ptr() for tensor in tensors], lengths, starts, factors)
    _launch(_any_differs, programs.sum(), table, len(table), flat, found, TILE, TILES)
    return found


def squares_in_lanes(values: Tensor, width: int) -> Tensor:
    """Lane n adds up the squares of values n, n + width and so on, in that order. They are float32."""
    lanes = values.new_empty(width, dtype=torch.float64)
    _launch(_squares, _whole(width, LANES), values, lanes, len(values), width, LANES)
    return lanes


def pack(source: Tensor, packed: Tensor, seed: int, ranges: Tensor, mantissas: Tensor) -> None:
    count = len(source) // int8.VALUES
    _launch(_pack, _whole(count, BLOCKS), source, packed, count, seed % (1 << 32), ranges, mantissas, BLOCKS)


def widen(packed: Tensor, out: Tensor, steps: Tensor) -> None:
    count = len(out) // int8.VALUES
    _launch(_widen, _whole(count, BLOCKS), out, packed, count, steps, BLOCKS)


def _whole(length: Any, size: int) -> Any:
    return -(-length // size)


def _table(device: torch.device, programs: NDArray[np.int64], *columns: Any) -> Tensor:
    table = torch.empty(
        (len(programs), ENTRIES.value), dtype=torch.int64, device="cpu", pin_memory=device.type == "cuda"
    )
    for number, column in enumerate([programs.cumsum() - programs, *columns]):
        table.numpy()[:, number] = column
    return table.to(device, non_blocking=True)


def _launch(kernel: Any, programs: Any, first: Tensor, *others: Any) -> None:
    if programs:
        with torch.cuda.device_of(first):
            kernel[(int(programs),)](first, *others, num_warps=8)


ENTRIES = tl.constexpr(6)  # in a row of a table
VALUES, ELEMENTS = tl.constexpr(int8.VALUES), tl.constexpr(int8.ELEMENTS)
SIZE, INFINITE, ONE_NAN = tl.constexpr(int8.SIZE), tl.constexpr(int8.INFINITE), tl.constexpr(int8.ONE_NAN)
LEAST_TOP, LOST_SHARE = tl.constexpr(int8.LEAST_TOP), tl.constexpr(int8.LOST_SHARE)
STRIDE, MIXER, CODINGS = tl.constexpr(int8.STRIDE), tl.constexpr(int8.MIXER), tl.constexpr(len(int8.RANGES))


@triton.jit
def _own_number(table, count):
    """Of the last row whose first program is not after this one."""
    lo, hi = count * 0, count
    while hi - lo > 1:
        middle = (lo + hi) // 2
        is_reached = tl.load(table + middle * ENTRIES) <= tl.program_id(0)
        lo, hi = tl.where(is_reached, middle, lo), tl.where(is_reached, hi, middle)
    return lo


@triton.jit(do_not_specialize=["count"])
def _row_sums(table, count, word, keys, sums, width: tl.constexpr, rows: tl.constexpr):
    own = table + _own_number(table, count) * ENTRIES
    words = tl.load(own + 1).to(tl.pointer_type(word.dtype.element_ty))
    length, start = tl.load(own + 2), tl.load(own + 3)
    column = tl.arange(0, width)
    key = tl.load(keys + column)
    for turn in range(rows):
        row = start // width + (tl.program_id(0) - tl.load(own)) * rows + turn
        first = row * width - start  # negative where the row begins in an earlier tensor
        if first < length:
            lo, hi = tl.maximum(-first, 0).to(tl.int32), tl.minimum(length - first, width).to(tl.int32)
            some = tl.load(words + first + column, mask=(column >= lo) & (column < hi), other=0)
            tl.atomic_add(sums + row, tl.sum(some.to(tl.int64) * key), sem="relaxed")


@triton.jit(do_not_specialize=["count"])
def _keyed_sums(table, count, word, sums, tile: tl.constexpr, tiles: tl.constexpr):
    number = _own_number(table, count)
    own = table + number * ENTRIES
    words, length = tl.load(own + 1).to(tl.pointer_type(word.dtype.element_ty)), tl.load(own + 2)
    row_keys = tl.load(own + 3).to(tl.pointer_type(tl.int64))
    column_keys, width = tl.load(own + 4).to(tl.pointer_type(tl.int64)), tl.load(own + 5)
    place, total = tl.arange(0, tile), tl.zeros([tile], tl.int64)
    for turn in range(tiles):
        first = ((tl.program_id(0) - tl.load(own)) * tiles + turn) * tile
        is_inside = first + place < length
        at = (first % width).to(tl.int32) + place  # since dividing 64 bits would take longer than the reading
        row, column = first // width + at // width.to(tl.int32), at % width.to(tl.int32)
        key = tl.load(row_keys + row, is_inside, 0) * tl.load(column_keys + column, is_inside, 0)
        total += tl.load(words + first + place, is_inside, 0).to(tl.int64) * key
    tl.atomic_add(sums + number, tl.sum(total), sem="relaxed")


@triton.jit(do_not_specialize=["count"])
def _gather(table, count, out, tile: tl.constexpr):
    own = table + _own_number(table, count) * ENTRIES
    words = tl.load(own + 1).to(tl.pointer_type(tl.int32))
    at = (tl.program_id(0) - tl.load(own)) * tile + tl.arange(0, tile)
    is_inside = at < tl.load(own + 2)
    tl.store(out + tl.load(own + 3) + at, tl.load(words + at, is_inside), is_inside)


@triton.jit(do_not_specialize=["count"])
def _any_differs(table, count, flat, found, tile: tl.constexpr, tiles: tl.constexpr):
    own = table + _own_number(table, count) * ENTRIES
    values, length = tl.load(own + 1).to(tl.pointer_type(tl.float32)), tl.load(own + 2)
    sent, factor = flat + tl.load(own + 3), tl.load(own + 4).to(tl.float32)
    differs = tl.zeros([tile], tl.int32)
    for turn in range(tiles):
        at = ((tl.program_id(0) - tl.load(own)) * tiles + turn) * tile + tl.arange(0, tile)
        now, then = tl.load(values + at, at < length, 0) * factor, tl.load(sent + at, at < length, 0)
        differs |= (now != then).to(tl.int32)  # a difference would be fused with the product, unrounded
    if tl.max(differs) > 0:
        tl.store(found, 1.0)


@triton.jit(do_not_specialize=["values", "length", "width"])
def _squares(values, lanes, length, width, own_lanes: tl.constexpr):
    lane = tl.program_id(0) * own_lanes + tl.arange(0, own_lanes)
    total, first = tl.zeros([own_lanes], tl.float64), tl.zeros([], tl.int64)
    while first < length:
        value = tl.load(values + first + lane, (lane < width) & (first + lane < length), 0).to(tl.float64)
        total += value * value  # the square is exact, so a fused operation rounds alike
        first += width
    tl.store(lanes + lane, total, lane < width)


@triton.jit
def _as_float(bits):
    return bits.to(tl.float32, bitcast=True)


@triton.jit
def _as_bits(values):
    return values.to(tl.int32, bitcast=True)


@triton.jit
def _mix(words):
    return (words ^ (words >> 15 & 0x1FFFF)) * MIXER


@triton.jit(do_not_specialize=["packed", "count", "seed"])
def _pack(values, packed, count, seed: tl.int64, ranges, mantissas, blocks: tl.constexpr):
    """Line for line as `core/native/int8.py`."""
    block, column = (
        tl.program_id(0).to(tl.int64) * blocks + tl.arange(0, blocks),
        tl.arange(0, VALUES)[None, :],
    )
    is_inside = block < count
    signed = _as_bits(tl.load(values + block[:, None] * VALUES + column, is_inside[:, None], 0))
    sizes = signed & SIZE
    top, given = tl.max(sizes, 1), tl.sum((sizes > 0).to(tl.int32), 1)
    largest, coding = _as_float(tl.maximum(top, LEAST_TOP)), tl.zeros([blocks], tl.int32)
    for choice in tl.static_range(CODINGS - 1):
        least = _as_bits(tl.math.div_rn(largest, tl.load(ranges + choice)))
        kept = tl.sum((sizes >= least[:, None]).to(tl.int32), 1)
        coding += ((given - kept) * LOST_SHARE > given).to(tl.int32)
    step = _as_bits(tl.math.div_rn(largest, tl.load(ranges + coding))) & -4 | coding
    mantissa = tl.load(mantissas + coding)[:, None]

    bits = _as_bits(_as_float(sizes) * tl.math.div_rn(1.0, _as_float(step))[:, None])
    even = tl.minimum(bits, (128 + mantissa) << 23)
    exact = (_as_float(even) * 65536.0).to(tl.int32) + ((bits - even) >> (7 - mantissa))

    keys = _mix(_mix(tl.sum(sizes, 1) + (seed + block).to(tl.int32) * STRIDE))
    exact += _mix(keys[:, None] + column * STRIDE) >> 16 & 0xFFFF
    codes = tl.where((top < INFINITE)[:, None], tl.minimum(exact >> 16, 127) * (signed >> 31 | 1), 0)
    starts = packed + block * ELEMENTS
    tl.store(starts.to(tl.pointer_type(tl.int8))[:, None] + column, codes.to(tl.int8), is_inside[:, None])
    tl.store(starts + ELEMENTS - 1, tl.where(top < INFINITE, tl.where(top > 0, step, 0), ONE_NAN), is_inside)


@triton.jit(do_not_specialize=["packed", "count"])
def _widen(values, packed, count, steps, blocks: tl.constexpr):
    block, column = (
        tl.program_id(0).to(tl.int64) * blocks + tl.arange(0, blocks),
        tl.arange(0, VALUES)[None, :],
    )
    is_inside, starts = (block < count)[:, None], (packed + block * ELEMENTS)[:, None]
    step = tl.load(starts + ELEMENTS - 1, is_inside, 0)
    codes = tl.load(starts.to(tl.pointer_type(tl.uint8)) + column, is_inside, 0).to(tl.int32)
    wide = tl.load(steps + ((step & 3) << 8 | codes)) * _as_float(step)
    tl.store(values + block[:, None] * VALUES + column, wide, is_inside)
