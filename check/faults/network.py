"""Paths between nodes are cut, one way or both. Packets vanish at the router, so no peer is told."""

import time

from check.cluster.cluster import Cluster
from check.faults.targets import LONG_S, leaves_a_trainer, must_go_on, nodes_of


def cut_node(c: Cluster) -> None:
    node, way = (
        c.random.choice([c.leader().node, *c.nodes]),
        c.random.choice(["both", "both", "mute", "deaf"]),
    )
    these, those = (c.others([node]), [node]) if way == "deaf" else ([node], c.others([node]))
    with c.cut(these, those, both_ways=way == "both"):
        if c.random.random() < 0.6 and leaves_a_trainer(c, c.on(node)):
            must_go_on(c, f"a cut ({way}) of {node}", c.on(node))
        else:
            time.sleep(c.random.choice([0.5, 2, 4]))


def cut_stagers(c: Cluster) -> None:
    if len(c.stagers) > 1:
        nodes = c.random.sample(nodes_of(c.stagers), len(c.stagers))
        at = c.random.randrange(1, len(nodes))
        these, those = c.random.choice([(nodes[:1], nodes[1:2]), (nodes[:at], nodes[at:])])
        with c.cut(these, those, both_ways=c.random.random() < 0.7):
            must_go_on(c, f"a cut between the stagers {these} and {those}", [])


def cut_some_paths(c: Cluster) -> None:
    keepers, stagers, feeders = map(nodes_of, (c.keepers, c.stagers, c.feeders))
    leader, pick = [c.leader().node], c.random.choice
    paths = [
        (leader, [k for k in keepers if k not in leader] or feeders),
        (leader, stagers),
        (leader, [pick(stagers)]),
        (leader, feeders),
        ([pick(feeders)], stagers),
        ([pick(feeders)], keepers),
        (feeders, [pick(stagers)]),
        (keepers, [pick(stagers)]),
    ]
    which, verdict = pick([("", "drop"), ("", "drop"), ("meta l4proto tcp", "reject with tcp reset")])
    with c.cut(*pick(paths), which=which, verdict=verdict):
        time.sleep(pick([2, LONG_S, LONG_S]))


def cannot_be_called(c: Cluster) -> None:
    """A firewall drops all that is sent to the ports of a keeper, whose own calls still work."""
    node = c.random.choice([c.leader(), c.leader(), *c.keepers]).node
    if len(c.keepers) > 1:
        with c.cut(c.others([node]), [node], both_ways=False, which="th dport 7400-7999"):
            time.sleep(2)
            c.expect("R2", c.commits(2), f"no commits while {node} could not be called")


def lossy(c: Cluster) -> None:
    with c.isolated([c.random.choice([c.leader().node, *c.nodes])], c.random.choice([5, 30, 60])):
        time.sleep(LONG_S)


def partition(c: Cluster) -> None:
    """Each side has trainers and a keeper, and the leader is on the side without a majority."""
    small = [c.leader().node] + [node for node in c.nodes[len(c.keepers) + 1 :] if c.random.random() < 0.5]
    with c.isolated(small):
        time.sleep(c.random.choice([2, LONG_S, 11]))
