"""How a replica goes from one version to another: by an update, by a snapshot, or back to its copy.

Each method takes it that the replica has just been checked (replica.py), and so is as it should be, or blank.
"""

from typing import Literal

from headrace.core.messages import (
    Keep,
    Load,
    Reached,
    Update,
)
from headrace.core.stored.records import Decision
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.departure import Departure
from headrace.protocol.replica.gradients import OwnGradients
from headrace.protocol.replica.held import HeldVersion, Integrity
from headrace.protocol.replica.repeats import Repeats
from headrace.protocol.replica.replica_events import Effects

CHANGED_ON_LOADING = (
    "A snapshot changed on being loaded: keep all of the model's, optimizer's and "
    "scheduler's state in their state_dict."
)
NOT_FINITE = (
    "The weights of version {} are not finite, so it is not saved, and training goes back to the last "
    "checkpoint: lower the learning rate, and see `headrace status`."
)


class Moves:
    def __init__(
        self, held: HeldVersion, gradients: OwnGradients, departure: Departure, has_on_version: bool
    ) -> None:
        self._held, self._gradients, self._departure = held, gradients, departure
        self._has_on_version, self.repeats = has_on_version, Repeats()
        self.fingerprint = 0  # as it last told its stager
        self.decision: Decision | None = None  # the latest that it has applied
        self._outvotes = 0

    def report(self, answers: bool) -> Reached:
        if not self._held.has_version:
            return Reached(-1, self._held.state, answers)
        version, repeats = self._held.version, self.repeats
        return Reached(
            version, self._held.state, answers, repeats.can_repeat(version), repeats.is_repeated(version)
        )

    # Forward.

    def apply(self, update: Update) -> Effects:
        decision = update.decision
        follows = (decision.version - 1, decision.base_state) == (self._held.version, self._held.state)
        if self._can_repeat(self._held.version) and not follows:  # I3: it may be the record that is wrong
            self._held.hear_of(update.newest)
            return [self.report(answers=True)]
        if (
            not self._held.has_version
            or decision.version != self._held.version + 1  # I12: a trainer moves by one version
            or decision.base_state != self._held.state  # I3: a replica that lost the vote is not built on
            or decision.fingerprint not in (0, self.fingerprint)  # I3: other hyperparameters give other bits
        ):
            return self._on_mismatch()
        self._held.integrity = Integrity.CHANGING
        if self.repeats.can_repeat(decision.version):  # it has gone back, and its hooks have run already
            return [ev.RepeatUpdate(update)]
        return [*self.repeats.before(update), ev.ApplyUpdate(update)]

    def on_applied(self, applied: ev.UpdateApplied, now: float) -> Effects:
        if applied.refused:
            return self.put_back("changed")
        if self.repeats.note_first(applied.update, applied.state):
            return [ev.RepeatUpdate(applied.update)]
        return self._move_on(applied.update, applied.state, now)

    def repeat(self, update: Update) -> Effects:
        if not self._can_repeat(update.decision.version):
            return [self.report(answers=True)]
        self._held.integrity = Integrity.CHANGING
        return [*self._gradients.spoil(), ev.RepeatUpdate(update)]

    def on_repeated(self, repeated: ev.UpdateRepeated, now: float) -> Effects:
        agrees = self.repeats.note_second(repeated.state)
        if not agrees:  # I3: of two results that differ, neither is trusted
            return self.put_back("not_reproducible")
        if repeated.update.decision.version > self._held.version:
            return self._move_on(repeated.update, repeated.state, now)
        self._held.integrity = Integrity.VERIFIED
        return [self.report(answers=True)]

    def _move_on(self, update: Update, state: int, now: float) -> Effects:
        self.decision, version = update.decision, update.decision.version
        self._held.hear_of(update.newest)
        effects = self._reach(version, state, "update")
        # A gradient that counts hears so before its update; one that has not heard yet came too late.
        outcome = self._gradients.outcome
        in_step = outcome is not None and outcome.version == version
        if not in_step:  # I11: a trainer whose gradient came too late does not take itself to be on time
            return effects
        self._gradients.stay_on_time(now)
        return effects

    def load(self, load: Load) -> Effects:
        if self._held.has_version:
            self._held.integrity = Integrity.CHANGING
        return [*self.repeats.drop(), ev.LoadSnapshot(load), ev.ReadDigest(load)]

    def on_digest(self, message: Load | Keep, state: int) -> Effects:
        if isinstance(message, Load) and state != message.state:  # C2: what was loaded is the version's
            return [ev.RaiseError(CHANGED_ON_LOADING)]
        if state == message.state:
            if isinstance(message, Load) and message.decision:
                self.decision = message.decision
            return self._reach(message.version, state, "load")
        if self._held.integrity is Integrity.UNVERIFIED and state != self._held.state:
            return self.put_back("changed")
        self._held.state = state
        self._departure.note_record(message.version, message.state)
        return self._on_mismatch()

    def _reach(self, version: int, state: int, how: Literal["load", "update"]) -> Effects:
        is_news = how == "load" or version > self._held.furthest
        self._held.version, self._held.state, self._held.integrity = version, state, Integrity.VERIFIED
        self._held.furthest = version
        effects = [
            *self._gradients.note_move(),
            self.report(answers=True),
            *self._departure.aim_at(version, state),
        ]
        if how == "load":
            self._departure.note_record(version, state)
            self._held.note_load()
        if self._has_on_version and is_news:
            self._held.distrust()
            effects.append(ev.CallOnVersion(version, how))
        return effects

    # Back.

    def go_back(self, version: int) -> Effects:
        return self.put_back("unconfirmed") if self._can_repeat(version) else [self.report(answers=True)]

    def _can_repeat(self, version: int) -> bool:
        return self._held.has_version and version == self._held.version and self.repeats.can_repeat(version)

    def put_back(self, why: ev.WhyPutBack, postponed: ev.NeedsCheck | None = None) -> Effects:
        effects: Effects = []
        if self._gradients.is_submitting:  # I3: a gradient from changed weights is never submitted
            effects = self._gradients.withdraw()
        self._held.integrity = Integrity.CHANGING
        has_copy = self.repeats.copy_for(self._held.version) is not None
        return [*effects, *self._gradients.spoil(), ev.PutCopyBack(why, has_copy, postponed)]

    def on_put_back(self, done: ev.CopyPutBack) -> Effects:
        job, copy, version = done.job, self.repeats.copy_for(self._held.version), self._held.version
        effects: Effects = []
        self._held.state, self._held.integrity = done.state, Integrity.BLANK
        self._held.hear_of(version)
        if copy and copy.state == done.state:
            self._held.version, self._held.integrity = copy.version, Integrity.VERIFIED
            if job.why in ("not_reproducible", "interrupted"):  # it does not try that step again as it leaves
                effects += self._departure.aim_at(*copy)
                self._departure.note_record(*copy)
        effects.append(self.report(answers=job.why == "unconfirmed"))
        if done.error:
            return [*effects, ev.RaiseError(done.error)]
        text = (
            f"Nobody could confirm version {version}, so this trainer has gone back to the one before."
            if job.why == "unconfirmed"
            else f"An update of version {version} was interrupted, so it will be made again or reloaded."
        )
        return [ev.WarnUser(text), *effects]

    def give_up_version(self) -> Effects:
        """Its weights have overflowed. So have all replicas', and once none is left, the run is restored."""
        effects = [*self._gradients.withdraw(), *self._gradients.spoil(), *self.repeats.drop()]
        text = NOT_FINITE.format(self._held.version)
        # No digest is 0, so its stager cannot tell it to keep what it has.
        self._held.state, self._held.integrity = 0, Integrity.BLANK
        return [ev.WarnUser(text), *effects, Reached(-1, 0, answers=False, has_overflowed=True)]

    def _on_mismatch(self) -> Effects:
        """The replica is not what an Update or a Keep takes it for."""
        is_outvoted = self._held.has_version and self._departure.is_outvoted
        self._outvotes += is_outvoted
        effects: Effects = []
        if is_outvoted and self._outvotes.bit_count() == 1:  # ever more rarely
            text = (
                f"Version {self._departure.version} came out otherwise here than in the two computations on "
                f"record (time {self._outvotes}), so it will be reloaded. If that recurs, a step hook or the "
                "scheduler is not reproducible, or this node is faulty."
            )
            effects.append(ev.WarnUser(text))
        self._held.integrity = Integrity.BLANK
        return [*effects, self.report(answers=True)]
