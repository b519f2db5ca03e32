"""What a trainer asks of its team, with the answers for one that is alone. teammate.py has the others."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from time import monotonic
from typing import Any, Protocol, TypeVar

from torch import Tensor

from headrace.core.columns import Bytes
from headrace.core.messages import BatchRef, Message, Slot, WantBatch
from headrace.core.monitoring.measures import Measures
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.trainer.batch import Batch, Placement
from headrace.trainer.loop.access import Access
from headrace.trainer.state.replica import TorchReplica
from headrace.transport.blocking import Connection

T = TypeVar("T")


class Line(Protocol):
    """A `Connection`, or a team's relay of one."""

    shared_fd: int | None

    def send(self, message: Message, *payload: Any) -> None: ...

    def receive(self, timeout_s: float) -> tuple[Message, Bytes] | None: ...

    def fileno(self) -> int: ...

    def close(self) -> None: ...


class Team:
    is_captain = True
    data_size = 1  # among how many a batch is divided
    shares_rows = False  # whether a teammate gets the same rows
    limits = WantBatch(0)  # of each one's part, in the latest loop

    def __init__(self) -> None:
        self.access = Access()

    def now(self) -> float:
        return monotonic()

    def agree(self, find: Callable[[], T]) -> T:
        """What the captain finds, or its error."""
        return find()

    def any(self, is_so: bool) -> bool:
        return is_so

    def call(self, name: str, leave: Callable[[], None]) -> AbstractContextManager[None]:
        """Surrounds one of the loop's calls, which the whole team must make, unless one has closed."""
        return nullcontext()

    def computing(self) -> AbstractContextManager[None]:
        """Surrounds the taking of a batch, and the loop's work on it."""
        return nullcontext()

    def note_ok(self) -> None:
        """The script is about to call `close`, and says that an exception at hand is no failure."""

    def note_failure(self) -> None:
        """A framework is about to call `close`, but not because the script has asked for that."""

    def leave(self) -> None:
        """The trainer has left the run, and its process may end."""

    def connect(self, run: Run, address: str, timeout_s: float) -> Line:
        return Connection(run, address, timeout_s)

    def look_ahead(self) -> list[Slot] | None:
        """In a backward pass: the slots that have come. None if hooks may handle messages themselves."""
        return None

    def module_of(self, model: Any) -> Any:
        """The model, without a wrapper that only the team needs."""
        return model

    def replica(self, model: Any, *arguments: Any) -> TorchReplica:
        return TorchReplica(model, *arguments)

    def batch(self, ref: BatchRef, memory: Bytes, config: Config, place: Placement) -> Batch:
        return Batch(ref, memory, config, place)

    def weighted(self, loss: Tensor, batch: Batch) -> AbstractContextManager[Any]:
        """Surrounds a backward pass, and gives the loss to begin it from."""
        return nullcontext(loss)

    def complete_gradient(self, batch: Batch) -> None:
        """Before its step. Raises unless it came from `backward`, if it has to."""

    def mean(
        self, batch: Batch, loss: float, measures: Measures | None = None
    ) -> tuple[float, Measures | None]:
        """Over the team's whole batch, from those over this trainer's rows."""
        return loss, measures
