"""A stager's account of one trainer's replica: the version that it holds, and the one that it was sent.

Each state that it reports is held against the record, as soon as this stager knows that. A replica that has
another *dissents*, and is sent no more updates. Unless that version is beyond dispute, it repeats its step,
puts its copy back, and waits for the leader's ruling (protocol/round/disputes.py).
"""

from collections import deque
from typing import NamedTuple, TypeVar

from headrace.core.messages import (
    Attach,
    Committed,
    GoBack,
    Keep,
    Load,
    MeanArrived,
    Message,
    Reached,
    Repeat,
    Update,
)
from headrace.core.messages.status import Leaver
from headrace.protocol.effects import Buffer
from headrace.protocol.replica import session_events as ev
from headrace.protocol.replica.session_events import Effects, RunFacts
from headrace.protocol.replica.speed import Speed

MoveT = TypeVar("MoveT", bound=Message)


class Dissent(NamedTuple):
    version: int
    on_record: int
    update: ev.UpdateAtHand | None  # which no log may have any longer


class RemoteReplica:
    def __init__(self, attach: Attach, speed: Speed) -> None:
        self._speed, self._trainer = speed, attach.trainer
        self.version, self.state = attach.version, attach.state  # as it last said; version -1 for nothing
        self.sent = attach.version  # what it will hold once it has read its messages
        self.furthest = attach.furthest  # the latest version that it has ever held
        self.has_copy, self.is_repeated = attach.has_copy, attach.is_repeated  # see Reached
        self._has_just_moved = False  # since the last assignment
        self._undone_by = 0  # the latest restore that it has seen undo its version
        # What it has not answered yet: an update, or None for any other message.
        self.owed: deque[ev.UpdateAtHand | None] = deque()
        self._applied: ev.UpdateAtHand | None = None  # the last, until its result is held against the record
        self.checked, self.computed_from = 0, max(0, attach.version)  # see NodeStatus
        self.dissent: Dissent | None = None
        self.skips_ahead = False  # it is sent no more updates, and is to load a snapshot: see UpdateLag
        self._loading: Buffer | None = None  # a snapshot that it may be reading
        self._told_of_mean = 0, 0  # the last MeanArrived: its token, and the slices so far
        self.leaver: Leaver | None = None  # once it has asked to leave
        self._told_committed = Committed(-1)

    @property
    def leaving(self) -> int:
        """The version that it wants committed before it goes, or -1."""
        return self.leaver.version if self.leaver else -1

    @property
    def follows_updates(self) -> bool:
        """It holds a version, and is not loading a snapshot, leaving or dissenting."""
        return self.version >= 0 and self._loading is None and self.leaving < 0 and not self.dissent

    @property
    def disputes(self) -> int:
        """See NodeStatus."""
        return self.dissent.version if self.dissent and self.version < self.dissent.version else 0

    def stays_put(self, run: RunFacts) -> bool:
        """It is leaving, and has been sent the version that it leaves with, or else that is undone."""
        restored_at, checkpoint = run.assignment.recovery.restore if run.assignment else (0, 0)
        is_there = not 0 <= self.sent < self.leaving or checkpoint < self.leaving < restored_at
        return self.leaver is not None and is_there

    def supplied(self, log: tuple[int, int], run: RunFacts) -> int:
        """See NodeStatus. `log` is its stager's newest unbroken run of updates."""
        if self.dissent:
            return run.version
        if self.version < 0 or self._loading is not None or self.skips_ahead or self.stays_put(run):
            return -1
        first, last = log
        return last if first <= self.sent + 1 <= last else self.sent

    def keeps_undone_training(self, run: RunFacts) -> bool:
        """A snapshot would destroy what may be the only copy, for a run that has no more use for it.

        So it is left as it is until the close, at which its loop raises: see trainer/loop/ending.py.
        """
        is_undone = self.version >= 0 and self.sent < self._find_undoing(run)
        return is_undone and run.assignment is not None and run.assignment.recovery.is_final

    def _find_undoing(self, run: RunFacts) -> int:
        """An assignment names only the latest restore, whose checkpoint may be past what an earlier undid."""
        restored_at, checkpoint = run.assignment.recovery.restore if run.assignment else (0, 0)
        return restored_at if checkpoint < self.sent < restored_at else self._undone_by

    def next_update(self, run: RunFacts) -> int:
        """The version whose update it is ready to be sent, for the first time or to repeat it; or 0."""
        if self.dissent:
            return self.dissent.version if self._awaits_disputed_update(self.dissent, run) else 0
        terms = run.vote
        if self.sent == run.version:
            is_able = self.has_copy and not (self.is_repeated or self.owed)
            # One that is in step comes last, so its digest mostly makes the request needless.
            is_able &= not (self._speed.backlog.in_step_for and self._has_just_moved)
            return run.version if terms.wants_repeats and is_able else 0
        has_room = len(self.owed) < run.budget.backlog_updates and not self.skips_ahead
        is_behind = 0 <= self.sent < run.version - terms.is_abandoned
        return self.sent + 1 if has_room and is_behind and not self.stays_put(run) else 0

    def review(self, run: RunFacts) -> None:
        """At each assignment."""
        self.skips_ahead, self._undone_by = self._should_skip(run), self._find_undoing(run)
        following, self._has_just_moved = self.version + 1, False
        self._speed.backlog.note_check(run.vote.is_unchecked(following), following < run.version)

    def _should_skip(self, run: RunFacts) -> bool:
        """Only while another replica is current. Otherwise this one may be the run's best (I20)."""
        has_donor = run.assignment is not None and run.assignment.recovery.has_replica
        is_free = self.follows_updates and not run.closing
        if not (has_donor and is_free):
            return False
        goal = run.version
        if run.vote.unchecked:
            goal = min(goal, run.vote.unchecked)  # I3: it skips no step that it is needed to check
        return self._speed.backlog.is_hopeless(goal - self.version)

    # Moving it. Each of these messages is owed an answer.

    def _move(self, version: int, message: MoveT, update: ev.UpdateAtHand | None = None) -> MoveT:
        self.sent = version
        self.owed.append(update)
        self._check_by_next_update()
        return message

    def send_update(self, at_hand: ev.UpdateAtHand, run: RunFacts, applied_in: int) -> Message:
        """`applied_in` is the latest version that has one of this trainer's gradients."""
        decision, terms = at_hand.decision, run.vote
        is_lone_step = terms.is_lone_step and applied_in == decision.version == run.version
        update = Update(decision, at_hand.offset, run.version, at_hand.token, is_lone_step)
        message = Repeat(update) if decision.version == self.sent else update
        return self._move(decision.version, message, at_hand)

    def load(self, at_hand: ev.SnapshotAtHand, run: RunFacts) -> Load | None:
        version, state = at_hand.snapshot.version, at_hand.snapshot.state
        if version < self.furthest:  # I12: no snapshot takes a trainer back
            return None
        restored_at, _ = run.assignment.recovery.restore if run.assignment else (0, 0)
        if version < restored_at:  # I12: no snapshot from before a restore or new weights is loaded
            return None
        if version <= self.sent:
            return None
        self._loading, self.skips_ahead = at_hand.data, False
        latest = run.assignment.decision if run.assignment else None
        own = latest if latest and (latest.version, latest.main) == (version, self._trainer) else None
        return self._move(version, Load(version, state, at_hand.offset, at_hand.nbytes, at_hand.is_own, own))

    def reconcile(self, run: RunFacts) -> Message | None:
        """Holds what the trainer has against what the run has."""
        assignment = run.assignment
        assert assignment is not None
        if self.owed or (self.leaver and self.sent < max(0, self.leaving) and self.stays_put(run)):
            return None
        self._check(run.version, assignment.state)
        restored_at, checkpoint = assignment.recovery.restore
        if self.dissent and checkpoint < self.dissent.version < restored_at:
            self.dissent = None
        if self.dissent:
            return self._pursue(self.dissent, run)
        if not assignment.state:
            goes_back = assignment.vote.is_abandoned and self.version == run.version and self.has_copy
            return self._move(run.version - 1, GoBack(run.version)) if goes_back else None
        keep, decision = Keep(run.version, assignment.state), assignment.decision
        is_before_restore = decision and decision.restores is not None and self.sent < decision.version
        if self.state == keep.state and (self.sent < 0 or is_before_restore):  # it needs no snapshot
            return self._move(keep.version, keep)
        return None

    def _check(self, version: int, on_record: int) -> None:
        if version != self.version or not on_record or self.dissent:
            return
        if on_record == self.state:
            self.checked = version
        else:
            self.dissent, self.skips_ahead = Dissent(version, on_record, self._applied), False
        self._applied = None

    def _check_by_next_update(self) -> None:
        if self.owed and (update := self.owed[0]):
            self._check(update.decision.version - 1, update.decision.base_state)

    def _awaits_disputed_update(self, dissent: Dissent, run: RunFacts) -> bool:
        """To repeat a step that it took before it attached here, as from a stager that has died since."""
        can_repeat = self.has_copy and not (self.is_repeated or self.owed or self.disputes)
        return can_repeat and dissent.update is None and run.vote.may_dispute(dissent.version)

    def _pursue(self, dissent: Dissent, run: RunFacts) -> Message | None:
        if run.vote.may_dispute(dissent.version):
            if self.disputes:
                return None
            if self.is_repeated:
                return self._move(dissent.version - 1, GoBack(dissent.version))
            if self.has_copy and dissent.update:
                return self.send_update(dissent.update, run, applied_in=0)
            is_lost = run.assignment is None or run.assignment.recovery.update_donors.get(run.me) == 0
            if self._awaits_disputed_update(dissent, run) and not is_lost:
                return None
        return self._move(dissent.version, Keep(dissent.version, dissent.on_record))  # which leaves it blank

    def on_reached(self, reached: Reached, run: RunFacts, now: float) -> None:
        if reached.answers and self.owed:
            update = self.owed.popleft()
            self._applied = update if update and update.decision.version == reached.version else None
            is_load = update is None and reached.version >= 0
            if is_load:
                self.computed_from = reached.version
                self._speed.backlog.note_load(lag := run.version - reached.version)
                self._speed.joining.note_load(lag > run.budget.backlog_updates, now)
            elif reached.version >= 0:
                self._speed.backlog.note_update(run.version - reached.version, bool(self.owed), now)
            self._loading = None  # a Load is sent only when nothing is owed, so this answers it
        if not self.owed or (reached.version < 0 and all(update is not None for update in self.owed)):
            self.sent = reached.version
        self.has_copy, self.is_repeated = reached.has_copy, reached.is_repeated
        self.version, self.state, self._has_just_moved = reached.version, reached.state, True
        self.furthest = max(self.furthest, self.version)
        if self.dissent and not max(0, self.dissent.version - 1) <= self.version <= self.dissent.version:
            self.dissent = None
        self._check_by_next_update()

    # News, which needs no answer.

    def tell_of_mean(self, mean: ev.MeanGrew) -> Effects:
        """A trainer that steps ahead hears of each slice of the newest mean, decided or not."""
        token, told = self._told_of_mean
        ranges = mean.stored[told if token == mean.token else 0 :]
        if not (self.version == self.sent == mean.base and ranges):
            return []
        self._told_of_mean = mean.token, len(mean.stored)
        return [MeanArrived(mean.base, mean.token, mean.offset, ranges)]

    def awaits_commit(self, run: RunFacts) -> bool:
        """It may leave as soon as it wakes, and the keepers or this stager may be gone by then."""
        told = self._told_committed
        is_restored = run.assignment is not None and run.assignment.recovery.restore != told.restore
        return run.closing or max(self.leaving, self.sent) > told.version or is_restored

    def tell_committed(self, run: RunFacts) -> Effects:
        told = self._told_committed
        restore = run.assignment.recovery.restore if run.assignment else told.restore
        version = max(told.version, run.committed)
        state = told.state if version == told.version else 0
        if run.assignment and run.version == version > 0:
            state = run.assignment.state
        replacement = run.assignment.joining.weights.replacement if run.assignment else 0
        founding = run.assignment.recovery.founding if run.assignment and version >= 0 else 0
        self._told_committed = Committed(version, restore, state, replacement, founding)
        return [] if self._told_committed == told else [self._told_committed]
