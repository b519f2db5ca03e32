"""An SST writer's ports let a bridge on another machine in, and nobody who lacks the run's secret."""

import os
import socket
import struct
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from headrace.core.errors import HeadraceError
from headrace.launch.rundir import create_run
from headrace.launch.team import team_command
from headrace.transport import gate
from tests.hostile.test_other_user import needs_owners
from tests.system.rig import HEADRACE, PATIENCE_S, until

pytestmark = needs_owners

TCP_MD5SIG = 14
SST = """
import sys
sys.modules["torch"] = None  # which ADIOS2 would take seconds to load
import adios2, numpy as np
io = (library := adios2.Adios()).declare_io("io")
io.set_engine("SST")
io.set_parameters({"NetworkInterface": "wire", "RendezvousReaderCount": "0", "ReserveQueueLimit": "1"})
"""
WRITER = """
import select
with adios2.Stream(io, "sim", "w") as stream:
    print(flush=True)
    while not select.select([0], [], [], 0.05)[0]:
        stream.begin_step()
        stream.write("x", np.arange(10**5), [10**5], [0], [10**5])
        stream.end_step()
"""
READER = """
from headrace.core.settings.run import Run
from headrace.transport.gate import guard_sst
guard_sst(Run.open(sys.argv[1]))
with adios2.Stream(io, "sim", "r") as stream:
    for _ in stream.steps(2):
        assert (stream.read("x") == np.arange(10**5)).all()
"""
FLOOD = """
import os, socket, sys
os.setuid(65534)
for port in sys.argv[1:] * 1000:
    with socket.socket() as sock:
        sock.connect((b"127.0.0.1", int(port)))
"""
OWN_STORE = """
import os, subprocess, sys
from torch.distributed import TCPStore
store = TCPStore("127.0.0.1", 0, is_master=True)
stranger = '''
import os, socket, struct, sys
os.setuid(65534)
with socket.socket() as sock:
    sock.connect((b"127.0.0.1", int(sys.argv[1])))
    try:
        sock.sendall(struct.pack("<BIBI", 0, 0x3C85F7CE, 13, 1))  # the store's greeting, and its ping
        answer = sock.recv(4)
    except ConnectionError:
        answer = b""
os.write(1, b"answered " if answer else b"refused ")
'''
subprocess.run([sys.executable, "-c", stranger, str(store.port)], check=True)
"""
GUARD = [*HEADRACE, "guard", "--run", "."]
KNOCK = "import socket, sys; socket.create_connection(('10.0.0.1', int(sys.argv[1])), 1)"


@pytest.fixture
def machines(tmp_path):
    """Starts a command on machine 1 or 2, which a wire joins."""
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode:
        pytest.skip("no network namespace can be had")
    with socket.socket() as sock:
        try:
            sock.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, struct.pack("H128xH84x", socket.AF_INET, 1))
        except OSError:
            pytest.skip("this kernel signs no handshakes")
    with ExitStack() as exits:

        def start(*argv):
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            process = exits.enter_context(subprocess.Popen([*map(str, argv)], cwd=tmp_path, **pipes))
            exits.callback(process.kill)
            return process

        def start_on(number, *argv):
            return start("nsenter", "--net", "--target", holders[number - 1].pid, *argv)

        holders = [start("unshare", "--net", "sh", "-c", "echo; exec cat") for _ in range(2)]
        assert all(holder.stdout.readline() for holder in holders)
        assert not start_on(1, *f"ip link add wire type veth peer wire netns {holders[1].pid}".split()).wait()
        for number in 1, 2:
            setup = f"ip address add 10.0.0.{number}/24 dev wire && ip link set wire up && ip link set lo up"
            assert not start_on(number, "sh", "-c", setup).wait()
        yield start_on


@pytest.mark.parametrize("is_guarded", [True, False])
def test_a_far_reader_gets_in_with_or_without_a_gate_and_a_stranger_only_without(
    tmp_path, machines, is_guarded
):
    create_run(tmp_path, {})
    writer = machines(1, *GUARD * is_guarded, sys.executable, "-c", SST + WRITER)
    assert writer.stdout.readline()
    ports = [int(row.split()[3].rpartition(b":")[2]) for row in machines(1, "ss", "-Hltn").stdout.readlines()]
    knocks = [
        machines(number, sys.executable, "-I", "-c", KNOCK, port) for port in ports for number in (1, 2)
    ]
    assert {bool(knock.wait()) for knock in knocks} == {is_guarded}
    if is_guarded:
        before = psutil.Process(writer.pid).num_fds()
        assert not machines(1, sys.executable, "-I", "-c", FLOOD, *ports).wait()
        assert psutil.Process(writer.pid).num_fds() < before + 4
    (tmp_path / "second").mkdir()
    create_run(tmp_path / "second", {})
    reader = [sys.executable, "-c", SST + READER]
    for number, *argv in (2, *reader, "."), (1, *reader, "second"), (2, *GUARD, *reader, "second"):
        assert machines(number, *argv).wait(PATIENCE_S) == 0


def test_a_bridge_fails_once_its_writers_machine_has_vanished(tmp_path, machines):
    create_run(tmp_path, {})
    (tmp_path / "bridge.toml").write_text('wait_s = 5\n[kinds.k]\n[sst]\nNetworkInterface = "wire"')
    assert machines(1, *GUARD, sys.executable, "-c", SST + WRITER).stdout.readline()
    bridge = machines(2, *HEADRACE, "bridge", "sim", "bridge.toml", "--run", ".")
    until(lambda: any(tmp_path.glob("*.progress")))
    assert not machines(1, "ip", "address", "flush", "dev", "wire").wait()
    assert bridge.wait(PATIENCE_S) == 2


@pytest.mark.parametrize(
    ("command", "is_torchrun"),
    [
        (["/env/bin/torchrun", "train.py"], True),
        (["python", "-m", "torch.distributed.run", "train.py"], True),
        (["sh", "-c", "cd x && torchrun train.py"], True),
        (["python", "no_torchrun.py"], False),
    ],
)
def test_a_launcher_puts_torchrun_behind_the_gate_once(command, is_torchrun):
    wrapped = team_command(1, command)
    assert ("guard" in wrapped) == is_torchrun and team_command(1, wrapped) == wrapped


@pytest.mark.parametrize(
    ("nodes", "is_refused"), [("--nnodes=2", True), ("--nnodes 1:4", True), ("--nnodes 1", False)]
)
def test_a_torchrun_that_could_never_meet_behind_the_gate_is_refused(tmp_path, nodes, is_refused):
    create_run(tmp_path, {})
    done = subprocess.run([*GUARD, "echo", "torchrun", *nodes.split()], cwd=tmp_path, capture_output=True)
    assert (done.returncode, b"--standalone" in done.stderr) == (2 * is_refused, is_refused)


def test_a_process_group_that_a_teams_script_starts_itself_keeps_another_user_out():
    team = team_command(2, [sys.executable, "-c", OWN_STORE])
    done = subprocess.run(team, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0 and done.stdout.split() == ["refused"] * 2, done.stderr


def test_a_team_under_an_open_torchrun_is_refused_unless_the_user_allows_that(monkeypatch):
    monkeypatch.setenv("TORCHELASTIC_RUN_ID", "1")
    with pytest.raises(HeadraceError, match="headrace guard torchrun"):
        gate.guard_pytorch()
    monkeypatch.setenv(gate.OPEN_VARIABLE, "1")
    gate.guard_pytorch()


OWN_GROUP = """
import sys, torch, headrace
from torch.distributed.device_mesh import init_device_mesh
from headrace.trainer.team.mesh import check_mesh
torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
for call in headrace.team_mesh, lambda: check_mesh(init_device_mesh("cpu", (1,), mesh_dim_names=("data",))):
    try:
        call()
        print("taken")
    except headrace.HeadraceError as error:
        print("refused" if "headrace guard" in str(error) else error)
"""


@pytest.mark.parametrize("is_guarded", [False, True])
def test_a_process_group_that_was_started_outside_the_gate_is_refused(is_guarded):
    env = (gate.guarded_environment() if is_guarded else dict(os.environ)) | {"GLOO_SOCKET_IFNAME": "lo"}
    command = [sys.executable, "-c", OWN_GROUP]
    done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.stdout.split() == ["taken" if is_guarded else "refused"] * 2, done.stderr
