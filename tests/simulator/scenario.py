"""The size, speed and settings of a run, drawn from its seed.

Models and samples are tiny, and the constants that cut them up are scaled down to match. So a vector of
a hundred numbers is summed in many slices, and five feeders make a relay tree with several levels.
"""

import dataclasses
import math
from contextlib import ExitStack
from dataclasses import dataclass
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from headrace.core import layout
from headrace.core.settings.config import (
    MB,
    Config,
    DropSettings,
    RunSettings,
    SimulationSettings,
    StagingSettings,
    TrainingSettings,
)
from headrace.core.transfer import chunks, fetch, files
from headrace.feeder import backlog, held_put, sender, uplink
from headrace.keeper import leader
from headrace.keeper.flow import admission
from headrace.producer import copier
from headrace.protocol.log import receipts
from headrace.protocol.recovery import commits, donor
from headrace.protocol.round import coordinator
from headrace.protocol.run import membership
from headrace.stager import control, view
from headrace.stager.samples import shuffle
from headrace.stager.training import reducer

BLOCK_BYTES = 384  # the largest, about
LARGEST_EVERY, LARGE_EVERY, CALM_EVERY = 1000, 50, 20  # seeds
RETRAINED = range(
    1_600_000, 1_700_000
)  # in these seeds, the user retrains amid the faults: see retraining.py
BUSY = range(700_000, 800_000)  # in these seeds, trainers are busy for up to minutes: see busy.py
GREY = range(3_500_000, 3_600_000), range(600_000, 700_000)  # half of their faults are grey: see grey.py
INT8 = range(3_550_000, 3_650_000), range(550_000, 600_000)  # gradients travel in blocks: see model.py
# The control plane works as in a large grid. The first is also grey, and the second has misses.
PACKED = range(690_000, 700_000), range(3_700_000, 3_800_000), range(800_000, 900_000)
HOLDING_OUT_FROM = 1_000_000  # seeds from here on hold samples out, and evaluate
CARRYING = range(1_500_000, 1_600_000)  # all resumed, with faults in the save and load: see saved.py
CUTTING_FROM = 2_000_000  # and from here on, ranks put whole arrays
WINDOWS_FROM = 2_500_000  # and from here to the next, samples have several targets
SPANNING = range(9_000_000, 9_100_000)  # as seeds of pairs or windows, with a kind that spans ranks
FORGETTING = range(9_600_000, 9_700_000)  # steps are forgotten amid the faults: see forgetting.py
IN_PARTS = range(
    9_800_000, 9_900_000
)  # as seeds of several other kinds, with slices in parts; every other is grey
MISSING_FROM = 3_000_000  # and from here on, most rounds have a miss, and faults are aimed at their phases


@dataclass(frozen=True)
class Scenario:
    config: Config
    calm: bool  # a light load and no faults
    homes: tuple[int, ...]  # each trainer's stager
    stagers: int
    feeders: int
    ranks: int
    batch: int
    compute_s: float
    step_s: float
    put_samples: int
    copy_s: float  # what a rank's clock moves by between two readings
    ring_bytes: int
    ring_slots: int
    dtype: str
    same_start: bool  # all trainers are built with the same weights
    latency_s: float
    slices: int
    block_samples: int
    fanout: int
    faults_s: float
    fault_gap_s: float
    ending: str  # "stop", "finish" (of the ranks) or "amid_faults"
    resumed: bool  # once it has closed, the run is opened again and all of this happens once more
    target_after: int | None = None  # if ranks put whole arrays; 0 for no pairs
    targets: int = 0  # of a window; 0 for pairs
    layers: int = 0  # in which the backward pass hands a gradient over; with 0 it all goes at the step
    rewrite_share: float = 0.0  # of the gradients: these change after their hooks
    threads: bool = False  # sums are done on other threads
    late_share: float = 0.0  # of the gradients: these take about three times as long. See uneven_training.py
    fetch_ahead_share: float = 0.0  # of the trainers
    racks: int = 0  # node-N is in rack N modulo this; with 0, none is known
    stands_for: int = 0  # if set, the grid counts as large, and is paced as if each stager were so many
    spans: bool = False  # see spanning.py
    joined_turns: int = 0  # if set, slices become the parts of so many for each owner

    @property
    def witnesses(self) -> int:
        return 3 * len(self.homes) + 32

    def scaled_down(self, model_bytes: int) -> ExitStack:
        stack, slice_bytes = ExitStack(), model_bytes // self.slices
        times = self.stands_for or 1
        for module, name, value in (
            (layout, "MIN_SLICE_BYTES", slice_bytes),
            (layout, "MAX_SLICE_BYTES", 2 * slice_bytes),
            (layout, "LEAST_TURNS", self.joined_turns or model_bytes),
            (layout, "LONGEST_TRIP", math.inf),
            (view, "THREADS_FROM_BYTES", 0 if self.threads else model_bytes + 1),
            (
                reducer,
                "WORKERS_FROM_BYTES",
                3 * slice_bytes * (self.dtype == "int8"),
            ),  # there, only large sums
            (files, "CHUNK_BYTES", 4096),
            (chunks, "LEAST_CHUNK_BYTES", max(16, model_bytes // 5 + 3)),
            (fetch, "WINDOW", 4),
            (commits, "LEAST_SHARE_BYTES", 3 * model_bytes // min(self.slices, 8)),
            (donor, "LARGE_MODEL_BYTES", 0 if self.threads else model_bytes + 1),
            (donor, "HEADER_BYTES", 8),
            (held_put, "MIN_BLOCK_BYTES", 1),
            (held_put, "FEW_SAMPLES", self.block_samples),
            (backlog, "START_BYTES", 64),
            (backlog, "MAX_CREDIT_BYTES", 32 * BLOCK_BYTES),
            (sender, "TURN_BYTES", 32 * BLOCK_BYTES),
            (shuffle, "MB", BLOCK_BYTES),
            (shuffle, "WINDOW_BLOCKS", 16),
            (copier, "CHUNK_BYTES", 512),
            (admission, "FANOUT", self.fanout),
            (uplink, "FANOUT", self.fanout),
            (membership, "LARGE_GRID", 0 if self.stands_for else 4),
            (membership, "STATUSES_PER_S", membership.STATUSES_PER_S / times),
            (membership, "READ_STATUSES_PER_S", membership.READ_STATUSES_PER_S / times),
            (coordinator, "GATHERING_S_A_STAGER", coordinator.GATHERING_S_A_STAGER * times),
            (leader, "REVIEW_GAP_S", leader.REVIEW_GAP_S * times),
            (control, "MANY_ROWS", 1 if times > 1 else control.MANY_ROWS),
            (receipts, "MAX_INLINE_RECEIPT_BYTES", 400),
        ):
            stack.enter_context(patch.object(module, name, value))
        return stack


def draw(seed: int) -> Scenario:
    if seed in SPANNING:
        like = draw(seed - SPANNING.start + (WINDOWS_FROM if seed % 3 == 1 else CUTTING_FROM))
        return dataclasses.replace(like, spans=True)
    if seed in IN_PARTS:
        firsts = 0, MISSING_FROM, INT8[0].start, INT8[1].start, PACKED[1].start
        like, pick = draw(seed - IN_PARTS.start + firsts[seed % len(firsts)]), Random(f"parts {seed}").choice
        return dataclasses.replace(like, slices=pick((16, 32)), joined_turns=pick((1, 2, 3)))
    if seed in FORGETTING:
        firsts = CARRYING.start, CARRYING.start, WINDOWS_FROM, CUTTING_FROM, SPANNING.start
        like = draw(seed - FORGETTING.start + firsts[seed % len(firsts)])
        return dataclasses.replace(like, calm=False) if like.calm else like
    random = Random(f"scenario {seed}")
    pick = random.choice
    calm = seed % CALM_EVERY == 0
    if seed % LARGEST_EVERY == LARGEST_EVERY - 1:
        trainers, stagers = 512, pick((64, 128, 512))
    elif seed % LARGE_EVERY == LARGE_EVERY - 1:
        trainers, stagers = pick((24, 48, 64)), pick((12, 17, 24))
    else:
        stagers = pick((1, 2, 2, 3, 3, 4, 4, 5, 6, 8))
        trainers = pick((1, 2, stagers, stagers, stagers, stagers + 2, 2 * stagers))
    if seed >= MISSING_FROM and stagers <= 8:  # a round with fewer trainers waits for them all
        stagers = pick((2, 3, 4, 4, 6))
        trainers = max(5, stagers * pick((1, 2, 2, 3)))
    large = stagers > 8
    spread = large or random.random() < 0.7
    homes = tuple(n % stagers if spread else random.randrange(stagers) for n in range(trainers))
    nodes = pick((6, 12, 20)) if large else pick((1, 1, 2, 3, 5))
    ranks = nodes + pick((0, 0, 1, 2))
    batch, replay_share = pick((4, 8, 16)), pick((0.0, 0.5, 0.5, 0.5))
    compute_s, step_s = pick((0.2, 0.4) if large else (0.03, 0.08, 0.15, 0.3)), pick((0.2, 0.5, 1.0))
    load = 0.3 if calm else pick((1.0, 1.5, 3.0) if seed >= MISSING_FROM else (0.5, 1.0, 3.0))
    intake = trainers * batch * (1 - replay_share) / (compute_s + 0.03)
    ending = pick(("stop", "finish") if calm else ("stop", "stop", "finish", "finish", "amid_faults"))
    weighted = not calm and random.random() < 0.2
    config = Config(
        RunSettings(
            tuple(f"keeper-{n}:7400" for n in range(pick((1, 3, 3, 3)))), seed, pick((1.0, 2.0, 2.0, 5.0))
        ),
        SimulationSettings(ranks if ending == "finish" else pick((0, ranks))),
        DropSettings(
            "weighted" if weighted else "uniform",
            {"particles": 3.0} if weighted else {},
            max_age_s=0.0 if calm else pick((0.0, 0.0, 0.0, 0.0, 3.0)),
        ),
        StagingSettings(
            unseen_mb=4.0 if calm else pick((12, 24, 64)) * 1024 * -(-trainers // stagers) / MB,
            reservoir_mb=pick((4, 64)) * 1024 / MB,
            group_size=0 if large else pick((0, 1, 2, 2, 3)),
            feeder_links=pick((1, 2, 4)),
        ),
        TrainingSettings(replay_share, pick((0.3, 1.0, 3.0)), pick((1e-6, 0.005, 1.0))),
    )
    if seed >= HOLDING_OUT_FROM:
        config = replace(
            config,
            staging=replace(config.staging, held_out_mb=pick((2, 16)) * 1024 / MB),
            training=replace(config.training, held_out_share=pick((0.1, 0.3)), evaluate_every=pick((1, 3))),
        )
    scenario = Scenario(
        config,
        calm,
        homes,
        stagers,
        nodes,
        ranks,
        batch,
        compute_s,
        step_s,
        put_samples=max(2, round(load * intake * step_s / ranks)),
        copy_s=0.0 if calm else pick((0.0, 0.0, 0.0, 0.002, 0.02)),
        ring_bytes=MB if calm else pick((4096, 65536, MB)),
        ring_slots=4096 if calm else pick((24, 256, 1024)),
        dtype=pick(("float32", "float64")),
        same_start=random.random() < 0.3,
        latency_s=pick((1e-4, 1e-4, 1e-3, 5e-3)),
        slices=pick((1, 1, 2, 3, 7, 16)),
        block_samples=pick((8, 16) if large else (2, 8, 16)),
        fanout=pick((4, 16) if large else (1, 2, 16)),
        faults_s=2.0 if calm else pick((4.0, 6.0) if large else (4.0, 8.0, 12.0)),
        fault_gap_s=pick((0.25, 0.6, 1.5)),
        ending=ending,
        resumed=ending != "amid_faults" and not large and random.random() < 0.12,
    )
    streaming = Random(f"streaming {seed}").choice  # drawn apart, so that a seed keeps its other sizes
    scenario = dataclasses.replace(
        scenario,
        layers=streaming((0, 2, 3, 5)),
        rewrite_share=streaming((0.0, 0.0, 0.05, 0.5)),
        threads=streaming((False, True)),
        dtype="int8" if any(seed in seeds for seeds in INT8) else scenario.dtype,
    )
    if any(seed in seeds for seeds in PACKED):
        grid = Random(f"packed {seed}").choice((1, 128, 512, 2048))
        scenario = dataclasses.replace(scenario, stands_for=max(1, grid // stagers))
    if seed in CARRYING:
        staging = replace(config.staging, carry_over_mb=pick((4, 16, 1024)) * 1024 / MB, carry_over_s=3.0)
        ending = "stop" if ending == "amid_faults" else ending
        scenario = dataclasses.replace(
            scenario, config=replace(config, staging=staging), ending=ending, resumed=True
        )
    if seed >= MISSING_FROM:
        scenario = _with_misses(scenario, Random(f"missing {seed}"))
        if calm:  # a put has at least 2 samples, and misses halve the intake: the load must be light even so
            excess = scenario.put_samples * ranks / step_s / (load * intake / 2)
            scenario = dataclasses.replace(scenario, batch=math.ceil(batch * excess))
    if seed < CUTTING_FROM or (seed >= MISSING_FROM and seed % 4):  # ready-made samples are the ragged ones
        return scenario
    # A mesh goes in whole or not at all, so the ring must have room for a few.
    ring_bytes = max(scenario.ring_bytes, 64 * scenario.put_samples)
    if WINDOWS_FROM <= seed < MISSING_FROM:
        after, targets = pick((1, 1, 2)), pick((2, 3, 5))
        training = replace(scenario.config.training, held_out_steps=pick((2, 4)) * after * targets)
        config = replace(scenario.config, training=training)
        return dataclasses.replace(
            scenario, config=config, target_after=after, targets=targets, ring_bytes=ring_bytes
        )
    if (after := pick((0, 1, 1, 3))) and scenario.config.training.held_out_share:
        training = replace(scenario.config.training, held_out_steps=2 * after)
        scenario = dataclasses.replace(scenario, config=replace(scenario.config, training=training))
    return dataclasses.replace(scenario, target_after=after, ring_bytes=ring_bytes)


def _with_misses(scenario: Scenario, random: Random) -> Scenario:
    pick = random.choice
    return dataclasses.replace(
        scenario,
        late_share=min(0.4, pick((2.5, 3.5)) / len(scenario.homes)),
        fetch_ahead_share=pick((0.0, 0.3, 0.3, 1.0)),
        layers=pick((2, 3, 5)),
        slices=pick((2, 3, 7, 16)),
    )
