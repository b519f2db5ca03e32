"""What a bridge takes from a stream: the kinds that its settings file names, and its own share of each
array's rows. docs/guides/adios2-and-openpmd.md explains each key.
"""

import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from headrace.core.errors import HeadraceError
from headrace.ring.declaration import MAX_TARGETS

Positive = Annotated[int, Meta(ge=1)]
Cells = Annotated[int, Meta(ge=0)]
COUNT = "@count"  # as `step`: the user's word that the writer never goes back


class Kind(Struct, forbid_unknown_fields=True, frozen=True):
    take: tuple[str, ...] = ()  # variables, records or components; all of them if it is empty
    scalars: tuple[str, ...] = ()  # single values or attributes, which arrive with each sample
    species: str | None = None
    rename: dict[str, str] = {}
    optional: bool = False
    moving: bool = False
    # These mean what they do in Producer.declare.
    tile: Annotated[tuple[Positive, ...], Meta(min_length=1)] | None = None
    halo: Cells | tuple[Cells, ...] = 0
    ghosts: Cells | tuple[Cells, ...] = 0
    periodic: bool | tuple[bool, ...] = False
    edge: Literal["repeat"] | None = None
    bunch: Positive | None = None
    target_after: Positive | None = None
    targets: Annotated[int, Meta(ge=1, le=MAX_TARGETS)] | None = None
    match: str | None = None

    def __post_init__(self) -> None:
        if self.tile and (self.bunch or self.species):
            raise ValueError("A `tile` is for meshes, and `bunch` and `species` are for particles")
        if self.moving and (self.bunch or self.species):
            raise ValueError("Only meshes can be `moving`")
        if self.targets and not self.target_after:
            raise ValueError("`targets` needs a `target_after`")
        if self.match and (self.tile or not self.target_after):
            raise ValueError("`match` needs a `target_after`, and is not for a `tile`")
        for key in ("halo", "ghosts", "periodic", "edge"):
            value = getattr(self, key)
            if value and not self.tile:
                raise ValueError(f"`{key}` needs a `tile`")
            if isinstance(value, tuple) and len(value) != len(self.tile or ()):
                raise ValueError(f"`{key}` needs one value, or one for each axis of the `tile`")

    @property
    def matched_by(self) -> str | None:
        """The field that identifies a particle. openPMD has a standard one, so a species need not name it."""
        if self.species and self.target_after and not self.match:
            return self.rename.get("id", "id")
        return self.match


class Declared(Struct, forbid_unknown_fields=True, frozen=True):
    """The rest of `declare`'s arguments, which only a replay's file of kinds may have."""

    axes: int | tuple[int, ...] | None = None
    domain: bool | tuple[Positive, ...] = False  # true for the arrays' own size
    coarsen: Positive = 1
    origin: str | tuple[int, ...] | None = None  # a text names the dataset that has it
    whole: bool = False
    attributes: dict[str, Any] | None = None
    shared: str | tuple[str, ...] = ()  # datasets or attributes
    particles: dict[str, str] | None = None
    match: str | None = None  # of those; without them, the bridge's settings have it
    max_weight: Positive | None = None
    weight: str | None = None  # the dataset or attribute that has it

    def __post_init__(self) -> None:
        if self.weight and not self.max_weight:
            raise ValueError("`weight` needs a `max_weight`")

    @property
    def shared_names(self) -> list[str]:
        return [name.strip("/") for name in ([self.shared] if isinstance(self.shared, str) else self.shared)]

    @property
    def uncut(self) -> list[str]:
        """What every rank reads whole."""
        return [*self.shared_names, *([self.weight.strip("/")] if self.weight else [])]


class BridgeSettings(Struct, forbid_unknown_fields=True, frozen=True):
    kinds: Annotated[dict[str, Kind], Meta(min_length=1)]
    step: str | None = None  # the variable that holds the simulation's step, or COUNT
    wait_s: Annotated[float, Meta(gt=0)] = 600
    silence_s: Annotated[float, Meta(ge=0, le=1e8)] = 0  # 0 waits for ever
    # What the user vouches for, since a bridge cannot see it in the steps that it misses.
    fixed_units: bool = False
    fixed_pace: bool = False
    same_member: bool = False  # a stream that is opened again is still this member's
    may_block_writer: bool = False  # the user accepts a writer that the gate cannot save from a dying bridge
    sst: dict[str, str | int | bool] = {}  # the reader's own parameters

    @property
    def step_variable(self) -> str | None:
        return None if self.step in (None, COUNT) else self.step

    @property
    def scalars(self) -> set[str]:
        """Those of any kind. They are neither arrays nor attributes of a sample."""
        return {name.strip("/") for kind in self.kinds.values() for name in kind.scalars}

    @staticmethod
    def load(path: Path) -> "BridgeSettings":
        try:
            return msgspec.convert(tomllib.loads(path.read_text("utf-8-sig")), BridgeSettings)
        except OSError as error:
            raise HeadraceError(f"Cannot read {path} ({error.strerror}): name the bridge's file.") from None
        except (ValueError, msgspec.ValidationError) as error:
            raise HeadraceError(f"Correct {path}: {error}.") from None


# Which rows of an array each of several bridges reads.
#
# They split the first axis between whole samples, and each reads its halo from its neighbours' rows. So the
# samples are the same however many bridges there are, and however the writers divided the array.


class RowShare(NamedTuple):
    rank: int
    ranks: int

    def rows(self, size: int, each: int, *, overlap: bool) -> range:
        """A sample has `each` rows. With `overlap` the last is moved back to be whole, as a tile is."""
        samples = -(-size // each)
        first, stop = (samples * rank // self.ranks for rank in (self.rank, self.rank + 1))
        if first == stop:
            return range(0)
        return range(min(first * each, size - each) if overlap else first * each, min(stop * each, size))


def with_halo(rows: range, size: int, halo: int, periodic: bool) -> NDArray[np.int64]:
    """Beyond the array's ends a halo wraps, or repeats the edge."""
    wanted = np.arange(rows.start - halo, rows.stop + halo)
    return wanted % max(1, size) if periodic else np.clip(wanted, 0, size - 1)
