"""Where samples should go, so that every trainer has enough and none holds more than it will soon use.

A stager whose trainers use samples is a *consumer*. Its stock is measured by its *wait*: how long they would
take to use it. New samples go to the consumers by their intake, and less to those with a long wait. One that
runs low all the same, because it has just started or the stream has ended, is handed samples by those whose
wait is above the *level*, which all would have if the stock were even.

The other stagers are spare buffer space: they take the part of a step that the consumers have no room for,
and later hand it over to consumers that are running low. The keeper pairs givers with receivers, with at
most `PARTNERS` for each stager, so that one trainer among a thousand stagers needs no more sockets than one
among ten. How fast a pair moves samples is up to the receiver, whose answers carry a window (see
stager/samples/shuffle.py).
"""

from collections import Counter
from dataclasses import dataclass
from heapq import heapify, heappop, heappush
from math import exp
from statistics import fmean, median_low

from headrace.core.bounds import MAX_AMOUNT
from headrace.core.messages import HUNGRY_FILL, PARTNERS, Status, demand_weight

PAIRED_FOR_S = 2.0  # after which a pair is chosen afresh, in case its two stagers cannot reach each other
LAGGARD_TIMES, LAGGARD_S = 4, 0.1  # for a batch: this many times the median, and at least this long
ROOM_FOR_A_STEP = 0.5  # of a consumer's free space; the rest allows for stale reports and uneven shuffling
SHORTLISTED = 2.5  # batches that each counts for, in the stock of a stager that needs a choice of samples
LEAST_INTAKE = 0.02  # of the mean, so that no wait is endless
LEAST_LEVEL_S, LEAST_LEVEL_BATCHES = 0.5, 2  # a shorter wait is not worth a handover
LOW, LOW_FOR_S = 1 / 3, 0.3  # of the level; and for this long, since a step does not reach all at once
# How far a wait can be from the mean, over `even_in_s`, and still change a demand weight. An empty stager is
# better stocked by handovers, which bring it the whole mix, than by far more than its share of the next puts.
LEAST_LEAD, MOST_LEAD = -0.3, 2.0


class Stocks:
    """The consumers' intakes and waits, once half of those with samples have measured their intake."""

    def __init__(self, statuses: dict[int, Status]) -> None:
        consumers = {stager: status for stager, status in statuses.items() if status.uses_samples}
        measured = [
            status.samples.intake / status.node.active
            for status in consumers.values()
            if status.samples.intake
        ]
        gradients = [status.gradients for status in consumers.values()]
        self.batch_s = median_low(
            [g.batch_s * (SHORTLISTED if g.choices_s else 1) for g in gradients] or [0.0]
        )
        self.intakes: dict[int, float] = {}
        self.waits_s: dict[int, float] = {}
        self.mean_wait_s = self.level_s = 0.0
        # One with no samples cannot measure its intake, and in a drain gets none until it has a wait.
        measuring = sum(not each.samples.intake and each.samples.stock > 0 for each in consumers.values())
        if not measured or len(measured) < measuring:
            return
        usual = max(fmean(measured), 1e-9)
        for stager, status in consumers.items():
            intake = max(status.samples.intake or usual * status.node.active, LEAST_INTAKE * usual)
            self.intakes[stager], self.waits_s[stager] = (
                min(intake, MAX_AMOUNT),
                status.samples.stock / intake,
            )
        self.mean_wait_s = sum(status.samples.stock for status in statuses.values()) / sum(
            self.intakes.values()
        )
        self.level_s = min(
            max(self.mean_wait_s, LEAST_LEVEL_S, LEAST_LEVEL_BATCHES * self.batch_s), MAX_AMOUNT
        )


def demand_weights(
    statuses: dict[int, Status], stocks: Stocks, step_fill: float, even_in_s: float
) -> dict[int, float]:
    """Each stager's share of new samples, in any unit. `step_fill` is one step's size, in whole buffers.

    Nearly everything goes to the consumers, unless a step would overflow them. Then the others take the
    excess, but never more than in proportion to their free space. An uneven wait is evened in `even_in_s`.
    """
    wanted = {stager: status.samples.demand_weight for stager, status in statuses.items()}
    free = {stager: max(0.0, 1 - status.samples.fill) for stager, status in statuses.items()}
    usual = fmean(stocks.intakes.values() or [1.0])
    for stager, intake in stocks.intakes.items():
        if stager in statuses:
            lead = min(MOST_LEAD, max(LEAST_LEAD, (stocks.waits_s[stager] - stocks.mean_wait_s) / even_in_s))
            wanted[stager] = demand_weight(intake / usual * exp(-lead), free[stager])
    consumers = [stager for stager, status in statuses.items() if status.uses_samples]
    spare = [s for s, status in statuses.items() if not (status.node.active or status.samples.is_leaving)]
    consumers_free, spare_free = sum(free[s] for s in consumers), sum(free[s] for s in spare)
    fits = ROOM_FOR_A_STEP * consumers_free
    if 0 < fits < step_fill:
        share = max(fits / step_fill, consumers_free / (consumers_free + spare_free))  # the consumers'
        for_spare = sum(wanted[stager] for stager in consumers) * (1 / share - 1)
        for stager in spare:
            if free[stager]:
                wanted[stager] = max(wanted[stager], for_spare * free[stager] / spare_free)
    return wanted


def find_laggards(statuses: dict[int, Status]) -> set[int]:
    """Stagers whose trainers are so slow, or so far behind, that the run's end should not wait for them."""
    times_s = {
        stager: status.gradients.batch_s
        for stager, status in statuses.items()
        if status.gradients.batch_s > 0
    }
    most_s = max(LAGGARD_S, LAGGARD_TIMES * median_low(times_s.values() or [0.0]))
    foremost = max((status.node.holds for status in statuses.values()), default=0)
    behind = {s for s, status in statuses.items() if status.node.active and status.node.holds < foremost - 1}
    slow = {stager for stager, batch_s in times_s.items() if batch_s > most_s}
    has_taker = any(
        status.node.active and s not in slow and s not in behind for s, status in statuses.items()
    )
    return slow | behind if has_taker else slow


@dataclass(frozen=True)
class _Pair:
    giver: int
    consumer: int
    until: float


class Handovers:
    """Pairs stagers that hold samples they cannot soon use with consumers that are running low."""

    def __init__(self) -> None:
        self._pairs: list[_Pair] = []
        self._paired_at: dict[int, float] = {}  # by giver, so that they take turns
        self._low_since: dict[int, float] = {}
        self._tried_at: dict[
            int, float
        ] = {}  # by consumer: the empty ones take turns, as some may be cut off

    def update(
        self, statuses: dict[int, Status], stocks: Stocks, laggards: set[int], now: float
    ) -> dict[int, list[int]]:
        """For each giver, the consumers to which it should now hand samples."""
        consumers = {s for s, status in statuses.items() if status.uses_samples and s not in laggards}
        givers = {s for s, status in statuses.items() if status.samples.unseen and s not in consumers}
        givers |= {s for s, status in statuses.items() if status.samples.is_leaving}  # it needs heirs too
        hungry = {s for s in consumers if statuses[s].samples.fill < HUNGRY_FILL}
        waits_s = {s: wait_s for s, wait_s in stocks.waits_s.items() if s in consumers}
        ahead = {s for s, wait_s in waits_s.items() if wait_s > stocks.level_s}
        low = (s for s, wait_s in waits_s.items() if wait_s < LOW * stocks.level_s)
        self._low_since = {s: self._low_since.get(s, now) for s in low}
        if any(statuses[s].samples.is_leaving for s in givers):  # it cannot wait for anybody to run low
            hungry, ahead = consumers, set()
        elif givers:  # these must give all that they have, so they go first
            hungry -= ahead
        else:
            hungry &= {s for s, since in self._low_since.items() if now - since >= LOW_FOR_S}
            givers = ahead
        receivers = consumers - ahead
        self._paired_at = {giver: at for giver, at in self._paired_at.items() if giver in givers}
        # A pair stays when its consumer has enough for now: the window stops it, and the link is kept.
        self._pairs = [
            p for p in self._pairs if p.giver in givers and p.consumer in receivers and now < p.until
        ]
        if givers and hungry:
            tried_at = self._tried_at = {s: self._tried_at.get(s, 0.0) for s in consumers}
            in_turn = sorted(hungry, key=lambda s: (statuses[s].samples.fill, tried_at[s], s))
            self._add_pairs(givers, in_turn, now)
        handovers: dict[int, list[int]] = {}
        for pair in self._pairs:
            handovers.setdefault(pair.giver, []).append(pair.consumer)
        return handovers

    def _add_pairs(self, givers: set[int], hungry: list[int], now: float) -> None:
        """Every hungry consumer gets one giver before any gets two, the emptiest first."""
        partners = Counter(stager for pair in self._pairs for stager in (pair.giver, pair.consumer))
        paired = {(pair.giver, pair.consumer) for pair in self._pairs}
        never = float("-inf")
        queue = [(partners[g], self._paired_at.get(g, never), g) for g in givers if partners[g] < PARTNERS]
        heapify(queue)
        for wanted in range(1, PARTNERS + 1):
            for consumer in hungry:
                if queue and partners[consumer] < wanted and (queue[0][2], consumer) not in paired:
                    count, _, giver = heappop(queue)
                    self._pairs.append(_Pair(giver, consumer, now + PAIRED_FOR_S))
                    paired.add((giver, consumer))
                    partners[consumer] += 1
                    self._paired_at[giver] = self._tried_at[consumer] = now
                    if count + 1 < PARTNERS:
                        heappush(queue, (count + 1, now, giver))
