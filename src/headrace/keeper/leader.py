"""The leader, for one term: it turns messages and ticks into events, and carries out the machines' effects.

Five machines in `protocol/` make its decisions. Each owns its state, and may read those listed before it:
the commit log, the membership, the coordinator of rounds, the checkpoint schedule and the shutdown. One
changes another only through an effect that is the other's event, and `Leader._carry_out` passes those on.
"""

import logging
from collections.abc import Callable, Iterable
from functools import partial
from random import Random

from headrace.core.host import AwakeClock, Host, Link, Receiver, T
from headrace.core.messages import (
    Answer,
    Ask,
    FeederJoin,
    GroupReport,
    LeaderReach,
    Redirect,
    ReportScores,
    StagerJoin,
    Stop,
    Unavailable,
    WantDonor,
    WantTrace,
)
from headrace.core.messages.assignment import FORGOTTEN
from headrace.core.monitoring.trace import Recorder
from headrace.core.settings.config import Config
from headrace.core.settings.ensemble import members_in_answer
from headrace.core.settings.retraining import awaits_retrain
from headrace.core.stored.checkpoints import ROOM_FOR_A_COMMIT
from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import Commit, Phase
from headrace.core.stored.redundancy import count_copies
from headrace.core.transfer.files import transfer_time_s
from headrace.keeper.archiver import Archiver
from headrace.keeper.broadcast import Broadcaster
from headrace.keeper.checkpoint_links import CheckpointLinks
from headrace.keeper.flow.admission import Admission
from headrace.keeper.forgetting import ForgettingDesk
from headrace.keeper.gap_watch import GapWatch
from headrace.keeper.guide import Guide
from headrace.keeper.log_writer import LogWriter
from headrace.keeper.metrics import MetricsCollector, TraceCollector, describe
from headrace.keeper.old_versions import OldVersions
from headrace.keeper.peers import PeerLinks
from headrace.protocol.effects import (
    Broadcast,
    FileReceipts,
    Instant,
    Notice,
    Propose,
    RecordState,
    Soon,
    Then,
    Wake,
)
from headrace.protocol.log.commit_log_events import (
    CallOff,
    Confirm,
    Decide,
    FileSegment,
    KeepCheckpoint,
    NoteCopies,
    NoteRelays,
    NoteRoom,
    RecordDigest,
    TermEnded,
    VersionLanded,
)
from headrace.protocol.log.election import UNHEARD_SILENCE_S
from headrace.protocol.log.keeper_health import EVIDENCE_WITHIN_S, KeeperHealth
from headrace.protocol.log.peers import EvidenceWanted
from headrace.protocol.log.swap import Contents
from headrace.protocol.recovery.checkpoint import StartCollecting, StopCollecting
from headrace.protocol.recovery.checkpoint_schedule import CheckpointSchedule
from headrace.protocol.recovery.leavers import Leavers
from headrace.protocol.recovery.restores import RestorePhase
from headrace.protocol.recovery.schedule_events import (
    AskDonors,
    CheckpointRead,
    CloseAttempt,
    ConsiderCommit,
    ConsiderRestore,
    DigestLookedUp,
    LookUpDigest,
    NodesGone,
    Outlook,
    ReadCheckpoint,
    ReleaseDonors,
    ScheduleEffect,
    ScheduleEvent,
)
from headrace.protocol.round.clearance import Clearance
from headrace.protocol.round.coordinator import (
    AbandonVote,
    Coordinator,
    CoordinatorEffect,
    CoordinatorEvent,
    OrphanReported,
    OrphanSettled,
    ProposeRestore,
    Restored,
    Review,
    SurveyDue,
    TellFirst,
    TraceMark,
    TracePhase,
    Unpack,
    VersionDecided,
)
from headrace.protocol.round.round import Reported
from headrace.protocol.run.membership import (
    AdoptLayout,
    DismissAll,
    HeartbeatBegan,
    Invite,
    JoinAsked,
    LeaderTicked,
    Membership,
    MembershipEffect,
    MembershipEvent,
    RefuseJoin,
    SetModel,
    StatusesHeard,
)
from headrace.protocol.run.shutdown import (
    Announcing,
    CheckHold,
    HoldReleased,
    LeaversHeard,
    ProgressChecked,
    Reopen,
    Shutdown,
    ShutdownEffect,
    ShutdownEvent,
    StopAsked,
)
from headrace.storage.blobs import BlobStore
from headrace.storage.interfaces import Compactor, ConsensusStore
from headrace.storage.repair import CheckpointRepair

log = logging.getLogger(__name__)

TICK_S, SOONEST_TICK_S = 0.02, 0.001
REVIEW_GAP_S = 6e-5  # for each stager, since a review passes over them all
BUSY_S_A_STAGER, BUSY_S_A_FEEDER = 2e-4, 2e-5  # the longest callback of a sound leader: journal/control.md
CHORE_SHARE = 1 / 6  # of that: what a long chore usually takes
LONGEST_CLEAR_S, CLEAR_SHARE = (
    0.3,
    0.8,
)  # and of the time between feeders' assignments, or they would miss one
UNCALLED_S = 2.0
MAKE_WAY_AFTER_S = 60.0  # of leading with a hung disk
HUNG_DISK = "a copy of the checkpoint: mend the disk of keeper {}, which hangs, or start the other keepers"
FULL_DISK = ROOM_FOR_A_COMMIT + ": free some on the disk of keeper {}"

Request = StagerJoin | FeederJoin | Ask | Stop | WantTrace | WantDonor | ReportScores
LeaderEffect = MembershipEffect | CoordinatorEffect | ScheduleEffect | ShutdownEffect


class LeaderHost:
    """A Host whose timers end with the term."""

    def __init__(self, host: Host) -> None:
        self._host, self.ended = host, False
        self.random: Random = host.random

    def now(self) -> float:
        return self._host.now()

    def wall(self) -> float:
        return self._host.wall()

    def after(self, delay_s: float, action: Callable[[], None]) -> None:
        self._host.after(delay_s, lambda: None if self.ended else action())

    def in_thread(self, work: Callable[[], T], done: Callable[[T], None]) -> None:
        self._host.in_thread(work, lambda result: None if self.ended else done(result))

    def dial(self, address: str, receiver: Receiver, *, bulk: bool = False) -> Link:
        return self._host.dial(address, receiver, bulk=bulk)

    def failed_cards(self) -> list[str]:
        return self._host.failed_cards()

    def sockets(self) -> int:
        return self._host.sockets()


class ServingClock:
    """The part of a term in which others could find a leader here. No outage of keepers is held against them.

    A leader that is awake may still be cut off, which shows in that its swaps do not get through.
    """

    def __init__(self, awake: AwakeClock, is_serving: Callable[[], bool]) -> None:
        self._awake, self._is_serving = awake, is_serving
        self._last, self._served_s = awake(), 0.0

    def __call__(self) -> float:
        before, self._last = self._last, self._awake()
        if self._is_serving():
            self._served_s += self._last - before
        return self._served_s


class Leader:
    def __init__(
        self,
        world: Host,
        store: ConsensusStore,
        peers: PeerLinks,
        blobs: BlobStore,
        repair: CheckpointRepair,
        config: Config,
        contents: Contents,
        reopen: bool,
        held_open: Callable[[], bool],
        compactor: Compactor | None,
        noted_orders: Callable[[], list[Forgetting]] = list,
    ) -> None:
        """With `reopen`, a closed run is opened again. While `held_open`, finished ranks do not end it."""
        self._host = host = LeaderHost(world)
        self._store, self._peers, self._blobs, self._repair = store, peers, blobs, repair
        self._config, self._reopen, self._held_open = config, reopen, held_open
        self._clock = clock = AwakeClock(host, 3 * TICK_S)
        self.writer = writer = LogWriter(
            host,
            store,
            blobs,
            peers,
            contents,
            config.training,
            self._on_published,
            self.end,
            self._on_landed,
        )
        now = self._now()
        self.commit_log = commit_log = writer.commit_log
        commit_log.commit_at_start = peers.machine.commit_at_start
        self._membership = membership = Membership(commit_log, config, now.awake)
        self._rounds = rounds = Coordinator(commit_log, membership, config, host.random, now.awake)
        self._checkpoints = CheckpointSchedule(
            commit_log, membership, rounds, config, peers.copies, host.random, now
        )
        self._shutdown = Shutdown(
            commit_log, membership, rounds, self._checkpoints.absences, config, now.awake
        )

        self._recorder = Recorder(host.now, lambda: rounds.round.base)
        self._tracer = TraceCollector(host, rounds, self._recorder)
        self._serving = False  # from when the commit pointer that began the term is published
        self._serving_clock = ServingClock(
            clock, lambda: self._serving and host.now() - commit_log.swapped_at < UNHEARD_SILENCE_S / 2
        )
        self._admission = Admission(
            host, writer, rounds, config, clock, self._serving_clock, membership.hearing
        )
        self._metrics = MetricsCollector(
            host, writer, blobs, peers, membership, rounds, self._admission, clock
        )
        self._broadcaster = Broadcaster(
            host,
            writer,
            membership,
            rounds,
            clock,
            self._tracer,
            self._on_statuses,
            self._metrics.hear,
            self._settle_orphan,
        )
        self._archiver = compactor and Archiver(host, writer, blobs, compactor, config.ledger)
        self._gaps = GapWatch(host, clock, commit_log, membership, rounds)
        self._clearance = Clearance(now.awake)
        self._keepers = KeeperHealth(len(peers.addresses), peers.clock())
        self._guide = Guide(writer, rounds, host.random)
        self._forgetter = ForgettingDesk(writer, membership, noted_orders)
        self._old_versions = OldVersions(host, commit_log, blobs)
        self._checkpoint_links: CheckpointLinks | None = None
        self._phase = commit_log.pointer.phase  # as last published
        self._feeders_due_at = self._confirmed_at = self._called_at = self._unpacked_at = 0.0
        self._review_due_at = float("-inf")
        self._has_filed_ahead = False  # since the feeders' last assignment
        self._checking_since = float("inf")  # see _has_checked_last_commit
        self._leavers = Leavers(commit_log, self._has_looked)

    @property
    def ended(self) -> bool:
        return self._host.ended

    @property
    def _is_frozen(self) -> bool:
        return self._shutdown.frozen or self._checkpoints.commits.pauses_rounds

    @property
    def deaf(self) -> bool:
        return self._membership.is_deaf(self._clock())

    @property
    def awaited_nodes(self) -> set[str]:
        return self._membership.stragglers.awaited(self._clock())

    @property
    def reach(self) -> LeaderReach:
        if self.commit_log.pointer.phase is Phase.CLOSED:
            return LeaderReach()
        hears_too_few = 1 + len(self._peers.fresh()) < self._peers.copies
        # The compactor needs this disk. Only this term counts, or keepers with hung disks would take turns.
        cannot_compact = min(self._blobs.disk_overdue_s, self._clock()) > MAKE_WAY_AFTER_S
        return LeaderReach(
            cannot_commit=hears_too_few or self._checkpoints.commits.is_cut_from_donors or cannot_compact,
            hears_no_feeder=self._admission.hears_no_feeder and not self._shutdown.is_near(self._now()),
            is_uncalled=self._clock() - self._called_at > UNCALLED_S,
            feeder=self._admission.children.some_address(),
            training_nodes=self._membership.training_nodes,
            lacks_after=self._checkpoints.restores.lacks_after,
            busy_s=_busy_s(len(self._membership.members), self._admission.feeders),
        )

    def end(self) -> None:
        self._host.ended = True
        self.writer.step(TermEnded())
        if self._archiver:
            self._archiver.close()
        self._broadcaster.close()
        self._tracer.close()
        self._guide.close()
        self._close_checkpoint_links()
        self._admission.children.drop_all()

    # What comes in.

    def on_request(self, link: Link, message: Request) -> None:
        self._called_at = self._clock()
        if not self._serving:
            return turn_away(link, message, waiting=self._peers.trouble)
        if isinstance(message, FeederJoin):
            self._admission.children.accept(link, message)
        elif isinstance(message, WantTrace):
            self._tracer.serve(link, message)
        elif isinstance(message, WantDonor | ReportScores):
            self._guide.serve(link, message)
        elif isinstance(message, StagerJoin):
            asked = JoinAsked(message, self._rounds.needed, self._broadcaster.relays)
            self._carry_out(self._membership.step(asked, self._clock()), link)
            link.finish()
        else:
            link.receiver = Receiver()  # each answer costs a swap in etcd, so a link gets only one
            if isinstance(message, Stop):
                self._step_shutdown(StopAsked(message))
            elif message.gone_nodes:
                self._step_checkpoints(NodesGone(message.gone_nodes))
            elif message.forget:
                self._forgetter.take(message.forget)
            elif message.call_off:
                self.writer.step(CallOff(message.call_off))
            elif message.keep_checkpoint is not None:
                self.writer.step(KeepCheckpoint(message.keep_checkpoint))
            # A keeper that has been replaced without knowing it must not answer from the past.
            with_history = isinstance(message, Ask) and message.metrics_history
            checks = isinstance(message, Ask) and message.check_keepers
            self.writer.submit(Confirm(), partial(self._on_confirmed, link, with_history, checks))

    def _on_confirmed(self, link: Link, history: bool, checks_keepers: bool) -> None:
        question = self.commit_log.pointer.serial
        give_up_at = self._host.now() + EVIDENCE_WITHIN_S * checks_keepers
        if checks_keepers:
            self._peers.step(EvidenceWanted(question))
        self._await_evidence(link, history, question, give_up_at)

    def _await_evidence(self, link: Link, history: bool, question: int, give_up_at: float) -> None:
        may_wait = self._host.now() < give_up_at
        if may_wait and self._keepers.awaits_evidence(question, self._survey_keepers(), self._peers.clock()):
            self._host.after(TICK_S / 4, partial(self._await_evidence, link, history, question, give_up_at))
        else:
            self._answer(link, history, question)

    def _on_statuses(self, report: GroupReport) -> None:
        for holding in report.holdings:
            self._step_rounds(holding)
        if report.row:  # first, so that statuses which it has too do not outdate its offer
            self._step_rounds(report.row)
        silent = report.accused + report.hung_up
        if silent:  # or what they said before they fell silent would later be taken for an answer
            self._step_rounds(Unpack(silent))
        if report.statuses or silent:
            self._step_membership(StatusesHeard(report.statuses, report.accused, report.hung_up))
        if silent:
            self._step_rounds_and_announce(Review(self._is_frozen))

    def _unpack(self) -> None:
        self._unpacked_at = self._clock()
        self._step_rounds(Unpack())

    def _settle_orphan(self, trainer: int, gradient: int, base: int) -> int | None:
        """See `OrphanSettled`. None if it is too soon to say."""
        effects = self._rounds.step(OrphanReported(trainer, gradient, base), self._clock())
        version = next((effect.version for effect in effects if isinstance(effect, OrphanSettled)), None)
        return self._old_versions.verdict(trainer, gradient, base + 1) if version == FORGOTTEN else version

    def _on_published(self) -> None:
        assert self.commit_log.published is not None
        self._guide.on_published()
        phase = self.commit_log.published.pointer.phase
        if self._reopen and phase is Phase.CLOSED:
            self._reopen = False
            self._step_membership(DismissAll())
            self._step_shutdown(Reopen())
        elif not self._serving:
            self._serving_clock()  # the time until now does not count
            self._serving, self._reopen = True, False
            self._forgetter.take_notes()
            self._step_rounds(Review(self._is_frozen))
            self._tick()
        elif self._review_published() or phase is not self._phase:
            self._announce()
            if phase is not self._phase or not self._admission.crowded:
                self._admission.broadcast()
        self._phase = phase

    def _review_published(self) -> bool:
        """Each version's receipts may have a segment, so only a new layout is worth a review out of turn."""
        published, rounds = self.commit_log.published, self._rounds
        is_news = published is not None and published.layout.epoch != rounds.layout.epoch
        return is_news and self._step_rounds(Review(self._is_frozen))

    def _on_landed(self) -> None:
        self._step_rounds(VersionLanded())
        self._clearance.note_decision(self._clock())

    def _on_decided(self) -> None:
        self._gaps.look(self._is_frozen)
        self._gaps.note_version()
        if self._rounds.is_pacing_due(self._clock()):
            self._unpack()
        self._step_rounds_and_announce(VersionDecided())

    def _on_woken(self, at: float) -> None:
        if self._rounds.awaits_wake(at):
            self._step_rounds_and_announce(SurveyDue(self._is_frozen))

    def _tick(self) -> None:
        membership, admission, now = self._membership, self._admission, self._clock()
        chore_s = CHORE_SHARE * _busy_s(len(membership.members), admission.feeders)
        longest_s = min(LONGEST_CLEAR_S, CLEAR_SHARE * admission.every_s)
        put_off_s = self._clearance.put_off_s(chore_s, longest_s, now)
        is_taking_over = self._clearance.is_taking_over(chore_s, now)
        next_in_s = put_off_s + SOONEST_TICK_S if put_off_s else TICK_S
        self._host.after(min(TICK_S, membership.heartbeat_s / 2, next_in_s), self._tick)
        admission.children.hold(put_off_s > 0 or is_taking_over)
        self._broadcaster.hold_batches(put_off_s > 0)
        if not put_off_s:
            self._do_chores(is_taking_over)

    def _do_chores(self, is_taking_over: bool) -> None:
        rounds, now = self._rounds, self._clock()
        self._tracer.tick()
        # A round that takes long may be stuck, which only the statuses can show.
        if now > max(self._unpacked_at, rounds.decided_at) + self._membership.heartbeat_s:
            self._unpack()
        urgent = False
        if self._host.now() >= self._review_due_at or rounds.first_answers.are_awaited:
            self._review_due_at = self._host.now() + REVIEW_GAP_S * len(self._membership.seen)
            urgent = self._step_rounds(Review(self._is_frozen))
        heartbeat = self._step_membership(
            LeaderTicked(rounds.needed, rounds.decided_at, rounds.all_take_part(now), rounds.times.cycle_s)
        )
        if heartbeat or urgent:
            self._announce()
        self._gaps.look(self._is_frozen)
        if not is_taking_over:
            self._metrics.tick()
        if now >= self._feeders_due_at:
            self._feeders_due_at = now + self._admission.every_s
            self._admission.tick()
            if not self._has_filed_ahead:  # or a segment goes with each version's receipts
                self.writer.step(FileSegment())
            self._has_filed_ahead = False
        # A standby that cannot hear us sees from the swaps that we are alive.
        if self._host.now() > max(self.commit_log.swapped_at, self._confirmed_at) + UNHEARD_SILENCE_S / 3:
            self._confirmed_at = self._host.now()
            self.writer.submit(Confirm(), lambda: None)

    def _on_heartbeat(self) -> None:
        if self._clock() >= self._unpacked_at + self._membership.reading_gap_s:
            self._unpack()
        shutdown, admission, now = self._shutdown, self._admission, self._now()
        self.writer.step(NoteRelays(tuple(self._broadcaster.links)))
        self.writer.step(NoteRoom(self._peers.machine.rooms(self._peers.clock())))
        self.writer.step(NoteCopies(self._keepers.copies(self._survey_keepers(), self._peers.clock())))
        if self.commit_log.log_state.phase in (Phase.RUNNING, Phase.DRAINING):
            outlook = Outlook(
                statuses=self._membership.answering(now.awake),
                keepers=self._peers.machine.collectors(self._peers.clock()),
                ruined=self._repair.ruined,
                missing=self._repair.missing,
                frozen=shutdown.frozen,
                final=shutdown.needs_final_commit,
                past_deadline=shutdown.may_undo(now),
                relays=self._broadcaster.relays,
            )
            self._step_checkpoints(ConsiderCommit(outlook))
            self._step_checkpoints(ConsiderRestore(outlook))
            self._step_shutdown(LeaversHeard(outlook.statuses))  # first, as their answers wait for its record
            self._leavers.survey(outlook.statuses, self._checkpoints.commits.is_missing, now.monotonic)
        saved = self._checkpoints.commits.saved and self._has_checked_last_commit()
        feeders = None if awaits_retrain(self._checkpoints.restores.ruin) else admission.undrained
        self._step_shutdown(ProgressChecked(admission.open_ranks, feeders, saved, self._serving_clock()))

    def _survey_keepers(self) -> Commit | None:
        """Returns the latest commit that anybody can see."""
        assert self.commit_log.published is not None
        self._keepers.survey(self._peers.heartbeats())
        return self.commit_log.published.pointer.commit

    def _has_checked_last_commit(self) -> bool:
        """One more look before the close, while trainers can still save a lost checkpoint again."""
        commit, now = self.commit_log.pointer.commit, self._host.now()
        if commit is None or not self._shutdown.needs_final_commit:
            return commit is None
        self._checking_since = min(self._checking_since, now)
        return self._has_looked(self._checking_since)

    def _has_looked(self, since: float) -> bool:
        """Whether the latest checkpoint has been read since then. A disk that hangs is not waited for."""
        commit = self.commit_log.pointer.commit
        patience_s = transfer_time_s(commit.file.nbytes if commit else 0)
        return self._repair.has_looked(since) or self._host.now() > since + patience_s

    # Stepping the machines. Where a step returns True, assignments are due, and the caller sends them once.

    def _now(self) -> Instant:
        return Instant(self._clock(), self._host.now(), self._host.wall())

    def _step_membership(self, event: MembershipEvent) -> bool:
        return self._carry_out(self._membership.step(event, self._clock()))

    def _step_rounds(self, event: CoordinatorEvent) -> bool:
        announce = self._carry_out(self._rounds.step(event, self._clock()))
        if self._recorder.on:  # a recording may begin in the middle of a phase
            self._recorder.enter(self._rounds.round.phase.name)
        return announce

    def _step_rounds_and_announce(self, event: CoordinatorEvent) -> None:
        if self._step_rounds(event):
            self._announce()

    def _step_checkpoints(self, event: ScheduleEvent) -> None:
        if not isinstance(event, ConsiderCommit | ConsiderRestore):  # those come with their statuses
            self._unpack()
        self._carry_out(self._checkpoints.step(event, self._now()))

    def _step_shutdown(self, event: ShutdownEvent) -> None:
        self._carry_out(self._shutdown.step(event, self._now()))

    def _carry_out(self, effects: Iterable[LeaderEffect], asker: Link | None = None) -> bool:
        announce = False
        for effect in effects:
            match effect:
                # Events for a machine.
                case Reported() | RecordState() | AbandonVote() | ProposeRestore():
                    self._step_rounds(effect)
                case Then(event):
                    announce |= self._step_rounds(event)
                case AdoptLayout():
                    self._unpack()  # the rows are about to be replaced
                    self._step_membership(effect)
                case SetModel() | StatusesHeard():
                    self._step_membership(effect)
                case Restored():
                    self._step_checkpoints(effect)
                case HeartbeatBegan():
                    self._on_heartbeat()
                    announce = True
                case Propose(decision, rosters, state):
                    self.writer.submit(Decide(decision, rosters, state), self._on_decided)
                case FileReceipts():
                    segments = self.commit_log.log_state.segments
                    self.writer.step(effect)
                    self._has_filed_ahead |= self.commit_log.log_state.segments > segments
                case RecordDigest():
                    self.writer.submit(effect, self._announce)
                # Timers.
                case Wake(at):
                    self._host.after(max(0.0, at - self._clock()), partial(self._on_woken, at))
                case Soon(event):
                    self._host.after(0, partial(self._step_rounds_and_announce, event))
                # Links and files.
                case Broadcast():
                    announce = True
                case TellFirst(vote):
                    self._broadcaster.tell_first(vote)
                case Invite(stager):
                    self._broadcaster.relays.invite(stager)
                case RefuseJoin(answer):
                    assert asker is not None
                    asker.send(answer)
                case AskDonors() | StartCollecting() | StopCollecting() | ReleaseDonors() | CloseAttempt():
                    self._change_checkpoint_links(effect)
                case ReadCheckpoint(file):
                    self._blobs.checkpoints.find(
                        file, lambda found, _: self._step_checkpoints(CheckpointRead(found))
                    )
                case LookUpDigest(old):
                    if (digest := self._old_versions.digest(old)) is not None:
                        self._step_checkpoints(DigestLookedUp(old, digest))
                case CheckHold():
                    if not self._held_open():
                        self._step_shutdown(HoldReleased())
                # For people.
                case Notice(level, text):
                    log.log(level, "%s", text)
                case TracePhase(name):
                    self._recorder.enter(name)
                case TraceMark(name, detail, base):
                    self._recorder.mark(name, detail, base)
                case OrphanSettled():
                    raise AssertionError("only _settle_orphan asks")
                case _:
                    self.writer.step(effect)
        return announce

    def _change_checkpoint_links(
        self, effect: AskDonors | StartCollecting | StopCollecting | ReleaseDonors | CloseAttempt
    ) -> None:
        match self._checkpoint_links, effect:
            case None, AskDonors():
                files, step = self._blobs.checkpoints, self._step_checkpoints
                self._checkpoint_links = CheckpointLinks(self._host, files, self._peers, effect, step)
            case CheckpointLinks() as links, StartCollecting(keeper, holder):
                links.start_collecting(keeper, holder)
            case CheckpointLinks() as links, StopCollecting(keeper):
                links.stop_collecting(keeper)
            case CheckpointLinks() as links, ReleaseDonors():
                links.release_donors()
            case _, CloseAttempt():
                self._close_checkpoint_links()

    def _close_checkpoint_links(self) -> None:
        if self._checkpoint_links:
            self._checkpoint_links.close()
            self._checkpoint_links = None

    # What goes out.

    def _announce(self) -> None:
        """Sends every group its assignment."""
        if self._serving and not self.ended:
            shutdown, checkpoints = self._shutdown, self._checkpoints
            self._step_shutdown(Announcing())
            self._broadcaster.broadcast(
                shutdown.last_samples,
                bool(shutdown.train_on),
                shutdown.trains_no_more(self._now()),
                checkpoints.restores.error,
                checkpoints.commits.offers.model_may_change,
                checkpoints.commits.offers.weights,
                self._admission,
                self._leavers.answers,
                self._config.staging.carry_over_s,
                checkpoints.commits.is_under_way,
                checkpoints.restores.replays.offered,
            )

    def _answer(self, link: Link, history: bool, question: int) -> None:
        published = self.commit_log.published
        assert published is not None
        status = describe(
            self.commit_log, self._membership, self._rounds, self._broadcaster.links, self._admission
        )
        error = self._checkpoints.restores.error or self._checkpoints.restores.ruin
        status |= members_in_answer(self._config.simulation, self.commit_log.log_state.attendance.ranks)
        commit, now = self._survey_keepers(), self._peers.clock()
        is_checked = self._peers.machine.question >= question
        status |= {
            "keepers": self._keepers.describe(question, commit, now),
            "copies": count_copies(
                self._keepers.copies(commit, now, question * is_checked), status["committed"]
            ),
            "etcd_leader": self._store.leader,
            "error": error or None,
            "awaited_nodes": self._checkpoints.absences.unreached_names,
            "is_forgetting": self._forgetter.is_pending,
            "long_gaps": self._gaps.describe(),
        }
        wait = _wait_for_disks(self._checkpoints.restores.phase, self._blobs, self._peers)
        status["waiting_for"] = wait or self._checkpoints.describe_wait(self._shutdown.waiting_for) or None
        # The leader knows only of the feeders that have reported to it, but the metrics history knows of all.
        status["max_block_ms"] = max(status["max_block_ms"], self._metrics.worst_block_ms)
        is_landing = self.commit_log.is_starting_afresh
        has_landed = self.commit_log.pointer.retrains > published.pointer.retrains
        is_retraining = bool(self._checkpoints.commits.takeover) or is_landing or has_landed
        packed, latest = self._metrics.pack() if history else b"", self.commit_log.pointer.decision
        main, files_by = latest.main if latest else 0, self.commit_log.files_by
        link.send(Answer(published.pointer, status, packed, is_retraining, main=main, files_by=files_by))


def turn_away(link: Link, message: Request, error: str = "", waiting: str = "") -> None:
    """The answer of a keeper that is not the leader."""
    link.send(Redirect("") if isinstance(message, FeederJoin) else Unavailable(error, waiting))
    link.finish()


def _wait_for_disks(restore: RestorePhase, blobs: BlobStore, peers: PeerLinks) -> str:
    if restore is RestorePhase.READING and blobs.disk_hangs:
        return HUNG_DISK.format(peers.index)
    full = peers.machine.lacking_room(peers.clock())
    return FULL_DISK.format(", ".join(map(str, full))) if full else ""


def _busy_s(stagers: int, feeders: int) -> float:
    return BUSY_S_A_STAGER * stagers + BUSY_S_A_FEEDER * feeders
