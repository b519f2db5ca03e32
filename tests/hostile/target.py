"""A live run under overload, to be attacked, and the check that it came through unharmed."""

import os
import socket
from contextlib import contextmanager
from pathlib import Path

import psutil

from headrace.core.settings.run import Run
from headrace.storage.etcd.settings import CLIENT_SOCKET, PEER_SOCKET
from tests.system.rig import Rig, until

MB = 1 << 20
SETTINGS = {"run": {"lost_after_s": 5}, "staging": {"unseen_mb": 1.0, "reservoir_mb": 1.0}}
TRAINERS = ("trainer-0", "trainer-1")
ATTACKED = ("keeper-0", "stager-0", "feeder-0")
SPARE_DESCRIPTORS = 8  # links and files that come and go in any run
SPARE_BYTES = 48 * MB


class Target:
    def __init__(self, rig, local):
        self.rig, self.local, self.run = rig, local, Run.open(rig.directory)
        self.pids = local.pids()
        self.processes = {name: psutil.Process(self.pids[name]) for name in ATTACKED}
        (self.processes["etcd"],) = self.processes["keeper-0"].children()
        self._descriptors = {name: process.num_fds() for name, process in self.processes.items()}
        self._peaks = {name: self.peak_bytes(name) for name in self.processes}

    def ports(self, name, kind=socket.SOCK_STREAM):
        """Where the kernel says that the process listens, so that a new port cannot be overlooked."""
        found = []
        for c in self.processes[name].net_connections("inet"):
            if c.type == kind and not c.raddr and (kind == socket.SOCK_DGRAM or c.status == "LISTEN"):
                found.append(f"{c.laddr.ip}:{c.laddr.port}")
        local = {c.laddr for c in self.processes[name].net_connections("unix") if c.laddr and c.type == kind}
        if name == "etcd":  # these two are files, out of others' reach
            facts = Path(self.processes[name].cwd()).stat()
            assert (facts.st_uid, facts.st_mode & 0o777) == (os.geteuid(), 0o700)
            local -= {CLIENT_SOCKET, PEER_SOCKET}
        return sorted(found) + sorted(local)

    def log(self, name):
        path = "keeper-0/etcd.log" if name == "etcd" else f"logs/{name}.log"
        return (self.rig.directory / path).read_text(errors="replace")

    def peak_bytes(self, name):
        status = Path(f"/proc/{self.processes[name].pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) << 10

    def see_it_train(self):
        assert self.local.exit_codes() == {}, [self.local.log_tail(name) for name in self.local.exit_codes()]
        self.rig.see_training(*TRAINERS)

    def check_unharmed(self, false_feeders=False):
        """To the ledger, a feeder that joins and vanishes is a lost node, where the rank may have started."""
        self.see_it_train()
        for name, process in self.processes.items():
            limit = self._descriptors[name] + SPARE_DESCRIPTORS
            until(lambda p=process, limit=limit: p.num_fds() <= limit, f"for {name} to free descriptors")
            assert self.peak_bytes(name) - self._peaks[name] < SPARE_BYTES, name
            assert len(self.log(name)) < 2 * MB
        assert self.local.pids() == self.pids
        ledger = self.rig.finish(self.local, doubted=[0] if false_feeders else [])
        assert set(self.local.exit_codes().values()) == {0}
        assert set(ledger.totals()["dropped"]) <= {"keep_rate", "thinned", "buffer_full"}
        assert all(version.survives for version in ledger.versions())


@contextmanager
def live_target(directory):
    rig = Rig(directory)
    with rig.launch(["--step-s=0.1"], ["--compute-s=0.1"], trainers=2, stagers=2, settings=SETTINGS) as local:
        rig.see_training(*TRAINERS)
        yield Target(rig, local)
