"""Another user sends descriptors that are slow to close. No rank and no role ever waits for one."""

import os
import socket
import struct
import threading
from contextlib import ExitStack, contextmanager

import numpy as np
import psutil
import pytest

from headrace.core.stored.records import RankClosed
from headrace.ring.handover import find_rings, socket_address
from headrace.transport import sockets
from headrace.transport.blocking import Connection
from headrace.transport.host import RealHost
from headrace.transport.presence import Seat, count_trainers
from tests.producer.conftest import client, make_world, world  # noqa: F401
from tests.producer.rig import each_client
from tests.transport.rig import RUN, Recorder, until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")

NOBODY, PATIENCE_S = 65534, 20


@contextmanager
def as_nobody():
    """A Unix socket keeps the user that it had when it connected or listened."""
    os.seteuid(NOBODY)
    try:
        yield
    finally:
        os.seteuid(0)


class Trap:
    """A TCP socket with unsent data that lingers for an hour, or until the test's patience ends."""

    def __init__(self):
        self._sink, self._slow, self.sprang = socket.socket(), socket.socket(), False
        self._sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        self._sink.bind(("127.0.0.1", 0))
        self._sink.listen()
        self._slow.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        self._slow.connect(self._sink.getsockname())
        self._slow.send(bytes(1 << 20), socket.MSG_DONTWAIT)
        self._slow.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
        self._timer = threading.Timer(PATIENCE_S, self._release)
        self._timer.start()

    def send(self, sock):
        socket.send_fds(sock, [b"x"], [self._slow.fileno()], socket.MSG_NOSIGNAL)
        self._slow.close()

    def leave_at(self, address):
        with as_nobody(), socket.socket(socket.AF_UNIX) as caller:
            caller.connect(address)
            self.send(caller)

    def _release(self):
        self.sprang = True
        self._sink.close()

    def close(self):
        self._timer.cancel()
        self._sink.close()
        self._slow.close()


@pytest.fixture
def trap():
    yield (made := Trap())
    made.close()
    assert not made.sprang, "somebody waited for the stranger's descriptor"


def own_names(kind):
    found = psutil.Process().net_connections("unix")
    return {c.laddr.replace("@", "\0", 1) for c in found if c.laddr.startswith("@") and c.type == kind}


@each_client
def test_nothing_can_be_sent_to_a_rank(world, trap):  # noqa: F811
    """Neither to its sign, nor by a squatter on its feeder's name."""
    before = own_names(socket.SOCK_STREAM)
    with socket.socket(socket.AF_UNIX) as squatter:
        squatter.bind(address := socket_address(world.run, "node"))
        squatter.listen()  # as the rank's own user, so that the rank does not hang up before we have tried
        (out := world.producer()).put(0, x=np.ones((4, 4)))
        (sign,) = own_names(socket.SOCK_STREAM) - before - {address}
        with pytest.raises(ConnectionRefusedError):
            trap.leave_at(sign)
        with squatter.accept()[0] as rank, pytest.raises(BrokenPipeError):
            trap.send(rank)
        out.close()


@each_client
def test_a_late_feeder_heeds_only_true_signs_and_sees_their_ranks_close(world):  # noqa: F811
    before, out = own_names(socket.SOCK_STREAM), world.producer()
    receipt = out.put(0, x=np.ones((4, 4)))
    (sign,) = own_names(socket.SOCK_STREAM) - before
    start, _, proof = sign.rsplit("-", 2)
    with socket.socket(socket.AF_UNIX) as forged, open(os.devnull) as other:
        forged.bind(f"{start}-{other.fileno()}-{proof}")
        ((pipe, _, memory),) = find_rings(world.run, "node")
    with pipe, memory:
        world.spawn()
        world.until(lambda: len(world.delivered(receipt)) == 4)
        assert pipe.read() is None
        out.close()
        assert pipe.read() == b""
    world.until(lambda: world.keeper.of(RankClosed))


def test_a_feeder_does_not_wait_for_a_strangers_descriptor(world, trap):  # noqa: F811
    world.feeder()
    trap.leave_at(socket_address(world.run, "node"))
    with world.producer() as out:
        receipt = out.put(0, x=np.ones((4, 4)))
        world.until(lambda: receipt.staged)


@pytest.mark.parametrize("accepts", [True, False])
def test_nor_does_a_listener_that_accepts_it_or_closes_first(trap, caplog, accepts):
    host, children = RealHost(RUN), psutil.Process().children()
    address = host.listen(RUN.local_address("stager", str(os.getpid())), Recorder(), limit=4)
    with ExitStack() as callers:
        for _ in range(3):  # so that it is not the first in the queue
            callers.enter_context(sockets.connect(sockets.resolve(address), 1))
        trap.leave_at(sockets.resolve(address).target)
        if accepts:
            until(host, lambda: "another user" in caplog.text)
        host.close()
    assert psutil.Process().children() == children


def test_nor_does_a_trainer_that_dials_a_squatter(trap, monkeypatch):
    address, check = RUN.local_address("stager", str(os.getpid())), sockets.check_connected

    def be_quicker(sock):
        with squatter.accept()[0] as trainer:
            trap.send(trainer)
        check(sock)

    monkeypatch.setattr(sockets, "check_connected", be_quicker)
    with as_nobody():
        squatter = socket.create_server(sockets.resolve(address).target, family=socket.AF_UNIX)
    with squatter, pytest.raises(ConnectionError, match="another user"):
        Connection(RUN, address, 5)


def test_nothing_can_be_sent_to_a_trainers_seat(trap):
    before, seat = own_names(socket.SOCK_DGRAM), Seat(RUN, node := str(os.getpid()), lambda: None)
    seat.take()
    (name,) = own_names(socket.SOCK_DGRAM) - before
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as caller, pytest.raises(BrokenPipeError):
        caller.connect(name)
        trap.send(caller)
    assert count_trainers(RUN, node) == 1
    seat.release()
