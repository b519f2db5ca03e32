"""Samples that spoil gradients or kill trainers, and stagers that are ended with samples in hand."""

import signal
import time

from check.clients.data import ODD_SAMPLES
from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.faults.scripts import replayed
from check.faults.targets import come_back
from check.records import now

BLOWN_S = 15
DEATHS_FOR_EACH_TRAINER, QUIET_S, LONGEST_S = 5, 20, 180


def _dropped(c: Cluster, *reasons: str) -> int:
    return sum(c.seen.status["samples"]["dropped"].get(reason) or 0 for reason in reasons)


def rank_blows_up(c: Cluster) -> None:
    """For a while it also puts samples with NaN, which get any gradient refused that they are in."""
    if not c.in_step():
        return
    before, steps = _dropped(c, "non_finite"), round(BLOWN_S / c.mix["step_s"])
    c.order([c.random.choice(c.ranks)], "blown", steps=steps)
    time.sleep(BLOWN_S)
    c.expect("R2", c.advances(20), "no version for 20 s after a rank had put NaN")
    if not c.mix["odd"]:  # such a mix spoils gradients of its own
        dropped, put = _dropped(c, "non_finite") - before, steps * ODD_SAMPLES["blown"]
        c.expect("D5", dropped <= put, f"{dropped} samples were dropped for {put} that held NaN")


def deadly_put(c: Cluster) -> None:
    """Each trainer that computes on a sample of one put is killed, until none has been for a while."""
    if not c.in_step():
        return
    (asking := c.orders / "deadly").touch()
    c.order([c.random.choice(c.ranks)], "deadly", steps=1)
    began = last_at = now()
    deaths = 0
    with replayed(c, "one put killed trainers, and no stager"):
        while now() < min(last_at + QUIET_S, began + LONGEST_S):
            for trainer in c.trainers:
                if (path := c.orders / f"doomed.{trainer.life}").exists():
                    c.kill([trainer])
                    path.unlink()
                    deaths, last_at = deaths + 1, now()
            time.sleep(0.02)
        asking.unlink()
    most = DEATHS_FOR_EACH_TRAINER * max(len(c.trainers), len(c.stagers))
    c.expect("R2", deaths <= most, f"one put has killed {deaths} trainers")


def rolling_restart(c: Cluster) -> None:
    """Each stager in turn gets SIGTERM. That excuses no loss: see judge/reasons.py."""
    if len({trainer.node for trainer in c.trainers}) < 2:
        return
    for stager in c.stagers:
        if not c.in_step():
            return
        _end_politely(c, stager)


def ended_with_the_leader(c: Cluster) -> None:
    """As when a node that has both is shut down."""
    if len({trainer.node for trainer in c.trainers}) > 1 and c.in_step():
        _end_politely(c, c.random.choice(c.stagers), c.leader())


def _end_politely(c: Cluster, stager: Role, *others: Role) -> None:
    with c.down(roles := [*others, stager]):
        c.record("ended politely", node=stager.node)
        c.send(roles, signal.SIGTERM)
        c.expect("R2", c.await_exits(roles, 15), f"{stager.life} lives 15 s after a SIGTERM")
    come_back(c, roles)
