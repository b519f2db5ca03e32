"""What SST into DDP needs to run on machines that share no file system.

On one machine, a reader finds each stream by its contact file, and learns from shared counters how many
pieces each rank has published (see sst/loader.py). Here each simulation machine serves both over TCP, and its
cohort's training machines keep copies on their own desks. So the peer's processes run unchanged.
"""

import argparse
import socket
import sys
import threading
import time
from contextlib import suppress
from multiprocessing.connection import Connection

import msgspec
import numpy as np
import psutil

from benchmarks.harness.records import Desk
from benchmarks.sst.launch import ENVIRONMENT, Tuning, await_stream

POLL_S = 0.005
PID_RANGE = 384  # more than the processes that a trainer starts, plus the seconds for which they start
FIRST_PID, MOST_PIDS = 4096, 32768  # lower ones may be taken for good, and a kernel may have no higher

Address = tuple[str, int]
Command = tuple[list[str], dict[str, str]]  # with what it adds to the environment


def prepare(desk: Desk, options: argparse.Namespace) -> dict[str, Command]:
    """Start this machine's end of the relay, and return the commands of its processes."""
    workload, interface = desk.workload(), interface_of(options.host or socket.gethostname())
    tuning = Tuning.parse([f"NetworkInterface={interface}", *options.sst], piece_kb=workload.peer.piece_kb)
    tuning.meet = f"tcp://{options.meet}"
    trainers, ranks = workload.training.trainers, workload.simulation.ranks
    tuning.cohorts = -(-ranks // options.feeders_a_machine)
    tuning.write(desk)
    readers = trainers // tuning.cohorts
    if options.role == "simulation":
        own = tuning.cohort_of(options.index, tuning.cohorts, ranks)
        names, place = [f"rank-{rank}" for rank in own], readers
        listener = socket.create_server(("", options.relay[1]), backlog=trainers)
        threading.Thread(target=serve_streams, args=(desk, own, listener), daemon=True).start()
    else:
        own = tuning.cohort_of(options.index, trainers, ranks)
        names, place = [f"trainer-{options.index}"], options.index % readers
        for name in "pids", "opened":  # this machine's loader has no other to take turns with
            desk.counters(name, trainers).fill(1)
        threading.Thread(target=mirror_streams, args=(desk, own, options.relay), daemon=True).start()
    advance_pids(place)
    env = ENVIRONMENT | {"GLOO_SOCKET_IFNAME": interface}
    script = [sys.executable, "-m", "benchmarks.sst.roles", str(desk.directory)]
    return {name: ([*script, name], env) for name in names}


def interface_of(host: str) -> str:
    """The name of the network interface that has this address, which is how SST and Gloo are told."""
    address = socket.gethostbyname(host)
    for name, addresses in psutil.net_if_addrs().items():
        if any(each.address == address for each in addresses):
            return name
    raise SystemExit(f"Give --host an address of this machine: no interface has {address}.")


def advance_pids(place: int) -> None:
    """Use up process ids until the next ones are in a range that is this machine's alone.

    SST names a process by its pid plus the time, and crashes on twins. Machines that were started from one
    image hand out the same pids at the same time.
    """
    first = FIRST_PID + place * PID_RANGE
    if first + PID_RANGE > MOST_PIDS:
        raise SystemExit("Give the peer at most 72 trainers in a cohort: there are no process ids for more.")
    while True:
        thread = threading.Thread()
        thread.start()
        thread.join()
        if 0 <= thread.native_id % MOST_PIDS - first < PID_RANGE // 4:
            return


def serve_streams(desk: Desk, ranks: range, listener: socket.socket) -> None:
    """Send each machine that connects the contact files, and then the counters whenever they change."""
    published = _published(desk, ranks)

    def serve(connection: Connection) -> None:
        await_stream(desk, ranks[-1])  # the ranks open their streams in order
        files = [(desk.directory / f"stream-{rank}.sst").read_bytes() for rank in ranks]
        with connection, suppress(OSError):
            connection.send_bytes(msgspec.msgpack.encode(files))
            sent = b""
            while True:
                if (counts := published.tobytes()) != sent:
                    connection.send_bytes(sent := counts)
                time.sleep(POLL_S)

    while True:
        sock, _ = listener.accept()
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=serve, args=(Connection(sock.detach()),), daemon=True).start()


def mirror_streams(desk: Desk, ranks: range, relay: Address) -> None:
    """Keep this desk's contact files and counters like the simulation machine's, until that one ends."""
    published = _published(desk, ranks)
    with _dial(relay) as connection, suppress(EOFError, ConnectionError):
        contacts = msgspec.msgpack.decode(connection.recv_bytes(), type=list[bytes])
        for rank, contact in zip(ranks, contacts, strict=True):
            draft = desk.directory / "contact.draft"
            draft.write_bytes(contact)
            draft.rename(desk.directory / f"stream-{rank}.sst")
        while True:
            published[:] = np.frombuffer(connection.recv_bytes(), np.int64)


def _published(desk: Desk, ranks: range) -> np.ndarray:
    return desk.counters("published", desk.workload().simulation.ranks)[ranks.start : ranks.stop]


def _dial(address: Address) -> Connection:
    while True:
        try:
            return Connection(socket.create_connection(address).detach())
        except OSError:  # that machine has not started yet
            time.sleep(0.5)
