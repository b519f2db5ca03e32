"""The order in which a step's puts get time, when there is too little for all.

Each step draws it, and settles what each place may take before the first put. If what was left over went to
those still to come, the last would be kept more often than the first.

A window needs its later steps, so targets come before all others. A put *begins* windows only if its own
place has time. That place goes by its box, and lasts for several steps, so that most copies serve both ends.
Rows that are matched by id need every box, so such a kind has one place, and is kept whole or not at all.

clients/c/src/budget.c does the same.
"""

import operator
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Mapping
from itertools import accumulate
from random import Random

from msgspec import Struct
from xxhash import xxh3_64_intdigest

MARGIN = 1.25  # on a need that must be met in full
PLACES = 256  # More puts than this share places, so that a put's work has a bound. They count from 1,
TARGETS, NO_TIME = 0, PLACES + 1  # between these two.
SPANS_A_PLACE = 3  # of a window. So three copies in four begin one.
GOLDEN, EVEN_MOVES = 0.6180339887498949, 8  # so many of a box's places in a row are spread evenly

# How many puts of a kind come earlier in the step, and that kind. Text is not for the garbage collector.
Series = str


class Ticket(Struct, gc=False):
    """What gives a paired put its place."""

    box: str  # with its kind. If rows are matched by id, it is `all_boxes` of the kind.
    by_id: bool
    span: int  # the steps from a sample to its last target
    seed: int
    _place: int = 0  # in these steps:
    _steps: range = range(0)

    def place(self, step: int) -> int:
        if step in self._steps:
            return self._place
        steps, box = SPANS_A_PLACE * self.span, self.box.encode()
        moves, passed = divmod(
            step + xxh3_64_intdigest(box, self.seed) % steps, steps
        )  # not all move at once
        start = xxh3_64_intdigest(box, self.seed + 1 + moves // EVEN_MOVES) / (1 << 64)
        self._place = 1 + int((start + moves % EVEN_MOVES * GOLDEN) % 1 * PLACES)
        self._steps = range(step - passed, step - passed + steps)
        return self._place


def all_boxes(kind: str) -> str:
    return f"all {kind}"


def _unit(series: Series, ticket: Ticket | None) -> str:
    """What is kept or dropped together."""
    return ticket.box if ticket and ticket.by_id else series


class Order:
    def __init__(
        self,
        needs_s: Mapping[Series, float],
        tickets: Mapping[Series, Ticket],
        targets: set[str],
        spare_s: float,
        step: int,
        random: Random,
    ) -> None:
        """`targets` has the series that windows wait for, and `all_boxes` of kinds that they need whole."""
        self._needs_s, self._spare_s, self._step = needs_s, spare_s, step
        unpaired = [series for series in needs_s if series not in tickets]
        unpaired = random.sample(unpaired, len(unpaired))
        shift = random.randrange(PLACES) if tickets else 0  # or a lone one would come before all paired ones
        self.places = {
            series: 1 + (at * PLACES + shift) // len(unpaired) for at, series in enumerate(unpaired)
        }
        self._owed_s, units = [0.0] * (NO_TIME + 1), [0] * NO_TIME  # by place
        costs_s, share = [0.0] * NO_TIME, max(0.0, min(1.0, spare_s / MARGIN / sum(needs_s.values())))
        self._paired_margin = MARGIN * (1 + (1 - share) / SPANS_A_PLACE)  # for targets that begin no window
        self._share, self._pulled = share, dict[str, int]()
        self._pull_forward(tickets)
        self._units_s: defaultdict[str, float] = defaultdict(float)
        for series, need_s in needs_s.items():
            if series in tickets:
                unit, place = _unit(series, tickets[series]), tickets[series].place(step)
                place = self._pulled.get(unit, place)
            else:
                unit, place = series, self.places[series]
            units[place] += unit not in self._units_s
            costs_s[place] += need_s * (self._paired_margin if series in tickets else MARGIN)
            self._units_s[unit] += need_s
            self.places[series] = place = TARGETS if unit in targets else place
            self._owed_s[place] += need_s
        self.fits_targets = self._owed_s[TARGETS] <= spare_s
        self._units_before = list(accumulate(units, initial=0))
        self._most_s = [spare_s - earlier_s for earlier_s in accumulate(costs_s, initial=0.0)]

    def _pull_forward(self, tickets: Mapping[Series, Ticket]) -> None:
        """A kind's boxes would seldom all fit behind others. If a lone box would, they move forward."""
        kinds_s, places = defaultdict[str, float](float), dict[str, int]()
        for series, need_s in self._needs_s.items():
            if series in tickets and (ticket := tickets[series]).by_id:
                kinds_s[ticket.box] += need_s
                places[ticket.box] = ticket.place(self._step)
        for kind, need_s in kinds_s.items():
            if places[kind] <= self._share * PLACES and need_s < self._spare_s:
                self._pulled[kind] = max(1, int(places[kind] * (1 - MARGIN * need_s / self._spare_s)))

    def seat(self, series: Series, ticket: Ticket, is_target: bool) -> bool:
        """For a paired put, whose box may be unexpected. Returns whether its own place has time."""
        place = self._pulled.get(ticket.box) or ticket.place(self._step)
        has_turn = self._most_s[place] > self._least_s(self._units_s.get(_unit(series, ticket), 0.0))
        self.leave(series)
        self.places[series] = place = TARGETS if is_target else place if has_turn else NO_TIME
        self._owed_s[place] += self._needs_s.get(series, 0.0)
        return has_turn

    def leave(self, series: Series) -> bool:
        """Nothing more is held for it. Returns whether the plan had time for it."""
        if series not in self._needs_s:
            return False
        self._owed_s[place := self.places[series]] -= self._needs_s[series]
        return place != NO_TIME and self._most_s[place] > 0

    def is_late(self, series: Series) -> bool:
        return series in self.places and (
            (place := self.places[series]) == NO_TIME or self._most_s[place] <= 0
        )

    def allowance_s(self, series: Series, left_s: float) -> float:
        if (place := self.places[series]) == NO_TIME:
            return 0.0
        slack_s = (MARGIN - 1) * self._owed_s[TARGETS] if place != TARGETS else 0.0
        return min(left_s - sum(self._owed_s[:place]) - slack_s, self._most_s[place])

    def odds(self, series: Series, ticket: Ticket | None, is_whole: bool) -> float:
        """Of the places among the others that it might have drawn, the part that would have had time."""
        pulled_to = self._pulled.get(_unit(series, ticket))
        if (place := pulled_to or (ticket.place(self._step) if ticket else self.places.get(series))) is None:
            return 1.0
        own_s = self._units_s.get(_unit(series, ticket), 0.0)
        cost_s = own_s * (self._paired_margin if ticket else MARGIN)
        last = bisect_right(self._most_s, cost_s - is_whole * self._least_s(own_s), key=operator.neg) - 1
        odds = max(1, self._units_before[max(last, place + 1)]) / self._units_before[-1]
        return max(odds, self._share) if pulled_to else odds

    def _least_s(self, need_s: float) -> float:
        """That is worth a try. A need may be too high, so the first in the order always has one."""
        return min(need_s, self._spare_s / MARGIN)
