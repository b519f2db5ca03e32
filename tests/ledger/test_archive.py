"""Compacted and shrunk ledgers against the same records left in their segments; and damage to the archive."""

import multiprocessing
import random
import shutil
import subprocess
import sys
import tracemalloc
import zlib
from collections import Counter

import msgspec
import psutil
import pytest
from msgspec.structs import replace

import headrace
from headrace import HeadraceError, Ledger
from headrace.core.samples import PutId
from headrace.core.settings.config import MB, Config, LedgerSettings
from headrace.core.settings.run import Run
from headrace.core.stored.records import (
    SEGMENT_START_BYTES,
    Commit,
    CommitPointer,
    Doubted,
    Dropped,
    EventBatch,
    Held,
    HeldOut,
    KeptCheckpoint,
    Lost,
    Offered,
    Phase,
    Reason,
    SavedMetrics,
    Segment,
    Superseded,
    pack_rows,
)
from headrace.launch.rundir import create_run
from headrace.ledger import claims, compaction, decoding, facts, fold
from headrace.ledger.compaction import compact, compact_for_keeper
from headrace.ledger.source import Source
from tests.ledger.answers import answers
from tests.ledger.book import FEEDER, NEIGHBOUR, PUT, SEED, STAGER, Book, span
from tests.ledger.test_export import eventful, stored
from tests.simulator.compactor import records_of
from tests.simulator.storage import Platter
from tests.system.rig import HEADRACE


def random_book(seed, honest):
    """If not `honest`, claims overlap in any way and event batches come again, changed or not."""
    draw, book = random.Random(seed), Book()
    puts = [PutId(rank, 7, step, kind, 12) for rank in (1, 2) for step in (1, 2, 3) for kind in ("a", "é")]
    undecided = [span(lo, lo + 3, put) for put in puts for lo in range(0, 12, 3)]
    draw.shuffle(undecided)

    def any_span():
        return span(*sorted(draw.randrange(13) for _ in range(2)), draw.choice(puts))

    while undecided:
        final = undecided.pop() if honest or draw.random() < 0.7 else any_span()
        holder = draw.choice([FEEDER, STAGER, NEIGHBOUR])
        book.write(FEEDER, draw.choice([Held, Doubted])(any_span(), draw.randrange(3), holder))
        book.write(FEEDER, Offered(draw.choice(puts), 1, draw.random(), draw.uniform(0, 600)))
        match draw.randrange(8):
            case 0 | 1 | 2:
                book.update(final)
            case 3:
                book.write(STAGER, Dropped(final, draw.choice([Reason.TOO_OLD, Reason.RUN_ENDED])))
            case 4 if not honest:
                again = draw.choice([entry for entry in book.entries if isinstance(entry, EventBatch)])
                book.write(STAGER, HeldOut(final)).add(draw.choice([again, replace(again, rows=b"other")]))
            case 5:
                book.commit()
            case 6 if draw.random() < 0.5:
                book.restore(book.committed.file.number)
    return book.write(NEIGHBOUR, Superseded(FEEDER)).add(Lost(NEIGHBOUR))


def compacted(book, directory, settings, every=20, most_kept=1000):
    """The book read from its segments alone, and read with an archive of all but the last few."""
    disk, pointer, segments = Platter(), CommitPointer(), []
    for number, at in enumerate(range(0, len(book.entries), 2), 1):
        segments.append(Segment(number, pointer.segment, float(number), book.entries[at : at + 2]))
        data = msgspec.msgpack.encode(segments[-1])
        pointer = replace(pointer, segment=book.file("segment", number, data))
        disk.files[pointer.segment] = data
        kept = (KeptCheckpoint(each) for each in segments[-1].entries if isinstance(each, Commit))
        pointer = replace(pointer, history=(*pointer.history, *kept)[-most_kept:])
        if number % every == 0:
            archive, files = compact(pointer, *records_of(pointer, [disk]), settings, directory)
            disk.files |= {file: (directory / file.name).read_bytes() for file in files}
            pointer = replace(pointer, archive=archive)
    archive, later = records_of(pointer, [disk])
    return (
        Ledger(segments, Config(), lambda _: b""),
        Ledger([segment for _, segment in later], Config(), lambda _: b"", archive=archive),
    )


@pytest.mark.parametrize("batch_weight", [100, facts.BATCH_WEIGHT], ids=["in batches", "read whole"])
@pytest.mark.parametrize("seed", range(3))
def test_compaction_changes_no_answer_whatever_the_records_say(tmp_path, monkeypatch, seed, batch_weight):
    (directory := tmp_path / "it's [odd]=1").mkdir()
    monkeypatch.setattr(facts, "BATCH_WEIGHT", batch_weight)
    plain, archived = compacted(random_book(seed, honest=False), directory, LedgerSettings())
    found, expected = answers(archived), answers(plain)
    # An event batch that changed is told after the other flaws, if the first is in an earlier part.
    assert [v.promise for v in found.pop("audit")] == [v.promise for v in expected.pop("audit")] != []
    assert found == expected
    assert archived.audit()[-1] == plain.audit()[-1]


def test_a_batch_that_differs_from_its_archived_self_fails_the_audit(tmp_path):
    book = Book().update(span(0, 6))
    batch = book.entries[-2]
    _, same = compacted(
        Book().update(span(0, 6)).add(batch, batch, batch), tmp_path, LedgerSettings(), every=5
    )
    _, changed = compacted(
        book.add(batch, batch, replace(batch, rows=b"")), tmp_path, LedgerSettings(), every=5
    )
    assert same.audit() == [] and "two different event batches 1" in str(changed.audit())


@pytest.mark.parametrize("honest", [True, False])
@pytest.mark.parametrize("seed", range(3))
def test_shrinking_keeps_every_state_reason_and_total(tmp_path, seed, honest):
    plain, shrunk = compacted(
        random_book(seed, honest), tmp_path, LedgerSettings(shrink_after_s=15), every=10
    )
    found, expected = answers(shrunk, versions=False), answers(plain, versions=False)
    assert {v.promise for v in found.pop("audit")} == {v.promise for v in expected.pop("audit")}
    assert found == expected
    used = [fate for put in shrunk.lots() for fate, _ in shrunk.fates(put) if fate.state == "used"]
    assert {fate.version is None for fate in used} == {True, False}


def test_a_version_that_a_restore_could_still_undo_does_not_shrink(tmp_path):
    book = Book().update(span(0, 6))
    for _ in range(20):
        book.write(STAGER)
    _, ledger = compacted(book.restore(0).write(STAGER), tmp_path, LedgerSettings(shrink_after_s=1), every=2)
    assert ledger.fates(PUT)[0][0] == ("dropped", "rolled_back", 1, None)


@pytest.mark.skipif(not decoding.NATIVE, reason="there was no compiler")
def test_the_native_decoder_agrees_with_python_on_sound_and_garbled_batches(monkeypatch):
    draw, big = random.Random(0), PutId(70_000, 1 << 61, 300, "k" * 40, 100_000)
    rows = [Offered(big, 1, 0.5, 1.0), Held(span(3, 70_000, big), 1, 1 << 62), Doubted(span(0, 2), 2, 5)]
    rows += [Superseded(4), Dropped(span(2, 4), Reason.TOO_OLD), HeldOut(span(4, 5))]
    event_batches = [sound := zlib.decompress(pack_rows(rows))]
    for at in (draw.randrange(len(sound)) for _ in range(3000)):
        event_batches.append(sound[:at] + draw.randbytes(draw.choice([0, 1, 1, 2])) + sound[at + 1 :])

    def decode(*event_batches):
        builder = decoding.ClaimsBuilder((flaws := []).append)
        rest = [*builder.decode([(batch, None) for batch in event_batches])]
        made = builder.build(0)
        named = [made.puts[place] for place in made.put]
        columns = [getattr(made, name).tolist() for name in claims.COLUMNS if name != "put"]
        # Puts that only a senseless event batch named first may come in another order.
        puts = [*zip(made.puts, made.offers, strict=True)]
        puts = puts if len(event_batches) == 1 else sorted(map(repr, puts))
        return repr(([None if isinstance(r, ValueError) else r for r in rest], flaws, puts, named, columns))

    event_batches = [*map(zlib.compress, event_batches), b"", pack_rows(rows)[:-1], pack_rows(rows) + b"more"]
    assert decoding._decode_natively([(event_batches[0], None)])[0].ends == [4]
    native = [*map(decode, event_batches), decode(*event_batches[-400:])]
    monkeypatch.setattr(decoding, "native_decode", None)
    assert native == [*map(decode, event_batches), decode(*event_batches[-400:])]


@pytest.mark.parametrize("seed", range(3))
def test_decoding_chunks_side_by_side_changes_no_answer(monkeypatch, seed):
    book = random_book(seed, honest=False)
    expected = answers(book.read())
    monkeypatch.setattr(fold, "CHUNK_BYTES", 150)
    assert answers(book.read()) == expected


@pytest.mark.parametrize("seed", range(3))
def test_a_reader_of_one_rank_tells_the_same_of_it_and_holds_nothing_of_others(seed):
    book = random_book(seed, honest=False)
    whole = book.read()
    one = Ledger(
        [Segment(n, None, 0.0, [e]) for n, e in enumerate(book.entries, 1)], whole._config, bytes, only_rank=2
    )
    assert one.lots() == [put for put in whole.lots() if put.rank == 2] != []
    assert all(repr(one.fates(put)) == repr(whole.fates(put)) for put in one.lots())
    assert [r for r in one.open_ranges() if r.rank == 2] == [r for r in whole.open_ranges() if r.rank == 2]


@pytest.fixture
def archived(tmp_path):
    """A run that is down, with two keepers that each have an archive and no segment; and its answers."""
    run = stored(eventful().turn(Phase.CLOSED), tmp_path / "run")
    expected, own = answers(Ledger.open(run.directory)), run.keeper_directory(0)
    pointer = CommitPointer.from_json((own / "head.json").read_bytes())
    archive = replace(compact_for_keeper(run, 0, pointer).archive, keep_from=pointer.segment.number + 1)
    (own / "head.json").write_bytes(replace(pointer, archive=archive).to_json())
    shutil.rmtree(own / "segment")
    shutil.copytree(own, run.keeper_directory(1))
    _, _, port = run.config.run.keepers[0].rpartition(":")
    keepers = [f"127.0.0.{n}:{port}" for n in (1, 2, 3)]
    create_run(run.directory, {"run": {"keepers": keepers, "seed": SEED}})
    return Run.open(run.directory), expected


@pytest.mark.parametrize("batch_weight", [1, facts.BATCH_WEIGHT], ids=["in batches", "read whole"])
def test_each_damaged_file_is_read_from_its_copy_or_else_named(archived, monkeypatch, batch_weight):
    monkeypatch.setattr(facts, "BATCH_WEIGHT", batch_weight)
    run, expected = archived
    files = sorted((run.keeper_directory(0) / "archive").iterdir())
    assert len(files) == 4 and headrace.status(run.directory)["exact"]
    for file in files:
        good, copy = file.read_bytes(), run.keeper_directory(1) / "archive" / file.name
        file.write_bytes(good[:20] + bytes([good[20] ^ 1]) + good[21:])
        assert answers(Ledger.open(run.directory)) == expected
        copy.unlink()
        with pytest.raises(HeadraceError, match=f"no good copy of archive 1.*{file.name}"):
            Ledger.open(run.directory).audit()
        copy.write_bytes(good)


def test_a_reader_outlives_the_deletion_of_files_that_it_has_opened(archived, monkeypatch):
    """As when parts shrink during a long audit."""
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 1)
    run, expected = archived
    create_run(run.directory, {"run": msgspec.to_builtins(run.config.run), "ledger": {"shrink_after_s": 60}})
    ledger = Ledger.open(run.directory)
    batches = ledger.judged()
    puts = len(next(batches).claims.puts)
    for file in run.directory.glob("keeper-*/archive/*"):
        if file.read_bytes().startswith(b"PAR1"):
            file.unlink()
    assert puts + sum(len(judged.claims.puts) for judged in batches) == len(expected["lots"])
    assert ledger.totals() == expected["totals"]


def test_an_open_ledger_outlasts_the_parts_that_shrinking_replaces(archived, monkeypatch):
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 1)
    run, expected = archived
    settings = {"run": {"keepers": run.config.run.keepers, "seed": SEED}, "ledger": {"shrink_after_s": 60}}
    create_run(run.directory, settings)
    ledger = Ledger.open(run.directory)
    for path in [path for part in ledger._facts.parts for path in run.directory.rglob(part.claims.name)]:
        path.unlink()
    assert ledger._facts.parts and answers(ledger) == expected


def test_an_archive_is_read_in_a_login_nodes_address_space(archived):
    limited = ["prlimit", f"--as={4 << 30}", *HEADRACE, "audit", archived[0].directory]
    done = subprocess.run(limited, capture_output=True, text=True)
    assert f"with {len(archived[1]['audit'])} violation" in done.stdout and not done.stderr


def test_a_forked_child_can_go_on_with_its_parents_reader(archived, monkeypatch):
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 1)
    run, expected = archived
    ledger = Ledger.open(run.directory)
    puts = ledger.lots()

    def check():
        assert ledger.lots() == puts and answers(ledger) == expected

    child = multiprocessing.get_context("fork").Process(target=check, daemon=True)
    child.start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0
    check()


def test_a_reader_whose_segments_were_compacted_away_starts_again_from_the_new_pointer(archived):
    run, expected = archived
    source = Source.with_records(run)
    source.pointer = replace(source.pointer, archive=None)
    assert answers(source.follow(Ledger.of)) == expected


def test_one_fate_is_told_from_only_the_parts_that_have_its_step(tmp_path, monkeypatch):
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 1)
    book = Book()
    for step in range(10, 30):
        book.write(FEEDER, Offered(put := replace(PUT, step=step), 1, 1.0, 1.0)).update(span(0, 10, put))
    _, ledger = compacted(book.commit(), tmp_path, LedgerSettings(), every=4)
    assert len(ledger._facts.parts) == 6
    assert ledger.fate((0, 7, 15, "tiles", 3)) == ("used", None, 6, None)
    assert len(ledger._facts._paths) == 1


def test_ranks_that_take_the_same_steps_one_after_another_do_not_have_every_part_read(tmp_path, monkeypatch):
    """As an ensemble's members do. Each put's use is filed a part later than its Offered row."""
    monkeypatch.setattr(facts, "BATCH_WEIGHT", 1)
    book, read, path_of = Book().write(STAGER), [], facts.Facts._path
    for rank in range(10, 30):
        put = replace(PUT, rank=rank)
        book.write(FEEDER, Offered(put, 1, 1.0, 1.0)).write(STAGER).write(STAGER).update(span(0, 10, put))
    monkeypatch.setattr(facts.Facts, "_path", lambda *own: read.append(own) or path_of(*own))
    _, ledger = compacted(book.commit(), tmp_path, LedgerSettings(), every=2)
    assert max(Counter(compactor for compactor, _ in read).values()) <= 2 < len(ledger._facts.parts) / 10
    assert ledger.fate((15, 7, 5, "tiles", 3)).state == "used" and len(ledger._facts._paths) <= 2
    assert not ledger._facts.unoffered()


def test_a_backlog_is_compacted_in_bounded_steps(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "MOST_NEW_PARTS", 2)
    plain, archived = compacted(
        random_book(0, True), tmp_path, LedgerSettings(compact_after_mb=1e-4), every=30
    )
    assert 0 < archived._facts._archive.manifest.through.number < 30
    assert answers(archived) == answers(plain)


def test_the_compactor_neither_holds_nor_reads_more_for_a_longer_backlog(tmp_path, monkeypatch):
    monkeypatch.setattr(compaction, "MOST_NEW_PARTS", 1)

    def cost(name, segments):
        run = stored(Book().add(*[SavedMetrics(bytes(MB // 16))] * 4 * segments), tmp_path / name)
        create_run(
            run.directory, {"run": msgspec.to_builtins(run.config.run), "ledger": {"compact_after_mb": 0.5}}
        )
        run = Run.open(run.directory)
        pointer, before = Source.with_records(run).pointer, psutil.Process().io_counters().read_chars
        tracemalloc.start()
        through = compact_for_keeper(run, 0, pointer).archive.through
        peak = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return through, peak, psutil.Process().io_counters().read_chars - before

    cost("to load the libraries", 1)
    (through, peak, read), longer = cost("short", 10), cost("long", 160)
    assert longer[0] == through and longer[1] < 1.2 * peak and longer[2] < 1.2 * read


def test_damage_to_the_start_of_a_segment_cannot_mislead_the_walk_along_the_chain(tmp_path):
    run = stored(eventful(), tmp_path / "run")
    shutil.copytree(run.keeper_directory(0), run.keeper_directory(1))
    source = Source.with_records(run)
    source._disks = [0, 1]
    expected = [*source.stream()]
    good = (path := run.keeper_directory(0) / "segment" / expected[2][0].name).read_bytes()
    for at in range(SEGMENT_START_BYTES):
        path.write_bytes(good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :])
        assert [*source.stream()] == expected and [*source.stream(most=2)] == expected[:2]


def test_the_fate_command_and_the_roles_load_no_more_than_they_need(archived):
    run, _ = archived
    said = subprocess.check_output(
        [sys.executable, "-m", "headrace", "ledger", "fate", run.directory, "1:6:0"]
    )
    assert said.startswith(b"1:6:0 (particles, incarnation 9): ")
    roles = ", ".join(f"headrace.{role}.service" for role in ("feeder", "stager", "keeper"))
    code = f"import sys, headrace, headrace.launch.local, {roles}; headrace.Producer; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"duckdb", "pyarrow"} & set(loaded)
