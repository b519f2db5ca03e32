"""Faults by name, which can be aimed at any moment and last any time: "kill reducer" in a commit, say.

The check draws one now and then, and `python -m benchmarks chaos` deals them all.
"""

import contextlib
import random
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.faults import machines
from check.faults.guests import visiting
from check.faults.moments import MOMENTS, at
from check.faults.processes import send_to_etcd
from check.faults.targets import choose, nodes_of
from check.records import until

TARGETS = (
    "feeder", "simulation node", "stager", "training node", "reducer", "head", "group", "trainer",
    "active keeper", "etcd leader", "keeper majority", "everything",
)  # fmt: skip
HALTING = ("keeper majority", "everything")
SECONDS = (0.3, 2.0, 2.0, 2.0, 4.0, 9.0)  # the longest is for peers to be given up as lost
LONG_CUT_S = 16.0  # well over the time allowed for recovery, so versions must come while it lasts


@dataclass(frozen=True)
class Card:
    name: str
    fire: Callable[[Cluster, str, float], None]  # is given the moment, and the seconds
    halts: bool = False  # no version can be expected until it is over
    needs: str = ""  # of the site; or "keepers", for more than one

    def can_be_played(self, c: Cluster) -> bool:
        return self.needs not in c.site.lacks and (self.needs != "keepers" or len(c.keepers) > 1)


def _strike(c: Cluster, action: str, target: str, victims: list[Role], lasting: contextlib.ExitStack) -> None:
    inside = nodes_of(victims)
    outside = c.others(inside) or inside
    match action, target:
        case "kill", "etcd leader":
            send_to_etcd(c, victims[0], signal.SIGKILL)
        case "pause", "etcd leader":
            send_to_etcd(c, victims[0], signal.SIGSTOP)
            lasting.callback(send_to_etcd, c, victims[0], signal.SIGCONT)
        case "kill", _:
            c.kill(victims)
        case "keep dead", _:
            lasting.enter_context(c.crashed(victims))
        case "pause", _:
            lasting.enter_context(c.paused(victims))
        case "deafen", _:
            lasting.enter_context(c.cut(outside, inside, both_ways=False))
        case _:
            lasting.enter_context(c.cut(inside, outside, both_ways=action == "cut"))


def hit(parts: list[tuple[str, str]], c: Cluster, moment: str, seconds: float) -> None:
    """Each part is an action and a target. They strike together."""
    blows = [(action, target, choose(c, target)) for action, target in parts]
    with contextlib.ExitStack() as lasting:
        with at(c, moment, [role for *_, victims in blows for role in victims]):
            for blow in blows:
                _strike(c, *blow, lasting)
        if any(action != "kill" for action, _ in parts):
            time.sleep(seconds)


def cut_between(sides: str, c: Cluster, moment: str, seconds: float) -> None:
    """But for "halves", only some of a node's paths fail, so each party is still heard by somebody."""
    stagers, leader = c.random.sample(nodes_of(c.stagers), len(c.stagers)), [c.leader().node]
    half, small = len(stagers) // 2, leader + c.nodes[len(c.keepers) :: 2]
    these, those, both_ways = {
        "halves": (small, c.others(small), True),  # each has trainers, and the leader has no majority
        "stagers": (stagers[: half or 1], stagers[half:], False),
        "leader": c.random.choice(
            [(leader, stagers, True), (leader, stagers, False), (stagers, leader, False)]
        ),
        "keepers": (nodes_of(c.keepers), stagers, False),
    }[sides]
    with contextlib.ExitStack() as lasting:
        with at(c, moment, c.on(*these)):
            lasting.enter_context(c.cut(these, those, both_ways))
        time.sleep(max(seconds, 4) if sides == "halves" else LONG_CUT_S)


def join(how: str, c: Cluster, moment: str, seconds: float) -> None:
    [original] = choose(c, "trainer")
    names = {"double": ["guest"] * len(c.trainers), "slow": ["slow"]}.get(how, [original.job["called"]])
    with at(c, "any", []), c.crashed([original] * (how == "in place")):
        c.afterwards.enter_context(visiting(c, names, "slow" if how == "slow" else "plain"))
        c.hits += until(lambda: all(guest.life in c.seen.applied for guest in c.guests), 30)


def tell(what: str | signal.Signals, kind: str, c: Cluster, moment: str, seconds: float) -> None:
    [role] = choose(c, kind)
    until(lambda: role.life in c.seen.latest, 10)
    with at(c, "any", [role]):
        if isinstance(what, str):
            c.order([role], what)
            c.hits += until(lambda: not (c.orders / role.life).exists(), 6 + c.mix["step_s"])
        else:
            c.send([role], what)
    time.sleep(1)


LONG_CUTS = [
    Card("half the stagers cannot send to the rest", partial(cut_between, "stagers")),
    Card("active keeper cut from the stagers", partial(cut_between, "leader")),
    Card("no keeper can send to the stagers", partial(cut_between, "keepers"), halts=True),
]


def hitting(*parts: tuple[str, str]) -> Card:
    name = " + ".join(f"{action} {target}" for action, target in parts)
    return Card(name, partial(hit, list(parts)), halts=len(parts) > 1 or parts[0][1] in HALTING)


def tampering(target: str) -> Card:
    return Card("change own weights", partial(tell, signal.SIGUSR1, target))


def cards(rng: random.Random) -> list[Card]:
    def any_part() -> tuple[str, str]:
        return rng.choice(["kill", "pause", "cut"]), rng.choice([t for t in TARGETS if t not in HALTING])

    cuts = ["cut", "cut", "mute", "deafen"]  # which always take the whole node
    return [
        *(hitting((action, target)) for action in ("kill", "pause") for target in (*TARGETS, "rank")),
        *(hitting((rng.choice(cuts), target)) for target in TARGETS if "node" not in target),
        *(hitting(any_part(), any_part()) for _ in range(5)),
        Card("split in two", partial(cut_between, "halves")),
        Card("lose power everywhere", machines.power_loss, halts=True, needs="disks"),
        Card("no trainers", partial(hit, [("keep dead", "every trainer")]), halts=True),
        Card("no training nodes", partial(hit, [("keep dead", "every training node")]), halts=True),
        Card("a stager stays dead", partial(hit, [("keep dead", "stager")])),
        Card("a feeder stays dead", partial(hit, [("keep dead", "feeder")])),
        Card("double the trainers", partial(join, "double")),
        Card("reuse a name", partial(join, "in place")),
        Card("two under one name", partial(join, "beside")),
        Card("always slow", partial(join, "slow")),
        Card("send NaN", partial(tell, "nan", "trainer")),
        tampering("trainer"),
        Card("go back to an earlier step", partial(tell, signal.SIGUSR1, "rank")),
        Card("a step larger than every buffer", partial(tell, "giant", "rank")),
        Card("keeper with an empty disk", partial(machines.replace_disk, "empty"), needs="keepers"),
        Card("keeper with an old disk", partial(machines.replace_disk, "old"), needs="keepers"),
        Card("corrupt a checkpoint", machines.corrupt_checkpoint, halts=True, needs="keepers"),
        Card("full disk", machines.full_disk, needs="disks"),
        Card("slow disk", machines.slow_disk, needs="tracing"),
        Card("skew the clocks", machines.skew_clocks, needs="clocks"),
    ]


def play(c: Cluster, card: Card, moment: str, seconds: float) -> bool:
    """Returns whether it verifiably landed."""
    c.record("fault", name=card.name)
    card.fire(c, moment, seconds)
    return c.hits > 0


def aimed(c: Cluster) -> None:
    playable = [card for card in cards(c.random) + LONG_CUTS if card.can_be_played(c)]
    with c.afterwards:
        play(c, c.random.choice(playable), c.random.choice(MOMENTS), c.random.choice(SECONDS))
