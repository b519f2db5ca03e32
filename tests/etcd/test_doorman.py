import socket
import subprocess
import sys
import time

from headrace.keeper.etcd import doorman

STAND_IN = """
import socket, sys
port, elsewhere = socket.create_server(("127.0.0.1", 0)), socket.create_server(("127.0.0.1", 0))
call = socket.socket()
call.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
call.bind(("127.0.0.1", 0))
call.connect(elsewhere.getsockname())
print(port.getsockname()[1], call.getsockname()[1], flush=True)
caller = port.accept()
sys.stdin.read()
"""


def test_a_stranger_with_the_source_port_of_one_of_etcds_calls_is_hung_up_on(monkeypatch):
    monkeypatch.setattr(doorman, "CLIENT_PATIENCE_S", 0.1)
    command = [sys.executable, "-c", STAND_IN]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as etcd,
        socket.socket() as stranger,
    ):
        port, source_port = map(int, etcd.stdout.readline().split())
        stranger.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        stranger.bind(("127.0.0.1", source_port))
        stranger.connect(("127.0.0.1", port))
        stranger.settimeout(0.1)
        guard, give_up_at = doorman.Doorman(etcd.pid, port, 0), time.monotonic() + 20
        while True:
            guard.look()
            try:
                assert stranger.recv(1) == b""
                break
            except TimeoutError:
                assert time.monotonic() < give_up_at
