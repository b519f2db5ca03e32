"""The workloads of `python -m benchmarks uneven` in the simulator, to race policies with no quiet machine.

    python -m tests.simulator.workloads calm single --seeds 3

Bytes are scaled down, and times are not. Moving and copying samples takes no time, and an update a set one.
"""

import argparse
import sys
from collections import Counter, defaultdict
from contextlib import ExitStack
from dataclasses import dataclass, replace
from unittest.mock import patch

import numpy as np
from msgspec import structs

from benchmarks.harness.workload import Workload, changed, parse_options
from benchmarks.uneven.cases import workload_of
from headrace.core.messages import Part
from headrace.core.settings.config import MB, SimulationSettings, StagingSettings, TrainingSettings
from headrace.feeder import backlog, held_put, sender
from headrace.stager.samples import blocks
from tests.simulator import site as sites
from tests.simulator.scenario import Scenario, draw
from tests.simulator.simulation import ROW_WORDS, RankLoop
from tests.simulator.story import _undisturbed
from tests.simulator.training import TrainingLoop
from tests.simulator.world import World

SHRUNK = 256  # times
UPDATE_S = 0.02
GENEROUS, DRAIN_STEPS = 16, 5  # as in the benchmark


@dataclass
class Turn:
    trainer: int
    began: float
    work_s: float
    parts: list[Part]
    ended: float = float("inf")
    version: int | None = None


def nbytes_of(parts: list[Part]) -> int:
    return sum(stop - start for part in parts for start, stop in part.extents)


def loops(workload: Workload, turns: list[Turn]) -> tuple[type, type]:
    training, numbers = workload.training, iter(range(10**6))

    class Rank(RankLoop):
        steps = 0

        def _advance(self) -> None:
            self._process.after(-self._process.now() % workload.simulation.step_s, self._put_with_the_others)

        def _put_with_the_others(self) -> None:
            self.finishing = self.steps == workload.steps
            if self.finishing:
                return super()._advance()
            counts = workload.counts(self.steps)[int(self._process.name.rpartition("-")[2])]
            for kind, count in zip(workload.kinds, counts, strict=True):
                sizes = self._numbers.choice(lengths[kind.name], count) * kind.row_bytes / SHRUNK
                rows = ((sizes - 4 * bool(kind.mean_rows)) / (4 * ROW_WORDS)).round().astype(int)
                self._put(kind.name, rows, ragged=True)
            self.step, self.steps = self.step + 1, self.steps + 1
            self._process.after(workload.simulation.step_s / 2, self._advance)

    class Trainer(TrainingLoop):
        def __init__(self, *arguments) -> None:
            super().__init__(*arguments)
            self.index, self.update_s = next(numbers), UPDATE_S

        def _next_batch(self) -> None:
            if training.by_bytes and not training.by_count:
                self.driver.want(GENEROUS * training.batch, workload.batch_bytes // SHRUNK)
            else:
                self.driver.want(training.batch)
            self._wait(self._try_to_begin, read_up=True)

        def _layer(self, parts: list[Part], work_s: float, number: int) -> None:
            samples = sum(len(part.span) for part in parts)
            work_s = workload.compute_s(self.index, self._submissions + 1, samples, nbytes_of(parts) * SHRUNK)
            self.turn = Turn(self.index, self._process.world.now, work_s, parts)
            turns.append(self.turn)
            super()._layer(parts, work_s, number)

        def _stepped(self, outcome) -> None:
            self.turn.ended = self._process.world.now
            self.turn.version = outcome.version if outcome.applied else None
            super()._stepped(outcome)

    lengths = {kind.name: kind.lengths() for kind in workload.kinds}
    return Rank, Trainer


def scenario_of(workload: Workload) -> Scenario:
    training, simulation, usual = workload.training, workload.simulation, draw(0)
    config = structs.replace(
        usual.config,
        run=structs.replace(usual.config.run, keepers=usual.config.run.keepers[:1], lost_after_s=5.0),
        simulation=SimulationSettings(simulation.ranks),
        staging=StagingSettings(**{key: mb / SHRUNK for key, mb in workload.settings["staging"].items()}),
        training=TrainingSettings(training.replay_share, training.checkpoint_every_s),
    )
    nodes = {"stagers": training.stagers, "feeders": simulation.feeders, "ranks": simulation.ranks}
    return replace(
        usual,
        **nodes,
        config=config,
        calm=False,
        homes=tuple(trainer % training.stagers for trainer in range(training.trainers)),
        step_s=simulation.step_s,
        ring_bytes=8 * MB,
        latency_s=2e-4,
        block_samples=4,
        fanout=16,
        layers=0,
        slices=1,
        rewrite_share=0.0,
        ending="finish",
    )


def scaled_down(scenario: Scenario, model_bytes: int) -> ExitStack:
    stack, overhead_bytes = scenario.scaled_down(model_bytes), blocks.BLOCK_OVERHEAD_BYTES // SHRUNK
    changes = [(held_put, "MAX_BLOCK_BYTES", MB // SHRUNK)]
    changes += [(backlog, "MAX_CREDIT_BYTES", MB), (sender, "TURN_BYTES", 64 * MB // SHRUNK)]
    for name, module in list(sys.modules.items()):
        if name.startswith("headrace.") and "BLOCK_OVERHEAD_BYTES" in vars(module):
            changes.append((module, "BLOCK_OVERHEAD_BYTES", overhead_bytes))
    for change in changes:
        stack.enter_context(patch.object(*change))
    return stack


def play(workload: Workload, seed: int) -> tuple[sites.Site, list[Turn]]:
    world, scenario, turns = World(seed, False), scenario_of(workload), []
    rank, trainer = loops(structs.replace(workload, seed=workload.seed + seed), turns)
    with patch.object(sites, "RankLoop", rank), patch.object(sites, "TrainingLoop", trainer):
        site = sites.Site(world, scenario, False)
        for post in site.of("rank"):
            post.holds = 1
        with scaled_down(scenario, site.truth.spec.nbytes), _undisturbed(world):
            world.run(2 * workload.simulation.step_s + 1e-3)
            for post in site.of("rank"):
                post.holds = 0
                site.restart(post)
            world.run(workload.seconds + (1 + DRAIN_STEPS) * workload.simulation.step_s)
    return site, turns


def variation(got: Counter, among: Counter) -> float:
    return sum(abs(got[key] / got.total() - among[key] / among.total()) for key in among) / 2


def figures(workload: Workload, site: sites.Site, turns: list[Turn]) -> dict[str, float]:
    """The time's shares are as in journal/uneven.md. Sizes are over the mean offered."""
    puts, step_s = site.truth.puts, workload.simulation.step_s
    opens_at = min(put.at for put in puts.values())
    inside = [turn for turn in turns if turn.ended <= min(each.began for each in turns) + workload.seconds]
    counted, last_at = [turn for turn in inside if turn.version], defaultdict(float)
    for turn in counted:
        last_at[turn.version] = max(last_at[turn.version], turn.began + turn.work_s)
    parts = [part for turn in counted for part in turn.parts]
    fresh_bytes = nbytes_of([part for part in parts if part.fresh])
    goodput = min(fresh_bytes, (1 - workload.training.replay_share) * nbytes_of(parts)) * SHRUNK
    nbytes, samples, steps, waits_s = Counter(), Counter(), defaultdict(Counter), []
    for put_id, put in puts.items():
        steps["offered"][round((put.at - opens_at) / step_s)] += put_id.count
    for turn in (turn for turn in turns if turn.version):
        for part in turn.parts:
            nbytes[part.fresh] += nbytes_of([part])
            samples[part.fresh] += len(part.span)
            if part.fresh:
                step = round((puts[part.span.put].at - opens_at) / step_s)
                steps["used"][step] += len(part.span)
                waits_s += [turn.ended - turns[0].began - step * step_s] * len(part.span)
    whole_s = workload.seconds * workload.training.trainers
    return {
        "share": goodput / workload.seconds / workload.capacity_bytes_s,
        "computing": sum(turn.work_s for turn in counted) / whole_s,
        "others": sum(last_at[turn.version] - turn.began - turn.work_s for turn in counted) / whole_s,
        "exchange": sum(turn.ended - last_at[turn.version] for turn in counted) / whole_s,
        "missed": sum(turn.ended - turn.began for turn in inside if not turn.version) / whole_s,
        "fresh": fresh_bytes / nbytes_of(parts),
        "batch": nbytes_of(parts) * SHRUNK / len(counted) / workload.batch_bytes,
        "fresh_size": nbytes[True] * SHRUNK / samples[True] / workload.sample_bytes,
        "replayed_size": nbytes[False] * SHRUNK / max(1, samples[False]) / workload.sample_bytes,
        "time_bias": variation(steps["used"], steps["offered"]),
        "p50_wait": float(np.median(waits_s)) / step_s,
        "p99_wait": float(np.percentile(waits_s, 99)) / step_s,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser("python -m tests.simulator.workloads", description=__doc__)
    parser.add_argument("cases", nargs="+", choices=("calm", "starved", "large", "single", "jitter", "heavy"))
    parser.add_argument("--seeds", type=int, default=1, help="how many")
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE", help="as training.trainers=8")
    options = parser.parse_args()
    for case in options.cases:
        given = changed(workload_of(case), parse_options(options.set))
        for seed in range(options.seeds):
            found = figures(given, *play(given, seed))
            print(case, *(f"{name} {value:.3f}" for name, value in found.items()), flush=True)
