"""How a run ends, as the leader decides it.

    RUNNING      until every rank has finished, or somebody asks for a stop
    DRAINING     ranks keep nothing new, and training uses up what they have kept
    TRAINING_ON  only if asked for: stagers serve batches from their reservoirs alone
    SAVING       no more updates are made, and the last version is committed or else undone
    CLOSING      feeders and stagers drop what is left, and sign off
    CLOSED       the ledger is final

The ledger and other processes know the middle three as one phase, `draining`. The terms of a stop and the
start of training on are in the log state, so the next leader carries on from there.

Training on that was asked for is judged once, as CLOSING begins and the last version is committed. It is
*cut* unless the log shows its versions or its seconds, or that a trainer chose to leave with that version,
or a stop has ended it.
"""

import logging
import math
from dataclasses import dataclass, replace
from enum import Enum, auto

from headrace.core.messages import FeederReport, Status, Stop
from headrace.core.settings.config import Config
from headrace.core.stored.records import Phase, PhaseChange, TrainOn
from headrace.protocol.effects import Instant, Notice
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import (
    Append,
    BeginTrainingOn,
    CutTrainingOn,
    FileSegment,
    NoteLeaving,
    NoteTrainingOn,
    SetStop,
)
from headrace.protocol.recovery.absences import Absences, few
from headrace.protocol.round.coordinator import Coordinator
from headrace.protocol.run.drain import Drain
from headrace.protocol.run.membership import Membership

FIND_KEEPER_S = 2.5  # for feeders and stagers that have just started, or lost their keeper, to be heard of
TURNS_S = 15.0  # for leaders that hear no trainer to be replaced by one that does
EMPTY_HEARTBEATS = 4  # a block between two stagers could slip through one round of statuses
TRAIN_ON_PATIENCE_S = 30.0  # with no new version, beyond the time of a few batches, before training on ends

DESERTED = "No rank has been open for run.give_up_s, so the stream ends, though {} did not finish."

# Events.


@dataclass(slots=True)
class StopAsked:
    request: Stop


@dataclass(slots=True)
class ProgressChecked:
    """Comes with each heartbeat."""

    open_ranks: int  # by the feeders' reports
    undrained: list[FeederReport] | None  # None if more samples may come in any case
    saved: bool  # the current version is a committed checkpoint's state
    served_s: float  # for how much of its term the leader could be found


@dataclass(slots=True)
class LeaversHeard:
    """Comes with each heartbeat, also before the stream ends, since a script may end its loop at any time."""

    statuses: list[Status]


@dataclass(slots=True)
class HoldReleased:
    """Answers `CheckHold`, unless the run is held open."""


@dataclass(slots=True)
class Announcing:
    """Comes before each broadcast, so that a stated number of versions is not overshot."""


@dataclass(slots=True)
class Reopen:
    """A closed run is being resumed."""


ShutdownEvent = StopAsked | ProgressChecked | LeaversHeard | HoldReleased | Announcing | Reopen


# Effects.


@dataclass(slots=True)
class CheckHold:
    """Every rank has finished, or long gone. Ask whether a launcher holds the run open for more."""


ShutdownEffect = (
    CheckHold | Append | FileSegment | SetStop | Notice
    | BeginTrainingOn | NoteTrainingOn | NoteLeaving | CutTrainingOn
)  # fmt: skip


class ShutdownPhase(Enum):
    RUNNING = auto()
    DRAINING = auto()
    TRAINING_ON = auto()
    SAVING = auto()
    CLOSING = auto()
    CLOSED = auto()


class Shutdown:
    def __init__(
        self,
        commit_log: CommitLog,
        membership: Membership,
        rounds: Coordinator,
        absences: Absences,
        config: Config,
        now: float,
    ) -> None:
        """The other four machines are only read. `now` is by the membership's clock."""
        self._commit_log, self._log_state, self._config = commit_log, commit_log.log_state, config
        self._membership, self._rounds, self._absences = membership, rounds, absences
        self.phase = ShutdownPhase[self._log_state.phase.name]
        if self.phase is ShutdownPhase.DRAINING and self._log_state.training_on_from:
            self.phase = ShutdownPhase.TRAINING_ON
        self.last_samples = False  # see Assignment
        self._asked_at, self._drain = now, Drain(config)
        self._findable_from: float | None = 0.0  # `served_s` at the stop, once a heartbeat has told it
        self._streaming_at = now  # when a rank was last open, or none had opened yet
        self._awaited_at = now  # when the run last stood still only because its trainers were busy
        self._cut_off_at = now  # when it last waited for samples or for a node that is out of reach
        self._served_s: float | None = None  # at the last heartbeat, unless training on then had no trainer
        self._unshown_s = 0.0  # of training on, which no update has followed yet
        self._updates_seen = self._log_state.training_on_updates  # at the last heartbeat
        self._held_at = math.inf  # the last heartbeat at which a fresh sample may have been left
        self._empty_heartbeats = 0.0  # in a row, at which no stager had an unseen sample
        self._enough_after: tuple[int, int] | None = None  # the latest restore, when training on was complete

    @property
    def frozen(self) -> bool:
        """No further update may be made."""
        return self.phase in (ShutdownPhase.SAVING, ShutdownPhase.CLOSING, ShutdownPhase.CLOSED)

    @property
    def needs_final_commit(self) -> bool:
        return self.phase is ShutdownPhase.SAVING

    @property
    def waiting_for(self) -> str:
        return self._drain.waiting_for if self.phase is ShutdownPhase.DRAINING else ""

    @property
    def train_on(self) -> TrainOn:
        asked, training = self._log_state.stop_train_on, self._config.training
        return TrainOn(training.train_on_s, training.train_on_versions) if asked is None else asked

    def may_undo(self, now: Instant) -> bool:
        """Whether the user's deadline for a busy trainer has passed."""
        return self._log_state.stop_undo_at is not None and now.wall >= self._log_state.stop_undo_at

    def trains_no_more(self, now: Instant) -> bool:
        """A new leader knows that from the terms of the stop, before its first heartbeat freezes the run."""
        return self.frozen or (self.phase is not ShutdownPhase.RUNNING and self._must_save(now))

    def is_near(self, now: Instant) -> bool:
        """Whether the end is too near to change leaders for a feeder's sake.

        The next might not reach the trainers, and past a deadline it would undo what they have not saved.
        """
        undo_at = self._log_state.stop_undo_at
        return self.frozen or (undo_at is not None and now.wall >= undo_at - TURNS_S)

    def _must_save(self, now: Instant) -> bool:
        if self._absences.has_given_up:  # I18: a trainer that is frozen for good does not hold the drain
            return True
        return self._is_stopped(now) or (bool(self._log_state.stop_train_on) and self._has_stalled(now))

    def _is_stopped(self, now: Instant) -> bool:
        """Whether the terms of a stop allow no more training."""
        if not self._log_state.stop_drains:
            return True
        if self._log_state.stop_train_on:  # that stop's patience and deadline were for the drain
            return False
        patience_s = self._log_state.stop_patience_s
        is_still = patience_s is not None and self._still_s(now) > patience_s + 3 * self._batch_s()
        return is_still or self._is_past_deadline(now) or self.may_undo(now)

    def step(self, event: ShutdownEvent, now: Instant) -> list[ShutdownEffect]:
        match self.phase, event:
            case _, StopAsked(request):
                return self._on_stop(request, now)
            case _, ProgressChecked():
                return self._on_progress(event, now)
            case _, LeaversHeard(statuses) if self.train_on and not self.frozen:
                leavers = (each for status in statuses for each in status.node.leavers)
                version = max((each.version for each in leavers if not each.has_failed), default=-1)
                return [NoteLeaving(version)] if version > self._log_state.left_with else []
            case ShutdownPhase.RUNNING, HoldReleased():
                unfinished = self._config.simulation.ranks - self._log_state.count_ranks().finished
                notices = [Notice(logging.WARNING, DESERTED.format(unfinished))] if unfinished > 0 else []
                return [*notices, *self._enter(Phase.DRAINING, now)]
            case ShutdownPhase.TRAINING_ON, Announcing() if self._has_trained_enough():
                self.phase, self._enough_after = ShutdownPhase.SAVING, self._log_state.restore
            case ShutdownPhase.CLOSED, Reopen():
                return self._enter(Phase.RUNNING, now)
        return []

    def _enter(self, phase: Phase, now: Instant) -> list[ShutdownEffect]:
        self.phase = ShutdownPhase[phase.name]
        notice = Notice(logging.INFO, f"The run is {phase}")
        return [notice, Append(PhaseChange(phase, now.wall)), FileSegment()]

    def _on_stop(self, request: Stop, now: Instant) -> list[ShutdownEffect]:
        """Of several requests, the earliest deadline and the least patience hold."""
        log_state = self._log_state
        terms = SetStop(
            log_state.stop_patience_s,
            log_state.stop_deadline,
            log_state.stop_train_on,
            log_state.stop_undo_at,
            log_state.stop_drains,
        )
        before = replace(terms)
        undo_in_s = 0.0 if request.patience_s == 0 else request.deadline_s
        if request.train_on:
            terms.undo_at = None  # every deadline is now only for the drain
        elif undo_in_s is not None and not request.keeps_training:
            terms.undo_at = min(now.wall + undo_in_s, terms.undo_at or math.inf)
        if request.deadline_s is not None:
            terms.deadline = min(now.wall + request.deadline_s, terms.deadline or math.inf)
        if request.train_on is not None or request.deadline_s is not None:
            terms.train_on = request.train_on  # so a later, plain stop keeps its own deadline
        if request.patience_s is not None and (
            terms.patience_s is None or request.patience_s < terms.patience_s
        ):
            terms.patience_s, self._asked_at, self._findable_from = request.patience_s, now.awake, None
        terms.drains &= request.drain
        if self.phase is ShutdownPhase.RUNNING:
            self._asked_at, self._findable_from = now.awake, None
            return [terms, *self._enter(Phase.DRAINING, now)]
        return [terms, FileSegment()] if terms != before and log_state.phase is Phase.DRAINING else []

    def _on_progress(self, progress: ProgressChecked, now: Instant) -> list[ShutdownEffect]:
        log_state, published = self._log_state, self._commit_log.published
        if self._findable_from is None:
            self._findable_from = progress.served_s
        if published is None or published.pointer.phase is not log_state.phase:
            return []  # each phase is published before the next begins
        match self.phase:
            case ShutdownPhase.RUNNING:
                ranks = self._config.simulation.ranks
                counts = log_state.count_ranks()
                if progress.open_ranks or not counts.opened:
                    self._streaming_at = now.awake
                # A rank that has gone with no ending may be run again, but is not waited for for ever.
                is_deserted = now.awake - self._streaming_at > self._config.run.give_up_s
                if ranks and (counts.finished >= ranks or is_deserted) and not progress.open_ranks:
                    return [CheckHold()]
            case ShutdownPhase.DRAINING | ShutdownPhase.TRAINING_ON | ShutdownPhase.SAVING:
                return self._on_draining(progress, now)
            case ShutdownPhase.CLOSING if not any(account.live for account in log_state.accounts.values()):
                return self._enter(Phase.CLOSED, now)
        return []

    def _on_draining(self, progress: ProgressChecked, now: Instant) -> list[ShutdownEffect]:
        effects = self._time_training_on(progress.served_s, now)
        drained = self._has_drained(progress, now) or self._is_past_deadline(now)
        if self._rounds.unconfirmed_s(now.awake) or any(not each.is_node for each in self._absences.awaited):
            self._awaited_at = now.awake
        if self.waiting_for or self._absences.awaited:
            self._cut_off_at = now.awake
        if self._enough_after not in (None, self._log_state.restore):  # undone before it could be committed
            self.phase, self._enough_after = ShutdownPhase.TRAINING_ON, None
        was_draining = self.phase is ShutdownPhase.DRAINING
        if self._must_save(now):
            self.phase = ShutdownPhase.SAVING
        elif self.phase is ShutdownPhase.TRAINING_ON:
            if self._has_trained_enough():
                self.phase, self._enough_after = ShutdownPhase.SAVING, self._log_state.restore
            elif self._cannot_train_on(now):
                self.phase = ShutdownPhase.SAVING
        elif self.phase is ShutdownPhase.DRAINING and drained:
            self.phase = ShutdownPhase.TRAINING_ON if self.train_on else ShutdownPhase.SAVING
            if nodes := few(sorted(self._drain.given_up)):
                effects.append(Notice(logging.WARNING, f"The last samples on {nodes} are out of reach"))
            if self.train_on:
                text = "The stream has ended, and training goes on from the reservoirs"
                effects += [Notice(logging.INFO, text), BeginTrainingOn()]
        if was_draining and self.phase is not ShutdownPhase.DRAINING:
            effects += self._tell_of_leftovers(now)
        if (
            self.phase is ShutdownPhase.SAVING
            and progress.saved  # I16: a run closes only at a version that is committed
        ):
            if self._is_training_on_cut(now):
                text = "Training on was cut short, for lack of samples or of trainers"
                effects += [Notice(logging.ERROR, text), CutTrainingOn()]
            effects += self._enter(Phase.CLOSING, now)
        return effects

    def _tell_of_leftovers(self, now: Instant) -> list[ShutdownEffect]:
        """The ledger will only say `run_ended`."""
        statuses = (seen.status for seen in self._membership.awaited.values())
        if not (unseen := sum(status.samples.unseen for status in statuses if status)):
            return []
        causes = {
            "the trainers were waited for in vain": self._absences.has_given_up,
            "the stop asked for no drain": not self._log_state.stop_drains,
            "the stop's time is up": self._is_past_deadline(now) or self.may_undo(now),
            "no new version has come for too long": self._must_save(now),
        }
        why = next((cause for cause, holds in causes.items() if holds), "they can reach no trainer")
        return [Notice(logging.INFO, f"The drain ends with {unseen:,} samples unseen, as {why}")]

    def _has_drained(self, progress: ProgressChecked, now: Instant) -> bool:
        everybody_heard = self._log_state.count_ranks().opened >= self._config.simulation.ranks > 0
        # After a stop, a rank that was declared may never come; one that is coming has had its time.
        everybody_heard |= progress.served_s - (self._findable_from or 0.0) > FIND_KEEPER_S
        drain, awaited, feeders = self._drain, self._membership.awaited, progress.undrained
        are_sent = drain.has_left_feeders(feeders or [], self._rounds.takers(), progress.served_s)
        self.last_samples = everybody_heard and feeders is not None and are_sent
        taking_part = self._rounds.statuses() if self.last_samples else []
        are_used = drain.has_left_stagers(awaited, taking_part, progress.served_s)
        latest = self._membership.heartbeat - 1  # that can have been answered
        if not (self.last_samples and are_used and all(seen.status for seen in awaited.values())):
            self._held_at = latest
        self._held_at = min(self._held_at, latest)
        # Answers count however late they come, as they always may behind a slow link.
        answered = min((seen.status.heartbeat for seen in awaited.values() if seen.status), default=latest)
        self._empty_heartbeats = answered - self._held_at
        statuses = self._membership.answering(now.awake)
        lacks_trainer = drain.awaits_a_trainer(statuses, progress.saved, progress.served_s)
        return self._empty_heartbeats >= EMPTY_HEARTBEATS and not lacks_trainer

    def _time_training_on(self, served_s: float, now: Instant) -> list[ShutdownEffect]:
        """Time counts while a trainer is alive and in reach, and only once an update has followed it."""
        if self.phase is not ShutdownPhase.TRAINING_ON:
            self._served_s = served_s
            return []
        nodes = (status.node for status in self._membership.answering(now.awake))
        has_trainer = any(node.active or any(each.version >= 0 for each in node.absent) for node in nodes)
        if has_trainer and self._served_s is not None:
            self._unshown_s += served_s - self._served_s
        self._served_s = served_s if has_trainer else None
        if self._updates_seen == self._log_state.training_on_updates:
            return []
        shown_s, self._unshown_s = self._unshown_s, 0.0
        self._updates_seen = self._log_state.training_on_updates
        return [NoteTrainingOn(shown_s)]

    def _has_trained_enough(self) -> bool:
        if not (length := self.train_on):
            return True
        versions, seconds = self._log_state.surviving_training_on(self._commit_log.version)
        return 0 < length.versions <= versions or 0 < length.seconds <= seconds

    def _is_training_on_cut(self, now: Instant) -> bool:
        has_left = self._log_state.left_with >= max(0, self._commit_log.version)
        return not (self._has_trained_enough() or has_left or self._is_stopped(now))

    def _cannot_train_on(self, now: Instant) -> bool:
        """A first stager may yet come, and load a save."""
        return (bool(self._membership.seen) and self._has_nothing_left()) or self._has_stalled(now)

    def _has_nothing_left(self) -> bool:
        statuses = [seen.status for seen in self._membership.seen.values()]
        return self._empty_heartbeats >= EMPTY_HEARTBEATS and not any(s and s.samples.seen for s in statuses)

    def _still_s(self, now: Instant) -> float:
        """How long there has been no new version, since the stop was asked for and with trainers at hand."""
        return now.awake - max(self._rounds.decided_at, self._asked_at, self._awaited_at)

    def _batch_s(self) -> float:
        return max((status.gradients.compute_s for status in self._rounds.statuses()), default=0.0)

    def _has_stalled(self, now: Instant) -> bool:
        patience_s = max(TRAIN_ON_PATIENCE_S + 3 * self._batch_s(), self._log_state.stop_patience_s or 0)
        if any(each.node.active for each in self._rounds.statuses()):  # it may yet be found to be busy
            patience_s = max(patience_s, 2 * self._config.run.lost_after_s)
        return min(self._still_s(now), now.awake - self._cut_off_at) > patience_s

    def _is_past_deadline(self, now: Instant) -> bool:
        """By the time of day, so that the next leader keeps to the same deadline."""
        deadline = self._log_state.stop_deadline
        return deadline is not None and now.wall >= deadline
