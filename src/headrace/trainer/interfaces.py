"""The interfaces that the trainer's protocol needs from a model. state/replica.py has PyTorch's."""

from collections.abc import Callable
from typing import Any, NoReturn, Protocol, runtime_checkable

from numpy.typing import NDArray

from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.layout import ModelSpec
from headrace.core.messages.trainers import WeightsKind
from headrace.core.stored.records import Decision
from headrace.core.transfer.chunks import Share


class StateChanged(HeadraceError):
    """From `apply` or `repeat`: the state is not the update's base. It means what a wrong digest does."""

    def __init__(self) -> None:
        super().__init__("The weights or the optimizer changed outside trainer.step: leave that to it.")


class GradientSink(Protocol):
    """Where autograd's hooks send one gradient. They may call it on any thread, but on one at a time."""

    def slot(self) -> tuple[NDArray[Any], int] | None:
        """The vector to write to and the samples to weight by, which are the same throughout one gradient.

        It never blocks. None means that the slot is not there yet, or has gone, so nothing is written now.
        """

    def written(self, ranges: list[tuple[int, int]]) -> None:
        """These ranges of the vector's elements are final: they are not written again in this gradient."""


class Saving(Protocol):
    """A share of a state that is being copied out. Wait for it before the state moves on."""

    nbytes: int  # of the whole file

    def start(self) -> None:
        """Apart from `begin_save`, so that a caller who is interrupted always has something to cancel."""

    def done(self) -> bool: ...

    def cancel(self) -> None:
        """Once this returns, nothing more is written."""

    def wait(self) -> int | None:
        """The whole file's checksum. None if there was too little room, or the state changed meanwhile."""


@runtime_checkable
class Streamable(Protocol):
    """A `Saving` that can write its share only as it is read: see protocol/recovery/share_stream.py."""

    def stream(self, tell: Callable[[int, int, int], None], within_s: float) -> None:
        """Before `start`. A thread will `tell` the file's size and checksum, and how far it has written.

        It waits for the readers only as long as it can still end `within_s`.
        """


class Replica(Protocol):
    """Weights, buffers, optimizer and scheduler: all that a version is."""

    spec: ModelSpec
    hears_means: bool  # it has a use for `mean_ready`
    state_bytes: int  # about the size of a snapshot, once the optimizer has stepped

    @property
    def exposes_mean(self) -> bool:
        """Whether the next `apply` may make its vector a `.grad`, to which the script's code could write."""

    def digest(self) -> int:
        """Of the whole state, never 0. What a forward pass has done to the buffers does not count."""

    def check_digest(self) -> int:
        """As `digest`, but it takes nothing on trust, since the script may have run."""

    def check_before_step(self) -> int:
        """The same, but faults of the memory under the optimizer's state may be left for `apply` to find."""

    def refuse_scripts_change(self) -> NoReturn:
        """The digest has changed outside an update. Raises the error that says what may have done it."""

    def begin_gradient(self, sink: GradientSink | None) -> None:
        """Forget what was written. From now on hooks write to this sink's slot; with None they do nothing."""

    def write_gradient(self, vector: NDArray[Any], samples: int) -> bool:
        """Write what hooks have not of this batch's gradient, times `samples`. False if it is not finite.

        It may announce ranges to the sink as it goes. The caller announces the rest.
        """

    def gradient_stands(self) -> bool:
        """After `write_gradient`: whether all that hooks wrote is still what the parameters' `.grad` holds.

        If not, the vector is wrong. Call `begin_gradient` again, and `write_gradient` with a fresh slot.
        """

    def is_gradient_finite(self) -> bool:
        """For one that will not be written."""

    def discard(self) -> None:
        """Clear the gradients, and undo what forward passes have done to the buffers."""

    def mean_ready(self, token: int, vector: NDArray[Any], ranges: list[tuple[int, int]]) -> None:
        """If it `hears_means`: these ranges of a mean that is not yet decided are in place."""

    def apply(
        self, vector: NDArray[Any], loss: float, token: int = 0, decision: Decision | None = None
    ) -> None:
        """Discard, then move one version on with this mean, which is left unchanged unless it is private."""

    def keep_copy(self) -> None:
        """Copy the state that `digest` describes, over any earlier copy. `apply` must come next."""

    def drop_copy(self) -> None: ...

    def put_back(self) -> None:
        """Discard, and become the copy, which stays."""

    def repeat(self, vector: NDArray[Any], loss: float, decision: Decision) -> None:
        """Put the copy back, and compute the update that followed it afresh. Only declared hooks run."""

    def why_not_reproducible(self) -> str:
        """For the user, after a repeat has given another digest."""

    def begin_save(self, share: Share, room: Bytes) -> Saving:
        """For a share of the state that `digest` describes, as safetensors. The loop may run meanwhile."""

    def begin_giving(self, kind: WeightsKind, room: Bytes) -> Saving:
        """As `begin_save`, for a whole file of those weights alone."""

    def load(self, data: Bytes) -> None:
        """Become a saved state. Raises ValueError if the data is not one of this model's."""

    def close(self) -> None:
        """Remove the hooks."""
