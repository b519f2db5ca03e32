"""One attempt at a checkpoint, on the leader: from asking the donors to having it on enough disks.

Each donor's trainer saves one share of a version (`core/transfer/chunks.py`), and its stager describes the
whole file. If all describe the same file, every keeper is told to collect it from them. No chunk passes
through this machine. A trainer soon moves on from that version, so a share that is lost cannot be asked for
again: the attempt is given up, and the next takes a later version. docs/protocol.md has the invariants, C1 to
C5.
"""

from dataclasses import dataclass
from enum import Enum, auto

from headrace.core.messages import Snapshot
from headrace.core.stored.records import FileRef
from headrace.core.transfer.chunks import Share
from headrace.core.transfer.files import SILENCE_S, transfer_time_s

RETRY_S = 0.1
ASKING_SILENCE_S = 0.5  # little is lost by asking others. Later, a donor is waited for as a disk is.


@dataclass(slots=True)
class Described:
    donor: int
    snapshot: Snapshot


@dataclass(slots=True)
class DonorLost:
    """It has nothing to give, or its link went down."""

    donor: int
    link_failed: bool = False


@dataclass(slots=True)
class Collected:
    keeper: int
    synced: bool


@dataclass(slots=True)
class DonorsSurveyed:
    """Comes with each heartbeat."""

    silent: set[int]  # stagers
    keepers: list[int]  # those that are answering, the leader included
    could_switch: bool = False  # other donors are at hand, and none has yet been left for being slow
    frozen: frozenset[int] = frozenset()  # stagers with only silent trainers, if others could take over


CheckpointEvent = Described | DonorLost | Collected | DonorsSurveyed


@dataclass(slots=True)
class StartCollecting:
    keeper: int
    holder: int | None  # the keeper to copy from, or None for the donors


@dataclass(slots=True)
class StopCollecting:
    keeper: int


@dataclass(slots=True)
class Enter:
    """Enough keepers have synced the file, so the ledger may name it."""

    snapshot: Snapshot


@dataclass(slots=True)
class GiveUp:
    suspects: list[int]  # donors that the next attempt should do without
    overdue: bool = False  # they answer the leader, but their trainers did not save in time
    slow: bool = False  # their chunks may have been moving, but took too long


Effect = StartCollecting | StopCollecting | Enter | GiveUp


class CheckpointPhase(Enum):
    ASKING = auto()
    STORING = auto()
    ENDED = auto()


class Checkpoint:
    def __init__(
        self, donors: list[int], copies: int, answer_by: float, now: float, missing: FileRef | None = None
    ) -> None:
        """The donors have been asked for their shares, in this order."""
        self.phase, self.donors = CheckpointPhase.ASKING, donors
        self.snapshot: Snapshot | None = None  # the first description, which the others must match
        self._copies, self._deadline = copies, answer_by
        self.saving_s, self._asked_at = 0.0, now  # what the donors took to describe their shares
        self._described: set[int] = set()
        self._lost: set[int] = set()
        self._heard_at = dict.fromkeys(donors, now)
        self._missing = missing  # a committed file that is lost. A donor may have it from a restore.
        self._keepers: list[int] = []
        self._collecting: set[int] = set()
        self._holders: set[int] = set()
        self._failed_at: dict[int, float] = {}

    def step(self, event: CheckpointEvent, now: float) -> list[Effect]:
        match self.phase, event:
            case CheckpointPhase.ASKING, Described(donor, snapshot):
                return self._on_described(donor, snapshot, now)
            case CheckpointPhase.ASKING | CheckpointPhase.STORING, DonorLost(donor):
                self._lost.add(donor)
                return [] if self._holders else self._end(GiveUp([donor]))
            case CheckpointPhase.STORING, Collected(keeper, synced) if keeper in self._collecting:
                return self._on_collected(keeper, synced, now)
            case CheckpointPhase.ASKING | CheckpointPhase.STORING, DonorsSurveyed():
                return self._on_surveyed(event, now)
        return []

    def _on_described(self, donor: int, snapshot: Snapshot, now: float) -> list[Effect]:
        first = self.snapshot = self.snapshot or snapshot
        share = Share(self.donors.index(donor), len(self.donors))
        expected = Snapshot(first.file, first.version, first.state, share)
        is_misnumbered = 0 <= first.version != first.file.number and first.file != self._missing
        # C2: every share is of one file, which holds one version's state and has that version's number.
        if snapshot != expected or is_misnumbered:
            return self._end(GiveUp([]))
        self._described.add(donor)
        if len(self._described) < len(self.donors):
            return []
        self.saving_s = now - self._asked_at
        self.phase, self._deadline = CheckpointPhase.STORING, now + transfer_time_s(first.file.nbytes)
        return self._collect(now)

    def _on_collected(self, keeper: int, synced: bool, now: float) -> list[Effect]:
        assert self.snapshot is not None
        self._collecting.remove(keeper)
        if not synced:
            self._failed_at[keeper] = now
            return []
        self._holders.add(keeper)
        self._deadline = now + transfer_time_s(self.snapshot.file.nbytes)
        if len(self._holders) < self._copies:  # C3: nothing names the file before it is on enough disks
            return []
        return self._end(Enter(self.snapshot))

    def _on_surveyed(self, survey: DonorsSurveyed, now: float) -> list[Effect]:
        self._keepers = survey.keepers
        self._heard_at |= {donor: now for donor in self.donors if donor not in survey.silent}
        patience_s = ASKING_SILENCE_S if self.phase is CheckpointPhase.ASKING else SILENCE_S
        self._lost |= {donor for donor, at in self._heard_at.items() if now - at > patience_s}
        if self._lost and not self._holders:
            return self._end(GiveUp(sorted(self._lost)))
        # I18: a frozen trainer holds up no commit. It may only be slow to save, so the next is waited for.
        if (frozen := survey.frozen.intersection(self.donors)) and not self._holders:
            return self._end(GiveUp(sorted(frozen), slow=True))
        if self.phase is CheckpointPhase.ASKING:
            waited_for = [donor for donor in self.donors if donor not in self._described]
            return self._end(GiveUp(waited_for, overdue=True)) if now > self._deadline else []
        gone = sorted(self._collecting.difference(survey.keepers))
        self._collecting.difference_update(gone)
        effects: list[Effect] = [StopCollecting(keeper) for keeper in gone]
        if now > self._deadline:
            effects += self._on_deadline(survey.could_switch, now)
        return effects + (self._collect(now) if self.phase is CheckpointPhase.STORING else [])

    def _on_deadline(self, could_switch: bool, now: float) -> list[Effect]:
        """A transfer that moves is never given up twice in a row, since every link may be that slow."""
        assert self.snapshot is not None
        if could_switch and not self._holders:
            return self._end(GiveUp(self.donors, slow=True))
        if len(self._holders | self._collecting.difference(self._failed_at)) >= self._copies:
            return []
        if not self._holders:
            return self._end(GiveUp(self.donors))
        # A new attempt would leave one more file on the holder's disk each time, so this one goes on. The
        # holder is asked again, though, as it may be its copy that the others cannot read.
        self._holders.clear()
        self._lost.clear()
        self._deadline = now + transfer_time_s(self.snapshot.file.nbytes)
        return []

    def _collect(self, now: float) -> list[Effect]:
        """A keeper that has failed tries again, from another keeper if one has the file."""
        effects: list[Effect] = []
        holder = min(self._holders.intersection(self._keepers), default=None)
        for keeper in self._keepers:
            rested = now - self._failed_at.get(keeper, float("-inf")) >= RETRY_S
            if rested and keeper not in self._collecting | self._holders:
                self._collecting.add(keeper)
                effects.append(StartCollecting(keeper, holder))
        return effects

    def _end(self, effect: Enter | GiveUp) -> list[Effect]:
        self.phase = CheckpointPhase.ENDED
        return [effect]
