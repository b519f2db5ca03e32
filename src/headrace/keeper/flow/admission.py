"""Admission control: the leader's side of the feeders, and the keep rate that sheds overload at its source.

The leader is the root of the feeders' relay tree (`core/transfer/relay.py`). Their reports and event batches
come up it, and the layout and the keep rate go down. The keep rate is the lesser of two: what the stagers'
memory allows (`Throttle`), in bytes; and what training could use within a few steps (horizon.py), in samples.
"""

import logging
import math
import statistics
from collections import deque
from collections.abc import Callable
from operator import attrgetter
from typing import NamedTuple

import msgspec

from headrace.core.bounds import MAX_AMOUNT
from headrace.core.host import Host
from headrace.core.messages import FeederAssignment, FeederReport, Status, Stocking
from headrace.core.messages.relay import cycle_s
from headrace.core.settings.config import MB, Config
from headrace.core.stored.records import Joined, Lost, Phase
from headrace.core.transfer.relay import Children, lost_after_s
from headrace.keeper.flow import balance
from headrace.keeper.flow.atlas import AtlasMaker
from headrace.keeper.flow.horizon import Flows, Horizon
from headrace.keeper.log_writer import LogWriter
from headrace.protocol.log.commit_log_events import Append, BatchesArrived, SetKeepRate
from headrace.protocol.round.coordinator import Coordinator
from headrace.protocol.run.hearing import Hearing
from headrace.protocol.run.shutdown import FIND_KEEPER_S

log = logging.getLogger(__name__)

FANOUT = 16
BLOCKS_A_BUFFER = 2048
FILLING_MB = 256  # a buffer that is sized by the node's memory counts as no larger, for BLOCKS_A_BUFFER
BLOCKS_PER_S = 250  # for each trainer: a block's samples travel together, so more blocks mix better
MIXING_TRAINERS = 8  # a version mixes all trainers' batches, so more than these share that number of blocks
LEAST_BLOCKS_A_BUFFER, LEAST_BLOCKS_PER_S = 512, 16  # however many share: a batch is still drawn from 16
# Each of a stager's links may have one block beyond its credit, which then stands ahead of slices.
GROWN_BLOCK_BYTES = 256 << 10
MIN_EVERY_S = 0.25
REPORTS_PER_S = 4096
GATHERED_AFTER_S, LONGEST_GATHERING_S = 0.5, 3.0  # see `Admission._gathering`


class Admission:
    def __init__(
        self,
        host: Host,
        writer: LogWriter,
        rounds: Coordinator,
        config: Config,
        clock: Callable[[], float],
        serving_clock: Callable[[], float],
        hearing: Hearing,
    ):
        """A feeder's silence is measured by `serving_clock`, which stands still in an outage of keepers."""
        self._serving_clock, self._hearing = serving_clock, hearing
        self._writer, commit_log = writer, writer.commit_log
        self._commit_log, self._rounds, self._config, self._clock = commit_log, rounds, config, clock
        self.children = Children(host, FANOUT, self._on_reports)
        self.throttle = Throttle(commit_log.log_state.keep_rate)
        self._horizon = Horizon(1.0, clock())
        if config.staging.stock == "steps":
            last = commit_log.log_state
            self._horizon = Horizon(
                last.keep_rate, clock(), last.doubted_load, last.doubted_period_s, last.doubted_s
            )
        self._steered_in = Phase.RUNNING  # the phase that the horizon's limit is meant for
        self.stocks = balance.Stocks({})
        self.reports: dict[int, FeederReport] = {}
        self.blocked_ms = self.burst_bytes = self._supply = 0.0
        self._capacity: float = FILLING_MB * MB  # of a stager's buffer, on average
        self._feeder_burst_bytes = 0.0  # see FeederAssignment.burst_bytes
        self._payload = 1.0
        self._step_fill = 0.0  # how many stagers' buffers the samples kept of one step would fill
        # They have yet to find this keeper.
        self._heard_at = dict.fromkeys(self.open_feeders, serving_clock() + 1.0)
        self._any_heard_at = serving_clock()
        self._first_heard_at: dict[int, float] = {}  # for each feeder in `reports`, the earliest first
        self._layout = (-1, b"")
        self._atlas = AtlasMaker()
        self._has_lenders = False  # whether any feeder has had a kind that spans ranks
        self._first_layout_at: float | None = None
        self._layout_at = clock()
        decision = commit_log.pointer.decision
        has_trained = decision is not None and not decision.is_untrained
        # Feeders that have the last leader's layout would hang up on blocks in flight if it were withheld.
        self._gathered = has_trained or bool(commit_log.log_state.layout.groups)

    @property
    def keep_rate(self) -> float:
        """The stock is limited both by memory and by the time that training would take to use it."""
        return min(self.throttle.rate, self._horizon.rate)

    @property
    def _overload_rate(self) -> float:
        """Feeders thin only while stagers do: not in a drain, nor while the trainers' pace is unknown."""
        is_running = self._commit_log.pointer.phase is self._steered_in is Phase.RUNNING
        is_thinning = is_running and self._horizon.stocking.limit_s and self.stocks.intakes
        return self._horizon.rate if is_thinning else 0.0

    @property
    def feeders(self) -> int:
        """With those that have yet to find this leader."""
        return len(self._heard_at)

    @property
    def every_s(self) -> float:
        return max(MIN_EVERY_S, len(self._heard_at) / REPORTS_PER_S)

    @property
    def crowded(self) -> bool:
        """There are so many feeders that an assignment out of turn would cost more than it gains."""
        return self.every_s > MIN_EVERY_S

    @property
    def undrained(self) -> list[FeederReport] | None:
        """None until every feeder has reported."""
        reports = self.reports
        return [r for r in reports.values() if not r.drained] if len(reports) == self.feeders else None

    @property
    def hears_no_feeder(self) -> bool:
        """Though one that can reach us has had the time to."""
        return self._serving_clock() - self._any_heard_at > max(FIND_KEEPER_S, 10 * self.every_s)

    @property
    def open_feeders(self) -> list[int]:
        """Those that have neither signed off nor been lost."""
        accounts = self._commit_log.log_state.accounts
        return [feeder for feeder, account in accounts.items() if account.live and not account.is_stager]

    @property
    def open_ranks(self) -> int:
        return sum(map(attrgetter("open_ranks"), self.reports.values()))

    def demand_weights(self, statuses: dict[int, Status]) -> dict[int, float]:
        # A stock cannot be corrected faster than steps arrive.
        even_in_s = max(self._horizon.stocking.step_s, self._horizon.period_s / 2)
        if self._horizon.stocking.backlog_after_s:  # all train on the newest steps, whoever has more backlog
            even_in_s = math.inf
        return balance.demand_weights(statuses, self.stocks, self._step_fill, even_in_s)

    def stocking(self, members: list[int]) -> Stocking:
        intakes, is_current = self.stocks.intakes, self._commit_log.pointer.phase is self._steered_in
        return msgspec.structs.replace(
            self._horizon.stocking,
            intakes={member: intakes[member] for member in members if member in intakes},
            level_s=self.stocks.level_s,
            limit_s=self._horizon.stocking.limit_s if is_current else 0.0,
        )

    def tick(self) -> None:
        """Call every `every_s`."""
        now, patience_s = self._serving_clock(), lost_after_s(self._config, self.every_s)
        horizon = now - patience_s
        for feeder in [feeder for feeder, at in self._heard_at.items() if at < horizon]:
            if self._hearing.excuses(now - self._heard_at[feeder], patience_s, self._clock()):
                continue
            del self._heard_at[feeder]
            report = self.reports.pop(feeder, None)
            self._first_heard_at.pop(feeder, None)
            if (
                (account := self._commit_log.log_state.accounts.get(feeder))
                and account.live
                and not self._commit_log.log_state.closed
            ):
                log.warning("Feeder %s is lost", report.name if report else f"{feeder:x}")
                self._writer.step(Append(Lost(feeder)))
        self._steer()
        if self._has_lenders:
            self._atlas.update(self._current_reports(), now, patience_s)
        self.broadcast()

    def broadcast(self) -> None:
        rounds, published = self._rounds, self._commit_log.published
        assert published is not None
        if self._layout[0] != rounds.layout.epoch:
            self._layout = rounds.layout.epoch, msgspec.msgpack.encode(rounds.layout)
            self._layout_at = self._clock()
        statuses = {status.stager: status for status in rounds.takers()}
        wanted = self.demand_weights(statuses)
        demand_weights = [
            sum(wanted.get(member.id, 0.0) for member in group) for group in rounds.layout.groups
        ]
        event_batches = published.event_batches
        trainers = max(len(statuses), sum(status.node.active for status in statuses.values()))
        self.children.broadcast(
            FeederAssignment(
                term=self._commit_log.pointer.term,
                path=[],
                every_s=self.every_s,
                phase=published.pointer.phase,
                keep_rate=self.keep_rate,
                layout=b"" if self._gathering() else self._layout[1],
                demand_weights=demand_weights,
                trainers=trainers,
                feeders=len(self._heard_at),
                block_bytes=self._block_bytes(max(1, trainers)),
                resumes=self._commit_log.log_state.resumes,
                segment=published.pointer.segment.number if published.pointer.segment else 0,
                founding=published.pointer.lineage,
                atlas=self._atlas.atlas,
                marks=tuple(self._atlas.marks),
                burst_bytes=self._feeder_burst_bytes,
                overload_rate=self._overload_rate,
                suspected=sorted(rounds.suspected | rounds.sidelined()),
                durable={
                    f: event_batches[f]
                    for f, report in self.reports.items()
                    if event_batches.get(f, 0) > report.durable
                },
            )
        )

    def _gathering(self) -> bool:
        """A new run's stagers are still joining, so the first steps wait in the rings for a moment.

        Sent at once, they would all go to the few that came first, whose trainers would then replay them
        in place of a fair mix of the ranks.
        """
        now = self._clock()
        if self._gathered or not self._rounds.layout.groups:
            return not self._gathered
        if self._first_layout_at is None:
            self._first_layout_at = now
        until = min(self._layout_at + GATHERED_AFTER_S, self._first_layout_at + LONGEST_GATHERING_S)
        self._gathered = now >= until
        return not self._gathered

    def _block_bytes(self, trainers: int) -> float:
        buffer_bytes = self._config.staging.unseen_mb * MB or min(FILLING_MB * MB, self._capacity)
        return block_bytes(trainers, self._supply, self.throttle.intake, buffer_bytes)

    def _on_reports(self, reports: list[FeederReport]) -> None:
        commit_log, now = self._commit_log, self._serving_clock()
        self._any_heard_at = now
        self._hearing.hear(self._clock())
        if commit_log.log_state.closed:
            return
        for report in reports:
            # I19: a feeder that was written off before a close is never taken back.
            if report.resumes != commit_log.log_state.resumes:
                continue
            account = commit_log.log_state.accounts.get(report.feeder)
            if not report.has_filed_all:  # or its account may be forgotten, and a new one would never end
                if account is None or account.lost:
                    self._writer.step(Append(Joined(report.feeder, "feeder", report.name)))
                self._writer.step(BatchesArrived(report.feeder, report.durable, report.event_batches))
            report.event_batches = []
            self._first_heard_at.setdefault(report.feeder, now)
            self.reports[report.feeder], self._heard_at[report.feeder] = report, now
            if report.blocked_ms > self.blocked_ms:
                self.blocked_ms = report.blocked_ms
            if report.lendings:
                self._has_lenders = True

    def _current_reports(self) -> list[FeederReport]:
        """A feeder that died is not yet lost when its successor reports the same ranks' demand."""
        reports = list(self.reports.values())
        if len(set(map(attrgetter("name"), reports))) == len(reports):
            return reports
        newest = {self.reports[feeder].name: at for feeder, at in self._first_heard_at.items()}
        return [r for feeder, r in self.reports.items() if self._heard_at[feeder] >= newest[r.name]]

    def _queued(self, reports: list[FeederReport], capacity: float) -> float:
        """What is overdue in the rings, in bufferfuls. A node counts for at most its share of the demand."""
        demand = sum(report.demand for report in reports)
        if not demand or capacity <= 0:
            return 0.0
        return sum(min(r.overdue_bytes / capacity, r.demand / demand) for r in reports if r.overdue_bytes)

    def _knows_the_demand(self, reports: list[FeederReport]) -> bool:
        """A new leader steers once it has heard every feeder, or of every rank: the rest are then dead."""
        if len(self.reports) == len(self._heard_at):
            return True
        return 0 < self._config.simulation.ranks <= sum(report.open_ranks for report in reports)

    def _steer(self) -> None:
        statuses, log_state = self._rounds.takers(), self._commit_log.log_state
        self.stocks = balance.Stocks({status.stager: status for status in statuses})
        if not (fed := [status for status in statuses if status.node.active] or statuses):
            return
        self._capacity = statistics.fmean([status.samples.capacity for status in statuses])
        reports = self._current_reports()
        offered = sum(report.burst_bytes for report in reports)
        self.burst_bytes = min(offered / len(statuses), MAX_AMOUNT)  # or no stager could decode it
        self._feeder_burst_bytes = min(offered / max(1, len(reports)), MAX_AMOUNT)
        steps_s = [report.step_s for report in reports if report.step_s]
        self._steered_in = self._commit_log.pointer.phase
        if self._steered_in is not Phase.RUNNING:
            self._horizon.drain(self._clock(), sum(self.stocks.intakes.values()))
        elif self._knows_the_demand(reports):
            flows = [(report.cycle_s, report.demand) for report in reports]
            held_out = self._config.training.held_out_share  # fills no buffer
            demand = (1 - held_out) * sum(rate for _, rate in flows)
            capacity = sum(status.samples.payload * status.samples.capacity for status in fed)
            sample_flows = [(report.cycle_s, report.sample_demand) for report in reports]
            step_s = max(statistics.median(steps_s or [0.0]), cycle_s(flows), cycle_s(sample_flows))
            self.throttle.update(
                self._clock(),
                used_bytes=log_state.counts.get("used_bytes", 0),
                fill=statistics.fmean([status.samples.fill for status in fed]),
                capacity=capacity,
                demand=demand,
                step_s=step_s,
                grain=statistics.fmean([status.samples.grain for status in fed]) / len(fed),
                queued=self._queued(reports, capacity / (1 - held_out)),
            )
            if self._config.staging.stock == "steps":
                # Trainers that are away for their usual pause still count, as their intake allows for it.
                away = [status for status in statuses if status.samples.pause_s and not status.node.active]
                fed = [status for status in statuses if status.node.active] + away or fed
                self._horizon.update(
                    self._clock(),
                    Flows(
                        intake=sum(self.stocks.intakes.values()) + sum(s.samples.intake for s in away),
                        stock=sum(status.samples.stock for status in fed),
                        demand=(1 - held_out) * sum(rate for _, rate in sample_flows),
                        latest_demand=(1 - held_out) * sum(r.latest_demand for r in reports),
                        step_s=step_s,
                        batch_s=self.stocks.batch_s,
                        cycle_s=self._rounds.times.cycle_s,
                        trainers=sum(status.node.active for status in fed) + len(away),
                        staffed=len(fed) / len(statuses),
                        pause_s=statistics.median_high(status.samples.pause_s for status in fed),
                        is_full=self.throttle.rate < 1,
                        arrears_share=statistics.fmean([min(1.0, s.samples.arrears_share) for s in fed]),
                    ),
                )
            horizon = self._horizon
            self._writer.step(
                SetKeepRate(self.keep_rate, horizon.doubted_load, horizon.known_period_s, horizon.doubted_s)
            )
            self._supply = self.keep_rate * demand
            # An empty buffer cannot say how much of it would be overhead, so go by those that hold something,
            # or that did last. Otherwise a step that finds them all empty overflows the trainers' stagers.
            self._payload = statistics.fmean(
                [s.samples.payload for s in statuses if s.samples.stock] or [self._payload]
            )
            buffer_bytes = max(1.0, self._payload * self._capacity)
            self._step_fill = self.keep_rate * (1 - held_out) * offered / buffer_bytes


def block_bytes(trainers: int, supply: float, intake: float, buffer_bytes: float) -> float:
    """The smallest block that is affordable at the present flow, given in bytes a second for all trainers.

    While the buffers first fill, the flow is many times the intake, so their size limits the answer.
    Among many trainers blocks are larger, since each costs a stager time: see journal/larger-blocks.md.
    """
    most = max(buffer_bytes / BLOCKS_A_BUFFER, 2 * intake / trainers / BLOCKS_PER_S)
    mixing_alone = min(supply / trainers / BLOCKS_PER_S or most, most)
    growth = min(trainers / MIXING_TRAINERS, BLOCKS_PER_S / LEAST_BLOCKS_PER_S)
    grown = min(growth * mixing_alone, buffer_bytes / LEAST_BLOCKS_A_BUFFER, GROWN_BLOCK_BYTES)
    return max(mixing_alone, grown)


TARGET_FILL, START_FILL = 0.7, 0.9
MIN_WINDOW_S, MIN_HORIZON_S = 4.0, 3.0
REPORT_AGE_S = 0.6
MIN_GAIN = 0.4  # as a share of the intake, for buffers that hold only moments of it
MIN_SUPPLY = 0.7  # of the intake: full buffers are run down slowly, so that no step goes unseen
SMOOTH_BLOCKS = 128  # buffers of fewer fill by jumps, and are followed more slowly
MAX_SLOWING = 4.0
MAX_QUEUED = 0.5  # of the fill, so that nodes that are cut off from the stagers cannot starve the rest


class _Reading(NamedTuple):
    at: float
    used_bytes: int
    fill: float


class Throttle:
    """Sets the keep rate that the stagers' memory allows.

    The ranks should keep what training uses, plus a correction that holds the buffers' peak at a set level.
    It moves slowly, over whole steps of the simulation, because a rate that swings favours some times over
    others. It stays at 1 until the buffers are nearly full, so that a light load loses nothing.

    What queues in the rings counts as if it had arrived. Where a flood is more than the stagers can read, the
    buffers would otherwise look roomy while the rings overflow, and rings overflow at the heavy ranks first.
    """

    def __init__(self, rate: float) -> None:
        self.rate = rate
        self.intake = 0.0  # bytes a second
        self._idle_at = float("-inf")
        self._history: deque[_Reading] = deque(maxlen=4096)

    def update(
        self,
        now: float,
        used_bytes: int,
        fill: float,
        capacity: float,
        demand: float,
        step_s: float,
        queued: float = 0.0,
        grain: float = 0.0,
    ) -> None:
        """`used_bytes` is a running total; `demand` is the bytes a second kept for each unit of rate.

        `queued` is what the rings would add to `fill`, and `grain` what a usual block does.
        """
        history, slowing = self._history, min(max(1.0, SMOOTH_BLOCKS * grain), MAX_SLOWING)
        if not history or (not history[-1].fill and used_bytes == history[0].used_bytes):
            self._idle_at = now
        history.append(_Reading(now, used_bytes, fill))
        while len(history) > 2 and now - history[1].at >= max(slowing * MIN_WINDOW_S, 2 * step_s):
            history.popleft()
        peak = max(earlier for at, _, earlier in history if now - at <= 1.1 * step_s)
        elapsed_s = now - history[0].at
        # Time in which there was nothing to train on says nothing of what training can take.
        busy_s = max(min(elapsed_s, now - self._idle_at), 0.1)
        self.intake = intake = (used_bytes - history[0].used_bytes) / busy_s
        # What has arrived since the feeders reported must not count twice.
        floor = min(earlier for at, _, earlier in history if now - at <= REPORT_AGE_S)
        if demand <= 0 or elapsed_s < 1.0 or (self.rate >= 1 and max(peak, floor + queued) < START_FILL):
            return
        peak = max(peak, floor + min(queued, MAX_QUEUED))
        gain = max(capacity / max(slowing * MIN_HORIZON_S, 3 * step_s), MIN_GAIN * intake)
        supply = max(MIN_SUPPLY * intake, intake + (TARGET_FILL - peak) * gain)
        self.rate = min(1.0, supply / demand)
