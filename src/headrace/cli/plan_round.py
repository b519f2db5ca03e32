"""How long a version and a checkpoint take, on paper, for plan.py.

Gradients are summed during the backward pass, in four stages (along the rows, down the columns, and back),
each as long as its busiest node needs. What is left afterwards is the *tail*: the slices that have not got
through, the trainer's checks, the control messages' hops, the swap and the optimizer.
"""

import math
from collections import defaultdict
from typing import NamedTuple

from msgspec import Struct

from headrace.core.layout import MAX_SLICE_BYTES, Routes
from headrace.core.settings.config import Config
from headrace.core.transfer.chunks import MOST_SHARES
from headrace.protocol.recovery.commits import LEAST_SHARE_BYTES

# Costs on one core, as measured on loopback.
MESSAGE_S = 0.0002
SWAP_S = 0.005
SLICE_BYTES_S = 2e9  # a stager's slices, each way on each network card, however fast that is
STAGE_S, STAGE_BYTES_S = 0.0013, 700e6  # for one slice to be sent, checked, summed and handed between threads
SUM_BYTES_S = 7.6e9  # of the gradients of a node's several trainers, on four threads
ADOPT_BYTES_S = 5e9  # of weights: what is left after the decision for a trainer that steps ahead
LOOP_S = 0.003  # a trainer's own Python, from an update to its next forward pass
FILE_BYTES_S = 0.38e9  # a keeper fetches, decrypts, checks and writes a checkpoint

CONTROL_HOPS = 4  # through a relay each time: offered or held, and decided
BACKWARD_SHARE = 2 / 3  # of the compute
STATE_COPIES = 3  # of the weights: themselves and Adam's two moments


class Rates(NamedTuple):
    """Of one process, in bytes of its float32 shard a second."""

    write: float  # a hook scales a gradient into its slot, and hashes it
    check: float  # hashing the gradient again
    adam: float
    digest: float  # this and the next two are in bytes of the state
    copy: float
    save: float
    widen: float  # a mean from a narrow wire
    upload: float = math.inf  # a mean, in bytes on the wire


# Those of GPUs are worked out from a bus of 50 GB/s, or 10 with no pinning, and memory of 4 TB/s.
RATES = {  # by whether it is a teammate, and on a GPU
    (False, False): Rates(5e9, 10e9, 2e9, 24e9, 12e9, 1.5e9, 10e9),
    (True, False): Rates(5e9, 10e9, 2e9, 15e9, 5e9, 0.55e9, 3e9),
    (False, True): Rates(50e9, 500e9, 400e9, 300e9, 2000e9, 1.3e9, 2000e9, 50e9),
    (True, True): Rates(3.3e9, 5e9, 400e9, 500e9, 2000e9, 0.7e9, 2e9, 10e9),
}


class Job(Struct, frozen=True):
    feeders: int
    ranks: int  # for each feeder
    step_bytes: float  # for each feeder
    step_s: float
    sample_bytes: float
    trainers: int  # a team counts as one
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
    trainers_per_node: int = 1
    team: int = 1  # processes in a trainer, each with an equal shard
    on_gpus: bool = False
    runs: int = 1  # on the stream, each like this one

    @property
    def nodes(self) -> int:
        """Of trainers, each with a stager."""
        return -(-self.trainers // self.trainers_per_node)

    @property
    def on_a_node(self) -> int:
        return min(self.trainers, self.trainers_per_node)

    @property
    def model_bytes(self) -> int:
        return 4 * self.parameters

    @property
    def state_bytes(self) -> int:
        return STATE_COPIES * self.model_bytes

    @property
    def waiting_steps(self) -> int:
        """In a ring, beside the latest. Ids are matched only once the step after the target has begun."""
        return self.targets * self.target_after + self.matches_ids


class Network(Struct, frozen=True):
    link_bytes_s: float  # of one network card
    round_trip_s: float
    slowest_link_bytes_s: float = math.inf  # of any trainer node's cards together, if that is less


Stage = dict[tuple[int, int], float]  # how long the slices take that go from one stager to another


def trip_s(routes: Routes, network: Network) -> float:
    """The slice that is written last is copied to its root and back, one copy after another."""
    along_row = (max(map(len, routes.present)) - 1) * routes.bounds(0)[1]
    along_column = (len(routes.groups) - 1) * routes.parts(0)[0].hi
    return 2 * (along_row + along_column) * routes.model.nbytes / routes.model.elements / network.link_bytes_s


def tail_s(job: Job, routes: Routes, exchange_s: float, stages: int, network: Network) -> float:
    """What a version takes beyond the compute."""
    wire_bytes = routes.model.nbytes
    rates, shard = RATES[job.team > 1, job.on_gpus], job.model_bytes / job.team
    hop_s, digest_s = network.round_trip_s / 2 + MESSAGE_S, STATE_COPIES * shard / rates.digest
    is_narrow = wire_bytes < job.model_bytes
    optimizer_s = wire_bytes / job.team / rates.upload + is_narrow * shard / rates.widen
    optimizer_s += shard / rates.adam + digest_s
    copy_s = STATE_COPIES * shard / rates.copy
    repeat_s = (job.trainers == 1) * (copy_s + digest_s + optimizer_s)  # nobody else confirms its step
    stage_s = hop_s + STAGE_S + min(wire_bytes / job.layers, MAX_SLICE_BYTES) / STAGE_BYTES_S

    def left_over(work_s: float) -> float:
        """Of work that is done layer by layer, and can begin once the first layer's gradient is there."""
        return max(work_s / job.layers, work_s - BACKWARD_SHARE * job.compute_s * (1 - 1 / job.layers))

    written_s = left_over(shard / rates.write)
    on_node_s = left_over((job.on_a_node > 1) * job.on_a_node * wire_bytes / SUM_BYTES_S)
    last_s = max(exchange_s / job.layers, trip_s(routes, network))
    summed_s = max(max(written_s, on_node_s) + last_s, left_over(exchange_s))
    summed_s += stages * stage_s
    # A trainer that steps ahead checks only its weights.
    offered_s = written_s + shard / rates.check + digest_s / (STATE_COPIES if job.step_ahead else 1)
    decided_s = max(summed_s, offered_s) + CONTROL_HOPS * hop_s + SWAP_S + network.round_trip_s
    if job.step_ahead:
        stepped_s = max(summed_s + optimizer_s / job.layers, left_over(optimizer_s))
        return max(decided_s, stepped_s) + shard / ADOPT_BYTES_S + copy_s + repeat_s + LOOP_S
    return decided_s + copy_s + optimizer_s + repeat_s + LOOP_S


class CheckpointCost(NamedTuple):
    takes_s: float  # until the keepers have it
    delays_s: float  # the versions


def checkpoint_cost(config: Config, job: Job, network: Network, exchange_share: float) -> CheckpointCost:
    """Each donor saves while it computes, and sends its share to every keeper beside its slices."""
    rates, shard = RATES[job.team > 1, job.on_gpus], job.state_bytes / job.team
    donors = max(1, min(job.state_bytes // LEAST_SHARE_BYTES, MOST_SHARES, job.nodes))
    checked_s, saved_s = 2 * shard / rates.digest, shard / rates.save
    sent_s = len(config.run.keepers) * job.state_bytes / donors / network.link_bytes_s
    stored_s = max(sent_s, job.state_bytes / min(network.link_bytes_s, FILE_BYTES_S))
    # A team's passes on CPUs take longer by all of its save. It streams, so keepers do not wait for its step.
    # A lone GPU's state comes to the host before its loop goes on.
    hidden_s = job.compute_s if job.on_gpus == (job.team > 1) else 0.0
    delays_s = checked_s + max(0.0, saved_s - hidden_s) + sent_s * exchange_share
    return CheckpointCost(checked_s + max(saved_s, (job.team == 1) * job.compute_s) + stored_s, delays_s)


def unread_bytes(job: Job, network: Network) -> float:
    """Of a snapshot that a team streams: what is left when its gradient is ready, which it must then hold."""
    reading_s = job.compute_s - job.state_bytes / job.team / RATES[True, job.on_gpus].save
    return max(0.0, job.state_bytes - max(0.0, reading_s) * min(network.link_bytes_s, FILE_BYTES_S))


def stages_of(routes: Routes, network: Network, cards: int) -> tuple[Stage, Stage]:
    """From members to owners, and from owners to roots.

    Every node sends to its row, so that stage waits for the slowest link. Roots have usual ones.
    """
    itemsize = routes.model.nbytes / routes.model.elements
    slices_bytes = [(hi - lo) * itemsize for lo, hi in map(routes.bounds, range(routes.slices))]
    parts = [routes.parts(piece) for piece in range(routes.slices)]
    usual_bytes_s = cards * min(network.link_bytes_s, SLICE_BYTES_S)
    slowest_bytes_s = min(network.slowest_link_bytes_s, usual_bytes_s)
    rows: Stage = defaultdict(float)
    columns: Stage = defaultdict(float)
    for group in routes.groups:
        owned_s: dict[int, float] = defaultdict(float)
        for piece, nbytes in enumerate(slices_bytes):
            owned_s[owner := routes.owner(group, piece)] += nbytes / slowest_bytes_s + MESSAGE_S
            for lo, hi, root in parts[piece]:
                if owner != root:
                    columns[owner, root] += (hi - lo) * itemsize / usual_bytes_s + MESSAGE_S
        rows |= {(m, owner): s for owner, s in owned_s.items() for m in routes.present[group] if m != owner}
    return rows, columns


def busiest(stage: Stage) -> float:
    """The longest that one stager sends, or receives."""
    busy_s: dict[tuple[str, int], float] = defaultdict(float)
    for (sender, receiver), seconds in stage.items():
        busy_s["sends", sender] += seconds
        busy_s["receives", receiver] += seconds
    return max(busy_s.values(), default=0.0)
