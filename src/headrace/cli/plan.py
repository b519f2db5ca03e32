"""What a job will need, on paper: a pure model over the real layout and its routes.

A round is four stages (along the rows, down the columns, and back), each as long as its busiest node
needs, plus the control messages' hops and the swap. Goodput is the least of several ceilings. The model
knows of no faults, no stragglers and no switch that is shared. journal/scaling.md has its errors.
"""

import math
from collections import Counter, defaultdict

from msgspec import Struct

from headrace.core.config import MB, Config
from headrace.core.layout import Layout, Member, ModelSpec, Routes, arrange
from headrace.feeder.sender import LINKS_A_STAGER
from headrace.feeder.uplink import FANOUT as FEEDER_FANOUT
from headrace.keeper.feeders import FANOUT as KEEPER_FANOUT
from headrace.keeper.orders import HEADS
from headrace.keeper.throttle import TARGET_FILL
from headrace.producer.rank import MIN_CAPACITY_BYTES, STEPS_OF_ROOM
from headrace.stager.service import MAX_FEEDER_LINKS
from headrace.stager.updates import MAX_UPDATES

# Costs on one core, as measured on loopback.
MESSAGE_S = 0.0002
SWAP_S = 0.005
REPLICA_BYTES_S = 250e6  # packing a gradient, digesting the state, and one step of Adam
STAGER_BYTES_S = 600e6  # samples, from the socket into a batch
COPY_BYTES_S = 5e9
PYTHON_BYTES, PYTORCH_BYTES, ETCD_BYTES = 30e6, 250e6, 40e6
LOOP_SOCKETS = 2  # an event loop wakes itself through a pair

CONTROL_HOPS = 8  # through a head each time: offered, plan, held, decided
MODEL_COPIES, BATCH_COPIES, CHECKPOINT_COPIES = 16, 4, 6  # on a trainer node, twice; and on a keeper


class Job(Struct, frozen=True):
    feeders: int
    ranks: int  # for each feeder
    step_bytes: float  # for each feeder
    step_s: float
    sample_bytes: float
    trainers: int  # each with a stager
    parameters: int
    batch: int
    compute_s: float


class Network(Struct, frozen=True):
    link_bytes_s: float
    round_trip_s: float


class Prediction(Struct):
    groups: int
    width: int
    slices: int
    sockets: dict[str, int]
    memory_mb: dict[str, int]
    round_ms: float
    cycle_ms: float
    goodput_mb_s: float
    drop_rate: float
    limit: str
    warnings: list[str]


Stage = Counter[tuple[int, int]]  # the bytes that go from one stager to another, with each message's own cost


def predict(config: Config, job: Job, network: Network) -> Prediction:
    elements = -(-job.parameters // 2) if config.training.wire_dtype == "bfloat16" else job.parameters
    members = [Member(number + 1, "", "", "") for number in range(job.trainers)]
    layout = Layout(1, arrange((), members, config.staging.group_size), ModelSpec(elements, "float32", 0))
    routes = Routes(layout, ())
    stages = _stages(routes, network)
    sum_s, decide_s = _sum_and_decide_s(stages, network)
    round_s = sum_s + decide_s + 4 * job.parameters / REPLICA_BYTES_S
    cycle_s = job.compute_s + round_s

    # All in bytes a step, over the whole run.
    offered = job.feeders * job.step_bytes
    trained = job.trainers * job.batch * (1 - config.training.replay_share) * job.sample_bytes
    intake_bytes_s = min(network.link_bytes_s, STAGER_BYTES_S) * (1 - sum_s / cycle_s)
    rates = {
        "what the simulation offers": offered,
        "what the trainers take": trained / cycle_s * job.step_s,
        "the stagers' links and cores": job.trainers * intake_bytes_s * job.step_s,
        "the feeders' links": job.feeders * network.link_bytes_s * job.step_s,
    }
    wanted, ranks = min(rates.values()), job.feeders * job.ranks
    # Training goes on while a burst arrives, so only part of it is ever waiting.
    burst_s = wanted / min(job.trainers * intake_bytes_s, job.feeders * network.link_bytes_s)
    waiting_share = max(1 - burst_s / job.step_s, 0.01)
    buffered = job.trainers * config.staging.unseen_mb * MB * TARGET_FILL / waiting_share
    rooms = {
        "staging.unseen_mb": (config.staging.unseen_mb, buffered),
        "simulation.ring_mb": (config.simulation.ring_mb, ranks * config.simulation.ring_mb * MB),
    }
    ceilings = rates | {setting: room for setting, (_, room) in rooms.items()}
    ceilings["the ranks' deadline"] = ranks * COPY_BYTES_S * config.simulation.deadline_ms / 1000
    limit, kept = min(ceilings.items(), key=lambda ceiling: ceiling[1])
    return Prediction(
        groups=len(layout.groups),
        width=max(map(len, layout.groups)),
        slices=routes.slices,
        sockets=_sockets(config, job, routes, stages),
        memory_mb=_memory_mb(config, job, routes.model.nbytes, kept / ranks),
        round_ms=round(1000 * round_s, 1),
        cycle_ms=round(1000 * cycle_s, 1),
        goodput_mb_s=round(kept / job.step_s / 1e6, 1),
        drop_rate=round(1 - kept / offered, 4),
        limit=limit,
        warnings=[
            f"A step's burst does not fit: raise {setting} from {value:g} to at least "
            f"{math.ceil(value * wanted / room)}."
            for setting, (value, room) in rooms.items()
            if room < wanted
        ],
    )


def describe(prediction: Prediction) -> str:
    p = prediction
    rows = {
        "layout": f"{p.groups} group(s) of up to {p.width}; {p.slices} slice(s)",
        "sockets": ", ".join(f"{role} {count}" for role, count in p.sockets.items()),
        "memory": ", ".join(f"{node} node {mb:,} MB" for node, mb in p.memory_mb.items()),
        "round": f"{p.round_ms:,.0f} ms, so a version every {p.cycle_ms:,.0f} ms",
        "goodput": f"{p.goodput_mb_s:,.0f} MB/s, set by {p.limit}",
        "dropped": f"{p.drop_rate:.1%}",
    }
    return "\n".join(["Predicted, not measured:", *(f"  {k:9}{v}" for k, v in rows.items()), *p.warnings])


def _sum_and_decide_s(stages: tuple[Stage, Stage], network: Network) -> tuple[float, float]:
    hop_s = network.round_trip_s / 2 + MESSAGE_S
    # The mean comes back the way that the gradients went.
    sum_s = 2 * sum(_busiest(stage) / network.link_bytes_s + hop_s for stage in stages if stage)
    return sum_s, CONTROL_HOPS * hop_s + SWAP_S + network.round_trip_s


def _stages(routes: Routes, network: Network) -> tuple[Stage, Stage]:
    """From members to owners, and from owners to roots."""
    rows, columns = Stage(), Stage()
    for group in routes.groups:
        owned = Counter[int]()
        for piece in range(routes.slices):
            (lo, hi), owner, root = routes.bounds(piece), routes.owner(group, piece), routes.root(piece)
            cost = 4 * (hi - lo) + round(MESSAGE_S * network.link_bytes_s)
            owned[owner] += cost
            if owner != root:
                columns[owner, root] += cost
        for owner, cost in owned.items():
            rows.update({(member, owner): cost for member in routes.present[group] if member != owner})
    return rows, columns


def _busiest(stage: Stage) -> int:
    """The most that one stager sends, or receives."""
    sent, received = Counter[int](), Counter[int]()
    for (sender, receiver), count in stage.items():
        sent[sender] += count
        received[receiver] += count
    return max(*sent.values(), *received.values())


def _sockets(config: Config, job: Job, routes: Routes, stages: tuple[Stage, Stage]) -> dict[str, int]:
    peers = defaultdict(set)
    for one, other in (pair for stage in stages for pair in stage):
        peers[one].add(other)
        peers[other].add(one)
    width, keepers = max(map(len, routes.present)), len(config.run.keepers)
    heads = min(HEADS, width)
    fair = max(2, LINKS_A_STAGER * job.trainers // job.feeders)
    lanes = min(config.staging.feeder_links, fair, job.trainers)
    children = min(FEEDER_FANOUT, math.ceil(max(0, job.feeders - KEEPER_FANOUT) / KEEPER_FANOUT))
    links = {
        "feeder": {"stagers": lanes, "tree": children + 1, "ranks": job.ranks, "listeners": 2},
        "stager": {
            "gradients": max(map(len, peers.values()), default=0),
            "dealing": 2 * (width - 1),
            "as a head": width + heads - 1,
            "feeders": min(MAX_FEEDER_LINKS, job.feeders),
            "trainer": 1,
            "listeners": 3,
        },
        "keeper": {
            "heads": heads * len(routes.groups),
            "feeders": min(KEEPER_FANOUT, job.feeders),
            "keepers": 4 * (keepers - 1),
            "etcd": 2 * keepers,
            "listeners": 2,
        },
    }
    looped = {role: LOOP_SOCKETS + sum(own.values()) for role, own in links.items()}
    return {"rank": 1, "trainer": 1, "etcd": 2 + 10 * (keepers - 1) + 2 * keepers} | looped


def _memory_mb(config: Config, job: Job, wire_bytes: int, kept_a_rank: float) -> dict[str, int]:
    model_bytes, staging = 4 * job.parameters, config.staging
    ring = min(config.simulation.ring_mb * MB, max(MIN_CAPACITY_BYTES, STEPS_OF_ROOM * kept_a_rank))
    log = min(config.training.update_log_mb * MB, MAX_UPDATES * wire_bytes)
    working = MODEL_COPIES * model_bytes + BATCH_COPIES * job.batch * job.sample_bytes
    buffers = (staging.unseen_mb + staging.reservoir_mb) * MB
    nodes = {
        "simulation": PYTHON_BYTES + job.ranks * ring,
        "trainer": PYTHON_BYTES + PYTORCH_BYTES + buffers + log + working,
        "keeper": PYTHON_BYTES + ETCD_BYTES + CHECKPOINT_COPIES * model_bytes,
    }
    return {node: round(nbytes / 1e6) for node, nbytes in nodes.items()}
