"""Trainers that join a run for the length of one fault."""

import contextlib
import itertools
import signal
from collections.abc import Iterator

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.records import until

NUMBERS = itertools.count(100)


@contextlib.contextmanager
def visiting(c: Cluster, names: list[str], style: str = "plain") -> Iterator[None]:
    """Each must contribute once the block has ended, and must then leave when it is told to."""
    guests = [
        Role(f"trainer-{next(NUMBERS)}", c.random.choice(c.stagers).node, style=style, batch=16, called=name)
        for name in names
    ]
    with c.lock:
        c.guests += guests
    yield
    if guests:
        c.expect(
            "G9",
            until(lambda: all(g.life in c.seen.applied for g in guests), 90),
            f"of the joiners {names}, one never contributed",
        )
        c.advances(10, by=10)
        with c.down(guests):
            c.send(guests, signal.SIGTERM)
            c.expect("C12", c.await_exits(guests, 90), f"of the joiners {names}, one did not leave in 90 s")
            c.kill(guests)
            with c.lock:
                c.guests = [guest for guest in c.guests if guest not in guests]
