import os
import random
import signal
import socket
import time
from contextlib import ExitStack

import pytest

from headrace.core.settings.config import Config, RunSettings
from headrace.core.settings.run import Run
from headrace.storage.etcd.client import AdminClient, EtcdClient, NoAnswer
from headrace.storage.etcd.process import EtcdSupervisor
from headrace.storage.etcd.settings import client_addresses, write_credentials
from headrace.transport.host import RealHost

PATIENCE_S = 60


def make_run(directory, members, secret=None):
    """On a loopback address of its own, so that no other test takes a port while a member is down."""
    ip = "127." + ".".join(str(random.SystemRandom().randrange(2, 250)) for _ in range(3))
    with ExitStack() as stack:
        while True:
            first = random.SystemRandom().randrange(10000, 30000)
            try:
                for port in range(first, first + 3 * members):
                    stack.enter_context(socket.socket()).bind((ip, port))
                break
            except OSError:
                continue
    keepers = tuple(f"{ip}:{first + 3 * i}" for i in range(members))
    return Run(directory, Config(run=RunSettings(keepers=keepers)), secret or os.urandom(16).hex().encode())


class Loop:
    """Lets a test wait for callbacks."""

    def __init__(self, run):
        self.host = RealHost(run)

    def until(self, condition):
        give_up_at = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < give_up_at, "it never happened"
            self.idle(0.01)

    def idle(self, seconds):
        self.host.after(seconds, self.host.stop)
        self.host.run()

    def call(self, method, *arguments):
        results = []
        method(*arguments, results.append)
        assert not results, "it called back before it returned"
        self.until(lambda: results)
        return results[0]


class Cluster(Loop):
    def __init__(self, directory, size, secret=None):
        self.run, self.size, self.members = make_run(directory, size, secret), size, {}
        super().__init__(self.run)
        self.gateway = EtcdClient(self.run, 0, self.host)
        self.context = write_credentials(self.run, 0).client_context()

    def start(self, *indices):
        for index in indices:
            self.members[index] = EtcdSupervisor(self.run, index)
            self.members[index].start()

    def kill(self, *indices):
        for index in indices:
            self.signal(index, signal.SIGKILL)
        for index in indices:
            self.members.pop(index).stop()

    def signal(self, index, number):
        if pid := self.members[index].pid:
            os.kill(pid, number)

    def read(self, prefix=""):
        results = []
        self.until(lambda: results.append(self.call(self.gateway.read, prefix)) or results[-1])
        return results[-1]

    def put(self, value):
        self.until(lambda: self.call(self.gateway.swap, self.read("head")[0], {"head": value}, []))

    def pointer(self):
        return self.read()[1].get("head")

    def leader(self):
        self.until(lambda: self.gateway.leader is not None)
        return self.gateway.leader

    def voters(self):
        """Their ids, once every member that was started is a voter and can commit."""
        peers = [AdminClient(client_addresses(self.run)[index], self.context, 2) for index in self.members]
        members = []

        def healthy():
            try:
                for peer in peers:
                    peer.commit_nothing()
                members[:] = peers[0].members()
            except NoAnswer:
                return False
            return len(members) == self.size and not any(member.is_learner for member in members)

        self.until(healthy)
        return [member.id for member in sorted(members, key=lambda member: member.peer_url)]


@pytest.fixture
def loop(tmp_path):
    made = Loop(make_run(tmp_path, 1))
    yield made
    made.host.close()


@pytest.fixture
def new_cluster(tmp_path):
    made = []
    yield lambda size, secret=None: made.append(Cluster(tmp_path, size, secret)) or made[-1]
    for cluster in made:
        cluster.kill(*cluster.members)
        cluster.host.close()


@pytest.fixture
def trio(new_cluster):
    cluster = new_cluster(3)
    cluster.start(0, 1, 2)
    cluster.voters()
    cluster.put(b"first")
    return cluster
