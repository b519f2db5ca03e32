"""How long slices take from one stager to another, and whose fault it is when some take far too long.

A *transit* runs from when the sender queues a slice until the receiver has read its last byte. So it grows
with a thin link, lost packets and a stopped process, and not with a late trainer or with a sum that waits for
somebody else. Each stager times what it receives (`Transits`), and the leader compares (`delays_by_stager`).

A transit also grows with the queue that it joins. So each stager counts its *load* too (`LinkLoad`), which
tells a busy link from a slow one. Otherwise those that stand in for a slow stager would be found slow next.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Mapping
from operator import itemgetter
from statistics import median_low
from typing import Literal

MOST_REPORTED = 3  # peers
CLOCK_DRIFT = 2e-4  # the most that two nodes' clocks part by, in seconds a second
LATE = 2.0  # times the usual transit
BUSY_LOAD, LATE_IF_BUSY = 1.5, 8.0  # times the usual load; and what is late then
LEAST_SHARE = 0.05  # of a stager's longest transit, or jitter would bear witness for one bad peer

Slowest = tuple[tuple[int, float], ...]  # peers, each with its longest transit


class Transits:
    """Clocks need not agree: the quickest that a peer's header has come is taken for no time at all."""

    def __init__(self) -> None:
        self._offsets_s: dict[int, tuple[float, float]] = {}  # our clock less the peer's, and when that was
        self._longest_s: dict[int, float] = {}
        self._version = -1

    def note_header(self, peer: int, sent_at: float, now: float) -> None:
        """The link's own thread may call this."""
        offset_s, at = self._offsets_s.get(peer, (now - sent_at, now))
        self._offsets_s[peer] = min(now - sent_at, offset_s + CLOCK_DRIFT * (now - at)), now

    def note_slice(self, peer: int, sent_at: float, version: int, now: float) -> None:
        if version != self._version:
            self._version, self._longest_s = version, {}
        offset_s, _ = self._offsets_s.get(peer, (now - sent_at, now))
        self._longest_s[peer] = max(self._longest_s.get(peer, 0.0), now - sent_at - offset_s)

    def forget(self, peer: int) -> None:
        self._offsets_s.pop(peer, None)

    def slowest(self, version: int) -> Slowest:
        """Of the slices that have arrived since this stager heard of that version."""
        if version != self._version:
            return ()
        return tuple(sorted(self._longest_s.items(), key=itemgetter(1))[-MOST_REPORTED:])


class LinkLoad:
    """The bytes of slices, updates and snapshots that a stager has moved lately."""

    def __init__(self) -> None:
        self._version, self._now, self._before = -1, Counter[str](), Counter[str]()

    def note(self, way: Literal["in", "out"], nbytes: int, version: int) -> None:
        if version != self._version:
            self._version, self._now, self._before = version, Counter(), self._now
        self._now[way] += nbytes

    @property
    def nbytes(self) -> int:
        """The busier way's. The last round counts too, as its queues may still stand."""
        return max(self._now["in"] + self._before["in"], self._now["out"] + self._before["out"])


def _late(load: float) -> float:
    """Both are multiples of what is usual."""
    rising = LATE + (LATE_IF_BUSY - LATE) * (load - 1) / (BUSY_LOAD - 1)
    return max(LATE, min(rising, LATE_IF_BUSY * load / BUSY_LOAD))


def delays_by_stager(
    reports: Mapping[int, Slowest],
    loads: Mapping[int, int],
    known: Container[int],
    debts_s: Mapping[int, float],
    counted: set[float],
) -> dict[int, float]:
    """The few stagers that explain all late transits, and by how much each one's were late.

    A late transit has two ends, and either may be at fault, whichever way the slice went. It is the one that
    is `known` to be slow, or else is late with more peers, or has no other peer, or has been late before. If
    nothing tells them apart, both are named. Statuses repeat their transits, so those that have been
    `counted` are held against nobody again.
    """
    pairs: defaultdict[int, dict[int, float]] = defaultdict(dict)
    for receiver, slowest in reports.items():
        for sender, seconds in slowest:
            if sender in reports and sender != receiver:
                pairs[sender][receiver] = pairs[receiver][sender] = max(
                    seconds, pairs[sender].get(receiver, 0)
                )
    if not pairs:
        return {}
    # Each stager's second slowest, which one bad peer does not change.
    usual_s = median_low([sorted(peers.values())[-2:][0] for peers in pairs.values()])
    if max(max(peers.values()) for peers in pairs.values()) <= LATE * usual_s:
        return {}
    usual_load = median_low(loads[stager] for stager in pairs) or 1
    limits_s = {stager: usual_s * _late(loads[stager] / usual_load) for stager in pairs}
    late = {}
    for stager, peers in pairs.items():
        least_s = max(limits_s[stager], LEAST_SHARE * max(peers.values()))
        late[stager] = {peer for peer, seconds in peers.items() if seconds > max(least_s, limits_s[peer])}
    guilt = {
        stager: (stager in known, len(peers), len(pairs[stager]) == 1, debts_s.get(stager, 0.0))
        for stager, peers in late.items()
    }
    explained = {
        stager: {pairs[stager][peer] for peer in late[stager] if guilt[peer] <= guilt[stager]} - counted
        for stager in guilt
        if stager in known or len(late[stager]) >= min(2, len(pairs[stager]))  # one of several is only jitter
    }
    return {stager: max(transits_s) - usual_s for stager, transits_s in explained.items() if transits_s}
