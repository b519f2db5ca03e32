"""A closed stream is not its writer's end. Every bridge follows it into the next, and ends as it does."""

import json
import os
import shlex
import shutil
import subprocess
import sys

import pytest

from headrace import HeadraceError
from headrace.bridge.writer_news import WriterNews
from headrace.core.columns import parse_attributes
from headrace.core.stored.records import RankClosed
from headrace.launch.rundir import create_run
from tests.bridge.rig import LOOPBACK
from tests.bridge.test_harm import KINDS, ONE_STREAM_AFTER_ANOTHER, alone
from tests.producer.rig import World
from tests.system.rig import ENV, PATIENCE_S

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
