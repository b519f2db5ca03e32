"""Processes are killed, told to end, or frozen."""

import contextlib
import signal
import time

import psutil

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.faults.disks import bad_keeper, spoil_disk
from check.faults.moments import at
from check.faults.targets import LONG_S, choose, come_back, leaves_a_trainer, must_go_on, nodes_of, victim
from check.records import now, until

CALM_S = 6.5  # since the last fault, before a pause whose cost is judged


def kill(c: Cluster) -> None:
    c.kill(victim(c), children=c.random.random() < 0.5)


def terminate(c: Cluster) -> None:
    pick = c.random.choice
    c.send([pick([c.leader(), *c.services])], pick([signal.SIGTERM, signal.SIGINT]), c.random.random() < 0.3)


def kill_two(c: Cluster) -> None:
    c.kill(victim(c))
    time.sleep(c.random.choice([0, 0.05, 0.3, 1]))
    c.kill(victim(c))


def kill_for_long(c: Cluster) -> None:
    with c.crashed(roles := victim(c)):
        must_go_on(c, f"the death of {[role.name for role in roles]}", roles)


def send_to_etcd(c: Cluster, keeper: Role, number: signal.Signals) -> None:
    """Its keeper carries on."""
    c.note_blow("signal", began=now(), signal=number.name, lives=[], nodes=[keeper.node])
    for child in keeper.family()[1:]:
        with contextlib.suppress(psutil.Error):
            child.send_signal(number)
            c.hits += 1


def kill_etcd(c: Cluster) -> None:
    send_to_etcd(c, c.leader("etcd_leader"), signal.SIGKILL)


def pause(c: Cluster, target: str = "") -> None:
    """Outside a storm it waits for a calm spell, so that whatever the others lose is the pause's doing."""
    if not c.storming:
        until(lambda: now() > c.struck_at + CALM_S, CALM_S)
    calm = not c.storming and c.in_step(10)
    roles = choose(c, target) if target else victim(c)
    with c.paused(roles):
        began = now()
        time.sleep(2)
        if calm and leaves_a_trainer(c, roles):
            c.record("calm pause", began=began, names=[role.name for role in roles])


def pause_for_long(c: Cluster) -> None:
    with c.paused(roles := victim(c), children=c.random.random() < 0.5):
        must_go_on(c, f"a pause of {[role.name for role in roles]}", roles)


def pause_many(c: Cluster) -> None:
    with c.paused(
        c.random.choice([c.keepers, c.stagers, c.trainers, c.stagers + c.trainers, c.feeders, c.roles])
    ):
        time.sleep(c.random.choice([2, LONG_S]))


def long_outage(c: Cluster) -> None:
    keepers, pick = nodes_of(c.keepers), c.random.choice
    roles = pick(
        [c.keepers, c.keepers, c.stagers, c.trainers, choose(c, "training node"), choose(c, "feeder")]
    )
    nodes = nodes_of(roles)
    with pick(
        [c.crashed(roles), c.paused(roles), c.cut(nodes, c.others(nodes) if nodes == keepers else keepers)]
    ):
        time.sleep(70)


def feeder_away(c: Cluster) -> None:
    with c.crashed(choose(c, "feeder")):
        time.sleep(c.random.choice([12, 35]))


def everything(c: Cluster, with_disk: bool = False) -> None:
    if c.random.random() < 0.6:  # just as a commit has been shown
        c.commits(seconds=6)
    with c.crashed(c.roles if c.random.random() < 0.7 else c.services + c.trainers):
        c.retune()
        if with_disk:
            spoil_disk(c, bad_keeper(c))
        elif c.random.random() < 0.5:
            c.read_claims(f"crashed-{now():.0f}")


def everything_and_disk(c: Cluster) -> None:
    everything(c, with_disk=True)


def all_of_a_kind(c: Cluster) -> None:
    c.kill(
        c.random.choice(
            [c.keepers, c.stagers, c.feeders, choose(c, "keeper majority"), c.stagers + c.trainers]
        )
    )


def no_trainers(c: Cluster) -> None:
    with c.down(c.trainers):
        c.send(c.trainers, c.random.choice([signal.SIGKILL, signal.SIGTERM]))
        time.sleep(c.random.choice([1, 4, LONG_S]))
    come_back(c, c.trainers)


def leave_and_join(c: Cluster) -> None:
    with c.down(some := c.random.sample(c.trainers, c.random.randrange(1, len(c.trainers)))):
        c.send(some, signal.SIGTERM)
        time.sleep(c.random.uniform(0, 4))
    come_back(c, some)


def blow(c: Cluster) -> None:
    """Kills, pauses or cuts off whatever a round depends on. Its callers choose the moment."""
    pick = c.random.choice
    some = [
        choose(c, target)
        for target in ("active keeper", "active keeper", "stager", "trainer", "training node")
    ]
    roles = pick([*some, c.keepers, c.stagers, c.trainers, c.services + c.trainers])
    how, nodes = pick(["kill", "kill", "pause", "cut"]), nodes_of(roles)
    if how == "kill" or not c.others(nodes):
        c.kill(roles)
    else:
        with c.paused(roles) if how == "pause" else c.isolated(nodes):
            time.sleep(pick([2, LONG_S]))


def _started_anew(c: Cluster, trainers: list[Role], killed: list[Role]) -> None:
    lives = [trainer.life for trainer in trainers]
    c.kill(killed)
    until(lambda: any(t.life not in lives and t.life in c.seen.latest for t in trainers), 30)


def in_restore(c: Cluster) -> None:
    """Every replica dies. The blow comes as a newcomer asks for the checkpoint, or while that travels."""
    _started_anew(c, c.trainers, c.trainers + c.random.choice([[], [], [c.leader()]]))
    with c.throttled(nodes_of(c.stagers), 4 * c.mix["rows"] + 4):
        if c.random.random() < 0.7:
            until(lambda: (c.seen.status.get("version") or 0) > c.seen.version, 8)
        time.sleep(c.random.uniform(0, 0.8))
        blow(c)


def in_transfer(c: Cluster) -> None:
    """A trainer joins over a slow link, and the blow comes while a peer's snapshot is on its way."""
    joiner = c.random.choice(c.trainers)
    _started_anew(c, [joiner], c.on(joiner.node) if c.random.random() < 0.5 else [joiner])
    with c.throttled([joiner.node], 4 * c.mix["rows"] + 4):
        time.sleep(c.random.uniform(0.2, 1.5))
        if c.random.random() < 0.3:
            c.kill([trainer for trainer in c.trainers if trainer is not joiner])
        else:
            blow(c)


def in_commit(c: Cluster) -> None:
    with at(c, "checkpoint", []):
        blow(c)


def in_compaction(c: Cluster) -> None:
    with at(c, "compaction", []):
        blow(c)


def read_live(c: Cluster) -> None:
    c.read_claims(f"live-{now():.0f}")
