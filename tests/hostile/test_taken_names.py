"""Another user holds a feeder's or a stager's name. The role starts all the same, and is found."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from types import SimpleNamespace

import numpy as np
import pytest
import torch

import headrace
from headrace import HeadraceError
from headrace.core.settings.run import Run
from headrace.transport.role_names import RoleNames
from tests.hostile.test_lingering import as_nobody
from tests.producer.conftest import client, make_world, world  # noqa: F401
from tests.producer.rig import each_client
from tests.system.rig import PATIENCE_S, until
from tests.transport.rig import RUN

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def squat(address, listens=True):
    with as_nobody():
        squatter = socket.socket(socket.AF_UNIX)
        squatter.bind("\0" + address[1:])
        if listens:
            squatter.listen()
    return squatter


@each_client
@pytest.mark.parametrize("listens", [False, True])
def test_a_rank_finds_its_feeder(world, listens):  # noqa: F811
    with squat(world.run.local_address("feeder", "node"), listens):
        world.feeder()
        with world.producer() as out:
            receipt = out.put(0, x=np.ones((4, 4)))
            world.until(lambda: receipt.staged)


def test_a_trainer_finds_its_stager(tmp_path):
    with headrace.LocalRun(tmp_path, settings={"simulation": {"ranks": 1}}) as local:
        address = Run.open(tmp_path).local_address("stager", "stager-0")
        local.hold("stager-0")
        os.kill(local.pid("stager-0"), 9)
        until(lambda: "stager-0" in local.exit_codes())
        with squat(address):
            local.release("stager-0")
            with headrace.Producer(tmp_path, rank=0, node="feeder-0") as out, ThreadPoolExecutor(1) as pool:
                model = torch.nn.Linear(2, 1)
                optimizer = torch.optim.SGD(model.parameters(), 0.01)
                with closing(headrace.Trainer(model, optimizer, run=tmp_path, node="stager-0")) as trainer:
                    batch = pool.submit(next, trainer.batches(4))
                    until(lambda: trainer.version == 0, "for the trainer to join")
                    out.put(0, x=np.ones((4, 2), np.float32))
                    assert (batch.result(PATIENCE_S)["x"] == 1).all()


class Role:
    """Its timer is run by hand."""

    def __init__(self, node):
        self.names, self.sockets = RoleNames(RUN, "stager", node), set()
        self.names.serve(lambda _, renew: setattr(self, "renew", renew), self.sockets.add, self.retire)

    def retire(self, sock):
        self.sockets.remove(sock)
        sock.close()

    def addresses(self):
        return {"@" + sock.getsockname()[1:].decode() for sock in self.sockets}

    def close(self):
        self.names.stop()
        for sock in self.sockets:
            sock.close()


def test_every_name_that_was_ever_seen_is_soon_of_no_use(monkeypatch):
    node, now = str(os.getpid()), time.time()
    monkeypatch.setattr("headrace.transport.role_names.time", SimpleNamespace(time=lambda: now))
    with ExitStack() as held:
        for _ in range(3):
            with closing(Role(node)) as role:
                seen = role.addresses()
            for address in seen:
                held.enter_context(squat(address))
        role = held.enter_context(closing(Role(node)))
        now += 3
        role.renew()
        assert RUN.spare_address("stager", node, int(now)) in role.addresses()


def test_a_second_role_is_still_refused_and_the_usual_name_is_taken_back():
    usual = RUN.local_address("stager", node := str(os.getpid()))
    with squat(usual) as squatter, closing(Role(node)) as role:
        for step in lambda: None, squatter.close, role.renew:
            step()
            with pytest.raises(HeadraceError, match="has a stager already"):
                Role(node)
        assert role.addresses() == {usual}
