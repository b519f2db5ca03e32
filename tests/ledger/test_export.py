"""The tables against the Ledger, on hand-written books; and what is said of a directory that will not do."""

import re
import subprocess
import sys
import tracemalloc
from pathlib import Path

import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from headrace import HeadraceError, Ledger
from headrace.core.samples import MAX_COUNT, PutId
from headrace.core.settings.run import Run, create_secret
from headrace.core.stored.records import (
    Doubted,
    Dropped,
    Evaluated,
    EventBatch,
    Held,
    HeldOut,
    Lost,
    Offered,
    Phase,
    RankOpened,
    Reason,
    Relayed,
    Unrecorded,
)
from headrace.launch.rundir import free_keepers
from headrace.ledger import facts
from headrace.ledger.export import exporter, tables
from headrace.ledger.export.exporter import Selection
from headrace.ledger.fates import ANY_RANK
from tests.ledger.book import FEEDER, NEIGHBOUR, PUT, SEED, STAGER, Book, span

OTHER, UNHEARD = PutId(1, 9, 6, "particles", 7), PutId(1, 9, 8, "particles", 5)


def stored(book, directory):
    book.store(directory / "keeper-0")
    with free_keepers(1) as keepers:
        (directory / "run.toml").write_text(f"[run]\nkeepers = {keepers}\nseed = {SEED}\n")
    create_secret(directory)
    return Run.open(directory)


def export(run, spans_only=False, **chosen):
    """Each table's rows, with None for a gap."""
    exporter.export(run, run.directory / "out", Selection.parse(**chosen), spans_only)
    files = (run.directory / "out").iterdir()
    return {
        file.stem: [tuple(row.values()) for row in tables.pq.read_table(file).to_pylist()] for file in files
    }


def each_sample(ledger):
    return {
        (*put[:4], index, *fate, ledger.member_of(put.rank))
        for put in ledger.lots()
        for fate, met in ledger.fates(put)
        for index in met.tolist()
    }


def eventful():
    book = Book().write(FEEDER, RankOpened(1, 9), Offered(OTHER, 70, 1.0, 1.0), Unrecorded(1, 9, 2, 3, 40))
    book.write(NEIGHBOUR, Held(span(0, 7, OTHER), 1, NEIGHBOUR), HeldOut(span(0, 3, OTHER)))
    book.write(FEEDER, Relayed(1, 9, 4, 2, 6))
    book.update(span(0, 2)).commit().write(STAGER, Evaluated(1, 4, 0.5))
    book.add(book.entries[-1])  # an event batch may repeat
    book.update(span(2, 3)).restore(1).update(span(3, 4), span(1, 2, UNHEARD)).commit()
    return book.add(Lost(NEIGHBOUR), Lost(FEEDER))


@pytest.fixture(autouse=True)
def in_small_pieces(monkeypatch):
    monkeypatch.setattr(facts, "SEAL_WEIGHT", 0)
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 20)
    monkeypatch.setattr(tables, "ROWS_AT_ONCE", 3)
    monkeypatch.setattr(tables, "SAMPLES_AT_ONCE", 4)


def test_the_tables_of_a_crashed_run_say_what_the_ledger_does(tmp_path):
    found, ledger = export(stored(eventful(), tmp_path)), Ledger.open(tmp_path)
    assert set(found["samples"]) == each_sample(ledger) and len(found["samples"]) == 22
    assert {row[5] for row in found["samples"]} == {"used", "held_out", "dropped", "open"}
    ranges = [(ANY_RANK, 0, 0), (0, 0, 0), (0, 7, 5), (1, 0, 0), (1, 9, 6)]
    assert found["open_ranges"] == ledger.open_ranges() == ranges
    assert found["skipped_steps"] == ledger.skipped_steps() and len(found["skipped_steps"]) == 2
    assert found["unrecorded"] == [(1, 9, 2, 3, 40, "ring_full")]
    assert [(row[0], *row[2:4], *row[6:]) for row in found["versions"]] == [
        (0, 0, True, None, None, None),
        (1, None, True, 0.5, 4, ""),
        (2, None, False, None, None, None),
        (3, 1, True, None, None, None),
        (4, None, True, None, None, None),
    ]
    assert found["contributions"] == [(v.version, *c) for v in ledger.versions() for c in v.contributions]
    assert [(version, int(digest, 16)) for version, digest, _ in found["commits"]] == [
        c[:2] for c in ledger.commits()
    ]


RANGES = st.lists(st.integers(0, PUT.count), min_size=2, max_size=2).map(lambda ends: span(*sorted(ends)))
HOLDERS = st.sampled_from([STAGER, NEIGHBOUR])
ROWS = st.one_of(
    st.builds(Held, RANGES, st.integers(0, 2), HOLDERS),
    st.builds(Doubted, RANGES, st.integers(1, 2), HOLDERS),
    st.builds(Dropped, RANGES, st.just(Reason.TOO_OLD)),
    st.builds(HeldOut, RANGES),
)


@settings(max_examples=60, deadline=None, database=None)
@given(st.lists(ROWS, max_size=12), RANGES)
def test_claims_that_overlap_in_any_way_are_settled_as_the_ledger_does(tmp_path_factory, rows, used):
    book, directory = Book(), tmp_path_factory.mktemp("run")
    for row in rows:
        book.write(STAGER, row)
    found = export(stored(book.update(used).commit().add(Lost(NEIGHBOUR)).turn(Phase.CLOSED), directory))
    assert set(found["samples"]) == each_sample(Ledger.open(directory))
    assert len(found["samples"]) == PUT.count


def test_filters_choose_rows_and_change_none(tmp_path):
    run = stored(eventful(), tmp_path)
    whole = export(run)
    for chosen, wanted in (
        ({"steps": "6-"}, lambda row: row[2] >= 6),
        ({"steps": "5,8", "ranks": "1"}, lambda row: row[2] == 8),
        ({"versions": "2-3"}, lambda row: row[7] == 2),
    ):
        assert export(run, **chosen)["samples"] == list(filter(wanted, whole["samples"])) != []
    assert export(run, steps="100-")["open_ranges"] == whole["open_ranges"]
    assert export(run, ranks="0")["open_ranges"] == whole["open_ranges"][:3]
    assert [row[0] for row in export(run, versions="2-3")["versions"]] == [2, 3]
    assert export(run, ranks="5")["samples"] == []
    assert "reason" in pd.read_parquet(tmp_path / "out/samples.parquet")


def test_spans_alone_take_a_put_of_any_size_and_leave_no_stale_table(tmp_path):
    huge = replace(OTHER, count=MAX_COUNT)
    book = Book().write(
        FEEDER, Offered(huge, 1, 0.0, 1.0), Dropped(span(0, MAX_COUNT, huge), Reason.KEEP_RATE)
    )
    run = stored(book, tmp_path)
    assert "samples" in export(run, ranks="0")
    found = export(run, spans_only=True)
    assert "samples" not in found
    assert [row[8] for row in found["spans"]] == [6, 4, MAX_COUNT]


def test_memory_does_not_grow_with_the_number_of_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "ROWS_AT_ONCE", 500)

    def peak_bytes(steps):
        book = Book()
        for step in range(10, 10 + steps):
            put = replace(PUT, step=step, count=400)
            book.write(STAGER, *(Held(span(n, n + 1, put), 1, STAGER + n % 2) for n in range(put.count)))
        run = stored(book, tmp_path / str(steps))
        tracemalloc.start()
        try:
            written = exporter.export(run, tmp_path / "out", Selection.parse(), spans_only=True).rows["spans"]
            assert written > 400 * steps
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    peak_bytes(1)  # the first export also fills caches
    assert peak_bytes(100) < 2 * peak_bytes(10)


def test_a_damaged_ledger_is_named_and_the_earlier_export_stays(tmp_path):
    run = stored(eventful(), tmp_path)
    export(run)
    before = {file: file.read_bytes() for file in (tmp_path / "out").iterdir()}
    min((tmp_path / "keeper-0/segment").iterdir()).write_bytes(b"rubbish")
    with pytest.raises(HeadraceError, match="no good copy of segment 1"):
        export(run)
    assert {file: file.read_bytes() for file in (tmp_path / "out").iterdir()} == before


def test_a_relative_path_with_a_colon_is_no_uri(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    exporter.export(
        stored(Book(), tmp_path / "run"), out := Path("at-19:56:00/out"), Selection.parse(), False
    )
    assert (out / "samples.parquet").exists()


def test_the_command_says_what_is_wrong_in_a_sentence(tmp_path):
    def said(*arguments):
        code = "from headrace.cli.main import main; main()"
        command = [sys.executable, "-c", code, "ledger", "export", *arguments]
        done = subprocess.run(command, capture_output=True, text=True)
        assert (done.returncode, done.stderr.count("\n")) in ((0, 0), (2, 1))
        return done.stdout + done.stderr

    assert "check the path" in said(tmp_path / "nowhere")
    stored(Book().add(EventBatch(STAGER, 9, b"rubbish", {}, [], [], False)), tmp_path)
    assert re.search("read as crashed.*\n1 record.s. made no sense", said(tmp_path))
    assert "Write the steps '9-3' as" in said(tmp_path, "--steps=9-3")
    assert "choose another --output" in said(tmp_path, "-o", tmp_path / "run.toml")
    (tmp_path / "keeper-0/head.json").write_text("{")
    assert "Cannot read" in said(tmp_path)
    (tmp_path / "keeper-0/head.json").unlink()
    assert "holds no records" in said(tmp_path)
