"""The tables' columns, and writers that hold only a few rows at a time."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

ROWS_AT_ONCE, SAMPLES_AT_ONCE = 1 << 15, 1 << 19

_INT, _REAL, _FLAG, _TEXT = pa.int64(), pa.float64(), pa.bool_(), pa.string()
_WORD, _TIME = pa.dictionary(pa.int32(), pa.string()), pa.timestamp("us")  # UTC
_PUT = {"rank": _INT, "incarnation": _INT, "step": _INT, "kind": _WORD}
_FATE = {"state": _WORD, "reason": _WORD, "version": _INT, "process": _WORD}

COLUMNS = {
    "samples": {**_PUT, "index": _INT, **_FATE, "member": _INT},
    "spans": {
        **_PUT, **_FATE, "samples": _INT, "first_index": _INT, "stride": _INT, "lot_samples": _INT,
        "lot_start": _INT, "member": _INT,
    },
    "versions": {
        "version": _INT, "time": _TIME, "restores": _INT, "survives": _FLAG, "digest": _TEXT, "loss": _REAL,
        "held_out_loss": _REAL, "held_out_samples": _INT, "held_out_steps": _TEXT,
    },
    "contributions": {"version": _INT, "trainer": _INT, "number": _INT, "samples": _INT, "loss": _REAL},
    "metrics": {"version": _INT, "name": _TEXT, "value": _REAL},
    "commits": {"version": _INT, "digest": _TEXT, "time": _TIME},
    "trainer_events": {"trainer": _INT, "name": _TEXT, "what": _TEXT, "version": _INT},
    "members": {
        "member": _INT, "state": _TEXT, "offered": _INT, "used": _INT, "held_out": _INT, "dropped": _INT,
    },
    "open_ranges": {"rank": _INT, "incarnation": _INT, "from_step": _INT},
    "nodes": {"node": _TEXT, "starts": _INT, "may_lack_starts": _FLAG},
    "unrecorded": {
        "rank": _INT, "incarnation": _INT, "first_step": _INT, "last_step": _INT, "samples": _INT,
        "reason": _WORD,
    },
    "skipped_steps": {
        "rank": _INT, "stream": _INT, "first": _INT, "last": _INT, "reason": _TEXT, "after_step": _INT,
        "before_step": _INT,
    },
}  # fmt: skip


class Table:
    """One file. It has its columns even if it gets no rows."""

    def __init__(self, directory: Path, name: str) -> None:
        self.schema, self.written = pa.schema(COLUMNS[name]), 0
        path = directory.absolute() / f"{name}.parquet"  # pyarrow takes a relative one with a colon for a URI
        self._writer = pq.ParquetWriter(path, self.schema, compression="zstd")
        self._rows: list[tuple[Any, ...]] = []

    def extend(self, rows: Iterable[tuple[Any, ...]]) -> None:
        for row in rows:
            self._rows.append(row)
            if len(self._rows) >= ROWS_AT_ONCE:
                self.flush()

    def flush(self) -> None:
        if self._rows:
            columns, self._rows = zip(*self._rows, strict=True), []
            self.write(pa.table([*map(pa.array, columns, self.schema.types)], schema=self.schema))

    def repeated(self, column: str, values: list[Any], which: Any) -> Any:
        """A column that has `values[n]` for each n in `which`."""
        return pa.array(values, self.schema.field(column).type).take(which)

    def write_columns(self, columns: dict[str, Any]) -> None:
        self.write(pa.table(columns, schema=self.schema))

    def write(self, rows: Any) -> None:
        self._writer.write_table(rows)
        self.written += len(rows)

    def close(self) -> None:
        self._writer.close()


class SpanTable(Table):
    """Also writes each span out in `samples`, a row a sample, with arithmetic on whole columns."""

    def __init__(self, directory: Path, samples: Table | None) -> None:
        super().__init__(directory, "spans")
        self._samples = samples

    def write(self, rows: Any) -> None:
        super().write(rows)
        if self._samples is None:
            return
        counts, firsts, strides, sizes, bases = (
            rows[name].to_numpy() for name in ("samples", "first_index", "stride", "lot_samples", "lot_start")
        )
        ends, shared, schema = np.cumsum(counts), rows.select([*_PUT, *_FATE, "member"]), self._samples.schema
        starts = ends - counts
        for at in range(0, ends[-1], SAMPLES_AT_ONCE):
            stop = min(at + SAMPLES_AT_ONCE, ends[-1])
            span = np.repeat(np.arange(len(rows)), ends.clip(at, stop) - starts.clip(at, stop))
            index = (firsts[span] + (np.arange(at, stop) - starts[span]) * strides[span]) % sizes[span]
            index += bases[span]
            self._samples.write(shared.take(span).add_column(len(_PUT), schema.field("index"), [index]))
