"""Keepers that start with no quorum to join: late, on old, empty, torn or copied disks."""

import errno
import io
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from itertools import combinations
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from headrace.core.errors import HeadraceError
from headrace.core.stored.checksums import seal_json, unseal_json
from headrace.storage.copies import rolled_back
from headrace.storage.etcd import custody, process
from headrace.storage.etcd.recovery import StartupState, starters, startup_state_on_disk
from headrace.storage.etcd.roll_call import go_on_without
from headrace.storage.etcd.settings import data_directory
from headrace.storage.etcd.wal import ENTRY, METADATA, LogPosition, _crc32c, measure_log, read_log
from tests.etcd.test_member import back_up, wipe


def copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def waits_for(cluster, index, absent):
    cluster.until(lambda: f"Waiting for keepers [{absent}]" in cluster.members[index].waiting)
    return cluster.members[index].pid is None


def is_current(cluster, index):
    return startup_state_on_disk(cluster.run, index).current


def redate(note, at=None):
    """As if its keeper had written it then, or just now."""
    fields = json.loads(unseal_json(note.read_bytes().rstrip())) | {"noted_at": at or time.time()}
    note.write_bytes(seal_json(json.dumps(fields).encode()))


def lone_member_after_a_crash(new_cluster, *later_values):
    alone = new_cluster(1)
    alone.start(0)
    for value in b"first", *later_values:
        alone.put(value)
    alone.until(lambda: is_current(alone, 0))
    alone.kill(0)
    return alone, max(data_directory(alone.run, 0).glob("member/wal/*.wal"))


def frames(path):
    """Each frame of a log, with where it begins."""
    with path.open("rb") as file:
        log, at = file.read(1 << 20), 0
    while header := int.from_bytes(log[at : at + 8], "little"):
        size = 8 + (header & (1 << 56) - 1) + (header >> 56 & 7)
        yield at, log[at : at + size]
        at += size


@pytest.mark.parametrize("members", [3, 5])
def test_no_majority_that_may_start_could_elect_a_log_without_the_last_commit(members):
    """Draws the logs, one old, empty or copied disk, and who is late. A commit is on a majority's disks."""
    draw, majority, started = random.Random(members), members // 2 + 1, 0
    for _ in range(20_000):
        holders = draw.sample(range(members), draw.randint(majority, members))
        ends = [draw.randint(5, 6) if index in holders else draw.randint(1, 4) for index in range(members)]
        states = {
            index: StartupState(
                False, LogPosition(2, end, index), True, current=draw.random() < 0.5, owner=True
            )
            for index, end in enumerate(ends)
        }
        bad, other = draw.sample(range(members), 2)
        states[bad] = draw.choice(
            [
                states[bad],
                StartupState(False, LogPosition(2, draw.randint(1, ends[bad]), bad), True, owner=True),
                StartupState(False, None, False),
                StartupState(False, states[other].log, True),
            ]
        )
        present = {index: state for index, state in states.items() if draw.random() < 0.8}
        if present.get(other) and draw.random() < 0.3:  # it outlived the quorum, and its log has grown
            present[other] = replace(states[other], running=True, current=True, log=LogPosition(2, 1, other))
        chosen = starters(present, members, bare=draw.random() < 0.5)
        assert chosen or len(present) < members, "they wait though all have come"
        assert len({states[index].log.member_id for index in chosen}) == len(chosen), "twins start"
        for voters in combinations(chosen, majority):
            assert max(states[index].log.last_index for index in voters) >= 5, present
        started += bool(chosen) and len(present) < members
    assert started > 100, "they never go on without a late keeper"


def test_an_old_disk_and_a_laggard_wait_for_the_third_however_late_it_is(trio):
    roll_back = back_up(trio, 2)
    trio.kill(1)
    trio.put(b"known to 0 and 2 alone")
    trio.kill(0, 2)
    roll_back()
    trio.start(1, 2)
    assert waits_for(trio, 1, absent=0) and waits_for(trio, 2, absent=0)
    trio.start(0)
    trio.voters()
    assert trio.pointer() == b"known to 0 and 2 alone"


def test_two_empty_disks_wait_for_the_third_and_found_nothing(trio):
    trio.kill(0, 1, 2)
    wipe(trio, 0)
    wipe(trio, 2)
    trio.start(0, 2)
    assert waits_for(trio, 0, absent=1) and waits_for(trio, 2, absent=1)
    trio.start(1)
    trio.until(lambda: all("Most keepers have lost" in member.error for member in trio.members.values()))
    assert not any(member.pid for member in trio.members.values())


def test_after_a_reboot_the_operator_can_go_on_without_a_keeper_for_that_outage_only(trio):
    def reboot():
        trio.kill(*trio.members)
        for note in trio.run.directory.glob("keeper-*/etcd.custody"):
            note.unlink()
        trio.start(0, 2)
        assert waits_for(trio, 0, absent=1) and waits_for(trio, 2, absent=1)

    reboot()
    for gone, why in ({0}, "answers, so it is not gone"), ({3}, "from 0 to 2"):
        with pytest.raises(HeadraceError, match=why):
            go_on_without(trio.run, gone)
    go_on_without(trio.run, {1})
    assert trio.pointer() == b"first"
    trio.until(lambda: is_current(trio, 0) and is_current(trio, 2))
    trio.kill(0)
    trio.start(0)  # a process that restarts needs nobody's word
    trio.put(b"second")
    reboot()


def test_custody_is_broken_by_a_boot_by_time_by_any_damage_and_by_a_copy(new_cluster, monkeypatch):
    alone, wal = lone_member_after_a_crash(new_cluster)
    data, note = data_directory(alone.run, 0), alone.run.keeper_directory(0) / "etcd.custody"
    redate(note)
    assert is_current(alone, 0)
    with monkeypatch.context() as patch:
        as_it_is = custody.Custody._as_it_is
        patch.setattr(custody.Custody, "_as_it_is", lambda *given: replace(as_it_is(*given), boot="another"))
        assert not is_current(alone, 0)
    with monkeypatch.context() as patch:
        patch.setattr(custody, "BELIEVED_FOR_S", -1.0)
        assert not is_current(alone, 0)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as apart, monkeypatch.context() as patch:
        for counterfoil in custody._read_counterfoils(custody.Custody(data, 0)._read().seat):
            shutil.copy(counterfoil, apart)
        patch.setattr(custody, "COUNTERFOIL_PLACES", (Path(apart),))
        assert is_current(alone, 0)
        patch.setattr(custody, "time", SimpleNamespace(time=lambda: time.time() + 601))
        assert not is_current(alone, 0)  # though its counterfoil is on another file system
    at, last = list(frames(wal))[-1]
    with wal.open("r+b") as file:
        for content in (bytes(len(last)), last):  # rot leaves no time of change
            os.pwrite(file.fileno(), content, at)
            redate(note)
            assert is_current(alone, 0) == (content == last)
    redate(note, wal.stat().st_ctime - custody.LAST_WRITES_S - 0.1)
    assert not is_current(alone, 0)
    copy(data, alone.run.directory / "copy")
    shutil.rmtree(data)
    (alone.run.directory / "copy").rename(data)
    redate(note)
    assert not is_current(alone, 0)


@pytest.mark.parametrize("copied", ["", "etcd", "etcd alone"])
def test_a_copy_of_another_keepers_directory_joins_as_a_new_member(trio, copied):
    before, folder = trio.voters(), copied.removesuffix(" alone")
    trio.until(lambda: all(is_current(trio, index) for index in range(3)))
    trio.kill(0, 1, 2)
    source, target = (trio.run.keeper_directory(index) / folder for index in (1, 2))
    shutil.rmtree(trio.run.keeper_directory(2) if copied == "etcd alone" else target)
    target.parent.mkdir(exist_ok=True)
    copy(source, target)
    trio.start(0, 1, 2)
    after = trio.voters()
    assert after[:2] == before[:2] and after[2] not in before
    trio.kill(0)
    assert trio.pointer() == b"first"


def test_a_write_that_a_power_cut_tore_is_stepped_over_wherever_it_ends(new_cluster):
    alone, wal = lone_member_after_a_crash(new_cluster)
    whole, found = read_log(data_directory(alone.run, 0)), list(frames(wal))
    end, entry = found[-1][0] + len(found[-1][1]), max((f for _, f in found if f[9] == ENTRY), key=len)

    def tear(kept):
        with wal.open("r+b") as file:
            file.seek(end)
            file.write((2048).to_bytes(8, "little") + entry[8:kept].ljust(2048, b"\0"))

    for kept in range(8, len(entry)):
        tear(kept)
        assert read_log(data_directory(alone.run, 0)) == whole, kept
    tear(16)
    alone.start(0)
    assert alone.pointer() == b"first"


def test_a_member_killed_before_its_first_entry_starts_again(new_cluster):
    alone, wal = lone_member_after_a_crash(new_cluster)
    os.truncate(wal, next(at for at, frame in frames(wal) if frame[9] == ENTRY))
    shutil.rmtree(data_directory(alone.run, 0) / "member/snap")
    alone.start(0)
    alone.put(b"begun")


def test_a_lone_member_that_etcd_rejects_says_so_and_keeps_its_files(new_cluster):
    alone, wal = lone_member_after_a_crash(new_cluster)
    database = data_directory(alone.run, 0) / "member/snap/db"
    with database.open("r+b") as file:
        file.write(b"\xa5" * 10000)
    before = list(frames(wal))
    alone.start(0)
    alone.until(lambda: "etcd keeps failing" in alone.members[0].error)
    assert list(frames(wal)) == before and database.exists()


def test_an_etcd_whose_disk_had_no_room_for_its_last_words_has_not_rejected_its_data(tmp_path, monkeypatch):
    child = object.__new__(process.EtcdProcess)
    child.process, child.log_path, child._log_start = subprocess.Popen(["false"]), tmp_path / "etcd.log", 0
    child.log_path.touch()
    assert child.rejected_its_data()
    monkeypatch.setattr("tempfile.TemporaryFile", lambda dir: Path("/dev/full").open("wb"))  # noqa: SIM115
    assert not child.rejected_its_data() and child.hindrance() == "no space left"


def test_nor_has_one_whose_disk_takes_no_writes(tmp_path, monkeypatch):
    child = object.__new__(process.EtcdProcess)
    child.process, child.log_path, child._log_start = subprocess.Popen(["false"]), tmp_path / "etcd.log", 0
    child.log_path.touch()
    monkeypatch.setattr("tempfile.TemporaryFile", lambda dir: os.fdopen(os.open(dir / "etcd.log", 0), "wb"))
    assert not child.rejected_its_data() and child.hindrance() == "a disk that takes no writes"


def test_a_backup_that_is_copied_over_the_files_in_place_is_not_taken_for_current(trio):
    """Without -a, cp keeps every inode and gives the old note a new time."""
    own, backup = trio.run.keeper_directory(2), trio.run.directory / "backup"
    trio.until(lambda: all(is_current(trio, index) for index in range(3)))
    copy(own, backup)
    trio.kill(1)
    trio.put(b"known to 0 and 2 alone")
    trio.idle(custody.LAST_WRITES_S)
    trio.kill(0, 2)
    subprocess.run(["cp", "-rT", "--sparse=always", backup, own], check=True)
    assert not is_current(trio, 2)
    trio.start(1, 2)
    assert waits_for(trio, 1, absent=0) and waits_for(trio, 2, absent=0)
    trio.start(0)
    trio.voters()
    assert trio.pointer() == b"known to 0 and 2 alone"


def test_a_member_starts_though_its_disk_refuses_its_certificates(new_cluster, tmp_path):
    (tmp_path / "keeper-0").mkdir()
    (tmp_path / "keeper-0/tls").touch()
    alone = new_cluster(1)
    alone.start(0)
    alone.put(b"first")


def test_a_lone_member_whose_log_is_far_behind_its_database_says_so(new_cluster, monkeypatch):
    alone, wal = lone_member_after_a_crash(new_cluster)
    at, last = list(frames(wal))[-1]
    alone.start(0)
    for number in range(300):
        alone.put(b"%d" % number)
    database = data_directory(alone.run, 0) / "member/snap/db"
    alone.until(lambda: b"\x2a\x03299" in database.read_bytes())
    alone.kill(0)
    os.truncate(wal, at + len(last))
    monkeypatch.setattr(process, "STUCK_AFTER_S", 1.0)
    alone.start(0)
    alone.until(lambda: "commits nothing" in alone.members[0].waiting)


@pytest.mark.parametrize("copied_back", [False, True])
def test_a_keeper_that_is_frozen_and_then_killed_is_current_unless_its_log_is_put_back(
    new_cluster, monkeypatch, copied_back
):
    alone = new_cluster(1)
    alone.start(0)
    alone.put(b"first")
    alone.until(lambda: is_current(alone, 0))
    data, backup = data_directory(alone.run, 0), alone.run.directory / "backup"
    monkeypatch.setattr(custody.Custody, "keep", lambda *_: None)  # its doorman is another process
    alone.idle(custody.LAST_WRITES_S + 0.5)
    copy(data, backup)  # which goes further than the keeper's last note
    alone.put(b"written while its keeper is frozen")
    alone.until(lambda: is_current(alone, 0) and noted_extent(alone) == measure_log(data))
    alone.kill(0)
    if copied_back:
        subprocess.run(["cp", "-rT", "--sparse=always", backup, data], check=True)
    assert is_current(alone, 0) != copied_back


def test_a_doorman_renews_no_note_of_an_earlier_start(new_cluster, monkeypatch):
    alone, _ = lone_member_after_a_crash(new_cluster)
    note = alone.run.keeper_directory(0) / "etcd.custody"
    monkeypatch.setattr(custody.Custody, "keep", lambda *_: None)  # as for a log that is in doubt
    alone.idle(0.5)
    before = note.read_bytes()
    alone.start(0)
    alone.put(b"second")
    alone.idle(4 * custody.STAND_IN_AFTER_S)
    assert note.read_bytes() == before


def noted_extent(cluster):
    note = custody.Custody(data_directory(cluster.run, 0), 0)._read()
    return note and note.extent


def test_a_file_system_that_is_rolled_back_with_its_note_is_not_taken_for_current(new_cluster):
    alone = new_cluster(1)
    alone.start(0)
    alone.put(b"first")
    data, note = data_directory(alone.run, 0), alone.run.keeper_directory(0) / "etcd.custody"
    alone.until(lambda: is_current(alone, 0))
    snapshots = []
    alone.until(lambda: snapshots.append(custody.Custody(data, 0)._read()) or snapshots[-1])
    alone.put(b"after the snapshot")
    alone.kill(0)
    redate(note)
    assert is_current(alone, 0) and not rolled_back(alone.run)
    name, frames_bytes, file_bytes = snapshots[-1].extent
    for nbytes in frames_bytes, file_bytes:
        os.truncate(data / "member/wal" / name, nbytes)
    note.write_bytes(seal_json(msgspec.json.encode(snapshots[-1])))
    redate(note)  # a real rollback would bring the files' old times back
    assert not is_current(alone, 0) and rolled_back(alone.run) == {0}


def test_a_log_ends_at_a_sector_that_has_been_lost_inside_an_entry(new_cluster):
    """etcd takes that for a torn write, and starts with what comes before it."""
    alone, wal = lone_member_after_a_crash(new_cluster, b"\xa5" * 2000, b"last")
    data, note = data_directory(alone.run, 0), alone.run.keeper_directory(0) / "etcd.custody"
    whole, at = read_log(data), next(at for at, frame in frames(wal) if len(frame) > 2000)
    with wal.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(512), (at // 512 + 2) * 512)
    redate(note)
    assert read_log(data) < whole and not is_current(alone, 0)


def test_a_log_with_a_sector_that_cannot_be_read_counts_as_none(new_cluster, monkeypatch):
    class BadSector(io.FileIO):
        def read(self, nbytes):
            raise OSError(errno.EIO, "Input/output error")  # through a map, it would be SIGBUS

    alone, _ = lone_member_after_a_crash(new_cluster)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "open", lambda path, mode: BadSector(path))
        found = read_log(data_directory(alone.run, 0))
    assert found is None


def test_nobody_goes_on_without_a_keeper_while_a_witness_knows_of_a_commit_that_the_rest_lack(trio):
    trio.kill(0, 1, 2)
    trio.start(0)
    trio.members[0].heed_witnesses(lambda: "Stager far was told of commit 7")
    trio.start(2)
    trio.until(lambda: "Waiting for keepers [1]. Stager far" in trio.members[2].waiting)
    with pytest.raises(HeadraceError, match="commit 7, so going on would lose it"):
        go_on_without(trio.run, {1})
    assert not any(member.pid for member in trio.members.values())
    trio.start(1)
    assert trio.pointer() == b"first"


@pytest.mark.parametrize("id_bytes", range(1, 9))
def test_a_log_is_read_however_its_frames_are_padded(tmp_path, id_bytes):
    def frame(kind, checksum, data):
        number = bytes(checksum >> 7 * place & 0x7F | 0x80 * (place < 4) for place in range(5))
        record = bytes([8, kind, 16, *number, 26, len(data), *data])
        padding = -len(record) % 8
        return (len(record) | padding << 56).to_bytes(8, "little") + record + bytes(padding)

    member, entry = bytes([8, *[0x80] * (id_bytes - 1), 1]), bytes([8, 0, 16, 2, 24, 9])
    (wal := tmp_path / "member/wal/0.wal").parent.mkdir(parents=True)
    wal.write_bytes(frame(METADATA, 0, member) + frame(ENTRY, _crc32c(entry, 0), entry))
    assert read_log(tmp_path) == LogPosition(2, 9, 1 << 7 * (id_bytes - 1))


def test_a_directory_that_the_keeper_had_before_is_not_taken_for_current(new_cluster):
    alone, _ = lone_member_after_a_crash(new_cluster)
    home = alone.run.keeper_directory(0)
    shutil.copytree(former := home.rename(home.with_suffix(".former")), home)
    seat = custody.Custody(former / "etcd", 0)._read().seat
    custody.Custody(home / "etcd", 0, seat=seat).keep(read_log(home / "etcd").member_id)
    shutil.rmtree(home)
    redate(former.rename(home) / "etcd.custody")
    assert not is_current(alone, 0)


def test_one_place_with_room_for_a_counterfoil_is_enough(new_cluster):
    alone, _ = lone_member_after_a_crash(new_cluster)
    home = alone.run.keeper_directory(0)
    first, second = custody._counterfoil_paths(custody.Custody(home / "etcd", 0)._read().seat)
    redate(home / "etcd.custody")
    first.unlink()
    assert is_current(alone, 0)
    second.unlink()
    assert not is_current(alone, 0)


@pytest.mark.parametrize("members", [3, 5])
def test_no_second_majority_may_start_beside_an_election_that_is_under_way(members):
    """All have rebooted. Just under half run, with the vote of one more that has come back on an old disk."""
    waiting = {index: StartupState(False, LogPosition(2, 9, index), True) for index in range(members)}
    for has_voted in False, True:
        running = {i: replace(waiting[i], running=True, has_voted=has_voted) for i in range(members // 2)}
        chosen = starters(waiting | running, members, bare=False)
        assert chosen > set(running) and len(chosen) == (len(running) + 1 if has_voted else members)


def test_a_member_on_a_doubtful_log_says_once_it_has_voted(trio, monkeypatch):
    trio.kill(0, 1, 2)
    allowed = {0}
    monkeypatch.setattr(custody.Custody, "is_unbroken", lambda *_: False)
    monkeypatch.setattr(process, "starters", lambda *_, **__: set(allowed))
    monkeypatch.setattr(process.EtcdSupervisor, "_become_voter", lambda _: False)
    trio.start(0, 1, 2)
    trio.until(lambda: trio.members[0]._state().running and not trio.members[0]._state().has_voted)
    allowed.add(1)
    trio.until(lambda: trio.members[0]._state().has_voted)
