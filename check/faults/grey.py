"""Grey faults: a node is neither well nor gone. They may cost time, which is not judged, but no promise."""

import signal
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial

from check.cluster.cluster import Cluster
from check.faults.processes import CALM_S, blow, send_to_etcd
from check.faults.targets import choose, come_back, nodes_of
from check.records import now, until

SECONDS = 12
OVERLOAD_WITHIN_S = 60


def _node(c: Cluster) -> list[str]:
    parts = ("active keeper", "etcd leader", "keeper", "head", "stager", "trainer", "feeder")
    return nodes_of(choose(c, c.random.choice(parts)))


def _turns() -> Iterator[None]:
    end = now() + SECONDS
    while now() < end:
        yield


def slow_link(c: Cluster) -> None:
    with c.throttled(_node(c), c.random.choice([8, 40]), c.random.choice([("in",), ("in", "out")])):
        time.sleep(SECONDS)


def slight_loss(c: Cluster) -> None:
    with c.isolated(_node(c), c.random.choice([1, 3, 5])):
        time.sleep(SECONDS)


def throttled_node(c: Cluster) -> None:
    """It gets a small share of its processors' time."""
    _throttle(c, partial(c.send, c.on(*_node(c))))


def throttled_keeper(c: Cluster) -> None:
    """The keeper in charge is slow and its etcd is well, or etcd's leader is slow and its keeper is well."""
    keeper = partial(c.send, [c.leader()], children=False)
    _throttle(c, keeper if c.random.random() < 0.5 else partial(send_to_etcd, c, c.leader("etcd_leader")))


def _throttle(c: Cluster, send: Callable[[signal.Signals], None]) -> None:
    for _ in _turns():
        send(signal.SIGSTOP)
        time.sleep(c.random.choice([0.05, 0.1, 0.18, 0.3]))
        send(signal.SIGCONT)
        time.sleep(c.random.choice([0.01, 0.05]))


def one_way_link(c: Cluster) -> None:
    """Some or all of what a node sends is lost, or of what it is sent. Which it is keeps changing."""
    node = _node(c)
    for _ in _turns():
        these, those = c.random.sample([node, c.others(node)], 2)
        with c.cut(these, those, both_ways=False, which=c.random.choice(["", "numgen random mod 100 < 20"])):
            time.sleep(c.random.choice([0.3, 1, 5.2]))


def flapping_link(c: Cluster) -> None:
    node = _node(c)
    for _ in _turns():
        with c.isolated(node):
            time.sleep(c.random.choice([0.3, 1, 5.2]))
        time.sleep(c.random.choice([0.2, 1]))


def always_paused(c: Cluster) -> None:
    """As one node's pause ends, another's begins."""
    for _ in _turns():
        with c.paused(c.on(c.random.choice(c.stagers + c.keepers).node)):
            time.sleep(c.random.choice([0.15, 0.5, 2]))


def crash_loop(c: Cluster) -> None:
    roles = choose(c, "training node")
    for _ in _turns():
        c.kill(roles)
        time.sleep(c.random.uniform(1.5, 4))


GREY = (
    slow_link,
    slight_loss,
    one_way_link,
    flapping_link,
    throttled_node,
    throttled_keeper,
    always_paused,
    crash_loop,
)


def grey_and_blow(c: Cluster) -> None:
    (thread := threading.Thread(target=c.random.choice(GREY), args=[c])).start()
    time.sleep(c.random.uniform(1, 6))
    blow(c)
    thread.join()


def _switch_off(c: Cluster, nodes: list[str], seconds: float) -> None:
    """No peer is told, as no packet leaves."""
    with c.down(c.on(*nodes)), c.isolated(nodes):
        c.kill(c.on(*nodes))
        time.sleep(seconds)


def rack_switched_off(c: Cluster) -> None:
    """A whole group of training nodes, and perhaps the leader's with them."""
    _switch_off(c, nodes_of(choose(c, "group") + c.random.choice([[], [c.leader()]])), 10)


def half_preempted(c: Cluster) -> None:
    """With notice, the trainers of those nodes first get SIGTERM."""
    roles = c.on(*nodes_of(c.random.sample(c.trainers, len(c.trainers) // 2)))
    trainers = [role for role in roles if role.kind == "trainer"]
    with c.down(roles):
        if c.random.random() < 0.5:
            c.send(trainers, signal.SIGTERM)
            c.await_exits(trainers, 3)
        c.kill(roles)
        time.sleep(8)
    come_back(c, trainers)


def new_leader_at_peak(c: Cluster) -> None:
    """The leader fails just as a step has filled the stagers. They are well, so they must lose nothing."""
    if c.mix["burst"]:
        until(lambda: (c.seen.status.get("keep_rate") or 1) < 1, OVERLOAD_WITHIN_S)
    until(lambda: now() > c.struck_at + CALM_S, CALM_S)
    before = c.seen.latest.get("rank-0")
    until(lambda: c.seen.latest.get("rank-0") is not before, 2 * c.mix["step_s"])
    time.sleep(0.3)
    if seconds := c.random.choice([0, 0.6, 2]):
        with c.paused([c.leader()]):
            time.sleep(seconds)
    else:
        _switch_off(c, [c.leader().node], 5)
    time.sleep(c.mix["step_s"])  # so that no other fault can be blamed for a drop
