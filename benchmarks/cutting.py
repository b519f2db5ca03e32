"""Cutting: a put of whole arrays against a plain copy of them, and how fast a feeder cuts them into blocks.

One process plays both parts, over a resident ring, with no network. Times are CPU times, and medians.
"""

import argparse
import statistics
import time
from collections.abc import Callable
from random import Random
from typing import Any

import numpy as np

from headrace.core.settings.config import MB, Config, SimulationSettings
from headrace.core.stored.event_buffer import EventBuffer
from headrace.feeder.backlog import Backlog
from headrace.feeder.source import RingSource
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring.declaration import declare
from headrace.ring.handover import create_ring_file
from headrace.ring.layout import Geometry
from headrace.ring.reader import RingReader

CUBES = {"tile": (32, 32, 32), "halo": 2, "periodic": True}
CASES: dict[str, tuple[Callable[[], Any], dict[str, Any]]] = {  # each of 256 MB
    "32^3": (lambda: np.ones((256, 512, 512), "f4"), {"tile": (32, 32, 32)}),
    "32^3, halo 2": (lambda: np.ones((256, 512, 512), "f4"), CUBES),
    "32^3, halo 2, Fortran": (lambda: np.ones((256, 512, 512), "f4", order="F"), CUBES),
    "32^3, halo 2, strided": (lambda: np.ones((260, 516, 516), "f4")[2:-2, 2:-2, 2:-2], CUBES),
    "16^3 x 4, halo 2": (lambda: np.ones((256, 256, 256, 4), "f4"), CUBES | {"tile": (16, 16, 16)}),
    "128^2, halo 2": (lambda: np.ones((8192, 8192), "f4"), {"tile": (128, 128), "halo": 2, "edge": "repeat"}),
    "16^2, halo 2": (lambda: np.ones((8192, 8192), "f4"), {"tile": (16, 16), "halo": 2, "edge": "repeat"}),
    "bunches of 1024 x 8": (lambda: np.ones((8 << 20, 8), "f4"), {"bunch": 1024}),
    "bunches of 1024 x 8, Fortran": (lambda: np.ones((8 << 20, 8), "f4", order="F"), {"bunch": 1024}),
}


def cpu_s(action: Callable[..., Any], *arguments: Any) -> tuple[float, Any]:
    began = time.thread_time()
    result = action(*arguments)
    return time.thread_time() - began, result


def measure(array: Any, how: dict[str, Any], memory: Any, steps: int) -> dict[str, float]:
    geometry, config = Geometry(), Config(simulation=SimulationSettings(deadline_ms=450))
    memory[: geometry.data_at] = bytes(geometry.data_at)
    rank = Rank(config, 0, memory, geometry, Stopwatch(time.thread_time), Random(0))
    rank.writer.data[:] = 1
    rank.declare("k", declare(**how))
    event_buffer, backlog = EventBuffer(1), Backlog()
    source = RingSource(RingReader(memory), event_buffer, backlog, config)
    resident, ratios, rates, blocks_s = np.ones_like(array), [], [], []
    for step in range(steps):
        copy_s, _ = cpu_s(np.copyto, resident, array)
        put_s, receipt = cpu_s(rank.put, step, "k", {"x": array})
        if receipt.dropped:
            raise RuntimeError(f"A put was not kept: {receipt}")
        ratios.append(put_s / copy_s)
        source.read()
        cut_bytes, first = 0, len(blocks_s)
        while backlog.load:
            block_s, outgoing = cpu_s(backlog.cut, 0.5, 4)
            outgoing.put.answered(outgoing, 2, taken=True)
            blocks_s.append(block_s)
            cut_bytes += outgoing.nbytes
        rates.append(cut_bytes / sum(blocks_s[first:]) / 1e9)
    return {
        "copy_ratio": round(statistics.median(ratios), 2),
        "cut_gb_s": round(statistics.median(rates), 2),
        "longest_block_ms": round(1e3 * max(blocks_s), 1),
    }


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks cutting", description=__doc__)
    parser.add_argument("--steps", type=int, default=5)
    options = parser.parse_args(argv)
    _, memory = create_ring_file(Geometry().data_at, Geometry().data_at + 260 * MB)
    results = {}
    for name, (make, how) in CASES.items():
        results[name] = measure(make(), how, memory, options.steps)
        print(f"{name}: {results[name]}", flush=True)
    return {
        "copy_ratio": max(result["copy_ratio"] for result in results.values()),
        "cut_gb_s": min(result["cut_gb_s"] for result in results.values()),
    }
