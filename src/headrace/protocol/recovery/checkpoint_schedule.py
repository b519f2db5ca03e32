"""When the leader commits a checkpoint and from which donors, and when it restores the latest one.

checkpoint.py gets one attempt onto two keepers' disks. The commit is then appended to the log, behind its
version. The first commit is version 0. One with versions that only a single replica has computed first waits
for a second replica, if there may be one (late_votes.py).

The run is restored when no replica is left, or none can be trusted. A restore is never begun while a commit
is on its way into the commit pointer, and a snapshot from before a restore is never committed, so neither can
overtake the other (C4, C5). A replica that is only absent is waited for (absences.py). If trainers are left
that can no longer be brought up to date, what they hold is committed first, so that the restore undoes only
the versions that they lack (I20). So is the state of a majority that disputes a version.

A resumed run may take other hyperparameters, but only at a version that is a commit's state. There too a
script's own weights may be committed as the next version, just as version 0 was (replica/first_weights.py).
Until that commit is in the pointer the run is as it was.
"""

import logging
from collections import Counter
from dataclasses import dataclass
from enum import Enum, auto
from random import Random

from msgspec.structs import replace

from headrace.core.chunks import MOST_SHARES
from headrace.core.config import Config
from headrace.core.files import transfer_time_s
from headrace.core.layout import Member, ModelSpec
from headrace.core.messages import Snapshot, Status
from headrace.core.messages.rounds import RunWeights
from headrace.core.records import Commit, Decision, FileRef, FirstWeights, Phase, Version
from headrace.protocol.effects import Instant, Notice, RecordState
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import Append, FileSegment
from headrace.protocol.log.late_votes import (
    can_catch_up,
    is_any_absent,
    is_any_behind,
    is_any_computing,
)
from headrace.protocol.recovery.absences import Absences, Awaited, describe
from headrace.protocol.recovery.checkpoint import (
    Checkpoint,
    CheckpointEvent,
    CheckpointPhase,
    Described,
    DonorLost,
    DonorsSurveyed,
    Enter,
    GiveUp,
    StartCollecting,
    StopCollecting,
)
from headrace.protocol.replica.first_weights import Choice, choose, fits, is_held
from headrace.protocol.round.coordinator import Coordinator, ProposeRestore, Restored
from headrace.protocol.run.membership import Membership, SetModel

FIRST_TIMEOUT_S = 1.0  # for donors to save. It doubles until they do, as a save may take any time.
SHORT_OF_VOTES_S = 2.0  # before that is worth telling
MOST_LATE_SHARE = 0.5  # of the interval between commits: how long one waits for a second replica's vote
RETRY_S = 0.2
MOST_FAILED_CALLS = 2  # in a row to one donor, before it counts as cut off from the leader
NO_STATE_ANYWHERE_S = 1.0
LEAST_SHARE_BYTES = 16 << 20  # a smaller one saves its trainer less than a further donor risks
TIDY_S = 1.0  # after a commit, for every keeper to hear of it and remove the files before it

# A restore cures replicas that split evenly by accident. A step that is not reproducible splits them again at
# once, and the run would throw its samples away for ever. Only time tells it from a burst of accidents, and
# short rounds split many times in a second. So after this many splits, over this long and with no commit
# between them, the trainers are dismissed. New ones may try at once, since the fault may have passed, but are
# on probation until two agree, or for this long: their first split dismisses them, so that a launcher still
# gives up, and what one computes alone is not committed.
MOST_SPLITS, LONGEST_BURST_S = 5, 15.0
PROBATION_S = 60.0
NOT_REPRODUCIBLE = (
    "The optimizer's step is not reproducible, as replicas keep splitting evenly and nothing is kept: make "
    "its step hooks and the scheduler give the same bits everywhere, with the same number of threads and no "
    "random numbers but PyTorch's on the CPU, or else replace the faulty machine."
)


# Events.


@dataclass(slots=True)
class Outlook:
    """What the schedule is told at each heartbeat."""

    statuses: list[Status]  # of the stagers that are answering
    keepers: list[int]  # those that are answering, the leader included
    ruined: FileRef | None  # a checkpoint of which no keeper has a good copy
    frozen: bool  # no further update will be made
    final: bool  # the run closes once the current version is saved or, failing that, undone
    past_deadline: bool  # the user has said not to wait any longer for a trainer that is busy
    missing: FileRef | None = None  # a checkpoint of which no keeper in reach has a good copy


@dataclass(slots=True)
class ConsiderCommit:
    outlook: Outlook


@dataclass(slots=True)
class ConsiderRestore:
    """Follows `ConsiderCommit`, whose effects may have shown that the replicas are split."""

    outlook: Outlook


@dataclass(slots=True)
class CheckpointRead:
    """Answers `ReadCheckpoint`."""

    found: bool


@dataclass(slots=True)
class DigestLookedUp:
    """Answers `LookUpDigest`. The digest is 0 if no keeper has that record any more."""

    version: int
    state: int


ScheduleEvent = (
    ConsiderCommit | ConsiderRestore | CheckpointEvent | CheckpointRead | DigestLookedUp | Restored
)


# Effects.


@dataclass(slots=True)
class AskDonors:
    """Open an attempt's links, and ask each donor for a share of this version or of a later one."""

    machine: Checkpoint
    donors: list[Member]
    version: int
    state: int  # see WantSnapshot, as for the next
    overrules: bool


@dataclass(slots=True)
class ReleaseDonors:
    """Their shares are no longer needed. A keeper that is still collecting from another may finish."""


@dataclass(slots=True)
class CloseAttempt:
    """Close all of its links."""


@dataclass(slots=True)
class ReadCheckpoint:
    """Read a copy through, from any keeper, and check it."""

    file: FileRef


@dataclass(slots=True)
class LookUpDigest:
    """In the ledger. It is asked for at each heartbeat until it is answered."""

    version: int


ScheduleEffect = (
    AskDonors | StartCollecting | StopCollecting | ReleaseDonors | CloseAttempt | ReadCheckpoint
    | LookUpDigest | RecordState | ProposeRestore | SetModel | Append | FileSegment | Notice
)  # fmt: skip


class RestorePhase(Enum):
    NONE = auto()
    READING = auto()  # the latest checkpoint, to be sure that there is a good copy
    DECIDING = auto()  # the version that restores it


@dataclass(slots=True)
class _CommitAttempt:
    machine: Checkpoint
    version: int
    model: ModelSpec | None
    weights: FirstWeights | None
    asked_at: float  # by the monotonic clock
    in_dispute: bool  # it saves what is sound, so the restore waits for it
    overrules: bool


@dataclass(slots=True)
class _Stored:
    """A checkpoint that is on the keepers' disks, and not entered yet."""

    attempt: _CommitAttempt
    snapshot: Snapshot
    at: float

    @property
    def on_record_to(self) -> int:
        """The last version whose digest on record it rests on."""
        return self.snapshot.version - self.attempt.overrules


class CheckpointSchedule:
    def __init__(
        self,
        commit_log: CommitLog,
        membership: Membership,
        rounds: Coordinator,
        config: Config,
        copies: int,
        random: Random,
        now: Instant,
    ) -> None:
        """The other three machines are only read. A checkpoint must be synced on `copies` keepers."""
        self._commit_log, self._membership, self._rounds = commit_log, membership, rounds
        self._config, self._copies, self._random = config, copies, random
        self.error = ""  # with which trainers are dismissed
        self.ruin = ""  # outlasts those trainers, for people to see; one that has the state may still come
        self.absences = Absences(commit_log, membership, config, now.awake)
        self.waiting_for = ""  # replicas, in words for people
        self._retry_at = 0.0  # for a commit or a restore
        self._is_unconfirmed = False  # a minority holds the current version, and the deadline has passed
        # Commits.
        self._attempt: _CommitAttempt | None = None
        self._stored: _Stored | None = None
        self._is_pressing = False  # a trainer that leaves, the run's end or a lost checkpoint needs a commit
        self._entered = commit_log.pointer.commit  # the latest, which may not be in the commit pointer yet
        # The time of day only carries the interval across a change of leader, and only ever shortens it.
        age_s = max(0.0, now.wall - self._entered.time) if self._entered else 0.0
        self._due_at = now.monotonic + config.training.checkpoint_every_s - age_s
        self._timeout_s = FIRST_TIMEOUT_S
        self._overdue = -1  # the version of a save that was given up on, and will do if it still comes
        self._most_shares = MOST_SHARES  # halved by each failure, since one donor alone risks least
        self._suspects: list[int] = []  # the donors that the last failure was put down to
        self._failed_calls: Counter[int] = Counter()  # by stager that answers by way of its relays
        self.is_cut_from_donors = False  # from all of them, so another keeper might do better
        self.lacks_after: int | None = None  # see LeaderReach
        self._switched = False  # away from slow donors. That is done once a commit, as all may be as slow.
        self._missing: FileRef | None = None  # the latest checkpoint, while it has to be saved again
        self._can_save_again = False  # a trainer may still have its state
        self._is_held: bool | None = None  # see RunWeights
        self._missing_from = 0.0  # after it was saved again, the keepers need a while to see that
        # Restores.
        self.restore_phase = RestorePhase.NONE
        self._restoring = (-1, -1)  # from which version, and to which checkpoint
        self._replica_seen_at = now.awake
        self._salvaged: set[int] = set()  # the versions that have been tried since a replica was last seen
        self._looked_up: dict[int, int] = {}  # digests from before this term, by version
        self._split_commit, self._splits = -1, 0
        self._probation = -1, float("-inf")  # from which version, and until when
        self._is_dismissing = False  # the trainers that keep splitting, until none is left
        self._first_split_at = 0.0  # since that commit

    @property
    def saved(self) -> bool:
        """The current version is a committed checkpoint's state, or there is no version."""
        pointer = self._commit_log.pointer
        if self._phase is CheckpointPhase.STORING or self._entered != pointer.commit or self._rounds.deciding:
            return False
        if pointer.decision is None or pointer.commit is None:
            return True
        if self._commit_log.is_overruled:
            return False
        # I16: a run does not close on a checkpoint that is gone while a trainer can save it again.
        if pointer.commit.file == self._missing and self._can_save_again:
            return False
        return pointer.is_saved

    @property
    def is_missing(self) -> bool:
        """No keeper in reach has a good copy of the latest checkpoint, and it has not been saved again."""
        commit = self._commit_log.pointer.commit
        return commit is not None and commit.file == self._missing

    @property
    def model_may_change(self) -> bool:
        """No trainer with the run's hyperparameters has come since the stagers started, as after a resume.

        In a run that has never trained, it is enough that none is there now.
        """
        model = self._rounds.layout.model
        if model != self._commit_log.log_state.layout.model:  # a change is on its way to the stagers
            return True
        statuses = self._rounds.last_statuses()
        has_served = not self._is_untrained and any(status.has_served_model for status in statuses)
        return model is not None and not (has_served or is_held(statuses))

    @property
    def weights(self) -> RunWeights:
        commit, log_state = self._commit_log.pointer.commit, self._commit_log.log_state
        first = commit.first_weights if commit else FirstWeights()
        is_changing = (
            self._commit_log.is_starting_afresh or self._rounds.layout.model != log_state.layout.model
        )
        has_closed = log_state.resumes > (first.resumes if first else 0)
        return RunWeights(first, has_closed, None if is_changing else self._is_held)

    def _offering_weights(self, statuses: list[Status]) -> list[Status]:
        """Those whose first weights may take the place of the run's state now."""
        model, decision, weights = self._rounds.layout.model, self._commit_log.pointer.decision, self.weights
        # I20: first weights replace nothing that is unsaved, or that a live trainer may hold.
        if not (model and decision and self.saved and weights.is_held is False):
            return []
        return [
            each
            for each in statuses
            if each.model and each.weights
            if choose(each.weights, each.model, model, decision, weights) is Choice.OFFER
        ]

    @property
    def _is_untrained(self) -> bool:
        decision = self._commit_log.pointer.decision
        return decision is not None and decision.is_untrained

    @property
    def unchecked(self) -> int | None:
        """The version of a checkpoint that waits for a second replica's vote, before it is committed."""
        return self._stored.snapshot.version if self._stored else None

    @property
    def _phase(self) -> CheckpointPhase:
        return self._attempt.machine.phase if self._attempt else CheckpointPhase.ENDED

    @property
    def _is_under_way(self) -> bool:
        attempt = self._attempt if self._phase is not CheckpointPhase.ENDED else None
        if stored := self._stored:
            attempt = stored.attempt if self._is_undisputed(stored, self._rounds.first_disputed) else None
        return attempt is not None and (attempt.in_dispute or not self._rounds.disputed)

    @property
    def _newest_saved(self) -> int:
        """The latest version that a checkpoint has the state of."""
        restored_at, _ = self._commit_log.log_state.restore
        if self._entered is None:
            return -1
        newest = max(self._entered.file.number, restored_at)
        return newest - 1 if self._entered.file == self._missing else newest

    def step(self, event: ScheduleEvent, now: Instant) -> list[ScheduleEffect]:
        match event:
            case ConsiderCommit(outlook):
                return self._consider_commit(outlook, now)
            case ConsiderRestore(outlook):
                return self._consider_restore(outlook, now) + self._note_wait(outlook, now)
            case CheckpointRead(found):
                return self._on_read(found, now)
            case DigestLookedUp(version, state):
                self._looked_up[version] = state
                return []
            case Restored():
                self.restore_phase, self._replica_seen_at = RestorePhase.NONE, now.awake
                return []
            case DonorLost(donor, link_failed=True):
                self._failed_calls[donor] += 1
            case DonorLost(donor) | Described(donor):
                self._failed_calls.pop(donor, None)
        return self._step_attempt(event, now)

    def _donors(self, statuses: list[Status]) -> list[Status]:
        """The stagers that have a trainer with the current version's state or, before version 0, any."""
        if self._rounds.disputed or self._is_unconfirmed:
            return []
        return [s for s in statuses if s.replicas or (self._commit_log.pointer.decision is None and s.model)]

    def _majority(self) -> int:
        """The digest that overrules the first disputed version's, or 0."""
        rounds, version = self._rounds, self._rounds.first_disputed
        if version is None:
            return 0
        return rounds.late_votes.find_majority(rounds.last_statuses(), version, rounds.digest_of)

    def _overrulers(self, statuses: list[Status]) -> list[Status]:
        """The stagers that have an active trainer with that state."""
        state = self._majority()
        return [s for s in statuses if state and any(c.is_active and c.state == state for c in s.computed)]

    def _is_ruined(self, outlook: Outlook) -> bool:
        commit = self._commit_log.pointer.commit
        return commit is not None and outlook.ruined == commit.file

    # Commits.

    def _consider_commit(self, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        pointer, statuses, final = self._commit_log.pointer, outlook.statuses, outlook.final
        short_s = self._rounds.unconfirmed_s(now.awake)
        self._is_unconfirmed = outlook.past_deadline and short_s > self._config.run.lost_after_s
        donors = self._donors(statuses)
        for stager in self._failed_calls.keys() - {status.stager for status in statuses}:
            del self._failed_calls[stager]
        failed_calls = (self._failed_calls[donor.stager] for donor in donors or self._overrulers(statuses))
        self.is_cut_from_donors = min(failed_calls, default=0) >= MOST_FAILED_CALLS
        is_needed = final or any(status.active or status.model for status in statuses)
        is_ending = self._commit_log.log_state.phase is Phase.DRAINING
        self.absences.survey(statuses, bool(donors), is_needed or is_ending, outlook.past_deadline, now.awake)
        if donors or not is_needed:
            self._replica_seen_at, self._salvaged = now.awake, set()
        if donors:
            self._looked_up = {}
        is_known = len(statuses) == len(self._membership.awaited) and not self.absences.holding_more_than(-1)
        self._is_held = is_held(statuses) or (False if is_known else None)
        self._missing = outlook.missing if now.awake >= self._missing_from else None
        holders = self.absences.holding_more_than(self._commit_log.version - 1) if final else []
        self._can_save_again = bool(donors or holders)
        effects = self._watch(donors, outlook, now) + self._consider_other_model(outlook, now)
        committed = pointer.commit.file.number if pointer.commit else -1
        is_left = any(status.leaving > committed for status in statuses)
        self._is_pressing = final or is_left or self._is_ruined(outlook) or self._rounds.disputed
        effects += self._enter_if_checked(now)
        due = self._is_pressing or now.monotonic >= self._due_at
        due = due or (self.is_missing and any(status.leavers for status in statuses))
        wanted = (due and not self.saved) or (pointer.decision is None and not outlook.frozen)
        if donors and wanted and self._can_ask(self._commit_log.version, now):
            effects += self._ask(donors, self._commit_log.version, outlook, now)
        if self._phase is CheckpointPhase.ASKING or any(status.blank for status in statuses):
            effects.append(RecordState())  # a stager gives out only a snapshot whose digest is on record
        return effects

    def _consider_other_model(self, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        """Take the model of the trainers that wait with another than the run's: that of most."""
        current = self._rounds.layout.model
        if current is None or outlook.frozen or self._commit_log.log_state.layout.model != current:
            return []
        if offering := self._offering_weights(outlook.statuses):
            ((model, _),) = Counter(status.model for status in offering).most_common(1)
            donors = [status for status in offering if status.model == model]
            return self._ask(donors, -1, outlook, now) if self._can_ask(-1, now) else []
        offered = (status.model for status in outlook.statuses if status.model and not status.weights)
        wanted = Counter(each for each in offered if each != current and fits(each, current, self.weights))
        if not (wanted and self.model_may_change and len(outlook.statuses) == len(self._membership.awaited)):
            return []
        if not self.saved:  # a trainer may yet return with a later state, and else a restore comes first
            return []
        ((model, _),) = wanted.most_common(1)
        text = f"Training goes on from version {self._commit_log.version} with {model.hyperparameters}"
        return [Notice(logging.INFO, text), SetModel(model)]

    def _can_ask(self, version: int, now: Instant) -> bool:
        busy = self._phase is not CheckpointPhase.ENDED or self._entered != self._commit_log.pointer.commit
        return not (busy or self._stored or 0 <= version <= self._newest_saved or now.awake < self._retry_at)

    def _ask(
        self, donors: list[Status], version: int, outlook: Outlook, now: Instant, majority: int = 0
    ) -> list[ScheduleEffect]:
        """Begins an attempt with some of these donors. With a `majority`, it is for that digest."""
        effects = self._close()
        model = donors[0].model if version < 0 else self._rounds.layout.model
        nbytes = 3 * model.nbytes if model else 0  # with Adam's two moments
        donors = [donor for donor in donors if donor.stager not in self._suspects] or donors
        shares = max(1, min(nbytes // LEAST_SHARE_BYTES, self._most_shares, len(donors)))
        chosen = self._random.sample(donors, 1 if version < 0 else shares)  # before version 0, states differ
        # All must save the same version. Asked for the next, each does so just after its update.
        version += len(chosen) > 1 and self._is_moving(donors, outlook, now)
        # A trainer moves on as soon as it has saved, so a slow one would never have the latest version ready.
        if len(chosen) == 1 and self._newest_saved < self._overdue < version:
            version = self._overdue
        saving_s = transfer_time_s(nbytes) - transfer_time_s(0)
        working_s = 3 * max(donor.compute_s for donor in chosen) + 4 * self._membership.patience_s
        answer_by = now.awake + (self._timeout_s + working_s + saving_s)
        machine = Checkpoint([donor.stager for donor in chosen], self._copies, answer_by, now.awake)
        in_dispute, overrules = self._rounds.disputed, majority != 0
        self._attempt = _CommitAttempt(
            machine, version, chosen[0].model, chosen[0].weights, now.monotonic, in_dispute, overrules
        )
        members = [self._membership.seen[donor.stager].member for donor in chosen]
        ask = AskDonors(machine, members, version, majority or self._digest_of(version), overrules)
        return [*effects, ask, *self._watch(donors, outlook, now)]

    def _is_moving(self, donors: list[Status], outlook: Outlook, now: Instant) -> bool:
        """Whether another version is likely to be decided soon."""
        if donors and all(donor.leaving >= 0 for donor in donors):  # I18: those who leave make no version
            return False
        round_s = 4 * max((donor.compute_s for donor in donors), default=0.0) + self._membership.patience_s
        return not outlook.frozen and now.awake - self._rounds.decided_at < round_s

    def _watch(self, donors: list[Status], outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        """Closes an attempt that can no longer lead to a commit, and tells any other who is answering."""
        if self._attempt is None or self._phase is CheckpointPhase.ENDED:
            return []
        machine = self._attempt.machine
        stale = machine.snapshot is not None and not self._is_new(machine.snapshot)
        ahead = self._attempt.version > self._commit_log.version
        if stale or (ahead and not self._is_moving(donors, outlook, now)):
            return self._close()
        could_switch = not self._switched and any(donor.stager not in machine.donors for donor in donors)
        silent = self._membership.silent(now.awake) | set(machine.donors).difference(self._membership.seen)
        return self._step_attempt(DonorsSurveyed(silent, outlook.keepers, could_switch), now)

    def _step_attempt(self, event: CheckpointEvent, now: Instant) -> list[ScheduleEffect]:
        if (attempt := self._attempt) is None:
            return []
        effects: list[ScheduleEffect] = []
        for effect in attempt.machine.step(event, now.awake):
            match effect:
                case Enter(snapshot):
                    self._stored = _Stored(attempt, snapshot, now.awake)
                    effects += [ReleaseDonors(), *self._enter_if_checked(now)]
                case GiveUp():
                    effects += self._on_given_up(attempt, effect, now)
                case _:
                    effects.append(effect)
        return effects

    def _close(self) -> list[ScheduleEffect]:
        attempt, self._attempt = self._attempt, None
        return [CloseAttempt()] if attempt else []

    def _on_given_up(self, attempt: _CommitAttempt, why: GiveUp, now: Instant) -> list[ScheduleEffect]:
        shares = len(attempt.machine.donors)
        self._retry_at = now.awake + RETRY_S
        self._most_shares, self._suspects = max(1, shares // 2), why.suspects
        self._switched |= why.slow
        if why.overdue:  # a trainer answers only between its steps
            self._timeout_s *= 2
        self._overdue = attempt.version if why.overdue and shares == 1 else -1
        return [Notice(logging.DEBUG, f"Giving up a checkpoint from {shares} donors: {why}"), *self._close()]

    def _enter_if_checked(self, now: Instant) -> list[ScheduleEffect]:
        if (stored := self._stored) is None:
            return []
        if stored.attempt.overrules and stored.snapshot.state != self._majority():  # more votes have come
            self._stored = None
            return []
        # I3: a step that only one replica took is not committed while another may yet check it.
        if self._is_new(stored.snapshot) and self._awaits_a_vote(stored, now):
            return []
        self._stored = None
        return self._on_stored(stored.attempt, stored.snapshot, now)

    def _is_undisputed(self, stored: _Stored, disputed: int | None) -> bool:
        return disputed is None or stored.on_record_to < disputed

    def _awaits_a_vote(self, stored: _Stored, now: Instant) -> bool:
        """One that is merely due may be a little late. One that presses awaits only active replicas."""
        rounds, statuses, waited_s = self._rounds, self._rounds.last_statuses(), now.awake - stored.at
        disputes = rounds.late_votes.find_disputes(statuses, rounds.digest_of)
        if not self._is_undisputed(stored, min(disputes, default=rounds.first_disputed)):
            return True
        version = rounds.late_votes.unchecked_in(stored.on_record_to, statuses, rounds.digest_of)
        if version is None:
            return False
        log_state = self._commit_log.log_state
        is_overdue = any(at and now.wall >= at for at in (log_state.stop_deadline, log_state.stop_undo_at))
        # The trainer that comes back first may be the faulty one (I3). A stop's deadline ends that wait.
        if self._is_on_probation(now) and not is_overdue:
            return True
        config = self._config
        late_s = MOST_LATE_SHARE * config.training.checkpoint_every_s
        if waited_s > (config.run.lost_after_s if self._is_pressing else late_s):
            return False
        if len(statuses) < len(self._membership.members) or is_any_behind(statuses, version):
            return True
        if self._is_pressing:
            return False
        held = [absent.version for status in statuses for absent in status.absent]
        held += self.absences.unreached(now.awake).values()
        return any(can_catch_up(statuses, each, version) for each in held)

    def _on_stored(self, attempt: _CommitAttempt, snapshot: Snapshot, now: Instant) -> list[ScheduleEffect]:
        self._retry_at, self._overdue = now.awake + RETRY_S, -1
        self._timeout_s = max(FIRST_TIMEOUT_S, self._timeout_s / 2, 2 * attempt.machine.saving_s)
        self._most_shares = min(2 * len(attempt.machine.donors), MOST_SHARES)
        self._suspects, self._switched = [], False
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
        is_untrained = snapshot.version < 0 and (self._entered is None or self._is_untrained)
        if snapshot.version < 0 and (offered := attempt.weights):
            replacement = max(offered.replacement, first_weights.replacement)
            first_weights = replace(
                offered, replacement=replacement, resumes=self._commit_log.log_state.resumes
            )
        self._entered = Commit(
            snapshot.file,
            snapshot.state,
            now.wall,
            used_since,
            attempt.overrules,
            is_untrained,
            first_weights,
        )
        text = f"Committing version {snapshot.file.number}, from {snapshot.share.parts} shares"
        effects.append(Notice(logging.INFO, text))
        if snapshot.version >= 0:
            return [*effects, Append(self._entered), FileSegment()]
        number = snapshot.file.number
        first = Version(Decision(number, restores=number, replaces=not is_untrained), [], now.wall)
        return [*effects, Append(first), Append(self._entered), SetModel(attempt.model), FileSegment()]

    def _may_start_afresh(self, attempt: _CommitAttempt) -> bool:
        """The new model's trainer is still there, and no update of the old one can be under way (I1)."""
        rounds, log_state = self._rounds, self._commit_log.log_state
        offering = self._offering_weights(rounds.last_statuses())
        is_wanted = any((each.model, each.weights) == (attempt.model, attempt.weights) for each in offering)
        is_idle = not rounds.deciding and rounds.round.planned is None and not is_held(rounds.last_statuses())
        return is_wanted and is_idle and log_state.phase is not Phase.CLOSING

    def _is_new(self, snapshot: Snapshot) -> bool:
        if self._entered is None:
            return snapshot.version < 0
        # C4: no commit is made during a restore, which would go back behind it.
        if self.restore_phase is not RestorePhase.NONE:
            return False
        if snapshot.version < 0:  # C4: first weights follow a saved version, and take the next number
            return (
                snapshot.file.number
                == max(self._entered.file.number, self._commit_log.log_state.restore[0]) + 1
            )
        if self._entered.overrules and self._commit_log.log_state.restore[0] < self._entered.file.number:
            return False
        if snapshot.version <= self._newest_saved:  # C4: commits move forward, and none is of an undone one
            return False
        return snapshot.version <= self._commit_log.version

    # Restores.

    def _consider_restore(self, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        commit, statuses, ruined = self._commit_log.pointer.commit, outlook.statuses, self._is_ruined(outlook)
        donors = self._donors(statuses)
        # I20: a state that is far behind can be saved only once its digest has been read from the ledger.
        if not donors and (unknown := self._unknown_digest(statuses)) and self.absences.is_patient:
            self._replica_seen_at = now.awake
            return [LookUpDigest(unknown)]
        best = None if donors else self._worth_salvaging(statuses)
        disputed, is_patient = self._rounds.first_disputed, self.absences.is_patient
        at_hand = best[0] if best else self._newest_saved
        is_lacking = not any(s.replicas for s in statuses) and self.absences.is_out_of_reach(
            at_hand, now.awake
        )
        self.lacks_after = at_hand if is_lacking else None
        if (
            self._awaited(at_hand)  # I20: it is only busy
            or (is_patient and any(s.lacks and s.catching_up for s in statuses))
            or (is_patient and disputed and is_any_computing(statuses, disputed))
        ):
            self._replica_seen_at = now.awake
        gone = not donors and now.awake - self._replica_seen_at > self._wait_for_replicas_s(statuses)
        no_good_replica = gone or self._rounds.disputed
        if no_good_replica and ruined and commit:
            self.error = self.ruin = (
                f"Checkpoint {commit.file.name} is damaged or missing on every keeper and "
                "no trainer has its state: put a good copy back in a keeper's checkpoint directory."
            )
            return []
        self._is_dismissing &= any(status.active for status in statuses)
        self.error = NOT_REPRODUCIBLE if self._is_dismissing else ""
        is_still_so = self._is_on_probation(now) if self.ruin == NOT_REPRODUCIBLE else ruined
        self.ruin = self.ruin if is_still_so and (self._is_dismissing or not donors) else ""
        if not no_good_replica or self.saved:
            return []
        if self._is_under_way:  # a commit may yet come of that attempt
            return []
        holders = self._overrulers(statuses) if is_patient or disputed not in self._salvaged else []
        if disputed and holders:  # I20: what a majority holds is committed first, whatever is on record
            holder = min(holders, key=lambda each: each.stager in self._suspects)
            return self._salvage(disputed, holder, outlook, now, self._majority())
        # I20: a split is not even while a replica that holds a sound version has yet to vote.
        if disputed and not gone and (self._awaited(self._newest_saved) or is_any_behind(statuses, disputed)):
            return []
        if gone and best:  # I20: what a trainer that is left behind holds is committed first
            return self._salvage(*best, outlook, now)
        is_coming = self.absences.is_any_on_its_way(self._newest_saved, statuses, now.awake)
        # I20: however near a stop's deadline is, a keeper that reaches the trainers first gets its turn.
        if not self._rounds.disputed and is_coming:
            return []
        return self._begin_restore(now)

    def _awaited(self, version: int) -> list[Awaited]:
        """Those who may hold a later version than this. In a dispute, only those who could change its end."""
        awaited, rounds = self.absences.holding_more_than(version), self._rounds
        disputed = rounds.first_disputed
        if disputed is None or is_any_absent(rounds.last_statuses(), disputed, self._majority()):
            return awaited
        return [each for each in awaited if each.is_node]

    def _salvage(
        self, version: int, holder: Status, outlook: Outlook, now: Instant, majority: int = 0
    ) -> list[ScheduleEffect]:
        if version <= self._newest_saved:  # its commit is on its way into the pointer
            return []
        effects, self._stored = self._close(), None  # any other attempt is for a version that is to be undone
        if not self._can_ask(version, now) or self.restore_phase is not RestorePhase.NONE:
            return effects
        self._salvaged.add(version)
        self._overdue = -1
        return effects + self._ask([holder], version, outlook, now, majority)

    def _wait_for_replicas_s(self, statuses: list[Status]) -> float:
        """A restore throws work away, so first give a paused or lagging replica its chance."""
        everyone_blank = len(statuses) == len(self._membership.seen) and all(
            status.blank == status.trainers and not (status.lacks or status.behind) for status in statuses
        )
        return NO_STATE_ANYWHERE_S if everyone_blank else 0.6 * self._config.run.lost_after_s

    def _worth_salvaging(self, statuses: list[Status]) -> tuple[int, Status] | None:
        """The latest version that an active trainer or a stager still holds, if it is not saved, and where.

        One whose digest the leader lacks gets a single try, since its stager may not know that either.
        """
        if self._commit_log.is_overruled:
            return None
        doubtful_from = self._rounds.first_disputed or self._commit_log.version
        held = [
            (version, status)
            for status in statuses
            for version, state in status.behind
            if self._newest_saved < version < doubtful_from
            if state in (0, self._digest_of(version) or state)
            if version not in self._salvaged or (self._digest_of(version) and self.absences.is_patient)
        ]
        base = self._commit_log.version - 1
        # I20: a deadline undoes only the step that is unconfirmed, if a stager has kept the version before.
        if self._is_unconfirmed and self._newest_saved < base < doubtful_from and base not in self._salvaged:
            held += [(base, status) for status in statuses if status.has_base and status.version > base]
        return max(held, key=lambda each: each[0], default=None)

    def _digest_of(self, version: int) -> int:
        """Of a version before the current one, or 0 if it is not known."""
        return self._commit_log.states.get(version) or self._looked_up.get(version, 0)

    def _unknown_digest(self, statuses: list[Status]) -> int:
        """The latest unsaved version that a trainer holds, whose digest has yet to be looked up; or 0."""
        unsaved = range(self._newest_saved + 1, self._commit_log.version)
        held = {version for status in statuses for version, _ in status.behind if version in unsaved}
        unknown = (each for each in held - self._looked_up.keys() if each not in self._commit_log.states)
        return max(unknown, default=0)

    def _note_wait(self, outlook: Outlook, now: Instant) -> list[ScheduleEffect]:
        before, self.waiting_for, seen = self.waiting_for, "", self._membership.seen
        is_ending = self._commit_log.log_state.phase is Phase.DRAINING
        if self._rounds.unconfirmed_s(now.awake) > SHORT_OF_VOTES_S:
            self.waiting_for = self.absences.describe_vote()
        elif self.is_cut_from_donors:
            self.waiting_for = "a checkpoint: let the keepers' machines connect to the trainers' nodes"
        elif slow := set(self._rounds.round.extended_for(SHORT_OF_VOTES_S, now.awake)) & seen.keys():
            nodes = ", ".join(sorted(seen[stager].member.name for stager in slow))
            self.waiting_for = (
                f"a slow trainer on {nodes} to catch up: end it if the run is better without it"
            )
        elif self._overrulers(outlook.statuses):
            self.waiting_for = f"version {self._rounds.first_disputed} to be saved as most trainers got it"
        elif not self._donors(outlook.statuses) and (unknown := self._unknown_digest(outlook.statuses)):
            self.waiting_for = f"the ledger's record of version {unknown + 1}: start any keeper that is down"
        elif is_ending or any(status.active or status.model for status in outlook.statuses):
            later = self._awaited(self._newest_saved)
            if any(status.weights for status in outlook.statuses):
                later = later or self.absences.holding_more_than(-1)
            awaited = later or [each for each in self.absences.awaited if is_ending and not each.is_node]
            self.waiting_for = describe(awaited) if awaited else self._describe_catching_up(outlook, now)
        return (
            [Notice(logging.INFO, f"Waiting for {self.waiting_for}")]
            if self.waiting_for and not before
            else []
        )

    def _describe_catching_up(self, outlook: Outlook, now: Instant) -> str:
        """Empty unless the run stands still because even the foremost trainer has updates to apply."""
        held = [
            (each.version, status.stager)
            for status in outlook.statuses
            for each in status.computed
            if each.is_active and not each.is_past
        ]
        version, stager = max(held, default=(-1, 0))
        restored_at, _ = self._commit_log.log_state.restore
        is_still = now.awake - self._rounds.decided_at > SHORT_OF_VOTES_S
        if not (is_still and restored_at <= version < self._commit_log.version - 1):
            return ""
        return (
            f"a trainer on {self._membership.seen[stager].member.name} to catch up from version {version} to "
            f"{self._commit_log.version}: leave it running, as no other that answers is further"
        )

    def _begin_restore(self, now: Instant) -> list[ScheduleEffect]:
        """Only to the latest commit, and only if a good copy has just been read (C5)."""
        commit = self._commit_log.pointer.commit
        if commit is None or self.restore_phase is not RestorePhase.NONE or now.awake < self._retry_at:
            return []
        if self._entered != commit:  # C5: a restore waits for a commit that is on its way into the pointer
            return []
        self.restore_phase = RestorePhase.READING
        self._restoring = self._commit_log.version, commit.file.number
        return [ReadCheckpoint(commit.file)]

    def _on_read(self, found: bool, now: Instant) -> list[ScheduleEffect]:
        (version, checkpoint), rounds = self._restoring, self._rounds
        self._retry_at = now.awake + RETRY_S
        statuses = self._membership.answering(now.awake)
        revived = self._donors(statuses) or self._commit_log.version != version
        if not rounds.disputed:  # a holder may have been heard of while the checkpoint was being read
            awaited = self.absences.holding_more_than(self._newest_saved)
            revived = revived or bool(awaited or self._worth_salvaging(statuses))
        elif self.absences.is_patient and self._overrulers(statuses):
            revived = True
        if (
            not found  # C5: a version never restores a checkpoint that cannot be read
            or revived
            or rounds.deciding
            or self._commit_log.stopped
        ):
            self.restore_phase = RestorePhase.NONE
            return []
        self.restore_phase = RestorePhase.DECIDING
        is_split = rounds.first_disputed is not None
        why = f"{'Replicas are evenly split on' if is_split else 'No trainer holds'} version {version}"
        if self._commit_log.is_overruled:
            why = f"Most replicas got version {checkpoint} otherwise than the one that was first"
        notice = Notice(logging.WARNING, f"{why}; going back to {checkpoint}")
        return [notice, *(self._count_split(checkpoint, now) if is_split else ()), ProposeRestore()]

    def _is_on_probation(self, now: Instant) -> bool:
        version, until = self._probation
        return now.awake < until and self._rounds.late_votes.agreed <= version

    def _count_split(self, checkpoint: int, now: Instant) -> list[ScheduleEffect]:
        if checkpoint != self._split_commit:
            self._split_commit, self._splits, self._first_split_at = checkpoint, 0, now.awake
        self._splits += 1
        if not self._is_on_probation(now):
            if self._splits < MOST_SPLITS:
                return []
            if now.awake - self._first_split_at < LONGEST_BURST_S:  # I18: passing faults turn no trainer away
                return []
        self._probation, self._split_commit = (self._commit_log.version, now.awake + PROBATION_S), -1
        self._is_dismissing, self.error, self.ruin = True, NOT_REPRODUCIBLE, NOT_REPRODUCIBLE
        return [Notice(logging.ERROR, NOT_REPRODUCIBLE)]
