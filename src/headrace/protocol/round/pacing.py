"""The leader's choices for goodput: how long a batch should take, and how long a round should wait.

A round may wait for stragglers before it closes (`Lateness`), now and then for a trainer that is always slow
(`Extensions`), for one that has missed twice (`LastChances`), and for most stagers to catch up before it
opens (`Majority`). None of this affects safety.
"""

from bisect import bisect_left, bisect_right, insort
from collections import deque
from collections.abc import Collection
from itertools import accumulate
from statistics import median_low
from typing import NamedTuple

from headrace.core.messages import Status

NEARLY_BEST = 0.97  # of the best goodput: batches are not cut further for less than the rest
REMEMBERED = 256  # gradients
MISS_COST = 1.5  # in gradients: a trainer that is left out starts the next round late, and may miss that too
PAUSE_SHARE = 0.15  # of the delays that have no precedent
PAUSED_SHARE = 0.04  # of all gradients, at most
MOST_WEIGHED = 16  # stragglers; if there are more, these stand for them all


def choose_batch_s(full_s: list[float], overhead_s: float) -> float:
    """How long every trainer's batch should take, given what each needs for a full one. 0 for no limit.

    Slower trainers cut their batches to that, and faster ones wait. `overhead_s` is the rest of a round. No
    trainer, however fast, has the typical one's batch cut by more than half.
    """
    if len(full_s) < 2:
        return 0.0
    times = sorted(full_s)
    speeds_from = [*accumulate((1 / time for time in reversed(times)), initial=0.0)][::-1]
    least_s = median_low(times) / 2

    def goodput(target_s: float) -> float:
        whole = bisect_right(times, target_s)
        return (whole + target_s * speeds_from[whole]) / (target_s + overhead_s)

    rates = {time: goodput(time) for time in times if time >= least_s}
    enough = NEARLY_BEST * max(rates.values())
    return max(time for time, rate in rates.items() if rate >= enough)


class Straggler(NamedTuple):
    late_s: float  # how far past its expected time it is now; negative if that is still to come
    trainers: int
    planned: bool  # leaving it out would mean summing again


class Lateness:
    """By how much recent gradients came later than expected, those that missed their rounds included."""

    def __init__(self) -> None:
        self._in_order: deque[float] = deque()
        self._sorted: list[float] = []

    def add(self, late_s: float) -> None:
        self._in_order.append(late_s)
        insort(self._sorted, late_s)
        if len(self._in_order) > REMEMBERED:
            del self._sorted[bisect_left(self._sorted, self._in_order.popleft())]

    def worst_of(self, gradients: int) -> float:
        """How late the last of so many usually is. The latest few are taken for pauses."""
        share = min(1 - 1 / gradients, 1 - PAUSED_SHARE)
        return self._sorted[int(share * len(self._sorted))] if self._sorted else 0.0

    def is_worth_waiting(
        self, stragglers: list[Straggler], submitted: int, round_s: float, redo_s: float, step_s: float
    ) -> bool:
        """Whether any further wait is expected to use more samples a second than closing the round now.

        `round_s` is what the round has cost so far, and `step_s` the shortest wait that matters.
        """
        weighed = stragglers[:: -(-len(stragglers) // MOST_WEIGHED)]
        each = len(stragglers) / len(weighed)
        redo_s *= any(straggler.planned for straggler in stragglers)
        odds_now = [self._later_than(straggler.late_s, step_s) for straggler in weighed]
        closing_now = submitted / (round_s + redo_s)
        wait_s = waited_s = all_in = 0.0
        while wait_s < round_s + redo_s:
            more_s, before = max(step_s / 2, wait_s / 2), all_in
            wait_s, arrived, all_in, planned_in = wait_s + more_s, 0.0, 1.0, 1.0
            for straggler, odds in zip(weighed, odds_now, strict=True):
                chance = 1 - self._later_than(straggler.late_s + wait_s, step_s) / odds
                arrived += MISS_COST * each * chance * straggler.trainers
                all_in *= chance**each
                planned_in *= chance**each if straggler.planned else 1.0
            waited_s += more_s * (1 - (before + all_in) / 2)  # the wait ends once all are in
            if (submitted + arrived) / (round_s + waited_s + redo_s * (1 - planned_in)) > closing_now:
                return True
        return False

    def _later_than(self, late_s: float, scale_s: float) -> float:
        """In proportion to the chance of being later than this.

        One more gradient is counted than was seen, for delays that have no precedent. It is either a hiccup,
        which is as likely as not to last as long again, or a pause, which outlasts any wait.
        """
        unseen = PAUSE_SHARE + (1 - PAUSE_SHARE) * scale_s / (scale_s + max(0.0, late_s))
        return len(self._sorted) - bisect_right(self._sorted, late_s) + unseen


EXTENSION_EVERY_VERSIONS = 12
SHORT_EXTENSION = 4.5  # times a gradient's usual time
EXTENSION_SHARE = 1 / 3  # of the time for which a trainer has been locked out
FORGOTTEN_S = 60.0


class Extensions:
    """Rations the rounds that wait for a trainer which would otherwise be in none.

    A wait that is too short is wasted, so an extension is granted in full or not yet. A long one must be
    earned by a lockout several times as long, and longer still if others are earning theirs. So a trainer
    contributes however slow it is, and all such waits together take a small share of the run's time.
    """

    def __init__(self) -> None:
        self._last_version = -EXTENSION_EVERY_VERSIONS  # that was waited for
        self._lockouts: dict[int, _Lockout] = {}  # by stager

    def grant(self, base: int, needs_s: dict[int, float], compute_s: float, now: float) -> list[int]:
        """Those of these stagers that the round which builds on this version waits for."""
        lockouts = self._lockouts
        for stager, need_s in needs_s.items():
            since = lockouts[stager].since if stager in lockouts else now
            lockouts[stager] = _Lockout(since, now + FORGOTTEN_S + need_s / EXTENSION_SHARE)
        if not needs_s or base - self._last_version < EXTENSION_EVERY_VERSIONS:
            return []
        self._lockouts = lockouts = {stager: each for stager, each in lockouts.items() if each.until > now}

        def earned_s(stager: int) -> float:
            share = EXTENSION_SHARE / len(lockouts)
            return max(SHORT_EXTENSION * compute_s, share * (now - lockouts[stager].since))

        longest_s = max((need_s for s, need_s in needs_s.items() if need_s <= earned_s(s)), default=0.0)
        return [stager for stager, need_s in needs_s.items() if need_s <= longest_s]

    def note_used(self, base: int, stagers: Collection[int], now: float) -> None:
        """The round has ended, having waited for these."""
        for stager in stagers:
            self._last_version = base + 1
            if lockout := self._lockouts.get(stager):
                self._lockouts[stager] = lockout._replace(since=now)


class _Lockout(NamedTuple):
    since: float
    until: float  # when it is taken to be over, unless the stager asks again


MOST_VAIN_WAITS = 2  # rounds, for a trainer that does not even begin


class LastChances:
    """Says whom a round must await, since their next miss would be the third in a row (I11).

    News of a trainer's `Begin` may still be on its way when everybody else has submitted. So it is awaited
    from its second miss on, whether or not it is known to have begun, and even while it applies updates. So
    is a stager whose last word may be from just before that miss. A trainer that is slow is not: it would
    hold up every third round, and has its extensions.
    """

    def __init__(self) -> None:
        self._waited_in: dict[int, set[int]] = {}  # by stager: the rounds, since it was last owed nothing

    def awaited(self, base: int, statuses: list[Status], longest_s: float) -> bool:
        """Ask once the round could close. A gradient that takes over `longest_s` is slow."""
        before, self._waited_in, is_awaited = self._waited_in, {}, False
        for status in statuses:
            if not status.gradients.misses:
                continue
            rounds = self._waited_in[status.stager] = before.get(status.stager, set())
            is_owed = 0 < status.gradients.owed_s <= longest_s
            if is_owed and len(rounds) <= MOST_VAIN_WAITS:
                rounds.add(base)
            is_unheard = status.version < base and not status.gradients.owed_s
            is_awaited |= is_unheard or (
                is_owed and (len(rounds) <= MOST_VAIN_WAITS or bool(status.gradients.announced))
            )
        return is_awaited


LONGEST_WAIT_S = 8.0  # in which nobody who is behind gets any further
LAST_GRADIENTS_S = 1.0  # for which those that have just caught up are then awaited
SLOW_SUM_S, SLOW_SUM_GRADIENTS = 1.0, 4  # a sum is slow if it takes longer than both


class Majority:
    """Keeps a few trainers from outrunning the rest for good. There is one for each round.

    The fewer take part, the less there is to send, and a trainer that is alone sends nothing. So on a bad
    network each one that is left out makes versions come faster, until no link can carry the updates as fast
    as they are made. The leader therefore opens no round while most stagers are behind and are receiving what
    they lack, or one is and the rest await snapshots. One slow node is never a majority, and nothing arrives
    across a cut, so neither holds the others up.

    Where summing takes seconds, stagers also receive the same mean seconds apart. The first would make the
    next version alone, though waiting for the rest costs little beside the sum. So they get half a sum's
    time.
    """

    def __init__(self, summing_s: float) -> None:
        """`summing_s` is how long recent rounds took from their last gradient until their result was held."""
        self._summing_s = summing_s
        self._submitted_at = float("inf")
        self._began_at: float | None = None
        self._until = float("-inf")
        self._holds: dict[int, int] = {}  # the furthest version of each stager that was behind
        self._advanced_at = self._computes_until = float("-inf")

    def is_behind(self, answering: list[Status], now: float) -> bool:
        return self._is_catching_up(answering, now) or self._is_receiving_the_mean(answering, now)

    def _is_receiving_the_mean(self, answering: list[Status], now: float) -> bool:
        if self._summing_s < SLOW_SUM_S or not answering:
            return False
        if self._summing_s < SLOW_SUM_GRADIENTS * min(
            s.gradients.compute_s or self._summing_s for s in answering
        ):
            return False
        version = max(status.version for status in answering)
        if any(status.gradients.partials and status.version == version for status in answering):
            self._submitted_at = min(self._submitted_at, now)
        awaited = (
            s.gradients.working
            or (s.node.active and not s.node.replicas and s.catch_up.lacks in (0, version))
            for s in answering
        )
        return now < self._submitted_at + min(self._summing_s / 2, LONGEST_WAIT_S) and any(awaited)

    def _is_catching_up(self, answering: list[Status], now: float) -> bool:
        """Once most have caught up, the last few get as long again.

        A version that is made meanwhile only leaves them behind once more, so it waits while they advance.
        """
        behind = [each for each in answering if each.catch_up.catching_up and not each.node.replicas]
        # Links mend one by one, and each version made until most have would cost the first an update more.
        waiting = sum(
            bool(s.catch_up.blank) and not (s.catch_up.catching_up or s.node.replicas) for s in answering
        )
        lagging = len(behind) + waiting if behind else 0
        if lagging > sum(status.node.replicas > 0 for status in answering) > 0 and lagging > 1:
            self._began_at = began_at = now if self._began_at is None else self._began_at
            for status in behind:
                if status.node.holds > self._holds.setdefault(status.stager, status.node.holds):
                    self._holds[status.stager], self._advanced_at = status.node.holds, now
            self._until = min(2 * now - began_at, max(began_at, self._advanced_at) + LONGEST_WAIT_S)
        if behind and now <= self._until:
            assert self._began_at is not None
            self._computes_until = now + min((now - self._began_at) / 2, LAST_GRADIENTS_S)
            return True
        return now < self._computes_until and any(
            s.node.replicas and not s.gradients.partials for s in answering
        )
