"""Puts every machine on the first keeper's clock, as NTP would, to within half the quickest round trip.

Wall clocks that agree within tens of milliseconds cannot tell the phases of a round apart.
"""

import random
import socket
import struct
import time
from contextlib import suppress

from msgspec import Struct

from benchmarks.harness.records import sleep_until

FROM_S, UNTIL_S, EVERY_S = 10.0, 1.0, 0.4  # before the window, in which this would be a load
STAMPS = struct.Struct("<dd")  # when the question left, and the time in the window at the answer

Address = tuple[str, int]


class Clock(Struct):
    opens_at: float  # the first keeper's opening, on this machine's monotonic clock
    round_trip_s: float | None = None  # None if it never answered


def tell_time(address: Address, opens_at: float) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as own:
        own.bind(address)
        while True:
            question, asker = own.recvfrom(STAMPS.size)
            with suppress(OSError, struct.error):
                own.sendto(STAMPS.pack(STAMPS.unpack(question)[0], time.monotonic() - opens_at), asker)


def set_clock(address: Address, clock: Clock) -> None:
    until = clock.opens_at - UNTIL_S
    sleep_until(clock.opens_at - FROM_S)
    with socket.socket(type=socket.SOCK_DGRAM) as own:
        own.settimeout(EVERY_S)
        while time.monotonic() < until:
            with suppress(OSError):
                own.sendto(STAMPS.pack(time.monotonic(), 0), address)
                asked_at, theirs = STAMPS.unpack(own.recv(STAMPS.size))
                if (took_s := time.monotonic() - asked_at) < (clock.round_trip_s or float("inf")):
                    clock.opens_at, clock.round_trip_s = asked_at + took_s / 2 - theirs, took_s
            time.sleep(random.uniform(0, 2 * EVERY_S))
