"""A stager's sockets grow as the square root of their number, also while it stands in for most of its row.

`python -m tests.simulator.test_sockets 512` shows it at full size, which takes too long for a test.
"""

import math
import sys

from tests.simulator.grid import grid, rows
from tests.simulator.site import Site


def most_sockets(site: Site, seconds: float) -> int:
    most = 0
    for _ in range(round(seconds / 0.02)):
        site.world.run(0.02)
        most = max(most, *(post.process.sockets() for post in site.of("stager", "keeper") if post.alive))
    return most


def peaks(stagers: int, paused_share: float) -> tuple[int, int]:
    """Calm, and then with that much of a row paused, though never all of it."""
    with grid(stagers, keepers=1, compute_s=0.5, versions=2) as site:
        calm, row = most_sockets(site, 0.6), rows(site)[0]
        paused, versions = row[1:][: round(paused_share * len(row))], len(site.truth.updates)
        for post in site.of("stager", "trainer"):
            if post.machine in paused:
                post.process.pause()
        most = most_sockets(site, 1.6)
        assert len(site.truth.updates) > versions + 1
        return calm, most


def test_a_stand_in_for_its_whole_row_has_few_sockets():
    assert peaks(128, 1.0)[1] <= 6 * math.sqrt(128)


def test_a_crowd_of_stagers_joins_in_a_few_layouts():
    with grid(48, keepers=1, versions=1) as site:
        assert sum(map(len, rows(site))) == 48
        assert site.posts["stager-0"].program.view.layout.epoch <= 24


if __name__ == "__main__":
    for share in 1.0, 0.5:
        print(
            f"Calm, and with {share:.0%} of the row-mates paused:", peaks(int(sys.argv[1]), share), flush=True
        )
