"""Keeps a node that is slow, but alive, from setting everybody's pace. None of this affects safety.

Each stager runs up a *debt*: the time by which its slices were late (transits.py), that rounds lost as it
fell silent or, once it is known to be slow, that they waited for its gradients. It is let off a small
allowance, and as much as the others are late by, since on a machine that is merely overloaded all take turns.
Each time that the debt reaches its limit, the stager goes down a step.

    relieved    It owns no slices and is no relay, which halves its traffic. Its gradients still count.
    sidelined   No round counts its gradients or waits for them, unless nobody else has any.

A delay holds up every trainer, while a stager that is left out takes only its own with it. So in a large grid
delays weigh more (`_stake`), and a stager goes down both steps at once, and for longer.

A sidelined stager still sends its slices and is sent the mean. So it is seen to mend at no cost to the rest,
and stays out for as long as it runs up debt. Whether it could own slices again shows only by trying. Each
step lasts twice as long as the last time, so those trials grow ever rarer.

None of this is on record. A new leader hears from each stager how far down the last one had put it.
"""

import heapq
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from statistics import median_low

from headrace.core.messages import Status
from headrace.protocol.round.transits import LATE, Slowest, delays_by_stager

ALLOWANCE = 0.03  # of the time. To be sidelined, one must also cost more than its share of the gradients.
LEAST_LIMIT_S, LIMIT_ROUNDS = 0.2, 0.25
MOST_AT_ONCE = 0.6  # of the limit, so that one hiccup moves nobody
RELIEVED_S, RELIEVED_ROUNDS = 8.0, 200  # the first time: whichever is longer. A trial may cost half a round.
SIDELINED_S, SIDELINED_ROUNDS = 1.5, 4
AVERAGED_ROUNDS = 32
FEW = 1 / 8  # of the stagers. So many may be slow at once, and not excuse each other.
EVEN_STAKE = 64  # stagers, among which a delay counts for what it took
MOST_DOUBLINGS = 6
FORGIVEN_AFTER = 4  # times the last term
WAKING_ROUNDS = 2  # after a silence, in which slices that it held up are not held against anybody again
HELD_UP = 3  # times a silence: a longer transit has another cause

LATE_SLICES = "its slices are slow to arrive"
SILENCES = "it keeps falling silent"
BROKEN_LINK = "its link to another stager is broken"
SLOW_BEFORE = "the last leader found it slow"


@dataclass(slots=True)
class _Term:
    """The time for which a stager is a step down."""

    began_at: float = float("-inf")
    seconds: float = 0.0
    doublings: int = 0

    @property
    def until(self) -> float:
        return self.began_at + self.seconds

    def impose(self, first_s: float, now: float) -> None:
        """One that is still running begins again, and is no longer for that."""
        if now >= self.until:
            is_relapse = now < self.until + FORGIVEN_AFTER * self.seconds
            self.doublings = min(self.doublings + 1, MOST_DOUBLINGS) if is_relapse else 0
        self.began_at, self.seconds = now, first_s * 2**self.doublings


@dataclass(slots=True)
class _Record:
    debt_s: float = 0.0
    others_s: float = 0.0  # what the latest `FEW` other owners are all late by in a round, on average
    why: str = ""
    other_ends: set[int] = field(default_factory=set)  # if a broken link is all that it is relieved for
    is_holding_up: bool = False  # it has run up debt while the open round was overdue
    is_reprieved: bool = False  # it goes down both steps once that round is decided
    late_s: float = 0.0  # the most that its slices have been late by meanwhile
    relieved: _Term = field(default_factory=_Term)
    sidelined: _Term = field(default_factory=_Term)

    def step_down(self, why: str, is_sidelined: bool, round_s: float, now: float, stake: float = 1.0) -> None:
        self.debt_s, self.why, self.other_ends = _limit_s(round_s) / 2, why, set()
        self.is_reprieved = False
        self.relieved.impose(max(RELIEVED_S, RELIEVED_ROUNDS * round_s), now)
        if is_sidelined:
            self.sidelined.impose(stake * max(SIDELINED_S, SIDELINED_ROUNDS * round_s), now)


def _limit_s(round_s: float) -> float:
    return max(LEAST_LIMIT_S, LIMIT_ROUNDS * round_s)


def _stake(stagers: int, relieved: int) -> float:
    """How many times over a delay counts. Where many have been found slow, the jitter is everybody's."""
    return max(1.0, stagers / EVEN_STAKE) if relieved < FEW * stagers else 1.0


class SlowNodes:
    def __init__(self, now: float) -> None:
        self.relieved: set[int] = set()  # the sidelined among them
        self.sidelined: set[int] = set()
        self.catching_up: set[int] = set()  # they own nothing this round, as the last mean fills their links
        self.queue_s = 0.0  # how long a healthy link may hold a message up
        self._records: dict[int, _Record] = {}
        self._lost_s: dict[int, float] = {}  # to the silences that began in this round
        self._silent_in: dict[int, int] = {}  # by stager: the last round, while that is recent
        self._silences_s: dict[int, float] = {}  # the longest of each of those
        self._silent: dict[int, float] = {}  # since when
        self._sealed_at: dict[int, float] = {}  # in the open round
        self._waited_s: dict[int, float] = {}  # by that round, for relieved stagers alone
        self._judged: dict[tuple[int, int], Slowest] = {}  # the last transits, by stager and version
        self._inherited: set[int] = set()
        self._rounds, self._judged_at, self._decided_at = 0, now, now

    def why(self, stager: int) -> str | None:
        """For people: why it owns nothing."""
        return self._records[stager].why if stager in self.relieved else None

    def steps_down(self) -> dict[int, int]:
        return {stager: 1 + (stager in self.sidelined) for stager in sorted(self.relieved)}

    def note_silent(self, silent: set[int], stagers: int, lost_s: float, now: float) -> None:
        """If many fall silent together, the fault is more likely a relay's, or the leader's own."""
        if len(newly := silent - self._silent.keys()) <= max(1, stagers // 8):
            self._lost_s.update(dict.fromkeys(newly, lost_s))
        self._silent = {stager: self._silent.get(stager, now - lost_s) for stager in silent}
        for stager, since in self._silent.items():
            self._silent_in[stager] = self._rounds
            self._silences_s[stager] = max(now - since, self._silences_s.get(stager, 0.0))

    def note_left_out(self, suspected: set[int], stagers: int, patience_s: float) -> None:
        """Of the version just decided. Where links have no queues, these catch up before it matters."""
        is_crowded = self.queue_s > patience_s
        self.catching_up = suspected if is_crowded and len(suspected) <= max(1, FEW * stagers) else set()

    def note_sealed(self, stagers: Iterable[int], now: float) -> None:
        for stager in stagers:
            self._sealed_at.setdefault(stager, now)

    def note_close(self, now: float) -> None:
        sealed_at = self._sealed_at
        others_at = max((at for s, at in sealed_at.items() if s not in self.relieved), default=now)
        self._waited_s = {s: sealed_at.get(s, now) - others_at for s in self.relieved - self.sidelined}

    def sideline(self, stagers: set[int], members: Collection[int], round_s: float, now: float) -> None:
        """These have brought a whole attempt to a standstill, so they go down both steps at once."""
        for stager in stagers:
            self._records.setdefault(stager, _Record()).step_down(LATE_SLICES, True, round_s, now)
        self._choose(members, now)

    def relieve(self, ends: set[int], members: Collection[int], round_s: float, now: float) -> None:
        """These cannot reach each other: see reach.py. Neither is slow, so neither has any debt for it."""
        for stager in ends:
            record = self._records.setdefault(stager, _Record())
            record.step_down(BROKEN_LINK, False, round_s, now)
            record.debt_s = 0.0
            if stager not in self.relieved:
                record.other_ends = ends - {stager}
        self._choose(members, now)

    def inherit(self, statuses: list[Status], members: Collection[int], now: float) -> None:
        """Each begins its step again. No round has been timed yet, so its own gradients give the measure."""
        if slow := [s for s in statuses if s.sums.steps_down and s.stager not in self._inherited]:
            for status in slow:
                self._inherited.add(status.stager)
                record = self._records.setdefault(status.stager, _Record())
                record.step_down(SLOW_BEFORE, status.sums.steps_down > 1, 2 * status.gradients.compute_s, now)
            self._choose(members, now)

    def is_due(self, round_s: float, now: float) -> bool:
        """Whether to judge a round that is still being summed. A delay of under half a round can wait."""
        every_s = max(round_s, LEAST_LIMIT_S) / 2
        return round_s > 0 and now > max(self._decided_at + round_s, self._judged_at) + every_s

    def judge(
        self,
        statuses: list[Status],
        members: Collection[int],
        round_s: float,
        now: float,
        is_held_up: bool = False,
        may_finish: bool = False,
    ) -> None:
        """Call as each version is decided. `round_s` is what a round takes when nothing holds it up.

        If the round `is_held_up` instead, a stager that is late, and then later, goes down both steps.
        A first silence never sidelines it: the same pause may have been charged before it was seen.
        In a large grid some always look slow. So while the sum `may_finish`, they go down only after it.
        """
        judged_before, self._judged_at = self._judged_at, now
        elapsed_s = now - judged_before
        reports = {status.stager: self._unexplained(status) for status in statuses}
        # By the second slowest, which one bad peer does not change.
        queue_s = LATE * median_low([own[-2:][0][1] for own in reports.values() if own] or [0.0])
        # In mid-round the slowest slices have yet to arrive, so only a whole round can show a shorter queue.
        self.queue_s = max(queue_s, self.queue_s) if is_held_up else queue_s
        debts_s = {stager: record.debt_s for stager, record in self._records.items()}
        loads = {status.stager: status.sums.load for status in statuses}
        judged, self._judged = self._judged, {(s.stager, s.version): s.sums.transits for s in statuses}
        counted = {seconds for key in self._judged for _, seconds in judged.get(key, ())}
        late_s = delays_by_stager(reports, loads, self.sidelined, debts_s, counted)
        lost_s, waited_s, self._lost_s, self._waited_s = self._lost_s, self._waited_s, {}, {}
        for stager in late_s.keys() | lost_s.keys():
            self._records.setdefault(stager, _Record())

        limit_s, share = _limit_s(round_s), max(ALLOWANCE, 1 / max(1, len(members)))
        few = max(1, int(FEW * len(members)))
        stake = _stake(len(members), len(self.relieved))
        # Transits are those of one round, though a large grid is judged only every few.
        allowed_for_s = min(elapsed_s, round_s or elapsed_s) if stake > 1 else elapsed_s
        latest = heapq.nlargest(few + 1, late_s.keys() - self.relieved, key=late_s.__getitem__)
        for stager, record in self._records.items():
            others = [other for other in latest if other != stager]
            others_s = min(late_s[others[few - 1]], limit_s) if len(others) >= few else 0.0
            record.others_s += (others_s - record.others_s) / AVERAGED_ROUNDS
            allowance = share if stager in self.relieved else ALLOWANCE
            # One hiccup delays several slices, and is charged once, though some show only at the decision.
            own_s = max(0.0, late_s.get(stager, 0.0) - record.late_s)
            record.late_s = record.late_s + own_s if is_held_up else 0.0
            cost_s = max(own_s, waited_s.get(stager, 0.0)) + lost_s.get(stager, 0.0)
            if stager in self._silent_in and record.relieved.began_at == judged_before:
                cost_s = 0.0  # the pause that has just relieved it does not sideline it too
            cost_s -= allowance * allowed_for_s + record.others_s
            cost_s = max(cost_s, stake * cost_s)
            if stager in self.sidelined and stager in self._silent:
                cost_s = elapsed_s
            record.debt_s = max(0.0, record.debt_s + min(cost_s, MOST_AT_ONCE * limit_s))
            is_proven = cost_s > 0 and (record.is_holding_up or not is_held_up)
            record.is_holding_up = is_held_up and (record.is_holding_up or cost_s > 0)
            is_slow = record.debt_s >= limit_s and is_proven
            is_one_pause = stager in lost_s and stager not in late_s and record.why != SILENCES
            if may_finish and len(members) > EVEN_STAKE and not is_one_pause:
                record.is_reprieved |= is_slow
            elif is_slow or (record.is_reprieved and not is_held_up):
                why = SILENCES if stager in self._silent_in else LATE_SLICES
                is_both = stager in self.relieved or is_held_up or record.is_reprieved or stake > 1
                record.step_down(why, is_both and not is_one_pause, round_s, now, stake)
        self._acquit(now)
        before = self.relieved
        self._choose(members, now)
        for stager in (before - self.relieved) & self._records.keys():  # so that one bad round ends its trial
            self._records[stager].debt_s = limit_s * MOST_AT_ONCE
        self._sealed_at = self._sealed_at if is_held_up else {}
        self._rounds, self._decided_at = self._rounds + 1, self._decided_at if is_held_up else now
        self._silent_in = {s: at for s, at in self._silent_in.items() if self._rounds - at <= WAKING_ROUNDS}
        self._silences_s = {stager: self._silences_s[stager] for stager in self._silent_in}

    def _acquit(self, now: float) -> None:
        """A link that loses packets may look broken. If one end then proves slow, the other is let off."""
        records = self._records
        slow = {s for s, each in records.items() if each.why == LATE_SLICES and now < each.sidelined.until}
        for stager in [s for s, each in records.items() if each.other_ends and each.other_ends <= slow]:
            del records[stager]

    def _unexplained(self, status: Status) -> Slowest:
        """Its transits, less those that a silence of either end may have held up."""
        if not (silences_s := self._silences_s):
            return status.sums.transits
        return tuple(
            (peer, seconds)
            for peer, seconds in status.sums.transits
            if seconds >= HELD_UP * max(silences_s.get(peer, 0.0), silences_s.get(status.stager, 0.0))
        )

    def _choose(self, members: Collection[int], now: float) -> None:
        """Slow means slower than most, so only a minority can be. The sidelined have the first claim."""
        self._records = records = {s: record for s, record in self._records.items() if s in members}
        serving = [stager for stager, record in records.items() if now < record.relieved.until]
        serving.sort(key=lambda s: (now >= records[s].sidelined.until, -records[s].relieved.began_at))
        self.relieved = set(serving[: (len(members) - 1) // 2])
        self.sidelined = {stager for stager in self.relieved if now < records[stager].sidelined.until}
