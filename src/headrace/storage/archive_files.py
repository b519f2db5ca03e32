"""Goes through the archive's files a slice at a time, so that a long run holds a keeper's loop no longer.

A manifest lists every part, and gains tens of thousands a day. A thread would not help, as decoding it holds
the interpreter's lock. So the work is written as generators, which yield wherever the loop may have a turn.
"""

import struct
from bisect import bisect_right
from collections.abc import Callable, Generator, Iterator

from msgspec import msgpack

from headrace.core.host import Host, T
from headrace.core.stored import migrations
from headrace.core.stored.archive import ArchivePart, Manifest
from headrace.core.stored.records import FileRef

SLICE = 256  # files
RECORD = struct.Struct(">QQQ")  # a file's number, digest and size, whose bytes compare as they do
PAGE_BYTES = 256 * RECORD.size

Work = Generator[None, None, T]


def in_slices(host: Host, work: Work[T], done: Callable[[T], None], on_slice: Callable[[], None]) -> None:
    """Work that never yields is done before this returns."""
    try:
        next(work)
    except StopIteration as end:
        result = end.value
    else:
        on_slice()
        return host.after(0, lambda: in_slices(host, work, done, on_slice))
    done(result)


def paced(files: Iterator[FileRef], action: Callable[[FileRef], object]) -> Work[None]:
    for count, file in enumerate(files, 1):
        action(file)
        if count % SLICE == 0:
            yield


class FileSet:
    """Files of the archive, in order. They are packed in pages, so even freeing them all is quick."""

    def __init__(self) -> None:
        self._pages = [bytearray()]
        self._firsts: list[bytes] = []  # the first record of each page but the first
        self._count = 0

    def __len__(self) -> int:
        return self._count

    def __contains__(self, file: object) -> bool:
        if not isinstance(file, FileRef) or file.kind != "archive":
            return False
        index, end = self._place_after(record := _pack(file))
        return self._pages[index].endswith(record, 0, end)

    def __iter__(self) -> Iterator[FileRef]:
        return (FileRef("archive", *fields) for page in self._pages for fields in RECORD.iter_unpack(page))

    def add(self, file: FileRef) -> None:
        index, end = self._place_after(record := _pack(file))
        if (page := self._pages[index]).endswith(record, 0, end):
            return
        page[end:end] = record
        self._count += 1
        if len(page) == 2 * PAGE_BYTES:
            self._pages[index : index + 1] = page[:PAGE_BYTES], page[PAGE_BYTES:]
            self._firsts.insert(index, bytes(page[PAGE_BYTES : PAGE_BYTES + RECORD.size]))

    def after(self, file: FileRef | None) -> FileRef | None:
        """The next by generation and digest, or the first. That file need not be in the set."""
        index, end = self._place_after(_pack(file)) if file else (0, 0)
        rest = b"".join(self._pages[index : index + 2])[end:]
        return FileRef("archive", *RECORD.unpack_from(rest)) if rest else None

    def _place_after(self, record: bytes) -> tuple[int, int]:
        """A page, and the offset in it of the first record that is greater."""
        page, size = self._pages[index := bisect_right(self._firsts, record)], RECORD.size
        return index, size * bisect_right(
            range(0, len(page), size), record, key=lambda at: bytes(page[at : at + size])
        )


def _pack(file: FileRef) -> bytes:
    # Anybody may have put a file with a longer number in the directory.
    return RECORD.pack(file.number % 2**64, file.digest, file.nbytes)


def take_listing(listing: list[FileRef]) -> Work[FileSet]:
    """Empties the listing."""
    files = FileSet()
    yield from paced((listing.pop() for _ in range(len(listing))), files.add)
    return files


def named_by(manifest: memoryview) -> Iterator[FileRef]:
    """As `Manifest.files`, but it decodes only as far as it has been read, and the summary comes last."""
    fields, at = _header(manifest, 0)
    for _ in range(fields // 2):
        key, at = at, _skip(manifest, at)
        if msgpack.decode(manifest[key:at]) != "parts":
            at = _skip(manifest, at)
            continue
        before, (parts, at) = manifest[:at], _header(manifest, at)
        for _ in range(parts):
            start, at = at, _skip(manifest, at)
            yield from _decode_part(manifest[start:at]).files()
        yield from migrations.decode(b"".join([before, msgpack.encode([]), manifest[at:]]), Manifest).files()


# MessagePack says where a value ends only to one who walks through it, and msgspec does not stop half way.

_decode_part = msgpack.Decoder(ArchivePart).decode
_NUMBER_BYTES = dict(zip(range(0xCA, 0xD4), (4, 8, 1, 2, 4, 8, 1, 2, 4, 8), strict=True))
# By its first byte: the bytes that a value's length has, and the values that follow for each unit of it.
_SIZED = {0xC4: (1, 0), 0xC5: (2, 0), 0xC6: (4, 0), 0xD9: (1, 0), 0xDA: (2, 0), 0xDB: (4, 0)}
_SIZED |= {0xDC: (2, 1), 0xDD: (4, 1), 0xDE: (2, 2), 0xDF: (4, 2)}


def _header(data: memoryview, at: int) -> tuple[int, int]:
    """How many values this one contains, and where they or the next begin. It knows no extension types."""
    first, at = data[at], at + 1
    if first in _SIZED:
        width, values = _SIZED[first]
        length = int.from_bytes(data[at : at + width], "big")
        return (values * length, at + width) if values else (0, at + width + length)
    if 0x80 <= first < 0xA0:  # a short map or array
        return (first & 0xF) * (2 if first < 0x90 else 1), at
    return 0, at + (first & 0x1F if 0xA0 <= first < 0xC0 else _NUMBER_BYTES.get(first, 0))


def _skip(data: memoryview, at: int) -> int:
    left = 1
    while left:
        more, at = _header(data, at)
        left += more - 1
    return at
