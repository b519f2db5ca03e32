"""What a keeper knows of the other keepers, from the heartbeats that they all send each other.

A heartbeat says whether its sender is the leader, the newest commit pointer that it knows, and how far the
copy on its disk goes. Every keeper *notes* each commit pointer that names a new segment or archive, by
writing it on its own disk. So the leader learns when a segment could be found without etcd, and a standby
learns when the leader has fallen silent (election.py).

What a keeper finds on its disk at its start may be old, and so may what it hears from the others. Its commit
pointer is *confirmed* once it is known to be no older than etcd's was at some moment since that start. Until
then the keeper notes nothing, deletes nothing, and vouches for nothing.
"""

from collections import deque
from dataclasses import dataclass, field
from statistics import median

from headrace.core.messages import DiskRoom, Heartbeat, LeaderReach
from headrace.core.messages.keepers import KeeperCopy
from headrace.core.messages.testimony import Testimony, Witnesses, latest_runs
from headrace.core.stored.records import Commit, CommitPointer, EarlierRun
from headrace.protocol.log.slow_keepers import Stumbles

HEARTBEAT_S = 0.05
FRESH_S = 1.0
LONGEST_DELAY_S = (
    1.5  # a heartbeat that is later than this met a cut, and says nothing of the network's speed
)
DELAY_HALF_LIFE_S = 30.0
USUAL_DELAY_S = 0.1  # a busy machine delays a heartbeat by up to this. Any more is a hiccup of the network.
HICCUPS = 3  # so many within that half-life are a habit
WARY_S = 0.6  # after any one of them. A pause of the leader in that time costs no more than this.


# Events.


@dataclass(slots=True)
class PeersTicked:
    """Comes every HEARTBEAT_S."""


@dataclass(slots=True)
class HeartbeatHeard:
    heartbeat: Heartbeat
    same_link: bool  # as the sender's last, so that the gap between the two says something of the network


@dataclass(slots=True)
class HungUp:
    """The link on which this keeper's heartbeats came has gone down."""

    keeper: int


@dataclass(slots=True)
class Learn:
    """This commit pointer has been read from etcd, or swapped into it."""

    pointer: CommitPointer


@dataclass(slots=True)
class Testified:
    """A process that looks for a leader has said how far it knows the run to have got."""

    testimony: Testimony


@dataclass(slots=True)
class Advertise:
    """What our heartbeats say of us from now on. See `Heartbeat`."""

    leads: bool = False
    deaf: bool = False
    resume: int | None = None
    whole: bool = False
    progress: int = 0
    reach: LeaderReach = field(default_factory=LeaderReach)
    is_needed: bool = False


@dataclass(slots=True)
class RoomMeasured:
    """What our heartbeats say of our disk from now on."""

    room: DiskRoom


@dataclass(slots=True)
class EvidenceWanted:
    """The leader asks every keeper for a check that begins with this serial, or a later one."""

    question: int


@dataclass(slots=True)
class CopiesWanted:
    """The leader waits until enough keepers' disks lead to this commit pointer's segment."""

    pointer: CommitPointer


@dataclass(slots=True)
class CountCopies:
    """Follows `CopiesWanted` on a later turn of the loop, as there may be enough already."""


@dataclass(slots=True)
class NoteWritten:
    pointer: CommitPointer
    ok: bool
    seconds: float


PeersEvent = (
    PeersTicked | HeartbeatHeard | Learn | Testified | Advertise | CopiesWanted | CountCopies | NoteWritten
    | RoomMeasured | HungUp | EvidenceWanted
)  # fmt: skip


# Effects.


@dataclass(slots=True)
class SendHeartbeats:
    """Send `Peers.heartbeat` to every other keeper."""


@dataclass(slots=True)
class WriteNote:
    """Sync this commit pointer on our disk, and answer with `NoteWritten`."""

    pointer: CommitPointer


@dataclass(slots=True)
class PointerCopied:
    """Answers the latest `CopiesWanted`."""


PeersEffect = SendHeartbeats | WriteNote | PointerCopied


class RecurringDelay:
    """The longest recent delay, but only while hiccups keep coming. One alone says nothing of the next.

    A hiccup holds up every link at once, so delays that overlap count as one.
    """

    def __init__(self) -> None:
        self._longest_s = 0.0
        self._hiccups_at: deque[float] = deque(maxlen=HICCUPS)

    def seconds(self, now: float) -> float:
        may_be_starting = now - max(self._hiccups_at, default=float("-inf")) < WARY_S
        return self._longest_s if may_be_starting else self.habitual_s(now)

    def habitual_s(self, now: float) -> float:
        is_habit = len(self._hiccups_at) == HICCUPS and now - self._hiccups_at[0] < DELAY_HALF_LIFE_S
        return self._longest_s if is_habit else 0.0

    def note(self, delay_s: float, now: float) -> None:
        self._longest_s = max(self._longest_s, delay_s)
        if delay_s > USUAL_DELAY_S and now - delay_s > max(self._hiccups_at, default=float("-inf")):
            self._hiccups_at.append(now)

    def fade(self, factor: float) -> None:
        self._longest_s *= factor


class Peers:
    """`now` counts only the time in which this process was running, so a pause accuses nobody."""

    def __init__(
        self, keepers: int, index: int, noted: CommitPointer, closed_here: tuple[EarlierRun, ...] = ()
    ) -> None:
        # Any majority that can lead must include a keeper with each file.
        self.keepers, self.index, self.copies = keepers, index, keepers // 2 + 1
        self.noted = noted  # the commit pointer on our disk
        self.pointer = noted  # the newest that we know to have been in etcd
        self.confirmed = False
        self.commit_at_start: Commit | None = None  # the run's latest, as this process first learnt for sure
        self.has_caught_up = False  # a confirmed commit pointer is on our disk
        self._witnesses = Witnesses()  # what they have told any keeper, and `pointer` then lacked
        self._closed_here = closed_here  # as this machine remembers
        self._first_serials: dict[int, int] = {}  # in each keeper's first heartbeat as a leader
        self.leader_heard_at = float("-inf")  # from the keeper that made `pointer`
        self.leaders_serial = 0  # of the commit pointer in that heartbeat
        self.leader_is_deaf = False
        self.hung_up: set[int] = set()  # the keepers that have, since their last heartbeat
        self.question = 0  # the latest of any leader: see `EvidenceWanted`
        self.longest_gap_s = 0.0  # between its heartbeats, of late
        self._delays = RecurringDelay()
        self._habitual_s = 0.0  # as our heartbeats tell it
        self._stumbles = Stumbles()
        self._accused: int | None = None
        self._own, self._room = Advertise(), DiskRoom()
        self._heard: dict[int, tuple[Heartbeat, float]] = {}  # each keeper's last, and when it came
        self._progress: dict[int, int] = {}  # the most that each has told of, as a restart begins at 0
        self._awaited: int | None = None  # the segment of the latest `CopiesWanted`, until it is answered
        self._noting = False  # one note is written at a time
        self._notes_s: deque[float] = deque(maxlen=9)

    @property
    def sync_s(self) -> float:
        """What one sync takes on our disk. A note takes two: of the file, and of its directory."""
        return median(self._notes_s or [0.0]) / 2

    @property
    def testimony(self) -> Testimony:
        """One that `pointer` still lacks, if any. A sleeper may be known for one only long after it spoke."""
        words = (word for word in self._witnesses if word.against(self.pointer))
        return next((word for word in words if not self.is_a_sleepers(word)), Testimony())

    def earlier_runs(self, pointer: CommitPointer) -> tuple[EarlierRun, ...]:
        return latest_runs((*pointer.earlier, *self._closed_here), besides=pointer.founding)

    def is_a_sleepers(self, word: Testimony, pointer: CommitPointer | None = None) -> bool:
        pointer = pointer or self.pointer
        return word.is_a_sleepers(pointer.founding, self.earlier_runs(pointer))

    @property
    def objection(self) -> str:
        """What a witness knows and `pointer` lacks. Only a read of etcd can tell whether that is lost."""
        return self.testimony.against(self.pointer)

    def recurring_delay_s(self, now: float) -> float:
        """What the network has lately added to keepers' heartbeats, again and again.

        The longest delays are rare, so one keeper may have met none yet. What the others have met counts too.
        """
        told_s = (self._heard[keeper][0].delay_s for keeper in self.fresh(now))
        return max([self._delays.seconds(now), *told_s])

    def fresh(self, now: float) -> list[int]:
        """The other keepers that have been heard from lately."""
        return [keeper for keeper, (_, at) in self._heard.items() if at > now - FRESH_S]

    @property
    def heard(self) -> dict[int, tuple[Heartbeat, float]]:
        return dict(self._heard)

    def rooms(self, now: float) -> dict[int, DiskRoom]:
        """Ours, and those of the keepers that have been heard from lately."""
        return {self.index: self._room} | {keeper: self._heard[keeper][0].room for keeper in self.fresh(now)}

    def lacking_room(self, now: float) -> list[int]:
        """The keepers whose disks are full, if it is for them that nothing can be committed."""
        rooms = self.rooms(now)
        full = sorted(keeper for keeper, room in rooms.items() if room.is_full)
        return full if len(rooms) - len(full) < self.copies <= len(rooms) else []

    def sharers(self, keeper: int, now: float) -> list[int]:
        """The keepers on that one's file system, with it."""
        places = {each: room.space and room.space.file_system for each, room in self.rooms(now).items()}
        return sorted(each for each, at in places.items() if each == keeper or (at and at == places[keeper]))

    def collectors(self, now: float) -> list[int]:
        """Who is asked to store a checkpoint. On one full disk, more copies would crowd each other out."""
        rooms = self.rooms(now)

        def is_spare(keeper: int) -> bool:
            sharers = sorted(self.sharers(keeper, now), key=lambda each: not rooms[each].has_next)
            return keeper in sharers[self.copies :] and any(
                rooms[each].is_full for each in sharers[: self.copies]
            )

        return [keeper for keeper in rooms if not is_spare(keeper)]

    def slow(self, now: float) -> int | None:
        """The keeper that we find slow, if a majority do."""
        others = sum(self._heard[keeper][0].accused == self._accused for keeper in self.fresh(now))
        return self._accused if 1 + others >= self.copies else None

    def is_accused(self, now: float) -> bool:
        return any(self._heard[keeper][0].accused == self.index for keeper in self.fresh(now))

    def closes_to_open(self, now: float) -> list[int | None]:
        """What the other keepers were told to resume."""
        return [self._heard[keeper][0].resume for keeper in self.fresh(now)]

    def leaders_reach(self, now: float) -> LeaderReach:
        """Nothing is known of a leader that is not being heard."""
        heartbeat, _ = self._heard.get(self.pointer.keeper, (None, 0.0))
        return heartbeat.reach if heartbeat and self.leader_heard_at > now - FRESH_S else LeaderReach()

    def any_lacking(self, since: float) -> bool:
        """Whether another keeper has been heard from since then, and last said that its copy is not whole."""
        return any(at > since and not heartbeat.whole for heartbeat, at in self._heard.values())

    def any_needed(self, since: float) -> bool:
        """Likewise, for one that is needed. Should it have died, whoever needs it will come to us."""
        return any(at > since and heartbeat.is_needed for heartbeat, at in self._heard.values())

    @property
    def progress(self) -> int:
        """Grows for as long as any other keeper gets on with its copy."""
        return sum(self._progress.values())

    def heartbeat(self, sent_at: float, worked_s: float = 0.0, copy: KeeperCopy | None = None) -> Heartbeat:
        own, noted = self._own, _last_segment(self.noted)
        return Heartbeat(
            self.index,
            own.leads,
            self.pointer,
            noted,
            own.deaf,
            own.resume,
            sent_at,
            own.whole,
            own.progress,
            own.reach,
            self._accused,
            (min(self._notes_s) / 2, self.sync_s) if len(self._notes_s) == self._notes_s.maxlen else None,
            worked_s,
            self.testimony if self.objection else None,
            self._room,
            copy or KeeperCopy(),
            self._habitual_s,
            own.is_needed,
            self.question,
        )

    def step(self, event: PeersEvent, now: float) -> list[PeersEffect]:
        match event:
            case PeersTicked():
                self._delays.fade(0.5 ** (HEARTBEAT_S / DELAY_HALF_LIFE_S))
                self._habitual_s = self._delays.habitual_s(now)
                syncs_s = {keeper: self._heard[keeper][0].syncs_s for keeper in self.fresh(now)}
                self._accused = self._stumbles.accused(syncs_s, now)
                return [*self._note(), SendHeartbeats()]
            case HeartbeatHeard(heartbeat, same_link):
                return self._on_heartbeat(heartbeat, same_link, now) + self._count_copies()
            case HungUp(keeper):
                self.hung_up.add(keeper)
                return []
            case Learn(pointer):
                return self._learn(pointer, confirmed=True)
            case Testified(testimony):
                self._hear(testimony)
                return []
            case Advertise():
                self._own = event
                return []
            case RoomMeasured(room):
                self._room = room
                return []
            case EvidenceWanted(question):
                self.question = question
                return [SendHeartbeats()]
            case CopiesWanted(pointer):
                self._awaited = _last_segment(pointer)
                return [SendHeartbeats()]
            case CountCopies():
                return self._count_copies()
            case NoteWritten(pointer, ok, seconds):
                self._noting = False
                if not ok:  # the next tick tries again
                    return []
                self.noted, self.has_caught_up = pointer, True
                self._notes_s.append(seconds)
                return [SendHeartbeats(), *self._count_copies(), *self._note()]

    def _on_heartbeat(self, heartbeat: Heartbeat, same_link: bool, now: float) -> list[PeersEffect]:
        if same_link:
            # Neither the sender's pauses nor ours count, or each would make the next one cost more.
            last, heard_at = self._heard[heartbeat.keeper]
            if (delay_s := now - heard_at - (heartbeat.sent_at - last.sent_at)) < LONGEST_DELAY_S:
                self._delays.note(delay_s, now)
            # A large run's work would make any leader late, so only the time without a core counts.
            worked_s = heartbeat.worked_s - last.worked_s
            sent_late_s = heartbeat.sent_at - last.sent_at - max(HEARTBEAT_S, worked_s)
            self._stumbles.note(heartbeat.keeper, sent_late_s, delay_s, now)
        self._heard[heartbeat.keeper] = heartbeat, now
        self.hung_up.discard(heartbeat.keeper)
        self._progress[heartbeat.keeper] = max(heartbeat.progress, self._progress.get(heartbeat.keeper, 0))
        effects: list[PeersEffect] = []
        if heartbeat.pointer.serial >= self.pointer.serial:
            effects = self._learn(heartbeat.pointer, confirmed=self._shows_a_new_swap(heartbeat))
        if heartbeat.testimony:
            self._hear(heartbeat.testimony)
        made_pointer = (heartbeat.pointer.term, heartbeat.keeper) == (self.pointer.term, self.pointer.keeper)
        if heartbeat.leads and made_pointer:
            if self.leader_heard_at > float("-inf"):
                self.longest_gap_s = max(0.99 * self.longest_gap_s, now - self.leader_heard_at)
            self.leader_heard_at, self.leader_is_deaf = now, heartbeat.deaf
            self.leaders_serial, self.question = heartbeat.pointer.serial, heartbeat.question
        return effects

    def _shows_a_new_swap(self, heartbeat: Heartbeat) -> bool:
        """A leader may have been replaced unawares, and the answer to its last swap may have come late."""
        serial = heartbeat.pointer.serial
        is_own = heartbeat.leads and heartbeat.pointer.keeper == heartbeat.keeper
        return is_own and serial > self._first_serials.setdefault(heartbeat.keeper, serial) + 1

    def _hear(self, testimony: Testimony) -> None:
        if testimony.against(self.pointer):
            self._witnesses.hear(testimony)

    def _learn(self, pointer: CommitPointer, confirmed: bool) -> list[PeersEffect]:
        first, self.confirmed = confirmed and not self.confirmed, self.confirmed or confirmed
        if first:
            self.commit_at_start = pointer.commit
        # The first that is confirmed takes the place of a disk's copy of it.
        if pointer.serial < self.pointer.serial or (pointer.serial == self.pointer.serial and not first):
            return []
        if pointer.term > self.pointer.term:
            self.leader_heard_at, self.longest_gap_s, self.leader_is_deaf = float("-inf"), 0.0, False
        self.pointer = pointer
        return self._note()

    def _note(self) -> list[PeersEffect]:
        pointer, noted = self.pointer, self.noted
        is_news = _last_segment(pointer) > _last_segment(noted) or pointer.archive != noted.archive
        self.has_caught_up |= self.confirmed and not is_news
        if not self.confirmed:  # C3: readers would count a copy of a laggard's pointer as a second witness
            return []
        if self._noting or not is_news:
            return []
        self._noting = True
        return [WriteNote(pointer)]

    def _count_copies(self) -> list[PeersEffect]:
        if self._awaited is None:
            return []
        noted = [_last_segment(self.noted), *(heartbeat.noted for heartbeat, _ in self._heard.values())]
        noted += [0] * (self.keepers - len(noted))  # those that have not been heard from
        # C3: a commit is shown only once two keepers' disks lead to it.
        if sum(segment >= self._awaited for segment in noted) < self.copies:
            return []
        self._awaited = None
        return [PointerCopied()]


def _last_segment(pointer: CommitPointer) -> int:
    return pointer.segment.number if pointer.segment else 0
