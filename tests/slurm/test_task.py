"""The process between Slurm and a rank, under each way in which a site sends signals."""

import os
import signal
import subprocess
import sys

import pytest

from headrace.launch.slurm import task
from tests.system.rig import until

# It says which signals it has had, up to a SIGHUP or until it is told to go on, and then exits with 3.
SOLVER = """
import os, signal, sys, time
had = []
for number in signal.SIGTERM, signal.SIGUSR1:
    signal.signal(number, lambda number, _: (had.append(number), open("writing", "w").close()))
open("listening", "w").close()
while not os.path.exists("go-on"): time.sleep(0.01)
open("restart", "w").write(repr(had))
sys.exit(3)
"""
COMMANDS = {
    "itself": [],
    "a script": ["sh", "-c", '"$@"; exit', "sh"],
    "two scripts": ["sh", "-c", '"$@"; exit', "sh", "bash", "-c", 'trap : EXIT; "$@"; exit', "bash"],
}


def start(folder, *command, **more):
    (folder / "warned").touch()
    argv = [sys.executable, "-I", "-S", task.__file__, "warned", *command]
    return subprocess.Popen(argv, cwd=folder, process_group=0, **more)


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGTERM])
@pytest.mark.parametrize("send", [os.killpg, os.kill])
@pytest.mark.parametrize("started_by", COMMANDS)
def test_a_warned_solver_gets_the_signal_and_its_time_and_ends_no_other(tmp_path, started_by, send, number):
    process = start(tmp_path, *COMMANDS[started_by], sys.executable, "-c", SOLVER)
    try:
        until((tmp_path / "listening").exists)
        if number == signal.SIGUSR1:
            os.truncate(tmp_path / "warned", 1)
        send(process.pid, number)
        os.truncate(tmp_path / "warned", 1)  # a notice reaches the launcher last
        until((tmp_path / "writing").exists)
        assert process.poll() is None
    finally:
        (tmp_path / "go-on").touch()
    assert process.wait() == 0
    assert (tmp_path / "restart").read_text() == repr([int(number)])


@pytest.mark.parametrize(
    ("script", "code"),
    [("exit 0", 0), ("exit 3", 3), ("kill -KILL $$", -9), ("kill -USR1 $$", -10), ("kill -PIPE $$", -13)],
)
def test_with_no_warning_it_ends_as_its_command_did(tmp_path, script, code):
    assert start(tmp_path, "sh", "-c", script).wait() == code


def test_the_command_gets_slurms_input_and_environment_and_is_found_where_srun_would_find_it(tmp_path):
    (tmp_path / "solver").write_text("#!/bin/sh\ncat; cat /proc/$$/environ")
    (tmp_path / "solver").chmod(0o700)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    env = {"PATH": "/usr/bin:/bin", "A": "b=c"}
    assert (
        start(tmp_path, "solver", env=env, **pipes).communicate(b"in ")[0]
        == b"in PATH=/usr/bin:/bin\0A=b=c\0"
    )
    assert b"Cannot run absent" in (process := start(tmp_path, "absent", **pipes)).communicate()[1]
    assert process.returncode == 127
