"""Some samples of one kind, as one run of bytes: the kind, the count, keys, row offsets, then each field."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.harness.samples import Integers, Keys
from benchmarks.harness.workload import WORD_BYTES, Kind
from headrace import Ragged

Bytes = NDArray[np.uint8]


@dataclass
class Piece:
    kind: int
    keys: Keys
    offsets: Integers
    columns: list[Bytes]  # one for each field, with a row in each line
    nbytes: int

    @classmethod
    def read(cls, kinds: tuple[Kind, ...], data: Bytes) -> "Piece":
        words = data.view(np.int64)
        kind, count = words[:2].tolist()
        keys, offsets = words[2 : 2 + count].view(np.uint64), words[2 + count : 3 + 2 * count]
        rows, at, columns = int(offsets[-1]), WORD_BYTES * (3 + 2 * count), []
        for field in kinds[kind].fields:
            columns.append(data[at : at + rows * field.row_bytes].reshape(rows, field.row_bytes))
            at += rows * field.row_bytes
        return cls(kind, keys, offsets, columns, at)

    @classmethod
    def lay_out(cls, kinds: tuple[Kind, ...], kind: int, keys: Keys, rows: Integers, room: Bytes) -> "Piece":
        """The caller fills in the columns."""
        head = np.concatenate([[kind, len(keys)], keys.view(np.int64), [0], np.cumsum(rows)])
        room.view(np.int64)[: len(head)] = head
        return cls.read(kinds, room)

    def fields(self, kinds: tuple[Kind, ...]) -> dict[str, Any]:
        spec, fields = kinds[self.kind], {}
        for field, column in zip(spec.fields, self.columns, strict=True):
            values = column.reshape(-1).view(field.dtype).reshape(-1, *field.shape)
            fields[field.name] = Ragged(values, self.offsets) if spec.mean_rows else values
        return fields


def most_bytes(kinds: tuple[Kind, ...], samples: int) -> int:
    """That this many samples can take, in one piece for each kind."""
    largest = max(kind.largest_bytes for kind in kinds)
    return samples * (largest + 2 * WORD_BYTES) + 3 * WORD_BYTES * len(kinds)
