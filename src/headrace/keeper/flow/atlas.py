"""The leader's part in samples that span ranks: it tells feeders whom to ask, and what they may free.

The *atlas* lists each lender's address and boxes. It only says whom to ask, so a stale one costs time, and
never a wrong sample. Like the layout, it goes down a link only when it has changed. A history that one node
has to itself is left out of the atlas and of the marks, so an ensemble of small members adds nothing to them.
"""

from collections import defaultdict

import msgspec

from headrace.core.census import Census
from headrace.core.messages import FeederReport
from headrace.core.messages.pieces import Atlas, BoxHistory, Lending, LendingMark

MOST_BOXES = 1 << 16


class AtlasMaker:
    def __init__(self) -> None:
        self.atlas = b""  # an Atlas in msgpack, if it lists anything
        self.marks: list[LendingMark] = []
        self._listed: Atlas = []
        self._censuses: dict[BoxHistory, Census] = {}

    def update(self, reports: list[FeederReport], now: float, patience_s: float) -> None:
        by_history: defaultdict[BoxHistory, list[tuple[FeederReport, Lending]]] = defaultdict(list)
        for report in reports:
            for lending in report.lendings:
                by_history[lending.history].append((report, lending))
        self._censuses = {
            history: self._censuses.get(history) or Census(history)
            for history, lenders in by_history.items()
            if len(lenders) > 1 or history in self._censuses
        }
        listed: Atlas = []
        self.marks, room = [], MOST_BOXES
        for history, census in self._censuses.items():
            lendings = [lending for _, lending in by_history[history]]
            mark = census.count(lendings, now, patience_s)
            mark = msgspec.structs.replace(mark, teller=by_history[history][0][0].feeder)
            boxes = sum(len(each.boxes) // (8 + 16 * len(each.domain)) for each in lendings)
            if boxes <= room:
                room -= boxes
                lenders = [
                    (report.lends_at, each.boxes) for report, each in by_history[history] if each.boxes
                ]
                listed.append((history, sorted(lenders)))
            else:
                mark.misfits = [*mark.misfits, _too_many(history)]
            self.marks.append(mark)
        if listed != self._listed:
            self._listed, self.atlas = listed, msgspec.msgpack.encode(listed) if listed else b""


def _too_many(history: BoxHistory) -> str:
    return (
        f"The boxes of the kind {history.kind!r} cannot be joined across nodes: "
        f"put at most {MOST_BOXES:,} in all, of every kind that has a domain."
    )
