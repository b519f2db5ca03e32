"""The messages for samples that span ranks: see feeder/spanning.py."""

from msgspec import Struct

from headrace.core.bounds import Name, Natural
from headrace.core.messages.base import Cargo, Message
from headrace.core.stored.records import Reason

END = 1 << 63  # later than every step
UNKNOWN = -1  # as a step's layout

Box = tuple[int, ...]  # its rank, its origin and its sizes. Many are packed as rows of 64-bit integers.


class BoxHistory(Struct, frozen=True, array_like=True):
    """Boxes join only if they agree in all of this."""

    member: Natural
    start: Natural  # HEADRACE_START
    rewinds: int  # names where the kind last went back to: see producer/histories.py
    kind: str
    recipe: int  # a checksum of its declaration and fields

    @property
    def simulation(self) -> tuple[int, int]:
        return self.member, self.start


class StepBoxes(Struct, array_like=True, gc=False):
    """What one node's ranks have put in one step, copied or not."""

    step: int
    cells: int
    signature: int  # the sum of the boxes': see core/census.py
    layout: int  # which of the lending's, or UNKNOWN if some box could not say where it lies
    is_final: bool  # each of the ranks has put the step, and has gone on or finished


class Lending(Struct, array_like=True):
    """What one feeder has of one history."""

    history: BoxHistory
    domain: tuple[Natural, ...]
    boxes: bytes  # those on loan, and those of the last steps, so that this changes only if they move
    layouts: list[bytes]  # the different sets of boxes that its steps have
    steps: list[StepBoxes]  # those that it has not freed
    reached: int  # its ranks have left every step before this
    needs_from: int  # the first step of its oldest unsent sample, or END
    tallied: list[tuple[int, int]] = []  # ranges of steps in which some put had no slot in its ring
    ranks: int = 0  # that have put in this history
    declared_ranks: int = 0  # of the whole member, or 0 if the settings do not say
    can_wait: bool = False  # for unseen ranks: it has room, and has not heard that the beginning is over
    is_running: bool = False  # the run is, and one of its ranks; or they have finished, and await a late one

    @property
    def nbytes(self) -> int:
        """Roughly, in a message."""
        return len(self.boxes) + sum(map(len, self.layouts)) + 24 * len(self.steps)


class LendingMark(Struct, array_like=True):
    history: BoxHistory
    below: int = 0  # no feeder needs an earlier step
    reached: int = 0  # the least of the lendings'
    misfits: list[Name] = []  # sentences about boxes that overlap or leave a gap
    teller: int = 0  # the feeder that is to put those in the ledger
    counted: int = 0  # every earlier step is complete, or has been given up
    is_beginning: bool = True  # ranks may be unseen, so `reached` is 0: see core/census.py
    # Steps of which one node has copied all its boxes, and another has not. The atlas may lack such a box.
    uncopied: list[int] = []


Atlas = list[tuple[BoxHistory, list[tuple[str, bytes]]]]  # each lender's address and boxes


class WantPieces(Message):
    """Answered by LentPieces."""

    history: BoxHistory
    boxes: list[tuple[int, Box]]  # each with its step. Only these, since `corners` are those that they touch.
    corners: bytes  # of tiles, as rows of 64-bit integers


class WantMorePieces(Message):
    """Asks for the next page."""


class LentPiece(Struct, array_like=True):
    """The same part of several tiles. In the payload it has an array for each field."""

    rows: bytes  # which of the corners, as 64-bit integers that ascend
    at: tuple[Natural, ...]  # within a tile and its halo
    extent: tuple[Natural, ...]


class LentParticles(Struct, array_like=True):
    """Some of one species' particles in a box. In the payload, after the pieces, each field has an array."""

    species: Natural
    rows: bytes  # which of the corners they lie at, as in LentPiece
    counts: bytes  # how many at each, likewise


class LentBox(Struct, array_like=True):
    step: int
    box: Box
    scalars: bytes
    cover: float  # see producer/spanning.py
    pieces: list[LentPiece]
    is_last: bool = False  # or else the next page has more of its pieces
    particles: list[LentParticles] = []


class LentPieces(Cargo):
    boxes: list[LentBox]  # those that the lender has so far
    is_last: bool
    refusal: Reason | None = None  # why it will never have one of them
