"""Tells whether one of only two stagers is slow, and which. slow_nodes.py says for how long it then goes.

Two stagers share all their transits, so those name neither (transits.py). The leader is the third party: the
one with the bad link is the later to answer a heartbeat, again and again. That alone is no fault, as the
network may be thin for the model at both ends. So either the sums must have been far quicker before, or that
one must be far later, as seen from a machine of neither.

Owning no slices would not lighten its link, and leaving it out costs half of the gradients. So it is named
only if the rounds lose half of their time.
"""

import math
from collections import deque
from statistics import median_low

from headrace.core.messages import Status
from headrace.core.records import Phase
from headrace.protocol.run.membership import Membership

HEARTBEATS = 64  # that are compared. The worst of each stager's is left out, as it may be a pause.
LATER, SLOWER = 3, 3  # times the other's delays; times the quickest sums
SUMS = 5  # whose median counts
LEAST_DEBT_S, DEBT_GRADIENTS = 0.5, 2


class StagerPair:
    """There is one for each layout. It names nobody unless that has two members."""

    def __init__(self, membership: Membership, keeper: str, now: float) -> None:
        """`membership` is only read. `keeper` is the leader's address."""
        self._membership, self._seen = membership, dict(membership.seen) if len(membership.seen) == 2 else {}
        members = (seen.member for seen in self._seen.values())
        self._is_apart = not any(keeper.startswith((m.name, m.address.split(":")[0] + ":")) for m in members)
        self._answered = dict.fromkeys(self._seen, 0)  # the latest heartbeat
        self._first_at: dict[int, float] = {}  # by heartbeat: its first answer
        self._delays_s = {stager: deque([0.0], HEARTBEATS) for stager in self._seen}  # behind that
        self._sums_s: deque[float] = deque([math.inf] * SUMS, SUMS)
        self._quickest_s, self._summing_s, self._debt_s, self._looked_at = math.inf, 0.0, 0.0, now

    def hear(self, statuses: list[Status], now: float) -> None:
        for status in statuses if self._seen else ():
            if status.heartbeat > self._answered.get(status.stager, math.inf):
                first_at = self._first_at.get(self._answered[status.stager] + 1, now)
                self._delays_s[status.stager].append(now - first_at)
                self._answered[status.stager] = status.heartbeat
                self._first_at.setdefault(status.heartbeat, now)
                if len(self._first_at) > HEARTBEATS:
                    del self._first_at[min(self._first_at)]

    def note_version(self, have_both_summed: bool) -> None:
        if have_both_summed:
            self._sums_s.append(self._summing_s)
            self._quickest_s = min(self._quickest_s, median_low(self._sums_s))
        self._summing_s = 0.0

    @property
    def later(self) -> set[int]:
        """The one that keeps answering after the other, if either does."""
        delays_s = {stager: self._delay_s(stager) for stager in self._seen}
        return {stager for stager, delay_s in delays_s.items() if delay_s > LATER * min(delays_s.values())}

    def culprits(self, is_summing: bool, compute_s: float, now: float) -> set[int]:
        """Ask often."""
        membership, later = self._membership, self.later
        elapsed_s, self._looked_at = now - self._looked_at, now
        self._summing_s += is_summing * elapsed_s
        # A spare relay holds its answers back for up to half as long.
        if any(self._delay_s(stager) > membership.heartbeat_s / 2 for stager in later):
            allowed_s = 0.0 if self._is_apart else SLOWER * self._quickest_s
        else:
            allowed_s = SLOWER * self._quickest_s + membership.patience_s
        limit_s = max(LEAST_DEBT_S, DEBT_GRADIENTS * compute_s)
        self._debt_s += elapsed_s if is_summing and self._summing_s > allowed_s else -elapsed_s
        self._debt_s = min(max(self._debt_s, 0.0), limit_s)
        return later if self._debt_s == limit_s else set()

    def left_out(self, sidelined: set[int], phase: Phase, now: float) -> set[int]:
        """Whom to quarantine, since each mean would otherwise wait for its second copy there (I9).

        As with more stagers, it takes part if the other cannot train, or if a drain needs its samples.
        """
        if len(sidelined & self._seen.keys()) != 1:
            return set()
        other, own = (self._seen[stager].status for stager in sorted(self._seen, key=sidelined.__contains__))
        if not (other and own) or (phase is not Phase.RUNNING and own.samples.unseen):
            return set()
        can_train = other.node.active and other.node.holds >= own.node.holds
        return {own.stager} if can_train and other.stager not in self._membership.suspected(now) else set()

    def _delay_s(self, stager: int) -> float:
        return (sum(self._delays_s[stager]) - max(self._delays_s[stager])) / HEARTBEATS
