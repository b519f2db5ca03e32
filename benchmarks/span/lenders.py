"""One field from thousands of lenders, over loopback. A few processes play them, each with its own port."""

import math
import multiprocessing
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import psutil

from benchmarks.span.field import KIND, BareNode, as_put, boxes, check, nbytes_of
from headrace.core.messages import FeederAssignment
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.keeper.flow.atlas import AtlasMaker
from headrace.launch.rundir import create_run
from headrace.ring import anchors
from headrace.ring.declaration import declare
from headrace.transport.host import RealHost
from headrace.transport.loop import Loop

DOMAIN, SPLITS = (280, 280, 288), (16, 16, 16)
PROCESSES, PATIENCE_S, LOOK_S = 3, 120.0, 0.01


def _put(host: RealHost, node: BareNode, number: int, box: tuple[range, ...]) -> BareNode:
    node.spanning.listen = lambda receiver, limit: host.listen("127.0.0.1:0", receiver, limit=limit)
    ring_bytes = nbytes_of([len(cells) for cells in box]) + 4096
    node.rank(number, ring_bytes, lambda: 0.0, {"domain": DOMAIN, "tile": DOMAIN}).put(
        0, KIND, as_put(0, box)
    )
    node.read()
    return node


def _lend(run: Run, numbers: list[int], pipe: Connection) -> None:
    loop, every = Loop(), boxes(DOMAIN, SPLITS)
    nodes = [_put(host := RealHost(run, loop), BareNode(host, n), n, every[n]) for n in numbers]
    pipe.send([node.report() for node in nodes])
    loop.watch(pipe.fileno(), loop.stop)
    loop.after(PATIENCE_S, loop.stop)
    loop.run()
    os._exit(0)


def measure(directory: Path) -> dict[str, Any]:
    directory.mkdir()
    create_run(directory, {})
    run, every, declared = Run.open(directory), boxes(DOMAIN, SPLITS), {"domain": DOMAIN, "tile": DOMAIN}
    cut = declare(**declared).cut
    assert cut
    places = (([c.start for c in box], [len(c) for c in box]) for box in every)
    (owner,) = (n for n, place in enumerate(places) if all(anchors.owned(cut, *place, 0)))
    others, pipes, fork = (
        [n for n in range(len(every)) if n != owner],
        [],
        multiprocessing.get_context("fork"),
    )
    for first in range(PROCESSES):
        ours, theirs = fork.Pipe()
        fork.Process(target=_lend, args=(run, others[first::PROCESSES], theirs), daemon=True).start()
        pipes.append(ours)
    leader, host = AtlasMaker(), RealHost(run)
    node = _put(host, BareNode(host, owner, host.stop), owner, every[owner])
    reports = [node.report(), *(report for pipe in pipes for report in pipe.recv())]
    began = time.thread_time()
    leader.update(reports, 0.0, PATIENCE_S)
    leader_ms = 1e3 * (time.thread_time() - began)
    process, descriptors = psutil.Process(), []

    def look() -> None:
        descriptors.append(process.num_fds())
        host.after(LOOK_S, look)

    idle_sockets = len(process.net_connections("tcp"))
    look()
    host.after(PATIENCE_S, host.stop)
    began, began_cpu = time.monotonic(), time.thread_time()
    node.spanning.hear(
        FeederAssignment(1, [], 1.0, Phase.RUNNING, 1.0, b"", [], 1, [], {}, atlas=leader.atlas)
    )
    host.run()
    outgoing = next(node.blocks())
    wall_s, cpu_s = time.monotonic() - began, time.thread_time() - began_cpu
    for pipe in pipes:
        pipe.send(None)
    host.close()
    check(outgoing, declared)
    return {
        f"lenders_{math.prod(SPLITS)}_s": round(wall_s, 2),
        "owner_cpu_s": round(cpu_s, 2),
        "max_sockets": idle_sockets + max(descriptors) - descriptors[0],
        "atlas_kb": len(leader.atlas) >> 10,
        "leader_ms": round(leader_ms, 1),
    }
