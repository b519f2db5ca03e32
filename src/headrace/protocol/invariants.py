"""The safety invariants of docs/protocol.md, as a monitor that can be run beside a whole system.

It is told of every message, every sync of a keeper's disk and every swap of the commit pointer, and raises
`InvariantViolation` at the first one that breaks an invariant. It reads no machine's own state, so a machine
cannot fool it by being consistently wrong. The simulator runs it in every seed and scenario. No real process
does, since none sees the whole run, and it remembers everything.

What messages do not show is left to the simulator's own checks: the bytes of an update (I2) or of a file
(C2), the use of memory (I10), and the ledger's fates (I19). I11, I17 and I18 are about progress.
"""

from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field

import msgspec
from pyroaring import BitMap

from headrace.core import messages
from headrace.core.messages import Assignment, Message, Part, Slice, Status
from headrace.core.samples import PutId, Span
from headrace.core.stored.records import (
    CommitPointer,
    FileRef,
    Lost,
    PartialSum,
    Phase,
    Receipts,
    Retraining,
    Segment,
    Version,
)
from headrace.core.stretches import Stretches
from headrace.protocol.replica.batches import between
from headrace.protocol.round.attempt import PARTIAL, is_of_the_mean

PROMPT_S = 0.05  # a stager that answers every heartbeat within this is owed its copy of the mean

Process = Hashable
GradientId = tuple[int, int]  # a trainer, and its count of gradients


class InvariantViolation(Exception):
    def __init__(self, invariant: str, what: str) -> None:
        super().__init__(f"{invariant}: {what}")
        self.invariant = invariant


def require(invariant: str, holds: object, what: str) -> None:
    if not holds:
        raise InvariantViolation(invariant, what)


@dataclass
class _Attempt:
    planned_at: float | None = None
    routes: tuple[object, ...] = ()  # all of the assignment that decides who sums what
    suspected: list[int] = field(default_factory=list)
    partials: set[int] = field(default_factory=set)
    # By stage and first element: checksum and samples.
    means: dict[tuple[int, int], tuple[int, int]] = field(default_factory=dict)
    copied: Stretches = field(default_factory=Stretches)  # the elements that reached a second stager


@dataclass
class _Answers:
    """How one stager has answered one leader's heartbeats."""

    heartbeat: int  # the latest
    prompt_since: float


class Invariants:
    def __init__(self, keepers: int, elements: int) -> None:
        """`elements` is the length of a gradient."""
        self._copies, self._elements = keepers // 2 + 1, elements
        # What is durable.
        self._pointer = CommitPointer()
        self._versions: dict[int, Version] = {}
        self._states: dict[int, int] = {}  # by version, once on record
        self._unseen_again: defaultdict[PutId, BitMap] = defaultdict(BitMap)  # since a retrain
        self._abandoned: defaultdict[PutId, BitMap] = defaultdict(BitMap)  # those, and any fresh again since
        self._retraining = Retraining()
        self._restored_at = 0  # the latest version that is a restore
        self._synced: defaultdict[FileRef, set[int]] = defaultdict(set)  # by which keepers
        self._segments: dict[FileRef, bytes] = {}  # synced, and not yet named
        self._noted: dict[int, int] = {}  # by keeper: the latest commit that the pointer on its disk names
        self._dead: dict[int, float] = {}  # by process: when the pointer first named its death
        self._receipts: dict[int, bytes] = {}  # by partial sum: the last in a segment, since any version
        # Leaders and stagers.
        self._leaders: dict[int, Process] = {}  # by term
        self._heartbeats: defaultdict[int, dict[int, float]] = defaultdict(dict)  # by term: when each went
        self._answers: defaultdict[int, dict[int, _Answers]] = defaultdict(dict)  # by term and stager
        self._statuses: dict[int, Status] = {}  # each stager's latest
        self._sealed: dict[int, PartialSum] = {}
        self._withdrawn: set[int] = set()
        self._scattered: dict[tuple[int, int, int], int] = {}  # checksums, by partial sum and bounds
        self._weights: dict[int, int] = {}  # by partial sum: the samples that its slices were sums over
        self._attempts: defaultdict[int, _Attempt] = defaultdict(_Attempt)
        # Trainers and samples.
        self._trainers: dict[Process, int] = {}
        self._furthest: dict[int, int] = {}  # by trainer: the latest version that it has held
        # By version and state: each computation that gave it, as a trainer and whether it was the second.
        self._computed: defaultdict[tuple[int, int], set[tuple[int, bool]]] = defaultdict(set)
        self._copies_of: dict[int, int] = {}  # by trainer: the version that it may go back to
        self._batches: dict[tuple[int, int], list[Part]] = {}  # by trainer and batch
        self._submitted: dict[GradientId, tuple[messages.Gradient, list[Part]]] = {}
        self._unanswered: dict[int, int] = {}  # by trainer: a gradient that has had no verdict
        self._fates: dict[GradientId, int] = {}  # the version that it is in, or 0 if it was called missed
        self._fresh: dict[int, list[Span]] = {}  # by surviving version
        self._ever_used: defaultdict[PutId, BitMap] = defaultdict(BitMap)
        self._rolled_back: defaultdict[PutId, BitMap] = defaultdict(BitMap)

    # Messages.

    def sent(self, sender: Process, message: Message, now: float) -> None:
        match message:
            case Assignment():
                self._on_assignment(sender, message, now)
            case Slice():
                self._on_slice(message)
            case messages.Update(decision):
                decided = self._versions.get(decision.version)
                require("I2", decided and decided.decision == decision, "an update was not decided")
            case messages.Reached(version, state) if version >= 0:
                trainer = self._trainers[sender]
                furthest = self._furthest.get(trainer, 0)
                is_copy = (version, state) == (self._copies_of.get(trainer), self._states.get(version))
                require("I12", version >= furthest or is_copy, "a trainer went back")
                self._furthest[trainer] = max(version, furthest)
                self._note_computed(trainer, message)
            case messages.Gradient(batch, number):
                trainer = self._trainers[sender]
                parts = self._batches.pop((trainer, batch))
                parts = between(parts, 0, message.samples) if message.samples else parts
                self._submitted[trainer, number] = message, parts
                self._unanswered[trainer] = number
            case messages.Attach(trainer):
                self._trainers[sender] = trainer
                self._note_computed(trainer, message)
            case messages.Withdrawn(_, partial):
                self._withdrawn.add(partial)
            case messages.Load(version, state) | messages.Keep(version, state):
                require("I12", self._states.get(version) == state, "a load is not of its version's state")
            case messages.Snapshot(_, version, state) if version >= 0:
                require("C1", self._states.get(version) == state, "a share's state is not on record")

    def _note_computed(self, trainer: int, held: messages.Reached | messages.Attach) -> None:
        self._computed[held.version, held.state] |= {(trainer, False), (trainer, held.is_repeated)}
        if held.has_copy:
            self._copies_of[trainer] = held.version - 1

    def delivered(self, receiver: Process, message: Message, now: float) -> None:
        match message:
            case messages.GroupReport(statuses, row=row):
                for status in (*statuses, *(row.unpack() if row else ())):
                    self._on_status(receiver, status, now)
            case Slice() if is_of_the_mean(message):
                self._attempts[message.attempt].copied.add(message.lo, message.hi)
            case messages.BatchRef(batch, parts):
                self._batches[self._trainers[receiver], batch] = parts
            case messages.Verdict(number, version):
                self._on_verdict(self._trainers[receiver], number, version)
            case messages.Dismiss("") if (trainer := self._trainers.get(receiver, 0)) in self._unanswered:
                self._on_verdict(trainer, self._unanswered[trainer], 0)

    def _on_assignment(self, sender: Process, assignment: Assignment, now: float) -> None:
        self._leaders.setdefault(assignment.term, sender)  # a relay can only repeat what it was sent
        self._heartbeats[assignment.term].setdefault(assignment.heartbeat, now)
        if decision := assignment.decision:
            decided = self._versions.get(decision.version)
            require("I1", decided and decided.decision == decision, "an undecided version was announced")
        holders = sum(commit >= assignment.recovery.committed for commit in self._noted.values())
        shown_early = assignment.recovery.committed >= 0 and holders < self._copies
        require("C3", not shown_early, "a commit was shown before enough disks led to it")
        if plan := assignment.round.plan:
            attempt = self._attempts[plan.attempt]
            left_out = assignment.round.suspected, assignment.round.relieved
            routes = assignment.term, decision, assignment.epoch, left_out, plan.groups
            if attempt.planned_at is None:
                attempt.planned_at, attempt.routes, attempt.suspected = (
                    now,
                    routes,
                    assignment.round.suspected,
                )
            require("I8", attempt.routes == routes, "two plans have one attempt's number")
            attempt.partials.update(partial for _, partial in plan.partials)

    def _on_status(self, receiver: Process, status: Status, now: float) -> None:
        before = self._statuses.setdefault(status.stager, status)
        if status.number > before.number:
            self._statuses[status.stager] = status
            went_back = status.term < before.term or status.version < before.version
            require("I14", not went_back, "a stager went back to an older assignment")
        for partial in status.gradients.partials:
            require("I6", self._sealed.setdefault(partial.id, partial) == partial, "a sealed sum changed")
        if receiver == self._leaders[status.term]:
            answers = self._answers[status.term].setdefault(status.stager, _Answers(status.heartbeat, now))
            if status.heartbeat > answers.heartbeat:
                if self._is_late(status.term, answers, now):
                    answers.prompt_since = now
                answers.heartbeat = status.heartbeat

    def _on_slice(self, piece: Slice) -> None:
        if piece.stage == PARTIAL:
            same = self._scattered.setdefault((piece.source, piece.lo, piece.hi), piece.check) == piece.check
            same &= self._weights.setdefault(piece.source, piece.samples) == piece.samples
            require("I6", same, "two vectors have one partial sum's id")
        elif is_of_the_mean(piece):
            mean = piece.check, piece.samples
            same = self._attempts[piece.attempt].means.setdefault((piece.stage, piece.lo), mean) == mean
            require("I8", same, "one attempt has two means")

    def _on_verdict(self, trainer: int, number: int, version: int) -> None:
        if self._unanswered.get(trainer) == number:
            del self._unanswered[trainer]
        fate = self._fates.setdefault((trainer, number), 0)
        require("I5", fate == version, f"a gradient is in version {fate}, but its trainer was told {version}")

    # Disks.

    def synced(self, keeper: int, file: FileRef, data: bytes) -> None:
        self._synced[file].add(keeper)
        named = self._pointer.segment.number if self._pointer.segment else 0
        if file.kind == "segment" and file.number > named:
            self._segments[file] = data

    def noted(self, keeper: int, pointer: CommitPointer) -> None:
        if pointer.commit:
            self._noted[keeper] = max(pointer.commit.file.number, self._noted.get(keeper, 0))

    # The commit pointer.

    def swapped(self, new: CommitPointer, version: Version | None, now: float) -> None:
        """`version` is the one that this swap decides, unless its commit makes it: first weights."""
        old, self._pointer = self._pointer, new
        takeover = msgspec.structs.replace(old, serial=old.serial + 1, term=old.term + 1, keeper=new.keeper)
        by_the_leader = (new.serial, new.term, new.keeper) == (old.serial + 1, old.term, old.keeper)
        require("I1", by_the_leader or new == takeover, "a swap is neither the leader's nor a takeover")
        if new.segment and new.segment != old.segment:
            self._on_segment(new.segment, now)
        if new.decision and new.decision.is_first_weights and new.decision != old.decision:
            was_trained = bool(old.decision and not old.decision.is_untrained)
            is_asked = new.decision.replaces and (
                _replacement(new) > _replacement(old) or new.retrains > old.retrains
            )
            require("C4", is_asked == was_trained, "a trained run began afresh")
            version = Version(new.decision, [], now)
        require("I1", new.decision == (version.decision if version else old.decision), "a version changed")
        if version:
            self._on_version(version, old, new, now)
        if new.decision and new.state:
            self._record(new.decision.version, new.state)
        if new.commit != old.commit:
            self._on_commit(old, new)
        if new.phase in (Phase.CLOSING, Phase.CLOSED) and new.decision and new.commit:
            saved = new.commit.file.number in (new.decision.version, new.decision.restores)
            require("I16", saved, "the run is closing at a version that is not committed")

    def _on_segment(self, file: FileRef, now: float) -> None:
        require("I15", len(self._synced[file]) >= self._copies, "a segment was named with too few copies")
        for entry in msgspec.msgpack.decode(self._segments.pop(file), type=Segment).entries:
            if isinstance(entry, Lost):
                self._dead.setdefault(entry.process, now)
            elif isinstance(entry, Receipts):
                self._receipts.update(entry.by_partial)
            elif isinstance(entry, Version):
                self._require_alive(entry)  # in the ledger's order too
                self._receipts = {}

    def _on_commit(self, old: CommitPointer, new: CommitPointer) -> None:
        require("C4", new.commit and new.decision, "a commit was forgotten")
        assert new.commit is not None and new.decision is not None
        file = new.commit.file
        require("C3", len(self._synced[file]) >= self._copies, "a checkpoint was named with too few copies")
        newest_saved = max(old.commit.file.number, self._restored_at) if old.commit else -1
        if new.decision.is_first_weights and new.decision != old.decision:  # this commit makes that version
            newest_saved = new.decision.version - 1
        # A checkpoint that was lost may be saved again, as another file with the same state. After a restore
        # that file has the number of the version that restored it, which is the one that trainers hold.
        if old.commit and old.commit.state == new.commit.state and old.commit.file != file:
            newest_saved -= 1
        require("C4", newest_saved < file.number <= new.decision.version, "a commit is old, or was undone")
        require("C1", self._states.get(file.number) == new.commit.state, "a commit's state is not on record")

    def _on_version(self, version: Version, old: CommitPointer, new: CommitPointer, now: float) -> None:
        decision = version.decision
        require("I1", decision.version == len(self._versions), "a version does not follow the one before")
        self._versions[decision.version] = version
        if decision.restores is not None:
            latest = new.commit and (new.commit.file.number, new.commit.state)
            require("C5", latest == (decision.restores, new.state), "a restore is not of the latest commit")
            if decision.continues is not None:
                self._on_retrain(decision.continues, old, new)
            return self._undo(decision.version, decision.restores)
        self._record(decision.version - 1, decision.base_state)
        self._require_alive(version)
        for partial in version.partials:
            self._on_partial(partial, version)
        attempt, samples = self._attempts[decision.attempt], decision.samples
        exact = attempt.partials == {partial.id for partial in version.partials}
        exact &= samples == sum(c.samples for partial in version.partials for c in partial.contributions)
        exact &= all(weight == samples for _, weight in attempt.means.values())
        require("I8", exact, "a mean is not over exactly its version's partial sums")
        if self._prompt_stagers(old.term, attempt, now) >= 2:
            require("I9", attempt.copied.elements == self._elements, "a mean was decided with one copy")

    def _on_partial(self, partial: PartialSum, version: Version) -> None:
        number, base_state = version.decision.version, version.decision.base_state
        sealed = self._sealed.get(partial.id)
        require("I7", sealed and sealed.contributions == partial.contributions, "an unsealed sum counts")
        weight = sum(contribution.samples for contribution in partial.contributions)
        whole = partial.id not in self._withdrawn and self._weights.get(partial.id, weight) == weight
        require("I6", whole, "a partial sum counts that is not the one that was scattered")
        receipt = partial.receipt or self._receipts.get(partial.id)
        require("I15", sealed and receipt == sealed.receipt, "a version lacks a receipt that was sealed")
        for contribution in partial.contributions:
            key = contribution.trainer, contribution.number
            require("I5", key not in self._fates, "a gradient counts twice, or after it was called missed")
            require("I7", key in self._submitted, "a gradient counts that was not submitted")
            self._fates[key] = number
            gradient, parts = self._submitted.pop(key)
            agreed = (gradient.base, gradient.state) == (number - 1, base_state)
            require("I3", agreed, "a gradient from other weights counts")
            require(
                "I7", contribution.samples == sum(len(p.span) for p in parts), "a gradient's weight is off"
            )
            for part in parts:
                self._use(part, number)

    def _require_alive(self, version: Version) -> None:
        stagers = (partial.stager for partial in version.partials)
        require("I4", self._dead.keys().isdisjoint(stagers), "a version has samples of a dead stager")

    def _record(self, version: int, state: int) -> None:
        is_restore = self._versions[version].decision.restores is not None
        require("I3", is_restore or len(self._computed[version, state]) > 1, "one computation was trusted")
        require("I3", self._states.setdefault(version, state) == state, "a version has two states")

    def _prompt_stagers(self, term: int, attempt: _Attempt, now: float) -> int:
        """How many have answered promptly from the plan on, so that the leader cannot have been alone.

        One whose death was durable before the plan is no member, however lately it has answered. One that is
        merely left out of the layout still counts.
        """
        planned_at = attempt.planned_at or 0.0
        return sum(
            stager not in attempt.suspected
            and answers.prompt_since < planned_at <= self._dead.get(stager, planned_at)
            and not self._is_late(term, answers, now)
            for stager, answers in self._answers[term].items()
        )

    def _is_late(self, term: int, answers: _Answers, now: float) -> bool:
        """A heartbeat that the leader had no link for is unanswered too."""
        sent_at = self._heartbeats[term]
        is_behind = answers.heartbeat < next(reversed(sent_at))
        return is_behind and now - sent_at.get(answers.heartbeat + 1, 0.0) > PROMPT_S

    def _use(self, part: Part, version: int) -> None:
        span, used = part.span, self._ever_used[part.span.put]
        if part.is_redone:
            due = self._abandoned if part.is_carried else self._unseen_again
            is_due = due[span.put].contains_range(span.lo, span.hi)
            require("I13", is_due, "a sample is fresh again, though no retrain has undone its use")
            require("I13", not (part.fresh and part.is_carried), "a saved sample is called fresh")
            self._unseen_again[span.put].remove_range(span.lo, span.hi)
            self._fresh.setdefault(version, []).append(span)
        elif part.fresh:
            require("I13", not used.range_cardinality(span.lo, span.hi), "a sample is fresh twice")
            used.add_range(span.lo, span.hi)
            self._fresh.setdefault(version, []).append(span)
        else:
            require("I13", used.contains_range(span.lo, span.hi), "a sample was replayed before it was used")
            undone = (self._rolled_back[span.put] | self._unseen_again[span.put]).range_cardinality(
                span.lo, span.hi
            )
            require("I13", not undone, "a sample that was rolled back was replayed")

    def _on_retrain(self, continues: int, old: CommitPointer, new: CommitPointer) -> None:
        assert old.commit is not None and new.commit is not None
        is_kept = any(each.commit == old.commit for each in new.history)
        require("C6", is_kept or continues == old.commit.file.number, "the abandoned checkpoint is not kept")
        self._retraining = new.commit.retraining
        self._sort_uses()

    def _sort_uses(self) -> None:
        self._unseen_again.clear()
        self._abandoned.clear()
        undoes = self._retraining.undoes
        for version in sorted(self._fresh, key=undoes, reverse=True):
            for span in self._fresh[version]:
                self._rolled_back[span.put].remove_range(span.lo, span.hi)
                if undoes(version):
                    self._abandoned[span.put].add_range(span.lo, span.hi)
                again = self._unseen_again[span.put]
                (again.add_range if undoes(version) else again.remove_range)(span.lo, span.hi)

    def _undo(self, version: int, checkpoint: int) -> None:
        self._restored_at = version
        for undone in range(checkpoint + 1, version):
            for span in self._fresh.pop(undone, ()):
                self._rolled_back[span.put].add_range(span.lo, span.hi)
        if self._retraining.undone:  # a sample whose second use is erased still has its first
            self._sort_uses()


def _replacement(pointer: CommitPointer) -> int:
    return pointer.commit.first_weights.replacement if pointer.commit and pointer.commit.first_weights else 0
