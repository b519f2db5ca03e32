"""Which samples trainers have died with, so that one which kills them is not served for ever.

A trainer dies with a whole batch, and mostly for no fault of it. So the first time nothing follows, and the
samples are served again as they come. Those that a second trainer dies with are served one to a batch, which
tells them apart, and the one that a third dies with is dropped as `fatal`; or, if it is a replay, is replayed
no more. A gradient that is applied wipes the counts of all its samples.

Weights may kill too, whatever they are given. So that third death counts only in a *controlled* trial, one
that was served after a gradient had been applied since the last death. And once four trainers have died with
no gradient between, which no one sample does, the counts are wiped until there is a gradient again.

It is trainers that are counted, since one that was only interrupted hangs up too, and comes back.
"""

from collections.abc import Iterator
from itertools import pairwise

from headrace.core.messages.samples import MOST_DEATHS_NOTED, Death

SERVED_APART, FATAL, INDISCRIMINATE = 2, 3, 4  # deaths


def noted(deaths: tuple[Death, ...], death: Death) -> tuple[Death, ...]:
    """A trainer's adjoining ranges are joined, and the oldest are forgotten."""
    if deaths and (deaths[-1].trainer, deaths[-1].hi) == (death.trainer, death.lo):
        deaths, death = deaths[:-1], Death(deaths[-1].lo, death.hi, death.trainer)
    return (*deaths, death)[-MOST_DEATHS_NOTED:]


def within(deaths: tuple[Death, ...], lo: int, hi: int) -> tuple[Death, ...]:
    """Those that concern this range of a block, for a block that is only that range."""
    return tuple(
        Death(max(each.lo, lo) - lo, min(each.hi, hi) - lo, each.trainer)
        for each in deaths
        if each.lo < hi and lo < each.hi
    )


def without(deaths: tuple[Death, ...], lo: int, hi: int) -> tuple[Death, ...]:
    """What is left once this range of samples has been shown to be harmless."""
    pieces = (
        Death(start, stop, each.trainer)
        for each in deaths
        for start, stop in ((each.lo, min(each.hi, lo)), (max(each.lo, hi), each.hi))
        if start < stop
    )
    return tuple(pieces)[-MOST_DEATHS_NOTED:]


def counts(deaths: tuple[Death, ...], lo: int, hi: int) -> Iterator[tuple[int, int, int]]:
    """Cuts a range into pieces, and gives each with the number of trainers that have died with it."""
    edges = {edge for each in deaths for edge in (each.lo, each.hi) if lo < edge < hi}
    for start, stop in pairwise(sorted({lo, hi, *edges})):
        yield start, stop, len({each.trainer for each in deaths if each.lo <= start < each.hi})
