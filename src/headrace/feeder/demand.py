"""Measures a rank's demand: how fast it offers an *amount*, of samples or of bytes. Output comes in bursts,
so that is measured by the step. node_demand.py adds up a node's.

A rare kind is measured by its own period. Otherwise a dump at every thirtieth step would make the demand,
and so the keep rate, swing in time with it, and the dump would always meet the rate at its highest.

Steps that come in bursts count as one step for each burst. Otherwise the stagers would hold what lasts
until the burst's next step, and the trainers would have nothing fresh in the lull that follows.
"""

from collections import defaultdict, deque

SMOOTHING = 0.3  # the newest burst's weight
LATE_PERIODS = 2  # a rank or a rare kind that is silent for this many begins to count for less
FADING = 3  # a kind that the rank has gone on without is probably over, so it fades by this power
RARE_STEPS, RARE_S = 1.5, 1.0  # a rare kind's period exceeds both; the keep rate cannot follow a shorter one
SETTLED_S = 0.2  # a step with no put for this long is taken to be complete
LULL_S, LULL_GAPS, LULL_RATE = 2.0, 2, 0.25  # the least; in gaps like the one before; or of the mean rate
LULL_SHARE = 0.25  # of the time. Less is made up for by the stagers' reserve, and by replays.

Kind = tuple[str, float]  # its name, and its weight in the policy


class Rhythm:
    """The usual time between bursts and each kind's usual amount in one, once a second burst has begun."""

    def __init__(self) -> None:
        self.period_s = 0.0
        self.began_at = float("inf")
        self.present: defaultdict[Kind, float] = defaultdict(float)
        self.usual: dict[Kind, float] = {}
        self.previous: dict[Kind, float] = {}

    def begin(self, at: float) -> None:
        if at > self.began_at:
            gain = SMOOTHING if self.period_s else 1.0
            self.period_s += gain * (at - self.began_at - self.period_s)
            self.usual = {
                kind: (1 - gain) * self.usual.get(kind, 0.0) + gain * self.present[kind]
                for kind in self.usual | self.present
            }
            self.previous, self.present = self.present, defaultdict(float)
        self.began_at = at

    def lateness(self, now: float) -> float:
        """1 until it is late. Call once the period is known."""
        return max(1.0, (now - self.began_at) / (LATE_PERIODS * self.period_s))


class Bursts(Rhythm):
    """That of whole bursts of steps. Each begins as a *lull* ends: a stretch in which little is put."""

    def __init__(self) -> None:
        super().__init__()
        self._lulls_s: deque[float] = deque(maxlen=4)
        self._lull_s, self._gap_s = 0.0, float("inf")
        self._amount = self._elapsed_s = 0.0  # since this burst began

    def recur(self, now: float) -> bool:
        """One lull may have been a pause."""
        if len(self._lulls_s) < 2 or not self.period_s:
            return False
        return sorted(self._lulls_s)[-2] >= LULL_SHARE * self.period_s and self.lateness(now) == 1

    def note_step(self, at: float, gap_s: float, amount: float) -> None:
        """A step begins, so long after one that had this amount."""
        self._amount, self._elapsed_s = self._amount + amount, self._elapsed_s + gap_s
        is_long, self._gap_s = gap_s > max(LULL_S, LULL_GAPS * self._gap_s), gap_s
        if is_long or amount / gap_s < LULL_RATE * self._amount / self._elapsed_s:
            self._lull_s += gap_s
            return
        if self._lull_s > LULL_S:
            self._lulls_s.append(self._lull_s)
            self.begin(at)
            self.present, self._amount, self._elapsed_s = defaultdict(float), amount, gap_s
        self._lull_s = 0.0


class Demand:
    def __init__(self) -> None:
        self._step: tuple[int, int] | None = None
        self._steps, self._bursts = Rhythm(), Bursts()
        self._rhythm = self._steps  # the one of those two that it goes by
        self._put_at, self._steps_seen = 0.0, 0
        self._own: defaultdict[Kind, Rhythm] = defaultdict(Rhythm)

    def note(self, incarnation: int, step: int, put_at: float, amount: float, kind: Kind) -> None:
        if (incarnation, step) != self._step:
            self._step = (incarnation, step)
            if (gap_s := put_at - self._steps.began_at) > 0:
                steps = self._steps  # a kind that the step before lacked is left to its own rhythm
                steady = sum(amount for kind, amount in steps.present.items() if steps.previous.get(kind))
                self._bursts.note_step(put_at, gap_s, steady)
            self._steps.begin(put_at)
            self._rhythm = self._bursts if self._bursts.recur(put_at) else self._steps
            self._steps_seen += 1
        self._put_at = put_at
        if amount:
            if not self._steps.present[kind]:  # a kind's puts in one step are one burst
                self._own[kind].begin(put_at)
            self._own[kind].present[kind] += amount
            self._steps.present[kind] += amount
            self._bursts.present[kind] += amount

    def lateness(self, now: float) -> float:
        return self._rhythm.lateness(now) if self.step_s else 1.0

    def skip_to(self, now: float) -> None:
        """Leaves out the time by which a step that begins now is later than usual."""
        skipped_s = max(0.0, now - self._steps.began_at - self.step_s)
        for rhythm in self._steps, self._bursts, *self._own.values():
            rhythm.began_at += skipped_s

    @property
    def step_s(self) -> float:
        return self._rhythm.period_s

    @property
    def step_amount(self) -> float:
        return sum((self._rhythm.usual or self._steps.present).values())

    def flows(self, now: float, keep_rate: float, latest: bool = False) -> list[tuple[float, float]]:
        """For each kind, its period and the amount a second kept of it for each unit of keep rate.

        With `latest`, all but the rare kinds go by the latest step alone. That is never the first step,
        which often has far more than the others.
        """
        flows, steps = [], self._rhythm
        complete = now - self._put_at > SETTLED_S or self._steps_seen == 2
        newest = steps.present if complete and steps is self._steps else steps.previous
        most = 1 / keep_rate if keep_rate > 0 else float("inf")
        for kind, amount in steps.usual.items():
            period_s, own = steps.period_s, self._own[kind]
            if own.period_s > max(RARE_S, RARE_STEPS * period_s):
                period_s, amount = own.period_s, own.usual[kind] * own.lateness(steps.began_at) ** -FADING
            elif latest:
                amount = newest.get(kind, 0.0)
            flows.append((period_s, amount * min(kind[1], most) / period_s / steps.lateness(now)))
        return flows
