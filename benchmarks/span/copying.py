"""A put and the joining of tiles, against the same without a domain. One process; CPU times, and medians."""

import statistics
import time
from collections.abc import Callable
from random import Random
from types import SimpleNamespace
from typing import Any, cast

import numpy as np

from benchmarks.span.field import KIND, BareNode, as_put, boxes, check, nbytes_of
from headrace.core.columns import checksum
from headrace.core.host import Host
from headrace.core.stored.records import Reason

PUTS = {"64 KB": (16, 32, 32), "1 MB": (64, 64, 64), "5.6 MB": (70, 140, 144), "64 MB": (256, 256, 256)}
JOINS = {  # the domain, its splits and a tile. No seam lies on the tiles' lattice.
    "32^3": ((400, 400, 400), (2, 2, 2), (32, 32, 32)),
    "16^2": ((4104, 4104), (2, 2), (16, 16)),
    "128^2": ((8200, 8200), (2, 2), (128, 128)),
}
PARTICLES = 8_000_000
PARTICLE_TILES = {  # and whether they span eight boxes, and are sorted
    "16^3, sorted": ((16, 16, 16), False, True),
    "4^3": ((4, 4, 4), False, False),
    "32^3": ((32, 32, 32), False, False),
    "16^3 in 8 boxes": ((16, 16, 16), True, False),
    "whole in 8 boxes": ((128, 128, 128), True, False),
}


def _node() -> tuple[BareNode, Callable[[], None]]:
    """With what reads its rings, and does all that is then due."""
    due: list[Callable[[], None]] = []
    host = SimpleNamespace(now=lambda: 0.0, random=Random(0), after=lambda _, action: due.append(action))
    node = BareNode(cast(Host, host))

    def work() -> None:
        node.read()
        while due:
            due.pop(0)()

    return node, work


def put_ratio(sizes: tuple[int, ...], steps: int) -> float:
    """One box of eight, in tiles of 16 cells a side."""
    plain = {"tile": (16, 16, 16)}
    given, times_s = as_put(0, [range(size) for size in sizes]), []
    nodes = [_node()[0] for _ in range(2)]
    ranks = [
        node.rank(0, 3 * nbytes_of(sizes), time.monotonic, declared)
        for node, declared in zip(
            nodes, (plain | {"domain": tuple(2 * n for n in sizes)}, plain), strict=True
        )
    ]
    for step in range(steps):
        for node, rank in zip(nodes, ranks, strict=True):
            began = time.thread_time()
            receipt = rank.put(step, KIND, given)
            times_s.append(time.thread_time() - began)
            if receipt.dropped:
                raise RuntimeError(f"A put was not kept: {receipt}")
            node.read()
            node.spanning.close()
            node.backlog.drop(Reason.RUN_ENDED)
            node.settle()
    return statistics.median(times_s[::2]) / statistics.median(times_s[1::2])


def join_rate(
    case: tuple[tuple[int, ...], ...], spans: bool, is_checked: bool = False
) -> tuple[float, list[int]]:
    """Bytes a second from reading the rings to the last block, and the blocks' checksums. It is one node."""
    (domain, splits, tile), checks = case, []
    declared: dict[str, Any] = {"tile": tile, "halo": 2, "periodic": True}
    declared |= {"domain": domain} if spans else {"whole": True}
    node, work = _node()
    for number, box in enumerate(boxes(domain, splits)):
        rank = node.rank(number, nbytes_of([len(cells) for cells in box]) + 4096, lambda: 0.0, declared)
        rank.put(0, KIND, as_put(0, box))
    nbytes, spent_s, began = 0, 0.0, time.thread_time()
    work()
    for outgoing in node.blocks():
        nbytes, spent_s = nbytes + outgoing.nbytes, spent_s + time.thread_time() - began
        checks.append(checksum(*outgoing.parts))
        if is_checked:
            check(outgoing, declared)
        began = time.thread_time()
    if nbytes < nbytes_of(domain):
        raise RuntimeError("Some tiles were not sent.")
    return nbytes / spent_s, checks


def particle_rate(
    tile: tuple[int, ...], spans: bool, is_sorted: bool = False, count: int = PARTICLES
) -> float:
    """Particles a second, likewise. They have 40 bytes each, and crowd towards one corner.

    They lie in no order, or were sorted by blocks of 8 cells a side, as a code sorts them for its own sake.
    """
    domain, random = (128, 128, 128), np.random.default_rng(0)
    declared = {"tile": tile, "particles": {"e": "cell"}} | ({"domain": domain} if spans else {})
    (node, work), own_boxes = _node(), boxes(domain, (2, 2, 2) if spans else (1, 1, 1))
    for number, box in enumerate(own_boxes):
        rows, put = count // len(own_boxes), as_put(0, box)
        cell = (put["origin"] + random.random((rows, 3)) ** 2 * put["u"].shape).astype("i4")
        cell = cell[np.argsort(cell // 8 @ (256, 16, 1))] if is_sorted else cell
        e = {"cell": cell, "v": cell * 0.5, "w": np.ones(rows, "f4")}
        node.rank(number, 45 * rows + put["u"].nbytes, lambda: 0.0, declared).put(0, KIND, put | {"e": e})
    sent, spent_s, began = 0, 0.0, time.thread_time()
    work()
    for outgoing in node.blocks():
        spent_s += time.thread_time() - began
        lengths, *_, corners, cells, v, _ = outgoing.parts
        cell = cells.view("i4").reshape(-1, 3)
        within = cell - corners.view("i8").reshape(-1, 3).repeat(lengths.view("u4"), 0)
        if not (((within >= 0) & (within < tile)).all() and np.array_equal(v.view("f8"), cell.ravel() * 0.5)):
            raise RuntimeError("A particle is wrong.")
        sent, began = sent + len(cell), time.thread_time()
    if sent != count:
        raise RuntimeError(f"{sent} particles of {count} were sent.")
    return count / spent_s


def measure(steps: int) -> dict[str, Any]:
    puts = {name: round(put_ratio(sizes, 8 * steps), 2) for name, sizes in PUTS.items()}
    joins = {}
    for name, case in JOINS.items():
        _, right = join_rate(
            case, spans=True, is_checked=True
        )  # which empties the caches, so it is not timed
        pairs = []
        for _ in range(steps):
            rate, checks = join_rate(case, spans=True)
            if checks != right:
                raise RuntimeError("A block is wrong.")
            pairs.append((rate, join_rate(case, spans=False)[0]))
        joined, plain = (statistics.median(rates) for rates in zip(*pairs, strict=True))
        print(f"{name}: joined {joined / 1e9:.2f} GB/s, cut {plain / 1e9:.2f}", flush=True)
        joins[name] = round(joined / plain, 2)
    particles = {
        name: round(statistics.median(particle_rate(*case) for _ in range(3)) / 1e6, 1)
        for name, case in PARTICLE_TILES.items()
    }
    figures = {
        "put_ratio": max(puts.values()),
        "puts": puts,
        "join_ratio": min(joins.values()),
        "joins": joins,
    }
    return figures | {"million_particles_per_s": min(particles.values()), "particles": particles}
