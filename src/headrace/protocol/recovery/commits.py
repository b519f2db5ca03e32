"""When the leader commits a checkpoint, and from which donors.

checkpoint.py gets one attempt onto two keepers' disks. The commit is then appended to the log, behind its
version. The first commit is version 0.
"""

import logging
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from headrace.core.layout import ModelSpec
from headrace.core.messages import Snapshot, Status
from headrace.core.settings.config import Config
from headrace.core.stored.records import Commit, Decision, FileRef, FirstWeights, Phase, Retraining, Version
from headrace.core.transfer.chunks import MOST_SHARES
from headrace.core.transfer.files import transfer_time_s
from headrace.protocol.effects import Instant, Notice, RecordState
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import Append, FileSegment, KeepCheckpoint
from headrace.protocol.recovery.absences import Absences
from headrace.protocol.recovery.checkpoint import (
    Checkpoint,
    CheckpointEvent,
    CheckpointPhase,
    Described,
    DonorLost,
    DonorsSurveyed,
    Enter,
    GiveUp,
)
from headrace.protocol.recovery.offers import Offers
from headrace.protocol.recovery.schedule_events import (
    AskDonors,
    CloseAttempt,
    Outlook,
    ReleaseDonors,
    ScheduleEffect,
)
from headrace.protocol.recovery.takeovers import Takeover, after_replacement, takeover_in
from headrace.protocol.replica.first_weights import is_held, needs_rewriting
from headrace.protocol.round.coordinator import Coordinator
from headrace.protocol.run.membership import Membership, SetModel

FIRST_TIMEOUT_S = 1.0  # for donors to save. It doubles until they do, as a save may take any time.
RETRY_S = 0.2
MOST_FAILED_CALLS = 2  # in a row to one donor, before it counts as cut off from the leader
AVOIDED_S = 120.0  # a donor that a failure was put down to, while there are others
LEAST_SHARE_BYTES = 16 << 20  # a smaller one saves its trainer less than a further donor risks
TIDY_S = 1.0  # after a commit, for every keeper to hear of it and remove the files before it


@dataclass(slots=True)
class _CommitAttempt:
    machine: Checkpoint
    version: int
    model: ModelSpec | None
    weights: FirstWeights | None
    asked_at: float  # by the monotonic clock
    takeover: Takeover | None
    nodes: tuple[str, ...] = ()  # the donors'
    stored: Snapshot | None = None  # from when it is on enough disks until it is entered
    stored_at: float = 0.0
    awaits_checkers: bool = True  # until a stop's deadline


class Commits:
    def __init__(
        self,
        commit_log: CommitLog,
        membership: Membership,
        rounds: Coordinator,
        config: Config,
        copies: int,
        random: Random,
        is_restoring: Callable[[], bool],
        now: Instant,
    ) -> None:
        self._commit_log, self._membership, self._rounds = commit_log, membership, rounds
        self._config, self._copies, self._random = config, copies, random
        self._is_restoring = is_restoring
        self.offers = Offers(commit_log, rounds)
        self.takeover: Takeover | None = None  # that a new trainer is waiting for
        self.is_state_lost = False  # no trainer has it, and every copy of the latest checkpoint is damaged
        self._retry_at = 0.0  # for a commit or a restore
        self._attempt: _CommitAttempt | None = None
        self._entered = commit_log.pointer.commit  # the latest, which may not be in the commit pointer yet
        # The time of day only carries the interval across a change of leader, and only ever shortens it.
        age_s = max(0.0, now.wall - self._entered.time) if self._entered else 0.0
        self._due_at = now.monotonic + config.training.checkpoint_every_s - age_s
        self._timeout_s = FIRST_TIMEOUT_S
        self._overdue = -1  # the version of a save that was given up on, and will do if it still comes
        self._most_shares = MOST_SHARES  # halved by each failure, since one donor alone risks least
        self._suspects: dict[int, float] = {}  # the donors that failures were put down to, and when
        self._has_failed = False  # an attempt has, through its donors, since the last commit
        self._failed_calls: Counter[int] = Counter()  # by stager that answers by way of its relays
        self.is_cut_from_donors = False  # from all of them, so another keeper might do better
        self._switched = False  # away from slow donors. That is done once a commit, as all may be as slow.
        self._missing: FileRef | None = None  # the latest checkpoint, while it has to be saved again
        self._can_save_again = False  # a trainer may still have its state
        self._missing_from = 0.0  # after it was saved again, the keepers need a while to see that

    @property
    def saved(self) -> bool:
        """The current version is a committed checkpoint's state, or there is no version."""
        pointer = self._commit_log.pointer
        if self._phase is CheckpointPhase.STORING or self._entered != pointer.commit or self._rounds.deciding:
            return False
        if pointer.decision is None or pointer.commit is None:
            return True
        # I16: a run does not close on a checkpoint that is gone while a trainer can save it again.
        if pointer.commit.file == self._missing and self._can_save_again:
            return False
        return pointer.is_saved

    @property
    def _may_be_replaced(self) -> bool:
        return self.saved or (self.is_state_lost and self.takeover is not None)

    @property
    def pauses_rounds(self) -> bool:
        """From a retrain's offer until the stagers have its model."""
        return (
            self.takeover is not None or self._rounds.layout.model != self._commit_log.log_state.layout.model
        )

    @property
    def is_missing(self) -> bool:
        """No keeper in reach has a good copy of the latest checkpoint, and it has not been saved again."""
        commit = self._commit_log.pointer.commit
        return commit is not None and commit.file == self._missing

    @property
    def _phase(self) -> CheckpointPhase:
        if self._attempt and self._attempt.stored:
            return CheckpointPhase.STORING
        return self._attempt.machine.phase if self._attempt else CheckpointPhase.ENDED

    @property
    def is_under_way(self) -> bool:
        """An attempt may yet lead to a commit."""
        return self._phase is not CheckpointPhase.ENDED

    @property
    def is_landing(self) -> bool:
        """A commit is on its way into the commit pointer."""
        return self._entered != self._commit_log.pointer.commit

    @property
    def newest_saved(self) -> int:
        """The latest version that a checkpoint has the state of."""
        restored_at, _ = self._commit_log.log_state.restore
        if self._entered is None:
            return -1
        newest = max(self._entered.file.number, restored_at)
        return newest - 1 if self._entered.file == self._missing else newest

    def donors(self, statuses: list[Status]) -> list[Status]:
        """The stagers that have a trainer with the current version's state or, before version 0, any."""
        if self._rounds.is_stuck:
            return []
        return [
            s
            for s in statuses
            if s.node.replicas or (self._commit_log.pointer.decision is None and s.offer.model)
        ]

    def awaited_checkers(self, since: float) -> list[str]:
        """The nodes for which a stored checkpoint has been waiting since then, or longer."""
        attempt = self._attempt
        if not (attempt and attempt.stored and attempt.awaits_checkers and attempt.stored_at <= since):
            return []
        return self._rounds.checkers.holding_up_commit(attempt.stored.version, attempt.nodes)

    def is_ruined(self, outlook: Outlook) -> bool:
        commit = self._commit_log.pointer.commit
        return commit is not None and outlook.ruined == commit.file

    def is_backing_off(self, now: Instant) -> bool:
        return now.awake < self._retry_at

    def back_off(self, now: Instant) -> None:
        self._retry_at = now.awake + RETRY_S

    def step(self, event: CheckpointEvent, now: Instant) -> list[ScheduleEffect]:
        match event:
            case DonorLost(donor, link_failed=True):
                self._failed_calls[donor] += 1
            case DonorLost(donor) | Described(donor):
                self._failed_calls.pop(donor, None)
        return self._step_attempt(event, now)

    def consider(self, outlook: Outlook, absences: Absences, now: Instant) -> list[ScheduleEffect]:
        pointer, statuses, final = self._commit_log.pointer, outlook.statuses, outlook.final
        donors = self.donors(statuses)
        for stager in self._failed_calls.keys() - {status.stager for status in statuses}:
            del self._failed_calls[stager]
        failed_calls = (self._failed_calls[donor.stager] for donor in donors)
        self.is_cut_from_donors = min(failed_calls, default=0) >= MOST_FAILED_CALLS
        self._missing = outlook.missing if now.awake >= self._missing_from else None
        holders = absences.holding_more_than(self._commit_log.version - 1) if final else []
        self._can_save_again = bool(donors or holders)
        self.takeover = next(filter(None, (takeover_in(each, self._commit_log) for each in statuses)), None)
        effects = self._watch(donors, outlook, now) + self._consider_other_model(outlook, now)
        if self.takeover and self.takeover.source:
            effects.append(KeepCheckpoint(self.takeover.source.version))
        committed = pointer.commit.file.number if pointer.commit else -1
        is_left = any(status.node.leaving > committed for status in statuses)
        due = final or is_left or self.is_ruined(outlook) or now.monotonic >= self._due_at
        due = (
            due
            or self.takeover is not None
            or (self.is_missing and any(status.node.leavers for status in statuses))
        )
        wanted = (due and not self.saved) or (pointer.decision is None and not outlook.frozen)
        if donors and wanted and self.can_ask(self._commit_log.version, now):
            effects += self._ask(donors, self._commit_log.version, outlook, now)
        if self._phase is CheckpointPhase.ASKING or any(status.catch_up.blank for status in statuses):
            effects.append(RecordState())  # a stager gives out only a snapshot whose digest is on record
        return effects

    def _consider_other_model(self, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        """Take the model of the trainers that wait with another than the run's: that of most."""
        current = self._rounds.layout.model
        if current is None or outlook.frozen or self._commit_log.log_state.layout.model != current:
            return []
        if offering := self.offers.offering_weights(outlook.statuses, self._may_be_replaced):
            ((model, _),) = Counter(status.offer.model for status in offering).most_common(1)
            donors = [status for status in offering if status.offer.model == model]
            return self._ask(donors, -1, outlook, now) if self.can_ask(-1, now) else []
        model = self.offers.other_model(outlook.statuses, current)
        if model is None or len(outlook.statuses) != len(self._membership.awaited):
            return []
        if not self.saved:  # a trainer may yet return with a later state, and else a restore comes first
            return []
        text = f"Training goes on from version {self._commit_log.version} with {model.hyperparameters}"
        return [Notice(logging.INFO, text), SetModel(model)]

    def can_ask(self, version: int, now: Instant) -> bool:
        busy = self.is_under_way or self.is_landing
        return not (busy or 0 <= version <= self.newest_saved or self.is_backing_off(now))

    def salvage(
        self, holder: Status, version: int, state: int, outlook: Outlook, now: Instant
    ) -> list[ScheduleEffect]:
        """Asks for just this version, which is older than the current one. `state` is its digest, or 0."""
        self._overdue = -1
        return self._ask([holder], version, outlook, now, state)

    def _ask(
        self, donors: list[Status], version: int, outlook: Outlook, now: Instant, state: int = 0
    ) -> list[ScheduleEffect]:
        """Begins an attempt with some of these donors."""
        effects = self.close()
        model = donors[0].offer.model if version < 0 else self._rounds.layout.model
        nbytes = 3 * model.nbytes if model else 0  # with Adam's two moments
        donors = self._likeliest(donors, outlook, now)
        shares = max(1, min(nbytes // LEAST_SHARE_BYTES, self._most_shares, len(donors)))
        chosen = self._random.sample(donors, 1 if version < 0 else shares)  # before version 0, states differ
        # All must save the same version. Asked for the next, each does so just after its update.
        version += len(chosen) > 1 and self._is_moving(donors, outlook, now)
        # A trainer moves on as soon as it has saved, so a slow one would never have the latest version ready.
        if len(chosen) == 1 and self.newest_saved < self._overdue < version:
            version = self._overdue
        saving_s = transfer_time_s(nbytes) - transfer_time_s(0)
        working_s = 3 * max(donor.gradients.compute_s for donor in chosen) + 4 * self._membership.patience_s
        answer_by = now.awake + (self._timeout_s + working_s + saving_s)
        stagers = [donor.stager for donor in chosen]
        machine = Checkpoint(stagers, self._copies, answer_by, now.awake, self._missing)
        first, takeover = chosen[0], takeover_in(chosen[0], self._commit_log) if version < 0 else None
        self._attempt = _CommitAttempt(
            machine, version, first.offer.model, first.offer.weights, now.monotonic, takeover
        )
        members = [self._membership.seen[donor.stager].member for donor in chosen]
        self._attempt.nodes = tuple(member.node for member in members)
        ask = AskDonors(machine, members, version, state or self._commit_log.states.get(version, 0))
        ask.source, ask.serial = self._source_for(self._attempt), self._commit_log.pointer.serial
        return [*effects, ask, *self._watch(donors, outlook, now)]

    def _likeliest(self, donors: list[Status], outlook: Outlook, now: Instant) -> list[Status]:
        """Those that have not lately failed, or else failed first. One that answers may be out of reach."""
        suspects = self._suspects = {s: at for s, at in self._suspects.items() if now.awake < at + AVOIDED_S}
        first = min(suspects.get(donor.stager, -math.inf) for donor in donors)
        donors = [donor for donor in donors if suspects.get(donor.stager, -math.inf) == first]
        donors = [donor for donor in donors if donor.stager not in self._rounds.relieved] or donors
        return [donor for donor in donors if self._has_failed and donor.stager in outlook.relays] or donors

    def _source_for(self, attempt: _CommitAttempt) -> FileRef | None:
        """The checkpoint of which a new trainer is to make its first weights, if any."""
        if attempt.takeover:
            return attempt.takeover.source.commit.file if attempt.takeover.source else None
        own, model, runs = attempt.weights, attempt.model, self._rounds.layout.model
        if attempt.version >= 0 or self.offers.is_untrained or not (own and model and runs and self._entered):
            return None
        return self._entered.file if needs_rewriting(own, model, runs, self.offers.weights) else None

    def _is_moving(self, donors: list[Status], outlook: Outlook, now: Instant) -> bool:
        """Whether another version is likely to be decided soon."""
        are_all_leaving = all(donor.node.leaving >= 0 for donor in donors)
        if donors and are_all_leaving:  # I18: those who leave make no version
            return False
        round_s = (
            4 * max((donor.gradients.compute_s for donor in donors), default=0.0)
            + self._membership.patience_s
        )
        return not (outlook.frozen or self.takeover) and now.awake - self._rounds.decided_at < round_s

    def _watch(self, donors: list[Status], outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        """Closes an attempt that can no longer lead to a commit, and tells any other who is answering."""
        if self._attempt is None or self._phase is CheckpointPhase.ENDED:
            return []
        machine = self._attempt.machine
        stale = machine.snapshot is not None and not self._is_new(machine.snapshot)
        ahead = self._attempt.version > self._commit_log.version
        # No share is given out before its digest is known, and that takes a replica.
        is_unvouched = self._rounds.is_stuck or not (donors or self._rounds.vote.state)
        is_in_vain = is_unvouched and self._attempt.version >= self._commit_log.version > 0
        if stale or is_in_vain or (ahead and not self._is_moving(donors, outlook, now)):
            return self.close()
        if self._attempt.stored:
            if outlook.past_deadline:
                self._attempt.awaits_checkers = False
            return self._enter_once_checked(self._attempt, self._attempt.stored, now)
        could_switch = not self._switched and any(donor.stager not in machine.donors for donor in donors)
        silent = self._membership.silent(now.awake) | set(machine.donors).difference(self._membership.seen)
        seen = [self._membership.seen.get(donor) for donor in machine.donors if donors and not self._switched]
        asked = [each.status for each in seen if each and each.status]
        frozen = frozenset(each.stager for each in asked if each.node.absent and not each.node.active)
        return self._step_attempt(DonorsSurveyed(silent, outlook.keepers, could_switch, frozen), now)

    def _step_attempt(self, event: CheckpointEvent, now: Instant) -> list[ScheduleEffect]:
        if (attempt := self._attempt) is None or attempt.stored:
            return []
        effects: list[ScheduleEffect] = []
        for effect in attempt.machine.step(event, now.awake):
            match effect:
                case Enter(snapshot):
                    attempt.stored, attempt.stored_at = snapshot, now.awake
                    effects += [ReleaseDonors(), *self._enter_once_checked(attempt, snapshot, now)]
                case GiveUp():
                    effects += self._on_given_up(attempt, effect, now)
                case _:
                    effects.append(effect)
        return effects

    def close(self) -> list[ScheduleEffect]:
        attempt, self._attempt = self._attempt, None
        return [CloseAttempt()] if attempt else []

    def _on_given_up(self, attempt: _CommitAttempt, why: GiveUp, now: Instant) -> list[ScheduleEffect]:
        shares = len(attempt.machine.donors)
        self.back_off(now)
        self._most_shares = max(1, shares // 2)
        self._suspects |= dict.fromkeys(why.suspects, now.awake)
        self._has_failed |= bool(why.suspects)
        self._switched |= why.slow
        if why.overdue:  # a trainer answers only between its steps
            self._timeout_s *= 2
        self._overdue = attempt.version if why.overdue and shares == 1 else -1
        return [Notice(logging.DEBUG, f"Giving up a checkpoint from {shares} donors: {why}"), *self.close()]

    def _enter_once_checked(
        self, attempt: _CommitAttempt, snapshot: Snapshot, now: Instant
    ) -> list[ScheduleEffect]:
        # I3: nothing that builds on a disputed version is committed.
        if 0 < self._rounds.disputes.first_disputed <= snapshot.version:
            return []
        if self.awaited_checkers(now.awake):  # I3: nor on a step that a second node has yet to check
            return []
        attempt.stored = None
        return self._on_stored(attempt, snapshot, now)

    def _on_stored(self, attempt: _CommitAttempt, snapshot: Snapshot, now: Instant) -> list[ScheduleEffect]:
        self.back_off(now)
        self._overdue = -1
        self._timeout_s = max(FIRST_TIMEOUT_S, self._timeout_s / 2, 2 * attempt.machine.saving_s)
        self._most_shares = min(2 * len(attempt.machine.donors), MOST_SHARES)
        self._suspects = {s: at for s, at in self._suspects.items() if s not in attempt.machine.donors}
        self._has_failed = self._switched = False
        effects: list[ScheduleEffect] = []
        if not self._is_new(snapshot) or self._commit_log.log_state.closed:
            return effects
        # I1: a new model does not take the number of a round that is under way.
        if snapshot.version < 0 and self._entered and not self._may_start_afresh(attempt):
            return effects
        if snapshot.file == self._missing:  # the very file is back, so its commit stands
            self._missing, self._missing_from = None, now.awake + transfer_time_s(snapshot.file.nbytes)
            return [*effects, Notice(logging.WARNING, f"Checkpoint {snapshot.file.name} was saved again")]
        every_s = self._config.training.checkpoint_every_s
        self._due_at = max(attempt.asked_at + every_s, now.monotonic + min(TIDY_S, every_s / 2))
        used_since = self._commit_log.used_since(snapshot.file.number)
        first_weights = (self._entered and self._entered.first_weights) or FirstWeights()
        is_untrained = snapshot.version < 0 and (self._entered is None or self.offers.is_untrained)
        if snapshot.version < 0 and (offered := attempt.weights):
            replacement = max(offered.replacement, first_weights.replacement)
            first_weights = replace(
                offered, replacement=replacement, resumes=self._commit_log.log_state.resumes
            )
        number, takeover = snapshot.file.number, attempt.takeover
        first = Decision(number, restores=number, replaces=not is_untrained)
        retraining = self._entered.retraining if self._entered else Retraining()
        if takeover:
            latest, is_untrained = self._commit_log.pointer.history[-1], takeover.is_untrained
            undone = latest.used - (takeover.source.used if takeover.source else 0)
            first = replace(first, continues=takeover.continues, undone_samples=undone)
            retraining = takeover.record(number, latest)
        elif snapshot.version < 0 and first.replaces and not self._source_for(attempt):
            latest = self._commit_log.pointer.history[-1]
            first = replace(first, continues=-1, undone_samples=latest.used)
            retraining = after_replacement(number, latest)
        self._entered = Commit(
            snapshot.file,
            snapshot.state,
            now.wall,
            used_since,
            untrained=is_untrained,
            first_weights=first_weights,
            retraining=retraining,
            has_updates=self._has_updates(attempt, snapshot),
        )
        text = f"Committing version {snapshot.file.number}, from {snapshot.share.parts} shares"
        effects.append(Notice(logging.INFO, text))
        if snapshot.version >= 0:
            return [*effects, Append(self._entered), FileSegment()]
        version = Version(first, [], now.wall)
        return [*effects, Append(version), Append(self._entered), SetModel(attempt.model), FileSegment()]

    def _has_updates(self, attempt: _CommitAttempt, snapshot: Snapshot) -> bool | None:
        """A commit that only holds another's state has that one's history."""
        if attempt.takeover:
            return attempt.takeover.source.commit.has_updates if attempt.takeover.source else False
        restored_at, _ = self._commit_log.log_state.restore
        is_a_copy = snapshot.version == restored_at or self._source_for(attempt)
        return self._entered.has_updates if self._entered and is_a_copy else snapshot.version >= 0

    def _may_start_afresh(self, attempt: _CommitAttempt) -> bool:
        """The new model's trainer is still there, and no update of the old one can be under way (I1)."""
        rounds, log_state = self._rounds, self._commit_log.log_state
        offering = self.offers.offering_weights(rounds.last_statuses(), self._may_be_replaced)
        is_wanted = any(
            (each.offer.model, each.offer.weights) == (attempt.model, attempt.weights) for each in offering
        )
        is_idle = not rounds.deciding and rounds.round.planned is None
        is_free = attempt.takeover.is_sound if attempt.takeover else not is_held(rounds.last_statuses())
        return is_wanted and is_idle and is_free and log_state.phase is not Phase.CLOSING

    def _is_new(self, snapshot: Snapshot) -> bool:
        if self._entered is None:
            return snapshot.version < 0
        # C4: no commit is made during a restore, which would go back behind it.
        if self._is_restoring():
            return False
        if snapshot.version < 0:  # C4: first weights follow a saved version, and take the next number
            lost = self._commit_log.version if self.is_state_lost else -1
            last = max(self._entered.file.number, self._commit_log.log_state.restore[0], lost)
            return snapshot.file.number == last + 1
        if snapshot.version <= self.newest_saved:  # C4: commits move forward, and none is of an undone one
            return False
        return snapshot.version < (self._rounds.disputes.upheld or self._commit_log.version + 1)
