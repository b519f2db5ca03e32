"""Works out each sample's fate from the ledger's claims. docs/ledger.md gives the rules.

Every fact about a put is a *claim* on a range of its priorities. `Fates.judge` puts the claims in order,
strongest first, and each sample takes the fate of the first claim that covers it.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Literal, NamedTuple

import numpy as np

from headrace.core.samples import PutId
from headrace.core.settings.attachments import Endings, finished_ranks
from headrace.core.stored.records import Phase, Reason
from headrace.ledger import claims as says
from headrace.ledger.claims import Claims, Column
from headrace.ledger.facts import Facts
from headrace.ledger.fold import Incarnation
from headrace.ledger.history import Survivors


class Pieces:
    """Cuts puts at both ends of every claim, into *pieces*: ranges of priorities that no claim covers in
    part.

    Any question about priorities is then one about pieces, and is answered for all puts at once with
    arithmetic on whole columns. The cost follows the number of claims, not of samples.
    """

    def __init__(self, claims: Claims) -> None:
        # The puts' priorities are laid end to end on one line.
        bases = np.cumsum([0, *(put.count for put in claims.puts)], dtype=np.int64)
        base = bases[claims.put]
        starts, ends = base + claims.lo, base + claims.hi
        edges = np.concatenate([bases, starts, ends])
        edges.sort()
        edges = edges[changes(edges)]
        self._first, self._end = np.searchsorted(edges, starts), np.searchsorted(edges, ends)  # by claim
        self._puts = len(claims.puts)
        self.put: Column = np.searchsorted(bases, edges[:-1], "right") - 1
        self.lo: Column = edges[:-1] - bases[self.put]
        self.size: Column = np.diff(edges)

    def __len__(self) -> int:
        return len(self.size)

    def depth(self, chosen: Column) -> Column:
        """For each piece, how many of the chosen claims cover it."""
        opened = np.bincount(self._first[chosen], minlength=len(self) + 1)
        return np.cumsum(opened - np.bincount(self._end[chosen], minlength=len(self) + 1))[:-1]

    def touching(self, pieces: Column) -> Column:
        """For each claim, whether it covers any of the flagged pieces."""
        before = np.concatenate([[0], np.cumsum(pieces)])
        touches: Column = before[self._end] > before[self._first]
        return touches

    def first_cover(self, claims: Column) -> Column:
        """For each piece, the place in `claims` of the first that covers it, or else len(claims)."""
        first, lengths = self._first[claims], self._end[claims] - self._first[claims]
        places = np.repeat(np.arange(len(claims)), lengths)
        covered = np.arange(len(places)) + (first - np.cumsum(lengths) + lengths)[places]
        found = np.full(len(self), len(claims))
        np.minimum.at(found, covered, places)
        return found

    def samples_by_put(self, pieces: Column) -> Column:
        return np.bincount(self.put[pieces], self.size[pieces], self._puts).astype(np.int64)

    def runs(self, *labels: Column) -> tuple[Column, Column]:
        """Joins a put's neighbours that agree in all labels. Gives each run's first piece, and its size."""
        starts = np.flatnonzero(np.logical_or.reduce([changes(column) for column in (self.put, *labels)]))
        return starts, np.add.reduceat(self.size, starts)


def changes(column: Column) -> Column:
    """Whether each value differs from the one before."""
    differs = np.ones(len(column), bool)
    np.not_equal(column[1:], column[:-1], out=differs[1:])
    return differs


class Fate(NamedTuple):
    """What became of a sample.

    Attributes:
        state: `used`, `held_out`, `dropped`, `in_flight`, `open` or `unaccounted`; or `not_offered`, for a
            step from before the run was attached.
        reason: Why it was dropped.
        version: The version that used it, even if that was undone. `None` once its records have shrunk.
        process: The process that had it last, as "name (id)", if that is what its fate rests on.
    """

    state: Literal["used", "held_out", "dropped", "in_flight", "open", "unaccounted", "not_offered"]
    reason: str | None = None
    version: int | None = None  # that used it, even if it was undone; None once its records have shrunk
    process: str | None = None  # that had it last, as "name (id)", if that is what its fate rests on


ANY_RANK = -1


class OpenRange(NamedTuple):
    rank: int  # ANY_RANK stands for every rank that the ledger names nowhere
    incarnation: int  # 0 stands for any that the ledger never heard of
    from_step: int


HELD_OUT, OPEN, UNACCOUNTED = Fate("held_out"), Fate("open"), Fate("unaccounted")
NOT_OFFERED = Fate("not_offered")
DROPPED = {reason: Fate("dropped", reason.value) for reason in Reason}


@dataclass(frozen=True)
class JudgedSpans:
    """The fates of some puts, as *spans*: the longest ranges with one fate, in order of put and priority."""

    claims: Claims
    fates: list[Fate]
    put: Column  # for each span, as are the next four: its put's place in claims.puts
    lo: Column
    size: Column
    fate: Column  # its place in `fates`
    precedence: Column  # the lower, the stronger the claim that decided it
    kept: Column  # for each put, as are the next two: how many samples are known to have reached a feeder
    staged: Column  # and a stager
    contested: Column  # whether some priority has two claims that should each be final

    def spans(self, place: int) -> list[tuple[int, int, Fate]]:
        """The spans of one put, each with its fate, the strongest claim first."""
        own = slice(self._starts[place], self._starts[place + 1])
        columns = (column[own].tolist() for column in (self.precedence, self.lo, self.size, self.fate))
        return [(lo, lo + size, self.fates[fate]) for _, lo, size, fate in sorted(zip(*columns, strict=True))]

    def totals(self) -> Counter[Fate]:
        samples = np.bincount(self.fate, self.size, len(self.fates)).astype(np.int64)
        return +Counter(dict(zip(self.fates, samples.tolist(), strict=True)))

    def samples_by_put(self, counts: Callable[[Fate], bool]) -> list[int]:
        chosen = np.array([counts(fate) for fate in self.fates])[self.fate]
        samples = np.bincount(self.put[chosen], self.size[chosen], len(self.claims.puts))
        return list(map(int, samples.tolist()))

    @cached_property
    def places(self) -> dict[tuple[int, int], dict[PutId, int]]:
        """By rank and step: the puts, in order of arrival, each with its place."""
        places: dict[tuple[int, int], dict[PutId, int]] = {}
        for place, put in enumerate(self.claims.puts):
            places.setdefault((put.rank, put.step), {})[put] = place
        return places

    @cached_property
    def _starts(self) -> Column:
        return np.searchsorted(self.put, np.arange(len(self.claims.puts) + 1))


class Fates:
    def __init__(self, facts: Facts, crashed: bool) -> None:
        """A run that `crashed` can only go on from its latest checkpoint."""
        self._facts, self._summary, self._crashed = facts, facts.summary, crashed
        self.surviving = Survivors(
            self._summary, self._summary.committed if crashed else self._summary.latest
        )
        self._ended_before: Endings = {}
        self.gone_ranks: set[int] = set()  # an ensemble's that had finished by then, and so never ran again

    def leave_out(self, ended_before: Endings, is_ensemble: bool) -> None:
        """The incarnations that had ended when the run was attached."""
        self._ended_before = ended_before
        if is_ensemble:
            self.gone_ranks = finished_ranks(ended_before)

    def judge(self, claims: Claims) -> JudgedSpans:
        """Give it all the claims on its puts. Several threads may call it at once."""
        pieces, is_use, is_holding = Pieces(claims), claims.is_use, claims.is_holding
        survives, finals = survives_in(claims, self.surviving), pieces.depth(~is_holding)
        kinds = survives, is_use & ~survives, claims.what == says.HELD_OUT, claims.what == says.DROPPED
        holders = np.flatnonzero(is_holding & pieces.touching(finals == 0))  # the others decide nothing
        order = np.concatenate([*map(np.flatnonzero, kinds), self._by_standing(claims, holders)])
        precedence = pieces.first_cover(order)

        numbers = {UNACCOUNTED: 0, OPEN: 1}
        fate = np.array([offer is None for offer in claims.offers], np.int32)[pieces.put]
        claimed = np.flatnonzero(precedence < len(order))
        winners = order[precedence[claimed]]
        whats, values = claims.what[winners], claims.value[winners]
        for what in np.flatnonzero(np.bincount(whats)).tolist():
            distinct, which = np.unique(values[whats == what], return_inverse=True)
            own = [numbers.setdefault(self._fate(what, value), len(numbers)) for value in distinct.tolist()]
            fate[claimed[whats == what]] = np.array(own)[which]

        starts, sizes = pieces.runs(fate)
        held = claims.what == says.HELD
        kept, staged = (pieces.depth(is_use | held & (claims.hop >= hop)) > 0 for hop in (0, 1))
        return JudgedSpans(
            claims,
            list(numbers),
            pieces.put[starts],
            pieces.lo[starts],
            sizes,
            fate[starts],
            np.minimum.reduceat(precedence, starts),
            pieces.samples_by_put(kept),
            pieces.samples_by_put(staged),
            pieces.samples_by_put(finals > 1) > 0,
        )

    def _by_standing(self, claims: Claims, holders: Column) -> Column:
        """The highest hop first, then certainty, then the later row.

        But a dead feeder's last event batch may arrive after its successor's first, so a superseded one comes
        last.
        """
        superseded = [process for process in self._summary.superseded if process < 1 << 63]
        current = ~np.isin(claims.value[holders], np.array(superseded, np.int64))
        certain = claims.what[holders] == says.HELD
        return holders[np.lexsort((current, certain, claims.hop[holders]))[::-1]]

    def _fate(self, what: int, value: int) -> Fate:
        if what == says.HELD_OUT:
            return HELD_OUT
        if what == says.DROPPED:
            return DROPPED[says.REASONS[value]]
        if what in (says.HELD, says.DOUBTED):
            return self._held_by(value, certain=what == says.HELD)
        version = value if what == says.USED else None
        if use_survives(what, value, self.surviving):
            return Fate("used", None, version)
        return Fate("dropped", Reason.ROLLED_BACK.value, version)

    def of_unknown_put(self, rank: int, incarnation: int, step: int) -> Fate:
        life = self._summary.incarnations.get((rank, incarnation))
        if life is None:
            return NOT_OFFERED if (rank, incarnation) in self._ended_before else OPEN
        for puts in life.unrecorded.values():
            if puts.first_step <= step <= puts.last_step:
                return DROPPED[Reason(puts.reason)]
        offered_from = min(life.tapped_at or 0, math.inf if life.missed_from is None else life.missed_from)
        if step < offered_from:
            return NOT_OFFERED
        if not life.closed and (life.last_step is None or step >= life.last_step):
            return OPEN
        return OPEN if self._open_from.get((rank, incarnation), math.inf) <= step else UNACCOUNTED

    def open_ranges(self, declared_ranks: int) -> list[OpenRange]:
        starts = self._open_from | {(rank, 0): 0 for rank in self._ranks_in_doubt(declared_ranks)}
        return sorted(OpenRange(rank, incarnation, step) for (rank, incarnation), step in starts.items())

    def _ranks_in_doubt(self, declared_ranks: int) -> set[int]:
        """Which ranks may have had an incarnation that no record names. docs/ledger.md gives the reasons."""
        summary = self._summary
        named = {rank for rank, _ in summary.incarnations}
        unnamed = summary.started - summary.incarnations.keys() - self._ended_before.keys()
        doubted = {rank for rank, _ in unnamed if rank is not None}
        # A rank whose last records are missing may have gone back to an earlier step since.
        doubted |= {rank for rank, _ in self._open_from}
        possible = {*range(declared_ranks), *named}
        if not declared_ranks:  # I19: ranks that were neither declared nor heard of have an open range
            possible.add(ANY_RANK)
        any_cut_off = (summary.feeders.keys() & summary.gone_at.keys()) - summary.signed_off
        if summary.phase is Phase.CLOSED or self._crashed or any_cut_off or summary.met_unnamed_starts:
            # A node that never reached a keeper left no sign, so any rank that no feeder named may have run.
            doubted |= possible - named - self.gone_ranks
        return doubted

    @cached_property
    def _open_from(self) -> dict[tuple[int, int], int]:
        """For the incarnations that the ledger has heard of. Worked out once: the fold must be whole."""
        summary = self._summary
        # The last step on record is included, since it may have had more kinds.
        starts = {
            key: life.last_step or life.tapped_at or 0
            for key, life in summary.incarnations.items()
            if self._is_cut_off(life)
        }
        for key, missed in summary.incarnations.items():
            if missed.missed_from is not None:
                starts[key] = min(starts.get(key, missed.missed_from), missed.missed_from)
        for put in self._facts.unoffered():
            key = put.rank, put.incarnation
            life = summary.incarnations.get(key)
            # Puts before this one may have left no trace at all.
            last_heard = (life and life.last_step) or 0
            starts[key] = min(starts.get(key, last_heard), put.step)
        return starts

    def _is_cut_off(self, life: Incarnation) -> bool:
        return not life.closed and all(map(self._is_lost_or_done, life.feeders))

    def _is_lost_or_done(self, process: int) -> bool:
        return self._is_lost(process) or self._is_done(process)

    def _held_by(self, process: int, certain: bool) -> Fate:
        name = self._summary.describe(process)
        if self._is_lost(process):
            return Fate("dropped", Reason.LOST.value, None, name)
        if not certain:
            return Fate("dropped", Reason.LINK_LOST.value, None, name)
        return Fate("unaccounted" if self._is_done(process) else "in_flight", None, None, name)

    def _is_lost(self, process: int) -> bool:
        return process in self._summary.lost or (self._crashed and not self._is_done(process))

    def _is_done(self, process: int) -> bool:
        summary = self._summary
        return (
            process in summary.signed_off or process in summary.left_at_close or summary.phase is Phase.CLOSED
        )


def survives_in(claims: Claims, surviving: Survivors) -> Column:
    """For each claim, whether it is of a use in a version that survives."""
    survives = np.zeros(len(claims.what), bool)
    for what in says.USED, says.SHRUNK:
        versions, which = np.unique(claims.value[chosen := claims.what == what], return_inverse=True)
        survives[chosen] = np.array([use_survives(what, v, surviving) for v in versions.tolist()], bool)[
            which
        ]
    return survives


def use_survives(what: int, version: int, surviving: Survivors) -> bool:
    if what == says.USED or version:
        return version in surviving
    return what == says.SHRUNK and not surviving.has_begun_anew
