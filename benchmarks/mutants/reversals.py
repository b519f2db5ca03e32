"""Fixes that changed an expression, and so left no guard to remove. Each mutant puts the old bug back.

The text is looked for in the whole package, so it may move. If it is rewritten, it must be here as well.
"""

from typing import NamedTuple


class Reversal(NamedTuple):
    invariant: str
    why: str
    fixed: str
    before: str


REVERSALS = [
    Reversal(
        "I19",
        "a put that finds no record is `ring_full` on its receipt, as in the ledger, even after a stop",
        fixed="put.count, Reason.RING_FULL)",
        before="put.count, Reason.RUN_ENDED if writer.stopped else Reason.RING_FULL)",
    ),
    Reversal(
        "I18",
        "a stager is hungry by its fill alone, however small its trainers' batches have become",
        fixed="statuses[s].samples.fill < HUNGRY_FILL",
        before="statuses[s].samples.demand_weight > HUNGRY_FILL",
    ),
    Reversal(
        "I11",
        "a trainer that is ready is awaited after one miss, though it has not begun",
        fixed="is_ready and self.speed.misses <= 1",
        before="is_ready and not self.speed.misses",
    ),
]
