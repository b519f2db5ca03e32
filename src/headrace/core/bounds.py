"""Ranges for the fields of messages that a receiver computes with or stores.

They are enforced as a message is decoded, so a peer that sends nonsense is refused and logged like one
that sends garbage. Each is far wider than any real value. A float in a range is never NaN.
"""

from typing import Annotated

from msgspec import Meta

MAX_AMOUNT = 1e30
LEAST_CHANCE = 1e-30

Natural = Annotated[int, Meta(ge=0, le=1 << 62)]  # ids, serial numbers and sizes
Process = Annotated[int, Meta(ge=1, le=1 << 62)]  # see host.new_id
Weight = Annotated[int, Meta(ge=1, le=1 << 48)]  # a count that may be divided by
Step = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]  # any that can be put
Int31 = Annotated[int, Meta(ge=0, lt=1 << 31)]
Tally = Annotated[int, Meta(ge=-(1 << 53), le=1 << 53)]  # leaves room to add many up in 64 bits
Amount = Annotated[float, Meta(ge=0, le=MAX_AMOUNT)]
Balance = Annotated[float, Meta(ge=-MAX_AMOUNT, le=MAX_AMOUNT)]
Chance = Annotated[float, Meta(ge=LEAST_CHANCE, le=1)]
Seconds = Annotated[float, Meta(ge=0, le=1e9)]
Reading = Annotated[float, Meta(ge=-1e12, le=1e12)]  # of a monotonic clock, in seconds
Name = Annotated[str, Meta(max_length=1024)]
