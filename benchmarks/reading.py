"""Reading a ledger of the target's shape: all in memory, as `Ledger` does, and streamed out as Parquet.

The segments are written straight to the disk, with the rows and receipts of `python -m benchmarks ledger`.
Each reader has a fresh process, so that its peak memory is its own.
"""

import argparse
import multiprocessing
import resource
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

import headrace
from benchmarks.harness.drive import ROOT
from benchmarks.ledger.writers import LOT_SAMPLES, RANKS_A_NODE, ROUNDS_A_STEP, STEP_S, Traffic
from headrace.core import records
from headrace.core.columns import checksum
from headrace.core.records import Held
from headrace.core.tickets import Span
from headrace.launch.ports import free_keepers
from headrace.launch.rundir import create_run
from headrace.ledger.export.selection import Selection
from headrace.wire.run import Run


def entries(traffic: Traffic, number: int) -> Iterator[records.Entry]:
    lots, ids = traffic.lots(number // ROUNDS_A_STEP), traffic.stager_ids()
    rows: defaultdict[int, list[records.Row]] = defaultdict(list)
    fresh: defaultdict[int, list[Span]] = defaultdict(list)
    for lot in lots if number % ROUNDS_A_STEP == 0 else ():
        feeder = 1 + lot.rank // RANKS_A_NODE
        rows[feeder] += records.Offered(lot, 0, 1.0, 1.0), Held(Span(lot, 0, lot.count), 0, feeder)
    for rank, lo, hi, intake, keeper in traffic.blocks(number).T.tolist():
        span, hop = Span(lots[rank], lo, hi), 1 if keeper == intake else 2
        rows[1 + rank // RANKS_A_NODE].append(Held(span, 1, ids[intake]))
        for writer in {intake, keeper}:
            rows[ids[writer]].append(Held(span, hop, ids[keeper]))
        fresh[ids[keeper]].append(span)
    for writer, own in rows.items():
        yield records.Page(writer, number + 1, records.pack_rows(own), {}, [], [], False)
    bundles = [
        records.Bundle(
            number, stager, 1, [records.Contribution(stager, number, 1, 0.5)], sum(map(len, spans)), 0,
            records.pack_spans(spans),
        )
        for stager, spans in fresh.items()
    ]  # fmt: skip
    yield records.Version(records.Decision(number), bundles, time.time())
    if number == traffic.rounds - 1:
        yield records.PhaseChange(records.Phase.CLOSED, time.time())


def write(directory: Path, traffic: Traffic) -> int:
    """Returns the ledger's bytes."""
    (directory / "segment").mkdir(parents=True)
    last, nbytes = None, 0
    for number in range(traffic.rounds):
        data = msgspec.msgpack.encode(records.Segment(number + 1, last, 0.0, list(entries(traffic, number))))
        last, nbytes = records.FileRef("segment", number + 1, checksum(data), len(data)), nbytes + len(data)
        (directory / "segment" / last.name).write_bytes(data)
    (directory / "head.json").write_bytes(msgspec.json.encode(records.Head(segment=last)))
    return nbytes


def read(directory: Path, how: str) -> dict[str, Any]:
    began, output = time.process_time(), directory / "tables"
    if how == "ledger":
        figures = {"found": headrace.Ledger.open(directory).totals()["used"]}
    else:
        from headrace.ledger.export.exporter import export

        rows = export(Run.open(directory), output, Selection.parse(), spans_only=how == "spans").rows
        figures = {
            "found": rows[how],
            "parquet_mb": round((output / f"{how}.parquet").stat().st_size / 1e6, 1),
        }
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    return {"cpu_s": round(time.process_time() - began, 1), "peak_mb": peak_mb, **figures}


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks reading", description=__doc__)
    parser.add_argument("--feeders", type=int, default=256, help="with 8 ranks each, and 8 for each stager")
    parser.add_argument("--steps", type=int, default=4, help=f"each is {STEP_S:.0f} s of the run")
    parser.add_argument("--under", type=Path, default=ROOT / "runs", metavar="DIR", help="on a real disk")
    options = parser.parse_args(argv)
    traffic = Traffic(options.feeders, options.feeders // 8, options.steps * ROUNDS_A_STEP, 0.0)
    options.under.mkdir(parents=True, exist_ok=True)
    fresh = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1)
    with fresh, tempfile.TemporaryDirectory(dir=options.under) as name, free_keepers(1) as keepers:
        create_run(directory := Path(name), {"run": {"keepers": keepers}})
        nbytes = fresh.submit(write, directory / "keeper-0", traffic).result()
        return {
            "offered": traffic.ranks * LOT_SAMPLES * options.steps,
            "block_samples": traffic.block,
            "ledger_mb": round(nbytes / 1e6, 1),
            **{how: fresh.submit(read, directory, how).result() for how in ("ledger", "spans", "samples")},
        }
