"""Starts a simulation's ranks again, all together, as `mpirun` would.

Faults strike one rank at a time, after which its boxes rightly join with no others. Without this, samples
that span ranks would meet no later fault.
"""

import contextlib

from check.clients import fields
from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.records import now, until


def rejoin(c: Cluster) -> None:
    """Those simulations whose ranks have come apart."""
    if not c.mix["fields"]:
        return
    size = fields.ranks_of(c.mix)
    until(lambda: all(rank.life in c.seen.latest for rank in c.ranks), 10)
    with contextlib.closing(fields.Board(c.root)) as board:
        for first in range(0, len(c.ranks), size):
            ranks, places = c.ranks[first : first + size], board.read()[first : first + size]
            is_apart = len(places) < size or len(board.steps_beside(places[0])) < size
            if is_apart and not any(map(c.has_successor, ranks)):
                _relaunch(c, ranks, min((place.step for place in places), default=0))


def _relaunch(c: Cluster, ranks: list[Role], step: int) -> None:
    with c.down(ranks):
        c.kill(ranks)
        c.await_exits(ranks)
        lives = max(rank.lives for rank in ranks)  # which is their HEADRACE_START
        for rank in ranks:
            rank.lives, rank.job["restart_at"], rank.due = lives, step, now()
    until(lambda: all(rank.lives > lives and rank.life in c.seen.latest for rank in ranks), 20)
