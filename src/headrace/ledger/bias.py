"""How far what was kept strays from what the keep rate and the policy asked for."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import NamedTuple

from headrace.core.holdout import Holdout
from headrace.core.records import Reason
from headrace.core.tickets import Lot
from headrace.ledger.fates import DROPPED, Fate, reached
from headrace.ledger.fold import Fold


class Bias(NamedTuple):
    """`asked`, `kept` and `used` are shares of `offered`."""

    rank: int
    kind: str
    offered: int
    asked: float
    kept: float  # below `asked` where the rank ran out of time or room
    used: float  # below `kept` where samples were evicted or lost on the way


def bias(fold: Fold, counts: Mapping[Lot, Counter[Fate]], holdout: Holdout) -> list[Bias]:
    sums: defaultdict[tuple[int, str], list[float]] = defaultdict(lambda: [0.0] * 4)
    for lot, facts in fold.lots.items():
        kept = reached(facts, hop=0)
        too_late = not kept and counts[lot][DROPPED[Reason.RUN_ENDED]]
        if facts.offered and lot.count and not too_late and lot not in holdout:
            used = sum(count for fate, count in counts[lot].items() if fate.state == "used")
            asked = min(1.0, facts.offered.keep_share) * lot.count
            for column, value in enumerate((lot.count, asked, kept, used)):
                sums[lot.rank, lot.kind][column] += value
    return [
        Bias(rank, kind, int(offered), asked / offered, kept / offered, used / offered)
        for (rank, kind), (offered, asked, kept, used) in sorted(sums.items())
    ]
