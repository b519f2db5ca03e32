"""Whether a BP file's metadata are whole. Where they are cut short, ADIOS2 takes the rest for steps that the
writer has yet to flush: it leaves those out in silence, or waits for them, or crashes.

`md.idx` has a header, and then says where each step's metadata lie in `md.0`. BP5 also has `mmd.0`, which
describes the form of those. A writer that was killed may have written more of these two than the index lists.
"""

import struct
from collections.abc import Callable, Iterator
from pathlib import Path

from headrace.core.errors import HeadraceError

HEADER_BYTES, BIG_ENDIAN_AT, VERSION_AT = 64, 36, 37
IS_OPEN_AT = {4: 38, 5: 39}  # by version
BP4_RECORD = "40xQ16x"  # it has where the step's metadata end
BP5_HEAD, BP5_STEP = (
    "cQ",
    "QQ",
)  # a record's sort and length; a step's begins with its metadata's place and size


def count_steps(path: Path) -> int:
    """Raises if the metadata are cut short."""
    index = (path / "md.idx").read_bytes()
    if len(index) < HEADER_BYTES:
        raise _cut_short(path / "md.idx")
    if (version := index[VERSION_AT]) not in IS_OPEN_AT:
        raise HeadraceError(f"{path} is in version {version} of the BP format: save it as BP4 or BP5.")
    order, is_closed = ">" if index[BIG_ENDIAN_AT] else "<", not index[IS_OPEN_AT[version]]
    ends, is_whole = (_bp4_ends if version == 4 else _bp5_ends)(index[HEADER_BYTES:], order)
    listed_bytes = ends[-1] if ends else HEADER_BYTES * (version == 4)  # there, `md.0` has a header too
    if (size := (path / "md.0").stat().st_size) < listed_bytes:
        raise _cut_short(path / "md.0")
    if is_closed and (size > listed_bytes or not is_whole):
        raise _cut_short(path / "md.idx")
    if version == 5 and ends:
        forms = (path / "mmd.0").read_bytes()
        whole_bytes = max((end for _, end in _records(forms, order + "QQ", sum)), default=0)
        if not whole_bytes or (is_closed and whole_bytes < len(forms)):
            raise _cut_short(path / "mmd.0")
    return len(ends)


def _bp4_ends(records: bytes, order: str) -> tuple[list[int], bool]:
    """Where each step's metadata end in `md.0`, and whether the last record is whole."""
    rest = len(records) % struct.calcsize(order + BP4_RECORD)
    return [
        end for (end,) in struct.iter_unpack(order + BP4_RECORD, records[: len(records) - rest])
    ], not rest


def _bp5_ends(records: bytes, order: str) -> tuple[list[int], bool]:
    found, size = (
        list(_records(records, order + BP5_HEAD, lambda head: head[1])),
        struct.calcsize(order + BP5_HEAD),
    )
    steps = (start + size for start, _ in found if records[start : start + 1] == b"s")
    ends = [sum(struct.unpack_from(order + BP5_STEP, records, at)) for at in steps]
    return ends, (found[-1][1] if found else 0) == len(records)


def _records(
    content: bytes, head: str, length: Callable[[tuple[int, ...]], int]
) -> Iterator[tuple[int, int]]:
    """Where each whole record starts and ends."""
    start, size = 0, struct.calcsize(head)
    while start + size <= len(content):
        if (end := start + size + length(struct.unpack_from(head, content, start))) > len(content):
            return
        yield start, end
        start = end


def _cut_short(path: Path) -> HeadraceError:
    return HeadraceError(f"Cannot read {path} (it is cut short): check that it was written or copied whole.")
