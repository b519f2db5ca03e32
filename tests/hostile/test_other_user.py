"""A second user of the machine gets at nothing of a live run, even one in a directory open to all."""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import headrace
from headrace.client.exits import EXITS_FILE
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.transport.owners import can_tell
from headrace.transport.presence import Seat, count_trainers
from tests.hostile.target import TRAINERS, live_target
from tests.system.rig import ENV, PATIENCE_S, until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process as another user")

needs_owners = pytest.mark.skipif(not can_tell(), reason="this kernel does not say whose a socket is")


def as_nobody(task, *arguments):
    command = [sys.executable, "-m", "tests.hostile.intruder"]
    request = json.dumps([task, arguments])
    return json.loads(subprocess.check_output(command, input=request, env=ENV, text=True))


@pytest.fixture
def target():
    """Not under tmp_path, which is private and would pass every check by itself."""
    before = os.umask(0o022)
    try:
        with tempfile.TemporaryDirectory(dir="/tmp") as directory:
            os.chmod(directory, 0o755)
            with live_target(Path(directory)) as target:
                yield target
    finally:
        os.umask(before)


def test_another_user_reads_no_secret_no_memory_and_no_record(target):
    directory = target.rig.directory
    files = [str(path) for path in directory.rglob("*") if path.is_file()]
    assert all(
        any(part in path for path in files) for part in ("secret", "/segment/", "/checkpoint/", ".wal")
    )
    pids = [*target.pids.values(), target.processes["etcd"].pid]
    commands = [f"/proc/{pid}/cmdline" for pid in pids]
    memory = [f"/proc/{pid}/{part}" for pid in pids for part in ("mem", "environ")]
    shared = [str(path) for pid in pids for path in shared_memory(pid)]
    assert len(shared) >= 4

    got = as_nobody("read_files", files + commands + memory + shared)
    assert set(got) == set(commands)
    assert [path for path, content in got.items() if target.run.secret.decode() in content] == []
    assert as_nobody("ask_etcd", target.ports("etcd")) == []

    sockets = [target.run.local_address(role, f"{role}-0") for role in ("stager", "feeder")]
    assert as_nobody("dial_with_the_key", sockets, target.run.link_key.hex()) == []
    assert "another user" in target.log("stager-0") and "another user" in target.log("feeder-0")

    # An abstract socket's name is public, and anybody's to take while its owner is down.
    for name in ("stager-0", "feeder-0"):
        target.local.hold(name)
        os.kill(target.pids[name], signal.SIGKILL)
        until(lambda name=name: name in target.local.exit_codes())
    for sizes in as_nobody("squat", sockets, 3, PATIENCE_S).values():
        assert len(sizes) >= 3 and set(sizes) == {0}
    assert "another user" in target.log("trainer-0")

    for name in ("stager-0", "feeder-0"):
        target.local.release(name)
    target.rig.see_training(*TRAINERS)
    target.rig.notes.flag("finish")
    target.local.wait(PATIENCE_S)
    target.rig.check_whatever_happened(headrace.Ledger.open(directory))

    # Closing leaves files that a live run does not have.
    files = [str(path) for path in directory.rglob("*") if path.is_file()]
    assert str(directory / EXITS_FILE) in files
    assert not as_nobody("read_files", files)


@needs_owners
def test_a_seat_that_another_user_holds_is_no_trainers(tmp_path):
    run, pipes = (
        Run(tmp_path, Config(), os.urandom(32)),
        {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE},
    )
    names = ["\0" + run.local_address(f"trainer-{seat}", "node")[1:] for seat in (0, 2)]
    with subprocess.Popen([sys.executable, "-m", "tests.hostile.intruder"], env=ENV, **pipes) as intruder:
        with intruder.stdin:
            intruder.stdin.write(json.dumps(["hold_names", [names]]).encode())
        assert intruder.stdout.readline()
        before, seat = count_trainers(run, "node"), Seat(run, "node", lambda: None)
        seat.take()
        after = count_trainers(run, "node")
        seat.release()
        intruder.kill()
    assert (before, after) == (0, 1)


def shared_memory(pid):
    for path in [*Path(f"/proc/{pid}/fd").iterdir(), *Path(f"/proc/{pid}").glob("map_files/*")]:
        try:
            if "memfd:headrace" in os.readlink(path):
                yield path
        except FileNotFoundError:
            continue  # a link that has just closed
