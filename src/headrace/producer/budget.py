"""A rank's time budget: how long its calls take, and when a step must stop copying."""

import math
import resource
import threading
import time
from collections.abc import Callable

BRIEF_S = 1e-3
MOST_READINGS = 3
GRACE_S = 0.05  # longer than the naps that a call takes unasked, as for a lock in the kernel

PUT_S = 20e-6  # about what a put takes that copies nothing, until that has been measured. It cannot be cut.
UNTIMED_S = 8e-6  # of each put, before the stopwatch starts and after its last lap
UNTIMED_COUNTING_S = 2e-6  # likewise, of a put that is only counted
LEAST_PART = 1 / 8  # of the deadline goes to copying, however many puts are expected
MANY_UNEXPECTED = 2048  # puts. Any number may follow, so by then half the deadline is held to count them.
MEASURED_PUTS = 32
HELD_PUTS = 16


def work_done() -> tuple[float, float, int]:
    """The processor time of all threads, since any may hold the interpreter; this one's; its major faults."""
    return time.process_time(), time.thread_time(), resource.getrusage(resource.RUSAGE_THREAD).ru_majflt


class Stopwatch:
    """Times a rank's calls, for the audit and for the deadline.

    The audit gets only what the kernel counts: `waited_s` for a core, and `idle_s`, in which the thread
    neither ran nor waited for one. That is a freeze or a sleep, and the kernel does not say which.

    The deadline excuses the waits, and also idle time in code that only computes. A freeze there would cost
    the step its samples, and later steps their shares. Code that could sleep must call `may_sleep`.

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


class TimeBudget:
    """The present step's time.

    A put that copies nothing takes time too. That is held back for each put that is still expected or, if
    they are more, for as many again as have come unexpectedly. So is HELD_PUTS times what a small put has
    lately taken, up to half the deadline. That is next to nothing unless they wait for the interpreter,
    beside busy threads. Then the put that has begun, and those that copy nothing, will wait for it too.
    """

    def __init__(self, deadline_s: float) -> None:
        self.deadline_s = deadline_s
        self.spent_s = 0.0  # our own time
        self.excused_s = 0.0  # the rest of the block: see Stopwatch
        self.untimed_s = 0.0  # a guess at what the stopwatch has missed
        self.puts = 0
        self.expected_puts = 0  # as many as the step had in which its kinds were last put
        self.brief_puts = 0  # those that went the short way
        self.brief_s = 0.0  # what they took
        self._put_s = PUT_S  # what one of those takes
        self._small_put_s = 0.0  # what a small put that is copied has lately taken

    def next_step(self) -> None:
        if self.brief_puts >= MEASURED_PUTS:
            self._put_s = (self.brief_s + self.untimed_s) / self.brief_puts
        self._small_put_s *= 3 / 4
        self.spent_s = self.excused_s = self.untimed_s = self.brief_s = 0.0
        self.puts = self.expected_puts = self.brief_puts = 0

    @property
    def left_s(self) -> float:
        return self.deadline_s - self.spent_s

    @property
    def unused_s(self) -> float:
        """What copies could have had more, if the step ended now."""
        return self.deadline_s - self.spent_s - self.untimed_s - HELD_PUTS * self._small_put_s

    def spare_s(self) -> float:
        """What is left for copying."""
        if (to_come := self.expected_puts - self.puts) > 0:
            held_s = to_come * self._put_s
        else:
            held_s = max(-to_come * self._put_s, min(1, -to_come / MANY_UNEXPECTED) * self.deadline_s / 2)
        least_s = LEAST_PART * self.deadline_s - self.spent_s + self.brief_s if to_come >= 0 else -math.inf
        return max(self.unused_s - held_s, least_s)

    def note_small_put(self, spent_s: float) -> None:
        self._small_put_s += (min(spent_s, self.deadline_s / 2 / HELD_PUTS) - self._small_put_s) / 2
