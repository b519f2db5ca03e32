"""A run is founded once, with one number of keepers, and is never taken for another or for its older self."""

import os
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

import headrace
from headrace.client.client import close_before_stop
from headrace.client.close_detector import CloseDetector
from headrace.core.errors import INCOMPLETE
from headrace.core.messages import Ask
from headrace.core.samples import Holdout, PutId
from headrace.core.settings.run import Run, check_settled, settle
from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.core.stored.records import ArchiveRef, Phase
from headrace.launch.local import no_keeper
from headrace.launch.move import move_keepers, note_format
from headrace.launch.rundir import create_run, free_keepers
from headrace.storage.identity import FORMAT, check_identity, record_identity
from headrace.transport.keepers import ask
from tests.ledger.book import Book
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until
from tests.system.test_missed_end import close_empty_run


def command(*words):
    argv = [*HEADRACE, *map(str, words)]
    return subprocess.run(argv, env=os.environ | ENV, capture_output=True, text=True, timeout=PATIENCE_S)


def error_of_resume(directory):
    with headrace.LocalRun(directory, feeders=0, stagers=0) as run:
        status = until(lambda: (seen := run.status()) and (seen.get("live") or seen.get("error")) and seen)
    return status["error"] or ""


def test_a_lone_keeper_goes_on_neither_from_nothing_nor_from_a_backup(tmp_path):
    keeper, backup, latest = (tmp_path / name for name in ("keeper-0", "backup", "latest"))
    close_empty_run(tmp_path)
    subprocess.run(["cp", "-a", "--sparse=always", keeper, backup], check=True)
    with headrace.LocalRun(tmp_path, feeders=0, stagers=0) as run:
        until(lambda: run.status().get("phase") == "running")
        headrace.stop(tmp_path)
        run.wait(PATIENCE_S)
    keeper.rename(latest)
    assert "lost etcd's data" in error_of_resume(tmp_path)
    shutil.rmtree(keeper)
    backup.rename(keeper)
    assert "etcd has forgotten" in error_of_resume(tmp_path)
    shutil.rmtree(keeper)
    latest.rename(keeper)
    assert not error_of_resume(tmp_path)


def test_the_number_of_keepers_is_fixed_for_every_keeper_and_for_a_move(tmp_path):
    close_empty_run(tmp_path)
    settings, [first] = tmp_path / "run.toml", Run.open(tmp_path).config.run.keepers
    before = settings.read_text()
    with free_keepers(5) as free:
        settings.write_text(before.replace(f'"{first}"', f'"{first}", "{free[0]}", "{free[1]}"'))
        for words in ("keeper", "--index=1"), ("move", f"--keepers={','.join(free[2:])}"):
            refused = command(words[0], tmp_path, words[1])
            assert refused.returncode == 2 and f'This run has keepers = ["{first}"]' in refused.stderr
        assert not (tmp_path / "keeper-1/etcd").exists()

        settings.write_text(before)
        with socket.create_server(("127.0.0.1", int(first.rpartition(":")[2]) + 2)):  # it needs no old port
            move_keepers(Run.open(tmp_path), free[:1])
        assert not error_of_resume(tmp_path)


def test_two_runs_with_one_secret_and_one_address_are_two_runs(tmp_path, monkeypatch):
    monkeypatch.setenv("HEADRACE_SECRET", os.urandom(16).hex())
    first, second = tmp_path / "first", tmp_path / "second"
    with free_keepers(1) as keepers:
        for directory in (first, second):
            directory.mkdir()
            create_run(directory, {"run": {"keepers": keepers}})
        with headrace.LocalRun(second, feeders=0, stagers=0) as run:
            until(lambda: run.status().get("live"))
            assert "another id" in ask(Run.open(first), Ask(), PATIENCE_S).refusal
            assert command("stop", first, "--no-wait").returncode == 2
            assert run.status()["phase"] == "running"
            until((second / "reached-0.json").exists)
    assert Run.open(first).local_address("feeder") != Run.open(second).local_address("feeder")
    (second / "keeper-0").rename(first / "keeper-0")
    for verb in ("keeper", "export"):
        assert "belongs to another run" in command(verb, first).stderr


class Loop:
    """Stands for a trainer's. If its class were freed with it, Python 3.11's WeakMethod would raise."""

    closed = False

    def close(self):
        self.closed = True


def test_one_process_reaches_each_of_two_runs_that_share_a_secret(tmp_path, monkeypatch):
    monkeypatch.setenv("HEADRACE_SECRET", os.urandom(16).hex())
    with headrace.LocalRun(tmp_path / "first", feeders=0, stagers=0) as first:
        until(lambda: first.status().get("live"))
        close_before_stop(first.opened, (loop := Loop()).close)
        with headrace.LocalRun(tmp_path / "second", feeders=0, stagers=0) as second:
            until(lambda: second.status().get("live"))
            headrace.stop(second.directory)
        assert not loop.closed
        headrace.stop(first.directory)
        assert loop.closed


def test_the_record_of_an_earlier_a_later_and_a_damaged_format(tmp_path):
    create_run(tmp_path, {"run": {"keepers": ["a:1"]}})
    run, keeper = Run.open(tmp_path), tmp_path / "keeper-0"
    keeper.mkdir()
    (keeper / "head.json").touch()
    (keeper / "keepers.json").write_text('["b:1"]')
    with pytest.raises(headrace.HeadraceError, match="This run has keepers"):
        check_identity(run, 0)
    assert record_identity(run, 0)
    good = (record := keeper / "identity.json").read_bytes()
    record.write_bytes(good.replace(b"a:1", b"c:1"))
    check_identity(run, 0)
    assert record_identity(run, 0) and record.read_bytes() == good
    record.write_bytes(
        seal_json(unseal_json(good).replace(b'"format":%d' % FORMAT, b'"format":%d' % (FORMAT + 1)))
    )
    with pytest.raises(headrace.HeadraceError, match="a later Headrace"):
        check_identity(run, 0)


def test_no_flipped_bit_in_a_keepers_note_of_the_settings_stops_anybody(tmp_path):
    create_run(tmp_path, {})
    run, note = Run.open(tmp_path), tmp_path / "keeper-0/settled.json"
    Book().store(note.parent)
    settle(run, 0)
    good = note.read_bytes()
    for bit in range(8 * len(good)):
        note.write_bytes((int.from_bytes(good) ^ 1 << bit).to_bytes(len(good)))
        check_settled(run)
    settle(run, 0)
    assert note.read_bytes() == good
    note.write_text('{"seed":1,"held_out_share":0.0}')  # an older run's
    with pytest.raises(headrace.HeadraceError, match="began with seed = 1"):
        check_settled(run)


def test_settings_bind_a_keeper_only_once_it_has_had_a_part_in_the_run(tmp_path):
    (tmp_path / "keeper-0").mkdir()
    for seed in (1, 2):
        create_run(tmp_path, {"run": {"seed": seed}})
        settle(Run.open(tmp_path), 0)
    Book().store(tmp_path / "keeper-0")
    create_run(tmp_path, {"run": {"seed": 1}})
    with pytest.raises(headrace.HeadraceError, match="began with seed = 2"):
        check_settled(Run.open(tmp_path))


def test_an_archive_of_another_version_is_refused_and_a_damaged_one_is_not(tmp_path):
    create_run(tmp_path, {})
    run, book = Run.open(tmp_path), Book()
    manifest = book.file("archive", 1, b"\x91\x01")
    (path := run.keeper_directory(0) / "archive" / manifest.name).parent.mkdir(parents=True)
    path.write_bytes(book.files[manifest])
    pointer = replace(book.pointer(), archive=ArchiveRef(manifest, 1, 1))
    (run.keeper_directory(0) / "head.json").write_bytes(pointer.to_json())
    record_identity(run, 0)
    with pytest.raises(headrace.HeadraceError, match="another version of Headrace"):
        check_identity(run, 0)
    path.write_bytes(b"\x91\x02")
    check_identity(run, 0)


@pytest.mark.parametrize("ranks", [0, 1])
def test_an_older_run_whose_ranks_held_out_different_steps_keeps_those(tmp_path, ranks):
    create_run(tmp_path, {"simulation": {"ranks": ranks}, "training": {"held_out_share": 0.1}})
    run, note = Run.open(tmp_path), tmp_path / "keeper-0/settled.json"
    Book().store(note.parent)
    settle(run, 0)
    assert Run.open(tmp_path).config.training.held_out_draw == "digits"
    note.write_bytes(seal_json(b'{"seed":0,"held_out_share":0.1,"held_out_steps":1,"ensemble":""}'))
    settle(run, 0)
    assert Run.open(tmp_path).config.training.held_out_draw == "rank"


@pytest.mark.parametrize(("stretch", "draw"), [(1, "dealt"), (5, "lattice")])
def test_a_run_that_drew_from_four_lattices_keeps_them_unless_it_holds_out_stretches(tmp_path, stretch, draw):
    create_run(tmp_path, {"training": {"held_out_share": 0.1, "held_out_steps": stretch}})
    run, note = Run.open(tmp_path), tmp_path / "keeper-0/settled.json"
    Book().store(note.parent)
    text = f'{{"seed":0,"held_out_share":0.1,"held_out_steps":{stretch},"held_out_by":"member"}}'
    note.write_bytes(seal_json(text.encode()))
    settle(run, 0)
    assert Run.open(tmp_path).config.training.held_out_draw == draw


def test_status_says_for_whom_the_keepers_wait_and_how_to_go_on(tmp_path):
    with free_keepers(3) as keepers, ExitStack() as exits:
        create_run(tmp_path, {"run": {"keepers": keepers}})
        for index in (0, 2):
            keeper = exits.enter_context(
                subprocess.Popen([*HEADRACE, "keeper", tmp_path, f"--index={index}"])
            )
            exits.callback(keeper.kill)
        advice = f"`headrace go-on {tmp_path} --without 1`"
        until(lambda: advice in headrace.status(tmp_path).get("waiting", ""))
        assert advice in no_keeper(Run.open(tmp_path))
        assert advice in headrace.overview(tmp_path)["verdict"]["sentence"]
        assert command("go-on", tmp_path, "--without", "1").returncode == 0
        until(lambda: headrace.status(tmp_path)["live"])


def test_run_toml_is_synced_before_it_has_its_name_and_its_directory_after(tmp_path, monkeypatch):
    synced = []

    def fsync(file):
        path = os.readlink(f"/proc/self/fd/{file}")
        synced.append((os.path.relpath(path, tmp_path), (tmp_path / "run.toml").exists()))

    monkeypatch.setattr(os, "fsync", fsync)
    create_run(tmp_path, {})
    assert synced.index(("run.toml.new", False)) < synced.index((".", True))


def test_an_old_close_that_a_keeper_catches_up_with_ends_nobody_beside_it(tmp_path):
    with free_keepers(3) as keepers:
        create_run(tmp_path, {"run": {"keepers": keepers}})
        detector = CloseDetector(run := Run.open(tmp_path))
        with subprocess.Popen([*HEADRACE, "keeper", tmp_path]) as keeper, ExitStack() as exits:
            exits.callback(keeper.kill)
            until(lambda: ask(run, Ask(), PATIENCE_S).alive)
            Book().turn(Phase.CLOSED).store(run.keeper_directory(1))
            until(lambda: not detector.missed_the_end())
        assert detector.missed_the_end()


def test_a_keeper_that_starts_alone_on_an_earlier_close_does_not_call_its_copy_whole(tmp_path):
    def keepers(*options):
        argv = [*HEADRACE, "keeper", tmp_path, *options]
        started = [exits.enter_context(subprocess.Popen([*argv, f"--index={index}"])) for index in range(3)]
        for keeper in started:
            exits.callback(keeper.kill)
        until(lambda: (status := headrace.status(tmp_path))["live"] and status["phase"] == "running")
        headrace.stop(tmp_path)
        return [keeper.wait(PATIENCE_S) for keeper in started]

    own, backup = tmp_path / "keeper-0", tmp_path / "backup"
    with free_keepers(3) as addresses, ExitStack() as exits:
        create_run(tmp_path, {"run": {"keepers": addresses}})
        assert keepers() == [0, 0, 0]
        subprocess.run(["cp", "-a", "--sparse=always", own, backup], check=True)
        assert keepers("--resume=1") == [0, 0, 0]
        shutil.rmtree(own)
        backup.rename(own)
        alone = command("keeper", tmp_path)
    assert alone.returncode == INCOMPLETE and "start all the keepers together" in alone.stderr


SWAPPED_AS_IT_STARTS = """
import sys
from headrace.core.settings.run import Run
from headrace.keeper import service

def put_back_a_backup(run):
    run.keeper_directory(0).rename(run.directory / "moved")
    (run.directory / "backup").rename(run.keeper_directory(0))

service.check_settled, service.RealHost = put_back_a_backup, None
service.run_keeper(Run.open(sys.argv[1]), 0, None)
"""


def test_a_keeper_writes_nothing_in_a_backup_that_is_put_back_as_it_starts(tmp_path):
    assert command("init", tmp_path).returncode == 0
    (tmp_path / "backup").mkdir()
    (tmp_path / "backup/lock").touch()
    done = subprocess.run([sys.executable, "-c", SWAPPED_AS_IT_STARTS, tmp_path], capture_output=True)
    assert os.listdir(tmp_path / "keeper-0") == ["lock"] and b"was replaced under this keeper" in done.stderr
    assert {"identity.json", "settled.json", "home"} <= set(os.listdir(tmp_path / "moved"))


def test_a_keeper_that_cannot_make_a_folder_gives_its_real_path(tmp_path):
    assert command("init", tmp_path).returncode == 0
    (tmp_path / "keeper-0").mkdir(exist_ok=True)
    (in_the_way := tmp_path / "keeper-0/checkpoint").touch()
    done = command("keeper", tmp_path)
    assert done.returncode == 1 and f"Cannot use {in_the_way} (File exists)" in done.stderr


@pytest.mark.parametrize("made_in", [0, 6])
def test_the_stretches_of_format_6_stay_on_their_lattice(tmp_path, made_in):
    training = {"held_out_share": 0.1, "held_out_steps": 5}
    create_run(tmp_path, {"run": {"format": made_in}, "training": training})
    assert Run.open(tmp_path).config.training.held_out_draw == ("lattice" if made_in else "digits")
    Book().store(tmp_path / "keeper-0")
    text = b'{"seed":0,"held_out_share":0.1,"held_out_steps":5,"ensemble":"","held_out_by":"digits"}'
    (tmp_path / "keeper-0/settled.json").write_bytes(seal_json(text))
    for _ in "before the note is written anew", "after":
        held = Holdout((run := Run.open(tmp_path)).config)
        assert [step for step in range(9000, 9200, 5) if PutId(0, 1, step, "a", 9) in held] == [
            9060,
            9100,
            9165,
        ]
        assert record_identity(run, 0)
        settle(run, 0)


@pytest.mark.parametrize("made_in", [0, 7])
def test_the_stretches_of_format_7_are_not_moved(tmp_path, made_in):
    create_run(
        tmp_path, {"run": {"format": made_in}, "training": {"held_out_share": 0.1, "held_out_steps": 5}}
    )
    assert Run.open(tmp_path).config.training.held_out_draw == ("aligned" if made_in else "digits")
    Book().store(tmp_path / "keeper-0")
    text = b'{"seed":0,"held_out_share":0.1,"held_out_steps":5,"ensemble":"","held_out_by":"digits"}'
    (tmp_path / "keeper-0/settled.json").write_bytes(seal_json(b'{"settings":%s}' % text))
    for _ in "before the note is written anew", "after":
        held = Holdout((run := Run.open(tmp_path)).config)
        steps = [step for step in (*range(100), *range(9000, 9100)) if PutId(0, 1, step, "a", 9) in held]
        assert steps == [first + n for first in (15, 55, 80, 9065) for n in range(5)]
        assert record_identity(run, 0)
        settle(run, 0)


@pytest.mark.parametrize(("begun_by", "written"), [(None, 0), ("this release", 0), ("an earlier one", 5)])
def test_a_launcher_tells_the_ranks_only_of_a_run_that_an_earlier_release_began(tmp_path, begun_by, written):
    create_run(tmp_path, {})
    (tmp_path / "run.toml").write_text("[training]\nheld_out_share = 0.1\n")
    if begun_by:
        Book().store(tmp_path / "keeper-0")
    if begun_by == "this release":
        assert record_identity(Run.open(tmp_path), 0)
    note_format(Run.open(tmp_path))
    assert Run.for_rank(tmp_path).config.run.format == written
