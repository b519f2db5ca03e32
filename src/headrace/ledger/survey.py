"""One pass over every put, for all that is asked of a whole run: totals, bias, and the audit of samples.

It keeps a little for each rank and step, and nothing for a put.
"""

from bisect import bisect, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from headrace.core.samples import Holdout, PutId
from headrace.core.stored.records import Reason
from headrace.ledger import claims as says
from headrace.ledger.claims import Claims, describe_put
from headrace.ledger.fates import DROPPED, Fate, JudgedSpans, use_survives
from headrace.ledger.history import Survivors

MAX_BLOCK_MS = 500
MOST_SENTENCES = 20  # for each promise


class Bias(NamedTuple):
    """`asked`, `kept` and `used` are shares of `offered`."""

    rank: int
    kind: str
    offered: int
    asked: float
    kept: float  # below `asked` where the rank ran out of time or room
    used: float  # below `kept` where samples were evicted or lost on the way


class BiasSums:
    """How far what was kept strays from what the keep rate and the policy asked for."""

    def __init__(self, holdout: Holdout) -> None:
        self._holdout = holdout
        self._sums: defaultdict[tuple[int, str], list[float]] = defaultdict(lambda: [0.0] * 4)

    def add(self, judged: JudgedSpans, used_by_lot: list[int]) -> None:
        claims, ended = judged.claims, judged.samples_by_put(lambda fate: fate == DROPPED[Reason.RUN_ENDED])
        for put, offer, kept, used, run_ended in zip(
            claims.puts, claims.offers, judged.kept.tolist(), used_by_lot, ended, strict=True
        ):
            too_late = not kept and run_ended
            if offer and put.count and not too_late and put not in self._holdout:
                sums, asked = self._sums[put.rank, put.kind], min(1.0, offer.keep_share) * put.count
                for column, value in enumerate((put.count, asked, kept, used)):
                    sums[column] += value

    def rows(self) -> list[Bias]:
        return [
            Bias(rank, kind, int(offered), asked / offered, kept / offered, used / offered)
            for (rank, kind), (offered, asked, kept, used) in sorted(self._sums.items())
        ]


class BlockedStep(NamedTuple):
    """How long a step held up a rank."""

    rank: int
    step: int
    raw_ms: float
    unexcused_ms: float  # less its waits for a core


class Findings:
    """The first few sentences, in the order in which the ledger named their puts, and a count of all."""

    def __init__(self, sentences: Iterable[str] = ()) -> None:
        self.count = 0
        self._first: list[tuple[int, int, str]] = []
        for sentence in sentences:
            self.add(0, sentence)

    def add(self, arrival: int, sentence: str) -> None:
        self.count += 1
        self._first = sorted([*self._first, (arrival, self.count, sentence)])[:MOST_SENTENCES]

    @property
    def sentences(self) -> list[str]:
        return [sentence for _, _, sentence in self._first]


class Survey:
    def __init__(self, batches: Iterable[JudgedSpans], holdout: Holdout, surviving: Survivors) -> None:
        self._holdout, self._surviving = holdout, surviving
        self.states: Counter[str] = Counter()  # without "dropped"
        self.dropped: Counter[str] = Counter()
        self.staged = 0
        self.offered_by_step: Counter[int] = Counter()
        self.used_by_step: Counter[int] = Counter()
        self.bias = BiasSums(holdout)
        self.longest_raw_ms: float | None = None
        self.longest_unexcused_ms: float | None = None
        self.long_blocks: list[tuple[int, BlockedStep]] = []  # each with its put's arrival
        self.unaccounted, self.second_fates, self.leaks = Findings(), Findings(), Findings()
        for judged in batches:
            self._count(judged)
            self._time_blocks(judged.claims)
            self._find_unaccounted(judged)
            self._find_second_fates(judged)
            self._find_leaks(judged.claims)

    def _count(self, judged: JudgedSpans) -> None:
        for fate, samples in judged.totals().items():
            if fate.reason:
                self.dropped[fate.reason] += samples
            else:
                self.states[fate.state] += samples
        self.staged += int(judged.staged.sum())
        used_by_lot = judged.samples_by_put(lambda fate: fate.state == "used")
        for put, used in zip(judged.claims.puts, used_by_lot, strict=True):
            self.offered_by_step[put.step] += put.count
            self.used_by_step[put.step] += used
        self.bias.add(judged, used_by_lot)

    def _time_blocks(self, claims: Claims) -> None:
        for put, offer, arrival in zip(claims.puts, claims.offers, claims.arrival, strict=True):
            if offer:
                raw_ms, unexcused_ms = offer.blocked_ms, offer.blocked_ms - offer.excused_ms
                if self.longest_raw_ms is None or raw_ms > self.longest_raw_ms:
                    self.longest_raw_ms = raw_ms
                if self.longest_unexcused_ms is None or unexcused_ms > self.longest_unexcused_ms:
                    self.longest_unexcused_ms = unexcused_ms
                if not raw_ms <= MAX_BLOCK_MS:
                    self.long_blocks.append((arrival, BlockedStep(put.rank, put.step, raw_ms, unexcused_ms)))

    def _find_unaccounted(self, judged: JudgedSpans) -> None:
        for place in np.flatnonzero(judged.samples_by_put(lambda fate: fate.state == "unaccounted")).tolist():
            by_fate: Counter[Fate] = Counter()
            for lo, hi, fate in judged.spans(place):
                if fate.state == "unaccounted":
                    by_fate[fate] += hi - lo
            put, arrival = describe_put(judged.claims.puts[place]), judged.claims.arrival[place]
            for fate, count in by_fate.items():
                where = f"last held by {fate.process}" if fate.process else "in no row"
                self.unaccounted.add(arrival, f"{count} samples of {put} are unaccounted for, {where}.")

    def _find_second_fates(self, judged: JudgedSpans) -> None:
        claims, contested = judged.claims, judged.contested.tolist()
        by_kind: defaultdict[tuple[int, int, int, str], list[PutId]] = defaultdict(list)
        for place, (put, arrival) in enumerate(zip(claims.puts, claims.arrival, strict=True)):
            siblings = by_kind[put.rank, put.incarnation, put.step, put.kind]
            if rival := _add_in_order(siblings, put):
                sentence = f"The put of {describe_put(put)} has both {rival.count} and {put.count} samples."
                if rival.first != put.first:
                    sentence = f"The put of {describe_put(put)} shares indices with that from {rival.first}."
                self.second_fates.add(arrival, sentence)
            for count, what in _overlaps(claims, place, self._surviving) if contested[place] else ():
                self.second_fates.add(arrival, f"{count} samples of {describe_put(put)} were {what}.")

    def _find_leaks(self, claims: Claims) -> None:
        """Find held-out samples that were trained on.

        A step is held out if the settings or the records say so, in any incarnation. Only used samples are
        replayed.
        """
        held_out = np.flatnonzero(np.bincount(claims.put[claims.what == says.HELD_OUT])).tolist()
        reported, is_use = {(claims.puts[n].rank, claims.puts[n].step) for n in held_out}, claims.is_use
        for place in np.flatnonzero(np.bincount(claims.put[is_use])).tolist():
            put = claims.puts[place]
            if put in self._holdout or (put.rank, put.step) in reported:
                first = np.flatnonzero(is_use & (claims.put == place))[0]
                version = _name_version(int(claims.what[first]), int(claims.value[first]))
                sentence = f"Samples of {describe_put(put)} are held out, yet in a gradient of {version}."
                self.leaks.add(claims.arrival[place], sentence)


def _add_in_order(siblings: list[PutId], put: PutId) -> PutId | None:
    """To the puts of one kind and step, which share no index. Returns instead one that it would overlap."""
    if not put.count:
        return None
    at = bisect_right(siblings, put.first, key=lambda other: other.first)
    for other in siblings[max(0, at - 1) : at + 1]:
        if other.first < put.first + put.count and put.first < other.first + other.count:
            return other
    siblings.insert(at, put)
    return None


def _overlaps(claims: Claims, place: int, surviving: Survivors) -> Iterator[tuple[int, str]]:
    """What is wrong with a contested put, if anything: a row may repeat, and so may a use after a retrain."""
    rows = np.flatnonzero(claims.put == place)
    columns = (
        column[rows].tolist() for column in (claims.lo, claims.hi, claims.what, claims.value, claims.hop)
    )
    used, survivors, dropped, held_out = BitMap(), BitMap(), BitMap(), []
    between_retrains: defaultdict[int, BitMap] = defaultdict(BitMap)
    between_forks: defaultdict[int, BitMap] = defaultdict(BitMap)
    by_reason: defaultdict[str, BitMap] = defaultdict(BitMap)
    own = list(zip(*columns, strict=True))

    @cache
    def used_before(retrain: int) -> BitMap:
        earlier = BitMap()
        for lo, hi, what, at, _ in own:
            if what in (says.USED, says.SHRUNK) and at < retrain:
                earlier.add_range(lo, hi)
        return earlier

    for lo, hi, what, value, hop in own:
        if what == says.DROPPED:
            by_reason[says.REASONS[value]].add_range(lo, hi)
        elif what == says.HELD_OUT:
            held_out.append((lo, hi))
        elif what not in (says.HELD, says.DOUBTED):
            samples, retrained = BitMap(range(lo, hi)), used_before(surviving.retrain_before(value))
            if hop == says.FROM_A_SAVE:
                if stray := len(samples - retrained):
                    yield (
                        stray,
                        f"used from a save in {_name_version(what, value)} with no retrain to allow it",
                    )
                used |= samples
                continue
            same_training = between_retrains[bisect(surviving.retrains, value)]
            rivals = [between_forks[bisect(surviving.forks, value)]]
            rivals += [survivors] * use_survives(what, value, surviving)
            # If a restore erases a second use, the retrain's claim to one is still open.
            again = same_training.intersection_cardinality(samples - retrained)
            if again := max(again, *(each.intersection_cardinality(samples) for each in rivals)):
                yield again, f"used fresh a second time in {_name_version(what, value)}"
            for each in used, same_training, *rivals:
                each.add_range(lo, hi)
    for reason, priorities in by_reason.items():
        if both := used.intersection_cardinality(priorities):
            yield both, f"both used and dropped as {reason}"
        if twice := dropped.intersection_cardinality(priorities):
            yield twice, f"dropped as {reason} and for another reason too"
        dropped |= priorities
    if both := sum(dropped.range_cardinality(lo, hi) for lo, hi in held_out):
        yield both, "both held out and dropped"


def _name_version(what: int, value: int) -> str:
    return f"version {value}" if what == says.USED else "an old version"
