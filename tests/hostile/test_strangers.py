"""Every port of a live run, attacked by somebody who lacks the secret or whose bytes are damaged."""

import os
import socket
from contextlib import ExitStack
from dataclasses import replace
from random import Random

import pytest

from headrace.core.messages import Stop
from headrace.transport import sockets
from headrace.transport.handshake import PROTOCOL, Refused
from tests.hostile.attacker import await_hang_up, framed, header, proved, raw, say, say_and_leave, shake_hands
from tests.hostile.target import live_target
from tests.system.rig import until

OPENINGS = [
    b"",
    PROTOCOL,
    b"\x16\x03\x01\xff\xff",  # TLS, with the largest length
    b"POST /v3/kv/deleterange HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
]
LOGGED = [
    "does not speak this protocol",
    "different secret",
    "replayed handshake",
    "larger than the limit",
    "header is corrupt",
    "message is corrupt",
    "in time",
]
CROWD = 150


def noise(random):
    return random.choice(OPENINGS) + random.randbytes(random.choice([0, 1, 31, 58, 90, 4096, 1 << 20]))


def attack_link(target, address, random):
    """Were any of these frames obeyed, the run would stop. Each link must be dropped from the far end."""
    stop = framed(Stop(0.0))
    with raw(address) as sock, pytest.raises(Refused):
        shake_hands(sock, replace(target.run, secret=b"a guess at the secret"))
    overheard = shake_hands(sock := raw(address), target.run)
    say_and_leave(sock, b"")  # until the proof has been read, the replay is refused for its greeting instead
    say(sock := raw(address), overheard + stop)
    await_hang_up(sock)
    damaged = [header(2**32 - 1, 0), header(8, 2**64 - 1)]
    for byte in range(len(stop)):
        damaged.append(stop[:byte] + bytes([stop[byte] ^ 1 << random.randrange(8)]) + stop[byte + 1 :])
    for data in damaged:
        say(sock := proved(address, target.run), data)
        await_hang_up(sock)


def offer_descriptors(address, random):
    """A process that kept what it is handed would soon have no descriptor left."""
    with open(os.devnull) as file:
        for count in [1, 2, 200] * 20:
            socket.send_fds(sock := raw(address), [random.randbytes(64)], [file.fileno()] * count)
            await_hang_up(sock)


def test_no_port_lets_a_stranger_in_or_is_harmed_by_one(tmp_path):
    random = Random(0)
    with live_target(tmp_path) as target:
        ports = {name: target.ports(name) for name in target.processes}
        assert {name: len(found) for name, found in ports.items()} == {
            "keeper-0": 1, "etcd": 2, "stager-0": 3, "feeder-0": 2
        }  # fmt: skip
        everywhere = [address for found in ports.values() for address in found]
        rings = target.run.local_address("feeder", "feeder-0")
        links = [address for address in everywhere if address not in [rings, *ports["etcd"]]]

        silent = [raw(address) for address in [*links, rings]]
        for address in everywhere:
            for _ in range(100):
                say_and_leave(raw(address), noise(random))
        for address in links:
            attack_link(target, address, random)
        for address in everywhere:
            if address.startswith("@"):
                offer_descriptors(address, random)
        (roll_call,) = target.ports("keeper-0", socket.SOCK_DGRAM)
        with socket.socket(type=socket.SOCK_DGRAM) as sock:
            for _ in range(300):
                sock.sendto(noise(random)[:60_000], sockets.resolve(roll_call).target)
            for link in silent:
                await_hang_up(link)
            with pytest.raises(BlockingIOError):
                sock.recv(1, socket.MSG_DONTWAIT)

        for name in ("keeper-0", "stager-0", "feeder-0"):
            assert [reason for reason in LOGGED if reason not in target.log(name)] == [], name
        assert "roll call" in target.log("keeper-0")
        assert "knows the secret" in target.log("feeder-0") and "offered no ring" in target.log("feeder-0")
        assert "rejected connection" in target.log("etcd")

        for name, found in ports.items():
            with ExitStack() as crowd:
                for address in found * CROWD:
                    crowd.enter_context(raw(address))
                target.see_it_train()
                until(lambda: target.local.status().get("live"))
                if name == "etcd":
                    assert target.processes[name].num_fds() < CROWD
                    assert target.processes[name].children()[0].num_fds() < CROWD * len(found)  # its doorman
                assert target.processes[name].num_fds() < CROWD * len(found)
        assert target.local.status()["phase"] == "running"
        target.check_unharmed()
