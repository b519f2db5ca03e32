"""The messages for catching up: the updates that a stager missed, or a snapshot of a whole replica."""

from headrace.core.bounds import Name, Natural
from headrace.core.messages.base import Cargo, Message
from headrace.core.stored.records import Decision, FileRef
from headrace.core.transfer.chunks import WHOLE, Share


class WantUpdates(Message):
    first: int
    last: int


class LoggedUpdate(Cargo):
    decision: Decision


class WantSnapshot(Message):
    """A snapshot of at least this version. With -1, any trainer's untrained state, to be version 0."""

    version: int
    share: Share = WHOLE
    state: int = 0  # from the leader: that version's digest on record, which the stager may never have heard
    source: FileRef | None = None  # see Save
    is_for_commit: bool = False  # the leader then waits for a second node's check, so the donor need not


class Snapshot(Message):
    """Describes a replica's whole state, as a safetensors file. The sender has this share of its chunks."""

    file: FileRef
    version: int
    state: int
    share: Share = WHOLE


class WantChunk(Message):
    """To a donor or a keeper, which answers with a FileChunk or with Unavailable."""

    file: FileRef
    offset: Natural


class Unavailable(Message):
    error: Name = ""  # from a keeper, if it will stay so until somebody steps in
    waiting: Name = ""  # from a keeper, if it cannot serve until other keepers have come, or a disk works
