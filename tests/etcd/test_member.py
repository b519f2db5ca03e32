import contextlib
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time

import psutil
import pytest

from headrace.storage.etcd import process
from headrace.storage.etcd.client import AdminClient, NoAnswer
from headrace.storage.etcd.process import MAX_LOG_BYTES, WAIT_FOR_ALL_S
from headrace.storage.etcd.recovery import StartupState, could_start_without, starters
from headrace.storage.etcd.roll_call import go_on_without
from headrace.storage.etcd.settings import client_addresses, data_directory, peer_addresses
from headrace.storage.etcd.wal import LogPosition, read_log
from tests.etcd.conftest import make_run


def wipe(cluster, index):
    shutil.rmtree(cluster.run.keeper_directory(index))


def back_up(cluster, index):
    """Returns a function that rolls the member's disk back to now."""
    data, copy = data_directory(cluster.run, index), cluster.run.directory / "copy"
    cluster.kill(index)
    subprocess.run(["cp", "-a", "--sparse=always", data, copy], check=True)
    cluster.start(index)
    cluster.voters()
    return lambda: (shutil.rmtree(data), copy.rename(data))


def stays_down(cluster, *indices):
    for _ in range(20):
        cluster.idle(WAIT_FOR_ALL_S / 10)
        assert [cluster.members[index].pid for index in indices] == [None] * len(indices)


@pytest.mark.parametrize("size", [3, 5])
def test_a_majority_starts_the_run_only_when_told_to_and_the_rest_come_late(new_cluster, size):
    cluster = new_cluster(size)
    cluster.start(*range(size // 2, size))
    cluster.until(lambda: all("go-on" in member.waiting for member in cluster.members.values()))
    assert not any(member.pid for member in cluster.members.values())
    go_on_without(cluster.run, set(range(size // 2)))
    cluster.put(b"first")
    cluster.start(*range(size // 2))
    assert len(cluster.voters()) == size
    cluster.kill(*range(size // 2 + 1, size))
    assert cluster.pointer() == b"first"


def test_two_that_join_without_data_at_the_same_moment_both_vote(new_cluster, monkeypatch):
    """Each asks member 0 first, which is paused until both have opened their ports."""
    cluster, late, launch = new_cluster(5), {3, 4}, process.EtcdProcess
    cluster.start(0, 1, 2)
    cluster.until(lambda: all("go-on" in member.waiting for member in cluster.members.values()))
    go_on_without(cluster.run, late)
    cluster.put(b"first")
    both_admitted = threading.Barrier(2, lambda: cluster.signal(0, signal.SIGSTOP), timeout=60)
    both_listening = threading.Barrier(2, lambda: cluster.signal(0, signal.SIGCONT), timeout=60)

    def listens(index):
        with socket.socket() as caller:
            return caller.connect_ex(peer_addresses(cluster.run)[index]) == 0

    def launch_in_step(binary, run, index, joining, home):
        if index not in late:
            return launch(binary, run, index, joining, home=home)
        late.remove(index)
        both_admitted.wait()
        child = launch(binary, run, index, joining, home=home)
        while child.process.poll() is None and not listens(index):
            time.sleep(0.01)
        both_listening.wait()
        return child

    monkeypatch.setattr(process, "EtcdProcess", launch_in_step)
    cluster.start(3, 4)
    assert len(cluster.voters()) == 5
    cluster.kill(0, 1)
    assert cluster.pointer() == b"first"


def test_a_slow_joiner_does_not_give_way_for_ever_to_one_that_hangs(new_cluster, monkeypatch, tmp_path):
    cluster, launch = new_cluster(5), process.EtcdProcess
    delays = {3: "exec sleep 600", 4: f"sleep {3 * process.GIVE_WAY_AFTER_S}"}

    def launch_late(binary, run, index, joining, home):
        script = tmp_path / f"etcd-{index}"
        script.write_text(f'#!/bin/sh\n{delays.get(index, "")}\nexec "{binary}" "$@"\n')
        script.chmod(0o700)
        return launch(script if index in delays else binary, run, index, joining, home=home)

    monkeypatch.setattr(process, "EtcdProcess", launch_late)
    cluster.start(0, 1, 2)
    cluster.until(lambda: all("go-on" in member.waiting for member in cluster.members.values()))
    go_on_without(cluster.run, {3, 4})
    cluster.put(b"first")
    cluster.start(3)
    cluster.until(lambda: cluster.members[3].pid)
    cluster.start(4)
    cluster.until(lambda: read_log(data_directory(cluster.run, 4)))
    cluster.kill(0)
    assert cluster.pointer() == b"first"


def test_killed_members_are_restarted_as_themselves(trio):
    before = trio.voters()
    for victims in ([0], [1, 2], [0, 1, 2]):
        trio.put(bytes(victims))
        for index in victims:
            trio.signal(index, signal.SIGKILL)
        assert trio.pointer() == bytes(victims)
        assert trio.voters() == before


def test_a_majority_restarts_without_the_rest(trio):
    trio.kill(0, 1, 2)
    trio.start(0, 2)
    assert trio.pointer() == b"first"


@pytest.mark.parametrize("all_restart", [False, True])
def test_an_empty_disk_joins_as_a_new_member(trio, all_restart):
    before, down = trio.voters(), (0, 1, 2) if all_restart else (0,)
    trio.kill(*down)
    wipe(trio, 0)
    trio.start(*down)
    after = trio.voters()
    assert after[0] != before[0] and after[1:] == before[1:]
    trio.kill(1)
    assert trio.pointer() == b"first"


@pytest.mark.parametrize("victim", ["wal/*.wal", "snap/db"])
def test_a_damaged_disk_is_replaced(trio, victim):
    before = trio.voters()
    trio.kill(0)
    with next(data_directory(trio.run, 0).glob(f"member/{victim}")).open("r+b") as file:
        file.write(b"\xa5" * 10000)
    trio.start(0)
    assert trio.voters()[0] != before[0]
    assert trio.pointer() == b"first"


def test_an_old_disk_rejoins_a_live_quorum(trio):
    roll_back = back_up(trio, 0)
    trio.put(b"second")
    trio.voters()
    trio.kill(0)
    roll_back()
    trio.start(0)
    trio.voters()
    trio.kill(1)
    assert trio.pointer() == b"second"


def test_an_old_disk_and_a_laggard_do_not_outvote_the_only_full_log(trio):
    roll_back = back_up(trio, 2)
    trio.kill(1)
    trio.put(b"known to 0 and 2 alone")
    trio.kill(0, 2)
    roll_back()
    trio.start(1, 2)
    trio.idle(WAIT_FOR_ALL_S / 2)  # time enough to elect one of the two, were they to try
    trio.start(0)
    trio.voters()
    assert trio.pointer() == b"known to 0 and 2 alone"


@pytest.mark.parametrize("steps_done", [1, 2])
def test_a_replacement_that_a_crash_cut_short_is_finished(trio, steps_done):
    before = trio.voters()
    trio.kill(0)
    peer, url = AdminClient(client_addresses(trio.run)[1], trio.context, 5), peer_addresses(trio.run)[0].url

    def member_count_reaches(count, change):
        try:
            if len(peer.members()) != count:
                change()
            return len(peer.members()) == count
        except NoAnswer:
            return False

    member = next(member for member in peer.members() if member.peer_url == url)
    trio.until(lambda: member_count_reaches(2, lambda: peer.remove(member)))
    if steps_done == 2:
        trio.until(lambda: member_count_reaches(3, lambda: peer.add_learner(url)))
    trio.kill(1, 2)
    trio.start(0, 1, 2)
    assert trio.voters()[0] != before[0]
    assert trio.pointer() == b"first"


@pytest.mark.parametrize("down", [(1,), (0, 1, 2)])
def test_a_voter_that_returns_does_not_wait_for_a_learner_to_make_the_quorum(trio, monkeypatch, down):
    monkeypatch.setattr(process, "WAIT_FOR_BARE_MAJORITY_S", float("inf"))  # it would hide a wrong choice
    with monkeypatch.context() as slow_to_catch_up:
        slow_to_catch_up.setattr(process.EtcdSupervisor, "_become_voter", lambda _: False)
        trio.kill(0)
        wipe(trio, 0)
        trio.start(0)
        trio.until(lambda: (log := read_log(data_directory(trio.run, 0))) and log.last_index)
        trio.kill(1)
        trio.kill(*set(down) - {1})
        trio.start(*down)
        assert trio.pointer() == b"first"
    assert len(trio.voters()) == 3


def test_empty_members_do_not_found_a_cluster_beside_a_survivor(trio, caplog):
    trio.kill(0, 1)
    wipe(trio, 0)
    wipe(trio, 1)
    trio.start(0, 1)
    stays_down(trio, 0, 1)
    assert "Most keepers have lost" in caplog.text


def test_a_lone_keeper_that_lost_etcds_data_does_not_start_afresh(new_cluster):
    cluster = new_cluster(1)
    (cluster.run.keeper_directory(0) / "head.json").write_text("{}")
    cluster.start(0)
    stays_down(cluster, 0)


def test_the_logs_end_is_read_from_its_files(new_cluster):
    cluster = new_cluster(1)
    cluster.start(0)
    [member_id] = cluster.voters()
    before = read_log(data_directory(cluster.run, 0))
    for _ in range(200):
        AdminClient(client_addresses(cluster.run)[0], cluster.context, 30).commit_nothing()
    after = read_log(data_directory(cluster.run, 0))
    assert (after.term, after.member_id) == (2, member_id)
    assert 200 <= after.last_index - before.last_index < 205


def test_go_on_is_advised_only_where_it_would_be_accepted():
    first, second = (StartupState(False, LogPosition(2, 9, member_id=member), True) for member in (1, 2))
    replacement = StartupState(False, None, False)  # which has yet to vote
    assert could_start_without({2}, {0: first, 1: second}, 3)
    assert not could_start_without({2}, {0: first, 1: replacement}, 3)


def test_those_running_and_then_the_longest_logs_start():
    def waiting(term, last_index):
        return StartupState(False, LogPosition(term, last_index, member_id=last_index), True)

    empty, running = StartupState(False, None, False), StartupState(True, LogPosition(2, 1, 1), True)
    assert starters({0: waiting(3, 5), 1: waiting(2, 9), 2: waiting(2, 8)}, 3) == {0, 1}
    assert starters({0: waiting(3, 5), 1: waiting(2, 9), 2: running}, 3) == {0, 2}
    assert starters({0: waiting(3, 5), 1: empty, 2: empty}, 3) == set()
    learner = StartupState(True, LogPosition(3, 9, 2), True, learner=True)
    assert starters({0: learner, 1: waiting(2, 9), 2: running}, 3) == {1, 2}
    assert starters({0: learner, 1: waiting(2, 9), 2: empty}, 3) == {0, 1}
    assert starters({0: learner, 1: waiting(2, 9)}, 3) == set()
    assert starters({0: empty, 1: empty, 2: empty}, 3) == {0, 1, 2}
    assert starters({0: empty, 1: empty}, 3) == set()
    assert starters({0: empty, 1: empty}, 5) == set()


def test_etcds_own_log_is_bounded(trio):
    log = trio.run.keeper_directory(0) / "etcd.log"
    with log.open("ab") as file:
        file.write(b"x" * (MAX_LOG_BYTES + 1))
    trio.until(lambda: log.stat().st_size < MAX_LOG_BYTES)
    assert b"xxx" in log.with_name("etcd.log.1").read_bytes()


def test_etcd_dies_with_its_keeper(new_cluster):
    cluster = new_cluster(1)
    (cluster.run.directory / "run.toml").write_text(f"run.keepers = {list(cluster.run.config.run.keepers)}")
    script = (
        "import sys; from headrace.core.settings.run import Run;"
        "from headrace.storage.etcd.process import EtcdSupervisor;"
        "EtcdSupervisor(Run.open(), 0).start(); sys.stdin.read()"
    )
    settings = {"HEADRACE_RUN": str(cluster.run.directory), "HEADRACE_SECRET": cluster.run.secret.decode()}
    with subprocess.Popen([sys.executable, "-c", script], env=os.environ | settings, stdin=-1) as keeper:
        cluster.put(b"first")
        [etcd] = psutil.Process(keeper.pid).children()
        keeper.kill()

    def gone():
        try:
            return etcd.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    cluster.until(gone)


def test_a_member_with_no_log_leaves_a_backup_that_is_moved_to_its_path_alone(new_cluster, caplog):
    cluster = new_cluster(1)
    member = cluster.members[0] = process.EtcdSupervisor(cluster.run, 0)
    data, await_turn = data_directory(cluster.run, 0), member._await_turn

    def move_at_its_turn(roll_call):
        joining, member._await_turn = await_turn(roll_call), await_turn
        data.parent.rename(cluster.run.directory / "astray")
        (data / "precious").mkdir(parents=True)
        return joining

    member._await_turn = move_at_its_turn
    member.start()
    cluster.until(lambda: member.pid or "was replaced" in caplog.text)
    assert sorted(data.parent.rglob("*")) == [data, data / "precious"]


def test_a_member_writes_nothing_in_a_backup_that_is_moved_in_while_it_looks_for_etcd(tmp_path, monkeypatch):
    own = (run := make_run(tmp_path, 1)).keeper_directory(0)
    own.mkdir()
    monkeypatch.setattr(process, "find_etcd", lambda: (own.rename(tmp_path / "astray"), own.mkdir()))
    process.EtcdSupervisor(run, 0)
    assert not list(own.iterdir())


def test_a_learner_that_never_catches_up_makes_way_for_the_next(new_cluster, monkeypatch):
    monkeypatch.setattr(process, "LEARNERS_TURN_S", 0.5, raising=False)
    cluster = new_cluster(5)
    cluster.start(*range(5))
    cluster.voters()
    cluster.kill(3, 4)
    peer = AdminClient(client_addresses(cluster.run)[0], cluster.context, 5)
    url = peer_addresses(cluster.run)[4].url

    def is_left_as_a_learner():
        with contextlib.suppress(NoAnswer):
            member = next((each for each in peer.members() if each.peer_url == url), None)
            return member.is_learner or peer.remove(member) if member else peer.add_learner(url)

    cluster.until(is_left_as_a_learner)
    wipe(cluster, 3)
    cluster.start(3)
    cluster.size = 4
    assert len(cluster.voters()) == 4


def test_a_frozen_member_fails_its_keepers_own_read(trio):
    trio.until(lambda: trio.call(trio.gateway.read_own))
    trio.signal(0, signal.SIGSTOP)
    trio.until(lambda: not trio.call(trio.gateway.read_own))
