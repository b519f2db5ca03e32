"""A node's rings together stay within its memory setting, with no help from a feeder (bugs 805 and 820)."""

import mmap
import re
import signal
import socket
import subprocess
from pathlib import Path

import numpy as np
import pytest

from headrace.ring.handover import socket_address
from headrace.ring.layout import RUN_ID, AttachedMarks, Geometry
from headrace.ring.unread import folder_of_node, write_note
from headrace.transport.machine import RANKS_VARIABLES
from tests.producer.rig import _rings, each_client, errands_done

pytestmark = each_client
MB = 1 << 20
SETTING = "[simulation]\nmemory_mb = 128\n"  # of which the rings have 64
FOUR_MB = np.ones((64, 1 << 16), "u1")


@pytest.fixture(autouse=True)
def no_launcher(monkeypatch):
    for name in RANKS_VARIABLES:
        monkeypatch.delenv(name, raising=False)


def fill(out, steps=range(20)):
    """Returns the megabytes that were kept."""
    return sum(out.put(step, x=FOUR_MB).kept for step in steps) / 16


def opened(world, **who):
    """A rank that has read the notes of those before it."""
    with errands_done():
        return world.producer(**who)


def test_ranks_that_no_launcher_counts_take_equal_shares(make_world):
    world, others = make_world(SETTING), _rings()
    ranks = [world.producer(rank) for rank in range(4)]
    assert all(12 < fill(out) <= 16 for out in ranks)
    assert (
        sum(512 * path.stat().st_blocks for inode, path in _rings().items() if inode not in others) <= 64 * MB
    )


def test_a_rank_that_began_alone_makes_way_and_a_later_one_takes_only_what_is_left(make_world):
    world = make_world(SETTING)
    first = world.producer(0)
    assert fill(first, range(10)) == 40
    second = world.producer(1)
    assert fill(first, range(10, 20)) == 0 and 16 < fill(second) <= 24


def test_a_ring_that_is_filled_in_every_step_still_shrinks_to_its_share(make_world):
    world = make_world(SETTING, groups=1, members=1, every_s=0.002)
    world.feeder()
    first, others, kept = world.producer(0), [], []
    for step in range(3):
        receipt = first.put(step, x=np.ones((60, MB), "u1"))
        if step == 0:
            others.append(world.producer(1))
        kept.append(receipt.kept)
        world.until(lambda receipt=receipt: receipt.staged)
    assert max(kept[1:]) <= 32


@pytest.mark.parametrize(("setting", "less_mb"), [(SETTING, 3), ("[simulation]\nring_mb = 60\n", 0)])
def test_the_marks_of_attached_runs_come_out_of_the_memory_setting_but_not_of_the_rings(
    make_world, setting, less_mb
):
    def kept_mb(attached):
        others = _rings()
        with world.producer(attached) as out:
            [path] = [path for inode, path in _rings().items() if inode not in others]
            with path.open("r+b") as file:
                memory = mmap.mmap(file.fileno(), Geometry().data_at)
            for number in range(attached):
                AttachedMarks(memory, Geometry(), 6 - number).header[RUN_ID] = 1 + number
            return sum(out.put(step, x=np.ones((1, MB), "u1")).kept for step in range(70))

    world = make_world(setting)
    assert kept_mb(0) - kept_mb(3) == less_mb


def test_a_forged_gauge_takes_nothing_from_a_rank(make_world):
    """A stranger can read a gauge's name, and bind it once it is free, or add a row to the list with it."""
    world = make_world(SETTING)
    address, gone = socket_address(world.run, "node"), world.producer(1)
    fill(gone, range(10))
    listing = Path("/proc/net/unix").read_text(errors="replace")
    row = re.search(rf"(\d+) @{address[1:]}(\+\S+)", listing)
    with (
        socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as caller,
        pytest.raises(ConnectionRefusedError),
    ):
        caller.connect(address + row[2])
    gone.close()
    with socket.socket(socket.AF_UNIX) as one, socket.socket(socket.AF_UNIX) as other:
        one.bind(address + row[2])
        other.bind(f"\0\n0: 0 0 0 0 0 {row[1]} @{address[1:]}{row[2]}"[:108])
        assert fill(world.producer()) > 60


FILLING_RANK = """
import os, signal, sys, numpy as np
out = Producer(sys.argv[1], node="node")
with open(sys.argv[1] + "/kept", "a") as file:
    print(sum(out.put(step, x=np.ones((4, 1 << 20), "u1")).kept for step in range(10)), file=file)
"""


def kept_mb(world):
    path = world.directory / "kept"
    return list(map(int, path.read_text().split())) if path.exists() else []


def test_ranks_in_containers_of_their_own_count_each_other(make_world):
    container = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    if subprocess.run([*container, "true"], capture_output=True).returncode:
        pytest.skip("It needs the right to make namespaces.")
    world = make_world(SETTING)
    world.prefix = container
    for ranks in range(1, 4):
        world.spawn_rank(FILLING_RANK + "signal.pause()")
        world.until(lambda ranks=ranks: len(kept_mb(world)) == ranks)
    assert kept_mb(world)[0] == 40 and 56 < sum(kept_mb(world)) <= 64


def test_killed_ranks_that_a_paused_feeder_has_not_read_share_one_ring_of_memory(make_world):
    world = make_world(SETTING)
    world.feeder()  # which runs only when the world does
    for _ in range(3):
        assert world.spawn_rank(FILLING_RANK + "os.kill(os.getpid(), 9)").wait() == -signal.SIGKILL
    assert kept_mb(world)[0] == 40 and 56 < sum(kept_mb(world)) <= 64
    world.until(
        lambda: world.keeper.counts["offered"] == 120 and not any(folder_of_node(world.run, "node").iterdir())
    )
    assert not world.keeper.counts["dropped/no_feeder"]


def test_members_that_a_paused_feeder_has_not_read_share_one_ring_of_memory(make_world):
    world = make_world(SETTING + "ranks_per_member = 1\n")
    world.feeder()  # which runs only when the world does
    kept = []
    for member in range(6):
        with errands_done(), opened(world, member=member) as out:
            kept.append(fill(out, range(5)))
    assert kept[:2] == [20, 20] and 56 < sum(kept) <= 64
    out = opened(world, member=6)
    assert out.put(0, x=FOUR_MB).dropped == {"ring_full": 64}
    world.until(lambda: world.keeper.counts["offered"] == 31 * 64)
    assert fill(out, range(1, 6)) == 20


@pytest.mark.parametrize("ring_mb", [0, 24])
def test_so_do_the_starts_of_a_rank_however_small_each_ring_is(make_world, ring_mb):
    world, kept = make_world(f"{SETTING}ring_mb = {ring_mb}\n"), []
    world.feeder()
    for _ in range(6):
        with errands_done(), opened(world) as out:
            kept.append(fill(out, range(5)))
    assert kept[:2] == [20, 20] and 56 < sum(kept) <= 64


def test_a_member_reads_the_run_directory_only_as_it_opens(make_world):
    """That may be on a file system that hangs."""
    world = make_world(SETTING + "ranks_per_member = 1\n")
    world.feeder()
    write_note(note := folder_of_node(world.run, "node") / "0-1", b"%d 1  .\n" % (40 * MB))
    out = opened(world, member=1)
    note.unlink()
    assert 16 < fill(out) <= 24
