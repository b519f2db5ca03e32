"""A model of a large run's pace: the real machines, over links of a given speed. It measures nothing.

`python -m tests.simulator.capped --nodes 8 512` prints a line for each case, and `--case NAME` for a frozen
one. Each has the figures of benchmarks/scaling/yardstick.py. The simulator's tiny vector is
charged to the links (shared_links.py) as if it had the model's size. Processors cost nothing, the leader's
too: `python -m benchmarks control` measures that.

A large model has thousands of slices, which would take hours here. So each owner has at most `TURNS`. That
hides less of the exchange behind the compute, at every size, and leaves few roots, whose links are therefore
charged only what they would carry if all were roots.
"""

import argparse
import dataclasses
import gc
import itertools
import json
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass
from functools import lru_cache
from unittest.mock import patch

from benchmarks.harness.workload import WORKLOADS
from benchmarks.scaling.yardstick import SMALL_GRID, Exchange, yardstick
from headrace.core import layout
from headrace.core.layout import Layout, ModelSpec, Routes
from headrace.protocol.round import deadline
from headrace.protocol.run import membership
from headrace.stager import view
from tests.simulator import grey, network
from tests.simulator.grid import grid, rows
from tests.simulator.shared_links import Links, SharingEnd
from tests.simulator.site import Site
from tests.simulator.theft import Theft

TURNS, BATCH = 4, 4
SLOW, LOSS, PAUSE_S, LEAST_TIMEOUT_S = 0.1, 0.05, 2.0, 0.02
WEATHERS = {
    "calm": lambda nodes: 0,
    "one": lambda nodes: 1,
    "percent": lambda nodes: max(1, round(nodes / 100)),
    "stolen": lambda nodes: 0,  # every host takes its machine's cores away: see theft.py
}


@dataclass(frozen=True)
class Case:
    nodes: int
    parameters: float
    weather: str = "calm"
    compute_s: float = 1.0
    gbit_s: float = 200.0  # each node's link, each way
    pause_every_s: float = PAUSE_S
    seed: int = 0
    rounds: int = 12


NAMED = {
    name: Case(**fields) for name, fields in tomllib.loads((WORKLOADS / "capped.toml").read_text()).items()
}


@contextmanager
def capped(case: Case) -> Iterator[tuple[Site, Links]]:
    """A run that has just begun, still in calm."""
    spec, cut, counts = ModelSpec(int(case.parameters), "float32", 1), layout.cut_into_slices, [1, 1]
    least, most, large_grid = layout.MIN_SLICE_BYTES, layout.MAX_SLICE_BYTES, membership.LARGE_GRID

    @lru_cache
    def coarsely(tiny: ModelSpec, width: int, groups: int, *_: int) -> list[int]:
        real = len(cut(spec, width, groups, least, most)) - 1
        counts[:] = min(real, TURNS * width), min(real, width * groups)
        return [tiny.elements * piece // counts[0] for piece in range(counts[0] + 1)]

    known: dict[object, Routes] = {}

    def shared_routes(of: Layout, *left_out: list[int]) -> Routes:
        """Or each stager would work out the same ones, which costs the square of their number."""
        if (key := (of.epoch, *map(tuple, left_out))) not in known:
            known[key] = Routes(of, *left_out)
        return known[key]

    with ExitStack() as stack:

        def replace(*changes: tuple[object, str, object]) -> None:
            for change in changes:
                stack.enter_context(patch.object(*change))

        replace(
            (layout, "cut_into_slices", coarsely),
            (view, "Routes", shared_routes),
            (network, "End", SharingEnd),
        )
        settings = {"layers": TURNS, "same_start": True, "dtype": "float32", "versions": 2, "batch": BATCH}
        site = stack.enter_context(grid(case.nodes, case.seed, compute_s=case.compute_s, **settings))
        scale = spec.nbytes / site.truth.spec.nbytes
        links = Links(site.world, rows(site), case.gbit_s * 1e9 / 8, scale, max(1.0, counts[1] / counts[0]))
        replace(
            (SharingEnd, "links", links),
            (network, "RETRANSMIT_S", LEAST_TIMEOUT_S),
            (membership, "LARGE_GRID", large_grid),
            (membership, "BUSY_BYTES_PER_S", membership.BUSY_BYTES_PER_S / scale),
            (deadline, "GUESSED_BYTES_PER_S", deadline.GUESSED_BYTES_PER_S / scale),
        )
        yield site, links


def bring_weather(site: Site, links: Links, case: Case) -> None:
    """So many nodes are slow, as many lossy, and as many pause in every `pause_every_s`."""
    random, machines = site.world.random, [machine for row in rows(site) for machine in row]
    for machine in machines if case.weather == "stolen" else ():
        Theft(site, links, machine, case.seed)
    random.shuffle(machines)

    def pause() -> None:
        site.world.after(PAUSE_S, grey.stop(site, random.choice(machines)))
        site.world.after(case.pause_every_s, pause)

    for _ in range(WEATHERS[case.weather](case.nodes)):
        links.slow_down(machines.pop(), SLOW)
        grey.lossy_link(site, machines.pop(), LOSS)
        site.world.after(random.uniform(0, case.pause_every_s), pause)


def pace(site: Site, case: Case, rounds: int) -> dict:
    """`share` is of a plain loop's pace, after the first third, in which slow nodes are being found."""
    world, decided = site.world, site.truth.decided
    versions, give_up_at = [(world.now, 0.0)], world.now + 10 * rounds * case.compute_s
    while len(versions) <= rounds and world.now < give_up_at:
        known = len(decided)
        world.run(case.compute_s / 64, lambda known=known: len(decided) > known)
        if len(decided) > known:
            versions.append((world.now, decided[max(decided)].decision.samples / BATCH / case.nodes))
    (since, *_), (_, *taken) = zip(*versions[len(versions) // 3 :], strict=True)
    return {
        "share": round(sum(taken) * case.compute_s / (world.now - since), 3),
        "gaps_ms": [round(1000 * (b[0] - a[0])) for a, b in itertools.pairwise(versions)],
        "taking_part": round(sum(taken) / max(1, len(taken)), 3),
    }


@lru_cache
def play(case: Case) -> dict:
    with capped(case) as (site, links):
        bring_weather(site, links, case)
        return pace(site, case, case.rounds)


def figures(case: Case) -> dict:
    """The ideal has the links as they were before the weather. Layers are written all through the compute."""
    small = play(
        Case(
            SMALL_GRID, case.parameters, "calm", case.compute_s, case.gbit_s, PAUSE_S, case.seed, case.rounds
        )
    )
    exchange = Exchange(case.parameters, case.compute_s, TURNS, backward_share=1.0)
    links = [case.gbit_s * 1e9 / 8] * case.nodes
    return asdict(case) | play(case) | yardstick(exchange, play(case)["share"], links, [small["share"]])


def main(argv: list[str] | None = None) -> None:
    parser = argparse.ArgumentParser("python -m tests.simulator.capped", description=__doc__)
    parser.add_argument("--case", nargs="+", choices=NAMED, help="these, and no other option but --seed")
    parser.add_argument("--nodes", type=int, nargs="+", default=[8, 64])
    parser.add_argument("--parameters", type=float, nargs="+", default=[1e6, 1e8, 1.3e9])
    parser.add_argument("--weather", nargs="+", choices=WEATHERS, default=["calm", "one", "percent"])
    parser.add_argument("--compute-s", type=float, nargs="+", default=[Case.compute_s])
    parser.add_argument(
        "--gbit-s", type=float, nargs="+", default=[Case.gbit_s], help="each node's, each way"
    )
    parser.add_argument("--pause-every-s", type=float, nargs="+", default=[PAUSE_S])
    parser.add_argument("--seed", type=int, nargs="+", default=[0])
    parser.add_argument("--rounds", type=int, nargs="+", default=[Case.rounds])
    options = vars(parser.parse_args(argv))
    if names := options.pop("case"):
        if any(key != "seed" and value != parser.get_default(key) for key, value in options.items()):
            parser.error("a named case is frozen: give it no option but --seed")
        cases = [
            (name, dataclasses.replace(NAMED[name], seed=seed)) for name in names for seed in options["seed"]
        ]
    else:
        cases = [(None, Case(*fields)) for fields in itertools.product(*options.values())]
    gc.set_threshold(1_000_000)  # a large grid has millions of objects
    for name, case in cases:
        print(json.dumps({"case": name} | figures(case)), flush=True)


if __name__ == "__main__":
    main()
