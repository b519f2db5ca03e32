"""A real process and a real directory leak, and the readings must say so."""

import subprocess
import sys

import pytest

from observer.levels import Levels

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
    grown = {(level.name, level.gauge) for level in levels.compare() if not level.flat}
    leaks = {("stager-0", "memory MiB"), ("stager-0", "descriptors"), ("keeper-0/checkpoint", "disk MiB")}
    assert grown == (leaks if order == "leak" else set())
