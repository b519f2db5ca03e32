"""A closed stream is not its writer's end. Every bridge follows it into the next, and ends as it does."""

import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, nullcontext
from pathlib import Path

import pytest

from headrace import HeadraceError
from headrace.bridge import stream
from headrace.bridge.settings import BridgeSettings, Kind
from headrace.bridge.verbose_log import VerboseLog
from headrace.bridge.writer_news import AlreadyOverError, WriterNews
from headrace.core.columns import parse_attributes
from headrace.core.stored.records import RankClosed, Relayed
from headrace.launch.rundir import create_run
from tests.bridge.rig import LOOPBACK
from tests.bridge.test_harm import KINDS, ONE_STREAM_AFTER_ANOTHER, alone
from tests.producer.rig import World
from tests.system.rig import ENV, PATIENCE_S, until

TWO_PHASES = """
import json, sys
sys.modules["torch"] = None
import adios2, numpy as np
library = adios2.Adios()
for phase in range(2):
    io = library.declare_io(f"phase {phase}")
    io.set_engine("SST")
    io.set_parameters(json.loads(sys.argv[2]) | {"RendezvousReaderCount": "2"})
    with adios2.Stream(io, sys.argv[1], "w") as stream:
        stream.begin_step()
        stream.write_attribute("dt", 0.5**phase)
        stream.write("cycle", np.array(phase))
        stream.write("u", np.ones((2, 4)), [2, 4], [0, 0], [2, 4])
        stream.end_step()
sys.exit(int(sys.argv[3]))
"""


@pytest.mark.parametrize(("code", "ending"), [(0, "finished"), (1, "aborted")])
def test_two_bridges_read_a_second_stream_and_end_as_its_writer_does(rig, request, code, ending):
    world = World(rig.root)
    request.addfinalizer(world.close)
    world.feeder()
    writer = [sys.executable, "-c", TWO_PHASES, str(rig.root / "stream"), json.dumps(LOOPBACK), str(code)]
    command = [*rig.bridge("step = 'cycle'\n[kinds.k]"), "--writer", shlex.join(writer), "--ranks=2"]
    for rank in range(2):
        options = ["--run", rig.root, "--node=node", f"--rank={rank}"]
        world.processes.append(subprocess.Popen([*command, *options], env=os.environ | ENV))
    world.until(lambda: world.keeper.counts["staged"] == 4 and len(world.keeper.of(RankClosed)) == 2)
    assert {row.how for row in world.keeper.of(RankClosed)} == {ending}
    blocks = [block for stager in world.stagers for block, _ in stager.blocks]
    assert {(b.span.put.rank, b.span.put.step, parse_attributes(b.schema)["/"]["dt"]) for b in blocks} == {
        (rank, step, dt) for rank in range(2) for step, dt in enumerate([1.0, None])
    }


def test_a_bridge_that_is_restarted_in_a_later_stream_counts_as_the_first_does(rig, request):
    world = World(rig.root)
    request.addfinalizer(world.close)
    world.feeder()
    go = rig.root / "go"
    waiting = f"range(2):\n    while phase and not os.path.exists({str(go)!r}): time.sleep(0.05)"
    source = "import os, time" + TWO_PHASES.replace("range(2):", waiting)
    writer = [sys.executable, "-c", source, str(rig.root / "stream"), json.dumps(LOOPBACK), "0"]
    command = [*rig.bridge("[kinds.k]"), "--writer", shlex.join(writer), "--ranks=2", "--run", rig.root]

    def start(rank):
        world.processes.append(
            subprocess.Popen([*command, "--node=node", f"--rank={rank}"], env=os.environ | ENV)
        )
        return world.processes[-1]

    _, second = start(0), start(1)
    world.until(lambda: world.keeper.counts["staged"] == 2 and not (rig.root / "stream.sst").exists())
    second.kill()
    start(1)
    go.touch()
    world.until(lambda: world.keeper.counts["staged"] == 4)
    puts = [block.span.put for stager in world.stagers for block, _ in stager.blocks]
    assert sorted((put.rank, put.step) for put in puts) == [(0, 0), (0, 1), (1, 0), (1, 1)]


STREAM_EACH = """
import json, sys
sys.modules["torch"] = None
import adios2, numpy as np
library = adios2.Adios()
for phase, bridge in np.ndindex(2, 2):
    io = library.declare_io(f"{phase} {bridge}")
    io.set_engine("SST")
    io.set_parameters(json.loads(sys.argv[2]))
    with adios2.Stream(io, f"{sys.argv[1]}{bridge}", "w") as stream:
        stream.begin_step()
        stream.write("cycle", np.array(phase))
        stream.write("u", np.array([[phase, bridge]]), [1, 2], [0, 0], [1, 2])
        stream.end_step()
"""


@pytest.mark.parametrize("shares_directory", [True, False])
def test_bridges_with_a_stream_each_follow_their_one_writer(rig, shares_directory):
    def wrap(name, argv):
        if name != "rank-1" or shares_directory:
            return argv
        (apart := rig.root / "apart").mkdir(exist_ok=True)
        for file in "run.toml", "secret":
            shutil.copy(rig.directory / file, apart)
        return [*argv, "--run", str(apart)]

    writer = [sys.executable, "-c", STREAM_EACH, str(rig.root / "stream"), json.dumps(LOOPBACK)]
    command = [*rig.bridge("step = 'cycle'\n[kinds.k]", "stream{rank}"), "--writer", shlex.join(writer)]
    ledger = rig.finish(rig.launch(command, ranks=2, wrap=wrap))
    assert [*ledger.endings().values()] == ["finished"] * 2
    got = sorted((sample.step, *sample.fields["u"]) for sample in rig.samples("k"))
    assert got == [(phase, phase, rank) for phase in range(2) for rank in range(2)]


def test_a_bridge_does_not_count_the_steps_of_a_stream_that_nobody_else_reads(rig):
    """Were it restarted, it could not know how many streams it had missed."""
    command = alone(rig, "[kinds.k]", stream="stream{rank}")
    source = STREAM_EACH.replace("np.ndindex(2, 2)", "[(1, 1)]")
    rig.start_writer([sys.executable, "-c", source, rig.root / "stream", json.dumps(LOOPBACK)])
    second = rig.start([*command, "--writer=true", "--rank=1"], stderr=subprocess.PIPE)
    assert second.wait(PATIENCE_S) == 2 and "how many steps earlier streams had" in second.stderr.read()


@pytest.mark.parametrize("same_member", ["false", "true"])
def test_in_an_ensemble_a_stream_that_is_opened_again_may_be_another_members(rig, same_member):
    rig.directory.mkdir(0o700)
    create_run(rig.directory, {"simulation": {"ranks_per_member": 1}})
    writer = [sys.executable, "-c", ONE_STREAM_AFTER_ANOTHER, str(rig.root / "stream"), json.dumps(LOOPBACK)]
    command = [
        *rig.bridge(f"same_member = {same_member}\n{KINDS}"),
        "--writer",
        shlex.join([*writer, *"\n\n"]),
    ]
    bridge = rig.start([*command, "--run", rig.directory], stderr=subprocess.PIPE)
    code = bridge.wait(PATIENCE_S)
    assert code == 0 if same_member == "true" else code == 2 and "same_member" in bridge.stderr.read()


@pytest.mark.parametrize("script", ["{}; true", "trap '' TERM; {}; true", "setsid --wait {}; true"])
def test_a_writer_that_is_refused_is_ended_with_the_shell_round_it(rig, script):
    """Else it would wait for its reader for ever, and hold the bridge's output open."""
    writer = [
        sys.executable,
        "-m",
        "tests.bridge.adios_writer",
        str(rig.root / "stream"),
        json.dumps(LOOPBACK),
    ]
    shell = ["sh", "-c", script.format(shlex.join(writer))]
    command = [*alone(rig), "--writer", shlex.join(["env", "-u", "LD_PRELOAD", *shell])]
    bridge = rig.start(command, stderr=subprocess.PIPE)
    _, said = bridge.communicate(timeout=PATIENCE_S)  # until the writer too has closed its output
    assert bridge.returncode == 2 and "Anybody can stall the writer" in said


# Its arguments are a directory, its parameters, its steps, and what it does before it closes.
SOLVER = """
import json, os, signal, sys, time
sys.modules["torch"] = None
import adios2, numpy as np
here, parameters, steps, ending = sys.argv[1:]
signal.signal(signal.SIGUSR1, lambda *_: print("warned", file=open(f"{here}/warnings", "a"), flush=True))
io = (library := adios2.Adios()).declare_io("output")
io.set_engine("SST")
io.set_parameters(json.loads(parameters))
with adios2.Stream(io, f"{here}/stream", "w") as stream:
    for step in json.loads(steps):
        stream.begin_step()
        stream.write("cycle", np.array(step))
        stream.write("u", np.ones((2, 4)), [2, 4], [0, 0], [2, 4])
        stream.end_step()
    while ending != "close" and not os.path.exists(f"{here}/go"):
        time.sleep(0.05)
    if ending == "crash":
        os.kill(os.getpid(), signal.SIGKILL)
"""


def solver(rig, steps, ending="close", readers=1):
    parameters = json.dumps(LOOPBACK | {"RendezvousReaderCount": str(readers)})
    return shlex.join([sys.executable, "-c", SOLVER, str(rig.root), parameters, json.dumps(steps), ending])


@pytest.fixture
def world(rig):
    (world := World(rig.root)).feeder()
    yield world
    world.close()


def start_bridge(rig, world, script, rank=0, ranks=1, kinds="[kinds.k]", **variables):
    command = [*rig.bridge(f"step = 'cycle'\n{kinds}"), "--writer", shlex.join(["sh", "-c", script])]
    command += [f"--ranks={ranks}", f"--rank={rank}", "--run", rig.root, "--node=node"]
    world.processes.append(subprocess.Popen(command, env=os.environ | ENV | variables, process_group=0))
    return world.processes[-1]


def exits(world, *bridges):
    world.until(lambda: None not in [each.poll() for each in bridges])
    return [each.returncode for each in bridges]


@pytest.mark.parametrize(("again", "code", "staged"), [(True, 0, 8), (False, 2, 4)])
def test_bridges_follow_a_solver_that_its_script_starts_again_after_a_crash(rig, world, again, code, staged):
    script = f"{solver(rig, [0, 1], 'crash', 2)} || {solver(rig, [1, 2], readers=2) if again else 'true'}"
    both = [start_bridge(rig, world, script, rank, 2) for rank in range(2)]
    world.until(lambda: world.keeper.counts["staged"] == 4)
    (rig.root / "go").touch()
    assert exits(world, *both) == [code, code]
    world.until(lambda: world.keeper.counts["staged"] == staged)


def test_a_bridge_that_has_failed_ends_a_writer_that_waits_for_it_at_a_new_stream(rig, world):
    script = f"{solver(rig, [0])}; touch {rig.root}/went-on; {solver(rig, [1])}"
    assert exits(world, start_bridge(rig, world, script, kinds="[kinds.k]\ntake = ['v']")) == [2]
    assert (rig.root / "went-on").exists()


@pytest.mark.parametrize("readers", [0, 1])
def test_only_a_writer_that_waits_for_its_readers_is_stuck(rig, readers):
    writer = rig.writer(RendezvousReaderCount=readers)
    settings = BridgeSettings({"k": Kind()}, may_block_writer=True, sst=LOOPBACK)
    reader = f"""
import sys; sys.modules["torch"] = None
from headrace.bridge.settings import *
from headrace.bridge.stream import *
with VerboseLog() as log, SstStream("{rig.root}/stream", {settings!r}, log, None, None) as opened:
    before = opened.is_writer_stuck()
    opened.contact.write_text("another writer's")
    print(before, opened.is_writer_stuck(), flush=True)
"""
    asking = rig.start_writer([sys.executable, "-c", reader], stdout=subprocess.PIPE)
    until(lambda: writer.write() or asking.poll() is not None)
    assert asking.stdout.read() == f"False {bool(readers)}\n"


@pytest.mark.parametrize(
    ("send", "shell"), [(os.kill, "exec {}"), (os.killpg, "exec {}"), (os.kill, "{}; true")]
)
def test_a_warning_reaches_the_writer_once_and_spares_the_bridge(rig, world, send, shell):
    bridge, warnings = start_bridge(rig, world, shell.format(solver(rig, [0], "hold"))), rig.root / "warnings"
    world.until(lambda: world.keeper.counts["staged"] == 2)
    send(bridge.pid, signal.SIGUSR1)
    until(warnings.exists)
    if "exec" in shell:  # this is passed on after any second warning, and ends the solver
        os.kill(bridge.pid, signal.SIGUSR2)
    else:
        (rig.root / "go").touch()
    assert exits(world, bridge) == [2] and warnings.read_text() == "warned\n"


def test_a_bridge_that_is_restarted_after_the_writers_end_records_what_it_missed(rig, world):
    script = solver(rig, [0, 1], "hold", 2)

    def start(rank, number):
        variables = {"HEADRACE_LAUNCH_1": f"rank-{rank}", "HEADRACE_START": str(number)}
        return start_bridge(rig, world, script, rank, 2, **variables)

    first, second = start(0, 1), start(1, 1)
    world.until(lambda: world.keeper.counts["staged"] == 4)
    second.kill()
    (rig.root / "go").touch()
    assert exits(world, first, start(1, 2)) == [0, 0]
    world.until(
        lambda: (
            [(r.rank, r.number) for r in world.keeper.of(Relayed) if r.rank and r.step is None] == [(1, 2)]
        )
    )


@pytest.mark.parametrize(
    ("launcher", "command", "start", "is_over"),
    [
        ("A", "rank-1", 2, True),
        ("B", "rank-1", 2, False),
        ("A", "rank-0", 2, False),
        ("A", "rank-1", 1, False),
    ],
)
def test_a_finished_writers_note_counts_only_within_its_launch(
    tmp_path, monkeypatch, launcher, command, start, is_over
):
    def news(launcher, command, start):
        with monkeypatch.context() as patch:
            patch.setenv(f"HEADRACE_LAUNCH_{launcher}", command)
            patch.setenv("HEADRACE_START", str(start))
            return WriterNews([tmp_path / "note"], 600, lambda: "", shares_stream=True)

    news("A", "rank-0", 1).tell(has_finished=True)
    with pytest.raises(AlreadyOverError) if is_over else nullcontext():
        news(launcher, command, start).check_not_over()


def test_a_stream_has_the_id_of_the_contact_file_that_adios2_read(tmp_path, monkeypatch):
    """A new writer's file takes the place of a dead one's: as the bridge gets ready, and then as it opens."""
    contact, texts, ids = tmp_path / "s.sst", iter(["dead", "dead too", "alive"]), {}

    def next_writer():
        if text := next(texts, None):
            contact.write_text(text)
            contact.chmod(0o710)
            ids[text] = stream.stream_id(contact)

    class Io:
        def Open(self, name, mode):
            next_writer()
            return Path(f"{name}.sst").read_text()

    next_writer()
    check = stream.check_guarded
    monkeypatch.setattr(
        stream, "check_guarded", lambda *args: (check(*args), len(ids) < 2 and next_writer())[0]
    )
    monkeypatch.setattr(stream, "REDIAL_S", 0)
    with VerboseLog() as log, ExitStack() as held:
        opened = stream.SstStream(str(contact), BridgeSettings({"k": Kind()}), log, None, None)
        opened._io = Io()
        found, text = opened._open(held)
    assert found == ids[text]


@pytest.mark.parametrize("given", [{}, {"SstVerbose": "1"}, {"SstCPVerbose": "1"}])
def test_the_verbose_log_leaves_the_environment_as_it_was(given, monkeypatch):
    for name, value in given.items():
        monkeypatch.setenv(name, value)
    before = dict(os.environ)
    with VerboseLog():
        assert os.environ != before
    assert os.environ == before


@pytest.fixture
def bridges(tmp_path):
    first, other = (WriterNews([tmp_path / "note"], 600, lambda: "", shares_stream=True) for _ in range(2))
    first.tell(has_finished=True)
    assert not other.has_finished()  # for all that it knows, an earlier writer's
    for bridge in first, other:
        bridge.joined(7)
    first.tell()
    assert not other.has_finished()
    return first, other


def test_a_bridge_that_has_missed_a_whole_stream_has_not_finished(bridges):
    first, other = bridges
    first.joined(8)
    first.tell(has_finished=True)
    with pytest.raises(HeadraceError, match="never joined"):
        other.has_finished()


def test_a_bridge_learns_how_many_steps_came_before_its_stream(bridges, monkeypatch):
    monkeypatch.setattr("headrace.bridge.writer_news.READ_AGAIN_S", 0)
    first, other = bridges
    first.closed(5)
    first.joined(8)
    first.closed(9)
    first.tell()
    assert [other.steps_before(stream) for stream in (7, 8, 9)] == [0, 5, None]


def test_a_first_bridge_that_is_silent_is_not_waited_for_for_ever(bridges, monkeypatch):
    monkeypatch.setattr("headrace.bridge.writer_news.time.monotonic", lambda: 1e12)
    with pytest.raises(HeadraceError, match="silent for 600 s"):
        bridges[1].has_finished()
