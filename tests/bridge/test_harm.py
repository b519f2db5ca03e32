"""What a bridge owes the simulation in front of it: not to crash it, expose it, or hide its failure."""

import grp
import json
import os
import pwd
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

import headrace
from headrace.bridge import join_watch
from headrace.bridge.stream import check_private
from headrace.bridge.writer import FailureNote
from headrace.core.errors import HeadraceError
from headrace.core.settings.joining import JOINING
from headrace.launch.supervisor import Child, Supervisor
from headrace.transport import process_tree
from tests.bridge.rig import LOOPBACK
from tests.bridge.test_changes import PLAIN
from tests.bridge.test_skips import NEVER_WAIT, freeze
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

UNGUARDED = ["env", "-u", "LD_PRELOAD"]
KINDS = "[kinds.k]\ntake = ['phi']"
LAUNCHER = """
import os, sys
from pathlib import Path
from headrace.launch.supervisor import Child, Supervisor
supervisor = Supervisor()
supervisor.add(Child("rank-0", sys.argv[2:], os.environ | {"HEADRACE_RANKS": "1"}, Path(sys.argv[1])))
input()
"""
ONE_STREAM_AFTER_ANOTHER = """
import io, runpy, sys
name, parameters, *inputs = sys.argv[1:]
for lines in inputs:
    sys.argv[1:], sys.stdin = [name, parameters], io.StringIO(lines)
    runpy.run_module("tests.bridge.adios_writer")
"""


def alone(rig, kinds=KINDS, **told):
    """A bridge's command, in a run of which nothing else is up."""
    subprocess.run([*HEADRACE, "init", rig.directory], check=True, capture_output=True)
    return [*rig.bridge(kinds, **told), "--run", str(rig.directory)]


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
def test_a_launcher_that_ends_never_takes_a_joining_bridge_from_its_writer(
    rig, caplog, monkeypatch, how, wrapped
):
    monkeypatch.setenv("HEADRACE_OPEN_PORTS", "1")  # or the gate would save the writer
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


@pytest.mark.parametrize("is_answered", [False, True])
def test_a_writer_behind_the_gate_outlives_a_bridge_that_is_killed_as_it_joins(rig, is_answered):
    command = alone(rig)
    guard = [*HEADRACE, "guard", "--run", rig.directory]
    writer = rig.writer(through=guard, **NEVER_WAIT)
    writer.write()
    bridge = rig.start(["env", "SstVerbose=4", *command])
    until(lambda: has_printed(bridge, b"Waiting for writer response"))
    freeze(bridge)
    if is_answered:  # by the first step after the writer has read the request
        until(lambda: print(file=writer.process.stdin, flush=True) or has_unread_bytes(bridge))
    bridge.kill()
    until(lambda: not has_called(writer))
    writer.write(3)
    writer.close()


def has_printed(bridge, words):
    for link in Path(f"/proc/{bridge.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "memfd:headrace-sst" in os.readlink(link) and words in link.read_bytes():
                return True
    return False


def has_unread_bytes(process):
    ports = {f"{link.laddr.port:04X}" for link in psutil.Process(process.pid).net_connections() if link.raddr}
    rows = (row.split() for row in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return any(row[1][-4:] in ports and int(row[4].partition(":")[2], 16) > 100 for row in rows)


def test_a_stream_in_ffs_is_refused_and_its_writer_goes_on(rig):
    parameters = json.dumps(LOOPBACK | {"MarshalMethod": "FFS"})
    writer = rig.start_writer(
        [sys.executable, "-c", PLAIN, rig.root / "stream", parameters, "[[0, 1], [1, 1]]"]
    )
    bridge = rig.start(alone(rig, "[kinds.k]"), stderr=subprocess.PIPE)
    assert "default MarshalMethod" in bridge.stderr.read()
    assert (bridge.wait(PATIENCE_S), writer.wait(PATIENCE_S)) == (2, 0)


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


def test_but_it_never_takes_a_bridge_from_a_writer_that_would_crash(rig, monkeypatch):
    monkeypatch.setenv("HEADRACE_OPEN_PORTS", "1")
    writer = rig.writer(**NEVER_WAIT)
    writer.write()
    bridge = rig.start(alone(rig, f"silence_s = 0.5\n{KINDS}"), stderr=subprocess.PIPE)
    assert any("Waiting for the writer" in line for line in bridge.stderr)  # long after `silence_s`
    writer.write(3)
    writer.close()


@pytest.mark.parametrize(
    ("how", "words"),
    [({"through": UNGUARDED}, "`headrace guard`"), ({"format": "variable_based"}, "may_block_writer = true")],
)
def test_a_writer_that_the_gate_does_not_protect_is_refused_and_goes_on(rig, how, words):
    writer = rig.writer(**how, **NEVER_WAIT)
    writer.write()
    bridge = rig.start(alone(rig, may_block_writer="through" in how), stderr=subprocess.PIPE)
    assert bridge.wait(PATIENCE_S) == 2 and words in bridge.stderr.read()
    writer.write()
    writer.close()


def test_a_writer_that_the_gate_protects_needs_no_setting(rig):
    writer = rig.writer()
    run = rig.launch(rig.bridge(KINDS, may_block_writer=False))
    writer.write()
    writer.close()
    assert rig.finish(run).totals()["used"]


@pytest.mark.parametrize(
    ("name", "said"), [("data.h5", "use `headrace replay {}"), ("data.out", "reads no file, such as {}")]
)
def test_a_bridge_that_is_given_a_file_says_what_it_reads(rig, name, said):
    (rig.root / name).touch()
    bridge = rig.start(alone(rig, stream=name), stderr=subprocess.PIPE)
    assert said.format(rig.root / name) in bridge.stderr.readline()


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


def with_writer(rig, *inputs, then="exit", kinds=KINDS):
    """A bridge's command. Its writer opens a stream for each input, and `then` is a shell's command."""
    program = [sys.executable, "-c", ONE_STREAM_AFTER_ANOTHER, str(rig.root / "stream"), json.dumps(LOOPBACK)]
    return [
        *rig.bridge(kinds),
        "--writer",
        shlex.join(["sh", "-c", f'"$@"; {then}', "sh", *program, *inputs]),
    ]


def endings(rig):
    return list(headrace.Ledger.open(rig.directory).endings().values())


def test_a_writer_that_closes_its_stream_as_it_fails_has_not_finished(rig):
    run = rig.launch(with_writer(rig, "\ndiverge\n"))
    run.wait(PATIENCE_S)
    assert "exited with 1: see its output" in (rig.directory / "logs/rank-0.log").read_text()
    assert endings(rig) == ["aborted"]


def test_the_end_of_a_writer_that_no_bridge_started_is_unknown(rig):
    writer, run = rig.writer(), rig.launch(rig.bridge(KINDS))
    writer.write()
    print("diverge", file=writer.process.stdin, flush=True)
    run.wait(PATIENCE_S)
    rig.close()
    assert "--writer" in headrace.overview(rig.directory)["verdict"]["sentence"]
    assert endings(rig) == ["unknown"] and headrace.Ledger.open(rig.directory).totals()["used"]


def test_status_says_that_a_writer_is_waited_for_and_a_stop_ends_that_well(rig):
    run = rig.launch(with_writer(rig, "\n", then=f"sleep {PATIENCE_S}"))
    until(lambda: "writer to exit" in headrace.overview(rig.directory)["verdict"]["sentence"])
    assert rig.start([*HEADRACE, "stop", rig.directory]).wait(PATIENCE_S) == 0
    run.wait(PATIENCE_S)
    assert headrace.Ledger.open(rig.directory).totals()["used"]


def test_a_writer_runs_under_a_private_umask_and_may_open_its_stream_again(rig):
    kinds = f"step = 'cycle'\n{KINDS}"
    rig.launch(with_writer(rig, "\n\n", "\n", then='test "$(umask)" = 0077', kinds=kinds)).wait(PATIENCE_S)
    assert sorted(endings(rig)) == ["finished", "rewound"]
    assert len(headrace.Ledger.open(rig.directory).lots()) == 3


def test_a_mistake_in_the_bridges_file_does_not_end_its_simulation(rig):
    alone(rig)
    command = with_writer(
        rig, "\n\n\n", then=f"echo $? > {rig.root}/code", kinds="[kinds.k]\ntake = ['absent']"
    )
    assert rig.start([*command, "--run", rig.directory]).wait(PATIENCE_S) == 2
    assert (rig.root / "code").read_text() == "0\n"


@pytest.mark.parametrize(
    ("command", "words"),
    [("true", "stay in the foreground"), ("false", "exited with 1"), ("./absent", "correct --writer")],
)
def test_a_bridge_does_not_wait_for_a_writer_that_is_gone(rig, command, words):
    bridge = rig.start([*alone(rig), "--writer", command], stderr=subprocess.PIPE)
    assert bridge.wait(PATIENCE_S) == 2 and words in bridge.stderr.read()


def test_nor_do_the_other_bridges_of_its_start(rig, monkeypatch):
    command = [*alone(rig), "--writer", "false", "--ranks=2"]
    monkeypatch.setenv("HEADRACE_START", "7")
    for rank in (0, 1):
        bridge = rig.start([*command, f"--rank={rank}"], stderr=subprocess.PIPE)
        assert bridge.wait(PATIENCE_S) == 2 and "exited with 1" in bridge.stderr.read()


@pytest.mark.parametrize("starts", [("", ""), ("7", "8")])
def test_the_note_of_an_earlier_writers_failure_stops_no_bridge(tmp_path, monkeypatch, starts):
    notes = []
    for start in starts:
        monkeypatch.setenv("HEADRACE_START", start)
        notes.append(note := FailureNote(tmp_path / "failed"))
        note.check()
        note.write(HeadraceError("It exited with 1."))
    with pytest.raises(HeadraceError, match="It exited with 1"):
        notes[1].check()


def test_a_contact_file_that_others_can_reach_and_read_is_refused():
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        (contact := Path(directory, "sim.sst")).touch()
        contact.chmod(0o644)
        check_private(contact)
        contact.parent.chmod(0o755)
        with pytest.raises(headrace.HeadraceError, match="umask 077"):
            check_private(contact)
        contact.chmod(0o600)
        check_private(contact)


def pretend_group(monkeypatch, directory, name, members):
    """The user is ada, and this is both her primary group and the directory's."""
    gid = directory.stat().st_gid
    monkeypatch.setattr(pwd, "getpwuid", lambda uid: pwd.struct_passwd(("ada", "", uid, gid, "", "", "")))
    monkeypatch.setattr(grp, "getgrgid", lambda _: grp.struct_group((name, "", gid, members)))


def test_a_directory_in_which_only_the_users_own_group_may_write_is_not_refused(open_folder, monkeypatch):
    (contact := open_folder / "sim.sst").touch(0o600)
    pretend_group(monkeypatch, open_folder, "ada", [])
    open_folder.chmod(0o775)
    check_private(contact)
    open_folder.chmod(0o777)
    with pytest.raises(headrace.HeadraceError, match=r"chmod \+t"):
        check_private(contact)


def test_a_contact_file_that_another_user_made_or_could_replace_is_refused(open_folder, monkeypatch):
    (contact := open_folder / "sim.sst").touch(0o600)
    open_folder.chmod(0o1777)
    check_private(contact)
    open_folder.chmod(0o775)
    for name, members in ("staff", []), ("ada", ["bob"]):
        pretend_group(monkeypatch, open_folder, name, members)
        with pytest.raises(headrace.HeadraceError, match=r"chmod \+t"):
            check_private(contact)
    monkeypatch.setattr(os, "geteuid", lambda: contact.stat().st_uid + 1)
    with pytest.raises(headrace.HeadraceError, match="belongs to another user"):
        check_private(contact)
