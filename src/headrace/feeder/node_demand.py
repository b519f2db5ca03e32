"""A node's demand: the sum over its *berths*, each of which has one rank at a time.

An ensemble's members may be gone before their second step, or before their tenth. Measured rank by rank,
their demand would be nothing, or would dip whenever members change. So a rank that comes takes the berth of
one that has gone, and with it the rhythm so far: the time between members counts as that between steps does.

Each demand is measured twice. Samples are what a batch has places for, and bytes are what memory has.
"""

from math import inf
from statistics import median
from typing import NamedTuple

from headrace.feeder.demand import LULL_SHARE, Demand, Kind

# Members come unevenly, or put all their steps at once. So in a berth that has changed hands, puts count by
# beats of at least this length, until one rank has put for so many of them.
BEAT_S, SETTLING_BEATS = 2.0, 8
MOST_VACANT, MOST_LATENESS = 1024, 3  # berths; and as in `Rhythm.lateness`, beyond which one counts no more

Flow = tuple[float, float]  # a period, and an amount a second for each unit of keep rate


class Berth:
    def __init__(self) -> None:
        self.samples, self.nbytes = Demand(), Demand()
        self.is_new_rank = True  # which has yet to put
        self.has_turnover = False  # its last rank came in good time after the one before
        self._step: tuple[int, int] | None = None  # the rank's, with its incarnation
        self._beats, self._beat_at = 0, -inf
        self._first_put_at = self._put_at = 0.0  # of the rank

    @property
    def counts_beats(self) -> bool:
        return self.has_turnover and self._put_at - self._first_put_at < SETTLING_BEATS * BEAT_S

    def note(self, step: tuple[int, int], put_at: float, samples: float, nbytes: float, kind: Kind) -> None:
        if self.is_new_rank:
            self._change_hands(put_at)
        self._put_at = put_at
        if step != self._step:
            self._step = step
            if put_at >= self._beat_at + BEAT_S or not self.counts_beats:
                self._beats, self._beat_at = self._beats + 1, put_at
        self.samples.note(0, self._beats, put_at, samples, kind)
        self.nbytes.note(0, self._beats, put_at, nbytes, kind)

    def _change_hands(self, put_at: float) -> None:
        """The wait for a lasting rank's restart says nothing of its steps, and is left out."""
        vacant_s = put_at - self._put_at
        is_restart = self.samples.lateness(put_at) > 1 and vacant_s < LULL_SHARE * (
            put_at - self._first_put_at
        )
        if is_restart:
            self.samples.skip_to(put_at)
            self.nbytes.skip_to(put_at)
        self.has_turnover, self.is_new_rank = self._step is not None and not is_restart, False
        self._step, self._first_put_at = None, put_at


class RankDemand:
    """A rank's part in its node's demand."""

    def __init__(self, node: "NodeDemand") -> None:
        self._node = node
        self.berth = node.take_vacant_berth()

    def note(self, step: tuple[int, int], put_at: float, samples: float, nbytes: float, kind: Kind) -> None:
        """`step` comes with its incarnation."""
        if self.berth is None:  # its forerunner's end may have been seen only after its own start
            self.berth = self._node.take_vacant_berth() or self._node.add_berth()
        self.berth.note(step, put_at, samples, nbytes, kind)

    def close(self) -> None:
        if self.berth is not None:
            self._node.vacate(self.berth)
            self.berth = None

    @property
    def step_bytes(self) -> float:
        return self.berth.nbytes.step_amount if self.berth else 0.0


class NodeFlows(NamedTuple):
    nbytes: list[Flow]
    samples: list[Flow]
    latest_samples: float  # a second, if each rank's latest step were the rule
    step_s: float  # the usual one, or 0


class NodeDemand:
    def __init__(self) -> None:
        self._taken: dict[Berth, None] = {}
        self._vacant: list[Berth] = []  # the last to be left is taken first, so that spare ones fade

    def add_berth(self) -> Berth:
        self._taken[berth := Berth()] = None
        return berth

    def take_vacant_berth(self) -> Berth | None:
        if not self._vacant:
            return None
        self._taken[berth := self._vacant.pop()] = None
        return berth

    def vacate(self, berth: Berth) -> None:
        del self._taken[berth]
        berth.is_new_rank = True
        self._vacant.append(berth)
        del self._vacant[:-MOST_VACANT]

    def flows(self, now: float, keep_rate: float) -> NodeFlows:
        """A vacant berth counts only where ranks come and go, and fades soon once the next is late."""
        awaited = {berth: berth.samples.lateness(now) for berth in self._vacant if berth.has_turnover}
        nbytes: list[Flow] = []
        samples: list[Flow] = []
        latest, periods = 0.0, []
        for berth, lateness in (dict.fromkeys(self._taken, 1.0) | awaited).items():
            if lateness > MOST_LATENESS:
                continue
            for flows, demand in (nbytes, berth.nbytes), (samples, berth.samples):
                flows += [(every_s, rate / lateness**2) for every_s, rate in demand.flows(now, keep_rate)]
            newest = berth.samples.flows(now, keep_rate, latest=not berth.counts_beats)
            latest += sum(rate for _, rate in newest) / lateness**2
            periods += [berth.samples.step_s] if berth.samples.step_s else []
        return NodeFlows(nbytes, samples, latest, median(periods) if periods else 0.0)
