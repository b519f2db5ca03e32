"""Where samples should go when some stagers have no trainer to use them.

A stager whose trainers use samples is a *consumer*. The others are spare buffer space: they take the part
of a step that the consumers have no room for, and later hand it over to consumers that are running low.
The keeper pairs the two kinds, with at most `PARTNERS` for each stager, so that one trainer among a
thousand stagers needs no more sockets than one among ten. How fast a pair moves samples is up to the
receiver, whose answers carry a window (see stager/dealer.py).
"""

from collections import Counter
from dataclasses import dataclass
from heapq import heapify, heappop, heappush
from statistics import median_low

from headrace.core.messages import HUNGRY_FILL, PARTNERS, Status

PAIRED_FOR_S = 2.0  # after which a pair is chosen afresh, in case its two stagers cannot reach each other
LAGGARD_TIMES, LAGGARD_S = 4, 0.1  # for a batch: this many times the median, and at least this long
ROOM_FOR_A_STEP = 0.5  # of a consumer's free space; the rest allows for stale reports and uneven dealing


def appetites(statuses: dict[int, Status], step_fill: float) -> dict[int, float]:
    """Each stager's share of new samples, in any unit. `step_fill` is one step's size, in whole buffers.

    These are the stagers' own figures, which send nearly everything to the consumers, unless a step would
    overflow them. Then the others take the excess, but never more than in proportion to their free space.
    """
    wanted = {stager: status.appetite for stager, status in statuses.items()}
    free = {stager: max(0.0, 1 - status.fill) for stager, status in statuses.items()}
    consumers = [stager for stager, status in statuses.items() if status.active]
    spare = [stager for stager, status in statuses.items() if not status.active]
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
    """Stagers whose trainers are so slow that the run's end should not wait for them to use their samples."""
    times_s = {stager: status.batch_s for stager, status in statuses.items() if status.batch_s > 0}
    most_s = max(LAGGARD_S, LAGGARD_TIMES * median_low(times_s.values() or [0.0]))
    return {stager for stager, batch_s in times_s.items() if batch_s > most_s}


@dataclass(frozen=True)
class _Pair:
    giver: int
    consumer: int
    until: float


class Handovers:
    """Pairs stagers that hold samples they cannot use with consumers that are running low."""

    def __init__(self) -> None:
        self._pairs: list[_Pair] = []
        self._paired_at: dict[int, float] = {}  # by giver, so that they take turns

    def update(self, statuses: dict[int, Status], laggards: set[int], now: float) -> dict[int, list[int]]:
        """For each giver, the consumers to which it should now hand samples."""
        consumers = {s for s, status in statuses.items() if status.active and s not in laggards}
        givers = {s for s, status in statuses.items() if status.unseen and s not in consumers}
        hungry = {s for s in consumers if statuses[s].fill < HUNGRY_FILL}
        self._paired_at = {giver: at for giver, at in self._paired_at.items() if giver in givers}
        # A pair stays when its consumer has enough for now: the window stops it, and the link is kept.
        self._pairs = [
            p for p in self._pairs if p.giver in givers and p.consumer in consumers and now < p.until
        ]
        if givers and hungry:
            self._add_pairs(givers, sorted(hungry, key=lambda s: (statuses[s].fill, s)), now)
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
                    self._paired_at[giver] = now
                    if count + 1 < PARTNERS:
                        heappush(queue, (count + 1, now, giver))
