"""Random traffic with no faults, judged against what the keep rate promises.

    python -m tests.simulator.traffic --seeds 0:100 --jobs 4

A seed draws the load, the sizes, shapes and kinds, hot ranks, bursts, and members that come and go.
"""

import argparse
import mmap
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from itertools import count
from random import Random
from unittest.mock import patch

import numpy as np
from msgspec import structs

from headrace.core.samples import PutId
from headrace.core.settings.config import MB, DropSettings, SimulationSettings
from headrace.core.stored.records import Phase
from headrace.stager.samples.sampling import rounded
from tests.simulator import simulation
from tests.simulator import site as sites
from tests.simulator.checks import Checks
from tests.simulator.scenario import Scenario, draw
from tests.simulator.simulation import RankLoop
from tests.simulator.story import _undisturbed
from tests.simulator.world import World

BATCH, COMPUTE_S, FRESH = 16, 0.2, 8
SMALL_BYTES, LARGE_BYTES, LARGE_ODDS = 8, 40_000, 0.01
SETTLED_S, LONGEST_DRAIN_S, STRETCHES = 60.0, 300.0, 4
LIGHT, HEAVY = 0.8, 1.3  # loads


@dataclass(frozen=True)
class Traffic:
    load: float
    trainers: int = 2
    feeders: int = 2
    ranks: int = 4  # at one time
    step_s: float = 0.5
    shapes: int = 1  # of the usual kind, among which ranks are dealt
    large_every: int = 0  # steps, for a second kind whose few samples have nearly all the bytes
    hot: int = 1  # times the others' samples, for the first rank
    burst: int = 1  # steps that come at once
    member_steps: int = 0  # after which another member takes a rank's place
    seconds: float = 180.0

    @property
    def pace(self) -> float:
        """Fresh samples a second, in full batches."""
        return self.trainers * FRESH / (COMPUTE_S + 0.01)


def traffic_of(seed: int) -> Traffic:
    pick = Random(f"traffic {seed}").choice
    shapes = pick((1, 1, 1, 4, 32))
    return Traffic(
        load=pick((0.3, 0.5, 0.75, 1.5, 3, 10, 30, 100)),
        trainers=pick((1, 2, 4)),
        feeders=pick((1, 2, 3)),
        ranks=max(shapes, pick((3, 6, 12))),
        step_s=pick((0.25, 0.5, 1.0, 3.0)),
        shapes=shapes,
        large_every=pick((0, 0, 1, 8)),
        hot=pick((1, 1, 8)),
        burst=pick((1, 1, 1, 5)),
        member_steps=pick((0, 0, 0, 1, 3, 10)),
    )


class TrafficLoop(RankLoop):
    """One rank, or one member."""

    def __init__(self, traffic, members, process, scenario, truth, place, feeder) -> None:
        self._traffic, self._place = traffic, place
        number = place + traffic.ranks * next(members[place])
        # Thousands of rings stay with their receipts, so each must take only the pages that it uses.
        with patch.object(simulation, "bytearray", partial(mmap.mmap, -1), create=True):
            super().__init__(process, scenario, truth, number, feeder)
        self.step = 0

    def _advance(self) -> None:
        traffic, random = self._traffic, self._process.random
        if self.finishing:
            return super()._advance()
        heat = (traffic.hot if self._place == 0 else 1) / (traffic.hot + traffic.ranks - 1)
        samples = traffic.load * traffic.pace * traffic.step_s * heat
        small = samples * (1 - LARGE_ODDS * bool(traffic.large_every))
        self._put_rows("small", rounded(random, small), SMALL_BYTES + self._place % traffic.shapes)
        if traffic.large_every and (self.step + self._rank.rank // traffic.ranks) % traffic.large_every == 0:
            large = rounded(random, samples * LARGE_ODDS * traffic.large_every)
            self._put_rows("large", large, LARGE_BYTES // max(1, round(traffic.load / 3)))
        self.step += 1
        gap_s = 0.01 if self.step % traffic.burst else traffic.burst * traffic.step_s
        if self.step == traffic.member_steps:
            gap_s = max(0.0, traffic.step_s * (1 + (self.step - 1) % traffic.burst - 0.5) - 0.2)
            return self._process.after(gap_s, self._make_way)
        self._process.after(gap_s * random.uniform(0.9, 1.1), self._advance)

    def _make_way(self) -> None:
        self._rank.close("finished")
        self._ring_bell()
        self._process.exit()

    def _put_rows(self, kind: str, samples: int, nbytes: int) -> None:
        rows = np.zeros((samples, nbytes), np.uint8)
        receipt = self._rank.put(self.step, kind, {"x": rows})
        put = PutId(receipt.rank, receipt.incarnation, self.step, kind, samples)
        self._note(put, receipt, [(_Zeros(), range(0, nbytes * samples + 1, nbytes))])


class _Zeros:
    def __getitem__(self, where: slice) -> bytes:
        return bytes(where.stop - where.start)


def scenario_of(traffic: Traffic) -> Scenario:
    usual = draw(0)
    config = structs.replace(
        usual.config,
        run=structs.replace(usual.config.run, keepers=usual.config.run.keepers[:1], lost_after_s=5.0),
        simulation=SimulationSettings(0),
        drops=DropSettings(),
        staging=structs.replace(usual.config.staging, unseen_mb=4096.0, reservoir_mb=4.0, group_size=2),
        training=structs.replace(usual.config.training, replay_share=0.5, checkpoint_every_s=20.0),
    )
    return replace(
        usual,
        config=config,
        calm=False,
        homes=tuple(range(traffic.trainers)),
        stagers=traffic.trainers,
        feeders=traffic.feeders,
        ranks=traffic.ranks,
        batch=BATCH,
        compute_s=COMPUTE_S,
        step_s=traffic.step_s,
        ring_bytes=16 * MB,
        ring_slots=512,
        latency_s=2e-4,
        block_samples=4,
        layers=0,
        slices=1,
        rewrite_share=0.0,
        ending="stop",
    )


def play(traffic: Traffic, seed: int = 0, watch=lambda site: None) -> dict[str, float]:
    world, scenario = World(seed, False), scenario_of(traffic)
    with patch.object(sites, "RankLoop", partial(TrafficLoop, traffic, defaultdict(count))):
        site = sites.Site(world, scenario, False)
        for post in site.of("rank"):
            post.holds = 1
        with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
            world.run(3)
            for post in site.of("rank"):
                post.holds = 0
                site.restart(post)
            began = world.now
            while world.now < began + traffic.seconds:
                world.run(1)
                watch(site)
            for post in site.of("rank"):
                post.holds = 1
                post.program.finishing = True
            ended, site.stopping = world.now, True
            while site.truth.pointer.phase is not Phase.CLOSED and world.now < ended + LONGEST_DRAIN_S:
                world.run(0.5)
            return figures(traffic, site, began, ended) | {"drain_s": world.now - ended}


def figures(traffic: Traffic, site: sites.Site, began: float, ended: float) -> dict[str, float]:
    """A bias is the distance between two mixes, less what chance would give as many samples."""
    puts = {put_id: put for put_id, put in site.truth.puts.items() if put.at < ended}
    since, used, stand_for, in_overload = began + SETTLED_S, Counter(), 0.0, 0
    for at, _, parts in site.truth.applied:
        for part in (part for part in parts if part.fresh and part.span.put in puts):
            used[part.span.put] += len(part.span)
            stand_for += len(part.span) / part.chance
            in_overload += len(part.span) * (since <= at < ended)
    offered = sum(put_id.count for put_id in puts)
    dropped = Checks(site).ledger.totals()["dropped"]
    found = {
        "load": offered / (ended - began) / traffic.pace,
        "dropped": (sum(dropped.values()) - dropped.get("run_ended", 0)) / offered,
        "filled": in_overload / (ended - since) / traffic.pace,
        "sum": stand_for / offered,
    }
    keys = {
        "rank": lambda put_id: put_id.rank % traffic.ranks,
        "step": lambda put_id: put_id.step % (traffic.member_steps or traffic.burst),
        "time": lambda put_id: (puts[put_id].at - since) * STRETCHES // (ended - since),
        "kind": lambda put_id: put_id.kind,
    }
    for name, key in keys.items():
        got, among = Counter(), Counter()
        for put_id in (put_id for put_id, put in puts.items() if put.at >= since):
            got[key(put_id)] += used[put_id]
            among[key(put_id)] += put_id.count
        shares = np.array([(got[k] / max(1, got.total()), among[k] / among.total()) for k in among]).T
        by_chance = np.sqrt(shares[1] * (1 - shares[1]) / max(1, got.total()) / 2 / np.pi).sum()
        found[f"by_{name}"] = max(0.0, np.abs(shares[0] - shares[1]).sum() / 2 - by_chance)
    return found


def misses(found: dict[str, float]) -> list[str]:
    limits = {"dropped": found["load"] > LIGHT or not found["dropped"]}
    limits["filled"] = found["load"] < HEAVY or found["filled"] >= 0.9
    limits["sum"] = abs(found["sum"] - 1) <= 0.1
    limits["drain_s"] = found["drain_s"] <= 60
    limits |= {name: bias <= 0.05 for name, bias in found.items() if name.startswith("by_")}
    return [name for name, is_met in limits.items() if not is_met]


def _line(seed: int) -> str:
    found = play(traffic := traffic_of(seed), seed)
    shown = " ".join(f"{name} {value:.3g}" for name, value in found.items())
    return f"{seed} {list(vars(traffic).values())} {shown} misses {misses(found)}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m tests.simulator.traffic", description=__doc__)
    parser.add_argument("--seeds", default="0:20", metavar="FIRST:END")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(_line, range(*map(int, options.seeds.split(":")))):
            print(line, flush=True)
