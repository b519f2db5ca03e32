"""Divides a node's one memory setting among all that Headrace allocates there.

On a trainer node the copies of the model come first, since training cannot do without them, and samples get
the rest. A buffer whose size is set in run.toml keeps that size. Everything here is a ceiling: memory is
touched only when the load needs it.

Large batches take their room from the buffers, down to a quarter of those. Beyond that a limit cuts them.
So do the weights for followers, but they come last: where they do not fit, there are none.

A buffer holds one sample however small it is, and so does a batch. So a limit also says how large a sample
may be.
"""

import math
from bisect import bisect_left
from typing import NamedTuple

from headrace.core.settings.config import MB, Config

TRAINER_NODE_SHARE, SIMULATION_NODE_SHARE = 1 / 2, 1 / 4  # of a node's memory, unless run.toml has a figure
USUAL_NODE_BYTES = 4096 * MB  # where no machine is known
PROCESS_BYTES = 64 * MB  # a stager or a feeder that holds nothing, with its links' buffers

# Vectors of the size of a gradient on the wire. A stager has the mean that is arriving, that of a plan that
# was replaced, and the slices that it sums. A trainer has its slot, and the last one, which links may still
# be sending from.
STAGER_VECTORS, TRAINER_VECTORS = 4, 2
# Copies of the weights and the optimizer's state. A snapshot is held by the stager, and by a trainer both as
# bytes and as tensors while it is loaded. Its copy of the last agreed state is dropped first, so that shares
# their room. A trainer that steps ahead also has its spares.
STAGER_STATES, TRAINER_STATES = 1, 2

LEAST_UPDATES, MOST_UPDATES = 2, 256  # in the log
MOST_KEPT_UPDATES, KEPT_OVERHEAD_BYTES = 8192, 4096  # beside the log, for a replay; and the objects of each
JOINING_UPDATES = 16  # however large they are, a joiner needs those made while its snapshot travels
LOG_BYTES, HELD_OUT_BYTES = 256 * MB, 64 * MB  # unless that is more than a sixteenth
HELD_OUT_SHARE = 1 / 3  # of the samples' memory: the most that large held-out ones get beyond that
LEAST_SAMPLE_BYTES = 32 * MB
SAMPLE_OVERHEAD = (
    1.25  # blocks on their way through, the gaps between blocks, and trainers' copies of batches
)
BATCH_SHARE = 0.1  # of the samples' memory: the half of that overhead which is for batches
LEAST_BUFFER_SHARE, LEAST_BATCH_ROOM_BYTES = 0.25, 8 * MB
BLOCK_OBJECTS_BYTES = 2048  # a block's Python objects, beyond what its buffer counts
LARGE_BYTES = 2 * MB  # a block with more is a single sample. Any other fits wherever a model does.
PASSING_SAMPLES = 2  # large ones: one that arrives, and one that is passed on
LEAST_RING_BYTES = MB
LEAST_BORROWED_BYTES = 8 * MB  # out of a feeder's PROCESS_BYTES, so that full rings can still empty


class Models(NamedTuple):
    """The replicas on one trainer node."""

    vector_bytes: int = 0
    state_bytes: int = 0
    trainers: int = 0
    stepping_ahead: int = 0  # how many of them
    batch_bytes: int = 0  # all that their batches take: see batch_copies
    followed_bytes: int = 0  # the stager's copies of their weights, for followers
    held_out_bytes: int = 0  # what enough held-out samples to score them on would take
    sample_bytes: int = 0  # the largest that has come, if it is large and there is a limit
    kept_bytes: int = 0  # the updates that are kept for a replay

    @property
    def nbytes(self) -> int:
        """Besides the log, and besides what a plain training loop would hold."""
        vectors = STAGER_VECTORS + TRAINER_VECTORS * self.trainers
        states = STAGER_STATES + TRAINER_STATES * self.trainers + self.stepping_ahead
        return vectors * self.vector_bytes + states * self.state_bytes


class Budget(NamedTuple):
    unseen_bytes: float
    reservoir_bytes: float
    held_out_bytes: float
    log_updates: int
    backlog_updates: int  # the most that are held for one trainer that is paused or joining
    error: str  # why these models do not fit
    kept_updates: int = 0  # the most beside the log: see protocol/recovery/kept_updates.py

    @property
    def unchecked_updates(self) -> int:
        """The most that are kept for another node to check. A trainer that is ahead has no backlog."""
        return max(self.log_updates, self.backlog_updates)

    @property
    def transit_bytes(self) -> float:
        """For blocks on their way in or through: the half of the overhead that is not for batches."""
        return BATCH_SHARE * SAMPLE_OVERHEAD * (self.unseen_bytes + self.reservoir_bytes)


def divide_trainer_node(config: Config, node_bytes: float, models: Models) -> Budget:
    """`node_bytes` is all that the node has.

    A figure in run.toml is a limit. The default share is only an aim, which a large model may exceed.
    """
    return _divide(config, node_bytes, models)[0]


def batch_room_bytes(config: Config, node_bytes: float, models: Models) -> float:
    """The most that `Models.batch_bytes` may be."""
    return _divide(config, node_bytes, models)[1] if config.staging.memory_mb else math.inf


def most_sample_bytes(config: Config, node_bytes: float, models: Models) -> float:
    """The largest for which the node has room, in each buffer and alone in each batch."""

    def is_too_large(mb: int) -> bool:
        with_it = models._replace(sample_bytes=mb * MB, held_out_bytes=0)
        return _least_batch_bytes(with_it) > batch_room_bytes(config, node_bytes, with_it)

    if not (limit_mb := math.ceil(config.staging.memory_mb)):
        return math.inf
    return max(LARGE_BYTES, bisect_left(range(1, limit_mb), True, key=is_too_large) * MB)


def _least_batch_bytes(models: Models) -> int:
    return batch_copies(1) * max(1, models.trainers) * models.sample_bytes


def shared_bytes(config: Config, node_bytes: float, models: Models) -> float:
    """Beyond this, the stager's shared memory keeps no page that it is not using."""
    aim = config.staging.memory_mb * MB or TRAINER_NODE_SHARE * node_bytes
    trainers = (TRAINER_STATES * models.trainers + models.stepping_ahead) * models.state_bytes
    most = aim - PROCESS_BYTES - trainers - models.batch_bytes / 2
    settled = SAMPLE_OVERHEAD * (config.staging.unseen_mb + config.staging.reservoir_mb) * MB
    return most if config.staging.memory_mb else max(most, settled + 2 * models.nbytes)


def headroom(config: Config, node_bytes: float, models: Models) -> float:
    """The node has room for so many times the buffers whose sizes run.toml sets."""
    return _divide(config, node_bytes, models)[3]


def room_for(size_bytes: float, times: float, held_bytes: int, blocks: int) -> float:
    """What a buffer of this size may hold, if it may take so many times that with its blocks' objects."""
    room, objects = size_bytes * times, BLOCK_OBJECTS_BYTES * blocks
    return min(size_bytes, max(room - objects, room * held_bytes / max(1, held_bytes + objects)))


def fits_followers(config: Config, node_bytes: float, models: Models) -> bool:
    """Whether `Models.followed_bytes` leaves the buffers their least share, and the batches whole."""
    return models.followed_bytes <= _divide(config, node_bytes, models)[2] or not config.staging.memory_mb


def _divide(config: Config, node_bytes: float, models: Models) -> tuple[Budget, float, float, float]:
    """With the room for batches, that for followers, and the `headroom`."""
    staging, vector = config.staging, max(1, models.vector_bytes)
    limit = staging.memory_mb * MB or node_bytes
    aim = staging.memory_mb * MB or TRAINER_NODE_SHARE * node_bytes
    log_bytes = config.training.update_log_mb * MB or min(LOG_BYTES, aim / 16)
    log = min(MOST_UPDATES, max(LEAST_UPDATES, int(log_bytes / vector)))
    held_out = staging.held_out_mb * MB or min(HELD_OUT_BYTES, aim / 16)
    unseen, reservoir = staging.unseen_mb * MB, staging.reservoir_mb * MB
    replays, holds_out = config.training.replay_share > 0, config.training.holds_out

    taken = PROCESS_BYTES + models.nbytes + log * models.vector_bytes
    settled = SAMPLE_OVERHEAD * (unseen + reservoir * replays + held_out * holds_out)
    open_buffers = (not unseen) + (replays and not reservoir)
    least: float = taken + models.trainers * LEAST_UPDATES * vector
    if staging.memory_mb:
        least += settled + bool(open_buffers) * SAMPLE_OVERHEAD * LEAST_SAMPLE_BYTES
    # Trainers that are behind may have up to half of what is spare.
    affordable = LEAST_UPDATES + int(max(0, limit - least) / 2 / vector / max(1, models.trainers))
    backlog = min(max(log, JOINING_UPDATES), affordable)
    # As much again as the log may have, or else one update, but only a quarter of what is spare.
    kept_each = vector + KEPT_OVERHEAD_BYTES
    kept_bytes = log_bytes if config.training.update_log_mb else max(log_bytes, min(kept_each, aim / 16))
    kept_updates = min(MOST_KEPT_UPDATES, int(min(kept_bytes, max(0, limit - least) / 4) / kept_each))
    left = aim - taken - settled - models.trainers * backlog * models.vector_bytes - models.kept_bytes
    sample, sizes = models.sample_bytes, (unseen, reservoir * replays, held_out * holds_out)
    left -= PASSING_SAMPLES * sample + sum(max(0.0, sample - size) for size in sizes if size)
    least_open = SAMPLE_OVERHEAD * max(LEAST_SAMPLE_BYTES, open_buffers * sample)
    if not staging.held_out_mb:
        least_batch = _least_batch_bytes(models)  # which must still fit beside the buffers' least share
        needed = max(least_open + least_batch, least_batch / (1 - LEAST_BUFFER_SHARE))
        spare_share = HELD_OUT_SHARE * (left - needed) / SAMPLE_OVERHEAD
        more = max(0.0, min(models.held_out_bytes - held_out, spare_share))
        held_out += more
        settled, left = settled + SAMPLE_OVERHEAD * more, left - SAMPLE_OVERHEAD * more
    kept = max(least_open, LEAST_BUFFER_SHARE * left) if open_buffers else 0.0
    spare = left + settled - (1 - BATCH_SHARE) * (kept + settled)
    rooms = max(LEAST_BATCH_ROOM_BYTES, spare), min(left - kept, spare - models.batch_bytes)
    beside_followers = left - models.followed_bytes
    beside_batches = (beside_followers + settled - models.batch_bytes) / (1 - BATCH_SHARE) - settled
    left = max(min(left, kept), min(beside_followers, beside_batches))
    each = max(LEAST_SAMPLE_BYTES, left / SAMPLE_OVERHEAD) / max(1, open_buffers)
    error = _too_large(config, least, limit, models) if least > limit else ""
    times = 1 + max(0.0, min(beside_followers, beside_batches)) / max(1.0, settled)
    budget = Budget(unseen or each, reservoir or each, held_out, log, backlog, error, kept_updates)
    return budget, *rooms, times


def batch_copies(outstanding: int) -> int:
    """How many times a batch's bytes a trainer takes. It always asks for one ahead.

    The stager keeps each outstanding batch's blocks, though they have left its buffer. The trainer has a copy
    of each, and its loop still holds the batch before.
    """
    return 2 * max(2, outstanding) + 1


def ring_bytes(config: Config, node_bytes: float, ranks: int, tables_bytes: int = 0) -> int:
    """The most data in the ring of one of a node's ranks. clients/c/src/memory.c does the same."""
    simulation = config.simulation
    if simulation.ring_mb and not simulation.memory_mb:
        return int(simulation.ring_mb * MB)
    share = share_bytes(config, node_bytes, ranks, tables_bytes)
    return min(share, int(simulation.ring_mb * MB) or share)


def share_bytes(config: Config, node_bytes: float, ranks: int, tables_bytes: int) -> int:
    """As `ring_bytes`, but by the node's memory alone."""
    total = simulation_bytes(config, node_bytes)
    for_feeder = max(PROCESS_BYTES, total // 8)  # it cuts tiles out of the rings into memory of its own
    return max(LEAST_RING_BYTES, (total - for_feeder) // ranks - tables_bytes)


def simulation_bytes(config: Config, node_bytes: float) -> int:
    """For a node's rings and its feeder."""
    return int(config.simulation.memory_mb * MB or SIMULATION_NODE_SHARE * node_bytes)


def borrowing_bytes(total_bytes: float, rings_bytes: int) -> float:
    """For the cells that a feeder has from other nodes, and the samples that it makes of them."""
    return LEAST_BORROWED_BYTES + max(0, total_bytes - PROCESS_BYTES - rings_bytes)


def mappable_ring_bytes(config: Config, address_space_left: int) -> int:
    """Under `ulimit -v` a ring's untouched pages count too, and the simulation may not have allocated yet."""
    return max(LEAST_RING_BYTES, address_space_left // (2 if config.simulation.ring_mb else 8))


def _too_large(config: Config, least: float, limit: float, models: Models) -> str:
    need = (
        f"With this model and {models.trainers} trainer(s), Headrace needs at least "
        f"{-(-least // MB):,.0f} MB on the node beside the model and its optimizer"
    )
    if config.staging.memory_mb:
        return f"{need}: raise staging.memory_mb from {config.staging.memory_mb:g}, or train a smaller model."
    return (
        f"{need}, and the node has {limit // MB:,.0f} MB: give it more memory or fewer trainers, "
        "or train a smaller model. If it does have more, say so with staging.memory_mb."
    )
