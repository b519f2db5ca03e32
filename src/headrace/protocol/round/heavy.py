"""Tells a gradient that is long because of its samples from one whose trainer is slow.

A batch of one or two cannot be cut. If rounds closed without the long ones, training would see hardly any
large sample. So a round waits for a *heavy* batch: one that has more bytes than another in the round, and
takes about as long for each byte as the others do.

That makes every round as long as its largest sample. So the leader also names a time for the next batches,
and each stager picks the samples that come nearest to it (stager/samples/shortlist.py).
"""

from bisect import bisect_right
from collections.abc import Mapping, Sequence
from statistics import median_low
from typing import NamedTuple

from headrace.core.messages import Announcement
from headrace.core.messages.status import GradientStatus

HEAVIER = 1.25  # times the bytes of the round's lightest batch
SLOW = 1.5  # times the typical trainer's time for as many bytes
OVERRUN = 1.25  # times its expected time, for which a heavy batch is waited for
MOST_MISJUDGED = 4  # a trainer that has had only small samples may expect so many times too little
LIKE = 1.05  # a batch may take this many times what was named, since a prediction moves a little
MOST_WEIGHED = 64  # stagers; if there are more, these stand for them all
MOST_TIMES = 16  # that are tried
IDLE_COST = 16.0  # the claim that is worth a usual batch's time of one trainer


class _Expected(NamedTuple):
    began_at: float
    seconds: float
    nbytes: int


class HeavyBatches:
    """Those of one round."""

    def __init__(self) -> None:
        self._expected: dict[int, _Expected] = {}  # by partial sum, as it was first announced
        self.awaited_until: dict[int, float] = {}  # by partial sum

    def hear(self, announced: Mapping[int, Announcement], grace_s: float, now: float) -> None:
        news = {
            partial: _Expected(now, each.due_in_s, each.nbytes)
            for partial, each in announced.items()
            if partial not in self._expected and each.due_in_s and each.nbytes
        }
        if not news:
            return
        self._expected |= news
        batches = self._expected.values()
        shortest_s, lightest = min(each.seconds for each in batches), min(each.nbytes for each in batches)
        byte_s = median_low(each.seconds / each.nbytes for each in batches)
        self.awaited_until = {
            partial: began_at + OVERRUN * min(max(seconds, byte_s * nbytes), MOST_MISJUDGED * seconds)
            for partial, (began_at, seconds, nbytes) in self._expected.items()
            if nbytes > HEAVIER * lightest and shortest_s + grace_s < seconds <= SLOW * byte_s * nbytes
        }


def nearest(choices_s: Sequence[float], like_s: float) -> int:
    """The place of the longest of these rising times that is within `like_s`, or else of the shortest."""
    return max(0, bisect_right(choices_s, LIKE * like_s) - 1)


def choose_like_s(statuses: list[GradientStatus]) -> float:
    """The time for the next batches that serves the greatest claims, less idleness. 0 if there is no choice.

    A size that is passed over gathers claims, until they are worth the idleness of those who cannot match it.
    """
    usual_s = median_low([each.batch_s for each in statuses if each.batch_s] or [0.0])
    lists = [
        each
        for each in statuses
        if 0 < len(each.choices_s) == len(each.claims) and each.batch_s <= 2 * usual_s
    ]
    if not (lists and usual_s):
        return 0.0
    lists = lists[:: -(-len(lists) // MOST_WEIGHED)]

    def worth(like_s: float) -> float:
        picks = [(each, nearest(each.choices_s, like_s)) for each in lists]
        times = [each.choices_s[at] for each, at in picks]
        idle_s = len(times) * max(times) - sum(times)
        return sum(each.claims[at] for each, at in picks) - IDLE_COST * idle_s / usual_s

    times = sorted(time for each in lists for time in each.choices_s)[::-1]
    return max(times[:: -(-len(times) // MOST_TIMES)], key=worth)
