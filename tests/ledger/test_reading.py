"""Finding the records: on disk, and over real sockets from keepers that serve a hand-written book."""

import random
import shutil
import socket
import subprocess
import sys
import threading
import weakref
from contextlib import ExitStack
from types import MappingProxyType
from unittest.mock import Mock

import msgspec
import pytest
import torch
from typer.testing import CliRunner

import headrace
from headrace import HeadraceError, Ledger
from headrace.cli.main import app
from headrace.client import client
from headrace.core.columns import checksum
from headrace.core.host import Receiver
from headrace.core.messages import Answer, FileChunk, Stop, Unavailable, WantFile
from headrace.core.messages.keepers import Replacement
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.config import Config
from headrace.core.settings.run import NO_LOCKS_FILE, Run, create_secret, locked
from headrace.core.stored.records import (
    EventBatch,
    FileRef,
    Phase,
    RankOpened,
    Segment,
    Started,
    pack_rows,
    unpack_rows,
)
from headrace.launch.rundir import free_keepers
from headrace.ledger import source
from headrace.ledger.source import decode_segment
from headrace.storage import identity
from headrace.storage.copies import note_home
from headrace.storage.etcd.move import moving_mark
from headrace.storage.identity import note_high_water, unused_mark
from headrace.trainer.state.replica import TorchReplica
from headrace.transport.host import RealHost
from headrace.transport.keeper_addresses import keeper_addresses
from headrace.transport.keepers import Replies
from headrace.watch.overview import Watcher
from tests.ledger.book import FEEDER, SEED, Book, span


@pytest.fixture
def run(tmp_path):
    with free_keepers(3) as keepers:
        (tmp_path / "run.toml").write_text(f"[run]\nkeepers = {keepers}\nseed = {SEED}\n")
        create_secret(tmp_path)
        yield Run.open(tmp_path)


class Keeper(Receiver):
    declines_left = -1  # it takes charge once it has turned this many questions down
    term = 1

    def __init__(self, book, active):
        self.book, self.active, self.stops = book, active, []

    def on_message(self, link, message, payload):
        if isinstance(message, WantFile) and (data := self.book.files.get(message.file)):
            for at in range(0, len(data), 100):
                link.send(FileChunk(checksum(data[at : at + 100]), message.file, at), data[at : at + 100])
        elif self.active and not isinstance(message, WantFile):
            if isinstance(message, Stop):
                self.on_stop(message)
            pointer = msgspec.structs.replace(self.book.pointer(), term=self.term)
            status = {"phase": self.book.phase, "keeper": 1, "samples": {"dropped": {}}}
            link.send(Answer(pointer, status | self.more_status))
        else:
            link.send(Unavailable())
            self.declines_left -= 1
            self.active = self.active or self.declines_left == 0

    more_status = MappingProxyType({})

    def on_stop(self, stop):
        self.stops.append(stop.patience_s)
        self.book.turn(Phase.DRAINING)


@pytest.fixture
def keepers(run):
    """Keeper 0 is frozen, keeper 1 is active, and keeper 2 stands by."""
    addresses = run.config.run.keepers
    active, standby = Keeper(Book().update(span(0, 2)), True), Keeper(Book().update(span(0, 2)), False)
    standby.book.pointer()
    host, done = RealHost(run), threading.Event()
    host.listen(addresses[1], active, limit=64)
    host.listen(addresses[2], standby, limit=64)

    def tick():
        host.stop() if done.is_set() else host.after(0.01, tick)

    tick()
    thread = threading.Thread(target=host.run)
    thread.start()
    with socket.create_server(("127.0.0.1", int(addresses[0].rpartition(":")[2]))):
        yield active, standby
    done.set()
    thread.join()
    host.close()


def test_a_live_run_is_read_from_its_keepers(run, keepers):
    assert headrace.status(run.directory) == {
        "live": True,
        "phase": "running",
        "keeper": 1,
        "samples": {"dropped": {}},
    }
    ledger = Ledger.open(run.directory)
    assert (ledger.totals()["used"], ledger.totals()["in_flight"]) == (2, 4)
    active, _ = keepers
    active.book.files[active.book.committed.file] = b"wEights"  # the standby's copy is good
    assert ledger.audit() == []


def test_a_checkpoint_that_a_newer_one_replaced_is_not_missed(run, keepers):
    ledger = Ledger.open(run.directory)
    for keeper in keepers:
        del keeper.book.files[keeper.book.committed.file]
        keeper.book.commit(weights=b"newer")
    assert ledger.audit() == []


def test_stop_tells_the_next_keeper_if_the_first_loses_charge(run, keepers):
    first, second = keepers

    def lose_charge(_):
        first.active = False

    first.on_stop, second.declines_left = lose_charge, 2
    headrace.stop(run.directory, patience_s=7, wait=False)
    assert second.stops == [7] and second.book.phase is Phase.DRAINING
    second.on_stop = lambda _: second.book.turn(Phase.CLOSED)
    headrace.stop(run.directory)
    assert second.book.phase is Phase.CLOSED


@pytest.mark.timeout(60)
def test_stop_repeats_its_patience_to_a_keeper_that_takes_over_a_draining_run(run, keepers):
    first, second = keepers

    def drain_and_lose_charge(_):
        first.book.turn(Phase.DRAINING)
        first.active = False

    def close(stop):
        second.stops.append(stop.patience_s)
        second.book.turn(Phase.CLOSED)

    second.book.turn(Phase.DRAINING)
    first.more_status = {"stop_pending": True}  # or the next would have the patience from the record
    first.on_stop, second.on_stop, second.term, second.declines_left = drain_and_lose_charge, close, 2, 2
    headrace.stop(run.directory, patience_s=7)
    assert second.stops == [7]


def test_stopping_a_run_that_is_down_succeeds_only_if_it_closed(run, monkeypatch):
    monkeypatch.setattr(client, "GIVE_UP_S", 0.2)
    book = Book()
    book.store(run.keeper_directory(0))
    with pytest.raises(HeadraceError, match="has not closed"):
        headrace.stop(run.directory)
    book.turn(Phase.CLOSED).store(run.keeper_directory(1))
    headrace.stop(run.directory)


def test_the_newest_pointer_counts_with_any_good_copy_of_each_file(run):
    book = Book()
    book.store(run.keeper_directory(0))
    book.update(span(0, 6)).commit().turn(Phase.CLOSED)
    book.store(run.keeper_directory(1))
    book.store(run.keeper_directory(2))
    (run.keeper_directory(2) / "head.json").write_text("{")
    for path in (run.keeper_directory(1) / "segment").iterdir():
        path.write_bytes(b"rot")
    status = headrace.status(run.directory)
    assert [status[key] for key in ("live", "phase", "version", "committed", "loss")] == [
        False,
        "closed",
        1,
        1,
        0.25,
    ]
    assert status["samples"]["used"] == 6 and Ledger.open(run.directory).audit() == []

    shutil.rmtree(run.keeper_directory(2))
    with pytest.raises(HeadraceError, match="no good copy of segment"):
        Ledger.open(run.directory)


def test_weights_come_from_the_latest_checkpoint_or_not_at_all(run):
    model, other = (torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2)) for _ in range(2))
    saved = TorchReplica(model, torch.optim.Adam(model.parameters())).save()
    book = Book(weights=saved).update().commit(weights=saved)
    for keeper in (0, 1):
        book.store(run.keeper_directory(keeper))
    other.load_state_dict(Ledger.open(run.directory).state_dict())
    torch.testing.assert_close(other.state_dict(), model.state_dict())

    for keeper in (0, 1):
        (run.keeper_directory(keeper) / "checkpoint" / book.committed.file.name).write_bytes(saved[:-1])
    assert [violation.promise for violation in Ledger.open(run.directory).audit()] == ["P4"]
    with pytest.raises(HeadraceError, match="no good copy of checkpoint 1"):
        Ledger.open(run.directory).state_dict()
    with pytest.raises(HeadraceError, match="makes no sense"):
        Book().read().state_dict()


def saved_weights(value):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.constant_(model.weight, value)
    return TorchReplica(model, torch.optim.SGD(model.parameters())).save()


def command(*words):
    result = CliRunner().invoke(app, [*map(str, words)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def test_the_copy_of_a_keeper_that_dropped_out_is_read_only_on_request(run):
    book = Book().update(span(0, 6)).commit(weights=saved_weights(1))
    book.store(run.keeper_directory(0), time=1.0)
    for verb in (["export"], ["audit"], ["ledger", "export"]):
        with pytest.raises(HeadraceError, match=r"Only 1 of the 3 keepers' directories.*--at-hand"):
            command(*verb, run.directory)
        assert "may be behind" in command(*verb, run.directory, "--at-hand")
    assert "may be behind" in headrace.overview(run.directory)["verdict"]["sentence"]
    book.turn(Phase.CLOSED).store(run.keeper_directory(0))
    for verb in (["export"], ["audit"], ["ledger", "export"]):  # the others may have resumed it
        with pytest.raises(HeadraceError, match=r"Only 1 of the 3.*--close 1"):
            command(*verb, run.directory)
        with pytest.raises(HeadraceError, match="Close 2 is not here, where the run is at close 1"):
            command(*verb, run.directory, "--close", 2)
        assert "Only 1 of the 3" not in command(*verb, run.directory, "--close", 1)
    assert headrace.status(run.directory)["close"] == 1
    book.store(run.keeper_directory(2))
    assert Ledger.open(run.directory).caveats == [] and not headrace.status(run.directory)["may_be_behind"]


def test_a_close_is_read_as_it_was_though_a_later_one_is_in_sight(run):
    book = Book().update(span(0, 2)).commit().turn(Phase.CLOSED)
    book.store(run.keeper_directory(2))
    book.turn(Phase.RUNNING).update(span(2, 5)).commit().turn(Phase.CLOSED).store(run.keeper_directory(0))
    assert [Ledger.open(run.directory, close=close).totals()["used"] for close in (1, 2, None)] == [2, 5, 5]


def test_an_audit_never_implies_that_it_has_heard_of_every_node(run):
    book = Book().update(span(0, 6)).commit().turn(Phase.CLOSED)
    book.store(run.keeper_directory(0))
    said = command("audit", run.directory, "--close", 1)
    assert "1 start(s) on 1 node(s) are on record; any other node: unknown" in said
    assert "Starts on node feeder-0 may be missing" in said


@pytest.mark.parametrize("closed", [False, True])
def test_a_backup_is_read_only_on_request_beside_a_note_of_later_commits(run, closed):
    book = Book().update(span(0, 6)).commit(weights=saved_weights(1))
    for keeper in range(3):
        (book.turn(Phase.CLOSED) if closed and not keeper else book).store(run.keeper_directory(keeper), 1.0)
    for _ in range(0 if closed else 8):  # a crash may leave head.json some segments behind the note
        book.update()
    note_high_water(run, 0, book.pointer())
    assert "further" not in command("export", run.directory)
    note_high_water(run, 0, book.turn(Phase.RUNNING).update().commit().pointer())
    with pytest.raises(HeadraceError, match="got further.*" + ("--close 1" if closed else "--at-hand")):
        command("export", run.directory)
    assert "later commits are missing" in command("export", run.directory, "--at-hand")
    seen = headrace.overview(run.directory)
    assert "got further" in seen["verdict"]["sentence"] and not seen["succeeded"]


def test_a_replaced_keepers_directory_is_refused_as_that(run):
    Book().update(span(0, 2)).commit(weights=saved_weights(1)).store(run.keeper_directory(0))
    identity.record_identity(run, 0)
    addresses = keeper_addresses(run)
    addresses.learn([Replacement(1, 0, run.config.run.keepers[0], "127.0.0.1:1")])
    addresses.write_note()
    with pytest.raises(HeadraceError, match="Keeper 0 has been replaced"):
        command("export", run.directory)


def test_copies_that_a_move_left_behind_do_not_vouch_for_a_keeper_that_dropped_out(run):
    book = Book().update(span(0, 2)).commit(weights=saved_weights(1))
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
        unused_mark(run, keeper).touch()
    with pytest.raises(HeadraceError, match="since `headrace move`"):
        command("export", run.directory)
    unused_mark(run, 0).unlink()
    with pytest.raises(HeadraceError, match=r"Only 1 of the 3.*a move left behind"):
        command("export", run.directory)


@pytest.mark.parametrize("left_behind", [(0, 1, 2), (1, 2)])
def test_copies_that_a_move_left_behind_are_moved_again_only_on_request(run, monkeypatch, left_behind):
    moves = []
    monkeypatch.setattr("headrace.launch.move.move_keepers", lambda _, keepers: moves.append(keepers))
    for keeper in range(3):
        Book().store(run.keeper_directory(keeper))
    move = "move", run.directory, "--keepers", "a:1,b:1,c:1"
    unused_mark(run, 2).touch()  # the other two outvote it
    command(*move)
    for keeper in left_behind:
        unused_mark(run, keeper).touch()
    with pytest.raises(HeadraceError, match=r"may be old copies.*--at-hand"):
        command(*move)
    assert len(moves) == 1
    command(*move, "--at-hand")
    command(*move[:-1], ",".join(run.config.run.keepers))  # the same move again
    moving_mark(run, 2).touch()  # it was cut short
    command(*move)
    assert len(moves) == 4


def test_an_edit_of_run_toml_does_not_make_a_move_of_old_copies_pass_for_a_repeat(run, monkeypatch):
    monkeypatch.setattr("headrace.launch.move.move_keepers", lambda *_: None)
    for keeper in range(3):
        Book().store(run.keeper_directory(keeper))
        identity.record_identity(run, keeper)
        unused_mark(run, keeper).touch()
    keepers, settings = run.config.run.keepers, run.directory / "run.toml"
    command("move", run.directory, "--keepers", ",".join(keepers))
    settings.write_text(settings.read_text().replace(keepers[0], "127.0.0.9:7400"))
    with pytest.raises(HeadraceError, match="may be old copies"):
        command("move", run.directory, "--keepers", ",".join(["127.0.0.9:7400", *keepers[1:]]))


def test_the_loss_in_status_is_not_that_of_an_undone_version(run):
    book = Book().update(loss=0.5).commit().update(loss=9.0).restore(1).turn(Phase.CLOSED)
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
    assert headrace.status(run.directory, exact=True)["loss"] == 0.5


def test_nor_are_the_loops_own_metrics(run):
    book = Book().update(metrics=(("error", 0.5),)).commit().update(metrics=(("error", 9.0),)).restore(1)
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
    assert headrace.status(run.directory, exact=True)["metrics"] == {"error": 0.5}


def test_a_later_headraces_run_is_refused_before_anything_is_read_or_started(run, monkeypatch):
    (book := Book().turn(Phase.CLOSED)).store(run.keeper_directory(0))
    pointer = msgspec.structs.replace(book.pointer(), attendance=b"in a form to come")
    (run.keeper_directory(0) / "head.json").write_bytes(pointer.to_json())
    with monkeypatch.context() as later:
        later.setattr(identity, "FORMAT", identity.FORMAT + 1)
        identity.record_identity(run, 0)
    for look in headrace.overview, headrace.status, lambda path: headrace.LocalRun(path).__enter__():
        with pytest.raises(HeadraceError, match="a later Headrace"):
            look(run.directory)
    assert not (run.directory / "exits.json").exists()


def test_copies_vouch_only_for_what_was_written_before_they_were_made(run, tmp_path):
    book = Book().update(span(0, 2)).commit(weights=saved_weights(1)).turn(Phase.CLOSED)
    homes = [run.keeper_directory(0), tmp_path / "machine-1", tmp_path / "machine-2"]

    def gather():
        for keeper in (1, 2):
            shutil.rmtree(run.keeper_directory(keeper), ignore_errors=True)
            shutil.copytree(homes[keeper], run.keeper_directory(keeper))

    for home in homes:
        book.store(home)
        note_home(home)
    gather()
    assert Ledger.open(run.directory).caveats == []
    copied_at = (run.keeper_directory(2) / "head.json").stat().st_ctime
    while (homes[0] / "head.json").stat().st_mtime <= copied_at:  # a file's clock has coarse ticks
        book.turn(Phase.RUNNING).update().store(homes[0])
    with pytest.raises(HeadraceError, match=r"Only 1 of the 3.*made before the run went on"):
        command("export", run.directory)
    gather()  # now they show that the others have nothing later
    assert "Only" not in command("export", run.directory)


def moved_and_resumed(run):
    """The directories here have the close before a move. Returns the run's book as it is elsewhere."""
    book = Book().update(span(0, 2)).commit().turn(Phase.CLOSED)
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
        unused_mark(run, keeper).touch()
    return book.turn(Phase.RUNNING)


@pytest.mark.parametrize("has_heard", [False, True])
def test_stop_does_not_take_an_earlier_close_for_its_own(run, monkeypatch, has_heard):
    book = moved_and_resumed(run).turn(Phase.DRAINING)
    replies = [Replies(Answer(book.pointer(), {}), [0]), Replies(None, [])] if has_heard else []
    replies += [Replies(None, [], silent=True), Replies(Answer(book.turn(Phase.CLOSED).pointer(), {}), [0])]
    monkeypatch.setattr(client, "ask", lambda *_: replies.pop(0))
    headrace.stop(run.directory)
    assert replies == []


@pytest.mark.parametrize("silent", [False, True])
def test_stop_does_not_guess_that_keepers_that_were_closing_have_closed(run, monkeypatch, silent):
    replies = [
        Replies(Answer(Book().turn(Phase.CLOSING).pointer(), {}), [0]),
        Replies(None, [], silent=silent),
    ]
    monkeypatch.setattr(client, "ask", lambda *_: replies.pop(0))
    monkeypatch.setattr(client, "GIVE_UP_S", 0)
    with pytest.raises(HeadraceError, match="has not closed"):
        headrace.stop(run.directory)


def test_a_watcher_does_not_take_an_earlier_close_for_the_end(run, monkeypatch):
    pointer, watcher = moved_and_resumed(run).pointer(), Watcher(run)
    status = headrace.status(run.directory) | {"phase": "running"}
    replies = [
        Replies(Answer(pointer, status, metrics_history=MetricsHistory().pack()), [0]),
        Replies(None, [1]),
    ]
    monkeypatch.setattr(watcher, "_ask", lambda: replies.pop(0))
    for seen in watcher.look(), watcher.look():
        assert (seen["phase"], seen["succeeded"]) == ("running", None)


@pytest.mark.parametrize("sign", ["holds its lock", "refuses the reader"])
def test_a_keeper_that_shows_life_is_not_taken_for_a_crash(run, monkeypatch, sign):
    book = Book().update(span(0, 2))
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
    with ExitStack() as alive:
        if sign == "holds its lock":
            alive.enter_context(locked(run.keeper_lock(1), ""))
        else:
            refusal = Replies(None, [], refusal="Refused it")
            alive.enter_context(monkeypatch.context()).setattr(source, "ask", lambda *_: refusal)
        ledger = Ledger.open(run.directory)
    assert not ledger.crashed and ledger.totals()["dropped"] == {"keep_rate": 4}
    assert Ledger.open(run.directory).totals()["dropped"]["rolled_back"] == 2


@pytest.mark.parametrize("why", ["a job had --no-locks", "this machine has none"])
def test_a_free_lock_shows_no_crash_where_locks_do_not_hold(run, monkeypatch, why):
    book = Book().update(span(0, 2))
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
        run.keeper_lock(keeper).touch()
    if "job" in why:
        (run.directory / NO_LOCKS_FILE).touch()
    else:
        monkeypatch.setattr("fcntl.flock", Mock(side_effect=OSError(524, "Not supported")))
    ledger = Ledger.open(run.directory)
    assert not ledger.crashed and ledger.totals()["dropped"] == {"keep_rate": 4}
    assert "unknown whether the run has crashed" in ledger.caveats[0]


def test_a_checkpoint_that_is_replaced_while_it_is_read_gets_the_newer_ones_number(run, keepers):
    active, _ = keepers
    active.book.commit(weights=saved_weights(1))
    serve = active.on_message

    def commit_before_serving(link, message, payload):
        if isinstance(message, WantFile) and message.file == active.book.committed.file not in served:
            del active.book.files[message.file]
            active.book.update().commit(weights=saved_weights(active.book.version))
            served.append(active.book.committed.file)
        serve(link, message, payload)

    active.on_message, served = commit_before_serving, []
    assert "version 2" in command("export", run.directory, "--optimizer")
    exported = torch.load(run.directory / "model.pt")
    assert exported["version"] == exported["model"]["weight"].item() == 2
    served.clear()
    ledger = Ledger.open(run.directory)
    assert ledger.state_dict()["weight"].item() == ledger.committed == 3


def test_a_ledger_of_a_live_run_keeps_to_the_checkpoint_that_it_has_given_out(run, keepers):
    book = keepers[0].book.commit(weights=saved_weights(1))
    read, unread = Ledger.open(run.directory), Ledger.open(run.directory)
    assert read.state_dict()["weight"].item() == read.committed == 1
    del book.files[book.committed.file]
    book.update().commit(weights=saved_weights(2))
    assert (read.audit(), unread.audit(), read.committed, unread.committed) == ([], [], 1, 1)
    assert read.state_dict()["weight"].item() == read.committed == 1
    assert unread.state_dict()["weight"].item() == unread.committed == 2


def test_a_reader_that_cannot_reach_a_name_server_does_not_take_that_for_a_crash(run, monkeypatch):
    def look_up(*_, **__):
        raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")

    book = Book().update(span(0, 2))
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    ledger = Ledger.open(run.directory)
    assert ledger.totals()["used"] == 2 and "out of reach" in ledger.caveats[0]


def test_a_keeper_that_is_only_silent_is_not_taken_for_a_crash(run):
    book = Book().update(span(0, 2))
    for keeper in range(3):
        book.store(run.keeper_directory(keeper))
    with socket.create_server(("127.0.0.1", int(run.config.run.keepers[0].rpartition(":")[2]))):
        ledger = Ledger.open(run.directory)
    assert (ledger.totals()["used"], ledger.totals()["dropped"]) == (
        2,
        {"keep_rate": 4},
    ) and "frozen" in ledger.caveats[0]
    ledger = Ledger.open(run.directory)
    assert ledger.totals()["dropped"]["rolled_back"] == 2 and "read as crashed" in ledger.caveats[0]


def test_a_sample_that_may_still_be_in_its_ring_is_open_and_not_denied(run, keepers):
    for sample in ("0:99:0", "7:0:0"):
        assert "open; if it was offered" in command("ledger", "fate", run.directory, sample)


def test_so_is_one_of_a_rank_beyond_those_declared_if_anything_shows_that_it_runs():
    ledger = Book().write(FEEDER, RankOpened(3, 9)).read(ranks=1, notes=[Started(4, 8)])
    assert [ledger.may_lack(rank, 99) for rank in (3, 4, 5)] == [True, True, False]


def test_a_ledger_that_is_let_go_is_freed_at_once(run):
    """With its database's threads. A program that opens one every second would otherwise run out of them."""
    for keeper in (0, 1):
        Book().store(run.keeper_directory(keeper))
    ledger = weakref.ref(Ledger.open(run.directory))
    assert ledger() is None


def test_missing_empty_and_damaged_directories_get_one_clear_error(run):
    for read in (Ledger.open, headrace.status, headrace.stop):
        with pytest.raises(HeadraceError, match="headrace init"):
            read(run.directory / "nowhere")
    with pytest.raises(HeadraceError, match="holds no records"):
        Ledger.open(run.directory)
    assert headrace.status(run.directory)["version"] == -1
    run.keeper_directory(0).mkdir()
    (run.keeper_directory(0) / "head.json").write_bytes(b"\xff")
    for read in (Ledger.open, headrace.status, headrace.stop):
        with pytest.raises(HeadraceError, match=r"head\.json"):
            read(run.directory)


def test_reading_a_ledger_does_not_import_pytorch(run):
    for keeper in (0, 1):
        Book().store(run.keeper_directory(keeper))
    script = "import headrace, sys; headrace.Ledger.open(sys.argv[1]).audit(); print('torch' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script, run.directory], text=True) == "False\n"


def test_nonsense_behind_a_good_digest_is_refused_or_audited_but_never_crashes():
    draw, refused, flagged = random.Random(1), 0, 0
    entries = Book().update(span(0, 3)).commit().update(span(3, 4)).restore(1).entries

    def mutate(data):
        at = draw.randrange(len(data))
        return data[:at] + draw.randbytes(draw.choice([0, 1, 1, 1, 2])) + data[at + 1 :]

    def garble_rows(batch):
        rows = msgspec.msgpack.encode(unpack_rows(batch.rows))
        return msgspec.structs.replace(batch, rows=pack_rows(msgspec.Raw(mutate(rows))))

    for trial in range(4000):
        chosen = (
            draw.choice([entry for entry in entries if isinstance(entry, EventBatch)]) if trial % 2 else None
        )
        data = msgspec.msgpack.encode(
            Segment(1, None, 0.0, [garble_rows(e) if e is chosen else e for e in entries])
        )
        try:
            segment = decode_segment(FileRef("segment", 1, 0, 0), data if chosen else mutate(data))
            ledger = Ledger([segment], Config(), lambda _: b"")
        except HeadraceError:
            refused += 1
            continue
        flagged += bool(ledger.audit())
        puts = [put for put, _ in ledger.each_puts_use()]
        assert ledger.totals()["offered"] == sum(put.count for put in puts)
        counts = {lot[:4]: lot.count for lot in ledger.lots()}
        assert all(p.first + p.count <= counts[p.rank, p.incarnation, p.step, p.kind] for p in puts)
        ledger.versions(), ledger.open_ranges(), ledger.bias()
    assert refused > 1000 and flagged > 10
