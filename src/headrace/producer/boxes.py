"""One call for many boxes of one shape. It does what a put of each would, in their order.

The ring has records for a few thousand puts, so of many more most are only counted. Each box that may be
copied or recorded is put singly. Once one has been only counted, those after it are counted at one stroke, up
to the next that wins its draw or is a target. journal/many-boxes.md has the measurements.

clients/c/src/boxes.c does the same.
"""

import operator
from bisect import bisect_left
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.columns import Array
from headrace.core.samples import MAX_COUNT
from headrace.producer.arguments import boxes_at, checked_step
from headrace.producer.gather import NUMBERS, as_array
from headrace.producer.kinds import UNDECLARED
from headrace.producer.rank import Rank
from headrace.producer.receipt import BoxReceipts
from headrace.ring.declaration import MAX_NUMBER, Cut


def put_boxes(
    rank: Rank,
    step: int,
    kind: str,
    origins: Any,
    part: int | None,
    values: Mapping[str, Any],
    afterwards: Callable[[], float] = lambda: 0.0,
) -> BoxReceipts:
    """`afterwards` is as in `Rank.put`."""
    rank.stopwatch.start()
    rank.stopwatch.may_sleep()  # it may read the caller's tensors
    step, receipts = checked_step(step), BoxReceipts()
    if not isinstance(kind, str):
        raise TypeError(f"Give `kind` as a string, not as {type(kind).__name__}.")
    boxes = Boxes(rank.kinds.declared.get(kind, UNDECLARED).cut, kind, origins, values)
    if not boxes.count:
        return receipts
    numbered = {} if part is None else {"part": part}
    _check_against_step(rank, step, kind, boxes, numbered)
    checking = rank.stopwatch.lap()  # which belongs to the step that the first box may begin
    # To free the last step's boxes takes milliseconds, which must not pass for the time of the first copy.
    earlier = rank.arguments.boxes
    receipts._add(rank.put(step, kind, boxes.put(0) | numbered, (), afterwards))
    del earlier
    rank.spend(checking)

    draws, budget, awaited = rank.draws.present[kind], rank.budget, rank.chains.awaited(kind)
    targets = [at for at, box in enumerate(boxes.numbers) if box in awaited]
    winners = draws.winners(step, boxes.numbers, budget.puts - 1, boxes.count)
    while (at := len(receipts)) < boxes.count:
        fields, before = boxes.put(at), draws.asked
        rank.spend()
        receipts._add(receipt := rank.put(step, kind, fields, (), afterwards))
        if receipt._entry:
            continue
        winner, end = _first_from(at + 1, winners, boxes.count), _first_from(at + 1, targets, boxes.count)
        if rank.may_try_winner(draws):
            end = min(end, winner)
        if more := end - at - 1:
            counted = rank.count_again(receipt, more, before, boxes.names[at + 1 : end], winner < end)
            receipts._add(counted, more)
    rank.spend()
    return receipts


def _check_against_step(rank: Rank, step: int, kind: str, boxes: "Boxes", numbered: dict[str, int]) -> None:
    """Raises for whatever the step's earlier puts, or the call's earlier boxes, would make wrong."""
    if numbered and not boxes.names:
        raise ValueError("Give `part` only with `target_after`.")
    arguments, is_first = rank.arguments, rank.would_begin_step(step, kind, numbered)
    names = set(boxes.names)
    if len(names) < len(boxes.names) or not (is_first or names.isdisjoint(arguments.boxes)):
        raise ValueError(
            f"Give each box of the kind {kind!r} in step {step} an `origin` of its own: "
            "that is how it finds its target. If the step is being done again, number its puts by `part`."
        )
    earlier = None if is_first else rank.draws.present.get(kind)
    outline = arguments.outlines.of(boxes.cut, boxes.fields(0))
    assert outline, "all are NumPy's"
    if outline.samples * boxes.count > MAX_COUNT - (earlier.samples if earlier else 0):
        raise ValueError(f"Put at most {MAX_COUNT} samples of a kind in a step.")


class Boxes:
    """The arguments of one such call. Raises TypeError or ValueError if they are wrong for any later box.

    The first box's own put checks what all have in common.
    """

    def __init__(self, cut: Cut | None, kind: str, origins: Any, values: Mapping[str, Any]) -> None:
        if not (cut and cut.tile) or cut.domain or cut.max_weight or cut.particles:
            raise ValueError(
                f"Declare the kind {kind!r} with a `tile`, and no `domain`, `max_weight` or `particles`; "
                "or else put its boxes one by one."
            )
        if "origin" in values:
            raise ValueError("Give the boxes' places as `origins`, and name no field `origin`.")
        self.cut, self._origins = cut, _checked_origins(cut, origins)
        self.count = len(self._origins)
        self._common: dict[str, Array] = {}
        self._own: dict[str, Array | list[Array]] = {}
        for name, value in values.items():
            arrays = as_array(name, value, least_axes=0) if name in cut.shared else _of_boxes(name, value)
            if isinstance(arrays, np.ndarray) and (name in cut.shared or not arrays.ndim):
                self._common[name] = arrays
            elif len(arrays) == self.count:
                self._own[name] = arrays
            else:
                raise ValueError(
                    f"Give `{name}` an entry for each of the {self.count} origins, not {len(arrays)}."
                )
        self.numbers = boxes_at(self._origins) if cut.target_after else []  # by which they find their targets
        self.names = [f"{number} {kind}" for number in self.numbers]  # as `Arguments.boxes` has them

    def fields(self, at: int) -> dict[str, Any]:
        return {name: arrays[at] for name, arrays in self._own.items()} | self._common

    def put(self, at: int) -> dict[str, Any]:
        return self.fields(at) | {"origin": self._origins[at].tolist()}


def _checked_origins(cut: Cut, origins: Any) -> NDArray[np.int64]:
    array = as_array("origins", origins)
    if not len(array):
        return np.zeros((0, cut.axes), np.int64)
    if array.dtype.kind not in "iu" or array.shape[1:] != (cut.axes,):
        raise ValueError(f"Give `origins` a row for each box, of {cut.axes} whole numbers.")
    if int(array.min()) < -MAX_NUMBER or int(array.max()) > MAX_NUMBER:
        raise ValueError("Give `origins` in numbers from -2**61 to 2**61.")
    return array


def _of_boxes(name: str, value: Any) -> Array | list[Array]:
    """A list of arrays stays one, since to stack it would copy every box."""
    if not isinstance(value, (list, tuple)) or not value or isinstance(value[0], NUMBERS):
        return as_array(name, value, least_axes=0)
    arrays = [each if type(each) is np.ndarray else as_array(name, each, least_axes=0) for each in value]
    if len(set(map(operator.attrgetter("shape", "dtype"), arrays))) > 1:
        raise ValueError(f"Give all boxes of `{name}` one shape and dtype, and make a call for each shape.")
    return arrays


def _first_from(at: int, places: Sequence[int], otherwise: int) -> int:
    """The first of the ascending `places` that is not before `at`."""
    found = bisect_left(places, at)
    return places[found] if found < len(places) else otherwise
