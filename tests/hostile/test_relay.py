"""A stranger takes a stopped keeper's port, and passes its callers' handshakes on to every other port."""

import http.client
import os
import select
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import pytest

from headrace.core.messages import Ask, Stop, WantFile
from headrace.core.settings.run import Run
from headrace.storage.etcd.settings import write_credentials
from headrace.transport import sockets
from headrace.transport.blocking import Connection
from headrace.transport.handshake import GREETING_BYTES, MAC_BYTES, Refused
from headrace.transport.keepers import ask
from tests.hostile.attacker import framed, proved, raw, say
from tests.hostile.target import SETTINGS, TRAINERS
from tests.system.rig import PATIENCE_S, Rig, until


def listening(process):
    """Every TCP port, from the kernel, so that a new one cannot be overlooked."""
    return [f"{c.laddr.ip}:{c.laddr.port}" for c in process.net_connections("tcp") if c.status == "LISTEN"]


def relay(squatted, target, orders, handshake_bytes):
    """Passes on that many bytes of the next caller's, and the replies. Then gives `orders` in its place.

    Returns all that the caller said, and all that the target said.
    """
    said, heard = bytearray(), bytearray()
    with squatted.accept()[0] as caller, raw(target) as victim:
        with suppress(ConnectionError):
            while len(said) < handshake_bytes:
                source = select.select([caller, victim], [], [], PATIENCE_S)[0][0]
                if not (data := source.recv(handshake_bytes - len(said) if source is caller else 1 << 16)):
                    break
                (said if source is caller else heard).extend(data)
                (victim if source is caller else caller).sendall(data)
        say(victim, orders)
        with suppress(OSError):
            while select.select([victim], [], [], 1)[0] and (data := victim.recv(1 << 16)):
                heard += data
    return said, heard


def listen(address):
    server = socket.create_server(sockets.resolve(address).target)
    server.settimeout(PATIENCE_S)
    return server


def ask_etcd(address, context):
    connection = http.client.HTTPSConnection(address, context=context, timeout=PATIENCE_S)
    connection.request("GET", "/version")
    return connection, connection.getresponse().read()


@pytest.mark.parametrize("tls", ["control", "all"])
def test_a_relay_gets_nothing_from_any_port(tmp_path, tls):
    rig, settings = Rig(tmp_path), SETTINGS | {"run": SETTINGS["run"] | {"tls": tls}}
    counts = {"trainers": 2, "stagers": 2, "keepers": 3}
    with rig.launch(["--step-s=0.1"], ["--compute-s=0.1"], settings=settings, **counts) as local:
        rig.see_training(*TRAINERS)
        run, pids = Run.open(rig.directory), local.pids()
        replies = until(lambda: (r := ask(run, Ask(), PATIENCE_S)).answer and r.answer.pointer.commit and r)
        standby = (replies.alive[0] + 1) % 3
        local.hold(name := f"keeper-{standby}")
        os.kill(pids.pop(name), signal.SIGKILL)
        until(lambda: name in local.exit_codes())

        processes = [psutil.Process(pid) for pid in pids.values()]
        links = [address for process in processes for address in listening(process)]
        etcd = [
            address for process in processes for child in process.children() for address in listening(child)
        ]
        assert (len(links), len(etcd)) == (2 + 2 * 2 + 1, 2 * 2)  # keepers, stagers and a feeder; etcd's
        orders = framed(WantFile(replies.answer.pointer.commit.file)) + framed(Stop(0.0))

        def attack(squatted, target):
            said, heard = relay(squatted, target, orders, GREETING_BYTES + MAC_BYTES)
            assert len(heard) <= GREETING_BYTES, f"{target} answered the stranger"
            assert len(said) <= GREETING_BYTES, "the caller gave the stranger its proof"
            return len(heard) == GREETING_BYTES  # if not, the caller had given up while it waited

        # The run's own processes call the stopped keeper.
        with listen(run.config.run.keepers[standby]) as squatted:
            for target in links:
                until(lambda target=target: attack(squatted, target))

        # Callers of the other kinds: one with a link for samples or gradients, `headrace status`, and etcd's.
        with listen("127.0.0.1:0") as squatted, ThreadPoolExecutor(1) as thread:
            address = f"127.0.0.1:{squatted.getsockname()[1]}"
            for target in links:
                for dial in (lambda: proved(address, run), lambda: Connection(run, address, PATIENCE_S)):
                    attacked = thread.submit(attack, squatted, target)
                    with pytest.raises(Refused, match="relaying"):
                        dial()
                    assert attacked.result()
            context = write_credentials(run, standby).client_context()
            for target in etcd:  # its TLS passes through, but the stranger can neither read it nor take over
                attacked = thread.submit(relay, squatted, target, b"GET /version HTTP/1.0\r\n\r\n", 1 << 20)
                connection, version = ask_etcd(address, context)
                connection.close()
                assert b"etcdserver" in version and b"etcdserver" not in attacked.result()[1]

        local.release(name)
        rig.see_training(*TRAINERS)
        assert local.status()["phase"] == "running"
        rig.finish(local)
