"""A real process and a real directory leak, and the readings must say so."""

import mmap
import multiprocessing
import os
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from check.cluster.levels import Levels
from headrace.launch.rundir import create_run

ROOT = Path(__file__).parents[2]
PEAK = "keeper-0/checkpoint, its peak", "disk MiB"
LEAKER = """
import os, sys
kept = []
print(flush=True)
for line in sys.stdin:
    kept.append((b"x" * (2 << 20), os.dup(0), os.dup(0)))
    if line.strip() != "leak":
        _, *descriptors = kept.pop()
        [os.close(fd) for fd in descriptors]
    print(flush=True)
"""
RANK = """
import os, sys, headrace
from check.clients.rank import Rank
from check.mix import PLAIN, draw_mix

class Producer(headrace.Producer):
    kept = []

    def put(self, step, **arrays):
        if arrays["kind"] == "giant" and sys.argv[1] != "as it is":
            self.kept.append(arrays["pad"][:100].copy())
            if sys.argv[1] != "leaks":
                self.kept.clear()
        return super().put(step, **arrays)

headrace.Producer = Producer
job = {"root": os.environ["HEADRACE_RUN"], "life": "rank-0.1", "step": 0, "number": 0, "slot": 0}
rank = Rank(job | {"mix": draw_mix(1, PLAIN), "library": ""})
rank.open()
for line in sys.stdin:
    rank.step = int(line)
    rank.put_step(giant=rank.step in (8, 9))
    print(flush=True)
"""


def grown(levels: Levels) -> set[tuple[str, str]]:
    return {(level.name, level.gauge) for level in levels.compare() if not level.flat}


@pytest.mark.parametrize("order", ["leak", "tidy"])
def test_only_a_leak_is_growth(tmp_path, order):
    checkpoints, segments = tmp_path / "keeper-0/checkpoint", tmp_path / "keeper-0/segment"
    checkpoints.mkdir(parents=True)
    segments.mkdir()
    levels = Levels(tmp_path)
    with subprocess.Popen(
        [sys.executable, "-c", LEAKER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        process.stdout.readline()
        for second in range(15):
            print(order, file=process.stdin, flush=True)
            process.stdout.readline()
            (checkpoints / str(second if order == "leak" else second % 2)).write_bytes(b"x" * (1 << 20))
            (segments / str(second)).write_bytes(b"x" * (1 << 20))
            levels.sample({"stager-0": process.pid}, second)
    leaks = {("stager-0", "memory MiB"), ("stager-0", "descriptors"), ("keeper-0/checkpoint", "disk MiB")}
    assert grown(levels) == (leaks | {PEAK} if order == "leak" else set())


@pytest.mark.parametrize(
    ("standby", "spike", "found"),
    [
        (21, 4.2, set()),
        (26, 4.2, {("keeper, busiest-2", "descriptors")}),
        (21, 5.6, {PEAK}),
        (21, 9.8, {PEAK, ("keeper-0/checkpoint, half of its peak", "disk MiB")}),
    ],
)
def test_a_change_of_keeper_or_a_passing_file_hides_no_growth(tmp_path, standby, spike, found):
    levels = Levels(tmp_path)
    levels.series["keeper-0", "descriptors"] = list(enumerate([28] * 6 + [standby] * 4))
    levels.series["keeper-1", "descriptors"] = list(enumerate([21] * 6 + [28] * 4))
    levels.series["keeper-0/checkpoint", "disk MiB"] = list(enumerate([2.8] * 9 + [spike]))
    assert grown(levels) == found


def rises_of_a_feeders_memory(tmp_path):
    levels, size = Levels(tmp_path), 64 << 20

    def memory_mib():
        levels.sample({"feeder-0": os.getpid()}, 0.0)
        return levels.series["feeder-0", "memory MiB"][-1][1]

    before = memory_mib()
    with open(os.memfd_create("ring"), "r+b") as ring:
        os.posix_fallocate(ring.fileno(), 0, size)
        with mmap.mmap(ring.fileno(), size) as mapped:
            reserved = memory_mib()
            assert not any(mapped[:: mmap.PAGESIZE])
            read = memory_mib()
            # New pages: after other tests, malloc may have as much that is free and resident.
            with mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
                leaked = memory_mib()
    return [reserved - before, read - reserved, leaked - read]


def test_a_feeders_rings_count_when_they_are_given_memory_and_not_again_when_it_is_read(tmp_path):
    """In a new process, since this one may still map shared memory from other tests."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        rises = pool.submit(rises_of_a_feeders_memory, tmp_path).result()
    assert rises == pytest.approx([64, 0, 64], abs=4)


@pytest.mark.parametrize("producer", ["as it is", "leaks", "leaves its temporary copies to malloc"])
def test_steps_larger_than_every_buffer_raise_a_ranks_memory_only_if_its_producer_does(tmp_path, producer):
    create_run(tmp_path, {"simulation": {"ring_mb": 1}})
    (tmp_path / "records").mkdir()
    env = {"HEADRACE_RUN": str(tmp_path)}
    levels = Levels(tmp_path)
    with subprocess.Popen(
        [sys.executable, "-c", RANK, producer],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=os.environ | env, cwd=ROOT,
    ) as process:  # fmt: skip
        for second in range(12):
            print(second, file=process.stdin, flush=True)
            assert process.stdout.readline()
            levels.sample({"rank-0": process.pid}, second)
    assert grown(levels) == (set() if producer == "as it is" else {("rank-0", "memory MiB")})
