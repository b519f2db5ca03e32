"""Whether a put is right, and which box and part of its step it is. Nothing here changes a later put."""

import operator
import struct
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from headrace.core.columns import Ragged, checksum
from headrace.core.handlers import raise_if_a_handlers
from headrace.core.samples import MAX_COUNT
from headrace.producer.answers import StepAnswer
from headrace.producer.budget import Stopwatch, TimeBudget
from headrace.producer.draws import Draws, KindDraws
from headrace.producer.gather import Fields, read_in_time
from headrace.producer.kinds import DEFAULT_KIND, UNDECLARED, Kinds
from headrace.producer.outline import Outline, Outlines, has_plain_origin
from headrace.producer.weights import split_weight
from headrace.producer.whole import Whole, place_box, split_origin, split_part
from headrace.ring.declaration import PLACE_BITS, Cut

PLAIN = (np.ndarray, np.generic, int, float, complex)
LEAST_READING_S = 0.02  # however late a put is, so that its tensors are checked
MOST_INSPECTED = 1 << 16  # values of a list


class Extras(NamedTuple):
    """What decides how much of a put is kept, beside the keep rate."""

    answer: StepAnswer | None = None  # to `wants`
    weight: Any = None  # as it was given, if its kind has weights


NO_EXTRAS = Extras()


class Arguments:
    def __init__(
        self, rank: int, kinds: Kinds, draws: Draws, budget: TimeBudget, stopwatch: Stopwatch
    ) -> None:
        self.rank, self.kinds, self._draws, self.budget = rank, kinds, draws, budget
        self._stopwatch, self._now = stopwatch, stopwatch.own_now
        self.outlines = Outlines()
        self.step: int | None = None  # the rank's
        self.boxes: set[str] = set()  # those of paired kinds that the present step has had, and their parts
        self.part = ""  # that of the put under way, as `boxes` would have it
        self.stop_at = 0.0  # when the put under way must stop reading

    def heed_part(self, step: int, kind: Any, values: Mapping[str, Any]) -> tuple[bool, Mapping[str, Any]]:
        """Whether the put begins another attempt at the present step; and its values, without `part`."""
        kind = DEFAULT_KIND if kind is None else kind
        cut = self.kinds.declared.get(kind, UNDECLARED).cut if isinstance(kind, str) else None
        if not (cut and (cut.target_after or cut.domain)):
            return False, values
        part, values = split_part(values)
        if part is None and not cut.id_field:
            return False, values
        self.part = f"part {part or 0} {kind}"
        is_again = step == self.step and self.part in self.boxes
        if is_again and part is None:
            raise ValueError(
                f"Number the puts of the kind {kind!r} in step {step}, as `part=0`, `part=1` and so on, and "
                "from 0 again if the step is done again: nothing else tells a further box from a new attempt."
            )
        return is_again, values

    def check(
        self,
        step: int,
        kind: str | None,
        values: Mapping[str, Any],
        layout: Sequence[int],
        began: float,
        is_first: bool,
    ) -> tuple[str, Fields | Whole, int, bool]:
        """Raises if the put is wrong. Returns its kind, fields and box, and whether all were read in time."""
        may_sleep = False
        for name in values:
            may_sleep |= type(values[name]) is not np.ndarray and not _is_plain(values[name])
        if may_sleep:
            self._stopwatch.may_sleep()
        checked_step(step)
        is_unnamed, kind = kind is None, DEFAULT_KIND if kind is None else kind
        if not isinstance(kind, str):
            raise TypeError("Give `kind` as a string, and each array by name: `put(step, density=density)`.")
        declared = self.kinds.declared.get(kind) or self.kinds.undeclared(kind)
        cut, origin, _, _ = declared
        if is_unnamed and kind not in self.kinds.known and kind not in self.kinds.declared and values:
            self.kinds.check_unnamed(values)
        is_fresh = is_first and self.step is not None  # opening counts towards the first step
        self.stop_at = began + (self.budget.deadline_s if is_fresh else self.budget.spare_s())
        is_read = True
        if may_sleep and len(values) > 1:
            read_by = max(self.stop_at, began + LEAST_READING_S)
            values, is_read = read_in_time(values, cut, lambda: self._now() >= read_by)
        fields = Whole(cut, origin, values) if cut else Fields(values, self._is_late)
        earlier = None if is_first else self._draws.present.get(kind)
        box, samples = (earlier.puts, earlier.samples) if earlier else (0, 0)
        if isinstance(fields, Whole) and fields.cut.domain:
            placing = fields.cut, fields.origin, fields.sizes, fields.nbytes, fields.particle_bytes
            fields.count, fields.nbytes = place_box(*placing, self.rank, step)
        if fields.count > MAX_COUNT - samples:
            raise ValueError(f"Put at most {MAX_COUNT} samples of a kind in a step.")
        if isinstance(fields, Whole):
            declared.check_placing(fields.origin is not origin)
            has_no_box = fields.cut.domain and not fields.nbytes
            box = -1 - box if has_no_box else box_of(fields.cut, fields.origin, box, layout)
        if not is_first and f"{box} {kind}" in self.boxes:
            raise ValueError(
                f"Give each put of the kind {kind!r} in step {step} an `origin` of its own: "
                "that is how it finds its target. If the step is being done again, number its puts by `part`."
            )
        if not is_read:
            fields.schema = b""
        elif isinstance(fields, Whole) and not (kind in self.kinds.known and self.kinds.known[kind].schema):
            fields.check_axes()  # only now, since a guess must not stop a simulation that is under way
        elif not fields.schema:
            self.kinds.check_names(kind, values)
        return kind, fields, box, is_read

    def _is_late(self) -> bool:
        return self._now() >= self.stop_at

    def split_extras(
        self, step: int, kind: Any, values: Mapping[str, Any]
    ) -> tuple[Extras, Mapping[str, Any]]:
        """Raises if `wants` should have been asked. Returns the put's values without `weight`."""
        kind = DEFAULT_KIND if kind is None else kind
        if not isinstance(kind, str):
            return NO_EXTRAS, values
        answers, cut, weight = (
            self.kinds.answers.get(kind),
            self.kinds.declared.get(kind, UNDECLARED).cut,
            None,
        )
        answer = answers.for_put(kind, step) if answers else None
        if cut and cut.max_weight:
            weight, values = split_weight(values)
            if answer and not answer.is_yes:  # it may be as stale as the arrays
                weight = 1
            if not _is_plain(weight):
                self._stopwatch.may_sleep()
        return Extras(answer, weight), values

    def outline(
        self, kind: str, draws: KindDraws, values: Mapping[str, Any], layout: Sequence[int]
    ) -> tuple[Outline | None, int]:
        """With the put's box. None unless the put is of plain arrays, and seems right."""
        box = draws.puts
        if cut := draws.cut:
            _, origin, _, may_be_placed = self.kinds.declared[kind]
            if not has_plain_origin(values) or ("origin" in values and not may_be_placed):
                return None, box
            origin, values = split_origin(cut, origin, values)
            box = box_of(cut, origin, box, layout)
            if cut.target_after and f"{box} {kind}" in self.boxes:
                return None, box
        outline = self.outlines.of(cut, values)
        return outline if outline and outline.samples <= MAX_COUNT - draws.samples else None, box


def _is_plain(value: Any) -> bool:
    """Whether reading it runs none of the caller's code, which could wait for a file or a GPU."""
    if type(value) is Ragged:
        return _is_plain(value.values) and _is_plain(value.offsets)
    if type(value) is dict:  # a species
        return all(isinstance(each, PLAIN) for each in value.values())
    if type(value) in (list, tuple):
        return len(value) <= MOST_INSPECTED and all(issubclass(each, PLAIN) for each in set(map(type, value)))
    return isinstance(value, PLAIN)


def box_of(cut: Cut, origin: tuple[int, ...], earlier_puts: int, layout: Sequence[int]) -> int:
    """What a put shares with its target: its layout, and its origin or, with ids, its place in the step."""
    if (cut.target_after or cut.domain) and not cut.id_field:
        return checksum(struct.pack(f"<{cut.axes + len(layout)}q", *origin, *layout)) >> 1
    if layout:
        shared = checksum(struct.pack(f"<{len(layout)}q", *layout)) >> (PLACE_BITS + 1)
        return shared << PLACE_BITS | earlier_puts
    return earlier_puts


def boxes_at(origins: NDArray[np.int64]) -> list[int]:
    """As `box_of`, for each of a paired mesh's boxes."""
    packed, size = origins.astype("<i8").tobytes(), 8 * origins.shape[1]
    return [xxh3_64_intdigest(packed[at : at + size]) >> 1 for at in range(0, len(packed), size)]


def checked_step(step: Any) -> int:
    try:
        number = operator.index(step)
    except TypeError as error:
        raise_if_a_handlers(error)
        raise TypeError(f"Give the step as an integer, not {type(step).__name__}.") from None
    if not 0 <= number < 1 << 63:
        raise ValueError(f"Give a step from 0 to 2**63 - 1, not {number}.")
    return number
