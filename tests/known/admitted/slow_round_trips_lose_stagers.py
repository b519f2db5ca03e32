"""When round trips jump to 400 ms, healthy stagers are declared lost with their samples.

Promised: only a process that is silent for `lost_after_s`, here 5 s, is lost; a slow trainer still contributes.
Happens: eight nodes train, and every link then takes about 200 ms each way. Nothing is cut, paused or killed. In some runs
stagers are declared lost.
Likely cause: patience is learnt on the fast network and grows only from answers, so a row goes from head to head with none
given time to answer (journal/bad-links.md, "Heads that were never given time").
"""

import _tools as tools
from _grid import grid

from headrace.core.records import Lost
from tests.simulator.checks import Checks

SEEDS = range(16)


def stagers_lost(seed):
    with grid(8, seed, compute_s=0.05) as site:
        stagers = {post.program.view.me for post in site.of("stager")}
        usual_s, site.network.latency_s = site.network.latency_s, 0.2
        site.world.run(15)
        site.network.latency_s = usual_s
        site.world.run(1)
        entries = [entry for segment in Checks(site).segments for entry in segment.entries]
        return len(stagers & {entry.process for entry in entries if isinstance(entry, Lost)})


def judge(_):
    for seed in SEEDS:
        if lost := stagers_lost(seed):
            return True, f"{lost} of 8 healthy stagers were declared lost, in seed {seed}"
    return False, f"no stager was lost in {len(SEEDS)} runs"


tools.main(judge)
