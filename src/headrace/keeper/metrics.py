"""What the leader gathers for people to look at: the metrics history, the status, and traces of rounds.

Nothing is decided by any of it. The history (`core/monitoring/metrics.py`) is brought up to date on the
leader's tick, from what the commit log has taken since the last, so a round does no work for it. A watcher's
question costs one encoding of the history.
"""

import math
import statistics
from collections import Counter, deque
from collections.abc import Callable, Container
from typing import Any, NamedTuple

import msgspec

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver, new_id
from headrace.core.messages import Trace, Unavailable, WantTrace
from headrace.core.monitoring.metrics import (
    ACTIVITIES,
    Activity,
    CurrentState,
    GoneTrainer,
    Interval,
    Loss,
    MetricsHistory,
    Node,
    Period,
    StagerMetrics,
)
from headrace.core.monitoring.trace import Recorder
from headrace.core.stored import migrations
from headrace.core.stored.checkpoints import describe_checkpoints
from headrace.core.stored.records import (
    NOT_BLOCKED,
    Blocked,
    Entry,
    EventBatch,
    FileRef,
    Lost,
    Phase,
    PhaseChange,
    SavedMetrics,
    Segment,
    Version,
)
from headrace.keeper.flow.admission import Admission
from headrace.keeper.log_writer import LogWriter
from headrace.keeper.peers import PeerLinks
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import Append
from headrace.protocol.round.coordinator import Coordinator
from headrace.protocol.run.membership import Membership
from headrace.storage.blobs import BlobStore

MEASURE_EVERY_S = 0.5
# Rounds pass over a stager within a tenth of a second, which a busy node often takes. That is no outage.
SHOWN_SILENT_S = 0.5
SAVE_EVERY_S, SAVE_EVERY_SEGMENTS = 10.0, 20
LONGEST_LOAD_SEGMENTS, LONGEST_LOAD_S = 1000, 30.0
FIND_KEEPER_S = 5.0
MOST_GONE, MOST_LOSSES = 1024, 64
LONGEST_MS = 1e9  # whatever a peer reports, a period's whole numbers must fit in 64 bits


class MetricsCollector:
    """Keeps the run's metrics history up to date, and files it in the ledger now and then."""

    def __init__(
        self,
        host: Host,
        writer: LogWriter,
        blobs: BlobStore,
        peers: PeerLinks,
        membership: Membership,
        rounds: Coordinator,
        admission: Admission,
        clock: Callable[[], float],
    ) -> None:
        self._writer, commit_log = writer, writer.commit_log
        self._host, self._commit_log, self._blobs, self._clock = host, commit_log, blobs, clock
        self._membership, self._rounds, self._admission = membership, rounds, admission
        self._peers = peers
        self._history: MetricsHistory | None = None  # until it has been loaded
        self._heard: dict[int, StagerMetrics] = {}  # heard since the last measurement
        self._feeder_names: dict[int, str] = {}
        self._recent, self._longer = RecentWindow(), RecentWindow(LONGER_S, LONGER_STEPS)
        self._blocked = NOT_BLOCKED  # the worst since the last measurement, less what is excused
        self._raw_block_ms = 0.0  # and with it
        self._losses: list[float] = []  # of the versions since then
        self._began_at = self._saved_at = self._filed_at = clock()
        self._filed_in, self._filed_phase = (
            commit_log.log_state.segments,
            commit_log.log_state.phase,
        )
        self._asked_at, self._loaded = clock(), list[Segment]()  # the last read of `_load`, and those before
        self._last_segment, self._is_asked = commit_log.pointer.segment, False  # of the term before

    def hear(self, stager: int, metrics: StagerMetrics) -> None:
        if earlier := self._heard.get(stager):
            metrics.spent_s = dict(Counter(earlier.spent_s) + Counter(metrics.spent_s))
        self._heard[stager] = metrics

    @property
    def worst_block_ms(self) -> float:
        return self._history.blocks.worst[0] if self._history else 0.0

    def pack(self) -> bytes:
        """Empty in the first moments of a term."""
        return self._history.pack() if self._history and self._recent.last else b""

    def tick(self) -> None:
        if not self._is_asked:
            self._is_asked = True
            self._load(self._last_segment, [])
        # The commit log keeps its news for us meanwhile, so a read that hangs is not waited for.
        if self._history is None and self._clock() > self._asked_at + LONGEST_LOAD_S:
            self._load(None, self._loaded)
        history, commit_log, now = self._history, self._commit_log, self._clock()
        if history is None:
            return
        for entry in commit_log.take_news():
            history.enter(entry)
            if isinstance(entry, EventBatch):
                if entry.puts:
                    self._blocked = max(self._blocked, entry.longest_unexcused)
                    self._raw_block_ms = max(self._raw_block_ms, *[put[-1] for put in entry.puts])
            elif isinstance(entry, Lost) and not commit_log.log_state.has_signed_off(entry.process):
                self._note_loss(history.current, entry.process)
            elif isinstance(entry, PhaseChange) and entry.phase is Phase.RUNNING:
                # Resumed, with trainers of its own.
                history.current.nodes, history.current.gone = {}, {}
            elif isinstance(entry, Version) and entry.decision.restores is None:
                self._losses.append(entry.decision.loss)
        last = self._recent.last
        if last is None or now >= last.at + max(MEASURE_EVERY_S, self._admission.every_s):
            self._measure(history, now)
        self._save(history, now)

    def _save(self, history: MetricsHistory, now: float) -> None:
        log_state = self._commit_log.log_state
        due = now > self._filed_at + SAVE_EVERY_S
        due &= log_state.segments >= self._filed_in + SAVE_EVERY_SEGMENTS
        if (due or log_state.phase is not self._filed_phase) and not log_state.closed:
            self._filed_at, self._filed_in = now, log_state.segments
            self._filed_phase = log_state.phase
            self._writer.step(Append(history.remember(log_state.pack())))

    def _load(self, file: FileRef | None, segments: list[Segment]) -> None:
        """Walks back to the last segment that has the metrics history. Training does not wait for this."""

        def read(data: Bytes | None, denied: bool) -> None:
            if self._history is not None:
                return
            if data is None and not denied and self._clock() < self._began_at + LONGEST_LOAD_S:
                return self._host.after(MEASURE_EVERY_S, lambda: self._load(file, segments))
            if data is None or self._commit_log.stopped:
                return self._load(None, segments)
            try:
                segment = migrations.decode(data.data, Segment)
            except msgspec.DecodeError:  # of another release; a chart is no reason to stop a keeper
                return self._load(None, segments)
            found = any(isinstance(entry, SavedMetrics) for entry in segment.entries)
            self._load(None if found else segment.previous, [segment, *segments])

        if file and len(segments) < LONGEST_LOAD_SEGMENTS:
            self._asked_at, self._loaded = self._clock(), segments
            return self._blobs.get(file, read)
        self._loaded = []
        entries: list[Entry] = [entry for segment in segments for entry in segment.entries]
        self._history = MetricsHistory.recall(entries)
        if len(segments) > SAVE_EVERY_SEGMENTS:  # or short terms would each walk further back
            self._filed_at, self._filed_in = float("-inf"), -SAVE_EVERY_SEGMENTS

    def _note_loss(self, current: CurrentState, process: int) -> None:
        if node := current.nodes.get(process):
            current.losses.append(Loss("stager", node.name, self._host.wall()))
        elif name := self._feeder_names.get(process):
            current.losses.append(Loss("feeder", name, self._host.wall()))
        del current.losses[:-MOST_LOSSES]

    def _measure(self, history: MetricsHistory, now: float) -> None:
        current, log_state, reports = history.current, self._commit_log.log_state, self._admission.reports
        heard, self._heard = self._heard, {}
        current.time = self._host.wall()
        # As a run closes its trainers leave, and the current state keeps them as they were at the end.
        if log_state.phase in (Phase.RUNNING, Phase.DRAINING):
            self._place(current, heard)
        self._feeder_names = {feeder: report.name for feeder, report in reports.items()}
        current.step_s = statistics.median(
            [r.step_s for r in reports.values() if r.step_s] or [current.step_s]
        )
        self._sum_up(history, list(heard.values()), now)

        opened, finished = log_state.count_ranks()
        missing = opened - finished - self._admission.open_ranks
        current.missing_ranks = max(0, missing) if now > self._began_at + FIND_KEEPER_S else 0
        current.unaccounted = log_state.unaccounted
        commit = self._commit_log.pointer.commit
        if commit is None or commit.file.number == self._rounds.version:
            self._saved_at = now
        current.commit_age_s = min(now - self._saved_at, current.time - commit.time) if commit else 0.0
        current.version_age_s, current.congested = now - self._rounds.decided_at, self._commit_log.congested
        current.swap_s, current.sync_s = self._commit_log.timing.swap_s, self._peers.machine.sync_s
        current.model_bytes = log_state.layout.model.nbytes if log_state.layout.model else 0
        for role, count in {
            "keeper": self._host.sockets(),
            "stager": max((node.metrics.sockets for node in current.nodes.values()), default=0),
            "feeder": max((report.sockets for report in reports.values()), default=0),
        }.items():
            current.sockets[role] = count, max(count, current.sockets.get(role, (0, 0))[1])

    def _place(self, current: CurrentState, heard: dict[int, StagerMetrics]) -> None:
        """Puts each stager in its group, and works out which trainers have gone."""
        before, current.nodes = current.nodes, {}
        silent = self._membership.silent(self._clock(), SHOWN_SILENT_S)
        for group, members in enumerate(self._commit_log.log_state.layout.groups):
            for member in members:
                known = before.get(member.id)
                if metrics := heard.get(member.id) or (known and known.metrics):
                    current.nodes[member.id] = Node(member.name, group, metrics, member.id in silent)
        were = {t.id: (t, node) for node in before.values() for t in node.metrics.trainers}
        are = {t.id: (t, node) for node in current.nodes.values() for t in node.metrics.trainers}
        commit = self._commit_log.pointer.commit
        before_retrain = range(commit.retraining.version if commit else 0)
        for trainer, node in (were[trainer] for trainer in were if trainer not in are):
            if trainer.version not in before_retrain:  # otherwise it was dismissed, and is not missed
                current.gone[trainer.id] = GoneTrainer(trainer, node.name, node.group, current.time)
        for trainer, node in (are[trainer] for trainer in are if trainer not in were):
            # It is back, or it stands in for one of its name, or else for any that its node had.
            gone = current.gone.values()
            namesakes = [g for g in gone if g.trainer.id == trainer.id or g.trainer.name == trainer.name]
            for replaced in (namesakes or [g for g in gone if g.node == node.name])[:1]:
                del current.gone[replaced.trainer.id]
        current.gone = {t: gone for t, gone in list(current.gone.items())[-MOST_GONE:] if t not in are}

    def _sum_up(self, history: MetricsHistory, heard: list[StagerMetrics], now: float) -> None:
        """Sums up the last few steps or seconds, and the run so far."""
        current, log_state, last = history.current, self._commit_log.log_state, self._recent.last
        overall, spent_s = current.overall, dict(last.spent_s) if last else {}
        for metrics in heard if log_state.counts.get("offered") else ():
            for activity, seconds in metrics.spent_s.items():
                spent_s[activity] = spent_s.get(activity, 0.0) + seconds
        transit_s = statistics.median([v.transit_s for v in heard if v.transit_s] or [0.0])
        is_streaming = self._admission.open_ranks and log_state.phase is Phase.RUNNING
        if last and last.counts.get("offered") and is_streaming:
            elapsed_s = now - last.at
            overall.seconds += elapsed_s
            for metrics in heard:
                for activity, seconds in metrics.spent_s.items():
                    overall.spent_s[activity] = overall.spent_s.get(activity, 0.0) + seconds
            if transit_s:  # a running mean, in which the first measurements do not count for too much
                weight = min(1.0, max(0.01, elapsed_s / overall.seconds))
                overall.transit_s += (
                    weight * (transit_s - overall.transit_s) if overall.transit_s else transit_s
                )
        counts = log_state.counts | {"versions": self._rounds.version}
        overall.counts = counts
        # What a restore or a retrain undoes was not used lately, so it does not take from the pace.
        ever_used = counts.get("used", 0) + counts.get("undone", 0)
        totals = Totals(now, counts | {"used": ever_used}, spent_s, transit_s, self._blocked)
        if last and counts.get("offered"):
            history.periods.add(self._period(current, last, totals))
        self._losses, self._raw_block_ms = [], 0.0
        current.lately, self._blocked = self._recent.add(totals, current.step_s), NOT_BLOCKED
        current.longer = self._longer.add(totals, current.step_s)

    def _period(self, current: CurrentState, before: "Totals", after: "Totals") -> Period:
        def more(key: str) -> int:
            return max(0, after.counts.get(key, 0) - before.counts.get(key, 0))

        end_ms, length_ms = round(1000 * current.time), round(1000 * (after.at - before.at))
        losses = [loss for loss in self._losses if math.isfinite(loss)]
        answering = (node.metrics for node in current.nodes.values() if not node.suspected)
        return Period(
            start_ms=end_ms - length_ms,
            end_ms=end_ms,
            measured_ms=length_ms,
            version=self._rounds.version,
            trainers=sum(trainer.state != "silent" for metrics in answering for trainer in metrics.trainers),
            blocked_us=round(1000 * min(self._raw_block_ms, LONGEST_MS)),
            offered=more("offered"),
            used=more("used"),
            versions=len(losses),
            loss=sum(losses) / max(1, len(losses)),
            spent_ms=[
                round(min(1000 * (after.spent_s.get(each, 0.0) - before.spent_s.get(each, 0.0)), LONGEST_MS))
                for each in ACTIVITIES
            ],
        )


LATELY_S, LATELY_STEPS = 10.0, 3
LONGER_S, LONGER_STEPS = 60.0, 12
MOST_TOTALS = 1200


class Totals(NamedTuple):
    at: float
    counts: dict[str, int]
    spent_s: dict[Activity, float]
    transit_s: float
    blocked: Blocked  # the worst since the totals before


class RecentWindow:
    """What has happened lately, as the difference between the running totals at two times."""

    def __init__(self, least_s: float = LATELY_S, least_steps: int = LATELY_STEPS) -> None:
        self._least_s, self._least_steps = least_s, least_steps
        self._window: deque[Totals] = deque(maxlen=MOST_TOTALS)

    @property
    def last(self) -> Totals | None:
        return self._window[-1] if self._window else None

    def add(self, totals: Totals, step_s: float) -> Interval:
        """Returns the last few steps or seconds, whichever is longer."""
        window, window_s = self._window, max(self._least_s, self._least_steps * step_s)
        # A step may take an hour. Totals are then kept far enough apart to reach back all the same.
        if len(window) > 1 and window[-1].at - window[-2].at < 2 * window_s / MOST_TOTALS:
            totals = totals._replace(blocked=max(totals.blocked, window.pop().blocked))
        window.append(totals)
        while len(window) > 2 and totals.at - window[1].at >= window_s:
            window.popleft()
        first = window[0]
        return Interval(
            totals.at - first.at,
            {key: count - first.counts.get(key, 0) for key, count in totals.counts.items()},
            {key: seconds - first.spent_s.get(key, 0.0) for key, seconds in totals.spent_s.items()},
            statistics.median([each.transit_s for each in window if each.transit_s] or [0.0]),
            max(each.blocked for each in window),
        )


def describe(
    commit_log: CommitLog,
    membership: Membership,
    rounds: Coordinator,
    relays: Container[int],
    admission: Admission,
) -> dict[str, Any]:
    """The live run, as `headrace.status` shows it. docs/reference/status.md lists the keys."""
    assert commit_log.published is not None
    pointer, commit = commit_log.pointer, commit_log.published.pointer.commit
    owners = rounds.routes.owners if rounds.routes else set()

    def stager(member: int) -> dict[str, Any]:
        seen = membership.seen[member]
        return {
            "name": seen.member.name,
            "quiet": member in rounds.suspected,
            "head": member in relays,
            "reducer": member in owners,
            "slow": rounds.slow_nodes.why(member),
            "sidelined": member in rounds.slow_nodes.sidelined,
            "trainers": seen.status.node.trainers if seen.status else 0,
            "fill": seen.status.samples.fill if seen.status else 0.0,
            "unseen_mb": seen.status.samples.capacity / 1e6 if seen.status else 0.0,
        }

    return {
        "phase": (phase := commit_log.published.pointer.phase.value),
        "training_on": phase == "draining" and bool(commit_log.log_state.training_on_from),
        "stop_pending": commit_log.is_stop_pending,
        "close": commit_log.published.pointer.close,
        "version": rounds.version,
        "committed": commit.file.number if commit else -1,
        "checkpoints": describe_checkpoints(commit_log.published.pointer),
        "loss": pointer.decision.loss if pointer.decision and pointer.decision.restores is None else None,
        **commit_log.log_state.figures(),
        "max_block_ms": admission.blocked_ms,
        "keeper": pointer.keeper,
        "keep_rate": admission.keep_rate,
        "trainers": sum(status.node.active for status in rounds.statuses()),
        "feeders": len(admission.reports),
        "open_feeders": len(admission.open_feeders),
        "ranks": admission.open_ranks,
        "foreign_ranks": sum(report.foreign_ranks for report in admission.reports.values()),
        "bridges_awaiting_exit": commit_log.log_state.bridges_awaiting_exit,
        "groups": [[stager(member.id) for member in group] for group in rounds.layout.groups],
    }


# The round that is under way when the request comes is not whole, and neither is the one after the last,
# which is recorded only for its beginning.
PARTIAL_ROUNDS = 2
MAX_BACKLOG_BYTES = 64 << 20


class TraceCollector(Receiver):
    """The leader's part in `headrace trace`: it switches recording on and off, and passes the timelines on.

    It serves one client at a time. A client that hangs up ends the recording.
    """

    def __init__(self, host: Host, rounds: Coordinator, recorder: Recorder) -> None:
        self._host, self._rounds, self.recorder = host, rounds, recorder
        self._client: Link | None = None
        self._id = self._last_version = 0
        self._give_up_at = 0.0

    @property
    def trace(self) -> int:
        """For assignments: names the recording that is under way, or is 0."""
        return self._id if self.recorder.on else 0

    def serve(self, link: Link, request: WantTrace) -> None:
        if self.recorder.on:
            link.send(Unavailable("Another trace is being recorded: try again when it is done."))
            return link.finish()
        self.close()
        self._client, link.receiver, self._id = link, self, new_id(self._host.random)
        self._last_version = self._rounds.version + request.rounds + PARTIAL_ROUNDS
        self._give_up_at = self._host.now() + request.longest_s
        self.recorder.start()

    def tick(self) -> None:
        if not self.recorder.on:
            return
        if self._rounds.version >= self._last_version or self._host.now() >= self._give_up_at:
            others = sum(1 + status.node.trainers for status in self._rounds.statuses())
            self.pass_on(Trace(self._id, "leader", "leader", 0, self.recorder.finish(), others))

    def pass_on(self, trace: Trace) -> None:
        if self._client and trace.trace == self._id and self._client.backlog < MAX_BACKLOG_BYTES:
            self._client.send(trace)

    def on_down(self, link: Link) -> None:
        self.close()

    def close(self) -> None:
        if self._client:
            self._client.close()
            self._client = None
            self.recorder.finish()
