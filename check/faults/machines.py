"""A machine's own parts fail: its power, its disk's room or speed, its clock. Each strikes at a moment."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from check.cluster.cluster import Cluster
from check.faults.disks import bad_keeper, copy_disk, spoil_disk
from check.faults.moments import at
from check.faults.targets import choose, nodes_of
from check.records import now, until


def power_loss(c: Cluster, moment: str, seconds: float) -> None:
    """Everything stops at once, and each keeper's disk forgets what was not synced."""
    with c.down(c.roles):
        with at(c, "any" if moment in ("recovery", "loaded") else moment, c.roles):
            began = now()
            c.send(c.roles, signal.SIGSTOP)
            for disk in c.site.disks.values():
                disk.lose_power()
            c.kill(c.roles)
        c.await_exits(c.roles)
        for disk in c.site.disks.values():
            c.expect("check", until(disk.unmount, 60), f"{disk.directory} could not be unmounted")
            disk.mount()
        c.record("disks were off", began=began)


def replace_disk(how: str, c: Cluster, moment: str, seconds: float) -> None:
    if how == "old":
        copy_disk(c)
        c.commits(2)
    with c.down([keeper := bad_keeper(c)]):
        with at(c, moment, [keeper]):
            c.kill([keeper])
        spoil_disk(c, keeper, how)


def corrupt_checkpoint(c: Cluster, moment: str, seconds: float) -> None:
    """Just after a commit, every replica dies, and a bit flips in one keeper's copies."""
    with at(c, "commit", victims := choose(c, "every training node")):
        c.kill(victims)
        c.hits = 0
        for path in c.disk(bad_keeper(c)).glob("checkpoint/*"):
            with contextlib.suppress(OSError, IndexError), path.open("r+b") as file:
                middle = path.stat().st_size // 2
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 16]), middle)
                c.hits += 1


def full_disk(c: Cluster, moment: str, seconds: float) -> None:
    keeper = c.leader()
    ballast = c.directory(keeper.node) / "ballast"
    with at(c, moment, [keeper]):
        c.note_blow("cut", nodes=[keeper.node], how="full disk")
    with contextlib.suppress(OSError), ballast.open("wb") as file:
        end = now() + max(seconds, 4)
        while now() < end:  # take whatever is freed, too
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), ballast.stat().st_size, 1 << 30)
            c.hits += shutil.disk_usage(ballast).free < 1 << 16
            time.sleep(0.02)
    ballast.unlink(missing_ok=True)
    c.note_blow("mended", nodes=[keeper.node])


def slow_disk(c: Cluster, moment: str, seconds: float) -> None:
    """Every sync of a keeper and its etcd takes 0.4 s."""
    victims, log = [c.leader(c.random.choice(["keeper", "etcd_leader"]))], c.site.scratch / "syncs"
    strace = [
        "strace",
        "-fqq",
        f"-o{log}",
        "-etrace=fsync,fdatasync",
        "-einject=fsync,fdatasync:delay_exit=400000",
    ]
    with at(c, moment, victims):
        c.note_blow("cut", nodes=nodes_of(victims), how="slow disk")
        tracer = subprocess.Popen(
            [*strace, *(f"-p{p.pid}" for p in victims[0].family())], stderr=subprocess.DEVNULL
        )
    time.sleep(max(seconds, 3))
    tracer.terminate()
    tracer.wait()
    c.hits += log.exists() and "DELAYED" in log.read_text()
    c.note_blow("mended", nodes=nodes_of(victims))


def skew_clocks(c: Cluster, moment: str, seconds: float) -> None:
    """Every node's wall clock jumps, by up to a day either way, and stays wrong."""
    offsets = {node: c.random.choice([-86400, -3600, -7, 7, 3600, 86400]) for node in c.nodes}
    with at(c, moment, []):
        c.record("skew", offsets=[offsets[keeper.node] for keeper in c.keepers])
        before = sum(c.site.skew(node, offset) for node, offset in offsets.items())
    time.sleep(1)
    c.hits += sum(c.site.skew(node, offset) for node, offset in offsets.items()) - before
