"""The log state: what the leader must remember of the ledger so far, as the fold of all its entries.

It is stored in etcd with each segment, so a new leader reads no files. Most of its bytes are ids and
addresses, which do not compress and seldom change. So those have keys of their own, and a segment usually
rewrites only the figures.
"""

import math
import zlib
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from msgspec import Struct, field, msgpack
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.core.layout import Layout
from headrace.core.messages.assignment import FORGOTTEN
from headrace.core.monitoring.measures import keep_latest
from headrace.core.settings.ensemble import RankStates
from headrace.core.stored import migrations
from headrace.core.stored.eras import Recollection, SampleSave
from headrace.core.stored.records import (
    RECENT_SCORES,
    Commit,
    Entry,
    Evaluated,
    EventBatch,
    Forgotten,
    Joined,
    Lost,
    MeanScore,
    Phase,
    PhaseChange,
    Reason,
    Scored,
    TrainOn,
    Version,
    held_out_figures,
    inflate,
    scores_in,
)
from headrace.core.stored.undoing import Undone
from headrace.protocol.log.forgetting import ForgettingBook, RewindBook
from headrace.protocol.log.grades import Grades
from headrace.protocol.log.past import Chronicle
from headrace.protocol.log.starts import StartsOnRecord

# Attendance: which ranks have ended and which trainers have trained, for launchers that wait for their
# processes. Every node of a job needs it at the close, and none can afford to read the ledger for it. So the
# commit pointer of a closed run carries a copy.

MAX_NAMES = 16384


class Attendance(Struct, array_like=True):
    """The parts that change only when a process comes or goes."""

    running_ranks: bytes = BitMap().serialize()
    ended_ranks: bytes = BitMap().serialize()  # finished, aborted or died, and not opened again
    names: dict[int, str] = field(default_factory=dict)  # of trainers, by id, the oldest first
    failed_ranks: bytes = BitMap().serialize()  # those of `ended_ranks` that aborted or died

    @property
    def ranks(self) -> RankStates:
        return RankStates(*map(BitMap.deserialize, (self.running_ranks, self.ended_ranks, self.failed_ranks)))

    def enter(self, batch: EventBatch) -> None:
        if batch.opened_ranks or batch.finished_ranks or batch.failed_ranks:
            opened, ended = BitMap(batch.opened_ranks), BitMap([*batch.finished_ranks, *batch.failed_ranks])
            self.running_ranks = ((BitMap.deserialize(self.running_ranks) | opened) - ended).serialize()
            self.ended_ranks = (BitMap.deserialize(self.ended_ranks) - opened | ended).serialize()
            failed = BitMap.deserialize(self.failed_ranks) - opened - ended
            self.failed_ranks = (failed | BitMap(batch.failed_ranks)).serialize()
        if batch.trainers:
            self.names.update(batch.trainers)

    def forget_names(self, keep: set[int]) -> None:
        """Drops the oldest beyond the bound, except for those in `keep`."""
        excess = max(0, len(self.names) - MAX_NAMES)
        for trainer in [trainer for trainer in self.names if trainer not in keep][:excess]:
            del self.names[trainer]

    def at_close(self, applied_at: dict[int, float], in_vain: bool = False, is_cut: bool = False) -> bytes:
        """`applied_at` is the time of the last version that each trainer contributed to."""
        by_time = sorted((at, self.names[id]) for id, at in applied_at.items() if id in self.names)
        trained_at = {name: at for at, name in by_time}
        any_failed = bool(self.ranks.failed)
        final = FinalAttendance(self.running_ranks, self.ended_ranks, trained_at, any_failed, in_vain, is_cut)
        return zlib.compress(msgpack.encode(final), 1)


class FinalAttendance(Struct, array_like=True):
    running_ranks: bytes
    ended_ranks: bytes
    trained_at: dict[str, float]  # by a trainer's name: the time of the last version with its gradient
    any_failed: bool = False  # some rank's latest incarnation aborted or died
    resumed_in_vain: bool = False  # see LogState.is_resumed_in_vain
    is_training_on_cut: bool = False  # as in LogState

    @staticmethod
    def unpack(packed: bytes) -> "FinalAttendance":
        return msgpack.decode(inflate(packed), type=FinalAttendance)

    def unfinished_ranks(self, declared: int, started: Iterable[int] = ()) -> BitMap:
        """Those that are still open, or that were declared or `started`, and never heard of."""
        expected = BitMap(range(declared)) | BitMap(rank for rank in started if rank < 1 << 31)
        never_ended = expected - BitMap.deserialize(self.ended_ranks)
        return never_ended | BitMap.deserialize(self.running_ranks)


# The log state.

LAYOUT_KEY, IDS_KEY, FIGURES_KEY = "books/layout", "books/ids", "books/figures"
ATTENDANCE_KEY, FORMAT_KEY = "books/attendance", "books/format"
FORGETTING_KEY = "books/forgetting"
FORGET_AFTER_SEGMENTS = 2000
MAX_TRAINERS_REMEMBERED = 8192
MAX_OUTAGES = 16
MAX_LOSSES, MAX_REPORTS = 32, 256
# In place of the step that is due, and above any, once a stream has ended and once its bridge has too.
STREAM_ENDED, BRIDGE_ENDED = 1 << 62, (1 << 62) + 1


class Account(Struct, array_like=True, gc=False):
    """One feeder's or stager's."""

    is_stager: bool
    last_batch: int = 0  # the last event batch that was filed
    holding: int = 0
    lost: bool = False
    signed_off: bool = False
    ended_at: int = 0  # the segment
    used: list[int] = field(default_factory=list)  # its partial sums in the last version that had any
    has_heir: bool = False  # another feeder has taken over a ring of it, so it is dead
    term: int = 0  # in which it was first heard of
    recollection: Recollection | None = None  # a stager's latest

    @property
    def live(self) -> bool:
        return not self.lost and not self.signed_off

    @property
    def is_written_off(self) -> bool:
        """Whatever it still held is lost."""
        return (self.lost or self.has_heir) and not self.signed_off


class Outage(Struct, array_like=True):
    """A change of leader that no feeder or stager is known to have outlived: a crash of everything."""

    term: int  # that followed it
    version: int  # the latest before it
    offered: bool = False  # whether samples have been, since


class RankCounts(NamedTuple):
    opened: int  # ever
    finished: int  # of those


class LogState(Struct):
    segments: int = 0
    layout: Layout = field(default_factory=Layout)
    accounts: dict[int, Account] = field(default_factory=dict)
    counts: dict[str, int] = field(default_factory=dict)  # as EventBatch.counts, with "used" and "used_bytes"
    last_applied: dict[int, tuple[int, int]] = field(default_factory=dict)  # by trainer: (gradient, version)
    uncommitted: list[tuple[int, int]] = field(default_factory=list)  # (version, fresh samples), coarsely
    opened_ranks: bytes = BitMap().serialize()
    finished_ranks: bytes = BitMap().serialize()
    restore: tuple[int, int] = (0, 0)  # the latest version that is a restore, and its checkpoint's
    phase: Phase = Phase.RUNNING  # as entered; the commit pointer has it once it is durable
    keep_rate: float = 1.0
    doubted_load: float = (
        0.0  # in samples a second, if its backlog may yet be thinned: see keeper/flow/horizon.py
    )
    stop_patience_s: float | None = None
    stop_deadline: float | None = None  # a time of day
    scores: dict[int, Evaluated] = field(default_factory=dict)  # of the last few versions evaluated
    past: Chronicle = field(default_factory=Chronicle)
    streams: dict[int, tuple[int, int]] = field(default_factory=dict)  # by bridge rank: (stream, step due)
    attendance: Attendance = field(default_factory=Attendance)
    applied_at: dict[int, float] = field(default_factory=dict)  # by trainer: the time of its last_applied
    stop_train_on: TrainOn | None = None  # what a stop asked for, in place of the settings
    training_on_from: tuple[float, int] | None = None  # when that began, and the version to count from
    furthest_step: int = 0  # that any rank has put
    metrics: dict[str, float] = field(default_factory=dict)  # the latest value of each of the user's
    forgotten_through: int = 0  # the latest version with a trainer that `last_applied` has dropped since
    forgotten_lost: int = 0  # processes that were written off, and whose accounts have been dropped since
    stop_undo_at: float | None = None  # the time of day from which a stop waits for no busy trainer
    # Nodes whose stagers died, with the latest version that their trainers may hold, until that is saved.
    lost_nodes: dict[str, int] = field(default_factory=dict)
    resumes: int = 0  # how often the run has closed and been opened again
    term: int = 0
    outages: list[Outage] = field(default_factory=list)  # since the run was last opened, the oldest first
    is_training_on_cut: bool = False  # the run closes without all that was asked for: see shutdown.py
    starts: StartsOnRecord = field(default_factory=StartsOnRecord)
    stop_drains: bool = True  # no stop has asked to do without
    doubted_period_s: float = 0.0  # that of `doubted_load`, which a new leader cannot measure in a drain
    scored_at: dict[int, int] = field(default_factory=dict)  # by trainer: the last version that it scored
    named_scores: dict[str, MeanScore] = field(default_factory=dict)  # each name's, for its latest version
    undone: Undone = Undone()
    ensemble_ranks: int = 0  # as the feeders say
    member_steps: dict[int, int] = field(default_factory=dict)  # the latest of each member that is running
    trained_on: list[tuple[int, int]] = field(default_factory=list)  # updates before `restore`: (first, end)
    metrics_at: int = 0  # the latest version that gave any of `metrics`
    losses: list[tuple[int, float]] = field(default_factory=list)  # of the last updates since `restore`
    reports: list[int] = field(default_factory=list)  # the ids of the followers' latest
    called_off: tuple[int, ...] = ()  # as in RunWeights
    training_on_updates: int = 0  # since `training_on_from`, undone ones too
    training_on_s: float = 0.0  # in which those were made
    left_with: int = -1  # the latest version with which a trainer chose to leave, while training on was owed
    rewinds: RewindBook = field(default_factory=RewindBook)
    forgetting: ForgettingBook = field(default_factory=ForgettingBook)
    grades: Grades = field(default_factory=Grades)
    relays: tuple[int, ...] = ()  # the leader's, who have links to their rows
    has_overflowed: bool = False  # a trainer has found that of a version since the last commit or restore
    doubted_s: float = 0.0  # for which `doubted_load` has lasted: see Patience.spent_s

    @property
    def closed(self) -> bool:
        return self.phase is Phase.CLOSED

    @property
    def is_training(self) -> bool:
        return self.phase in (Phase.RUNNING, Phase.DRAINING)

    @property
    def score(self) -> Evaluated | None:
        """The latest that is about whole. Trainers' scores come in one by one, and each alone is noisy."""
        last_two = [self.scores[version] for version in sorted(self.scores, reverse=True)[:2]]
        enough = 0.8 * max((score.weight for score in last_two), default=0)
        return next((score for score in last_two if score.weight >= enough), None)

    @property
    def used_by_commit(self) -> int:
        """The samples that the latest checkpoint was trained on."""
        return self.counts.get("used", 0) - sum(samples for _, samples in self.uncommitted)

    @property
    def unaccounted(self) -> int:
        """Samples that processes still held when they signed off."""
        return sum(max(0, account.holding) for account in self.accounts.values() if account.signed_off)

    @property
    def bridges_awaiting_exit(self) -> int:
        """They have seen their streams end, and stay for their writers' exit statuses."""
        return sum(due == STREAM_ENDED for _, due in self.streams.values())

    def figures(self) -> dict[str, Any]:
        """The running totals, under the keys of `headrace.status`.

        A process dies with some of its counts unsent, and a broken link may or may not have delivered. So
        after either, only the ledger can tell how many samples were lost, and here they are None.
        """
        counts, score, accounts = self.counts, self.score, self.accounts.values()
        dropped = {key.split("/")[1]: n for key, n in counts.items() if key.startswith("dropped/") and n > 0}
        samples = {key: counts.get(key, 0) for key in ("offered", "staged", "used", "held_out")}
        lost_processes = self.forgotten_lost + sum(account.is_written_off for account in accounts)
        any_lost = bool(lost_processes or counts.get("lost_earlier"))
        causes = {Reason.LOST: any_lost, Reason.LINK_LOST: counts.get("doubted")}
        causes[Reason.ROLLED_BACK] = counts.get("carried")  # some of those may have been used twice
        unknown = {reason.value: None for reason, cause in causes.items() if cause}
        if unknown:
            in_flight = sum(account.holding for account in accounts if account.live and not account.has_heir)
        else:
            in_flight = samples["offered"] - samples["used"] - samples["held_out"] - sum(dropped.values())
        return {
            "exact": False,
            "metrics": dict(self.metrics),
            **held_out_figures([self.scores[v] for v in sorted(self.scores) if score and v <= score.version]),
            **self.score_figures(),
            **self.past_figures(),
            "samples": samples | {"in_flight": max(0, in_flight), "dropped": dropped | unknown},
            "lost_processes": lost_processes,
            "at_least": any_lost or bool(counts.get("carried")),
            "skipped_steps": counts.get("skipped_steps", 0),
        }

    def past_figures(self) -> dict[str, Any]:
        return self.past.figures() | self.rewinds.figures() | self.forgetting.figures()

    def score_figures(self) -> dict[str, Any]:
        named = sorted(self.named_scores.items())
        return {"scores": {name: {"value": each.value, "version": each.version} for name, each in named}}

    def verdict(self, trainer: int, gradient: int, base: int) -> int:
        """The version that has this trainer's latest gradient, 0 if none has, or FORGOTTEN.

        A gradient can only be in the version after its base. If every trainer of that version is still
        remembered, one that is not had no part in it.
        """
        if trainer in self.last_applied:
            last_gradient, version = self.last_applied[trainer]
            return version if last_gradient == gradient else 0
        if base < self.forgotten_through:  # I5: a trainer that was forgotten is not taken to have missed
            return FORGOTTEN
        return 0

    def begin_term(self, term: int, version: int) -> None:
        """A crash leaves no mark. So each term is taken to follow one, until an older process writes."""
        self.term = term
        if self.phase is Phase.RUNNING and self.accounts:
            self.outages = [*self.outages, Outage(term, version)][-MAX_OUTAGES:]

    def is_resumed_in_vain(self, committed: int) -> bool:
        """Whether samples came after the last crash, and no gradient. Sure only once all have signed off."""
        return any(outage.offered and committed <= outage.version for outage in self.outages[-1:])

    def surviving_training_on(self, version: int) -> tuple[int, float]:
        """Its updates and its seconds, as of this version. Undone updates take their share of the time."""
        updates = version - self.training_on_from[1] if self.training_on_from else 0
        return updates, self.training_on_s * min(1.0, updates / max(1, self.training_on_updates))

    def count_ranks(self) -> RankCounts:
        opened, finished = BitMap.deserialize(self.opened_ranks), BitMap.deserialize(self.finished_ranks)
        return RankCounts(len(opened), len(finished))

    def pack(self) -> dict[str, bytes]:
        trainers = sorted(self.last_applied)
        rest = replace(self, layout=Layout(), accounts={}, last_applied={})
        rest.attendance, rest.forgetting = Attendance(), ForgettingBook()
        # By place in the list of ids, since the ids themselves would not compress.
        times = enumerate(map(self.applied_at.get, trainers))
        rest.applied_at = {place: at for place, at in times if at is not None}
        figures = rest, list(self.accounts.values()), list(map(self.last_applied.__getitem__, trainers))
        return {
            FORMAT_KEY: b"%d" % migrations.FORMAT,
            LAYOUT_KEY: msgpack.encode(self.layout),
            IDS_KEY: msgpack.encode((list(self.accounts), trainers)),
            ATTENDANCE_KEY: msgpack.encode(self.attendance),
            FORGETTING_KEY: msgpack.encode(self.forgetting),
            FIGURES_KEY: zlib.compress(msgpack.encode(figures), 1),
        }

    @staticmethod
    def unpack(keys: Mapping[str, bytes]) -> "LogState":
        if FIGURES_KEY not in keys:
            return LogState()
        written_in = int(keys.get(FORMAT_KEY, migrations.UNMARKED))
        writers, trainers = msgpack.decode(keys[IDS_KEY], type=tuple[list[int], list[int]])
        log_state, accounts, applied = migrations.decode(
            zlib.decompress(keys[FIGURES_KEY]),
            tuple[LogState, list[Account], list[tuple[int, int]]],
            written_in,
        )
        log_state.layout = migrations.decode(keys[LAYOUT_KEY], Layout, written_in)
        log_state.accounts = dict(zip(writers, accounts, strict=True))
        log_state.last_applied = dict(
            sorted(zip(trainers, applied, strict=True), key=lambda item: item[1][1])
        )
        log_state.applied_at = {trainers[place]: at for place, at in log_state.applied_at.items()}
        if ATTENDANCE_KEY in keys:
            log_state.attendance = migrations.decode(keys[ATTENDANCE_KEY], Attendance, written_in)
        if FORGETTING_KEY in keys:
            log_state.forgetting = migrations.decode(keys[FORGETTING_KEY], ForgettingBook, written_in)
        else:  # a release that kept no starts
            log_state.forgetting.calls.lacks_starts = True
        if written_in < migrations.NAMES_SAVES:
            past = log_state.past
            jobs = migrations.former_saves(past.saved_job, past.job - (not log_state.closed), past.files)
            past.saves = [SampleSave(past.origin, job, files) for job, files in jobs if past.origin]
            log_state.undone = Undone((log_state.restore,))
        return log_state

    def review_past(self) -> None:
        """Works out what is forgotten. That takes a pass over all stagers, so not every entry does it."""
        if not self.past.is_reviewed and self.is_training:
            self.past.review(
                [each.recollection for each in self.accounts.values() if each.is_stager and each.live]
            )

    def _enter_in_past(self, entry: Entry) -> None:
        """Comes before the entry changes anything else."""
        past, is_training = self.past, self.is_training
        match entry:
            case Joined(stager, "stager", _) if is_training:
                past.origin = past.origin or stager
                past.begin_era(self.term)
            case Lost(process) if is_training and self.accounts[process].is_stager:
                past.begin_era(self.term)
            case Version(decision, partials) if decision.restores is None:
                past.count_version(decision.version, sum(each.fresh - each.redone for each in partials))
                past.redone += sum(each.redone - each.carried for each in partials)
            case Version(decision):  # a retrain leaves the counts: what is used again stands for its own era
                undone, past.redone = sum(samples for _, samples in self.uncommitted) - past.redone, 0
                past.count_version(decision.version, -max(0, undone))
            case Commit():
                past.redone = 0
            case PhaseChange(Phase.CLOSING) if is_training:
                self.review_past()
                past.begin_close([id for id, each in self.accounts.items() if each.is_stager and each.live])
            case PhaseChange(Phase.CLOSED):
                past.close_job([self.accounts.get(id, Account(True)).recollection for id in past.closing])
                for account in self.accounts.values():
                    account.recollection = account.recollection and replace(account.recollection, loads=())
            case PhaseChange(Phase.RUNNING) if self.closed:
                past.open_job(self.term)

    def enter(self, entry: Entry) -> None:
        if not self.past.eras:
            self.past.begin(self.counts.get("used", 0), self.counts.get("held_out", 0), self.furthest_step)
        if isinstance(entry, EventBatch):  # nearly all entries: thousands a second
            return self._enter_batch(entry)
        self._enter_in_past(entry)
        for name, score in scores_in(entry):
            self._enter_named_score(name, score)
        match entry:
            case Joined(process, role, _):
                account = self.accounts.setdefault(process, Account(role == "stager", term=self.term))
                account.is_stager, account.lost = role == "stager", False
            case Lost(process):
                account = self.accounts[process]
                account.lost, account.ended_at = True, self.segments
            case Version():
                self._enter_version(entry)
            case Forgotten(order):
                self.forgetting.obey(order, self.segments + 1)
            case Scored(report=report) if report:
                self.reports = [*self.reports[1 - MAX_REPORTS :], report]
            case Commit(file, used_since=used_since):
                self.has_overflowed = False
                self.undone = replace(self.undone, retraining=entry.retraining)
                if file.number == self.restore[0]:  # only its commit says what a retrain undoes
                    self._recount_training_on()
                self._forget_undone_scores()
                self.uncommitted = [(version, n) for version, n in self.uncommitted if version > file.number]
                if self.uncommitted and used_since is not None:  # the first may stand for committed ones too
                    (first, _), *rest = self.uncommitted
                    self.uncommitted = [(first, used_since - sum(n for _, n in rest)), *rest]
                self.lost_nodes = {node: held for node, held in self.lost_nodes.items() if held > file.number}
            case PhaseChange(phase):
                if self.closed and phase is Phase.RUNNING:
                    self.resumes += 1
                    self.forgetting.calls.note_reopening()
                self.phase = phase
                if phase is Phase.RUNNING:
                    self.opened_ranks = self.finished_ranks = BitMap().serialize()
                    self.starts = StartsOnRecord()
                    self.keep_rate, self.stop_patience_s, self.stop_deadline = 1.0, None, None
                    self.stop_train_on = self.training_on_from = self.stop_undo_at = None
                    self.outages, self.doubted_load, self.stop_drains = [], 0.0, True
                    self.is_training_on_cut, self.trained_on = False, []
                    self.training_on_updates, self.training_on_s, self.left_with = 0, 0.0, -1

    def has_signed_off(self, process: int) -> bool:
        return process in self.accounts and self.accounts[process].signed_off

    def forget_the_long_gone(self) -> None:
        horizon = self.segments - FORGET_AFTER_SEGMENTS
        members = {member.id for member in self.layout.members()}
        for process, account in list(self.accounts.items()):
            if not account.live and account.ended_at < horizon and process not in members:
                self.forgotten_lost += account.is_written_off
                del self.accounts[process]
        self.attendance.forget_names(keep=set(self.last_applied))

    def _enter_batch(self, batch: EventBatch) -> None:
        account = self.accounts[batch.writer]
        self.past.enter_batch(batch)
        account.last_batch, account.recollection = batch.number, batch.recollection or account.recollection
        if batch.trainers and self.is_training:
            self.past.begin_era(self.term)
        for name, named in scores_in(batch) if batch.scores else ():
            self._enter_named_score(name, named)
        if batch.last:
            account.signed_off, account.ended_at = True, self.segments
        if self.outages:
            self.outages = [outage for outage in self.outages if outage.term <= account.term]
        for outage in self.outages:
            outage.offered |= batch.counts.get("offered", 0) > 0
        account.holding += batch.counts.get("holding", 0)
        self._add(batch.counts)
        self.has_overflowed |= "overflowed" in batch.counts
        for feeder in batch.superseded:  # it may have died before any keeper heard of it
            unheard = Account(False, lost=True, ended_at=self.segments, term=self.term)
            self.accounts.setdefault(feeder, unheard).has_heir = True
        self.attendance.enter(batch)
        self.rewinds.enter(batch)
        if batch.lives:
            self.forgetting.enter(batch.lives, self.segments + 1, batch.ensemble[0])
        for put in batch.puts:
            if put[1] > self.furthest_step:
                self.furthest_step = put[1]
        if size := batch.ensemble[0]:
            self.ensemble_ranks = batch.ensemble[1] or self.ensemble_ranks
            self.member_steps.update((rank // size, step) for rank, step, *_ in batch.puts)
            for rank in (*batch.finished_ranks, *batch.failed_ranks):
                self.member_steps.pop(rank // size, None)
        for score in batch.scores:
            self._enter_score(score)
        for rank, stream, number, is_step in batch.relayed:
            known, due = self.streams.get(rank, (stream, 0))
            due = due if known == stream else 0
            self._add({"skipped_steps": max(0, number - due)})
            self.streams[rank] = stream, max(due, number + 1 if is_step else STREAM_ENDED)
        for rank in (*batch.finished_ranks, *batch.failed_ranks) if self.streams else ():
            if rank in self.streams and self.streams[rank][1] == STREAM_ENDED:
                self.streams[rank] = self.streams[rank][0], BRIDGE_ENDED
        if batch.opened_ranks or batch.finished_ranks:
            opened, finished = BitMap(batch.opened_ranks), BitMap(batch.finished_ranks)
            self.opened_ranks = (BitMap.deserialize(self.opened_ranks) | opened | finished).serialize()
            self.finished_ranks = (BitMap.deserialize(self.finished_ranks) - opened | finished).serialize()

    def _recount_training_on(self) -> None:
        """Version numbers go on through a restore or a retrain, but undone ones do not count."""
        if self.training_on_from and self.training_on_from[1] <= self.restore[0]:
            kept = sum(self.undone.count_left(first, end) for first, end in self.trained_on)
            self.training_on_from = self.training_on_from[0], self.restore[0] - kept

    def _forget_undone_scores(self) -> None:
        self.scores = {version: each for version, each in self.scores.items() if version not in self.undone}
        named = self.named_scores.items()
        self.named_scores = {name: each for name, each in named if each.version not in self.undone}

    def _enter_named_score(self, name: str, score: MeanScore) -> None:
        known = self.named_scores.get(name)
        if score.version not in self.undone and (known is None or known.version <= score.version):
            is_same = known is not None and known.version == score.version
            keep_latest(self.named_scores, [(name, known.pooled(score) if known and is_same else score)])

    def _enter_score(self, score: Evaluated) -> None:
        self.scored_at[score.trainer] = max(score.version, self.scored_at.pop(score.trainer, -1))
        if len(self.scored_at) > MAX_TRAINERS_REMEMBERED:
            del self.scored_at[next(iter(self.scored_at))]
        self.grades.enter(score)
        if score.version in self.undone or not math.isfinite(score.loss):
            return
        earlier = self.scores.get(score.version)
        self.scores[score.version] = earlier.pooled(score) if earlier else score
        if len(self.scores) > RECENT_SCORES + 1:
            del self.scores[min(self.scores)]

    def _enter_version(self, version: Version) -> None:
        number = version.decision.version
        if version.decision.restores is not None:
            undone = sum(samples for _, samples in self.uncommitted) + version.decision.undone_samples
            self._add({"used": -undone, "undone": undone, f"dropped/{Reason.ROLLED_BACK}": undone})
            if self.training_on_from:
                first = max(self.training_on_from[1], self.restore[0]) + 1
                if first < (end := min(version.decision.restores + 1, number)):
                    self.trained_on.append((first, end))
            self.uncommitted, self.restore = [], (number, version.decision.restores)
            self.lost_nodes, self.losses, self.has_overflowed = {}, [], False
            self.undone = self.undone.after_restore(number, version.decision.restores)
            self._forget_undone_scores()
            self._recount_training_on()
            if self.metrics_at > version.decision.follows:
                self.metrics = {}
            return
        self.training_on_updates += self.training_on_from is not None
        self.losses = [*self.losses[1 - MAX_LOSSES :], (number, version.decision.loss)]
        keep_latest(self.metrics, version.decision.metrics)
        self.metrics_at = number if version.decision.metrics else self.metrics_at
        fresh = fresh_bytes = redone = carried = 0
        accounts, last_applied, applied_at = self.accounts, self.last_applied, self.applied_at
        used: dict[int, list[int]] = {}
        for partial in version.partials:
            fresh, fresh_bytes = fresh + partial.fresh, fresh_bytes + partial.fresh_bytes
            redone, carried = redone + partial.redone, carried + partial.carried
            account = accounts[partial.stager]
            account.holding -= partial.fresh - partial.redone
            account.used = used.setdefault(partial.stager, [])
            account.used.append(partial.id)
            for contribution in partial.contributions:
                last_applied.pop(trainer := contribution.trainer, None)  # so that the oldest come first
                last_applied[trainer], applied_at[trainer] = (contribution.number, number), version.time
        counts = {
            "used": fresh - carried,
            "carried": carried,
            "used_bytes": fresh_bytes,
            f"dropped/{Reason.ROLLED_BACK}": carried - redone,
        }
        while len(self.last_applied) > MAX_TRAINERS_REMEMBERED:
            oldest = next(iter(self.last_applied))
            _, self.forgotten_through = self.last_applied.pop(oldest)
            self.applied_at.pop(oldest, None)
        self._add(counts)
        self.uncommitted.append((number, counts["used"]))
        if len(self.uncommitted) > 256:  # the commit of an older version says what it leaves
            (_, first), (later, second), *rest = self.uncommitted
            self.uncommitted = [(later, first + second), *rest]

    def _add(self, counts: dict[str, int]) -> None:
        for key, count in counts.items():
            if count and key != "holding":
                self.counts[key] = self.counts.get(key, 0) + count
