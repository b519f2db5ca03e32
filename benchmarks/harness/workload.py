"""A workload file, and the load that follows from it. Everything random comes from its seed."""

import math
import tomllib
from pathlib import Path
from statistics import NormalDist
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

WORKLOADS = Path(__file__).parent.parent / "workloads"
MB = 1e6
WORD_BYTES = 8
LENGTHS = 4099  # in a ragged kind's table

Count = Annotated[int, Meta(ge=1)]
Positive = Annotated[float, Meta(gt=0)]
NotNegative = Annotated[float, Meta(ge=0)]


class Section(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Field(Section, frozen=True):
    name: str
    dtype: str
    shape: tuple[Count, ...]  # of one row

    def __post_init__(self) -> None:
        if self.row_bytes % WORD_BYTES:
            raise ValueError(f"make a row of {self.name!r} a multiple of {WORD_BYTES} bytes")

    @property
    def row_bytes(self) -> int:
        return np.dtype(self.dtype).itemsize * math.prod(self.shape)


class Kind(Section, frozen=True):
    name: str
    share: Positive  # of the samples
    fields: Annotated[tuple[Field, ...], Meta(min_length=1)]
    mean_rows: Count | None = None  # makes it ragged: from 0 to twice this. Otherwise a sample is one row.
    rows_sigma: Positive | None = None  # makes the ragged lengths log-normal instead, with this sigma

    def lengths(self) -> NDArray[np.float64]:
        """Evenly spaced quantiles of a sample's number of rows, in ascending order."""
        if not self.mean_rows:
            return np.ones(1)
        if not self.rows_sigma:
            return np.linspace(0, 2 * self.mean_rows, LENGTHS).round()
        normal = np.array([NormalDist().inv_cdf((i + 0.5) / LENGTHS) for i in range(LENGTHS)])
        lengths = np.exp(self.rows_sigma * normal)
        return (lengths / lengths.mean() * self.mean_rows).round()

    @property
    def largest_bytes(self) -> int:
        return int(self.lengths()[-1]) * self.row_bytes

    @property
    def row_bytes(self) -> int:
        return sum(field.row_bytes for field in self.fields)


class Simulation(Section, frozen=True):
    ranks: Count
    feeders: Count
    step_s: Positive  # all ranks put at the same moments, this far apart
    overload: Positive | None = None  # the load, over what the trainers could take
    step_mb: Positive | None = None  # or else the load outright, over all ranks
    spread: NotNegative = 0.0  # the sigma of the ranks' log-normal loads
    heavy_ranks: Annotated[int, Meta(ge=0)] = 0
    heavy_factor: Positive = 1.0
    move_every_steps: Count | None = None  # each rank's load then passes to the next rank
    burst_steps: tuple[int, ...] = ()
    burst_factor: Positive = 1.0  # how many times the load those steps have
    reserve_steps: NotNegative = 1.0  # how many steps' worth of room a rank reserves
    pool_kb: Count = 4096  # see samples.py

    def __post_init__(self) -> None:
        if (self.overload is None) == (self.step_mb is None):
            raise ValueError("give either overload or step_mb")


class Training(Section, frozen=True):
    trainers: Count
    stagers: Count
    parameters: Count
    batch: Count
    compute_ms: NotNegative  # for a full batch; a smaller one takes less, in proportion
    replay_share: Annotated[float, Meta(ge=0, lt=1)]
    checkpoint_every_s: Positive
    layers: Count | None = None  # if given, gradients appear one layer at a time: see layered.py
    trainer_options: dict[str, Any] = {}  # more keyword arguments for `headrace.Trainer`; needs `layers`
    by_bytes: bool = False  # a full batch is the bytes of `batch` mean samples, and compute follows bytes
    by_count: bool = False  # with `by_bytes`, a batch is still limited to `batch` samples, and not by bytes
    first_batch_s: NotNegative = (
        0.0  # if not 0, each trainer's first batch takes this long, as if it compiled
    )
    slow_every: Count | None = None  # one trainer in this many is slow
    slow_factor: Positive = 1.0  # how many times as long a slow trainer computes
    noise: NotNegative = 0.0  # the sigma of a log-normal factor, with mean 1, on each batch's compute
    accumulate: Count | None = None  # Headrace's loop accumulates for the usual time of so many batches
    at_step: bool = False  # for uneven/learner.py: no hook sees a gradient before `step`
    hooked: bool = False  # for the same: the optimizer has a hook, which only reads

    def __post_init__(self) -> None:
        if self.trainer_options and not self.layers:
            raise ValueError("give layers, because only the layered trainer takes trainer_options")

    def slowness(self, trainer: int) -> float:
        slow = self.slow_every and trainer % self.slow_every == self.slow_every - 1
        return self.slow_factor if slow else 1.0


class Gloo(Section, frozen=True):
    """The settings of DDP over Gloo for a layered model."""

    bucket_mb: Positive = 25.0
    links: Count = 1  # how many times the network interface is named, each with links and threads of its own
    lazy_init: bool = True  # TORCH_GLOO_LAZY_INIT
    congestion_control: str = "cubic"
    row: Count | None = None  # if given, rows of so many trainers sum first, and then columns: see gloo.py


class Torchft(Section, frozen=True):
    """The size of torchft's sums, and how long it waits before it goes on without a replica."""

    bucket_mb: Positive = 4.0
    sum_ms: Count = 250  # for a peer, within a sum
    heartbeat_ms: Count = 200  # for a sign of life
    join_ms: Count = 1000  # for a live replica to ask for the next quorum


class Peer(Section, frozen=True):
    """The best settings found for SST into DDP on this workload."""

    piece_kb: Count = 4096
    unshed_steps: Annotated[int, Meta(ge=0)] = 0  # the first steps are sent whole, to fill the buffers sooner
    gloo: Gloo = Gloo()
    torchft: Torchft = Torchft()


class Fault(Section, frozen=True):
    """Strikes a random process of the role. A node is a stager with its trainers; a keeper takes its etcd."""

    action: Literal["pause", "kill"]
    role: Literal["rank", "feeder", "stager", "trainer", "every_trainer", "node", "keeper", "active_keeper"]
    first_s: NotNegative  # after the window opens
    every_s: Positive | None = None
    for_s: NotNegative = 0.0  # how long it stays paused, or dead

    def __post_init__(self) -> None:
        if (self.action, self.role) == ("kill", "rank"):
            raise ValueError("pause the rank instead, because a dead one would change the load")


class Workload(Section, frozen=True):
    seed: Annotated[int, Meta(ge=0)]
    seconds: Positive
    keepers: Count
    simulation: Simulation
    kinds: Annotated[tuple[Kind, ...], Meta(min_length=1)]
    training: Training
    faults: tuple[Fault, ...] = ()
    settings: dict[str, dict[str, Any]] = {}  # for run.toml
    peer: Peer = Peer()

    def __post_init__(self) -> None:
        if not math.isclose(sum(kind.share for kind in self.kinds), 1):
            raise ValueError("make the kinds' shares add up to 1")
        if self.simulation.overload and not self.training.compute_ms:
            raise ValueError("give step_mb, because trainers that do not compute cannot be overloaded")

    @property
    def steps(self) -> int:
        return math.ceil(self.seconds / self.simulation.step_s)

    @property
    def sample_bytes(self) -> float:
        """The mean over all that is offered."""
        return sum(kind.share * kind.row_bytes * (kind.mean_rows or 1) for kind in self.kinds)

    @property
    def batch_bytes(self) -> int:
        return round(self.training.batch * self.sample_bytes)

    def compute_s(self, trainer: int, number: int, samples: int, nbytes: int) -> float:
        """How long this trainer computes on its batch of this number."""
        training = self.training
        if number == 1 and training.first_batch_s:
            return training.first_batch_s
        work = nbytes / self.batch_bytes if training.by_bytes else samples / training.batch
        if sigma := training.noise:
            work *= np.random.default_rng([self.seed, trainer, number]).lognormal(-(sigma**2) / 2, sigma)
        return work * training.slowness(trainer) * training.compute_ms / 1000

    @property
    def capacity_bytes_s(self) -> float:
        """The fresh bytes that the trainers could take if they did nothing but compute."""
        training = self.training
        if not training.compute_ms:
            return math.inf
        speed = sum(1 / training.slowness(trainer) for trainer in range(training.trainers))
        fresh = speed * training.batch * (1 - training.replay_share)
        return fresh * self.sample_bytes / (training.compute_ms / 1000)

    @property
    def step_bytes(self) -> float:
        simulation = self.simulation
        if simulation.step_mb:
            return simulation.step_mb * MB
        return simulation.overload * self.capacity_bytes_s * simulation.step_s

    def counts(self, step: int) -> NDArray[np.int64]:
        """How many samples are put at this step, by rank and kind."""
        simulation = self.simulation
        rng = np.random.default_rng(self.seed)
        loads = rng.lognormal(0, simulation.spread, simulation.ranks)
        loads[rng.choice(simulation.ranks, simulation.heavy_ranks, replace=False)] *= simulation.heavy_factor
        if simulation.move_every_steps:
            loads = np.roll(loads, step // simulation.move_every_steps)
        samples = loads / loads.sum() * self.step_bytes / self.sample_bytes
        if step in simulation.burst_steps:
            samples *= simulation.burst_factor
        return np.outer(samples, [kind.share for kind in self.kinds]).round().astype(np.int64)

    def run_settings(self) -> dict[str, dict[str, Any]]:
        """What run.toml says."""
        settings = {section: dict(values) for section, values in self.settings.items()}
        settings.setdefault("run", {})["seed"] = self.seed
        settings.setdefault("training", {}).update(
            replay_share=self.training.replay_share, checkpoint_every_s=self.training.checkpoint_every_s
        )
        return settings


def parse_options(words: list[str]) -> dict[str, Any]:
    """From a command line's words such as `step_ahead=true`. Each value is written as in TOML."""
    try:
        return tomllib.loads("\n".join(words))
    except ValueError as error:
        raise SystemExit(f"Write each option as KEY=VALUE, with a value as in TOML: {error}.") from None


def changed(workload: Workload, changes: dict[str, Any]) -> Workload:
    """With the keys of `changes`, which is laid out as a workload file is, in place of its own."""

    def merged(old: Any, new: Any) -> Any:
        if isinstance(old, dict) and isinstance(new, dict):
            return old | {key: merged(old.get(key), value) for key, value in new.items()}
        return new

    try:
        return msgspec.convert(merged(msgspec.to_builtins(workload), changes), Workload)
    except msgspec.ValidationError as error:
        raise SystemExit(f"Correct the change to the workload: {error}.") from None


def load_workload(path: Path) -> Workload:
    try:
        return msgspec.convert(tomllib.loads(path.read_text()), Workload)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise SystemExit(f"Correct the workload {path}: {error}.") from None
