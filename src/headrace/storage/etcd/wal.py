"""Reads the end of a member's write-ahead log from its files, since etcd tells it only once it has voted.

A file is a row of frames: 8 bytes of length, a protobuf record (type, checksum, data), and padding. Each
checksum goes on from the one before. Only the last are checked here, to step over a write that a power cut
tore. The rest are left to etcd, which refuses to start on a damaged log.

Files are read and never mapped, since a sector that cannot be read would then kill the process.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple

METADATA, ENTRY, SNAPSHOT = 1, 2, 5  # types of record, and then the numbers of their fields
MEMBER_ID = 1
ENTRY_TERM, ENTRY_INDEX = 2, 3
SNAPSHOT_INDEX, SNAPSHOT_TERM = 1, 2
RECORD_CHECKSUM, RECORD_DATA_TAG = 2, 0x1A
LENGTH_BYTES, HEAD_BYTES = 8, 9  # of a frame: its length, and that with its record's first tag
BLANK_SECTOR = bytes(512)


class LogPosition(NamedTuple):
    term: int  # of the last entry
    last_index: int
    member_id: int


def read_log(data_directory: Path) -> LogPosition | None:
    """None if there is no log, or it makes no sense."""
    try:
        for path in sorted(data_directory.glob("member/wal/*.wal"), reverse=True):
            with path.open("rb") as file:
                last = _last_records(file)
            ends = [(last[ENTRY][ENTRY_TERM], last[ENTRY][ENTRY_INDEX])] if ENTRY in last else []
            if SNAPSHOT in last:  # one that the leader sent lies beyond the entries
                ends.append((last[SNAPSHOT][SNAPSHOT_TERM], last[SNAPSHOT][SNAPSHOT_INDEX]))
            if ends:
                return LogPosition(*max(ends), last[METADATA][MEMBER_ID])
    except (OSError, ValueError, LookupError):
        pass
    return None


class LogExtent(NamedTuple):
    """How far a log goes. A later extent compares as greater."""

    file: str = ""
    frames_bytes: int = 0
    file_bytes: int = 0


def measure_log(data_directory: Path, earlier: LogExtent | None = None) -> LogExtent:
    """Reads only the frames after `earlier`, so it is cheap enough to follow a live log. Raises OSError."""
    if not (path := max(data_directory.glob("member/wal/*.wal"), default=None)):
        return LogExtent()
    at = earlier.frames_bytes if earlier and earlier.file == path.name else 0
    with path.open("rb") as file:
        file_bytes = os.fstat(file.fileno()).st_size
        while 0 < (nbytes := _frame_bytes(os.pread(file.fileno(), HEAD_BYTES, at))) <= file_bytes - at:
            at += nbytes
    return LogExtent(path.name, at, file_bytes)


def whole_extent(data_directory: Path) -> LogExtent:
    """As `measure_log`, less what etcd would drop as it starts. It reads all of the last file."""
    extent = measure_log(data_directory)
    with (data_directory / "member/wal" / extent.file).open("rb") as file:
        return extent._replace(frames_bytes=sum(map(len, _frames(file))))


def _frame_bytes(head: bytes) -> int:
    """0 if no frame begins so."""
    length = int.from_bytes(head[:8], "little")
    return 8 + (length & (1 << 56) - 1) + (length >> 56 & 7) if length and head[8:] == b"\x08" else 0


def _frames(file: BinaryIO) -> Iterator[bytes]:
    """Up to the first that has lost a sector. etcd takes that for a torn write, and drops the rest."""
    left, before = os.fstat(file.fileno()).st_size, b""
    while HEAD_BYTES < (nbytes := _frame_bytes(head := file.read(HEAD_BYTES))) <= left:
        yield (frame := head + file.read(nbytes - HEAD_BYTES))
        if BLANK_SECTOR in frame and not _is_whole(frame, before):
            return
        left, before = left - nbytes, frame


def _last_records(file: BinaryIO) -> dict[int, dict[int, int]]:
    """The leading integer fields of the last whole record of each type that we use."""
    kinds, bounds = [], [0]
    for each in _frames(file):
        kinds.append(each[HEAD_BYTES])
        bounds.append(bounds[-1] + len(each))

    def frame(number: int) -> bytes:
        return os.pread(file.fileno(), bounds[number + 1] - bounds[number], bounds[number])

    while len(kinds) > 1 and not _is_whole(frame(len(kinds) - 1), before=frame(len(kinds) - 2)):
        kinds.pop()
    last, records = {kind: number for number, kind in enumerate(kinds)}, {}
    for kind in last.keys() & {METADATA, ENTRY, SNAPSHOT}:
        _, data_tag = _integers(content := frame(last[kind]), LENGTH_BYTES)
        _, data = _varint(content, data_tag + 1)
        records[kind], _ = _integers(content, data)
    return records


def _is_whole(frame: bytes, before: bytes) -> bool:
    with contextlib.suppress(ValueError, LookupError):
        (fields, data_tag), (earlier, _) = _integers(frame, LENGTH_BYTES), _integers(before, LENGTH_BYTES)
        length, data = _varint(frame, data_tag + 1)
        checksum = _crc32c(frame[data : data + length], earlier[RECORD_CHECKSUM])
        return frame[data_tag] == RECORD_DATA_TAG and checksum == fields[RECORD_CHECKSUM]
    return False


def _crc_of_byte(crc: int) -> int:
    for _ in range(8):
        crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc


CRC_TABLE = [_crc_of_byte(byte) for byte in range(256)]


def _crc32c(data: bytes, earlier: int) -> int:
    crc = earlier ^ 0xFFFFFFFF
    for byte in data:
        crc = CRC_TABLE[(crc ^ byte) & 0xFF] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def _integers(content: bytes, at: int) -> tuple[dict[int, int], int]:
    """Fields 1, 2, ... for as long as they are integers, and where they end."""
    fields: dict[int, int] = {}
    while at < len(content) and content[at] == (len(fields) + 1) << 3:
        number = len(fields) + 1
        fields[number], at = _varint(content, at + 1)
    return fields, at


def _varint(content: bytes, at: int) -> tuple[int, int]:
    value = 0
    for place, byte in enumerate(content[at : at + 10]):
        value |= (byte & 0x7F) << 7 * place
        if byte < 0x80:
            return value, at + place + 1
    raise ValueError("not a varint")
