"""Damage to a keeper's directory, with real keepers and their etcd."""

import shutil

import pytest

import headrace
from headrace.core.errors import INCOMPLETE
from headrace.storage.disk import read_pointer
from tests.system.rig import PATIENCE_S, until


def close_a_run(rig, keepers):
    """Returns its commit pointer."""
    with rig.launch(keepers=keepers) as run:
        rig.see_training("trainer-0")
        rig.finish(run)
    return read_pointer(rig.directory / "keeper-0")


def flip_in_etcd(keeper):
    """In a key's name, since the next swap might write over a value, and so mend it by luck."""
    path = keeper / "etcd/member/snap/db"
    assert b"books/ids" in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(b"books/ids", b"books/idr"))


def test_a_damaged_etcd_member_is_replaced_and_if_all_are_damaged_the_run_stops(rig):
    file = close_a_run(rig, keepers=3).commit.file
    intact = shutil.copytree(rig.directory, rig.directory.with_name("intact"))
    for index in range(3):
        flip_in_etcd(rig.directory / f"keeper-{index}")
    with (
        headrace.LocalRun(rig.directory, feeders=0, stagers=0) as run,
        pytest.raises(headrace.HeadraceError, match="etcd's database is damaged"),
    ):
        run.wait(PATIENCE_S)
    assert len(list(rig.directory.glob(f"keeper-*/checkpoint/{file.name}"))) == 3

    shutil.rmtree(rig.directory)
    intact.rename(rig.directory)
    flip_in_etcd(rig.directory / "keeper-2")
    with rig.launch() as run:
        rig.see_training("trainer-0")
        until(lambda: "votes again" in (rig.directory / "logs/keeper-2.log").read_text())
        rig.finish(run)
    assert b"books/idr" not in (rig.directory / "keeper-2/etcd/member/snap/db").read_bytes()


def test_a_keeper_exits_once_another_directory_is_moved_to_its_path(rig):
    close_a_run(rig, keepers=1)
    own, good = rig.directory / "keeper-0", rig.directory.with_name("good")
    shutil.copytree(own, good)
    with rig.launch() as run:
        rig.see_training("trainer-0")
        run.hold("keeper-0")
        before = {path.relative_to(good): path.read_bytes() for path in good.rglob("*") if path.is_file()}
        own.rename(rig.directory.with_name("astray"))
        good.rename(own)
        until(lambda: "keeper-0" in run.exit_codes())
    assert before == {path.relative_to(own): path.read_bytes() for path in own.rglob("*") if path.is_file()}


def test_a_keeper_whose_copy_has_gaps_says_so_as_it_exits_and_keeps_the_damaged_file(rig):
    file, own = close_a_run(rig, keepers=1).commit.file, rig.directory / "keeper-0"
    (own / "checkpoint" / file.name).write_bytes(b"rot")
    with headrace.LocalRun(rig.directory, feeders=0, stagers=0) as run:
        until(lambda: run.status().get("phase") == "running")
        headrace.stop(rig.directory)
        run.wait(PATIENCE_S)
        assert run.failures() == {"keeper-0": f"keeper-0 exited with {INCOMPLETE}"}
        assert "is not whole" in run.log_tail("keeper-0")
    assert (own / "checkpoint" / file.name).read_bytes() == b"rot"
