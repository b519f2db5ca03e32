"""What each observed process writes down: one file a process, one JSON line an event.

A process can die between any two lines. So what it is about to do is written before the call, and the
result after it; a reader takes an intent with no result as "may or may not have happened". Each line is one
`write`, and only a file's last line can be torn.
"""

import os
import secrets
import socket
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

Sample = tuple[int, int, int, str, int]  # rank, incarnation, step, kind, index
Lot = tuple[int, int, int, str]


class Event(msgspec.Struct, tag=True, omit_defaults=True):
    pass


class Started(Event):
    role: str
    name: str
    host: str
    pid: int
    token: int


class Putting(Event):
    """`life` is the observer's own name for an incarnation; the samples' bytes depend on it."""

    rank: int
    life: int
    step: int
    kind: str
    count: int
    origin: tuple[int, ...] | None = None  # if it is one of the step's several boxes,
    first: int = 0  # and how many samples the earlier ones had


class Put(Event):
    lot: Lot
    offered: int
    kept: int
    dropped: dict[str, int]
    kept_indices: list[int]
    dropped_indices: dict[str, list[int]]
    first: int = 0


class Staged(Event):
    lot: Lot


class Blocked(Event):
    """The time that one step, or the opening or closing, spent in Headrace's calls."""

    what: str
    raw_ms: float
    excused_ms: float


class Raised(Event):
    error: str


class Finished(Event):
    pass


class State(msgspec.Struct, frozen=True, array_like=True):
    weights: str  # with the buffers
    optimizer: str  # with the scheduler


class Offered(Event):
    trainer: str
    number: int
    base: int
    state: State
    fresh: list[Sample]
    replayed: list[Sample]
    poisoned: bool = False
    slow: bool = False
    habit: str = ""  # how a layered trainer steps, and how it makes its gradient
    mark: float | None = None  # the metric that it gave


class Stepped(Event):
    trainer: str
    number: int
    status: str
    version: int | None
    holds: int
    fresh: int
    time: float = msgspec.field(default_factory=time.time)


class Moved(Event):
    """`witness` is what the optimizer was handed, folded: see `witness.fold`."""

    version: int
    how: str
    state: State
    gradient: str = ""
    witness: list[bytes] = []
    time: float = msgspec.field(default_factory=time.time)
    main: bool = False  # it was the one to log this update
    rate: float = 0.0  # the learning rate that it then had


class Evaluated(Event):
    version: int
    loss: float
    samples: list[Sample]


class SawCommit(Event):
    version: int


class SawLife(Event):
    rank: int
    incarnation: int
    life: int


class Damaged(Event):
    """A delivered sample was not what was put."""

    what: str


class Tampered(Event):
    """The script changed its own weights, on purpose."""


class Retuned(Event):
    """The script was started with a lower learning rate than the run had before it was resumed."""

    rate: float


class Setup(Event):
    """Written by whoever runs the whole system, and so knows every fault that there was."""

    nodes: int
    overload: float
    checkpoint_every_s: float
    wire_dtype: str = "float32"
    held_out_share: float = 0.0
    held_out_steps: int = 1


class Fault(Event):
    what: str


class FeedersSurvived(Event):
    """Whatever else went wrong, the run's first feeders were still there when it was told to finish."""


class Calm(Event):
    seconds: float
    commits: int


class Stuck(Event):
    what: str


class Usage(Event):
    """One process's peaks, as the operating system tells them."""

    name: str
    sockets: int
    memory_bytes: int


class Litter(Event):
    what: str


class Grew(Event):
    """Something did not stay flat."""

    what: str


DECODER = msgspec.json.Decoder(
    Started | Putting | Put | Staged | Blocked | Raised | Finished | Offered | Stepped | Moved | SawCommit
    | SawLife | Damaged | Tampered | Setup | Fault | Calm | Stuck | Usage | Litter | Evaluated | Grew
    | FeedersSurvived | Retuned
)  # fmt: skip


class Recorder:
    """Set OBSERVER_SYNC=1 where the records themselves must survive a power loss."""

    def __init__(self, directory: Path, role: str, name: str) -> None:
        self.token = secrets.randbits(48)
        flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        if os.environ.get("OBSERVER_SYNC"):
            flags |= os.O_DSYNC
        directory.mkdir(parents=True, exist_ok=True)
        self._fd = os.open(directory / f"{role}.{name}.{self.token:012x}.jsonl", flags, 0o644)
        self.write(Started(role, name, socket.gethostname(), os.getpid(), self.token))

    def write(self, event: Event) -> None:
        os.write(self._fd, msgspec.json.encode(event) + b"\n")

    def close(self) -> None:
        os.close(self._fd)


def read_all(directories: Iterable[Path]) -> Iterator[list[Event]]:
    """Each process's events. Of several copies of one file, fetched at different times, the longest."""
    paths = sorted((p for d in directories for p in d.rglob("*.jsonl")), key=lambda p: p.stat().st_size)
    for _, path in sorted({p.name: p for p in paths}.items()):
        *lines, _torn = path.read_bytes().split(b"\n")
        if lines:
            yield [DECODER.decode(line) for line in lines]
