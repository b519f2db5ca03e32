"""What a job will need, on paper: a pure model over the real layout and its routes.

Gradients are summed during the backward pass, in four stages (along the rows, down the columns, and back),
each as long as its busiest node needs. What is left afterwards is the *tail*: the slices that have not got
through, the trainer's checks, the control messages' hops, the swap and the optimizer. Goodput is the least of
several ceilings. The model knows of no faults, no slow trainers, no accelerator and no switch that is shared.
journal/planning.md has its errors.
"""

import math
from bisect import bisect_left
from collections import defaultdict

from msgspec import Struct
from msgspec.structs import replace

from headrace.core import int8
from headrace.core.config import LEAST_MEMORY_MB, MB, Config
from headrace.core.layout import MAX_SLICE_BYTES, Layout, Member, ModelSpec, Routes, arrange
from headrace.core.memory_budget import Budget, Models, divide_trainer_node, ring_bytes
from headrace.feeder.sender import LINKS_A_STAGER
from headrace.feeder.uplink import FANOUT as FEEDER_FANOUT
from headrace.keeper.flow.admission import FANOUT as KEEPER_FANOUT
from headrace.keeper.flow.admission import TARGET_FILL
from headrace.keeper.relays import RELAYS
from headrace.producer.rank import MIN_CAPACITY_BYTES, STEPS_OF_ROOM
from headrace.protocol.log.checkpoint_history import MOST_KEPT
from headrace.stager.samples.shuffle import MAX_FEEDER_LINKS

# Costs on one core, as measured on loopback.
MESSAGE_S = 0.0002
SWAP_S = 0.005
SLICE_BYTES_S = 2e9  # a stager's slices, each way, however fast its link is
WRITE_BYTES_S = 5e9  # a hook scales a gradient into its slot, and hashes it
STAGE_S, STAGE_BYTES_S = 0.0013, 700e6  # for one slice to be sent, checked, summed and handed between threads
CHECK_BYTES_S, DIGEST_BYTES_S = 10e9, 24e9  # hashing the gradient again; and the state, on several threads
ADOPT_BYTES_S = 5e9  # of weights: what is left after the decision for a trainer that steps ahead
ADAM_BYTES_S = 2e9  # of weights
LOOP_S = 0.003  # a trainer's own Python, from an update to its next forward pass
STAGER_BYTES_S = 600e6  # samples, from the socket into a batch
COPY_BYTES_S = 5e9
PYTHON_BYTES, PYTORCH_BYTES, ETCD_BYTES = 30e6, 250e6, 40e6
LOOP_SOCKETS = 2  # an event loop wakes itself through a pair

ELEMENTS_A_VALUE = {"float32": 1, "bfloat16": 1 / 2, "int8": int8.ELEMENTS / int8.VALUES}
WORTH_ROUNDING = 0.8  # int8 is advised if a version would then take less than this share of the time
CONTROL_HOPS = 4  # through a relay each time: offered or held, and decided
BACKWARD_SHARE = 2 / 3  # of the compute
STATE_COPIES = 3  # of the weights: themselves and Adam's two moments
BATCH_COPIES = 4  # on a trainer node
CHUNKS_BYTES, COMPACTOR_BYTES = 25e6, 400e6  # on a keeper: of a checkpoint; and on the leader alone
CALM_VECTORS = 3  # between pauses, joins and checkpoints: a slot, the mean that is arriving, and slices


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
    layers: int = 24
    step_ahead: bool = False
    node_bytes: float = 256e9
    is_whole: bool = True  # ranks put whole arrays, and the feeder cuts them
    targets: int = 0
    target_after: int = 1  # in steps that are put
    matches_ids: bool = False

    @property
    def waiting_steps(self) -> int:
        """In a ring, beside the latest. Ids are matched only once the step after the target has begun."""
        return self.targets * self.target_after + self.matches_ids


class Network(Struct, frozen=True):
    link_bytes_s: float
    round_trip_s: float
    slowest_link_bytes_s: float = math.inf  # of any trainer node, if that is less


class Prediction(Struct):
    groups: int
    width: int
    slices: int
    sockets: dict[str, int]
    memory_mb: dict[str, int]
    checkpoints_mb: int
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


Stage = dict[tuple[int, int], float]  # how long the slices take that go from one stager to another


def predict(config: Config, job: Job, network: Network) -> Prediction:
    prediction = _predict(config, job, network)
    narrow = _predict(replace(config, training=replace(config.training, wire_dtype="int8")), job, network)
    if narrow.cycle_ms < WORTH_ROUNDING * prediction.cycle_ms:
        prediction.advice.append(
            'The links limit the round: with training.wire_dtype = "int8", a version would take '
            f"{narrow.cycle_ms:,.0f} ms."
        )
    return prediction


def _predict(config: Config, job: Job, network: Network) -> Prediction:
    elements = math.ceil(job.parameters * ELEMENTS_A_VALUE[config.training.wire_dtype])
    members = [Member(number + 1, "", "", "") for number in range(job.trainers)]
    layout = Layout(1, arrange((), members, config.staging.group_size), ModelSpec(elements, "float32", 0))
    routes = Routes(layout, ())
    stages = _stages(routes, network)
    exchange_s = 2 * sum(map(_busiest, stages))  # the mean comes back the way that the gradients went
    round_s = _tail_s(job, routes.model.nbytes, exchange_s, 2 * sum(map(bool, stages)), network)
    cycle_s = job.compute_s + round_s
    models = Models(routes.model.nbytes, STATE_COPIES * 4 * job.parameters, 1, job.step_ahead)
    budget = divide_trainer_node(config, job.node_bytes, models)
    ring = ring_bytes(config, job.node_bytes, job.ranks)

    # All in bytes a step, over the whole run.
    offered = job.feeders * job.step_bytes * (1 + job.targets)
    trained = job.trainers * job.batch * (1 - config.training.replay_share) * job.sample_bytes
    intake_bytes_s = min(network.link_bytes_s * (1 - exchange_s / cycle_s), STAGER_BYTES_S)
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
    buffered = job.trainers * budget.unseen_bytes * TARGET_FILL / waiting_share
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
    return Prediction(
        groups=len(layout.groups),
        width=max(map(len, layout.groups)),
        slices=routes.slices,
        sockets=_sockets(config, job, routes, stages),
        carry_over_mb=round(job.trainers * _saved_bytes(config, budget) / 1e6),
        memory_mb=_memory_mb(config, job, models, budget, min(ring, max(MIN_CAPACITY_BYTES, used))),
        checkpoints_mb=math.ceil(_checkpoints_bytes(config, models.state_bytes) / 1e6),
        model_copies=round(_calm_bytes(models) / (4 * job.parameters), 1),
        peak_model_copies=round(models.nbytes / (4 * job.parameters), 1),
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
    )


def describe(prediction: Prediction, job: Job) -> str:
    p = prediction
    rows = {
        "layout": f"{p.groups} group(s) of up to {p.width}; {p.slices} slice(s)",
        "sockets": ", ".join(f"{role} {count}" for role, count in p.sockets.items()),
        "memory": ", ".join(f"{node} node {mb:,} MB" for node, mb in p.memory_mb.items()),
        "carry-over": f"up to {p.carry_over_mb:,} MB of samples saved at a close (staging.carry_over_mb)",
        "rings": f"hold {job.waiting_steps} step(s) that wait for their targets"
        + ("" if job.targets else ": if a kind has targets, give --target-after and --targets"),
        "model": f"{p.model_copies:g} copies on a trainer node beside the plain loop's and the log; "
        f"up to {p.peak_model_copies:g} around a checkpoint",
        "disk": f"up to {p.checkpoints_mb:,} MB of checkpoints on each keeper",
        "round": f"{p.round_ms:,.0f} ms after the backward pass, so a version every {p.cycle_ms:,.0f} ms",
        "goodput": f"{p.goodput_mb_s:,.0f} MB/s, set by {p.limit}",
        "dropped": f"{p.drop_rate:.1%}",
    }
    return "\n".join(
        ["Predicted, not measured:", *(f"  {k:9}{v}" for k, v in rows.items()), *p.warnings, *p.advice]
    )


def _checkpoints_bytes(config: Config, each: float) -> float:
    """The history, the latest, and one that is being stored."""
    return min(config.training.history_bytes(each) // each + 2, MOST_KEPT + 1) * each


def _tail_s(job: Job, wire_bytes: int, exchange_s: float, stages: int, network: Network) -> float:
    """What a version takes beyond the compute."""
    model_bytes, hop_s = 4 * job.parameters, network.round_trip_s / 2 + MESSAGE_S
    digest_s = STATE_COPIES * model_bytes / DIGEST_BYTES_S
    optimizer_s = model_bytes / ADAM_BYTES_S + digest_s
    stage_s = hop_s + STAGE_S + min(wire_bytes / job.layers, MAX_SLICE_BYTES) / STAGE_BYTES_S

    def left_over(work_s: float) -> float:
        """Of work that is done layer by layer, and can begin once the first layer's gradient is there."""
        return max(work_s / job.layers, work_s - BACKWARD_SHARE * job.compute_s * (1 - 1 / job.layers))

    written_s = left_over(model_bytes / WRITE_BYTES_S)
    summed_s = max(written_s + exchange_s / job.layers, left_over(exchange_s)) + stages * stage_s
    # A trainer that steps ahead checks only its weights.
    offered_s = written_s + model_bytes / CHECK_BYTES_S + digest_s / (STATE_COPIES if job.step_ahead else 1)
    decided_s = max(summed_s, offered_s) + CONTROL_HOPS * hop_s + SWAP_S + network.round_trip_s
    if job.step_ahead:
        stepped_s = max(summed_s + optimizer_s / job.layers, left_over(optimizer_s))
        return max(decided_s, stepped_s) + model_bytes / ADOPT_BYTES_S + LOOP_S
    return decided_s + optimizer_s + LOOP_S


def _stages(routes: Routes, network: Network) -> tuple[Stage, Stage]:
    """From members to owners, and from owners to roots.

    Every node sends to its row, so that stage waits for the slowest link. Roots have usual ones.
    """
    itemsize = routes.model.nbytes / routes.model.elements
    slices_bytes = [(hi - lo) * itemsize for lo, hi in map(routes.bounds, range(routes.slices))]
    usual_bytes_s = min(network.link_bytes_s, SLICE_BYTES_S)
    slowest_bytes_s = min(network.slowest_link_bytes_s, usual_bytes_s)
    rows: Stage = defaultdict(float)
    columns: Stage = defaultdict(float)
    for group in routes.groups:
        owned_s: dict[int, float] = defaultdict(float)
        for piece, nbytes in enumerate(slices_bytes):
            owned_s[owner := routes.owner(group, piece)] += nbytes / slowest_bytes_s + MESSAGE_S
            if owner != (root := routes.root(piece)):
                columns[owner, root] += nbytes / usual_bytes_s + MESSAGE_S
        rows |= {(m, owner): s for owner, s in owned_s.items() for m in routes.present[group] if m != owner}
    return rows, columns


def _busiest(stage: Stage) -> float:
    """The longest that one stager sends, or receives."""
    busy_s: dict[tuple[str, int], float] = defaultdict(float)
    for (sender, receiver), seconds in stage.items():
        busy_s["sends", sender] += seconds
        busy_s["receives", receiver] += seconds
    return max(busy_s.values(), default=0.0)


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
        return ring_bytes(changed, job.node_bytes, job.ranks)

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
    fair = max(2, LINKS_A_STAGER * job.trainers // job.feeders)
    lanes = min(config.staging.feeder_links, fair, job.trainers)
    children = min(FEEDER_FANOUT, math.ceil(max(0, job.feeders - KEEPER_FANOUT) / KEEPER_FANOUT))
    links = {
        "feeder": {"stagers": lanes, "tree": children + 1, "ranks": job.ranks, "listeners": 2},
        "stager": {
            "gradients": max(map(len, peers.values()), default=0),
            "shuffle": 2 * (width - 1),
            "as a relay": width + relays - 1,
            "feeders": min(MAX_FEEDER_LINKS, job.feeders),
            "trainer": 1,
            "listeners": 3,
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
    return {"rank": 1, "trainer": 1, "etcd": 2 + 10 * (keepers - 1) + 2 * keepers} | looped


def _saved_bytes(config: Config, budget: Budget) -> float:
    training = config.training
    kept = budget.reservoir_bytes * (training.replay_share > 0) + budget.held_out_bytes * training.holds_out
    return min(config.staging.carry_over_mb * MB, kept)


def _calm_bytes(models: Models) -> float:
    return CALM_VECTORS * models.vector_bytes + models.stepping_ahead * models.state_bytes


def _memory_mb(config: Config, job: Job, models: Models, budget: Budget, ring: float) -> dict[str, int]:
    """With full buffers and a full log. A trainer node's includes the plain loop's state and gradient."""
    model_bytes = 4 * job.parameters
    loop = PYTORCH_BYTES + models.state_bytes + model_bytes + BATCH_COPIES * job.batch * job.sample_bytes
    buffers = budget.unseen_bytes + budget.reservoir_bytes * (config.training.replay_share > 0)
    buffers += budget.held_out_bytes * config.training.holds_out
    log = budget.log_updates * models.vector_bytes
    nodes = {
        "simulation": PYTHON_BYTES + job.ranks * ring,
        "trainer": PYTHON_BYTES + loop + buffers + log + _calm_bytes(models),
        "keeper": PYTHON_BYTES + ETCD_BYTES + min(models.state_bytes, CHUNKS_BYTES) + COMPACTOR_BYTES,
    }
    return {node: round(nbytes / 1e6) for node, nbytes in nodes.items()}
