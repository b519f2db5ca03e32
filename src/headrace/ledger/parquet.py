"""Claims as Parquet files, which pyarrow writes and DuckDB reads. Only this module knows their layout.

A file has a row for each put, in order of step and rank, with the put's claims in lists. Row groups are
small, so DuckDB finds one put by their statistics without reading the rest. A ledger with no archive never
imports this module, which saves its reader the two libraries' start-up.
"""

import ctypes
import glob
import os
import resource
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from operator import attrgetter
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from headrace.core.samples import PutId
from headrace.core.stored.records import Offered
from headrace.ledger.claims import COLUMNS, PUT_WEIGHT, Claims, Column
from headrace.ledger.threads import ReadingThreads

ROW_GROUP_WEIGHT = 1 << 16
ENGINE_MEMORY = "2GB"
ENGINE_THREADS = 8  # by default it starts one for each core of the machine, and waits for each as it exits
SORTING_THREADS = 3
M_ARENA_MAX = -8

_PUT = {
    "rank": pa.int64(),
    "incarnation": pa.int64(),
    "step": pa.int64(),
    "kind": pa.string(),
    "count": pa.int32(),
    "first": pa.int32(),
}
_OFFER = {"nbytes": pa.int64(), **dict.fromkeys(("keep_share", "blocked_ms", "excused_ms"), pa.float64())}
_LISTS = {name: pa.list_(pa.from_numpy_dtype(dtype)) for name, dtype in COLUMNS.items() if name != "put"}
_SCHEMA = pa.schema({**_PUT, **_OFFER, "arrival": pa.int64(), "claims": pa.int32(), **_LISTS})
# A dictionary for a column that differs from put to put would cost a third more time, and save no space.
_REPETITIVE = ["kind", *(f"{name}.list.element" for name in _LISTS)]


def write_claims(path: Path, batches: Iterable[Claims]) -> None:
    """Give the batches in order of step and rank."""
    with pq.ParquetWriter(
        path.absolute(),
        _SCHEMA,
        compression="zstd",
        use_dictionary=_REPETITIVE,
        write_statistics=["step", "rank"],
    ) as writer:
        for claims in batches:
            if claims.puts:
                puts_a_group = max(1, len(claims.puts) * ROW_GROUP_WEIGHT // claims.weight)
                writer.write_table(_as_table(claims), row_group_size=puts_a_group)


def _as_table(claims: Claims) -> Any:
    order = np.lexsort((claims.ranks, claims.steps))
    with ReadingThreads(1) as thread:  # NumPy sorts without the interpreter lock, which the puts need
        sorting = thread.submit(_claims_by_row, claims, np.argsort(order))
        columns = {name: [*map(attrgetter(name), claims.puts)] for name in _PUT}
        columns |= {name: [offer and getattr(offer, name) for offer in claims.offers] for name in _OFFER}
        columns["arrival"] = claims.arrival
        arrays = {name: pa.array(own, _SCHEMA.field(name).type).take(order) for name, own in columns.items()}
    return pa.table(arrays | sorting.result(), schema=_SCHEMA)


def _claims_by_row(claims: Claims, row_of_put: Column) -> dict[str, Any]:
    # NumPy sorts 16-bit numbers by radix, which is many times faster. Two such passes sort any others.
    by_row = np.argsort(row_of_put.astype(np.uint16).take(claims.put), kind="stable")
    if len(row_of_put) > 1 << 16:
        high = (row_of_put >> 16).astype(np.uint16).take(claims.put)
        by_row = by_row[np.argsort(high[by_row], kind="stable")]
    with ReadingThreads(SORTING_THREADS) as pool:
        columns = pool.map(lambda name: getattr(claims, name).take(by_row), _LISTS)
        lengths = np.empty(len(row_of_put), np.int32)
        lengths[row_of_put] = np.bincount(claims.put, minlength=len(row_of_put))
    offsets = np.concatenate([[0], np.cumsum(lengths)]).astype(np.int32)
    lists = {name: pa.ListArray.from_arrays(offsets, own) for name, own in zip(_LISTS, columns, strict=True)}
    return {"claims": lengths, **lists}


class Engine:
    """Queries over such files. Threads may share it. Each method raises OSError if a file cannot be read."""

    def __init__(self) -> None:
        self._databases: dict[int, duckdb.DuckDBPyConnection] = {}  # by process

    @property
    def _database(self) -> duckdb.DuckDBPyConnection:
        """A forked child has none of DuckDB's threads, so a query of its parent's database would hang."""
        if (database := self._databases.get(os.getpid())) is None:
            # No query here needs to spill, and none may write in the working directory or fetch an extension.
            settings = {
                "memory_limit": ENGINE_MEMORY,
                "threads": min(ENGINE_THREADS, len(os.sched_getaffinity(0))),
                "temp_directory": "",
                "autoinstall_known_extensions": False,
            }
            if int(duckdb.__version__.partition(".")[0]) >= 2:  # or it starts four more for each core
                settings["async_threads"] = settings["threads"]
            if resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:
                ctypes.CDLL(None).mallopt(M_ARENA_MAX, 1)  # or glibc reserves 64 MB for each thread
            database = duckdb.connect(config={**settings})  # type: ignore[dict-item]
            database.execute("SET GLOBAL enable_external_file_cache = false")
            database = self._databases.setdefault(os.getpid(), database)
        return database

    def claims(self, paths: Sequence[Path], steps: tuple[int, int], ranks: tuple[int, int]) -> Claims:
        """In the order of the files, which DuckDB keeps. Both ranges include their ends."""
        table = self._query("*", paths, f"WHERE {_between('step', steps)} AND {_between('rank', ranks)}")
        puts = _puts(table)
        offered = zip(puts, *(table[name].to_pylist() for name in _OFFER), strict=True)
        return Claims(
            puts,
            [None if fields[1] is None else Offered(*fields) for fields in offered],
            table["arrival"].to_pylist(),
            np.repeat(np.arange(len(puts), dtype=np.int32), _numbers(table["claims"].chunks, np.int32)),
            **{name: _numbers([c.flatten() for c in table[name].chunks], COLUMNS[name]) for name in _LISTS},
        )

    def puts(self, paths: Sequence[Path]) -> list[PutId]:
        return _puts(self._query(f"DISTINCT {', '.join(_PUT)}", paths, ""))

    def offered_puts(self, paths: Sequence[Path], steps: Iterable[int]) -> list[PutId]:
        where = f"WHERE nbytes IS NOT NULL AND step IN ({', '.join(map(str, steps))})"
        return _puts(self._query(", ".join(_PUT), paths, where))

    def weights(self, paths: Sequence[Path], by: str, steps: tuple[int, int]) -> dict[int, int]:
        """Claims.weight for each "step" or each "rank"."""
        weight = f"sum(claims + {PUT_WEIGHT})::BIGINT AS weight"
        table = self._query(f"{by}, {weight}", paths, f"WHERE {_between('step', steps)} GROUP BY {by}")
        return dict(zip(table[by].to_pylist(), table["weight"].to_pylist(), strict=True))

    def _query(self, columns: str, paths: Sequence[Path], rest: str) -> Any:
        try:
            with _quoted(paths) as files, self._database.cursor() as cursor:
                query = f"SELECT {columns} FROM read_parquet([{files}], hive_partitioning = false) {rest}"
                return cursor.sql(query).to_arrow_table()
        except duckdb.Error as error:
            raise OSError(str(error).partition("\n")[0]) from None


@contextmanager
def _quoted(paths: Sequence[Path]) -> Iterator[str]:
    """By their folders' descriptors. DuckDB takes a path for a pattern, in which no backslash can stand."""
    with ExitStack() as exits:
        folders: dict[Path, int] = {}
        for folder in {path.parent for path in paths}:
            folders[folder] = os.open(folder, os.O_PATH)
            exits.callback(os.close, folders[folder])
        names = (f"/proc/self/fd/{folders[path.parent]}/{glob.escape(path.name)}" for path in paths)
        yield ", ".join("'" + name.replace("'", "''") + "'" for name in names)


def _between(column: str, ends: tuple[int, int]) -> str:
    return f"{column} BETWEEN {ends[0]:d} AND {ends[1]:d}"


def _puts(table: Any) -> list[PutId]:
    return list(map(PutId, *(table[name].to_pylist() for name in _PUT)))


def _numbers(chunks: list[Any], dtype: Any) -> Column:
    """Through the buffers, since pyarrow's own conversion imports pandas."""
    size = np.dtype(dtype).itemsize
    views = [np.frombuffer(c.buffers()[1], dtype, len(c), c.offset * size) for c in chunks if len(c)]
    return np.concatenate(views) if views else np.empty(0, dtype)
