"""A stager's parts, wired together.

Incoming links are handed to the part that their lane names. Each assignment goes to every part in a fixed
order, and a status of them all goes back. A tick does what needs no event, such as the upkeep of memory.
"""

from collections.abc import Callable
from typing import Self

from headrace.core.columns import Bytes
from headrace.core.host import IDLE_AGES, Host, Link, Memory, Receiver, new_id
from headrace.core.layout import Layout, Member
from headrace.core.messages import Assignment, Hello, Message, Status, Trace, Tracing, demand_weight
from headrace.core.messages.assignment import RunWeights
from headrace.core.messages.status import (
    CatchUpStatus,
    GradientStatus,
    NodeStatus,
    OfferStatus,
    SampleStatus,
    SumStatus,
)
from headrace.core.settings.config import Config
from headrace.core.settings.memory_budget import USUAL_NODE_BYTES
from headrace.core.stored.records import Phase
from headrace.core.stored.undoing import Undone
from headrace.protocol.recovery.catch_up import UpdateLog
from headrace.protocol.recovery.donor import DigestsRecorded, TrainerMoved
from headrace.protocol.replica.node import cast_ballots, count_yet_to_vote, wanting_snapshot
from headrace.protocol.replica.session_events import ShareSaved, Ticked
from headrace.protocol.replica.speed import MOST_MISSES_IN_A_ROW
from headrace.stager.control import Uplink
from headrace.stager.farewell import Parting
from headrace.stager.intake import IntakeMeter
from headrace.stager.metrics import MetricsSampler
from headrace.stager.past.carry_over import CarryOver
from headrace.stager.past.files import InThread
from headrace.stager.samples.forgetting import Forgetter
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.successor import LastKnown, Thaw
from headrace.stager.training.catch_up import DonorLinks, JoinerLinks, UpdateLinks
from headrace.stager.training.followers import FollowerLinks
from headrace.stager.training.reducer import Reducer
from headrace.stager.training.trainers import Trainers
from headrace.stager.view import TICK_S, View
from headrace.storage.sample_files import Folder

EVENTS_EVERY_S = 0.25  # between two sendings of event batches
EVENT_BATCHES_PER_S = 1024  # from all stagers together, so a large grid's are rarer and fuller
FAREWELL_S = 0.3  # for a relay to pass the last assignment on
WARM_STEPS, COOL_ABOVE = 4, 1.25
SLACK = 1.1  # for blocks on their way through, and the gaps between blocks
IDLE_S, IDLE_VERSIONS, IDLE_CHECKPOINTS = 10.0, 8, 2.5
TRIM_S, TRIM_VERSIONS = 1.5, 2  # a vector that only a pause or a join needed is too large to wait that long
RARE_CHECKPOINTS_S = 60.0


class Stager(Receiver):
    """Listens for feeders, stagers and keepers; `trainers` listens for trainers. Then call `start`.

    `on_end` is called once: with False when the run has closed, and with True if the stager was declared
    lost. Then stop its host, call `retire`, and make it the `former` of one with the same memory and a new
    host (successor.py). `on_disk_thread` runs the calls to `folder`, which may hang for good.
    """

    def __init__(
        self,
        host: Host,
        memory: Memory,
        config: Config,
        on_end: Callable[[bool], None],
        folder: Folder,
        on_disk_thread: InThread,
        node_bytes: int = USUAL_NODE_BYTES,
        count_trainers: Callable[[], int] = lambda: 0,
        former: Self | None = None,
    ) -> None:
        self.view = view = View(host, memory, config, new_id(host.random), self._changed, node_bytes)
        self._on_end = on_end
        self._last_known: LastKnown | None = former._last_known if former else None  # until it is assigned
        kept = former if self._last_known else None
        self._shuffler: Shuffler = Shuffler(view, self._on_samples, kept._shuffler if kept else None)
        reservoirs = self._shuffler.buffer.reservoir, self._shuffler.eval_buffer.reservoir
        self._carry_over: CarryOver = CarryOver(
            view,
            reservoirs,
            self._shuffler.buffer.undone,
            folder,
            on_disk_thread,
            kept._carry_over if kept else None,
        )
        self._log = UpdateLog()
        self._reducer = Reducer(
            view,
            lambda *update: self._updates.add(*update),
            self._on_mean,
            lambda result: self.trainers.tell_of_whole(result),
            self._send_status,
        )
        self.trainers: Trainers = Trainers(
            view,
            self._shuffler,
            self._log,
            to_allreduce=self._reducer.step,
            report=self._send_status,
            on_saved=self._on_saved,
            on_update_sent=self._on_update_sent,
            on_trace=lambda trace: self._uplink.send_trace(trace),
            count_alive=count_trainers,
        )
        self._donor: DonorLinks = DonorLinks(view, self._log, self.trainers)
        self._followers = FollowerLinks(view, self.trainers, self._donor.machine, self._shuffler.eval_buffer)
        self._joiner = JoinerLinks(view, self._log, self.trainers, self._donor)
        self._updates: UpdateLinks = UpdateLinks(view, self._log, self.trainers, self._joiner.machine)
        self._sampler = MetricsSampler(view, self._shuffler, self.trainers.server.batcher)
        self._intake = IntakeMeter()
        self._forgetter = Forgetter(view, self._shuffler, self.trainers)
        self._idle_memory = IdleMemory(view)
        self._thaw = Thaw(view, self.trainers) if former else None
        self._statuses = 0
        self._status_due = self._mean_due = self._ended = False
        self._events_due_at = 0.0
        self._peak_fill = self._overflow = 0.0

    def start(self, name: str, address: str, intake: str, rack: str = "") -> None:
        self._uplink: Uplink = Uplink(
            self.view, Member(self.view.me, name, address, intake, rack), self._obey, self._end
        )
        self._tick()

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if not isinstance(message, Hello) or message.to != self.view.me:
            return link.close()
        match message.lane:
            case "samples":
                self._shuffler.accept(link, message)
            case "gradients":
                self._reducer.links.accept(link, message.sender)
            case "catch_up":
                link.receiver = self._donor
            case "past":
                link.receiver = self._carry_over.giver
            case "follow":
                link.receiver = self._followers
            case "assignments":
                self._uplink.accept_keeper(link)
            case "reports":
                self._uplink.accept_relay(link, message.sender)

    def _obey(self, assignment: Assignment, layout: Layout) -> None:
        view, before = self.view, self.view.assignment
        if self._ended:
            return
        known, self._last_known = self._last_known, None
        # I13: samples are not kept for another job or history, whose restores nobody would tell of.
        if known and not known.leads_to(assignment):
            return self._end(expelled=True)
        past = known.assignment if known else before  # which the reservoirs have heeded
        self._trace(before.trace if before else 0, assignment)
        view.adopt(assignment, layout)
        view.event_buffer.confirm(assignment.durable.get(view.me, 0), view.clock())
        self._carry_over.follow(assignment.samples.past, assignment.samples.last_samples)
        self.trainers.judge_gradients()
        self._forgetter.follow(assignment.samples)
        if past and assignment.recovery.restore != past.recovery.restore:
            self._updates.clear()
            restored_at, checkpoint = assignment.recovery.restore
            # I13: a checkpoint of a version that we never heard of may follow a restore that we missed as
            # well. That one went back no further than the last commit that we know.
            if min(checkpoint, restored_at - 1) > (past.decision.version if past.decision else -1):
                checkpoint = past.recovery.committed
            # I13: rolled-back samples are not replayed.
            self._shuffler.buffer.forget_used_after(checkpoint, checkpoint == assignment.recovery.restore[1])
            self.trainers.revoke_replays()  # I13: nor do those count that are in a batch already
        is_retrained = (
            assignment.joining.weights.retraining
            != (past.joining.weights if past else RunWeights()).retraining
        )
        if is_retrained:  # I13: what a retrain has undone is not replayed, until it has been fresh again
            self._shuffler.buffer.undone.follow(Undone(retraining=assignment.joining.weights.retraining))
        self._reducer.on_assignment()
        self._shuffler.eval_buffer.on_assignment()
        self.trainers.on_assignment()
        if is_retrained:
            self.trainers.release_room()
        self._donor.step(DigestsRecorded())
        self._followers.on_assignment()
        self._updates.fetch(self._lacks())
        self._joiner.on_assignment()
        if view.closing and not view.event_buffer.signed_off:
            is_empty = self._shuffler.close()
            self._shuffler.eval_buffer.spoilt.sweep(self._shuffler.buffer.reservoir)
            self._carry_over.save()
            # The ledger takes nothing after the close, which waits for this.
            is_scoring = any(map(self._shuffler.eval_buffer.awaits_score, self.trainers.sessions.values()))
            if (
                is_empty
                and self._carry_over.may_sign_off
                and not (is_scoring or self.trainers.last_checkpoint.holds_up_the_close)
            ):
                view.event_buffer.sign_off()
        if assignment.phase is Phase.CLOSED:
            self._carry_over.tidy()
            view.host.after(FAREWELL_S, lambda: self._end(False))
        if before is None or (assignment.term, assignment.heartbeat) != (before.term, before.heartbeat):
            self._changed()
        elif view.me in assignment.round.suspected and view.me not in before.round.suspected:
            self._changed()  # a relay may have accused it in vain

    def _trace(self, running: int, assignment: Assignment) -> None:
        view, recorder = self.view, self.view.recorder
        if assignment.trace != running:
            if running:
                name = view.members[view.me].name
                self._uplink.send_trace(Trace(running, "stager", name, view.me, recorder.finish()))
            if assignment.trace:
                recorder.start()
            for link in self.trainers.sessions:
                link.send(Tracing(assignment.trace))
        if recorder.on:
            recorder.note_assignment(assignment.serial)
            if assignment.decision and assignment.decision.version != view.version:
                recorder.mark("decision heard", base=assignment.decision.version - 1)
            elif (
                assignment.round.plan
                and view.assignment
                and assignment.round.plan != view.assignment.round.plan
            ):
                recorder.mark("plan heard")

    def _on_samples(self) -> None:
        self._carry_over.note_fresh(self._shuffler.buffer.schemas)
        self.trainers.serve_batches()

    def _on_saved(self, saved: ShareSaved) -> None:
        if saved.weights:
            self._followers.on_saved(saved.weights, saved)
        self._donor.step(TrainerMoved() if saved.weights else saved)  # it may be waiting for that trainer

    def _on_update_sent(self) -> None:
        self._donor.step(TrainerMoved())
        self._followers.on_update_sent()

    def _on_mean(self) -> None:
        """Tell the trainers that step ahead, once for all the slices that have arrived together."""

        def tell() -> None:
            self._mean_due = False
            if result := self._reducer.newest:
                self.trainers.tell_of_mean(result)

        if not self._mean_due and any(session.hears_means for session in self.trainers.sessions.values()):
            self._mean_due = True
            self.view.host.after(0, tell)

    def _tick(self) -> None:
        view, buffer = self.view, self._shuffler.buffer
        view.host.after(TICK_S, self._tick)
        view.make_room_for_held_out(self._shuffler.eval_buffer.wanted_bytes)
        view.make_room_for_kept(len(self._log.kept.entries))
        has_shrunk = view.budget.unseen_bytes < buffer.capacity
        self._shuffler.resize()
        self._shuffler.tend_reservoirs()
        self._warm(has_shrunk)
        self._idle_memory.tick()
        if self._thaw:
            self._thaw.tick()
        holds = max(
            (s.replica.version for s in self.trainers.sessions.values() if not s.dismissed), default=-1
        )
        self._uplink.tick(has_trainers=bool(self.trainers.active()), holds=holds)
        self._reducer.tick()
        self.trainers.tick()
        self._donor.step(Ticked())
        self._followers.tick()
        self._forgetter.tick()
        self._carry_over.tick(has_trainers=bool(self.trainers.sessions))
        if not view.closing:
            self._shuffler.tick(
                idle=view.is_leaving or not self.trainers.active(), pause_s=self._intake.pauses.usual_s
            )
        waiting = self.trainers.server.waiting(active := self.trainers.active())
        self._intake.tick(view.clock(), len(active), buffer.fresh_used, waiting)
        self._overflow = 0.8 * self._overflow + buffer.evicted_bytes / buffer.capacity
        self._peak_fill, buffer.evicted_bytes = buffer.fill, 0
        self._sampler.glance(
            [session for session in self.trainers.sessions.values() if not session.dismissed]
        )
        if view.clock() >= self._events_due_at:
            self._events_due_at = view.clock() + max(EVENTS_EVERY_S, len(view.members) / EVENT_BATCHES_PER_S)
            self._uplink.send_event_batches(self._sampler.read())

    def _warm(self, has_shrunk: bool) -> None:
        """Touch memory before it is needed, or page faults would slow a run's first rounds several times.

        It keeps one step ahead of what the buffers hold, so a light load leaves large buffers untouched.
        """
        view, budget = self.view, self.view.budget
        if view.assignment and self.trainers.sessions:
            room, burst = budget.unseen_bytes + budget.reservoir_bytes, view.assignment.samples.burst_bytes
            nbytes = min(SLACK * min(room, self._shuffler.buffer.nbytes + burst), WARM_STEPS * burst)
            most_bytes = WARM_STEPS * burst * COOL_ABOVE
            if model := view.layout.model:
                kept = len(self._log.kept.entries)
                vectors_bytes = (budget.log_updates + kept + 1 + len(self.trainers.sessions)) * model.nbytes
                nbytes, most_bytes = nbytes + vectors_bytes, most_bytes + vectors_bytes
            # What the buffers have given up is needed elsewhere, and what a burst's steps needed is not.
            view.memory.cool(int(nbytes if has_shrunk else most_bytes))
            view.memory.warm(int(nbytes))

    def _lacks(self) -> int:
        """The update to fetch from a donor, or 0. The newest is not fetched while its slices are arriving."""
        lacks = self.trainers.lacks()
        arriving = lacks == self.view.version and self._reducer.expects_update()
        return 0 if arriving else lacks

    def _changed(self) -> None:
        """Send a status, once the messages that have already arrived are handled."""
        if not self._status_due:
            self._status_due = True
            self.view.host.after(0, lambda: self._send_status() if self._status_due else None)

    def _send_status(self) -> None:
        view, assignment, trainers = self.view, self.view.assignment, self.trainers
        self._status_due = False
        if assignment is None:
            return
        active, version, buffer = trainers.active(), view.version, self._shuffler.buffer
        working, fill = trainers.working(active), buffer.fill
        self._peak_fill = max(self._peak_fill, fill)
        allreduce = self._reducer.machine
        attempt, update, share = allreduce.holding()
        waiting = allreduce.waiting(view.clock())
        main = assignment.decision.main if assignment.decision else 0
        candidates = trainers.candidates()
        model, weights = trainers.offer(active)
        attached = [session.replica for session in trainers.sessions.values() if not session.dismissed]
        foremost = max(attached, key=lambda each: (each.checked, -each.computed_from), default=None)
        # These are not handed over, so a drain waits for them only if a batch can be made of them here.
        undone = buffer.undone.samples + bool(buffer.reservoir.sweeps) if active and buffer.seen > 1 else 0
        blank = wanting_snapshot(active, view.facts)
        self._statuses += 1
        status = Status(
            stager=view.me,
            term=assignment.term,
            heartbeat=assignment.heartbeat,
            number=self._statuses,
            version=version,
            sent_at=view.host.now(),
            node=NodeStatus(
                trainers=len(trainers.sessions) - len(candidates),
                active=len(active),
                absent=trainers.absent(),
                replicas=sum(session.replica.sent >= max(version, 0) for session in active),
                holds=max((session.replica.version for session in active), default=-1),
                main=main if trainers.is_staying(main) else 0,
                leaving=max((replica.leaving for replica in attached), default=-1),
                leavers=tuple(replica.leaver for replica in attached if replica.leaver),
                ballots=cast_ballots(trainers.sessions.values(), active, view.facts),
                yet_to_vote=count_yet_to_vote(active, view.facts),
                checked=foremost.checked if foremost else 0,
                computed_from=foremost.computed_from if foremost else 0,
                disputes=min(filter(None, (replica.disputes for replica in attached)), default=0),
                supplied=max(
                    (each.supplied(self._log.newest_run, view.facts) for each in attached), default=-1
                ),
                is_far=not all(session.sees_keepers for session in trainers.sessions.values()),
            ),
            offer=OfferStatus(model=model, weights=weights, has_served_model=trainers.has_served_model()),
            gradients=GradientStatus(
                working=len(working) + trainers.submissions.waiting,
                announced=trainers.submissions.announcements(view.facts, view.clock()),
                partials=trainers.submissions.partials,
                orphans={
                    s.trainer: (s.orphaned_gradient, s.orphaned_base) for s in active if s.orphaned_gradient
                },
                compute_s=max((session.speed.turnaround_s for session in active), default=0.0),
                batch_s=min(filter(None, map(trainers.server.batcher.full_s, active)), default=0.0),
                lateness=trainers.submissions.lateness,
                misses=max(
                    (s.speed.misses for s in active if s.speed.misses <= MOST_MISSES_IN_A_ROW), default=0
                ),
                owed_s=trainers.owed_s(active),
                extension_s=trainers.extension_s(active),
                is_in_step=any(session.speed.backlog.in_step_for for session in active),
                choices_s=trainers.server.batcher.shortlist.choices_s if active else (),
                claims=trainers.server.batcher.shortlist.claims if active else (),
                packing=trainers.server.batcher.packer.status if active else None,
            ),
            sums=SumStatus(
                attempt=attempt,
                update=update,
                share=share,
                pieces=allreduce.received,
                waiting=waiting,
                arriving=tuple(view.slices_from.recent()) if waiting[1] else (),
                transits=self._reducer.links.transits.slowest(version),
                load=view.load.nbytes,
                steps_down=view.steps_down,
                unanswered=self._reducer.unanswered() if waiting[1] else (),
            ),
            catch_up=CatchUpStatus(
                log=self._log.newest_run,
                older=self._log.older,
                lacks=self._lacks(),
                behind=tuple(
                    (s.replica.sent, 0 if s.replica.owed else s.replica.state)
                    for s in active
                    if 0 <= s.replica.sent < version
                ),
                blank=len(blank),
                snapshot_source=self._joiner.machine.source,
                passes_on=self._donor.machine.passes_on,
                catching_up=bool(view.catch_up_from.recent()),
                fetches_last=self.trainers.last_checkpoint.holds_up_the_close,
                failed=tuple(self._log.failed),
                room=view.budget.unchecked_updates,
                kept=self._log.for_a_replay(view.facts),
                blank_after=min((each.replica.furthest for each in blank), default=-1),
            ),
            samples=SampleStatus(
                unseen=self._shuffler.held_samples + undone + trainers.redoing
                if assignment.phase is Phase.DRAINING
                else buffer.ready,
                passing=self._shuffler.passing_samples if assignment.phase is Phase.DRAINING else 0,
                seen=buffer.seen or int(self._carry_over.is_loading),
                fill=self._peak_fill + self._overflow,
                payload=buffer.payload,
                capacity=buffer.capacity,
                stock=self._shuffler.stock,
                arrears_share=buffer.arrears_share,
                grain=buffer.grain,
                intake=self._intake.rate,
                pause_s=self._intake.pauses.usual_s,
                demand_weight=demand_weight(
                    sum(session.supply.scale for session in active),
                    0.0 if view.is_leaving else max(0.0, 1 - fill),
                ),
                is_leaving=view.is_leaving,
                forgetting=self._forgetter.edition(),
            ),
        )
        self._uplink.send_status(status)
        self._updates.fetch(status.catch_up.lacks)

    def leave(self, on_ready: Callable[[], None]) -> None:
        """Hands on what it holds. Then `on_ready` is to end the process."""
        Parting(self.view, self._shuffler, self.trainers, self._carry_over, self._uplink).watch(on_ready)

    def retire(self) -> None:
        """Call it before its links are closed."""
        view = self.view
        view.memory.freeze()
        self.trainers.give_up_batches()
        if view.assignment and not view.closing:
            self._last_known = LastKnown(view.assignment, view.own_testimony(""))

    def end_at_close(self) -> None:
        self._end(expelled=False)

    def _end(self, expelled: bool) -> None:
        if self._carry_over.is_tidying or (self.trainers.last_checkpoint.is_coming and not expelled):
            self.view.host.after(TICK_S, lambda: self._end(expelled))
        elif not self._ended:
            self._ended = True
            if not expelled:
                self.trainers.dismiss_all()  # I16: no trainer is left waiting on a closed run
            self._on_end(expelled)


class IdleMemory:
    """Gives shared memory back to the system once it has lain unused for long enough.

    Touching a page again costs ten times its copy, so the wait is longer than any cycle that a stager has:
    several rounds, however slow they are, and more than two checkpoints, for which a trainer falls behind.
    Where checkpoints are far apart, their memory is given back in between.
    """

    def __init__(self, view: View) -> None:
        self._view, every_s = view, view.config.training.checkpoint_every_s
        self._idle_s = max(IDLE_S, IDLE_CHECKPOINTS * every_s) if every_s <= RARE_CHECKPOINTS_S else IDLE_S
        self._aged_at, self._version = view.clock(), view.version
        self._trimmed_at, self._trimmed_version = view.clock(), view.version

    def tick(self) -> None:
        view = self._view
        seconds, versions = view.clock() - self._aged_at, view.version - self._version
        if seconds * IDLE_AGES >= self._idle_s and versions * IDLE_AGES >= IDLE_VERSIONS:
            self._aged_at, self._version = view.clock(), view.version
            view.memory.age()
        if (
            view.clock() - self._trimmed_at >= TRIM_S
            and view.version - self._trimmed_version >= TRIM_VERSIONS
        ):
            self._trimmed_at, self._trimmed_version = view.clock(), view.version
            view.memory.trim()
        view.memory.shed()
