"""How long all trainers take to get their weights back after a crash of everything, on capped links.

Each node has a network namespace, whose link is capped both ways. A run trains until it has a checkpoint,
is killed whole, and is started again. Its trainers are held back until every process is up, and the clock
runs from then until the last has loaded a snapshot. One transfer is that snapshot's bytes (the weights and
Adam's two moments) over plain TCP between two of the same nodes.
"""

import json
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from msgspec.structs import replace

import headrace
from benchmarks.harness import nodes
from benchmarks.harness.drive import END_PATIENCE_S, NOTICE_S, RANK, TRAINER, await_start, local_run
from benchmarks.harness.evidence import gather_trainers
from benchmarks.harness.records import Desk, Moved, Ready, Record
from benchmarks.harness.trainer import train
from benchmarks.harness.workload import Workload
from benchmarks.rounds.site import await_that
from check.cluster.site import Site, sh

MODULE = "benchmarks.uneven.rejoin"
LINK_MBIT_S, QUEUE_MS = 100, 50
BYTES_A_PARAMETER = 12
LOAD = 0.2  # of what trainers could take, so that samples leave most of each link free
PORT = 7400


def measure(workload: Workload, directory: Path) -> dict[str, Any]:
    if why := nodes.refusal():
        return {"skipped": why, "failures": []}
    Desk(directory).set_up(workload)
    if code := nodes.run_privately(MODULE, "inside", str(directory)):
        return {"failures": [f"the restart did not finish, and exited with {code}"]}
    return json.loads((directory / "result.json").read_text())


def inside(directory: Path) -> dict[str, Any]:
    workload = Desk(directory).workload()
    site = Site(directory / "run", nodes.names(workload), with_disks=[])
    for node in site.nodes:
        site.shape(node, LINK_MBIT_S, queue_ms=QUEUE_MS)
    transfer_s = time_transfer(site, "stager-0", "stager-1", BYTES_A_PARAMETER * workload.training.parameters)
    workload = replace(
        nodes.with_keepers_at(site, workload),
        seconds=END_PATIENCE_S,
        simulation=replace(workload.simulation, overload=LOAD),
        training=replace(workload.training, checkpoint_every_s=2.0),
    )

    def place(name: str, argv: list[str]) -> list[str]:
        return [*site.enter(nodes.node_of(name, workload)), *argv]

    before, after = Desk(directory / "before"), Desk(directory / "after")
    for desk in (before, after):
        desk.set_up(workload)
        desk.run = directory / "run"
    with local_run(workload, before, RANK, TRAINER, place) as run:
        await_start(workload, before, run)
        before.announce(time.monotonic())
        await_that(lambda: run.status().get("committed", 0) > 0, "a checkpoint")
        committed = run.status().get("committed", 1)
        kill_everything(run)
    with local_run(workload, after, RANK, [MODULE, "trainer"], place) as run:
        everybody = workload.simulation.ranks + workload.training.trainers
        await_that(lambda: len(first_of(after, Ready)) == everybody and run.status().get("live"), "a restart")
        after.announce(all_up_at := time.monotonic() + NOTICE_S)
        await_that(
            lambda: len(first_of(after, Moved)) == workload.training.trainers, "every trainer's weights"
        )
        headrace.stop(after.run, patience_s=1, wait=False)
        run.wait(END_PATIENCE_S)
    loads = first_of(after, Moved)
    failures = [f"the audit says: {violation}" for violation in headrace.Ledger.open(after.run).audit()]
    failures += [f"a trainer began with {load}" for load in loads if load.version < committed]
    trainers = gather_trainers(before.notebooks() + after.notebooks())
    failures += [problem for trainer in trainers for problem in trainer.problems][:3]
    states = {(weights.version, weights.digest) for trainer in trainers for weights in trainer.weights}
    if len(states) > len(dict(states)):
        failures.append("trainers held different weights at one version")
    site.close()
    loaded_s = sorted(round(load.time - all_up_at, 2) for load in loads)
    return {
        "rejoin_ratio": round(loaded_s[-1] / transfer_s, 2),
        "transfer_s": round(transfer_s, 3),
        "loaded_s": loaded_s,
        "failures": failures,
    }


def first_of(desk: Desk, kind: type[Record]) -> list[Any]:
    """From each process that has written such a record."""
    found = ([record for record in records if isinstance(record, kind)] for _, records in desk.notebooks())
    return [records[0] for records in found if records]


def kill_everything(run: "headrace.LocalRun") -> None:
    processes = []
    for name, pid in run.pids().items():
        run.hold(name)
        processes += [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()


def time_transfer(site: Site, sender: str, receiver: str, nbytes: int) -> float:
    # nsenter moves a whole process, so each end is a process of its own.
    def command(node: str, end: str) -> list[str]:
        return [*site.enter(node), sys.executable, "-m", MODULE, end, site.address(sender), str(nbytes)]

    with subprocess.Popen(command(sender, "send")):
        return float(sh(*command(receiver, "receive")))


def send(address: str, nbytes: int) -> None:
    with socket.create_server((address, PORT)) as server, server.accept()[0] as link:
        link.sendall(bytes(nbytes))


def receive(address: str, nbytes: int) -> float:
    with socket.socket() as link:
        await_that(lambda: not link.connect_ex((address, PORT)), "the sender")
        began = time.monotonic()
        assert len(link.makefile("rb").read()) == nbytes
        return time.monotonic() - began


if __name__ == "__main__":
    match sys.argv[1:]:
        case "inside", directory:
            Path(directory, "result.json").write_text(json.dumps(inside(Path(directory))))
        case "trainer", directory, name:
            train(Desk(Path(directory)), name, held_back=True)
        case "send", address, nbytes:
            send(address, int(nbytes))
        case "receive", address, nbytes:
            print(receive(address, int(nbytes)))
