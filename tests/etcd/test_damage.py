"""One keeper's etcd directory is damaged while another lags and the third is late. Nothing may be lost.

HEADRACE_DAMAGE_SEEDS=0:200 draws more cases than the few that always run.
"""

import os
import random
import shutil

import pytest

from headrace.storage.etcd.process import WAIT_FOR_ALL_S
from headrace.storage.etcd.settings import data_directory
from tests.etcd.test_cold_start import copy, frames
from tests.etcd.test_member import back_up, wipe

DAMAGES = ["short log", "flipped log", "old", "copy", "no log", "no database", "short database", "empty"]
SEEDS = range(*map(int, os.environ.get("HEADRACE_DAMAGE_SEEDS", "0:3").split(":")))


def damage(cluster, index, how, draw):
    data = data_directory(cluster.run, index)
    wal, database = max(data.glob("member/wal/*.wal")), data / "member/snap/db"
    at, frame = draw.choice(list(frames(wal)))
    at += draw.randrange(len(frame))
    match how:
        case "short log":
            os.truncate(wal, at)
        case "flipped log":
            with wal.open("r+b") as file:
                byte = os.pread(file.fileno(), 1, at)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1 << draw.randrange(8)]), at)
        case "copy":
            shutil.rmtree(data)
            copy(data_directory(cluster.run, (index + draw.choice([1, 2])) % 3), data)
        case "no log":
            wal.unlink()
        case "no database":
            database.unlink()
        case "short database":
            os.truncate(database, draw.randrange(database.stat().st_size))
        case "empty":
            wipe(cluster, index)


@pytest.mark.parametrize("seed", SEEDS)
def test_the_last_swap_survives_and_there_is_a_spare_again(trio, seed):
    draw, how = random.Random(seed), DAMAGES[seed % len(DAMAGES)]
    damaged, laggard, sound = draw.sample(range(3), 3)
    roll_back = back_up(trio, damaged) if how == "old" else None
    trio.kill(laggard)
    for value in (b"second", b"third", b"last"):
        trio.put(value)
    trio.kill(damaged, sound)
    roll_back() if roll_back else damage(trio, damaged, how, draw)
    if draw.random() < 0.5:  # as after a reboot
        for note in trio.run.directory.glob("keeper-*/etcd.custody"):
            os.utime(note, (0, 0))

    late = draw.choice([sound, sound, damaged, laggard])
    trio.start(*{0, 1, 2} - {late})
    trio.idle(1.5 * WAIT_FOR_ALL_S)
    trio.start(late)
    trio.voters()
    trio.kill(sound)
    assert trio.pointer() == b"last"
