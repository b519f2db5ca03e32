"""Which attempts `headrace forget` takes: all, but for a last one where it repeats an earlier one's steps.

That is decided for the whole simulation, or member, since a restart may have other ranks.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cmp_to_key
from itertools import pairwise
from typing import NamedTuple

from headrace.core.attempts import RankAttempt
from headrace.core.stored.eras import Steps
from headrace.core.stored.forgetting import Forgetting, pack_ranks


class Life(NamedTuple):
    """An incarnation, as the ledger has it."""

    rank: int
    incarnation: int
    began: int  # its first step
    reached: int  # and its last
    attempt: RankAttempt | None = None
    began_by: int = 0  # a segment
    is_final: bool = False  # it has ended, and its rank has had no later one


class ForgetPlan(NamedTuple):
    orders: list[Forgetting]
    spared_steps: Steps | None
    spared_ranks: list[int]


def plan_to_forget(lives: Sequence[Life], first: int, last: int, current: bool) -> ForgetPlan:
    """`lives` are one member's. Each rank's are in the order that the ledger has worked out."""
    by_rank: dict[int, list[Life]] = {}
    for life in lives:
        by_rank.setdefault(life.rank, []).append(life)
    by_rank = {rank: _in_order(own) for rank, own in by_rank.items()}
    named = [own for lives in by_rank.values() if (own := [life for life in lives if life.began <= last])]
    reach = max((life.reached for own in named for life in own[:-1]), default=-1)
    spared = {} if current else {life.rank: life for life in _repeats(named, first, reach)}
    gone = [own[:-1] if own[0].rank in spared else own for own in named]
    orders = list(_orders(first, last, gone, by_rank))
    if not spared:
        return ForgetPlan(orders, None, [])
    if reach < (put_to := min(last, max(life.reached for life in spared.values()))):
        orders += _orders(reach + 1, put_to, [[life] for life in spared.values()], by_rank)
    steps = max(first, min(life.began for life in spared.values())), min(reach, put_to)
    return ForgetPlan(orders, steps if steps[0] <= steps[1] else None, sorted(spared))


def _in_order(own: list[Life]) -> list[Life]:
    """If their attempts deny the ledger's order, a clock may be wrong, so they go by incarnations."""
    own = sorted(own, key=cmp_to_key(_compare))
    if all(one.precedes(other) for one, other in pairwise(life.attempt for life in own if life.attempt)):
        return own
    return [life._replace(attempt=None) for life in own]


def _compare(one: Life, other: Life) -> int:
    if one.attempt and other.attempt and one.attempt.is_told_from(other.attempt):
        return one.attempt.start - other.attempt.start
    return 0


def _repeats(named: list[list[Life]], first: int, reach: int) -> list[Life]:
    """Of each rank's last. `reach` is the furthest step of any other life."""
    pairs = [
        (earlier, own[-1])
        for own in named
        for earlier in own[:-1]
        if earlier.reached >= max(first, own[-1].began)
    ]
    if not pairs:
        return []
    repeats = {repeat for _, repeat in pairs}
    # The latest stands for all: a rank that was added, or had died before those steps, went back with it.
    before, latest = max(pairs, key=lambda pair: (_start(pair[1]), pair[1].began_by, pair[0].began_by))
    return [
        life
        for life in (own[-1] for own in named)
        if life in repeats or (latest.began <= life.began <= reach and _follows(life, before, latest))
        # A rank that the latest start lacks has no repeat, whatever it had done before.
        if not (0 < _start(life) < _start(latest) and life.is_final and life.reached <= reach)
    ]


def _start(life: Life) -> int:
    return life.attempt.start if life.attempt else 0


def _follows(life: Life, other: Life, repeat: Life) -> bool:
    """Whether it comes after another rank's life as that one's repeat does.

    Two ranks' times of opening say nothing. When they were heard of says little, so it counts only if neither
    a number nor a rewind sets the repeat apart.
    """
    if (own := life.attempt) and (theirs := other.attempt):
        if own.is_told_from(theirs):
            return own.start > theirs.start
        if (again := repeat.attempt) and own.start == theirs.start:
            if again.is_told_from(theirs):
                return False
            if again.opened_us == theirs.opened_us:
                return own.rewinds > theirs.rewinds
        if own.rewinds > theirs.rewinds:
            return True
    return life.began_by > other.began_by


def _orders(
    first: int, last: int, gone: list[list[Life]], by_rank: dict[int, list[Life]]
) -> Iterator[Forgetting]:
    """For those steps of each rank's lives, up to its last in `gone`."""
    if listed := [(e.rank, e.incarnation, e.incarnation) for own in gone for e in own if not e.attempt]:
        yield Forgetting.of(first, last, listed)
    alike: dict[tuple[int, int], list[tuple[RankAttempt, int]]] = {}
    for own in gone:
        if attempts := [life.attempt for life in own if life.attempt]:
            before = attempts[-1].successor
            alike.setdefault((before.start, before.rewinds), []).append((before, own[0].rank))
    for ranks in alike.values():
        for together in _opened_together(ranks, by_rank):
            packed = pack_ranks(rank for _, rank in together)
            yield Forgetting(first, last, b"", packed, together[0][0], together[-1][0].opened_us)


def _opened_together(
    ranks: list[tuple[RankAttempt, int]], by_rank: dict[int, list[Life]]
) -> list[list[tuple[RankAttempt, int]]]:
    """In order of time, cut wherever some rank would otherwise have opened twice."""
    groups: list[list[tuple[RankAttempt, int]]] = []
    until_us = -math.inf
    for attempt, rank in sorted(ranks, key=lambda each: each[0].opened_us):
        others = (life.attempt for life in by_rank[rank] if life.attempt)
        times, own_us = (
            [each.opened_us for each in others if not each.is_told_from(attempt)],
            attempt.opened_us,
        )
        if own_us >= until_us or any(groups[-1][0][0].opened_us <= us < own_us for us in times):
            groups.append([])
            until_us = math.inf
        groups[-1].append((attempt, rank))
        until_us = min([until_us, *(us for us in times if us > own_us)])
    return groups
