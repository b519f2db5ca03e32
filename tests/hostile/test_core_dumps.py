"""A program that reads a run's samples puts none of them into a core dump."""

import subprocess
import sys

import pytest

import headrace

READER = """
import contextlib, resource, sys, headrace
with open("/proc/self/coredump_filter", "w") as file:
    file.write("0x33")  # this test's own process may have passed on 0
with contextlib.suppress(headrace.HeadraceError):
    {}
print(int(open("/proc/self/coredump_filter").read(), 16), resource.getrlimit(resource.RLIMIT_CORE)[0])
"""


@pytest.mark.parametrize(
    "read", ["headrace.SavedSamples(sys.argv[1])", "headrace.follow(sys.argv[1]).held_out(1)"]
)
def test_a_reader_of_samples_turns_its_core_dumps_off(tmp_path, read):
    settings = {"training": {"held_out_share": 0.1}}
    with headrace.LocalRun(tmp_path / "run", settings=settings):
        command = [sys.executable, "-c", READER.format(read), tmp_path / "run"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.stdout.split() == ["0", "0"], done.stderr
