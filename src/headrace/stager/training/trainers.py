"""A stager's trainer links: the shell around protocol/replica/session.py and protocol/round/submissions.py.

Those machines decide. Here their effects are carried out on the links, the shared memory, the replay buffer
and the all-reduce, and passed from one machine to the other.
"""

import math
from collections import deque
from collections.abc import Callable

from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver, new_id
from headrace.core.layout import ModelSpec
from headrace.core.messages import (
    Abandon,
    Absent,
    Attach,
    Begin,
    EvalLoss,
    Gradient,
    KeptMean,
    KeptScores,
    Leave,
    MainLease,
    MeanWhole,
    Message,
    Snapshot,
    Trace,
    Tracing,
    WantEvalBatch,
)
from headrace.core.settings.memory_budget import Models
from headrace.core.stored.records import FirstWeights, Phase, TrainerEvent
from headrace.protocol.effects import Stream, Wake, Withdraw
from headrace.protocol.recovery.catch_up import UpdateLog
from headrace.protocol.replica import session_events as ev
from headrace.protocol.replica import waits
from headrace.protocol.replica.first_weights import takes_over
from headrace.protocol.replica.main_role import lease_until
from headrace.protocol.replica.node import lacking_update, wanting_snapshot
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.round.partial_sums import Woken
from headrace.protocol.round.submissions import (
    FactsChanged,
    FromSession,
    ReportSealed,
    SessionOpened,
    SubmissionEvent,
    Submissions,
    ToSession,
)
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.serving import BatchServer
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.training.last_checkpoint import LastCheckpoint
from headrace.stager.training.marks import CopyMarks
from headrace.stager.training.reducer import Result
from headrace.stager.view import View

RETAIN_S, MOST_RETAINED = 2.0, 16  # of dead trainers' slots
MOST_LINKS_RECALLED = 256
COUNT_EVERY_S = 0.1
AWAY_BATCHES = 4  # a trainer that is silent for the time of so many is not just computing
MOST_IDS = 1 << 40  # of partial sums, in one stager's life


class Trainers(Receiver):
    def __init__(
        self,
        view: View,
        shuffler: Shuffler,
        log: UpdateLog,
        *,
        to_allreduce: Callable[[Stream | Withdraw], None],
        report: Callable[[], None],
        on_saved: Callable[[ev.ShareSaved], None],
        on_update_sent: Callable[[], None],
        on_trace: Callable[[Trace], None],
        count_alive: Callable[[], int],
    ) -> None:
        """`report` sends a status at once. `count_alive` counts this node's trainers, attached or not."""
        self._view, self._log = view, log
        self._buffer, self._eval_buffer, self._gate = shuffler.buffer, shuffler.eval_buffer, shuffler.gate
        self._to_allreduce, self._report = to_allreduce, report
        self._on_saved, self._on_update_sent, self._on_trace = on_saved, on_update_sent, on_trace
        self.last_checkpoint = LastCheckpoint(view)
        self.sessions: dict[Link, TrainerSession] = {}
        self._links: dict[TrainerSession, Link] = {}
        self.submissions = Submissions(max(0, new_id(view.host.random) - MOST_IDS))
        self.server = BatchServer(view, self._buffer)
        self._marks = CopyMarks(view.memory)
        self._retained: deque[tuple[float, Bytes]] = deque(maxlen=MOST_RETAINED)  # and until when
        self._last_gradients: deque[tuple[int, int]] = deque(maxlen=MOST_LINKS_RECALLED)  # of lost links
        self.kept_means: dict[int, tuple[KeptMean, Bytes]] = {}  # by checksum, until their round has ended
        self._wake_at = 0.0
        self._has_served_model = self._keeps_pages = False
        self._count_alive = count_alive
        self._unattached: list[tuple[int, float]] = []  # the run's version and the time when each was missed
        self._count_at = 0.0  # it takes some time, so it is done only while one may be unattached

    def active(self) -> list[TrainerSession]:
        run, now = self._view.facts, self._view.clock()
        return [session for session in self.sessions.values() if session.is_active(run, now)]

    def absent(self) -> tuple[Absent, ...]:
        """The trainers on this node that are alive and not active."""
        run, now = self._view.facts, self._view.clock()
        if now >= self._count_at:
            count = max(0, self._count_alive() - sum(not each.dismissed for each in self.sessions.values()))
            earlier = self._unattached[-count:] if count else []  # the latest, as it is not known which came
            self._unattached = earlier + [(run.version, now)] * (count - len(earlier))
            self._count_at = now + COUNT_EVERY_S if count else math.inf
        silent = (
            Absent(each.name, each.replica.sent, now - each.heard_at, each.has_begun_save)
            for each in self.sessions.values()
            if not (each.is_active(run, now) or each.dismissed or each.is_candidate(run))
        )
        return (*silent, *(Absent("", version, now - at) for version, at in self._unattached))

    @property
    def redoing(self) -> int:
        """How many of the samples that a retrain has undone are in batches whose fate is not known yet."""
        held = (batch for session in self.sessions.values() for batch in session.supply.batches.values())
        live = (batch for batch in (*held, *self.submissions.batches) if not batch.revoked)
        return sum(draw.hi - draw.lo for batch in live for draw in batch.draws if draw.is_redone)

    def is_staying(self, trainer: int) -> bool:
        """Whether it is attached, busy or not, and has not asked to leave."""
        sessions = (each for each in self.sessions.values() if each.trainer == trainer)
        return any(each.replica.leaving < 0 and not each.dismissed for each in sessions)

    def candidates(self) -> list[TrainerSession]:
        return [session for session in self.sessions.values() if session.is_candidate(self._view.facts)]

    def has_served_model(self) -> bool:
        """Whether a trainer with the run's model has held a version here. If so, no other may come."""
        model = self._view.layout.model
        self._has_served_model |= any(
            s.model == model and s.replica.furthest >= 0 for s in self.sessions.values()
        )
        return self._has_served_model

    def offer(self, active: list[TrainerSession]) -> tuple[ModelSpec | None, FirstWeights | None]:
        """For the status: the foremost waiting trainer's model, and its weights unless it will load."""
        run, now = self._view.facts, self._view.clock()
        waiting = active if run.version < 0 else self.candidates()
        waiting = [each for each in waiting if not each.stalls_a_retrain(run, now)]
        if (first := max(waiting, key=lambda each: each.offers_its_start(run, now), default=None)) is None:
            return None, None
        return (first.model, None) if first.offers_its_settings(run) else first.offer

    def working(self, active: list[TrainerSession]) -> list[TrainerSession]:
        version, node_time = self._view.version, self._view.host.now()
        return [session for session in active if session.is_awaited(version, node_time)]

    def extension_s(self, active: list[TrainerSession]) -> float:
        run, now, node_time = self._view.facts, self._view.clock(), self._view.host.now()
        needs_s = [waits.extension_s(session, run, node_time) for session in active]
        return max(
            [0.0, *needs_s, *(waits.joining_s(session, run, now) for session in self.sessions.values())]
        )

    def owed_s(self, active: list[TrainerSession]) -> float:
        run, now, node_time = self._view.facts, self._view.clock(), self._view.host.now()
        return min(
            filter(None, (waits.owed_s(session, run, node_time, now) for session in active)), default=0.0
        )

    def lacks(self) -> int:
        run = self._view.facts
        if not any(session.next_update(run) for session in self.sessions.values()):
            return 0  # the usual answer, which every assignment and status asks for
        return lacking_update(self.active(), run)

    def wanting_snapshot(self) -> list[TrainerSession]:
        return wanting_snapshot(self.active(), self._view.facts)

    # Links.

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if (session := self.sessions.get(link)) is None:
            return self._attach(link, message) if isinstance(message, Attach) else link.close()
        if isinstance(message, Gradient | Abandon) and (batch := session.supply.batches.get(message.batch)):
            self.server.shorten(batch, message.samples)
        self.step(session, message)
        if isinstance(message, WantEvalBatch | EvalLoss):
            if answer := self._eval_buffer.answer(session, message, self.server.schemas):
                link.send(answer)
        elif isinstance(message, KeptMean):
            if len(payload) == session.model.nbytes and len(self.kept_means) < len(self.sessions):
                self.kept_means[message.check] = message, payload
        elif isinstance(message, KeptScores):
            self._eval_buffer.copies[session] = message
        elif isinstance(message, Leave):
            self._renew_lease(session)
        elif isinstance(message, Trace):
            message.role, message.name, message.stager = "trainer", session.name, self._view.me
            self._on_trace(message)

    def on_down(self, link: Link) -> None:
        if session := self.sessions.pop(link, None):
            del self._links[session]
            self._count_at = 0.0
            self._last_gradients.append((session.trainer, session.last_gradient))
            self._eval_buffer.note_death(session)
            self.step(session, ev.LinkLost(self._marks.take_back(session.supply.mark)))
            if self._awaits_a_retrain(session):
                self.release_room()

    def _attach(self, link: Link, attach: Attach) -> None:
        view = self._view
        view.told_before.hear(attach.testimony)
        if attach.pins:  # for good: neither a closed link nor a death shows that its GPU has let go
            view.memory.keep_pages()
            self._keeps_pages = True
        for old in [old for old, session in self.sessions.items() if session.trainer == attach.trainer]:
            old.close()  # it hung up before it dialled again, so what is unread there must stay so
            self.on_down(old)
        session = TrainerSession(attach, view.host.random, view.clock(), self._marks.lend())
        session.last_gradient = min(
            session.last_gradient, dict(self._last_gradients).get(attach.trainer, attach.orphaned_gradient)
        )
        self.sessions[link], self._links[session] = session, link
        self._renew_lease(session)
        if session.supply.mark is not None:
            link.send(MainLease(view.memory.locate(self._marks.lease(session.supply.mark))))
        if self._unattached:
            self._count_at = 0.0
        # I5: while a gradient is still here only this stager answers for it, as a new leader might count it.
        self._step_submissions(SessionOpened(session))
        self.step(session, ev.Welcomed(self._make_room_for(session)))
        if view.assignment:
            if view.assignment.trace:
                link.send(Tracing(view.assignment.trace))
            self.on_assignment()
        view.changed()

    def _make_room_for(self, session: TrainerSession) -> str:
        """Returns why there is none. One that will be refused for its model leaves the budget as it was."""
        if self._view.layout.model not in (None, session.model) and session not in self.candidates():
            return ""
        sessions = [other for other in self.sessions.values() if not other.dismissed]
        if self._awaits_a_retrain(session):  # it may yet be refused, and must then have cost no sample
            return self._view.lacks_room_for(_models(session, sessions))
        others = [other for other in sessions if not self._awaits_a_retrain(other)]
        return self._view.make_room_for(_models(session, others))

    def _awaits_a_retrain(self, session: TrainerSession) -> bool:
        assignment, (_, weights) = self._view.assignment, session.offer
        return assignment is not None and takes_over(weights, assignment.joining.weights)

    # Events from the rest of the stager.

    def judge_gradients(self) -> None:
        """The first thing to do with a new assignment, since a verdict must come before its update."""
        for session in self.sessions.values():
            self._renew_lease(session)
        self._step_submissions(FactsChanged())

    def _renew_lease(self, session: TrainerSession) -> None:
        if session.supply.mark is not None:
            lease, run, now = self._marks.lease(session.supply.mark), self._view.facts, self._view.host.now()
            lease[0] = lease_until(session, float(lease[0]), run, now)
            # It runs out, since the leader or this stager may stop while a version is unchecked.
            lease[1] = now + run.lost_after_s if run.vote.is_unchecked(session.replica.leaving) else 0.0

    def on_assignment(self) -> None:
        view = self._view
        self._step_all(ev.Reassigned(view.host.now()))
        self._eval_buffer.write_copies()
        self.send_updates()
        self.serve_batches()
        if view.closing:
            self._step_all(ev.RunClosing())
            self._follow_last_checkpoint()
        if view.assignment and view.assignment.phase is Phase.CLOSED and not self.last_checkpoint.is_coming:
            self.dismiss_all()

    def _follow_last_checkpoint(self) -> None:
        self.last_checkpoint.follow(not all(s.dismissed or s.sees_keepers for s in self.sessions.values()))

    def tick(self) -> None:
        if self.last_checkpoint.is_coming:
            self._follow_last_checkpoint()
        while self._retained and self._retained[0][0] < self._view.clock():
            self._retained.popleft()
        self.serve_batches()
        for session in self.server.exhausted(self.sessions.values()):
            self.step(session, ev.NoBatchLeft())
        for link, session in self.sessions.items():
            self._take_back_old_batches(link, session)
        self._take_back_from_laggards()
        self._step_all(ev.Ticked())

    def _take_back_from_laggards(self) -> None:
        """So that a neighbour or another node has their batches, and a drain need not wait for them."""
        view = self._view
        if not (view.assignment and view.assignment.samples.last_samples):
            return
        behind = [each for each in self.sessions.values() if each.replica.version < view.version - 1]
        if view.me in view.assignment.samples.laggards or any(each not in behind for each in self.active()):
            for batch in (batch for session in behind for batch in session.supply.batches.values()):
                if any(draw.fresh or draw.is_redone for draw in batch.draws):
                    self._take_back(batch)

    def _take_back_old_batches(self, link: Link, session: TrainerSession) -> None:
        """Those that a loop had fetched ahead before it went away cannot be recalled, so they do not count.

        Its oldest is spared, since it may only be slow to compute. And this is not done again until a
        gradient has counted, or none of a loop that is often away might.
        """
        view, speed = self._view, session.speed
        away_s = max(view.config.drops.max_age_s, AWAY_BATCHES * speed.turnaround_s)
        is_away = speed.turnaround_s and not speed.misses and view.clock() - session.heard_at > away_s
        for number, batch in self.server.too_old(session).items():
            if not session.dismissed and (recall := session.supply.recall(number)):
                link.send(recall)
            if is_away and number != next(iter(session.supply.batches)):
                self._take_back(batch)

    def serve_batches(self) -> None:
        if self._view.is_leaving:
            return
        for session, served in self.server.serve(self.sessions.values()):
            self.step(session, served)

    def send_updates(self) -> None:
        view = self._view
        for session in self.sessions.values():
            while (version := session.next_update(view.facts)) and (entry := self._log.find(version)):
                decision, vector, token = entry
                self.step(session, ev.UpdateAtHand(decision, vector, view.memory.locate(vector), token))
                self._on_update_sent()

    def tell_of_mean(self, result: Result) -> None:
        offset = self._view.memory.locate(result.vector)
        self._step_all(ev.MeanGrew(result.base, result.token, offset, result.stored))

    def tell_of_whole(self, result: Result) -> None:
        offset = self._view.memory.locate(result.vector)
        for link, session in self.sessions.items():
            is_done = session.dismissed or (session.replica.leaver and session.submitted_on < result.base)
            if session.replica.sent == result.base == self._view.version and not is_done:
                link.send(MeanWhole(result.base, offset, result.vector.nbytes, result.stored))

    def load(self, snapshot: Snapshot, data: Bytes, is_passed_on: bool) -> None:
        wanting, offset = self.wanting_snapshot(), self._view.memory.locate(data)
        is_own = len(wanting) == 1 and not (is_passed_on or self._keeps_pages)
        if is_own:
            self._view.memory.unmap(data)
        for session in wanting:
            self.step(session, ev.SnapshotAtHand(snapshot, data, offset, len(data), is_own))
        self.send_updates()

    def release_room(self) -> None:
        """After a retrain has been made or given up, when only one of the two models is left."""
        self._view.release_room()
        for session in self.sessions.values():
            if not session.dismissed:
                self._make_room_for(session)

    def take_batches_back(self) -> None:
        """Their gradients will miss."""
        for batch in (batch for each in self.sessions.values() for batch in each.supply.batches.values()):
            self._take_back(batch)

    def give_up_batches(self) -> None:
        """Also those of gradients whose verdict will never be heard."""
        for batch in (each for each in self.submissions.batches if not each.revoked):
            batch.revoked = True
            self._buffer.give_back_in_doubt(batch.draws)
        self.take_batches_back()

    @property
    def are_all_attached(self) -> bool:
        self.absent()
        return not self._unattached

    def recall_batches(self, is_unwanted: Callable[[StoredBlock], bool]) -> None:
        """Those with such a block. If the loop has one already, its gradient will miss."""
        for link, session in self.sessions.items():
            for number, batch in session.supply.batches.items():
                if any(is_unwanted(draw.block) for draw in batch.draws):
                    self._take_back(batch)
                    if not session.dismissed and (recall := session.supply.recall(number)):
                        link.send(recall)

    def _take_back(self, batch: ev.ServedBatch) -> None:
        if not batch.revoked:
            batch.revoked = True
            self._buffer.give_back(batch.draws)

    def revoke_replays(self) -> None:
        self._step_all(ev.RolledBack())

    def dismiss_all(self) -> None:
        for session in self.sessions.values():
            self.step(session, ev.RunClosed(self.submissions.has_sealed(session), self.last_checkpoint.place))

    # Effects.

    def _step_all(self, event: ev.SessionEvent) -> None:
        for session in self.sessions.values():
            self.step(session, event)

    def step(self, session: TrainerSession, event: ev.SessionEvent) -> None:
        view = self._view
        for effect in session.step(event, view.facts, view.clock()):
            match effect:
                case Message():
                    if link := self._links.get(session):
                        link.send(effect)
                case ev.DraftGrew() | ev.DraftBegun() | ev.GradientIn() | ev.DraftEnded():
                    self._step_submissions(FromSession(session, effect))
                case ev.StatusChanged():
                    view.changed()
                case ev.LendSlot(begin):
                    self._lend_slot(session, begin)
                case ev.ServeBatches(after_s):
                    if after_s is None:
                        self.serve_batches()
                    else:
                        view.host.after(after_s, self.serve_batches)
                case ev.SendUpdates():
                    self.send_updates()
                case ev.PauseSamples(batch_samples, compute_s):
                    # The next two batches must not run short of fresh samples.
                    if self._buffer.ready >= 2 * self._buffer.fresh_in(batch_samples):
                        self._gate.shut_for(compute_s)
                case ev.ResumeSamples():
                    self._gate.open()
                case ev.MarkUsed(draws, version):
                    self._buffer.mark_used(draws, version)
                    self._buffer.fatal_puts.note_lived(session.trainer)
                    steps = [draw.block.span.put.step for draw in draws if draw.fresh]
                    view.event_buffer.note_kept(self._buffer.reservoir.era_of(version), steps)
                case ev.ReturnSamples(draws):
                    self._buffer.give_back(draws)
                case ev.DiscardSamples(draws, reason):
                    self._buffer.discard(draws, reason)
                case ev.NoteDeath(draws):
                    self._buffer.note_death(draws, session.trainer)
                case ev.ShareSaved():
                    if self._awaits_a_retrain(session):
                        view.make_room_for(Models(state_bytes=session.state_bytes))
                    self._on_saved(effect)
                case ev.RetainSlot(slot):
                    self._retained.append((view.clock() + RETAIN_S, slot))
                case TrainerEvent() if not view.event_buffer.signed_off:
                    view.event_buffer.write(effect)

    def _lend_slot(self, session: TrainerSession, begin: Begin) -> None:
        memory, model = self._view.memory, session.model
        others_expected = any(not other.is_computing for other in self.working(self.active()))
        slot = memory.slot(model.nbytes).view(model.dtype)
        self.step(session, ev.SlotLent(begin, slot, memory.locate(slot), others_expected))

    def _step_submissions(self, event: SubmissionEvent) -> None:
        view = self._view
        for effect in self.submissions.step(event, view.facts, view.clock()):
            match effect:
                case Stream() | Withdraw():
                    self._to_allreduce(effect)
                case ToSession(session, judged):
                    self.step(session, judged)
                case ReportSealed():
                    view.recorder.mark("partial sum sealed")
                    self._report()
                case ev.StatusChanged():
                    view.changed()
                case Wake(at) if at != self._wake_at:
                    self._wake_at = at
                    view.host.after(at - view.clock(), self._on_wake)

    def _on_wake(self) -> None:
        self._wake_at = 0.0
        self._step_submissions(Woken())


def _models(session: TrainerSession, sessions: list[TrainerSession]) -> Models:
    """If all of these had that one's model."""
    stepping_ahead = sum(other.steps_ahead for other in sessions)
    return Models(session.model.nbytes, session.state_bytes, len(sessions), stepping_ahead)
