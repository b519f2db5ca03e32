"""The messages of a round, other than the leader's assignments and the stagers' statuses."""

from headrace.core.bounds import Natural, Reading, Weight
from headrace.core.layout import Layout, Member
from headrace.core.messages.base import Cargo, Message
from headrace.core.messages.testimony import Testimony
from headrace.core.monitoring.metrics import StagerMetrics
from headrace.core.stored.records import EventBatch


class StagerJoin(Message):
    """From a stager that hears no assignments. If it is welcome, assignments follow by way of a relay."""

    member: Member
    term: int  # of the last assignment that it had, or 0 if it has never been in a layout
    has_trainers: bool = False
    holds: int = -1  # the latest version that any of its trainers has, busy or not
    testimony: Testimony = Testimony()
    searched_s: float = 0.0  # as in FeederJoin. 0 from a keeper that passes the request on.


class Expelled(Message):
    """That id was declared lost: discard the unseen samples and ask to join under a new one."""

    stager: int


class NewLayout(Message):
    layout: Layout


class RelayResting(Message):
    """A relay has lost its leader, so send it nothing until its next assignment comes on this link."""


class EventBatches(Message):
    writer: int
    durable: int
    event_batches: list[EventBatch]
    metrics: StagerMetrics | None = None


class Slice(Cargo):
    """Stage 0 is a partial sum's, for its owner; 1 a group's sum, for the root; 2 the mean, going back.

    Of a slice that has several parts, stage 1 is of one part, and stage 3 is its mean, going down the column.
    """

    stage: int
    base: int
    attempt: int  # 0 in stage 0, whose slices serve every attempt
    source: int  # the partial sum, or the group
    lo: int
    hi: int
    samples: Weight = 1  # how many it is the sum over
    sent_at: Reading = 0.0  # by the clock of whoever queued it on this link


class Withdrawn(Message):
    """That partial sum will never be finished, so its slices can be thrown away."""

    base: int
    partial: int


class WantSlices(Message):
    """Send what you have of this attempt's mean, but only one of `parts` parts, as others are asked too."""

    attempt: int
    held: list[int]  # the first elements of the slices that the asker has
    part: Natural
    parts: Weight


class Hail(Message):
    """Asks whether this link works, or answers that it does: see protocol/round/reach.py."""

    attempt: int
    is_answer: bool = False


class Bye(Message):
    """The sender will send nothing more on this link."""
