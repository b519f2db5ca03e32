"""Tells a slow network from a cut one, so that the leader gives up an attempt only if waiting cannot help.

An attempt *stands still* while no stager receives a whole slice. That is no proof of a cut. On a thin link a
slice takes long, and on a lossy one TCP waits 0.2 s before it sends a packet again, then 0.4 s, and so on.
So the limit is a multiple of the standstills that have lately ended by themselves, and it does not apply
while bytes are arriving across the grid. Whatever one stager could have caused alone does not raise it: a
single slow node is better left out than waited for, and a pause must not make the next one cost more.
"""

from collections import Counter, deque
from typing import NamedTuple

from headrace.core.messages import Status

LEAST_LIMIT_S, LONGEST_LIMIT_S = 0.5, 4.0
LONGEST_TRICKLE_S = 30.0  # a standstill ends here, even if bytes go on arriving
MARGIN = 4  # the sum of TCP's timeouts grows at most threefold with one more loss in a row
REMEMBERED_VERSIONS, MOST_REMEMBERED = 32, 64


class _Standstill(NamedTuple):
    seconds: float
    suspects: set[int]  # each of these is at one end of every link that it waited for
    version: int


class Stalls:
    def __init__(self) -> None:
        self._progress = (0, 0)  # an attempt, and the slices that stagers had received
        self._slice_at = self._moved_at = 0.0  # the last whole slice; and that, or the last bytes that count
        self._gaps: list[tuple[int, int]] = []  # what the present standstill waits for
        self._ended: deque[_Standstill] = deque(maxlen=MOST_REMEMBERED)  # by themselves
        self._usual_s = 0.0  # the longest of those that no one stager explains
        self._one_slow_since = float("inf")
        self._versions = 0
        self.failures = 0  # in this round

    def note_failure(self) -> None:
        self.failures, self._one_slow_since = self.failures + 1, float("inf")

    def note_decision(self) -> None:
        self.failures, self._versions = 0, self._versions + 1
        while self._ended and self._ended[0].version < self._versions - REMEMBERED_VERSIONS:
            self._ended.popleft()
            self._usual_s = _longest_unexplained_s(self._ended)

    def is_stuck(self, attempt: int, statuses: list[Status], patience_s: float, now: float) -> bool:
        """Ask often, while the attempt waits for nothing but the network."""
        if (progress := (attempt, sum(status.sums.pieces for status in statuses))) != self._progress:
            if (
                attempt == self._progress[0]
                and self._gaps
                and MARGIN * (now - self._slice_at) > LEAST_LIMIT_S
            ):
                suspects = set(self._gaps[0]).intersection(*self._gaps)
                self._ended.append(_Standstill(now - self._slice_at, suspects, self._versions))
                self._usual_s = _longest_unexplained_s(self._ended)
            self._progress, self._slice_at, self._moved_at = progress, now, now
        self._gaps = gaps_in(attempt, statuses)
        trickling = _trickling(self._gaps, statuses)
        if self.failures and not self._usual_s and _have_one_end(trickling):
            # Leaving out one end of a slow link did not help, and the other is slow to several peers.
            self._one_slow_since = min(self._one_slow_since, now)
            if now - self._one_slow_since >= patience_s:
                return True
        else:
            self._one_slow_since = float("inf")
        if now - self._slice_at < LONGEST_TRICKLE_S and _is_slow_everywhere(trickling, len(statuses)):
            self._moved_at = now
        limit_s = max(LEAST_LIMIT_S, 3 * patience_s) * (1 + min(self.failures, 16) / 4)
        return now - self._moved_at >= max(limit_s, min(MARGIN * self._usual_s, LONGEST_LIMIT_S))


def gaps_in(attempt: int, statuses: list[Status]) -> list[tuple[int, int]]:
    """Who owes slices to whom, at the earliest stage that lacks any. Later stages only wait for that one."""
    stage = earliest_stage(attempt, statuses)
    waiting = [
        status for status in statuses if status.sums.attempt == attempt and status.sums.waiting[0] == stage
    ]
    return [
        (peer, status.stager)
        for status in waiting
        for peer in status.sums.waiting[1]
        if peer != status.stager
    ]


def earliest_stage(attempt: int, statuses: list[Status]) -> int:
    return min(
        (s.sums.waiting[0] for s in statuses if s.sums.attempt == attempt and s.sums.waiting[1]), default=0
    )


def slow_ends(attempt: int, statuses: list[Status]) -> set[int]:
    """Those that a standstill shows to be slow, and not cut off: bytes cross their gaps to two peers."""
    links = {frozenset(gap) for gap in _trickling(gaps_in(attempt, statuses), statuses)}
    peers = Counter(end for link in links for end in link)
    outdone = {end for link in links for end in link if peers[end] == min(map(peers.__getitem__, link))}
    return peers.keys() - outdone


def _longest_unexplained_s(ended: deque[_Standstill]) -> float:
    if not ended:
        return 0.0
    longest = max(ended, key=lambda each: each.seconds)
    without = (max((e.seconds for e in ended if s not in e.suspects), default=0.0) for s in longest.suspects)
    return min(without, default=longest.seconds)


def _trickling(gaps: list[tuple[int, int]], statuses: list[Status]) -> list[tuple[int, int]]:
    """The gaps across which bytes are arriving."""
    arriving = {(peer, status.stager) for status in statuses for peer in status.sums.arriving}
    return [gap for gap in gaps if gap in arriving]


def _have_one_end(links: list[tuple[int, int]]) -> bool:
    return bool(links) and len(set(links[0]).intersection(*links)) == 1


def _is_slow_everywhere(links: list[tuple[int, int]], stagers: int) -> bool:
    """Whether these slow links are more than those of a few stagers, who are better left out."""
    few = max(1, stagers // 4) if stagers > 2 else 0
    for end, _ in Counter(end for link in links for end in link).most_common(few):
        links = [link for link in links if end not in link]
    return bool(links)
