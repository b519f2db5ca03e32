"""Keepers among themselves, and their clients."""

from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from headrace.core.bounds import Name, Natural, Seconds
from headrace.core.layout import Member
from headrace.core.messages.base import Cargo, Message
from headrace.core.messages.testimony import Testimony
from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import CommitPointer, FileRef, TrainOn
from headrace.core.stored.redundancy import DiskPlace
from headrace.core.transfer.chunks import MOST_SHARES


class LeaderReach(Struct, array_like=True, frozen=True):
    """What a leader tells the standbys of whom it reaches, in case they are better placed."""

    # It hears too few keepers, or can call no stager that has the state. Or its disk has hung for long.
    cannot_commit: bool = False
    hears_no_feeder: bool = False
    is_uncalled: bool = False  # no request has come to it lately
    feeder: Name = ""  # the address of one that it hears, by way of which others can join
    lacks_after: int | None = None  # the latest version that it has, if a node out of reach may hold more
    busy_s: float = 0.0  # in a run of this size, one piece of work may keep any leader silent for so long
    training_nodes: int | None = None  # how many it hears, once it has led for long enough to know


class DiskSpace(Struct, array_like=True, frozen=True):
    """A keeper's disk, when it last took a checkpoint or met its quota."""

    checkpoint_bytes: Natural
    free_bytes: Natural
    file_system: Natural = 0  # keepers that share one have the same number. 0 if it is shared with none.


class DiskRoom(Struct, array_like=True, frozen=True):
    """See keeper/room.py."""

    space: DiskSpace | None = None
    is_full: bool = False  # it is refusing what a commit needs
    gives_up: tuple[Natural, ...] = ()  # the versions of earlier checkpoints
    damaged: tuple[Natural, ...] = ()  # those of which every keeper has said that it has no good copy
    has_next: bool = False  # a checkpoint that is yet to be committed


KeeperTrouble = Literal["", "disk_hung", "disk_full", "etcd_down", "catching_up"]


class KeeperCopy(Struct, array_like=True, frozen=True):
    """How a keeper's copy of the run stands: see protocol/log/keeper_health.py."""

    place: DiskPlace = DiskPlace()
    checkpoints: tuple[int, ...] = ()  # the digests of the latest few on its disk
    trouble: KeeperTrouble = ""
    passed: Natural = 0  # see keeper/self_check.py


class Heartbeat(Message):
    keeper: int
    leads: bool
    pointer: CommitPointer
    noted: int  # the number of the last segment that the commit pointer on its disk names
    deaf: bool = False  # it leads, and has heard from no stager with a trainer for a while
    resume: Natural | None = None  # the close that it was told to open, until it has seen the run open
    sent_at: float = 0.0  # by its own clock: tells a heartbeat that the network held up from one sent late
    whole: bool = False  # it knows that the run has closed, and has a good copy of everything
    progress: Natural = 0  # grows for as long as it gets on with that
    reach: LeaderReach = LeaderReach()  # if it leads
    accused: int | None = None  # the keeper that it finds slow: see protocol/log/slow_keepers.py
    syncs_s: tuple[Seconds, Seconds] | None = None  # the least and the median of its disk's latest
    worked_s: float = 0.0  # its processor time so far: tells a keeper that is busy from one that is throttled
    testimony: Testimony | None = None  # what it has heard from witnesses, if `pointer` lacks any of that
    room: DiskRoom = DiskRoom()
    copy: KeeperCopy = KeeperCopy()
    delay_s: Seconds = 0.0  # the longest that the network has lately held heartbeats to it, if it often does
    is_needed: bool = False  # the run has closed, and it serves or awaits one who lacks the last checkpoint
    question: Natural = 0  # the serial of the latest swap for which a leader wants the keepers checked


class Knock(Message):
    """From a standby, to see whether this keeper takes calls. It is sent back."""


MOST_REPLACEMENTS = 256  # in the life of a run


class Replacement(Struct, frozen=True, order=True):
    """One keeper has taken another's place. Of a keeper's replacements, the greatest holds."""

    serial: Natural  # of the commit pointer at the time, or more
    index: Natural
    old: Name
    new: Name


class KeepersReplaced(Message):
    """All that the sender knows of. No role sees it: see transport/keeper_addresses.py."""

    replacements: Annotated[list[Replacement], Meta(max_length=MOST_REPLACEMENTS)]


class WhoKeeps(Message):
    """From a process that is to replace a keeper. Any keeper answers, with a KeeperView."""


class KeeperView(Message):
    index: Natural
    leads: bool  # a run that has not closed
    serial: Natural  # of its commit pointer
    hears: tuple[Natural, ...]  # the other keepers, lately
    addresses: tuple[Name, ...] = ()  # of all keepers, at present
    has_noted: bool = False  # those, on its disk


class FileChunk(Cargo):
    """Part of a file: an answer to WantFile or WantChunk, or a copy to store, answered by Stored."""

    file: FileRef
    offset: int


class Collect(Message):
    """From the leader: fetch this checkpoint, and answer with Stored or Unavailable. A hang-up cancels it."""

    file: FileRef
    # Who has each share: an address, and the stager that is there, or 0 for a keeper.
    sources: Annotated[list[tuple[Name, Natural]], Meta(min_length=1, max_length=MOST_SHARES)]
    serial: Natural = 0  # of the commit pointer when this attempt began, with no other under way or landing


class Stored(Message):
    file: FileRef


class WantFile(Message):
    """Any keeper answers, with the file's chunks in order or with Unavailable."""

    file: FileRef
    for_reader: bool = False  # and not for another keeper. The keeper of a closed run then stays for more.


class Ask(Message):
    """The leader sends an Answer; the others, Unavailable."""

    metrics_history: bool = False
    keep_checkpoint: Natural | None = None  # a retrain is about to need it, so the history must hold it
    call_off: Natural = 0  # the id of a retrain whose trainers are no longer to take over
    gone_nodes: tuple[Name, ...] = ()  # by name: silent ones that are gone for good, so not to be waited for
    forget: tuple[Forgetting, ...] = ()
    check_keepers: bool = False  # the answer waits a moment for them. Without that, none is called `ok`.


class Stop(Message):
    """Drain, commit and close, giving up on training once it stands still this long. Answered as Ask is.

    Only a deadline, or a patience of 0, gives up on what a busy trainer holds, so these must be the user's.
    """

    patience_s: Annotated[float, Meta(ge=0)] | None  # None only ends the stream, as its last rank would
    drain: bool = True  # if not, training ends now
    deadline_s: Annotated[float, Meta(ge=0)] | None = None  # give up this long from now, still or not
    train_on: TrainOn | None = None  # in place of the settings. The deadline is then only for the drain.
    keeps_training: bool = False  # the deadline only ends training, and the last commit is still waited for


class Answer(Message):
    pointer: CommitPointer
    status: dict[str, Any]  # docs/reference/status.md lists the keys
    metrics_history: bytes = b""  # if it was asked for, and the keeper has it yet
    is_retraining: bool = False  # a retrain that this pointer lacks is offered, or on its way into it
    donor: Member | None = None  # if WantDonor asked for one, and there is one
    main: int = 0  # the trainer that the latest version names as the main one
    files_by: int = 0  # the segment that will have all that the leader knows now
