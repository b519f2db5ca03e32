"""NCCL starts behind the gate. It needs a GPU, so nccl_sockets.c makes its calls here."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from headrace.transport import gate
from tests.hostile.test_other_user import needs_owners
from tests.system.rig import PATIENCE_S

pytestmark = needs_owners

BEGINNING = """
import ctypes, os, socket, sys
nccl = ctypes.CDLL(sys.argv[1])
ctypes.CDLL(sys.argv[2]).headrace_guard_pytorch()
listener = socket.create_server(("127.0.0.1", 0), backlog=64)
port, count_open = listener.getsockname()[1], lambda: len(os.listdir("/proc/self/fd"))
"""
HANGING_UP_FIRST = """
before = count_open()
for _ in range(100):
    assert not any(nccl.send_word(port, word) for word in range(1, 9))
    assert [nccl.take_word(listener.fileno()) for _ in range(8)] == [*range(1, 9)]
assert count_open() < before + 50
"""
ANOTHER_USER = """
if not os.fork():
    os.setuid(65534)
    nccl.send_word(port, 666)
    os._exit(0)
os.wait()
nccl.send_word(port, 7)
assert [nccl.take_word(listener.fileno()) for _ in range(2)] == [0, 7]
"""
REUSED_NUMBERS = """
first = os.dup(0)
os.close(first)
nccl.send_word(port, 1)
os.closerange(first, first + 8)
own = [os.open(os.devnull, os.O_RDONLY) for _ in range(8)]
nccl.send_word(port, 2)
assert all(os.path.samestat(os.fstat(fd), os.stat(os.devnull)) for fd in own)
"""


@pytest.fixture(scope="module")
def nccl(tmp_path_factory):
    library = tmp_path_factory.mktemp("nccl") / "libnccl.so"
    source = Path(__file__).with_name("nccl_sockets.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    return library


@pytest.mark.parametrize("is_preloaded", [False, True])
@pytest.mark.parametrize(
    "story",
    [
        pytest.param(HANGING_UP_FIRST, id="a teammate that has hung up already is heard"),
        pytest.param(ANOTHER_USER, id="another user is not heard, and the port stays open"),
        pytest.param(REUSED_NUMBERS, id="a descriptor that the script has taken over is left open"),
    ],
)
def test_nccls_way_with_sockets(nccl, story, is_preloaded):
    command = [sys.executable, "-I", "-c", BEGINNING + story, nccl, gate._library()]
    env = gate.guarded_environment() if is_preloaded else os.environ
    done = subprocess.run(
        command, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_S
    )
    assert done.returncode == 0, done.stderr
