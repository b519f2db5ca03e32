"""Two nodes, each on cores of its own, exchange one large vector: by Headrace, by Gloo, and over bare TCP.

Either way a node sends the vector's size and receives as much. Headrace is timed from the last call of `step`
until the last trainer has read the decided update's message. So that has the trainer's write of its gradient,
the sums, the hashes and the decision, but no optimizer. Gloo sums in place, and does not divide. TCP only
moves the bytes, from memory to memory. Both peers first try several numbers of streams, and keep their best.
"""

import multiprocessing
import os
import socket
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist

import headrace
from benchmarks.rounds import lockstep, site
from headrace.core.messages import Update
from headrace.transport.blocking import Connection

STREAMS = (1, 2, 3, 4, 6, 8, 12, 16)
GLOO_PIECES = (1, 4)  # for each group, which works on two at a time
TRIALS = 3  # of each setting, after one that is not timed

Setting = tuple[int, ...]


class Timing(NamedTuple):
    """One round's."""

    seconds: float
    cpu_s: float  # of both nodes


class Peer(NamedTuple):
    setting: Setting
    timings: list[Timing]


def cores_of(node: int, cores: int) -> list[int]:
    """Node 2 stands for the keepers and the simulation. They get what is left, or else share all."""
    allowed = sorted(os.sched_getaffinity(0))
    own = allowed[node * cores : (node + 1) * cores] if node < 2 else allowed[2 * cores :]
    return own or allowed


def cpu_s(pid: int) -> float:
    """To the nanosecond, as `clock_getcpuclockid` would give it."""
    return time.clock_gettime(~pid << 3 | 2)


def time_peer(play: Callable[..., None], nbytes: int, cores: int, rounds: int) -> Peer:
    results = multiprocessing.get_context("forkserver").Queue()
    with (
        site.scratch("peer") as directory,
        site.start_peers(play, 2, directory, nbytes, cores, rounds, results),
    ):
        if (result := results.get(timeout=site.PATIENCE_S)) is None:
            raise SystemExit("A peer's result was wrong.")
    return result


@contextmanager
def _as_node(directory: Path, cores: int, node: int) -> Iterator[None]:
    os.sched_setaffinity(0, cores_of(node, cores))
    dist.init_process_group("gloo", f"file://{directory}/store", rank=node, world_size=2)
    yield
    time.sleep(site.PATIENCE_S)  # until it is ended, since the other node may still need it


def _at_its_best(
    settings: list[Setting], prepare: Callable[[], None], exchange: Callable[..., None], rounds: int
) -> Peer:
    """Both nodes see the same timings, so they choose alike."""

    def play(setting: Setting) -> Timing:
        prepare()
        dist.barrier()
        began, used_s = time.monotonic(), time.process_time()
        exchange(*setting)
        own = torch.tensor([began, time.monotonic(), time.process_time() - used_s], dtype=torch.float64)
        dist.all_gather(both := [own.clone(), own.clone()], own)
        begins, ends, cpus_s = torch.stack(both).T.tolist()
        return Timing(max(ends) - max(begins), sum(cpus_s))

    def trial_s(setting: Setting) -> float:
        play(setting)
        site.choose_congestion_control()
        return median(play(setting).seconds for _ in range(TRIALS))

    best = min(settings, key=trial_s)
    return Peer(best, [play(best) for _ in range(rounds)])


def with_gloo(directory: Path, nbytes: int, cores: int, rounds: int, results: Any, node: int) -> None:
    """Each group has a connection and threads of its own."""
    with _as_node(directory, cores, node):
        vector, groups = torch.empty(nbytes // 4), [dist.new_group() for _ in range(max(STREAMS))]

        def exchange(streams: int, pieces: int) -> None:
            parts = enumerate(vector.chunk(streams * pieces))
            for work in [
                dist.all_reduce(part, group=groups[n % streams], async_op=True) for n, part in parts
            ]:
                work.wait()

        settings = [
            (streams, pieces) for streams in STREAMS if streams <= 2 * cores for pieces in GLOO_PIECES
        ]
        peer = _at_its_best(settings, lambda: vector.fill_(node + 1), exchange, rounds)
        if not node:
            results.put(peer if bool((vector == 3).all()) else None)


def with_tcp(directory: Path, nbytes: int, cores: int, rounds: int, results: Any, node: int) -> None:
    """Each stream carries an equal part each way, with a thread for each way."""
    with _as_node(directory, cores, node), socket.create_server(("127.0.0.1", 0)) as listener:
        dist.broadcast_object_list(address := [listener.getsockname()], 0)
        socks = [
            socket.create_connection(*address) if node else listener.accept()[0] for _ in range(max(STREAMS))
        ]
        source, target = np.full(nbytes, node + 1, np.uint8), np.zeros(nbytes, np.uint8)
        threads, parts = ThreadPoolExecutor(2 * max(STREAMS)), cache(lambda n: _cut(source, target, n))

        def exchange(streams: int) -> None:
            calls = []
            for sock, (out, into) in zip(socks, parts(streams), strict=False):
                calls.append(threads.submit(sock.sendall, out))
                calls.append(threads.submit(sock.recv_into, into, 0, socket.MSG_WAITALL))
            for call in calls:
                call.result()

        settings = [(streams,) for streams in STREAMS if streams <= 2 * cores]
        peer = _at_its_best(settings, lambda: None, exchange, rounds)
        if not node:
            results.put(peer if (target == 2).all() else None)


def _cut(source: np.ndarray, target: np.ndarray, count: int) -> list[tuple[np.ndarray, np.ndarray]]:
    return list(zip(np.array_split(source, count), np.array_split(target, count), strict=True))


def with_headrace(directory: Path, nbytes: int, index: int) -> None:
    heard: list[tuple[float, float]] = []  # the time, and this process's processor time
    receive = Connection.receive

    def noting_updates(link: Connection, timeout_s: float | None) -> Any:
        if (received := receive(link, timeout_s)) and isinstance(received[0], Update):
            heard.append((time.monotonic(), time.process_time()))
        return received

    def step() -> tuple[int | None, float]:
        used_s, version = time.process_time(), trainer.step(1.0).version
        with open(directory / f"cpu-{index}", "a") as log:
            print(heard[-1][1] - used_s, file=log)
        return version, heard[-1][0]

    Connection.receive = noting_updates
    player = lockstep.Player(directory, nbytes, 2, index)
    trainer = headrace.Trainer(player.model, player.optimizer)
    for batch in trainer.batches(lockstep.BATCH):
        if not player.play(len(batch), step):
            break


def trainers_cpu_s(directory: Path, rounds: int) -> float:
    """Of both, in the timed part of a usual round among the last."""
    return sum(float(np.median(np.loadtxt(directory / f"cpu-{index}")[-rounds:])) for index in range(2))


if __name__ == "__main__":
    with_headrace(Path(sys.argv[1]), *map(int, sys.argv[2:]))
