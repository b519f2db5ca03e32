"""Under overload, holds only a few simulation steps' worth of unseen samples, however large the buffers are.

More than that only makes samples wait, makes a drain long, and lets the first steps crowd out later ones.
So under overload the keep rate is steered so that a small reserve is left when the next step arrives, and
stagers thin whatever a burst piles on top.

But a burst, a warm-up and a busy machine all begin just as an overload does, and a drop cannot be taken back.
So a load above the intake is an overload only once it has lasted (`Patience`), or has filled the memory (see
admission.py). Meanwhile nothing is dropped, and stagers serve the newest steps first. If the load passes,
training catches up on the backlog. If it lasts, the backlog is thinned, and every step has had its share.

A *period* is a step of the simulation, but at least long enough to ride out a pause or a few batches.
Trainers that pause again and again, as to validate, make the stock swing as a step does. So such a pause
counts as the step, if it is the longer.
Nothing is thinned while the length of a step is unknown, as when the leader or the feeders are new.
"""

import logging
from collections import deque
from itertools import takewhile
from math import sqrt
from statistics import fmean, median_low
from typing import NamedTuple

from msgspec.structs import replace

from headrace.core.messages import Stocking

log = logging.getLogger(__name__)

LEAST_PERIOD_S, LEAST_PERIOD_BATCHES = 2.0, 4
# In periods.
RESERVE = 0.7  # the stock when it is lowest
EXCESS = 1.0  # more than this, on top of the reserve and a step, is thinned
THINNED_RESERVE = 0.25  # what a thinning leaves of the reserve. Later steps make it up, a little each.
OVERDUE = 2.0  # samples that have waited this long are drawn first
BACKLOG_AFTER = 1.0  # or, while the load is in doubt, those that have waited this long are drawn last
BACKLOG_LASTS = 1.25  # after the doubt: until the last step that a rank kept whole has joined the backlog
CORRECT_OVER = 6.0  # the time in which a wrong stock is put right. Faster would favour some steps.
LOAD_OVER = 16.0  # the load is judged over this long, so that a burst in a light load is no overload
LEAST_PATIENCE = 4.0

LEAST_PATIENCE_S, MOST_EARNED_S = 30.0, 120.0
MARGIN = 1.1  # by which the load must exceed the intake, while the stock is not excessive
AWAIT_TRAINERS_S = 60.0  # a stager with no trainer is expected to get one for this long after the last joined
LEAST_SUPPLY = 0.7  # of the intake
PROBING, LEAST_RATE = 2.0, 0.05  # while the intake is unknown: the rate's growth in a step, and its start
SHORT, DRY = 0.6, 0.1  # of the reserve
DRY_GROWTH = 1.25  # of the supply, for the first step in which the stock runs dry; then more, up to PROBING
FALLEN = 0.85  # of the average demand
LONGEST_S = 1e6  # of a step or a batch, whatever is reported


class Flows(NamedTuple):
    """Samples, and samples a second, over the whole run."""

    intake: float  # what the trainers can use; 0 if unknown
    stock: float  # unseen
    demand: float  # what the ranks would keep for each unit of keep rate, over several steps
    latest_demand: float  # the same, if the latest step were the rule
    step_s: float
    batch_s: float = 0.0
    trainers: int = 1
    staffed: float = 1.0  # the share of the stagers that have a trainer
    cycle_s: float = 0.0  # from one version to the next, so with the exchange
    is_full: bool = False  # memory holds no more
    arrears_share: float = 0.0  # of the intake, for what gathered in a stall: see stager/samples/arrears.py
    pause_s: float = 0.0  # the trainers' habit, for which `intake` allows


class Patience:
    """Tells a load that lasts from one that passes, by the time that it has spent above the intake.

    That time adds up for as long as the backlog stays, so an overload that comes in bursts is found too.
    A run that has long been light is given longer, up to a limit that keeps its drain short.
    """

    def __init__(self, load: float, spent_s: float) -> None:
        self.load = load  # the last that added to the backlog; 0 if there is no such backlog
        self._heavy_s, self._earned_s = spent_s if load else 0.0, 0.0
        self._shed_at = float("-inf")

    @property
    def spent_s(self) -> float:
        """For a successor, which has earned nothing: of the least patience. Negative while more is left."""
        return self._heavy_s - max(0.0, self._earned_s - LEAST_PATIENCE_S)

    def note_heavy(self, seconds: float, load: float) -> None:
        self.load, self._heavy_s = load, self._heavy_s + seconds

    def note_light(self, seconds: float) -> None:
        """Training has no backlog."""
        self.load = self._heavy_s = 0.0
        self._earned_s = min(self._earned_s + seconds, MOST_EARNED_S)

    def note_shedding(self, now: float) -> None:
        self.load = self._heavy_s = self._earned_s = 0.0
        self._shed_at = now

    def is_spent(self, now: float, period_s: float) -> bool:
        """An overload is not proved anew each time that its keep rate has touched 1."""
        limit_s = max(LEAST_PATIENCE_S, LEAST_PATIENCE * period_s, self._earned_s)
        return self._heavy_s >= limit_s or now - self._shed_at < limit_s


class Horizon:
    def __init__(
        self,
        rate: float,
        now: float,
        doubted_load: float = 0.0,
        period_s: float = 0.0,
        doubted_s: float = 0.0,
    ) -> None:
        """The rate is the last leader's, and so is the load, with its period and how long it has lasted."""
        self.rate = rate  # the highest keep rate that it allows; below 1 means overload
        self.period_s = LEAST_PERIOD_S
        self.stocking = Stocking()  # what it asks of the stagers
        self.known_period_s = period_s if doubted_load else 0.0  # the last that rested on a measured step
        self._trainers, self._joined_at = 0, now
        self._patience, self._updated_at = Patience(doubted_load, doubted_s), now
        self._doubted_at = float("-inf")  # when the load was last above the intake, with nothing shed
        self._reserve = float("inf")  # in samples, at the last intake that was known
        self._excessive_at = float("-inf")
        self._above_s = 0.0  # for which the demand has been above the intake, with or without a backlog
        self._steps_s: deque[float] = deque(maxlen=512)  # the readings since the load grew heavy
        self._follows_latest = False
        self._tried_intake = 0.0  # what is supplied in place of the measured one, since the stock ran dry
        self._history: deque[tuple[float, float, float]] = deque(maxlen=1 << 14)  # time, demand and stock

    @property
    def doubted_load(self) -> float:
        """The load that left a backlog which may yet be thinned, or 0."""
        return self._patience.load

    @property
    def doubted_s(self) -> float:
        return self._patience.spent_s

    def update(self, now: float, flows: Flows) -> None:
        tick_s, self._updated_at = now - self._updated_at, now
        if flows.trainers > self._trainers:
            self._joined_at = now
        self._trainers = flows.trainers
        pause_s = min(flows.pause_s, LONGEST_S) if flows.step_s else 0.0
        usual_s = max(pause_s, self._usual_step_s(now, min(flows.step_s, LONGEST_S)))
        flows = flows._replace(step_s=(step_s := max(pause_s, min(flows.step_s, LONGEST_S))))
        if now - self._doubted_at < self.period_s:  # a pause must not decide what is thinned
            step_s = usual_s
        # The stock must outlast whole rounds. With a light load those wait for samples, and say nothing.
        batch_s = max(flows.batch_s, flows.cycle_s if self.rate < 1 else 0.0)
        least_s = max(LEAST_PERIOD_S, LEAST_PERIOD_BATCHES * min(batch_s, LONGEST_S))
        period_s = max(step_s, least_s)
        self.period_s, limit_s = period_s, step_s + (RESERVE + EXCESS) * period_s
        if step_s:
            self.known_period_s = period_s
        if flows.demand > 0:
            if flows.intake:  # if it followed each odd reading, the keep rate would swing to fill it
                self._reserve = RESERVE * max(usual_s, least_s) * flows.intake
            self._steer(now, tick_s, flows, excessive=flows.stock > limit_s * flows.intake > 0)
        if self.rate < 1:
            self._patience.note_shedding(now)
        elif flows.trainers and self._is_without_backlog(now, flows):
            self._patience.note_light(tick_s if flows.demand > 0 else 0.0)  # no load is not a light one
        has_backlog = now - self._doubted_at < BACKLOG_LASTS * period_s
        self.stocking = Stocking(
            overdue_s=OVERDUE * max(usual_s, least_s) if step_s else 0.0,
            limit_s=limit_s if self.rate < 1 and step_s else 0.0,
            reserve_s=THINNED_RESERVE * period_s,
            step_s=step_s,
            backlog_after_s=BACKLOG_AFTER * period_s if has_backlog else 0.0,
        )

    def drain(self, now: float, intake: float) -> None:
        """Call in place of `update` once the stream has ended. Only a load that was in doubt is thinned.

        The trainers get the rest of the patience, in which they may yet warm up or finish the backlog.
        """
        tick_s, self._updated_at, patience = now - self._updated_at, now, self._patience
        if patience.load > intake > 0:
            patience.note_heavy(tick_s, patience.load)
        self.stocking = replace(self.stocking, limit_s=0.0)
        period_s = self.known_period_s  # ranks that have finished report no step
        if period_s and patience.load and patience.is_spent(now, period_s):
            self.stocking = replace(
                self.stocking,
                limit_s=(RESERVE + EXCESS) * period_s,
                reserve_s=THINNED_RESERVE * period_s,
                backlog_after_s=BACKLOG_AFTER * period_s,
            )

    def _usual_step_s(self, now: float, step_s: float) -> float:
        """One pause of a rank lengthens the readings for several steps."""
        if self.rate >= 1 and not self._above_s and now - self._doubted_at >= self.period_s:
            self._steps_s.clear()
        if not step_s:
            return 0.0
        self._steps_s.append(step_s)
        return min(step_s, median_low(self._steps_s))

    def _is_without_backlog(self, now: float, flows: Flows) -> bool:
        if self._reserve == float("inf"):  # no intake has been measured, so a new leader goes by the last
            return not self._patience.load
        return self._least_stock(now - 1.1 * flows.step_s, flows.stock) < self._reserve

    def _least_stock(self, since: float, default: float) -> float:
        recent = takewhile(lambda reading: reading[0] > since, reversed(self._history))
        return min((stock for _, _, stock in recent), default=default)

    def _steer(self, now: float, tick_s: float, flows: Flows, excessive: bool) -> None:
        if excessive:  # stagers thin that. If the keep rate made up for it too, they would run out.
            self._excessive_at = now
        elapsed_s = now - self._history[-1][0] if self._history else 0.0
        steps = min(1.0, elapsed_s / max(flows.step_s, LEAST_PERIOD_S))
        self._history.append((now, flows.demand, flows.stock))
        while now - self._history[0][0] > LOAD_OVER * self.period_s:
            self._history.popleft()
        possible = self._possible_intake(now, flows, excessive)
        self._above_s = self._above_s + tick_s if self.rate >= 1 and flows.demand > possible > 0 else 0.0
        if not flows.intake:
            # If training has stopped, the rate stays, so that those steps are kept like the others.
            # If it is short of samples, the rate rises until the intake can be measured again. A jump to 1
            # would flood the network, and an intake that is measured in a flood is too low once more.
            if flows.stock < self._reserve:
                self.rate = min(1.0, max(self.rate, LEAST_RATE) * PROBING**steps)
            return
        least = self._least_stock(max(now - 1.1 * flows.step_s, self._excessive_at), self._reserve)
        lacking = self._reserve - least
        # Starved trainers cannot measure their intake, so one that was measured too low would stay so.
        # Those whose pause is a whole period measure it on what has gathered meanwhile.
        if self.rate >= 1 or least >= SHORT * self._reserve or flows.pause_s >= self.period_s:
            self._tried_intake = 0.0
        elif least < DRY * self._reserve:
            tried = max(self._tried_intake, flows.intake)
            growth = min(PROBING, DRY_GROWTH * sqrt(tried / flows.intake))
            self._tried_intake = min(tried * growth**steps, flows.demand)
        load = min(flows.latest_demand, fmean(d for _, d, _ in self._history)) if self.rate >= 1 else 0.0
        is_heavy = lacking <= 0 and load > possible
        if is_heavy and not (flows.is_full or self._patience.is_spent(now, self.period_s)):
            self._doubted_at = now
            self._patience.note_heavy(max(tick_s, self._build_up_s(flows)), load)
        elif is_heavy or self.rate < 1:
            if self.rate >= 1:
                log.info(
                    "Overload: %.3g samples/s are offered, and training uses %.3g", flows.demand, flows.intake
                )
            # Arrears are no reason to shed a load that training could keep up with.
            left = 1 - flows.arrears_share if flows.demand > flows.intake else 1.0
            supply = left * max(flows.intake, self._tried_intake) + lacking / (CORRECT_OVER * self.period_s)
            self.rate = min(
                1.0, max(supply, LEAST_SUPPLY * left * flows.intake) / self._expected_demand(flows)
            )

    def _build_up_s(self, flows: Flows) -> float:
        """How long a load that is just coming into doubt has lasted. A mild one is slow to leave a backlog.

        Only what the stock bears out counts, since starved trainers measure too low an intake.
        """
        if self._patience.load or flows.demand <= flows.intake:
            return 0.0
        return min(self._above_s, flows.stock / (flows.demand - flows.intake))

    def _possible_intake(self, now: float, flows: Flows, excessive: bool) -> float:
        possible = flows.intake if excessive else MARGIN * flows.intake
        return possible / flows.staffed if now - self._joined_at < AWAIT_TRAINERS_S else possible

    def _expected_demand(self, flows: Flows) -> float:
        """After a burst the average stays high for several steps, and to go by it would starve training."""
        fallen = 0 < flows.latest_demand < FALLEN * flows.demand
        self._follows_latest = fallen and (self._follows_latest or flows.stock < SHORT * self._reserve)
        return flows.latest_demand if self._follows_latest else flows.demand
