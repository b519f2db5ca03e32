"""Works out which steps of an outside stream never came in through a bridge.

SST numbers its steps from 0 and tells nobody which it left out. So a bridge records each step that it has
put whole, and the end of the stream, and a reader concludes the rest. A bridge that is started again needs
to know nothing of the one before.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import Literal, NamedTuple

from headrace.core.stored.records import Relayed
from headrace.ledger.fates import OpenRange
from headrace.ledger.fold import Summary


class Skip(NamedTuple):
    """`first` and `last` are the stream's own numbers; `after_step` and `before_step` are as in samples."""

    rank: int
    stream: int  # differs each time that a writer starts
    first: int
    last: int | None  # None if nobody saw the stream end, so that there may have been no such steps
    reason: Literal["late", "discarded", "restart", "unread"]
    after_step: int | None
    before_step: int | None

    @property
    def steps(self) -> int:
        """How many are known to have been skipped."""
        return 0 if self.last is None else self.last - self.first + 1


def skips(summary: Summary, relayed: list[Relayed], open_ranges: list[OpenRange]) -> list[Skip]:
    gone = {key for key, life in summary.incarnations.items() if life.closed}  # these will write no more
    gone |= {(gap.rank, gap.incarnation) for gap in open_ranges}
    rewound = {key for key, life in summary.incarnations.items() if life.closed == "rewound"}
    streams: defaultdict[tuple[int, int], dict[int, Relayed]] = defaultdict(dict)
    for row in relayed:
        streams[row.rank, row.stream][row.number] = row
    found: list[Skip] = []
    for (rank, stream), by_number in sorted(streams.items()):
        rows = [by_number[number] for number in sorted(by_number)]
        found += _gaps(rows, rewound)
        last = rows[-1]
        if last.step is not None and (rank, last.incarnation) in gone:
            found.append(Skip(rank, stream, last.number + 1, None, "unread", last.step, None))
    return found


def _gaps(rows: list[Relayed], rewound: set[tuple[int, int]]) -> Iterator[Skip]:
    for before, row in zip([None, *rows], rows, strict=False):
        first = before.number + 1 if before else 0
        if first < row.number:
            # A bridge that follows its stream back to an earlier step is still the same process.
            same = before and (
                before.incarnation == row.incarnation or (row.rank, before.incarnation) in rewound
            )
            yield Skip(
                row.rank,
                row.stream,
                first,
                row.number - 1,
                "late" if not before else "discarded" if same else "restart",
                before.step if before else None,
                row.step,
            )
