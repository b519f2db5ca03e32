"""Keepers that come back at other addresses, with everything that they had committed."""

import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack

import msgspec
import pytest

from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run, locked
from headrace.keeper import service
from headrace.launch.move import move_keepers
from headrace.launch.rundir import render
from headrace.storage.etcd import own_network
from headrace.storage.etcd.client import AdminClient
from headrace.storage.etcd.move import check_not_moved
from headrace.storage.etcd.settings import peer_addresses
from headrace.storage.identity import unused_mark
from tests.etcd.conftest import make_run

# Nothing answers to these names, so only the detour lets members that remember them meet.
FAR_AWAY = ["a.invalid:7400", "b.invalid:7400", "c.invalid:7400"]


def stopped(cluster):
    """Kills every member at once, and returns the run as its directory has it."""
    cluster.kill(*cluster.members)
    directory = cluster.run.directory
    (directory / "run.toml").write_text(render({"run": {"keepers": cluster.run.config.run.keepers}}))
    (directory / "secret").write_bytes(cluster.run.secret)
    (directory / "secret").chmod(0o600)
    return Run.open(directory)


def restarted(run, new_cluster):
    """A cluster of the same members, on new addresses that work."""
    after = new_cluster(len(run.config.run.keepers), run.secret)
    move_keepers(Run.open(run.directory), after.run.config.run.keepers)
    settings = msgspec.structs.replace(after.run.config.run, was_moved=True)
    config = msgspec.structs.replace(after.run.config, run=settings)
    assert Run.open(run.directory) == Run(after.run.directory, config, after.run.secret)
    after.start(*range(after.size))
    return after


def refusal_of_keeper(run):
    argv = [sys.executable, "-m", "headrace", "keeper", run.directory, "--index=0"]
    return subprocess.run(argv, capture_output=True, text=True, timeout=30).stderr


def test_the_last_swap_before_a_crash_survives_two_moves(trio, new_cluster):
    members = trio.voters()
    trio.put(b"last")
    run = stopped(trio)
    move_keepers(run, FAR_AWAY)
    after = restarted(run, new_cluster)
    assert after.pointer() == b"last"
    assert after.voters() == members
    assert "# Keys the permutation" in (run.directory / "run.toml").read_text()
    after.kill(after.leader())
    after.put(b"still a quorum")


def test_a_move_keeps_what_only_one_surviving_disk_has(trio, new_cluster):
    trio.kill(2)
    trio.put(b"not on the third")
    run = stopped(trio)
    shutil.rmtree(run.keeper_directory(0))
    move_keepers(run, FAR_AWAY)
    after = restarted(run, new_cluster)
    assert after.pointer() == b"not on the third"
    assert len(after.voters()) == 3


def test_a_move_that_was_cut_short_can_be_made_again(trio, new_cluster, monkeypatch):
    run, readdress = stopped(trio), AdminClient.readdress

    def only_once(*arguments):
        readdress(*arguments)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(AdminClient, "readdress", only_once)
        move_keepers(run, FAR_AWAY)
    assert "run `headrace move` again" in refusal_of_keeper(run)
    after = restarted(run, new_cluster)
    assert after.pointer() == b"first"
    assert len(after.voters()) == 3


def test_a_lone_keeper_moves(new_cluster):
    alone = new_cluster(1)
    alone.start(0)
    alone.put(b"mine")
    after = restarted(stopped(alone), new_cluster)
    assert after.pointer() == b"mine"
    assert len(after.voters()) == 1


def test_a_move_marks_the_directories_until_a_keeper_runs_in_them(new_cluster, monkeypatch):
    (cluster := new_cluster(1)).start(0)
    cluster.put(b"first")
    run = stopped(cluster)
    move_keepers(run, make_run(run.directory, 1).config.run.keepers)
    assert unused_mark(run, 0).exists()
    monkeypatch.setattr(service, "_serve", lambda *_: None)
    monkeypatch.setattr(service, "start_logging", lambda *_: None)
    service.run_keeper(Run.open(run.directory), 0, None)
    assert not unused_mark(run, 0).exists()


def test_a_move_that_is_refused_leaves_the_keepers_able_to_start(trio):
    run = stopped(trio)
    for host in ("b.invalid ", "http://b.invalid", "{nodes}-ib0", "bêta", "[fe80::1%eth0]"):
        with pytest.raises(HeadraceError, match="as host:port"):
            move_keepers(run, [FAR_AWAY[0], f"{host}:7400", FAR_AWAY[2]])
    for index in (1, 2):
        run.keeper_directory(index).rename(run.directory / f"elsewhere-{index}")
    with pytest.raises(HeadraceError, match="gather them all"):
        move_keepers(run, FAR_AWAY)
    check_not_moved(run, 0)


def test_moves_that_could_lose_the_run_are_refused(trio):
    run = stopped(trio)
    with locked(run.keeper_lock(1), ""), pytest.raises(HeadraceError, match="stop its keeper"):
        move_keepers(run, FAR_AWAY)
    with pytest.raises(HeadraceError, match="began with 3"):
        move_keepers(run, FAR_AWAY[:1])
    with pytest.raises(HeadraceError, match="choose another port"):
        move_keepers(run, run.config.run.keepers[::-1])
    for index in (0, 1):
        shutil.rmtree(run.keeper_directory(index) / "etcd")
    with pytest.raises(HeadraceError, match="lost etcd's data"):
        move_keepers(run, FAR_AWAY)
    shutil.rmtree(run.keeper_directory(2) / "etcd")
    with pytest.raises(HeadraceError, match="have been emptied"):
        move_keepers(run, FAR_AWAY)
    for index in range(3):
        shutil.rmtree(run.keeper_directory(index))
    with pytest.raises(HeadraceError, match="put them back"):
        move_keepers(run, FAR_AWAY)
    assert Run.open(run.directory) == run


@pytest.mark.parametrize("has_namespaces", [True, False])
def test_a_move_needs_no_port_that_it_leaves_or_else_changes_nothing(
    trio, new_cluster, monkeypatch, has_namespaces
):
    if not has_namespaces:
        monkeypatch.setattr(own_network, "IN_OWN_NETWORK", ["false"])
    elif subprocess.run([*own_network.IN_OWN_NETWORK, ""]).returncode:
        pytest.skip("this machine gives no network namespace")
    run = stopped(trio)
    with ExitStack() as strangers:
        for address in peer_addresses(run):
            trio.until(lambda address=address: not own_network.is_taken(address))  # by its doorman
            strangers.enter_context(socket.create_server(address))
        if has_namespaces:
            assert restarted(run, new_cluster).pointer() == b"first"
        else:
            with pytest.raises(HeadraceError, match="are in use"):
                move_keepers(run, FAR_AWAY)
            check_not_moved(run, 0)
