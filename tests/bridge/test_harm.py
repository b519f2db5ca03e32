"""What a bridge owes the simulation in front of it: not to crash it, expose it, or hide its failure."""

import grp
import json
import os
import pwd
import shlex
import signal
import stat
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

import headrace
from headrace.bridge import join_watch
from headrace.bridge.stream import keep_private
from headrace.core.joining import JOINING
from headrace.launch import process_tree
from headrace.launch.supervisor import Child, Supervisor
from tests.bridge.rig import LOOPBACK
from tests.bridge.test_skips import NEVER_WAIT, freeze
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

KINDS = "[kinds.k]\ntake = ['phi']"
LAUNCHER = """
import os, sys
from pathlib import Path
from headrace.launch.supervisor import Child, Supervisor
supervisor = Supervisor()
supervisor.add(Child("rank-0", sys.argv[2:], os.environ | {"HEADRACE_RANKS": "1"}, Path(sys.argv[1])))
input()
"""
# A bridge to which any writer that outlives its stream is slow to exit.
HASTY = """
import sys
sys.modules["torch"] = None
from headrace.bridge import stream
from headrace.cli.main import main
stream.EXIT_S = 0
sys.exit(main())
"""
STARTS_ITS_BRIDGE = """
import subprocess, sys
bridge = subprocess.Popen(sys.argv[3:])
import tests.bridge.adios_writer
sys.exit(bridge.wait())
"""
ONE_STREAM_AFTER_ANOTHER = """
import io, runpy, sys
parameters, *names = sys.argv[1:]
for name in names:
    sys.argv[1:], sys.stdin = [name, parameters], io.StringIO("\\n")
    runpy.run_module("tests.bridge.adios_writer")
"""


def alone(rig, kinds=KINDS):
    """A bridge's command, in a run of which nothing else is up."""
    subprocess.run([*HEADRACE, "init", rig.directory], check=True, capture_output=True)
    return [*rig.bridge(kinds), "--run", str(rig.directory)]


def has_called(writer):
    return any(link.status == "ESTABLISHED" for link in psutil.Process(writer.process.pid).net_connections())


def is_there(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


@pytest.mark.parametrize(
    ("how", "wrapped"), [("close", False), ("close", True), ("end", False), ("die", False), ("die", True)]
)
def test_a_launcher_that_ends_never_takes_a_joining_bridge_from_its_writer(rig, caplog, how, wrapped):
    writer, command, log = rig.writer(**NEVER_WAIT), alone(rig), rig.root / "rank-0.log"
    writer.write()
    command = ["sh", "-c", f"{shlex.join(command)}; exit"] if wrapped else command
    if how == "die":
        launcher = rig.start([sys.executable, "-c", LAUNCHER, log, *command], stdin=subprocess.PIPE)
        until(lambda: has_called(writer))
        family = psutil.Process(launcher.pid).children(recursive=True)
        guard = next(process for process in family if process.cmdline()[-1] == str(launcher.pid))
    else:
        supervisor = Supervisor()
        rig.callback(supervisor.close)
        rig.callback(writer.process.kill)
        supervisor.add(child := Child("rank-0", command, os.environ | ENV | {"HEADRACE_RANKS": "1"}, log))
        until(lambda: has_called(writer))
        family = [leader := psutil.Process(child.process.pid), *leader.children(recursive=True)]
    time.sleep(0.5)  # it has asked to join, and the answer comes with the next step
    if how == "die":
        launcher.kill()
        until(lambda: not is_there(guard))
    else:
        closing = rig.enter_context(ThreadPoolExecutor())
        rig.callback(writer.process.kill)
        done = closing.submit(supervisor.close) if how == "close" else closing.submit(supervisor.end, child)
        until(lambda: done.done() or "Waiting for the simulation" in caplog.text)
    until(lambda: writer.write() or not any(map(is_there, family)))
    writer.write()
    writer.close()


def test_the_guard_knows_a_joining_bridge_by_the_same_name():
    assert process_tree.JOINING == JOINING


def test_silence_ends_a_bridge_whose_writer_freezes_before_it_answers(rig):
    writer = rig.writer(**NEVER_WAIT)
    writer.write()
    bridge = rig.start(alone(rig, f"silence_s = 2\n{KINDS}"))
    until(lambda: has_called(writer) or bridge.poll())
    time.sleep(0.5)  # past the first exchange, which SST itself times
    freeze(writer.process)
    assert bridge.wait(PATIENCE_S) == -signal.SIGALRM


def test_a_bridge_that_cannot_read_its_writers_answer_says_so_and_ends(rig):
    bridge = rig.start(["sleep", str(PATIENCE_S)])
    (printed := rig.root / "printed").write_text("In ADIOS2/SST this likely means a version mismatch")
    with printed.open() as output:
        arguments = [sys.executable, join_watch.__file__, str(bridge.pid), str(output.fileno()), "sim"]
        watch = rig.start(
            arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[output.fileno()]
        )
    assert bridge.wait(PATIENCE_S) == -signal.SIGALRM
    assert "install the writer's version of adios2" in watch.stdout.read()


@pytest.mark.parametrize("is_collected", [False, True])
def test_a_writer_that_closes_its_stream_as_it_fails_has_not_finished(rig, is_collected):
    if is_collected and tuple(map(int, os.uname().release.split(".")[:2])) < (6, 15):
        pytest.skip("older kernels tell only the parent")
    rig.launch(training=False)
    command = [*rig.bridge(KINDS), "--run", rig.directory, "--node", "feeder-0"]
    bridge, writer = rig.start(command, stderr=subprocess.PIPE), rig.writer()
    writer.write()
    until(lambda: headrace.status(rig.directory).get("samples", {}).get("offered"))
    print("diverge", file=writer.process.stdin, flush=True)
    if is_collected:
        assert writer.process.wait(PATIENCE_S) == 1
    assert bridge.wait(PATIENCE_S) == 2
    assert "closed it, and then exited with 1" in bridge.stderr.read()
    assert list(until(lambda: headrace.Ledger.open(rig.directory).endings()).values()) == ["aborted"]


def behind_a_lingering_writer(rig, kinds):
    """A bridge whose writer has closed as it failed, and exits once its input ends."""
    rig.launch(training=False)
    options = [*rig.bridge(kinds)[len(HEADRACE) :], "--run", rig.directory, "--node", "feeder-0"]
    bridge, writer = rig.start([sys.executable, "-c", HASTY, *options], stderr=subprocess.PIPE), rig.writer()
    writer.write()
    until(lambda: headrace.status(rig.directory).get("samples", {}).get("offered"))
    print("diverge slowly", file=writer.process.stdin, flush=True)
    return bridge, writer


def test_a_writer_that_fails_long_after_its_close_has_not_finished(rig):
    bridge, writer = behind_a_lingering_writer(rig, KINDS)
    assert any("set `exit_s`" in line for line in bridge.stderr)
    writer.process.stdin.close()
    assert bridge.wait(PATIENCE_S) == 2
    assert "closed it, and then exited with 1" in bridge.stderr.read()


def test_status_says_that_a_writer_is_waited_for_and_a_stop_ends_that_well(rig):
    writer, run = rig.writer(), rig.launch(rig.bridge(KINDS))
    writer.write()
    print("diverge slowly", file=writer.process.stdin, flush=True)
    until(lambda: "`exit_s`" in headrace.overview(rig.directory)["verdict"]["sentence"])
    assert rig.start([*HEADRACE, "stop", rig.directory]).wait(PATIENCE_S) == 0
    assert rig.finish(run).totals()["used"]


def test_the_wait_for_a_writers_exit_can_be_bounded(rig):
    bridge, writer = behind_a_lingering_writer(rig, f"exit_s = 0.2\n{KINDS}")
    assert (bridge.wait(PATIENCE_S), writer.process.poll()) == (0, None)


def test_a_writer_that_started_its_bridge_may_wait_for_it(rig):
    rig.launch(training=False)
    options = [*rig.bridge(KINDS)[len(HEADRACE) :], "--run", rig.directory, "--node", "feeder-0"]
    bridge = ["sh", "-c", '"$@"; exit', "sh", sys.executable, "-c", HASTY, *options]
    program = [sys.executable, "-c", STARTS_ITS_BRIDGE, rig.root / "stream", json.dumps(LOOPBACK), *bridge]
    assert rig.start(program, stdin=subprocess.DEVNULL).wait(PATIENCE_S) == 0


@pytest.mark.parametrize("second", ["stream", "other"])
def test_a_writers_next_stream_may_have_its_bridge_after_the_first(rig, second):
    names = "stream", second
    bridges = [[sys.executable, "-c", HASTY, *rig.bridge(KINDS, name)[len(HEADRACE) :]] for name in names]
    paths = [rig.root / name for name in names]
    writer = rig.start([sys.executable, "-c", ONE_STREAM_AFTER_ANOTHER, json.dumps(LOOPBACK), *paths])
    run = rig.launch(["sh", "-c", " && ".join(map(shlex.join, bridges))])
    assert writer.wait(PATIENCE_S) == 0
    assert list(rig.finish(run).endings().values()) == ["finished"] * 2


def test_the_contact_file_is_private_before_the_bridge_calls(rig):
    writer, contact = rig.writer(**NEVER_WAIT), rig.root / "stream.sst"
    writer.write()
    contact.chmod(0o644)
    rig.start(alone(rig))
    until(lambda: has_called(writer))
    assert stat.S_IMODE(contact.stat().st_mode) == 0o600


def pretend_group(monkeypatch, directory, name, members):
    """The user is ada, and this is both her primary group and the directory's."""
    gid = directory.stat().st_gid
    monkeypatch.setattr(pwd, "getpwuid", lambda uid: pwd.struct_passwd(("ada", "", uid, gid, "", "", "")))
    monkeypatch.setattr(grp, "getgrgid", lambda _: grp.struct_group((name, "", gid, members)))


def test_a_directory_in_which_only_the_users_own_group_may_write_is_not_refused(tmp_path, monkeypatch):
    (contact := tmp_path / "sim.sst").touch()
    pretend_group(monkeypatch, tmp_path, "ada", [])
    tmp_path.chmod(0o775)
    keep_private(contact)
    tmp_path.chmod(0o777)
    with pytest.raises(headrace.HeadraceError, match="chmod go-w"):
        keep_private(contact)


def test_a_contact_file_that_another_user_made_or_could_replace_is_refused(tmp_path, monkeypatch):
    (contact := tmp_path / "sim.sst").touch()
    tmp_path.chmod(0o1777)
    keep_private(contact)
    tmp_path.chmod(0o775)
    for name, members in ("staff", []), ("ada", ["bob"]):
        pretend_group(monkeypatch, tmp_path, name, members)
        with pytest.raises(headrace.HeadraceError, match="chmod go-w"):
            keep_private(contact)
    monkeypatch.setattr(os, "geteuid", lambda: contact.stat().st_uid + 1)
    with pytest.raises(headrace.HeadraceError, match="belongs to another user"):
        keep_private(contact)
