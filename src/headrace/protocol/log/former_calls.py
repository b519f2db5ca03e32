"""The calls of `forget` in a ledger of format 8, which name no attempt.

Such a call speaks for the starts of its rank that the ledger had told of by then, so its order lists them.
"""

import numpy as np

from headrace.core.stored.forgetting import Forgetting, Recanted

START = np.dtype([("rank", "<i4"), ("incarnation", "<i8"), ("number", "<i8")])
MOST_STARTS, MOST_REWINDS = 1 << 16, 1 << 32


def with_starts(table: bytes, starts: list[tuple[int, int, int]]) -> bytes:
    """`table` is an array of START, oldest first."""
    return (table + np.array(starts, START).tobytes())[-MOST_STARTS * START.itemsize :]


def former_orders(table: bytes, call: Recanted) -> list[Forgetting]:
    """Starts are in order by their numbers or, where those do not tell, as they were heard of."""
    rows = np.frombuffer(table, START)
    starts = list(dict.fromkeys(rows[rows["rank"] == call.rank].tolist()))
    own = (at for at, each in enumerate(starts) if 0 <= call.incarnation - each[1] < MOST_REWINDS)
    place = next(own, len(starts))
    _, first, number = starts[place] if place < len(starts) else (0, call.incarnation - MOST_REWINDS, 0)
    earlier = [
        (rank, began, began + MOST_REWINDS - 1)
        for at, (rank, began, its) in enumerate(starts)
        if (its < number if its and number and its != number else at < place)
    ] + [(call.rank, first, call.incarnation - 1)] * (first < call.incarnation)
    parts = (
        (call.last, earlier),
        (min(call.last, call.step), [(call.rank, call.incarnation, call.incarnation)]),
    )
    return [Forgetting.of(call.first, last, lives) for last, lives in parts if lives and call.first <= last]
