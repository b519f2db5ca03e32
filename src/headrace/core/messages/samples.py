"""Samples: feeder to stager, and stager to stager."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from headrace.core.attempts import RankAttempt
from headrace.core.bounds import Amount, Chance, Int31, Natural, Weight
from headrace.core.messages.base import Cargo, Message
from headrace.core.samples import Span

# Each kind of traffic has links of its own, so that none queues behind another.
Lane = Literal["samples", "gradients", "catch_up", "past", "follow", "assignments", "reports"]

# Stagers that cannot use their samples hand them over to others: see keeper/flow/balance.py.
HUNGRY_FILL = 0.5  # handovers fill a buffer no further than this
PARTNERS = 4  # the most stagers that one hands over to, or is handed samples by, at a time


def demand_weight(speed: float, free: float) -> float:
    """A stager's claim on new samples. `speed` is about 1 for each trainer, and `free` a share of its buffer.

    A stager with no trainer takes a little: that is all the room there is before trainers come.
    """
    return speed * free**2 + 0.01 * free + 1e-4


class Stocking(Struct, array_like=True, frozen=True):
    """How many unseen samples a group's stagers should hold, in seconds of their training. 0 is no limit."""

    intakes: dict[int, Amount] = {}  # by stager with trainers: the fresh samples that they use a second
    level_s: Amount = 0.0  # what each would hold if the stock were even: see keeper/flow/balance.py
    # See keeper/flow/horizon.py for the rest.
    overdue_s: Amount = 0.0  # samples that are older are drawn first
    limit_s: Amount = 0.0  # a larger stock is thinned, so that it lasts until the next step with a reserve
    reserve_s: Amount = 0.0
    step_s: Amount = 0.0
    backlog_after_s: Amount = 0.0  # in place of `overdue_s`: older samples are drawn last and thinned first


class Hello(Message):
    """Opens a link to a stager, which hangs up unless it is `to`. A keeper is sender 0."""

    sender: int
    to: int
    lane: Lane
    sent_at: Amount | None = None  # as in Block
    urgent: bool = False  # likewise


MOST_DEATHS_NOTED = 256  # for one block
FATAL_TRIALS, FATAL_RANKS = 3, 5  # see stager/samples/fatal_puts.py


class Death(Struct, array_like=True, frozen=True):
    """A trainer died with these samples of a block, which count from the block's start."""

    lo: Natural
    hi: Natural
    trainer: int


class Block(Cargo):
    span: Span
    schema: bytes
    hop: Int31  # the receiver's: 1 when it comes from a feeder
    age_s: Amount
    direct: bool = False  # its feeder goes round every stager, so it need not be shuffled
    chance: Chance = 1.0  # that each sample had of being kept so far
    deaths: Annotated[tuple[Death, ...], Meta(max_length=MOST_DEATHS_NOTED)] = ()  # in a handover
    sent_at: Amount | None = None  # by the sender's clock, when the block was `age_s` old
    # In a handover, if its put is a suspect: the samples whose trials it has failed, by their priorities.
    failed: Annotated[tuple[Natural, ...], Meta(max_length=FATAL_TRIALS)] | None = None
    weight: Weight = 1  # that the simulation gave its samples
    attempt: RankAttempt | None = None
    urgent: bool = False  # its feeder would lose samples by waiting: see stager/samples/gate.py


class Taken(Message):
    """How many blocks of this link the stager has taken. The first, with 0, answers Hello."""

    blocks: int
    window: Natural = 0  # bytes of buffer that a stager may fill with the samples that it hands over
    # No further block is sent while this many bytes are unanswered. At 0, the sender hangs up once none is.
    credit: Natural = 1 << 30
    crowded: bool = False  # feeders hold all of the stager's places, so others may be waiting for one
    most_bytes: Natural = 0  # of a block, for the sake of staging.memory_mb; 0 for any size
    room: Natural = 0  # as `window`, for a stager that is about to end: it need not keep the stock even
