"""Hosts that take their machines' cores away, as measured on 448 virtual machines. See capped.py.

There a machine's share of stolen time held for seconds, and came in spells too short to count as pauses. Its
link ran through a tunnel on those same cores. See journal/stolen-time.md.
"""

import math
from random import Random

import numpy as np

from tests.simulator.shared_links import Links
from tests.simulator.site import Site

QUANTILES = (0, 0.1, 0.3, 0.5, 0.7, 0.8, 0.9, 0.95, 0.99, 1)
STOLEN = (0, 0.02, 0.07, 0.13, 0.23, 0.28, 0.40, 0.46, 0.54, 0.66)  # of a machine's time, at each of those
HOLDS_S = 28.0  # on average, until a machine's share is drawn again: half of them last 20 s
SPELL_S, SPELL_SPREAD = 0.05, 0.9  # the median spell, over the share; and the deviation of its logarithm
QUEUEING = 2  # a link's speed goes with this power of the time that is left


class Theft:
    """From one machine. It draws from a stream of its own, so two designs meet the same hosts."""

    def __init__(self, site: Site, links: Links, machine: str, seed: int) -> None:
        self._world, self._links, self._machine = site.world, links, machine
        self._random = Random(f"theft {seed} {machine}")
        # A trainer's compute is an accelerator's, and goes on.
        self._stager = site.posts[machine.replace("node", "stager")]
        self.share, self._holds_until = 0.0, 0.0
        self._run()

    def _run(self) -> None:
        random, now = self._random, self._world.now
        if now >= self._holds_until:
            before, self.share = self.share, max(0.01, float(np.interp(random.random(), QUANTILES, STOLEN)))
            self._holds_until = now + random.expovariate(1 / HOLDS_S)
            self._links.slow_down(self._machine, ((1 - self.share) / (1 - before)) ** QUEUEING)
        mean_s = SPELL_S * self.share * math.exp(SPELL_SPREAD**2 / 2)
        self._world.after(random.expovariate(self.share / (1 - self.share) / mean_s), self._steal)

    def _steal(self) -> None:
        process = self._stager.process
        process.pause()

        def give_back() -> None:
            process.resume()
            self._run()

        spell_s = SPELL_S * self.share * self._random.lognormvariate(0, SPELL_SPREAD)
        self._world.after(spell_s, give_back)
