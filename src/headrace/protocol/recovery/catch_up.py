"""How a trainer that has fallen behind, or has just joined, catches up with the run.

It applies the updates that it missed, if some stager still has them, and otherwise loads a snapshot. Its
stager says in its status what it lacks, and the leader names a donor (`Donors`). The stager then fetches the
updates into its `UpdateLog`, or the snapshot by its `Joiner`. The donor's side of a snapshot is in donor.py,
and stager/training/catch_up.py is the shell.

A stager that answers the leader may be out of the asker's reach. So the status also says which donors have
failed it, and the leader names those last.
"""

from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import chain

from headrace.core.messages import Message, Snapshot, Status, WantSnapshot, WantUpdates
from headrace.core.settings.memory_budget import JOINING_UPDATES
from headrace.core.stored.records import CommitPointer, Decision
from headrace.core.transfer.chunks import MAX_FILE_BYTES, WHOLE
from headrace.core.transfer.files import transfer_time_s
from headrace.protocol.effects import Buffer
from headrace.protocol.recovery.kept_updates import Entry, KeptUpdates
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import RunFacts, StatusChanged

MOST_SERVED_UPDATES, MOST_SERVED_SNAPSHOTS = 4, 2  # by one donor at a time
SAVED, PASSED_ON = 0, -1  # the two kinds of snapshot. An update goes by its version.
KEEPER = 0  # as the source of a snapshot
FRESH_VERSIONS = 8  # a snapshot may be this far behind, if the log has the updates since
FIRST_TIMEOUT_S, LONGEST_TIMEOUT_S = 1.5, 600.0  # for a donor to describe a snapshot
SILENT_DONOR_S = 0.5

# Events.


@dataclass(slots=True)
class UpdateCame:
    decision: Decision
    vector: Buffer
    token: int  # see MeanArrived


@dataclass(slots=True)
class UpdateFetched:
    """The donor is delivering, so it may be asked again as soon as it has finished."""


@dataclass(slots=True)
class UpdatesPassedOn:
    """Answers `PassUpdatesOn`."""

    lacks: int  # the oldest update that one of this node's trainers still waits for, or 0
    joining: bool  # one of them waits for a snapshot
    snapshot: int = 0  # the version of the one that is on its way, if any
    has_trainers: bool = False


@dataclass(slots=True)
class LogOutdated:
    """A restore has undone the versions that the log has."""


@dataclass(slots=True)
class LogPolled:
    lacks: int  # the version to fetch, or 0
    stalled: bool  # the transfer that is under way has stood still for too long


@dataclass(slots=True)
class JoinPolled:
    """There is a new assignment."""

    wanting: list[TrainerSession]  # a snapshot. They are only read here.
    log: tuple[int, int]  # see `UpdateLog.newest_run`
    timed_out: bool  # the donor that was asked has not answered within its limit
    still_s: float  # for how long no chunk has come


@dataclass(slots=True)
class DonorAnswered:
    message: Message


@dataclass(slots=True)
class TransferEnded:
    whole: bool  # a snapshot has arrived, with the right checksum; or all the updates that the donor had


# Effects.


@dataclass(slots=True)
class PassUpdatesOn:
    """Send the trainers what they can take, before the log is trimmed. Answer with `UpdatesPassedOn`."""


@dataclass(slots=True)
class AskDonor:
    """On a new link, which is given up once it has stood still for this long."""

    donor: int
    request: WantUpdates | WantSnapshot
    limit_s: float


@dataclass(slots=True)
class FetchFromDonor:
    snapshot: Snapshot


@dataclass(slots=True)
class FetchFromKeeper:
    snapshot: Snapshot


@dataclass(slots=True)
class LoadIntoTrainers:
    snapshot: Snapshot


@dataclass(slots=True)
class EndTransfer:
    pass


LogEvent = UpdateCame | UpdateFetched | UpdatesPassedOn | LogOutdated | LogPolled | TransferEnded
LogEffects = list[PassUpdatesOn | AskDonor | EndTransfer | StatusChanged]
JoinEvent = JoinPolled | DonorAnswered | TransferEnded
JoinEffects = list[
    AskDonor | FetchFromDonor | FetchFromKeeper | LoadIntoTrainers | EndTransfer | StatusChanged
]


class FailedDonors(list[int]):
    """The stagers that have given nothing since they left a request unanswered, the earliest first."""

    def note(self, donor: int | None, run: RunFacts) -> None:
        self.clear_of(donor)
        self[:] = [each for each in (*self, donor or KEEPER) if each in run.members]

    def clear_of(self, donor: int | None) -> None:
        self[:] = [each for each in self if each != donor]

    def is_replaced(self, source: int | None, named: int | None) -> bool:
        """It was asked again only because the leader had yet to hear that it has just failed."""
        return self[-1:] == [source] and named not in (source, None)


class UpdateLog:
    """A stager's recent updates, and the fetching of those that its trainers lack.

    A log has room for only a couple of a large model's updates, yet a node that pauses for seconds misses
    several, and a snapshot costs far more than they would. So every stager keeps the newest, and they take
    turns at keeping the older ones: between them they reach back `JOINING_UPDATES` versions, if there are
    enough stagers.
    """

    def __init__(self) -> None:
        self.entries: dict[int, Entry] = {}  # by version
        self.kept = KeptUpdates()
        self.newest_run = (1, 0)  # the newest unbroken run of versions, first and last
        self.older: list[int] = []  # the recent versions that it has from before that run
        self._our_turns: set[int] = set()  # the versions in the log that it is our turn to keep
        self.failed = FailedDonors()
        self._source: int | None = None  # the donor that it is fetching from
        self._retry_at = 0.0

    def find(self, version: int) -> Entry | None:
        return self.entries.get(version) or self.kept.entries.get(version)

    def for_a_replay(self, run: RunFacts) -> tuple[int, ...]:
        """See `CatchUpStatus.kept`."""
        if run.assignment is None or run.assignment.recovery.has_replica:
            return ()
        versions = self.entries.keys() | self.kept.entries.keys()
        return tuple(sorted(each for each in versions if run.committed < each < self.newest_run[0]))

    def step(self, event: LogEvent, run: RunFacts, now: float) -> LogEffects:
        match event:
            case UpdateCame(decision, vector, token):
                self.entries.setdefault(decision.version, (decision, vector, token))
                self.kept.note_arrival(decision.version, run)
                if _is_our_turn(decision.version, run):
                    self._our_turns.add(decision.version)
                return [PassUpdatesOn()]
            case UpdatesPassedOn(lacks, joining, snapshot, has_trainers):
                waited_for = min(snapshot + 1, lacks or snapshot + 1) if joining else lacks
                self._trim(waited_for, run.budget.unchecked_updates if has_trainers else 1, run)
            case UpdateFetched():
                self._retry_at = 0.0
                self.failed.clear_of(self._source)
            case LogPolled():
                return self._on_polled(event, run, now)
            case TransferEnded(whole):
                if not whole:
                    self.failed.note(self._source, run)
                return self._end_transfer()
            case LogOutdated():
                self.entries, self._our_turns, self.newest_run, self.older = {}, set(), (1, 0), []
                self.kept = KeptUpdates()
        return []

    def _trim(self, waited_for: int, room: int, run: RunFacts) -> None:
        """Our own trainers will need whatever follows the update, or the snapshot, that they wait for."""
        newest = sorted(self.entries)[-JOINING_UPDATES:]
        affordable = newest[-run.budget.backlog_updates :]
        needed = {newest[-1], *(version for version in affordable if 0 < waited_for <= version)}
        # I3: an update stays until a second node has checked it.
        needed.update(filter(run.vote.is_unchecked, sorted(self.entries)[-room:]))
        spare = sorted(self.entries.keys() - needed, key=lambda each: (each in self._our_turns, each))
        for version in spare[: max(0, len(self.entries) - run.budget.log_updates)]:
            self.kept.offer(version, self.entries.pop(version), run)
            self._our_turns.discard(version)
        first = last = newest[-1]
        while first - 1 in self.entries:
            first -= 1
        self.newest_run = first, last
        self.older = [version for version in newest if version < first and version in self.entries]

    def _on_polled(self, polled: LogPolled, run: RunFacts, now: float) -> LogEffects:
        if run.assignment is None or run.model is None:
            return []
        donor, lacks = run.assignment.recovery.update_donors.get(run.me), polled.lacks
        # A donor that is only quarantined is suspected too, but the leader goes on naming it.
        is_gone = self._source in run.assignment.round.suspected and donor != self._source
        is_gone |= self.failed.is_replaced(self._source, donor)
        if polled.stalled:
            self.failed.note(self._source, run)
        effects = self._end_transfer() if is_gone or polled.stalled else []
        if self._source or not (lacks and donor and donor in run.members) or now < self._retry_at:
            return effects
        at_hand = chain(self.entries, self.kept.entries)
        last = min((version for version in at_hand if version > lacks), default=run.version + 1) - 1
        self._source, self._retry_at = donor, now + run.assignment.heartbeat_s
        return [*effects, AskDonor(donor, WantUpdates(lacks, last), transfer_time_s(run.model.nbytes))]

    def _end_transfer(self) -> LogEffects:
        source, self._source = self._source, None
        return [] if source is None else [EndTransfer(), StatusChanged()]


def _is_our_turn(version: int, run: RunFacts) -> bool:
    present = [member for row in run.routes.present for member in row] if run.routes else []
    turns = min(len(present), -(-(JOINING_UPDATES - 1) // (run.budget.log_updates - 1)))
    return run.me in present and (version - present.index(run.me)) % turns == 0


@dataclass(slots=True)
class AskingDonor:
    source: int


@dataclass(slots=True)
class FetchingSnapshot:
    source: int  # a stager, or KEEPER
    snapshot: Snapshot


class Joiner:
    """Fetches one snapshot at a time for all of this node's trainers that need one.

    It is idle, `AskingDonor` to describe a snapshot, or `FetchingSnapshot`. The latest checkpoint needs no
    asking, since the assignment describes it.
    """

    def __init__(self, failed: FailedDonors | None = None) -> None:
        self._failed = FailedDonors() if failed is None else failed
        self.phase: AskingDonor | FetchingSnapshot | None = None
        self.is_needed = False  # as of the last assignment
        self._timeout_s = FIRST_TIMEOUT_S
        self._retry_at = 0.0

    @property
    def source(self) -> int | None:
        return self.phase.source if self.phase else None

    @property
    def version(self) -> int:
        return self.phase.snapshot.version if isinstance(self.phase, FetchingSnapshot) else 0

    def step(self, event: JoinEvent, run: RunFacts, now: float) -> JoinEffects:
        match self.phase, event:
            case _, JoinPolled():
                return self._give_up_if_stuck(event, run) + self._start(event, run, now)
            case AskingDonor(source), DonorAnswered(Snapshot() as snapshot) if _is_loadable(snapshot):
                self.phase, self._timeout_s = FetchingSnapshot(source, snapshot), FIRST_TIMEOUT_S
                self._failed.clear_of(source)
                return [FetchFromDonor(snapshot), StatusChanged()]
            case FetchingSnapshot(_, snapshot), TransferEnded(whole=True):
                return [LoadIntoTrainers(snapshot), *self._end_transfer()]
            case _, TransferEnded():
                self._failed.note(self.source, run)
        return self._end_transfer()

    def _give_up_if_stuck(self, polled: JoinPolled, run: RunFacts) -> JoinEffects:
        assert run.assignment is not None
        named = run.assignment.recovery.snapshot_donors.get(run.me)
        if self._failed.is_replaced(self.source, named):
            return self._end_transfer()
        # A donor whose link is full of our chunks may be late to answer the leader, and is still of use.
        is_moving = isinstance(self.phase, FetchingSnapshot) and polled.still_s < SILENT_DONOR_S
        is_gone = self.source in run.assignment.round.suspected and named != self.source
        if not polled.timed_out and (is_moving or not is_gone):
            return []
        if polled.timed_out:
            self._failed.note(self.source, run)
        self._timeout_s = min(2 * self._timeout_s, LONGEST_TIMEOUT_S)  # its steps may really be that long
        return self._end_transfer()

    def _start(self, polled: JoinPolled, run: RunFacts, now: float) -> JoinEffects:
        assignment, wanting = run.assignment, polled.wanting
        assert assignment is not None
        self.is_needed, donor = bool(wanting), assignment.recovery.snapshot_donors.get(run.me)
        if not wanting or donor is None or self.phase or now < self._retry_at:
            return []
        self._retry_at = now + 2 * assignment.heartbeat_s
        if donor in run.members:
            first, last = polled.log
            oldest = max(first - 1, run.version - FRESH_VERSIONS) if last == run.version else run.version
            request = WantSnapshot(
                max(oldest, 0, assignment.recovery.committed, *(each.replica.furthest for each in wanting))
            )
            saving_s = transfer_time_s(wanting[0].model.nbytes) - transfer_time_s(0)
            self.phase = AskingDonor(donor)
            return [AskDonor(donor, request, self._timeout_s + saving_s)]
        if donor == KEEPER and (file := assignment.recovery.checkpoint):
            snapshot = assignment.recovery.replay or Snapshot(file, run.version, assignment.state)
            self.phase = FetchingSnapshot(KEEPER, snapshot)
            return [FetchFromKeeper(self.phase.snapshot), StatusChanged()]
        return []

    def _end_transfer(self) -> JoinEffects:
        self.phase = None
        return [EndTransfer(), StatusChanged()]


def _is_loadable(snapshot: Snapshot) -> bool:
    return snapshot.share == WHOLE and 0 < snapshot.file.nbytes <= MAX_FILE_BYTES


class Donors:
    """The leader's choice of a donor for each stager that must catch up, nearest first, for one assignment.

    Each donor serves a few. Joiners pass a snapshot on while they are still receiving it, so a crowd forms a
    tree in which every link carries at most two copies, all at the same time.
    """

    def __init__(
        self, statuses: dict[int, Status], pointer: CommitPointer, replay: Snapshot | None = None
    ) -> None:
        self._statuses, self._pointer, self._replay = statuses, pointer, replay
        self._updates: Counter[int] = Counter()
        self._snapshots = Counter(
            s.catch_up.snapshot_source for s in statuses.values() if s.catch_up.snapshot_source is not None
        )
        # Those who can give an update or a snapshot, and have room; None if nobody can.
        self._free: dict[int, deque[int] | None] = {}
        self._able: dict[int, list[int]] = {}  # the same with the busy, by id, which mixes the racks
        self._oldest = min((status.version for status in statuses.values()), default=0)

    def of_update(self, asker: Status, mates: list[Status]) -> int | None:
        """0 if nobody has it, or only a snapshot may be in reach; None if those that have it are busy."""
        lacks, failed = asker.catch_up.lacks, asker.catch_up.failed
        donor = self._pick(
            lacks,
            lambda s: has_update(s, lacks) and s.catch_up.lacks != lacks,
            mates,
            self._too_old(asker),
            failed,
        )
        has_untried = donor in failed and any(
            s.node.replicas and s.stager not in failed for s in self._statuses.values()
        )
        return 0 if has_untried and self._too_old(asker) == 0 else donor

    def of_snapshot(self, asker: Status, mates: list[Status]) -> int | None:
        """0 for the checkpoint, if that is the current state and no trainer has it yet, or for a replay."""
        decision, commit = self._pointer.decision, self._pointer.commit
        saved = decision and commit and commit.file.number in (decision.version, decision.restores)
        saved = can_load(asker, self._replay) if self._replay else saved
        version = decision.version if decision else -1
        source, failed = self._statuses.get(asker.catch_up.snapshot_source or 0), asker.catch_up.failed
        if (source and failed[-1:] != (source.stager,)) or asker.catch_up.snapshot_source == 0:
            # It is being served. If that fails, it may try there again only while there is something to get.
            if source is None:  # I12: the checkpoint that it is fetching may no longer be the current version
                return None
            # I18: a joiner is not kept with a donor that a restore has left behind.
            if source and not (
                source.catch_up.passes_on or (source.node.replicas > 0 and source.version == version)
            ):
                return None
            return asker.catch_up.snapshot_source
        donor = self._pick(
            SAVED,
            lambda s: s.node.replicas > 0 and s.version == version,
            [asker, *mates],
            0 if saved else None,
            failed,
        )
        if (donor == 0 or (saved and donor in failed)) and self._snapshots[0] < MOST_SERVED_SNAPSHOTS:
            self._snapshots[0] += 1
            return 0
        return donor or self._pick(PASSED_ON, lambda s: s.catch_up.passes_on, mates, None, failed)

    def _too_old(self, asker: Status) -> int | None:
        """The newest update may be held by stagers that have not had time to say so."""
        decision = self._pointer.decision
        newest = (
            decision is not None and decision.restores is None and asker.catch_up.lacks == decision.version
        )
        return None if newest and self._oldest < asker.catch_up.lacks else 0

    def _pick(
        self,
        what: int,
        able: Callable[[Status], bool],
        near: list[Status],
        otherwise: int | None,
        failed: tuple[int, ...],
    ) -> int | None:
        if what not in self._free:  # once for all who ask, or a crowd of joiners would cost its square
            self._free[what] = deque(s.stager for s in self._statuses.values() if able(s)) or None
            self._able[what] = sorted(self._free[what] or ())
        if (free := self._free[what]) is None:
            return otherwise
        load, most = (
            (self._updates, MOST_SERVED_UPDATES) if what > 0 else (self._snapshots, MOST_SERVED_SNAPSHOTS)
        )
        while free and load[free[0]] >= most:
            free.popleft()
        mates = (s.stager for s in near if able(s) and load[s.stager] < most)
        if not failed:
            donor = next(mates, free[0] if free else None)
        elif any(each not in failed for each in self._able[what]):
            donor = next(
                (s for s in chain(mates, self._able[what]) if s not in failed and load[s] < most), None
            )
        else:
            donor = next((s for s in failed if s in self._able[what] and load[s] < most), None)
        if donor:
            load[donor] += 1
        return donor


def can_load(status: Status, snapshot: Snapshot) -> bool:
    """Whether a trainer there needs one, and this would not take it back (I12)."""
    return status.catch_up.blank > 0 and status.catch_up.blank_after <= snapshot.version


def has_update(status: Status, version: int) -> bool:
    first, last = status.catch_up.log
    return first <= version <= last or version in status.catch_up.older or version in status.catch_up.kept
