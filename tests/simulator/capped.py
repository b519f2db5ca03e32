"""A model of a large run's pace: the real machines, over links of a given speed. It measures nothing.

`python -m tests.simulator.capped --nodes 8 512` prints a line for each case. The simulator's tiny vector is
charged as if it had the model's size. Each node's link carries its slices in turn, each way, and small
messages pass them. Processors cost nothing, the leader's too: `python -m benchmarks control` measures that.

A large model has thousands of slices, which would take hours here. So each owner has at most `TURNS`. That
hides less of the exchange behind the compute, at every size, and leaves few roots, whose links are therefore
charged only what they would carry if all were roots.
"""

import argparse
import itertools
import json
from collections import defaultdict
from contextlib import ExitStack
from unittest.mock import patch

from headrace.core import layout
from headrace.core.layout import ModelSpec
from headrace.core.messages import Cargo, Slice
from headrace.protocol.round import deadline
from headrace.protocol.round.attempt import ROW_SUM
from headrace.protocol.run import membership
from tests.simulator import grey, network
from tests.simulator.grid import grid, rows
from tests.simulator.site import Site

TURNS, BATCH = 4, 4
SLOW, LOSS, PAUSE_S, LEAST_TIMEOUT_S = 0.1, 0.05, 2.0, 0.02
WEATHERS = {
    "calm": lambda nodes: 0,
    "one": lambda nodes: 1,
    "percent": lambda nodes: max(1, round(nodes / 100)),
}


class Links:
    def __init__(self, site: Site, scale: float, bytes_per_s: float, root_share: float) -> None:
        self.speeds = defaultdict(lambda: bytes_per_s)  # by machine
        self._world, self._scale, self._root_share = site.world, scale, root_share
        self._row_of = {machine: n for n, row in enumerate(rows(site)) for machine in row}
        self._free_at: dict[tuple[str, str], float] = defaultdict(float)

    def carry_s(self, source: str, target: str, nbytes: int, message: Cargo) -> float:
        if source == target or not {source, target} <= self._row_of.keys():  # the keepers' files are free
            return 0.0
        now, root = self._world.now, None
        if isinstance(message, Slice) and self._row_of[source] != self._row_of[target]:
            root = target if message.stage == ROW_SUM else source
        ends = (source, "out"), (target, "in")
        for end in ends:
            charged = nbytes * self._scale * (self._root_share if end[0] == root else 1)
            self._free_at[end] = max(now, self._free_at[end]) + charged / self.speeds[end[0]]
        return max(now, *(self._free_at[end] for end in ends)) - now


def strike(site: Site, links: Links, each: int) -> None:
    """So many nodes are slow, as many lossy, and as many paused at any time."""
    random, machines = site.world.random, [machine for row in rows(site) for machine in row]
    random.shuffle(machines)
    for _ in range(each):
        links.speeds[machines.pop()] *= SLOW
        grey.lossy_link(site, machines.pop(), LOSS)

    def pause() -> None:
        site.world.after(PAUSE_S, grey.stop(site, random.choice(machines)))
        site.world.after(PAUSE_S, pause)

    for _ in range(each):
        site.world.after(random.uniform(0, PAUSE_S), pause)


def model(nodes: int, parameters: float, weather: str, compute_s: float, gbit_s: float, rounds: int) -> dict:
    """`share` is of a plain loop's pace, after the first third, in which slow nodes are being found."""
    spec, cut, counts = ModelSpec(int(parameters), "float32", 1), layout.cut_into_slices, [1, 1]
    least, most, large_grid = layout.MIN_SLICE_BYTES, layout.MAX_SLICE_BYTES, membership.LARGE_GRID

    def coarsely(tiny: ModelSpec, width: int, groups: int, *_: int) -> list[int]:
        real = len(cut(spec, width, groups, least, most)) - 1
        counts[:] = min(real, TURNS * width), min(real, width * groups)
        return [tiny.elements * piece // counts[0] for piece in range(counts[0] + 1)]

    with ExitStack() as stack:
        stack.enter_context(patch.object(layout, "cut_into_slices", coarsely))
        settings = {"layers": TURNS, "same_start": True, "dtype": "float32"}
        site = stack.enter_context(grid(nodes, compute_s=compute_s, versions=2, batch=BATCH, **settings))
        scale, world, decided = spec.nbytes / site.truth.spec.nbytes, site.world, site.truth.decided
        links = Links(site, scale, gbit_s * 1e9 / 8, min(1.0, counts[0] / counts[1]))
        for owner, name, value in (
            (site.network, "carry_s", links.carry_s),
            (network, "RETRANSMIT_S", LEAST_TIMEOUT_S),
            (membership, "LARGE_GRID", large_grid),
            (membership, "BUSY_BYTES_PER_S", membership.BUSY_BYTES_PER_S / scale),
            (deadline, "GUESSED_BYTES_PER_S", deadline.GUESSED_BYTES_PER_S / scale),
        ):
            stack.enter_context(patch.object(owner, name, value))
        strike(site, links, WEATHERS[weather](nodes))
        versions, give_up_at = [], world.now + 10 * rounds * compute_s
        while len(versions) <= rounds and world.now < give_up_at:
            known = len(decided)
            world.run(compute_s / 8, lambda known=known: len(decided) > known)
            if len(decided) > known:
                versions.append((world.now, decided[max(decided)].decision.samples / BATCH / nodes))
        times, taken = zip(*versions[len(versions) // 3 :], strict=True) if versions else ((), ())
        return {
            "share": round(sum(taken[1:]) * compute_s / (world.now - times[0]), 3) if taken[1:] else 0.0,
            "gaps_ms": [round(1000 * (b[0] - a[0])) for a, b in itertools.pairwise(versions)],
            "taking_part": round(sum(taken) / max(1, len(taken)), 3),
        }


def main() -> None:
    parser = argparse.ArgumentParser("python -m tests.simulator.capped", description=__doc__)
    parser.add_argument("--nodes", type=int, nargs="+", default=[8, 64])
    parser.add_argument("--parameters", type=float, nargs="+", default=[1e6, 1e8, 1.3e9])
    parser.add_argument("--weather", nargs="+", choices=WEATHERS, default=list(WEATHERS))
    parser.add_argument("--compute-s", type=float, default=1.0)
    parser.add_argument("--gbit-s", type=float, default=200.0, help="each node's link, each way")
    parser.add_argument("--rounds", type=int, default=12)
    options = parser.parse_args()
    for case in itertools.product(options.nodes, options.parameters, options.weather):
        figures = model(*case, options.compute_s, options.gbit_s, options.rounds)
        print(
            json.dumps(dict(zip(("nodes", "parameters", "weather"), case, strict=True)) | figures), flush=True
        )


if __name__ == "__main__":
    main()
