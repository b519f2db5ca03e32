"""One node whose link trickles, or loses 5% of its packets, slows the trainers of all the others.

Promised: a straggler costs the rest a small part of their pace. The tests' bound is 0.7 of the versions.
Happens: in the simulator, with six nodes, five of which are sound. With `control` all six are.
Cause: every stager owns a slice of the gradient, so each round goes through the bad link twice. An owner is
shunned only when its slices stand still, and these keep coming.
"""

import sys

import _tools as tools

from tests.simulator.test_bad_networks import training_on_six_nodes

BAD, SECONDS = "nobody" if "control" in sys.argv else "node-0", 8


def trickle(site):
    site.network.bytes_per_s = {BAD: site.truth.spec.nbytes / 0.5}


def lose_packets(site):
    network, lost_s = site.network, site.network.retransmit_s
    network.loss = 0.05
    network.retransmit_s = lambda one, other, *more: lost_s(one, other, *more) if BAD in (one, other) else 0.0


def pace_with(fault):
    with training_on_six_nodes(0) as site:
        first = len(site.truth.updates)
        site.world.run(SECONDS)
        second = len(site.truth.updates)
        fault(site)
        site.world.run(SECONDS)
        return (len(site.truth.updates) - second) / (second - first)


def judge(_):
    paces = {fault.__name__: round(pace_with(fault), 2) for fault in (trickle, lose_packets)}
    return min(paces.values()) < 0.7, f"versions come at these shares of their earlier pace: {paces}"


tools.main(judge)
