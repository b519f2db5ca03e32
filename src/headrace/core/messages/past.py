"""Samples that were used or held out earlier, as they go to a stager that lacks them, or into a file."""

from msgspec import Struct

from headrace.core.attempts import RankAttempt
from headrace.core.bounds import Amount, Chance, Int31, Natural
from headrace.core.messages.base import Cargo, Message
from headrace.core.samples import Span
from headrace.core.stored.eras import Use

# For each use, by era: how many of the era's samples a draw stands for. See stager/samples/reservoir.py.
StandsFor = tuple[dict[Natural, Amount], dict[Natural, Amount]]


class Label(Struct, frozen=True, array_like=True):
    """All that is known of some kept samples, but for their schema and their bytes."""

    span: Span
    use: Use
    era: Natural
    used_in: Natural  # the last version that took any of them, or 0 if they are held out
    chance: Chance  # that each had of being kept until then
    # Each use's version, and its start and end within the span. Format 6 has only `used_in`.
    uses: tuple[tuple[Int31, Int31, Int31], ...] = ()
    # Format 6 has neither of the rest. How many of the era's samples each stands for, beside others of that
    # era: stagers may have had unequal parts of it, and each gives the same bytes.
    worth: Amount = 1.0
    load: Amount = 0.0  # how many were offered for each that was kept at that time: see replay_weights.py
    attempt: RankAttempt | None = None  # format 8 does not say


class WantPast(Message):
    """Asks for a copy of a fair draw from these eras. It is refused if the two differ on `restore`."""

    eras: tuple[list[Natural], list[Natural]]  # for each use
    nbytes: tuple[Amount, Amount]
    restore: tuple[int, int]  # as in Assignment


class Bequest(Message):
    """From a stager that is about to end. Its reservoirs follow, once `Inherited` has accepted them."""

    restore: tuple[int, int]  # as in WantPast
    needs_trainer: bool = False  # some of its samples are to be served again after a retrain


class Inherited(Message):
    """A receipt for a bequest."""

    blocks: Natural  # that have been taken from this link so far
    is_last: bool  # no more will be


class PastBlock(Cargo):
    label: Label
    schema: bytes
    # In a bequest, as the giver's block was. The heir then serves it again after a retrain, in its place.
    is_original: bool = False
    is_carried: bool = False


class PastSent(Message):
    """Ends the answer to `WantPast`."""

    stands_for: StandsFor
