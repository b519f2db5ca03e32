"""A rank's time budget: how long its calls take, and how one step's deadline is shared among its kinds."""

import math
import resource
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from headrace.producer.order import MARGIN, PLACES, Order, Series, Ticket

BRIEF_S = 1e-3
MOST_READINGS = 3
GRACE_S = 0.05  # longer than the naps that a call takes unasked, as for a lock in the kernel

PUT_S = 20e-6  # about what a put takes that copies nothing, until that has been measured. It cannot be cut.
UNTIMED_S = 8e-6  # of each put, before the stopwatch starts and after its last lap
UNTIMED_COUNTING_S = 2e-6  # likewise, of a put that is only counted
MOST_HELD = 7 / 8  # of the deadline, for such puts
MANY_UNEXPECTED = (
    2048  # puts. Any number more may follow, so by then half the deadline is held to count them.
)
FEW_PUTS, MEASURED_PUTS = 8, 32
SMALL_BYTES = 64 << 10  # the copy is next to nothing of such a put's time
HELD_PUTS = 16
# A busy machine's pace varies, and a slow step loses its last puts. If over a tenth of a crowded step's
# turns come to nothing, later steps plan with less of their time, and win that back slowly.
FAILED_PART, TRUST_KEPT, TRUST_GAINED, LEAST_TRUST = 0.1, 0.6, 0.01, 0.25


def work_done() -> tuple[float, float, int]:
    """The processor time of all threads, since any may hold the interpreter; this one's; its major faults."""
    return time.process_time(), time.thread_time(), resource.getrusage(resource.RUSAGE_THREAD).ru_majflt


class Stopwatch:
    """Times a rank's calls, for the audit and for the deadline.

    The audit gets only what the kernel counts: `waited_s` for a core, and `idle_s`, in which the thread
    neither ran nor waited for one. That is a freeze or a sleep, and the kernel does not say which.

    The deadline excuses the waits, and also idle time in code that only computes. A freeze there would cost
    the step its samples, and later steps their plans. Code that could sleep must call `may_sleep`.

    The counts take system calls, so they are read about once a millisecond. Whatever is in doubt is not
    excused: the time since the last reading, and the first GRACE_S of each idle spell.
    """

    def __init__(
        self,
        now: Callable[[], float],
        waits_s: Callable[[], float] | None = None,
        work: Callable[[], tuple[float, float, int]] | None = None,
    ) -> None:
        """With no `waits_s`, nothing is excused, and with no `work`, no time is idle."""
        self._now, self._waits_s, self._work = now, waits_s, work
        self.since = self._read_at = self._judged_to = -math.inf
        self.waited_s = self.idle_s = 0.0  # in the present step's laps
        self._waits_read_s = math.nan
        self._work_read = (0.0, 0.0, 0)
        self._thread = 0
        self._excused_s = self._lap_waited_s = self._lap_idle_s = 0.0  # in this lap
        self._may_sleep = False

    def start(self) -> float:
        self.since = self._judged_to = self._now()
        self._excused_s = self._lap_waited_s = self._lap_idle_s = 0.0
        self._may_sleep = False
        if self.since - self._read_at > BRIEF_S or self._thread != threading.get_ident():
            self._read(self.since)
            # A wait that began before this reading is in no difference of two. But a reading is no work.
            if self._work and (now := self._now()) - self.since > GRACE_S:
                self._lap_idle_s, self._judged_to = now - self.since, now
                self._excused_s = self._lap_idle_s - GRACE_S
                self._read(now)
        return self.since

    def next_step(self) -> None:
        """The lap that is under way is its first."""
        self.waited_s = self.idle_s = 0.0

    def own_now(self) -> float:
        """For deadlines: the time, less what has been excused in this lap."""
        now = self._now()
        if self._waits_s and now - self._read_at > BRIEF_S:
            now = self._judge(now)
        return now - self._excused_s

    def may_sleep(self, may: bool = True) -> None:
        """Idle time counts towards the deadline, up to the end of the lap."""
        if self._work and may != self._may_sleep:
            self.own_now()
            self._may_sleep = may

    def lap(self) -> tuple[float, float]:
        """The seconds since the start or the last lap, and how many of them the deadline excuses."""
        now = self._now()
        if self._waits_s and now - self._read_at > BRIEF_S:
            now = self._judge(now)
        if self._lap_waited_s or self._lap_idle_s:
            self.waited_s += self._lap_waited_s
            self.idle_s += self._lap_idle_s
            self._lap_waited_s = self._lap_idle_s = 0.0
        lap = now - self.since, self._excused_s
        self.since, self._excused_s, self._may_sleep = now, 0.0, False
        return lap

    def _judge(self, now: float) -> float:
        """Divides the time since the last reading. Returns the time after that."""
        waited_s, (process_s, thread_s, faults) = self._waits_read_s, self._work_read
        in_doubt_s = self._judged_to - self._read_at
        # The thread may lose its core just after the count, so a reading that took long is repeated.
        for _ in range(MOST_READINGS):
            self._read(now)
            now = self._now()  # after the count, so that no later wait is excused
            if now - self._read_at <= BRIEF_S:
                break
        elapsed_s, self._judged_to = now - self._judged_to, now
        waits_s = self._waits_read_s - waited_s
        # To compare a NaN would kill a simulation that traps invalid operations.
        waits_s = 0.0 if math.isnan(waits_s) else max(0.0, waits_s)
        excused_s = min(max(0.0, waits_s - in_doubt_s), elapsed_s)
        self._lap_waited_s += excused_s
        if self._work:
            process_now_s, thread_now_s, faults_now = self._work_read
            self._lap_idle_s += max(0.0, elapsed_s - excused_s - (thread_now_s - thread_s))
            if not self._may_sleep and faults_now == faults:
                excused_s += max(0.0, elapsed_s - waits_s - (process_now_s - process_s) - GRACE_S)
        self._excused_s += excused_s
        return now

    def _read(self, now: float) -> None:
        if self._waits_s:
            self._read_at, self._waits_read_s, self._thread = now, self._waits_s(), threading.get_ident()
        if self._work:
            self._work_read = self._work()


@dataclass
class BudgetHistory:
    """What a rank's budgets share. They are numbered from 0."""

    last_put_in: dict[Series, int] = field(default_factory=dict)
    due_in: dict[Series, int] = field(default_factory=dict)  # once its period is known
    due_s: defaultdict[int, dict[Series, float]] = field(default_factory=lambda: defaultdict(dict))
    whole: set[Series] = field(default_factory=set)
    tickets: dict[Series, Ticket] = field(default_factory=dict)  # with which the paired ones were last put
    longest_s: float = 0.0  # the most that a step has needed
    put_s: float = PUT_S


class TimeBudget:
    """One step's time, shared among its kinds.

    If the first kind could use the whole deadline, the last would always be the one dropped. So each kind
    leaves the later ones what they needed last time, and if that is too much, all are cut alike. Each kind is
    expected by its own period, and those of the first step in the second. Periods are guesses, so those that
    are due are owed no more in all than the longest step yet has needed.

    Whole arrays cannot be cut short, so a fair part of their time would be none. Nor can the small puts of a
    step that has hundreds. Where such a step is too much, the kinds take turns instead: see order.py.

    A put that copies nothing takes time too. That is held back for each kind that is due or, if they are
    more, for as many again as have come unexpectedly. So is HELD_PUTS times what a small put has lately
    taken, up to half the deadline. That is next to nothing unless they wait for the interpreter, beside busy
    threads. Then the put that has begun, and those that copy nothing, will wait for it several times too.

    A kind that got no time has only a guess for its need. If most of the step's time then went unused, the
    guesses were wrong, as after a pause. All are forgotten, since a step could correct only a few. But if
    the kinds took turns, the guesses shrink alike, since more would fit and not all: by as much as the needs
    of those with a turn did or, if those were few, to their mean.
    """

    def __init__(
        self, deadline_s: float, number: int = 0, past: BudgetHistory | None = None, counting_s: float = 0.0
    ) -> None:
        """`counting_s` is held back for the puts that will only be counted: see turns.py."""
        self._whole_s, self._number, self._past = deadline_s, number, past or BudgetHistory()
        self._deadline_s = deadline_s - min(counting_s, MOST_HELD * deadline_s)  # it grows as they come
        self.spent_s = self.excused_s = 0.0  # our own time, and the rest of the block: see Stopwatch
        self._needs_s: dict[Series, float] = {}  # what each kind of this step would have taken in full
        self._most_s = deadline_s  # or the largest of those
        self._starved, self._starved_s = (
            set[Series](),
            0.0,
        )  # kinds that got no time, and what their puts took
        self._unexpected = 0
        self._timed, self._timed_s, self._timed_bytes = 0, 0.0, 0  # those that got some, and their needs
        self._timed_owed_s = 0.0
        self._small_put_s = 0.0
        self._trust, self._failed = 1.0, 0
        self._planning_s = 0.0  # of the first put, which takes it with or without a turn
        # What each kind needed last time, until it is put in this one. A step may have thousands.
        self._owed_s: dict[Series, float] = {}
        self._all_owed_s = self._most_owed_s = 0.0
        self._order: Order | None = None  # if the kinds take turns

    @property
    def left_s(self) -> float:
        return self._deadline_s - self.spent_s

    @property
    def unheld_share(self) -> float:
        """Of the deadline, what is not held back for counting."""
        return self._deadline_s / self._whole_s

    @property
    def puts(self) -> int:
        return len(self._needs_s)

    @property
    def is_crowded(self) -> bool:
        return len(self._owed_s) > PLACES

    def note_planning(self, spent_s: float) -> None:
        self._planning_s = min(spent_s, self._deadline_s / 4)

    def note_whole(self, series: Series) -> None:
        self._past.whole.add(series)

    def has_turn(self, series: Series, ticket: Ticket, is_target: bool) -> bool:
        """Whether a paired put may begin windows. Ask before `allowance_s`, which this changes."""
        self._past.tickets[series] = ticket
        return not self._order or self._order.seat(series, ticket, is_target)

    def ticket(self, series: Series, box: str) -> Ticket | None:
        """That with which it was expected, if it has the same box again."""
        ticket = self._past.tickets.get(series)
        return ticket if ticket and ticket.box == box else None

    def odds(self, series: Series, ticket: Ticket | None) -> float:
        """That a put which got time had of getting it."""
        return self._order.odds(series, ticket, series in self._past.whole) if self._order else 1.0

    def note_counted(self, elapsed_s: float, excused_s: float) -> float:
        """Spends the lap of a put that was only counted. Returns its own time, with its untimed part."""
        self.spent_s += (spent_s := elapsed_s - excused_s)
        self.excused_s += excused_s
        if self._deadline_s < self._whole_s:
            self._deadline_s += spent_s
        return spent_s + UNTIMED_COUNTING_S

    def next_step(self, random: Random, counting_s: float, step: int, targets: set[str]) -> "TimeBudget":
        """`targets` are as in `Order`. It may be called again, if that step's first put is refused."""
        past, number = self._past, self._number + 1
        following = TimeBudget(self._whole_s, number, past, counting_s)
        following._small_put_s = self._small_put_s * 3 / 4
        should_have_fit = self._order is not None and self._order.fits_targets and self.puts > PLACES
        has_failed = should_have_fit and self._failed > max(FEW_PUTS, FAILED_PART * self._timed)
        trust = self._trust * TRUST_KEPT if has_failed else self._trust + TRUST_GAINED
        following._trust = min(1.0, max(LEAST_TRUST, trust))
        past.due_s.pop(self._number, None)
        if len(self._starved) >= MEASURED_PUTS:
            past.put_s = max(PUT_S / 2, self._starved_s / len(self._starved))
        if scale := self._scale_of_guesses():
            for series, need_s in self._needs_s.items():
                if series in past.due_in:
                    past.due_s[past.due_in[series]][series] = need_s * (
                        scale if series in self._starved else 1
                    )
        due_s = past.due_s[number].items()  # some have since come early
        needs_s = {series: need_s for series, need_s in due_s if past.due_in[series] == number}
        past.longest_s = max(past.longest_s, sum(self._needs_s.values()))
        if (all_s := sum(needs_s.values())) > past.longest_s:
            needs_s = {series: need_s * past.longest_s / all_s for series, need_s in needs_s.items()}
        following._owed_s = needs_s
        following._all_owed_s = sum(needs_s.values())
        following._most_owed_s = max(needs_s.values(), default=0.0)
        is_indivisible = len(needs_s) > PLACES or not past.whole.isdisjoint(needs_s)
        if is_indivisible and MARGIN * following._all_owed_s > self._deadline_s:
            spare_s = following._deadline_s - (past.put_s + UNTIMED_S) * len(needs_s)
            spare_s -= HELD_PUTS * self._small_put_s + self._planning_s
            # What it would take even with no turn is held back already.
            more_s = {
                series: s - past.put_s if s > 2 * past.put_s else s / 2 for series, s in needs_s.items()
            }
            following._order = Order(more_s, past.tickets, targets, following._trust * spare_s, step, random)
        return following

    def _scale_of_guesses(self) -> float:
        """0 forgets them, and a step with no plan favours its first puts."""
        unused_s = self.left_s - HELD_PUTS * self._small_put_s
        if not self._starved or unused_s <= (self._deadline_s - self._starved_s) / 2:
            return 1.0
        if not self._order or not self._timed:
            return 0.0
        if self._timed < FEW_PUTS:
            guessed_s = sum(self._needs_s[series] for series in self._starved)
            return min(1.0, self._timed_s / self._timed * len(self._starved) / guessed_s)
        return self._timed_s / self._timed_owed_s if 2 * self._timed_s < self._timed_owed_s else 1.0

    @property
    def is_short(self) -> bool:
        """Whether some kinds may get no time at all."""
        return bool(self._order) or self._spare_s() <= 0

    @property
    def is_spent(self) -> bool:
        return self._spare_s() <= 0

    def lacks_turn(self, series: Series) -> bool:
        return self._order is not None and self._order.is_late(series)

    def is_late(self, series: Series) -> bool:
        """Whether this one gets none. It is quicker than `allowance_s`."""
        return (self._order is not None and self._order.is_late(series)) or self._spare_s() <= 0

    def _spare_s(self) -> float:
        to_come = len(self._owed_s) - 1
        if to_come < self._unexpected:
            to_come = self._unexpected
        held_s = self._past.put_s * to_come + UNTIMED_S * len(self._needs_s) + HELD_PUTS * self._small_put_s
        many = self._unexpected / MANY_UNEXPECTED if self._unexpected < MANY_UNEXPECTED else 1.0
        if held_s < many * self._deadline_s / 2:
            held_s = many * self._deadline_s / 2
        return self._deadline_s - self.spent_s - held_s

    def allowance_s(self, series: Series) -> float:
        left_s, most_s = self.left_s, self._spare_s()
        if self._order and series in self._order.places:
            return self._order.allowance_s(series, most_s)
        later_s = self._all_owed_s - self._owed_s.get(series, 0.0)
        if later_s <= 0 or len(self._owed_s) == (series in self._owed_s):  # the sum has been rounded
            return most_s
        own_s = self._owed_s.get(series, self._most_owed_s)
        return min(most_s, max(left_s - later_s, left_s * own_s / (own_s + later_s)))

    def note_need(self, series: Series, spent_s: float, done: float | None, nbytes: int) -> None:
        """`done` is the fraction of the kind's copying that there was time for, or None if it never began."""
        if not self._needs_s:
            spent_s -= self._planning_s
        if owed_s := self._owed_s.pop(series, 0.0):
            self._all_owed_s -= owed_s
        else:
            self._unexpected += 1
        had_turn = self._order is not None and self._order.leave(series)
        if done:
            need_s = spent_s / done
            self._timed += 1
            self._timed_s += need_s
            self._timed_owed_s += owed_s
            self._timed_bytes += nbytes
            if nbytes <= SMALL_BYTES:
                most_s = self._deadline_s / 2 / HELD_PUTS
                self._small_put_s += (min(need_s, most_s) - self._small_put_s) / 2
        else:
            self._starved.add(series)
            self._failed += had_turn and self._spare_s() < owed_s
            self._starved_s += spent_s * (done is None)
            tried_s = 0.0 if done is None else spent_s
            need_s = max(tried_s, owed_s if self._order and owed_s else self._guess_s(tried_s, nbytes))
        self._needs_s[series] = need_s
        if need_s > self._most_s:
            self._most_s = need_s
        past, number = self._past, self._number
        if (last := past.last_put_in.get(series, None if number else -1)) is not None:
            past.due_in[series] = 2 * number - last
        past.last_put_in[series] = number

    def _guess_s(self, spent_s: float, nbytes: int) -> float:
        """For a kind that got no time: as much as the others needed, or more if it is larger.

        If it has had that much in vain, as much as any, since a low guess could starve it for good.
        """
        if not self._timed:
            return self._most_s
        guess_s = self._timed_s * max(1 / self._timed, nbytes / (self._timed_bytes or 1))
        return min(guess_s, self._most_s) if spent_s < 2 * guess_s else self._most_s
