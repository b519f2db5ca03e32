"""What a small question reads and holds does not grow with the put, or with the run."""

import random
import tracemalloc

import pytest
from msgspec.structs import replace
from rich.console import Console

from headrace import Ledger
from headrace.cli import report
from headrace.core.settings.config import Config, LedgerSettings
from headrace.core.stored.archive import ArchivePart
from headrace.core.stored.records import Dropped, FileRef, Offered, Reason, Segment
from headrace.ledger import facts, step_index
from tests.ledger.answers import answers
from tests.ledger.book import FEEDER, PUT, Book, span
from tests.ledger.test_archive import compacted


def drifting(steps, ranks=2):
    """Rank r takes r + 1 steps for each of rank 0's."""
    book = Book()
    for step in range(10, steps):
        for rank in range(ranks):
            put = replace(PUT, rank=rank, step=step * (rank + 1))
            book.write(FEEDER, Offered(put, 1, 1.0, 1.0)).update(span(0, 10, put))
        book.commit()
    return book


def test_telling_one_fate_of_a_large_put_takes_no_memory_for_the_others(capsys):
    put = replace(PUT, step=20, count=20_000_000)
    book = Book().write(FEEDER, Offered(put, 1, 1.0, 1.0), Dropped(span(0, put.count, put), Reason.RING_FULL))
    ledger = Ledger([Segment(1, None, 0.0, book.entries)], Config(), lambda _: b"")
    tracemalloc.start()
    report.tell_fate(ledger, "0:20:7", None, Console(width=200))
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert "dropped, reason ring_full" in capsys.readouterr().out
    assert peak < put.count


def test_the_steps_between_two_that_are_wanted_are_not_read(tmp_path, monkeypatch):
    _, ledger = compacted(drifting(30, ranks=1), tmp_path, LedgerSettings(), every=4)
    monkeypatch.setattr(facts, "BATCH_WEIGHT", ledger._facts.select(facts.EVERY, facts.EVERY).weight // 4)
    batches = ledger.judged({10, 29}.__contains__)
    assert [[put.step for put in judged.claims.puts] for judged in batches] == [[10], [29]]


def test_one_fate_is_told_from_few_parts_though_ranks_drift_apart(tmp_path, monkeypatch):
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 1)
    plain, ledger = compacted(drifting(60), tmp_path, LedgerSettings(), every=3)
    ledger._facts._paths.clear()
    sample = 0, 7, 55, "tiles", 3
    assert ledger.fate(sample) == plain.fate(sample) and plain.fate(sample).state == "used"
    assert len(ledger._facts.parts) > 30 and len(ledger._facts._paths) <= 2


@pytest.mark.parametrize("shrink_after_s", [0, 6])
def test_the_index_changes_no_answer(tmp_path, monkeypatch, shrink_after_s):
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 100)
    settings = LedgerSettings(shrink_after_s=shrink_after_s)
    plain, ledger = compacted(drifting(30, ranks=3), tmp_path, settings, every=3)
    assert any(part.index for part in ledger._facts.parts if part.shrunk == bool(shrink_after_s))
    for lot in random.Random(0).sample(plain.lots(), len(plain.lots())):
        assert ledger.fate((*lot[:4], 3)).state == plain.fate((*lot[:4], 3)).state
    assert answers(ledger)["totals"] == answers(plain)["totals"]


@pytest.mark.parametrize("seed", range(5))
def test_a_search_finds_every_part_with_the_step_and_reads_few_indexes(seed):
    """Also after old parts have been joined, as shrinking does, and where some have no index."""
    draw, parts, owns, files = random.Random(seed), [], [], {}

    def place(at, own, last_segment, indexed=True):
        file = FileRef("archive", len(files), 0, 0)
        files[file] = step_index.build(own, parts[:at], files.get)
        part = ArchivePart(file, (), None, None, 0, 0, last_segment, 0.0, index=file if indexed else None)
        parts.insert(at, part)
        owns.insert(at, own)

    joined = 0
    for number in range(1, 2000):
        own = {rank: (number * speed, (number + 1) * speed) for rank, speed in enumerate((1, 2, 7))}
        place(len(parts), own, number, indexed=draw.random() > 0.002)
        if seed and number > 100 and number % 50 == 0:
            due = slice(joined, joined + draw.randint(1, 16))
            own = step_index.cover(each for own in owns[due] for each in own.items())
            last_segment = parts[due][-1].last_segment
            del parts[due], owns[due]
            place(joined, own, last_segment)
            joined += 1
    for step in draw.sample(range(2000), 100):
        read = []

        def has(own, step=step):
            return own[0][0] <= step <= own[0][1]

        def load(file, read=read):
            read.append(file)
            return files[file]

        found = step_index.search(parts, lambda _: True, has, load)
        assert found == [part for part, own in zip(parts, owns, strict=True) if has(own) or not part.index]
        assert len(read) < 100
