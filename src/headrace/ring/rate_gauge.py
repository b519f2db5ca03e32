"""Tells an ensemble's new ranks the keep rate, before their feeder has taken their rings.

A member may put as soon as it has opened, and waits for nobody. At a rate of 1, every member's first step
would be trained on most. So the feeder shows the rate as ranks show their memory: in the name of a socket.

`hr_shown_keep_rate` in clients/c/src/handover.c reads it too.
"""

import math

from headrace.core.settings.run import Run
from headrace.ring.handover import Gauge

SUFFIX, FEEDER, READER = "=rate", 0, -1  # of the address; and in the place of a ring's inode
PARTS = 10**8  # of a rate of 1. They take the place of a gauge's MiB.
LOOK_S = 0.02


class RateGauge:
    def __init__(self, run: Run, node: str | None) -> None:
        self._gauge = Gauge(run, node, FEEDER, SUFFIX)
        self.close = self._gauge.close

    def show(self, keep_rate: float) -> None:
        self._gauge.show(math.ceil(keep_rate * PARTS) << 20)


def shown_keep_rate(run: Run, node: str | None) -> float:
    """1 if none is found."""
    shown, _ = Gauge(run, node, READER, SUFFIX).others(LOOK_S)
    return (shown[0] >> 20) / PARTS if shown else 1.0
