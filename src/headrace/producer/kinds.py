"""What a rank remembers of its kinds: how each was declared, and the fields that it must keep."""

from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec import Struct

from headrace.core.columns import Ragged, parse_schema
from headrace.core.settings.config import TOOK_SHORT_STRETCHES, Config
from headrace.producer.answers import KindAnswers
from headrace.producer.gather import SEQUENCES
from headrace.producer.spanning import check_spanning
from headrace.ring.declaration import Cut, Declaration
from headrace.ring.weights import WEIGHT
from headrace.ring.writer import RingWriter

MAX_KINDS = 256  # so that each can have its part of the ring's slots in every step
MAX_KIND_BYTES = 255
UNDECLARED = Declaration()
DEFAULT_KIND = "default"


class Known(Struct, gc=False):
    """A kind that has been put."""

    schema: bytes
    name_at: int  # in the ring
    weight: float


class Kinds:
    def __init__(self, config: Config, rank: int, writer: RingWriter) -> None:
        self._config, self._rank, self._writer = config, rank, writer
        self.known: dict[str, Known] = {}
        self.declared: dict[str, Declaration] = {}
        self.misdeclared: set[str] = set()  # their arrays were meant to be cut, and must not go in as rows
        self.answers: dict[str, KindAnswers] = {}  # for those that `wants` has been asked about
        self.says_more = False  # whether any has answers or weights
        self.has_ids = False  # whether any has rows that are matched by id

    def declare(self, kind: str, declaration: Declaration) -> None:
        self._check_kind(kind)
        before = self.declared.get(kind, UNDECLARED)
        if kind in self.known and declaration._replace(origin=before.origin) != before:
            raise ValueError(f"Declare the kind {kind!r} before its first put: now only `origin` may change.")
        if declaration.cut:
            self._check_held_out(declaration.cut)
            if declaration.cut.domain:
                check_spanning(self._config, self._writer.last_words.start)
            self.says_more |= declaration.cut.max_weight > 0
            self.has_ids |= declaration.cut.id_field is not None
        self.declared[kind] = declaration
        self.misdeclared.discard(kind)

    def answers_for(self, kind: str, step: int | None) -> KindAnswers:
        """`step` is the rank's."""
        self._check_kind(kind)
        self.says_more = True
        return self.answers.setdefault(kind, KindAnswers(-(1 << 63) if step is None else step))

    def revise(self, kind: str, attributes: bytes) -> None:
        """For a bridge: the kind's later puts have these attributes."""
        known, before = self.known.get(kind), self.declared.get(kind, UNDECLARED)
        if known and attributes != before.attributes:
            revised = before._replace(attributes=attributes)
            known.name_at = self._writer.add_name(kind, revised.schema(known.schema))
            self.declared[kind] = revised

    def note_misdeclared(self, kind: Any) -> None:
        if isinstance(kind, str) and kind not in self.known and not self.declared.get(kind, UNDECLARED).cut:
            self.declared.pop(kind, None)
            self.misdeclared.add(kind)

    def undeclared(self, kind: str) -> Declaration:
        if kind in self.misdeclared:
            raise ValueError(f"Correct the declaration of the kind {kind!r}, which failed.")
        return UNDECLARED

    def _check_held_out(self, cut: Cut) -> None:
        """A window is dropped if only some of its steps are held out, so enough must fit in a stretch.

        A run of an earlier release cannot change its stretch, so it goes on: see `Holdout.splits`.
        """
        if 0 < self._config.run.format <= TOOK_SHORT_STRETCHES and cut.later_steps == 1:
            return
        training, least = self._config.training, 2 * cut.later_steps * cut.target_after
        if training.held_out_share and training.held_out_steps < least:
            raise ValueError(
                f"Start a new run with training.held_out_steps at {least} or more, which is twice the steps "
                "that a pair or window spans: it is held out only if all its steps are. "
                f"(To resume an older run that had such pairs, set run.format = {TOOK_SHORT_STRETCHES}.)"
            )

    def check_names(self, kind: str, values: Mapping[str, Any]) -> None:
        """For a put whose dtypes are not known: its lists are empty, or there was no time to read them."""
        if kind in self.known and (schema := self.known[kind].schema):
            names = [field.name for field in parse_schema(schema)]
            if names != sorted(values):
                raise ValueError(f"Keep the fields of the kind {kind!r} as {names}, or use another kind.")

    def check_unnamed(self, values: Mapping[str, Any]) -> None:
        """For the first put of all that names no kind. It may have been meant for one that is declared."""
        for kind, declared in self.declared.items():
            schema = self.known[kind].schema if kind in self.known else b""
            if declared != UNDECLARED and _may_be_meant(declared.cut, schema, values):
                raise ValueError(
                    f"Name this put's kind: `kind={kind!r}`, which was declared, "
                    f"or `kind={DEFAULT_KIND!r}` if that is not meant."
                )

    def learn(self, kind: str, schema: bytes) -> Known:
        known = self.known.get(kind)
        if known is None or (schema and not known.schema):
            self._check_kind(kind)
            weight = self._config.drops.weight(self._rank, kind)
            name_at = self._writer.add_name(kind, self.declared.get(kind, UNDECLARED).schema(schema))
            known = self.known[kind] = Known(schema, name_at, weight)
        elif schema and schema != known.schema:
            raise ValueError(
                f"Keep the fields, dtypes and shapes of the kind {kind!r} as {known.schema.decode()}, "
                f"or put {schema.decode()} under another kind."
            )
        return known

    def _check_kind(self, kind: Any) -> None:
        if not isinstance(kind, str):
            raise TypeError(f"Give `kind` as a string, not as {type(kind).__name__}.")
        if not 0 < len(kind.encode()) <= MAX_KIND_BYTES:
            raise ValueError(f"Give `kind` a name of 1 to {MAX_KIND_BYTES} bytes.")
        is_new = kind not in self.known and kind not in self.declared and kind not in self.answers
        if is_new and len({*self.known, *self.declared, *self.answers}) == MAX_KINDS:
            raise ValueError(f"Use at most {MAX_KINDS} kinds: one kind may be put for any number of boxes.")


def _may_be_meant(cut: Cut | None, schema: bytes, values: Mapping[str, Any]) -> bool:
    """Whether the values are fields of a declared kind or, before its first put, could be."""
    if schema:
        return values.keys() <= {"origin", *(field[0] for field in msgspec.json.decode(schema))}
    if cut is None:
        return True
    arrays = [
        value
        for name, value in values.items()
        if name != "origin"
        and name not in cut.shared
        and cut.species_of(name) is None
        and not (cut.max_weight and name == WEIGHT)
    ]
    if any(isinstance(array, (Ragged, *SEQUENCES)) for array in arrays):
        return False
    return not any(0 < getattr(array, "ndim", 0) < cut.axes for array in arrays)
