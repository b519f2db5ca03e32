"""Samples: feeder to stager, and stager to stager."""

from typing import Literal

from headrace.core.bounds import Amount, Chance, Int31, Natural
from headrace.core.messages.base import Cargo, Message
from headrace.core.tickets import Span

# Each kind of traffic has links of its own, so that none queues behind another.
Lane = Literal["samples", "gradients", "catch_up", "orders", "reports"]

# Stagers that cannot use their samples hand them over to others: see keeper/balance.py.
HUNGRY_FILL = 0.5  # handovers fill a buffer no further than this
PARTNERS = 4  # the most stagers that one hands over to, or is handed samples by, at a time


class Hello(Message):
    """Opens a link to a stager, which hangs up unless it is `to`. A keeper is sender 0."""

    sender: int
    to: int
    lane: Lane


class Block(Cargo):
    span: Span
    schema: bytes
    hop: Int31  # the receiver's: 1 when it comes from a feeder
    age_s: Amount
    direct: bool = False  # its feeder goes round every stager, so it need not be dealt
    chance: Chance = 1.0  # that each sample had of being kept so far


class Taken(Message):
    """How many blocks of this link the stager has custody of. The first, with 0, answers Hello."""

    blocks: int
    window: Natural = 0  # bytes of buffer that a stager may fill with the samples that it hands over
