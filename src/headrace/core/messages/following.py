"""The messages of followers, which only read a run's weights: see core/transfer/weight_tree.py."""

from typing import Annotated, Literal

from msgspec import Meta

from headrace.core.bounds import Int31, Name, Natural
from headrace.core.messages.base import Cargo, Message
from headrace.core.messages.testimony import Testimony
from headrace.core.messages.trainers import BatchRef, WeightsKind
from headrace.core.monitoring.measures import Means
from headrace.core.stored.records import FileRef

MOST_AVOIDED = 8
MOST_SCORED = 4  # checkpoints that are held for one follower, beside the one on its way there


class WantDonor(Message):
    """To the leader, whose Answer names a stager that has these. It costs no swap."""

    of: Literal["weights", "held_out"]
    failed: Natural = 0  # the stager that was named last time, if it did not serve
    testimony: Testimony = Testimony()
    # A follower of checkpoints names itself, and those that it may yet score. They are held, with the latest.
    scorer: Natural = 0
    scoring: Annotated[tuple[Natural, ...], Meta(max_length=MOST_SCORED + 1)] = ()


class Follow(Message):
    """Asks for a place in the tree. It is answered with a Standing, a Redirect or Unavailable."""

    kind: WeightsKind
    address: Name  # at which the sender takes children of its own
    has: int  # the version that it could pass on, or -1
    avoid: Annotated[list[Name], Meta(max_length=MOST_AVOIDED)]  # followers that it could not reach
    machine: Natural = 0  # the same for followers that can map each other's memory; 0 if it cannot


class LentFile(Message):
    """In place of its chunks, to a child on the same machine: where a whole file lies."""

    file: FileRef
    pid: Int31
    fd: Int31
    stamp: Natural  # which that memory has until it is used again


class Following(Message):
    """From a child, for each chunk, and as its heartbeat."""

    version: int  # that is arriving, or arrived last
    filled: Natural  # bytes of it
    followers: Int31  # in its branch, with itself
    sends_slowly: bool = False  # as far as it can tell from its children


class Standing(Message):
    """What the run has saved. It is a parent's heartbeat."""

    committed: int = -1
    restore: tuple[int, int] = (0, 0)  # as in Assignment
    has_closed: bool = False
    founding: int = 0  # CommitPointer.lineage

    def covers(self, version: int) -> bool:
        """Whether that version is known to be committed. Of the restores, it knows only the latest."""
        restored_at, checkpoint = self.restore
        if version in self.restore:
            return checkpoint <= self.committed
        return restored_at < version <= self.committed


class ReportScores(Message):
    """To the leader, which sends an Answer once they are durable."""

    version: Natural
    scores: Means
    id: Natural = 0  # drawn for each report, so that one which is sent again counts once


class WantHeldOut(Message):
    """To a stager, which answers with HeldOutSamples, or with Unavailable if it is too soon."""

    size: Int31


class HeldOutSamples(Cargo):
    ref: BatchRef  # its offsets are into the payload
