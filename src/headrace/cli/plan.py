"""What a job will need, on paper: a pure model over the real layout and its routes.

plan_round.py has the time for a version. Goodput is the least of several ceilings. The model knows of no
faults, no slow trainers and no switch that is shared. journal/planning.md has its errors.
"""

import math
from bisect import bisect_left
from collections import defaultdict

from msgspec import Struct
from msgspec.structs import replace

from headrace.cli.plan_round import (
    Job,
    Network,
    Stage,
    busiest,
    checkpoint_cost,
    stages_of,
    tail_s,
    unread_bytes,
)
from headrace.core.layout import Layout, Member, ModelSpec, Routes, arrange
from headrace.core.native import int8
from headrace.core.settings.config import LEAST_MEMORY_MB, MB, Config
from headrace.core.settings.memory_budget import Budget, Models, divide_trainer_node, ring_bytes
from headrace.feeder.sender import LINKS_A_STAGER
from headrace.feeder.uplink import FANOUT as FEEDER_FANOUT
from headrace.keeper.flow.admission import FANOUT as KEEPER_FANOUT
from headrace.keeper.flow.admission import TARGET_FILL
from headrace.keeper.relays import RELAYS
from headrace.producer.rank import MIN_CAPACITY_BYTES, STEPS_OF_ROOM
from headrace.protocol.log.checkpoint_history import MOST_KEPT
from headrace.ring.layout import Geometry
from headrace.stager.samples.shuffle import MAX_FEEDER_LINKS
from headrace.stager.view import needs_threads

STAGER_BYTES_S = 600e6  # samples, from the socket into a batch
COPY_BYTES_S = 5e9
PYTHON_BYTES, PYTORCH_BYTES, ETCD_BYTES = 30e6, 250e6, 40e6
LOOP_SOCKETS = 2  # an event loop wakes itself through a pair

ELEMENTS_A_VALUE = {"float32": 1, "bfloat16": 1 / 2, "int8": int8.ELEMENTS / int8.VALUES}
WORTH_ROUNDING = 0.8  # int8 is advised if a version would then take less than this share of the time
FAIR_CHECKPOINT_SHARE = 0.03  # of the time
BATCH_COPIES = 4  # on a trainer node
CHUNKS_BYTES, COMPACTOR_BYTES = 25e6, 400e6  # on a keeper: of a checkpoint; and on the leader alone
CALM_VECTORS = 2  # beside each trainer's slot, when no trainer is behind: the arriving mean, and slices


class Prediction(Struct):
    groups: int
    width: int
    slices: int
    sockets: dict[str, int]
    memory_mb: dict[str, int]
    peak_trainer_mb: int  # a trainer node's memory while it gives a snapshot or loads one
    gpu_mb: int  # on each, without activations
    checkpoints_mb: int
    checkpoint_s: float
    checkpoint_mb_s: float  # to all keepers, on average
    checkpoint_share: float  # of the time, for which checkpoints hold versions up
    carry_over_mb: int  # that all stagers together save at a close, once their buffers are full
    model_copies: float
    peak_model_copies: float
    round_ms: float
    cycle_ms: float
    goodput_mb_s: float
    drop_rate: float
    limit: str
    warnings: list[str]
    advice: list[str] = []


def predict(config: Config, job: Job, network: Network) -> Prediction:
    prediction = _predict(config, job, network)
    narrow = _predict(replace(config, training=replace(config.training, wire_dtype="int8")), job, network)
    if narrow.cycle_ms < WORTH_ROUNDING * prediction.cycle_ms:
        prediction.advice.append(
            'The links limit the round: with training.wire_dtype = "int8", a version would take '
            f"{narrow.cycle_ms:,.0f} ms."
        )
    return prediction


def compare_with_disk(prediction: Prediction, job: Job, disk_bytes_s: float) -> str:
    """Whether a subsample on disk would give the model as many distinct samples as the stream does."""
    taken = prediction.goodput_mb_s * 1e6
    whole = (
        job.feeders * job.step_bytes / job.step_s
    )  # each step is written once, however many windows have it
    if (needed := min(taken, whole)) <= disk_bytes_s:
        return (
            f"Your file system could take all that the trainers do, which is {needed * 3600 / 1e12:,.2f} TB "
            "an hour. If it has the room, writing that and training afterwards is as good."
        )
    return f"Your file system could take only {disk_bytes_s / needed:.1%} of what the trainers do."


def _predict(config: Config, job: Job, network: Network) -> Prediction:
    elements = math.ceil(job.parameters * ELEMENTS_A_VALUE[config.training.wire_dtype])
    members = [Member(number + 1, "", "", "") for number in range(job.nodes)]
    layout = Layout(1, arrange((), members, config.staging.group_size), ModelSpec(elements, "float32", 0))
    routes = Routes(layout, ())
    stages = stages_of(routes, network, _cards_used(config, routes))
    exchange_s = 2 * sum(map(busiest, stages))  # the mean comes back the way that the gradients went
    round_s = tail_s(job, routes, exchange_s, 2 * sum(map(bool, stages)), network)
    cycle_s = job.compute_s + round_s
    checkpoint = checkpoint_cost(config, job, network, exchange_s / cycle_s)
    every_s = max(config.training.checkpoint_every_s, checkpoint.takes_s)
    held_up = checkpoint.delays_s / every_s
    models = Models(routes.model.nbytes, job.state_bytes, job.on_a_node, job.on_a_node * job.step_ahead)
    budget = divide_trainer_node(config, job.node_bytes, models)
    ring = ring_bytes(config, job.node_bytes, job.ranks, _marks_bytes(job))

    # All in bytes a step, over the whole run.
    offered = job.feeders * job.step_bytes * (1 + job.targets)
    trained = job.trainers * job.team * job.batch * (1 - config.training.replay_share) * job.sample_bytes
    intake_bytes_s = min(network.link_bytes_s * (1 - exchange_s / cycle_s), STAGER_BYTES_S)
    feeders_bytes_s = job.feeders * network.link_bytes_s / job.runs
    rates = {
        "what the simulation offers": offered,
        "what the trainers take": trained / cycle_s * (1 - held_up) * job.step_s,
        "the stagers' links and cores": job.nodes * intake_bytes_s * job.step_s,
        "the feeders' links": feeders_bytes_s * job.step_s,
    }
    wanted, ranks = min(rates.values()), job.feeders * job.ranks
    # Training goes on while a burst arrives, so only part of it is ever waiting.
    burst_s = wanted / min(job.nodes * intake_bytes_s, feeders_bytes_s)
    waiting_share = max(1 - burst_s / job.step_s, 0.01)
    buffered = job.nodes * budget.unseen_bytes * TARGET_FILL / waiting_share
    # A rank copies whole arrays however few samples are kept, and holds them until their last target.
    copied = job.step_bytes / job.ranks if job.is_whole else wanted / ranks
    held_steps = 1 + job.waiting_steps
    rooms = {"staging": buffered, "simulation": wanted * ring / (held_steps * copied)}
    settings = {section: _setting(config, section) for section in rooms}
    ceilings = rates | {settings[section]: room for section, room in rooms.items()}
    ceilings["the ranks' deadline"] = wanted / copied * COPY_BYTES_S * config.simulation.deadline_ms / 1000
    limit, kept = min(ceilings.items(), key=lambda ceiling: ceiling[1])
    # One step more is in the ring while the feeder still sends the last.
    used = (held_steps + 1) * copied if job.is_whole else STEPS_OF_ROOM * kept / ranks
    memory_mb = _memory_mb(config, job, models, budget, min(ring, max(MIN_CAPACITY_BYTES, used)))
    return Prediction(
        groups=len(layout.groups),
        width=max(map(len, layout.groups)),
        slices=routes.slices,
        sockets=_sockets(config, job, routes, stages),
        carry_over_mb=round(job.nodes * _saved_bytes(config, budget) / 1e6),
        memory_mb=memory_mb,
        peak_trainer_mb=memory_mb["trainer"] + round(_snapshot_bytes(job, network) / 1e6),
        gpu_mb=round(job.on_gpus * _gpu_bytes(job) / job.team / 1e6),
        checkpoint_s=round(checkpoint.takes_s, 1),
        checkpoint_mb_s=round(len(config.run.keepers) * job.state_bytes / every_s / 1e6, 1),
        checkpoint_share=round(held_up, 3),
        checkpoints_mb=math.ceil(_checkpoints_bytes(config, models.state_bytes) / 1e6),
        model_copies=round(_calm_bytes(job, models) / job.model_bytes, 1),
        peak_model_copies=round(models.nbytes / job.model_bytes, 1),
        round_ms=round(1000 * round_s, 1),
        cycle_ms=round(1000 * cycle_s, 1),
        goodput_mb_s=round(kept / job.step_s / 1e6, 1),
        drop_rate=round(1 - kept / offered, 4),
        limit=limit,
        warnings=[budget.error] * bool(budget.error)
        + [
            f"A step's burst does not fit: raise {settings[section]} "
            + _enough(config, job, models, section, wanted / room)
            for section, room in rooms.items()
            if room < wanted
        ],
        advice=[
            f"Checkpoints hold versions up for {held_up:.0%} of the time: training.checkpoint_every_s = "
            f"{math.ceil(checkpoint.delays_s / FAIR_CHECKPOINT_SHARE)} would make that "
            f"{FAIR_CHECKPOINT_SHARE:.0%}."
        ]
        * (held_up > 2 * FAIR_CHECKPOINT_SHARE),
    )


def describe(prediction: Prediction, job: Job) -> str:
    p = prediction
    rows = {
        "layout": f"{p.groups} group(s) of up to {p.width}; {p.slices} slice(s)",
        "sockets": ", ".join(f"{role} {count}" for role, count in p.sockets.items()),
        "memory": ", ".join(f"{node} node {mb:,} MB" for node, mb in p.memory_mb.items()),
        "peak": f"trainer node {p.peak_trainer_mb:,} MB, around a checkpoint or a join"
        + f"; each GPU {p.gpu_mb:,} MB and its activations" * job.on_gpus,
        "carry-over": f"up to {p.carry_over_mb:,} MB of samples saved at a close (staging.carry_over_mb)",
        "rings": f"hold {job.waiting_steps} step(s) that wait for their targets"
        + ("" if job.targets else ": if a kind has targets, give --target-after and --targets"),
        "model": f"{p.model_copies:g} copies on a trainer node beside the plain loop's and the log; "
        f"up to {p.peak_model_copies:g} around a checkpoint",
        "disk": f"up to {p.checkpoints_mb:,} MB of checkpoints on each keeper",
        "saving": f"{p.checkpoint_s:,.1f} s a checkpoint, {p.checkpoint_mb_s:,.0f} MB/s to the keepers; "
        f"it holds versions up for {p.checkpoint_share:.1%} of the time",
        "round": f"{p.round_ms:,.0f} ms after the backward pass, so a version every {p.cycle_ms:,.0f} ms",
        "goodput": f"{p.goodput_mb_s:,.0f} MB/s, set by {p.limit}"
        + f", for each of {job.runs} runs" * (job.runs > 1),
        "dropped": f"{p.drop_rate:.1%}",
    }
    return "\n".join(
        ["Predicted, not measured:", *(f"  {k:11}{v}" for k, v in rows.items()), *p.warnings, *p.advice]
    )


def _marks_bytes(job: Job) -> int:
    return (job.runs - 1) * Geometry().marks_bytes


def _cards_used(config: Config, routes: Routes) -> int:
    return max(1, len(config.staging.cards) * needs_threads(routes))


def _checkpoints_bytes(config: Config, each: float) -> float:
    """The history, the latest, and one that is being stored."""
    return min(config.training.history_bytes(each) // each + 2, MOST_KEPT + 1) * each


def _setting(config: Config, section: str) -> str:
    """The one that sizes that section's buffer."""
    own = "unseen_mb" if section == "staging" else "ring_mb"
    return f"{section}.{own if getattr(getattr(config, section), own) else 'memory_mb'}"


def _enough(config: Config, job: Job, models: Models, section: str, times: float) -> str:
    """The least value of that section's setting that makes its buffer so many times as large."""
    key, settings = _setting(config, section).partition(".")[2], getattr(config, section)
    if key != "memory_mb":
        return f"from {getattr(settings, key):g} to at least {math.ceil(getattr(settings, key) * times)}."

    def size_with(memory_mb: float) -> float:
        changed = replace(config, **{section: replace(settings, memory_mb=memory_mb)})
        if section == "staging":
            return divide_trainer_node(changed, job.node_bytes, models).unseen_bytes
        return ring_bytes(changed, job.node_bytes, job.ranks, _marks_bytes(job))

    values = range(LEAST_MEMORY_MB, 10**9)
    least = values.start + bisect_left(values, times * size_with(settings.memory_mb), key=size_with)
    return f"from {settings.memory_mb or 'its default'} to at least {least}."


def _sockets(config: Config, job: Job, routes: Routes, stages: tuple[Stage, Stage]) -> dict[str, int]:
    peers = defaultdict(set)
    for one, other in (pair for stage in stages for pair in stage):
        peers[one].add(other)
        peers[other].add(one)
    width, keepers = max(map(len, routes.present)), len(config.run.keepers)
    relays = min(RELAYS, width)
    fair = max(2, LINKS_A_STAGER * job.nodes // job.feeders)
    lanes = min(config.staging.feeder_links, fair, job.nodes)
    children = min(FEEDER_FANOUT, math.ceil(max(0, job.feeders - KEEPER_FANOUT) / KEEPER_FANOUT))
    links = {
        "feeder": {
            "stagers": job.runs * lanes,
            "tree": job.runs * (children + 1),
            "ranks": job.ranks,
            "listeners": 1 + job.runs,
        },
        "stager": {
            "gradients": _cards_used(config, routes) * max(map(len, peers.values()), default=0),
            "shuffle": 2 * (width - 1),
            "as a relay": width + relays - 1,
            "feeders": min(MAX_FEEDER_LINKS, job.feeders),
            "trainers": job.on_a_node,
            "listeners": 3 + 2 * len(config.staging.cards),
        },
        "keeper": {
            "relays": relays * len(routes.groups),
            "feeders": min(KEEPER_FANOUT, job.feeders),
            "keepers": 4 * (keepers - 1),
            "etcd": 2 * keepers,
            "listeners": 2,
        },
    }
    looped = {role: LOOP_SOCKETS + sum(own.values()) for role, own in links.items()}
    return {"rank": 1, "trainer": 2 * job.team - 1, "etcd": 2 + 10 * (keepers - 1) + 2 * keepers} | looped


def _saved_bytes(config: Config, budget: Budget) -> float:
    training = config.training
    kept = budget.reservoir_bytes * (training.replay_share > 0) + budget.held_out_bytes * training.holds_out
    return min(config.staging.carry_over_mb * MB, kept)


def _calm_bytes(job: Job, models: Models) -> float:
    """The copy of the state counts on the host even with GPUs, which may have no room for it."""
    states = models.stepping_ahead + models.trainers
    return (CALM_VECTORS + models.trainers) * models.vector_bytes + states * models.state_bytes


def _gpu_bytes(job: Job) -> float:
    """Beside the plain loop's: the copy of the state, and the gradient as it was sent."""
    return _replica_bytes(job) + job.state_bytes + job.model_bytes


def _replica_bytes(job: Job) -> float:
    """The plain loop's state and gradient."""
    return job.state_bytes + job.model_bytes


def _snapshot_bytes(job: Job, network: Network) -> float:
    """The stager has one, which a lone trainer copies. A team has done with it before it keeps a copy."""
    if job.team == 1:
        return job.state_bytes * (1 + job.on_a_node)
    return unread_bytes(job, network)


def _memory_mb(config: Config, job: Job, models: Models, budget: Budget, ring: float) -> dict[str, int]:
    """With full buffers and a full log. A trainer node's includes the plain loop's, but for its GPUs'."""
    processes = job.team * (PYTORCH_BYTES + BATCH_COPIES * job.batch * job.sample_bytes)
    loop = job.on_a_node * (processes + (not job.on_gpus) * _replica_bytes(job))
    buffers = budget.unseen_bytes + budget.reservoir_bytes * (config.training.replay_share > 0)
    buffers += budget.held_out_bytes * config.training.holds_out
    log = budget.log_updates * models.vector_bytes
    nodes = {
        "simulation": PYTHON_BYTES + job.ranks * (ring + _marks_bytes(job)),
        "trainer": PYTHON_BYTES + loop + buffers + log + _calm_bytes(job, models),
        "keeper": PYTHON_BYTES + ETCD_BYTES + min(models.state_bytes, CHUNKS_BYTES) + COMPACTOR_BYTES,
    }
    return {node: round(nbytes / 1e6) for node, nbytes in nodes.items()}
