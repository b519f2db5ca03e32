"""The faults. Each strikes, waits, and undoes what restarting processes cannot. DECK gives their odds."""

import contextlib
import os
import shutil
import signal
import threading
import time

import psutil
from cluster import until

LONG_S = 7.5  # over lost_after_s


def victim(c):
    pick = c.random.choice
    return pick(
        [
            [c.leader()],
            [pick(c.keepers)],
            [pick(c.feeders)],
            [pick(c.stagers)],
            [pick(c.stagers)],
            [pick(c.trainers)],
            [pick(c.ranks)],
            c.on(pick(c.stagers).node),
            c.on(pick(c.feeders).node),
        ]
    )


def others(c, nodes):
    return [node for node in c.nodes if node not in nodes]


def must_go_on(c, what, seconds=16):
    """For a fault that leaves a majority of keepers and a trainer: training goes on while it lasts."""
    began = time.time()
    time.sleep(1)
    if not c.advances(seconds - 1) and not c.storming:
        c.wrong("R2", f"no version for {seconds} s during {what}")
    time.sleep(max(0, began + LONG_S - time.time()))


def leaves_a_trainer(c, roles):
    nodes = {role.node for role in roles if role.kind == "stager"}
    return (len(c.keepers) > 1 or c.keepers[0] not in roles) and any(
        t.process and t.life in c.applied and t not in roles and t.node not in nodes for t in c.trainers
    )


def kill(c):
    c.kill(victim(c), children=c.random.random() < 0.5)


def terminate(c):
    c.send(
        [c.random.choice([c.leader(), *c.services])],
        c.random.choice([signal.SIGTERM, signal.SIGINT]),
        children=c.random.random() < 0.3,
    )


def kill_two(c):
    c.kill(victim(c))
    time.sleep(c.random.choice([0, 0.05, 0.3, 1]))
    c.kill(victim(c))


def kill_for_long(c):
    with c.down(roles := victim(c)):
        c.kill(roles)
        must_go_on(c, f"the death of {[r.name for r in roles]}") if leaves_a_trainer(
            c, roles
        ) else time.sleep(LONG_S)


def kill_etcd(c):
    keeper = c.keepers[c.status.get("etcd_leader") or 0]
    c.record("signal", began=time.time(), signal="SIGKILL", lives=[], nodes=[keeper.node])
    for child in keeper.family()[1:]:
        with contextlib.suppress(psutil.Error):
            child.kill()


def pause(c):
    roles = victim(c)
    with c.paused(roles):
        time.sleep(2)
    c.record(
        "short pause",
        names=[role.name for role in roles],
        others=leaves_a_trainer(c, roles) and not c.storming,
    )


def pause_for_long(c):
    with c.paused(roles := victim(c), children=c.random.random() < 0.5):
        must_go_on(c, f"a pause of {[r.name for r in roles]}") if leaves_a_trainer(c, roles) else time.sleep(
            LONG_S
        )


def pause_many(c):
    with c.paused(
        c.random.choice([c.keepers, c.stagers, c.trainers, c.stagers + c.trainers, c.feeders, c.roles])
    ):
        time.sleep(c.random.choice([2, LONG_S]))


def cut_node(c):
    node, way = (
        c.random.choice([c.leader().node, *c.nodes]),
        c.random.choice(["both", "both", "mute", "deaf"]),
    )
    sides = ([node], others(c, [node]))
    with c.cut(*(sides[::-1] if way == "deaf" else sides), both_ways=way == "both"):
        long = c.random.random() < 0.6 and leaves_a_trainer(c, c.on(node))
        must_go_on(c, f"a cut ({way}) of {node}") if long else time.sleep(c.random.choice([0.5, 2, 4]))


def cut_stagers(c):
    if len(c.stagers) == 1:
        return
    nodes = c.random.sample([s.node for s in c.stagers], len(c.stagers))
    at, end = c.random.randrange(1, len(nodes)), c.random.choice([None, 2])
    these, those = (nodes[:1], nodes[1:2]) if end else (nodes[:at], nodes[at:])
    with c.cut(these, those, both_ways=c.random.random() < 0.7):
        must_go_on(c, f"a cut between the stagers {these} and {those}")


def cut_some_paths(c):
    keepers, stagers, feeders = ([role.node for role in roles] for roles in (c.keepers, c.stagers, c.feeders))
    leader, pick = [c.leader().node], c.random.choice
    these, those = pick(
        [
            (leader, [k for k in keepers if k not in leader] or feeders),
            (leader, stagers),
            (leader, [pick(stagers)]),
            (leader, feeders),
            ([pick(feeders)], stagers),
            ([pick(feeders)], keepers),
            (feeders, [pick(stagers)]),
            (keepers, [pick(stagers)]),
        ]
    )
    with c.cut(these, those, how=pick(["drop", "drop", "meta l4proto tcp reject with tcp reset"])):
        time.sleep(pick([2, LONG_S, LONG_S]))


def cannot_be_called(c):
    """A firewall drops all that is sent to the ports of a keeper, whose own calls still work."""
    node = c.random.choice([c.leader(), c.leader(), *c.keepers]).node
    if len(c.keepers) > 1:
        with c.cut(others(c, [node]), [node], both_ways=False, how="th dport 7400-7402 drop"):
            time.sleep(2)
            if not c.commits(2):
                c.wrong("R2", f"no commits while {node} could not be called")


def lossy(c):
    node = c.random.choice([c.leader().node, *c.nodes])
    with c.cut([node], others(c, [node]), how=f"numgen random mod 100 < {c.random.choice([5, 30, 60])} drop"):
        time.sleep(LONG_S)


def long_outage(c):
    keepers, pick = [keeper.node for keeper in c.keepers], c.random.choice
    roles = pick([c.keepers, c.keepers, c.stagers, c.trainers, c.on(pick(c.stagers).node), [pick(c.feeders)]])
    nodes, how = sorted({role.node for role in roles}), pick(["kill", "pause", "cut"])
    with (
        c.down(roles)
        if how == "kill"
        else c.paused(roles)
        if how == "pause"
        else c.cut(nodes, others(c, nodes) if nodes == keepers else keepers)
    ):
        c.kill(roles) if how == "kill" else None
        time.sleep(70)


def partition(c):
    """Each side has trainers and a keeper, and the leader is on the side without a majority."""
    small = [c.leader().node] + [node for node in c.nodes[len(c.keepers) + 1 :] if c.random.random() < 0.5]
    with c.cut(small, others(c, small)):
        time.sleep(c.random.choice([2, LONG_S, 11]))


def spoil_disk(c, keeper):
    """Only ever one keeper's, while it is dead: emptied, or put back from an earlier copy."""
    until(lambda: not keeper.process, 5)
    old = c.root / "old-disk"
    how = c.random.choice(["old", "old", "empty"]) if old.exists() else "empty"
    shutil.rmtree(c.disk(keeper), ignore_errors=True)
    if how == "old":
        shutil.copytree(old, c.disk(keeper))
    c.record("disk", keeper=keeper.name, how=how)


def copy_disk(c):
    keeper = c.keepers[c.mix["bad_disk"]]
    with c.paused([keeper]):
        time.sleep(0.1)
        shutil.rmtree(c.root / "old-disk", ignore_errors=True)
        shutil.copytree(c.disk(keeper), c.root / "old-disk")


def disk(c):
    with c.down([keeper := c.keepers[c.mix["bad_disk"]]]):
        c.kill([keeper])
        spoil_disk(c, keeper)


def disk_damage(c):
    """One keeper loses a file of the ledger, and has a byte of another changed. It must fetch the first
    again."""
    keeper = c.keepers[c.mix["bad_disk"]]
    with c.paused([keeper]):
        files = [
            f
            for folder in ("segment", "archive", "checkpoint")
            for f in (c.disk(keeper) / folder).glob("[!.]*")
            if f.stat().st_size and time.time() - f.stat().st_mtime > 1
        ]
        if len(files) < 2:
            return
        gone, spoilt = c.random.sample(files, 2)
        gone.unlink()
        spoilt.write_bytes(bytes([(content := spoilt.read_bytes())[0] ^ 1]) + content[1:])
    copies = [c.disk(other) / gone.parent.name / gone.name for other in c.keepers if other is not keeper]
    c.record(
        "repaired",
        file=f"{gone.parent.name}/{gone.name}",
        done=until(lambda: gone.exists() or not all(copy.exists() for copy in copies), 75, 0.2),
    )


def feeder_away(c):
    """For long enough that its ranks' rings run out of records, under the heavier loads."""
    with c.down(roles := [c.random.choice(c.feeders)]):
        c.kill(roles)
        time.sleep(c.random.choice([12, 35]))


def everything(c, with_disk=False):
    if c.random.random() < 0.6:  # just as a commit has been shown
        until(lambda shown=c.committed: c.committed > shown, 6, 0.001)
    with c.down(roles := c.roles if c.random.random() < 0.7 else c.services + c.trainers):
        c.kill(roles)
        until(lambda: not any(role.process for role in roles), 5)
        if not c.ending:
            c.retune()
        if with_disk:
            spoil_disk(c, c.keepers[c.mix["bad_disk"]])
        elif c.random.random() < 0.5 and not c.ending:
            c.read_claims(f"crashed-{time.time():.0f}")


def everything_and_disk(c):
    everything(c, with_disk=True)


def all_of_a_kind(c):
    c.kill(
        c.random.choice(
            [
                c.keepers,
                c.stagers,
                c.feeders,
                c.random.sample(c.keepers, len(c.keepers) // 2 + 1),
                c.stagers + c.trainers,
            ]
        )
    )


def no_trainers(c):
    with c.down(c.trainers):
        c.send(c.trainers, c.random.choice([signal.SIGKILL, signal.SIGTERM]))
        time.sleep(c.random.choice([1, 4, LONG_S]))
    come_back(c, c.trainers)


def come_back(c, roles):
    """Starts them again once they have exited, however late that is. The next fault waits only 15 s."""
    began = time.time()
    until(lambda: not any(role.process and role.struck for role in roles), 15)
    with c.lock:
        for role in roles:
            if role.process:
                role.returns |= role.struck
                if role.struck and role.kind == "trainer":
                    c.record("slow to leave", life=role.life, began=began)
            else:
                role.due = role.due or time.time()


def leave_and_join(c):
    with c.down(some := c.random.sample(c.trainers, c.random.randrange(1, len(c.trainers)))):
        c.send(some, signal.SIGTERM)
        time.sleep(c.random.uniform(0, 4))
    come_back(c, some)


def own_doing(c):
    """A trainer spoils its weights, or leaves its loop for a moment; a rank goes back, or puts a wrong
    argument."""
    for roles in (c.trainers, c.ranks):
        ready = [role for role in roles if role.life in c.latest]
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            c.send(c.random.sample(ready, min(1, len(ready))), number)
            time.sleep(c.random.uniform(0, 1))


def blow(c):
    """One of the faults that are aimed at a moment."""
    pick = c.random.choice
    roles = pick(
        [
            [c.leader()],
            [c.leader()],
            c.keepers,
            [pick(c.stagers)],
            c.stagers,
            [pick(c.trainers)],
            c.trainers,
            c.on(pick(c.stagers).node),
            c.services + c.trainers,
        ]
    )
    how, nodes = pick(["kill", "kill", "pause", "cut"]), sorted({role.node for role in roles})
    if how == "kill" or not others(c, nodes):
        c.kill(roles)
    else:
        with c.paused(roles) if how == "pause" else c.cut(nodes, others(c, nodes)):
            time.sleep(pick([2, LONG_S]))


def has_started(c, role, life):
    return role.life != life and role.life in c.latest


def in_restore(c):
    """Every replica dies. The blow comes as the first newcomer asks for the checkpoint, or while it is on
    its way."""
    lives = [t.life for t in c.trainers]
    c.kill(c.trainers + c.random.choice([[], [], [c.leader()]]))
    until(lambda: any(has_started(c, *each) for each in zip(c.trainers, lives, strict=False)), 30)
    with c.throttled([s.node for s in c.stagers], 4 * c.mix["rows"] + 4):
        if c.random.random() < 0.7:
            until(
                lambda: (
                    (c.status.get("version") or 0) > c.version + 1 or c.status.get("version") == c.version + 1
                ),
                8,
            )
        time.sleep(c.random.uniform(0, 0.8))
        blow(c)


def in_transfer(c):
    """A trainer joins over a slow link, and the blow comes while a peer's snapshot is on its way."""
    joiner = c.random.choice(c.trainers)
    life = joiner.life
    c.kill(c.on(joiner.node) if c.random.random() < 0.5 else [joiner])
    until(lambda: has_started(c, joiner, life), 30)
    with c.throttled([joiner.node], 4 * c.mix["rows"] + 4):
        time.sleep(c.random.uniform(0.2, 1.5))
        c.kill([t for t in c.trainers if t is not joiner]) if c.random.random() < 0.3 else blow(c)


def in_new_file(c, folder):
    def listing():
        return {
            name
            for keeper in c.keepers
            if (c.disk(keeper) / folder).is_dir()
            for name in os.listdir(c.disk(keeper) / folder)
        }

    before = listing()
    c.record("aimed", at=folder, hit=bool(until(lambda: listing() - before, 8, 0.002)))
    time.sleep(c.random.choice([0, 0, 0.01, 0.05]))
    blow(c)


def in_commit(c):
    in_new_file(c, "checkpoint")


def in_compaction(c):
    in_new_file(c, "archive" if c.mix["compaction"] else "segment")


def read_live(c):
    c.read_claims(f"live-{time.time():.0f}")


def storm(c, seconds=12):
    """Three threads draw faults at once, and none waits for a recovery."""

    def draw():
        while time.time() < end:
            fault = c.random.choice(
                [
                    kill,
                    terminate,
                    lossy,
                    kill_two,
                    kill_etcd,
                    pause,
                    pause_many,
                    cut_node,
                    cut_stagers,
                    cut_some_paths,
                    partition,
                    all_of_a_kind,
                    leave_and_join,
                    own_doing,
                    in_commit,
                    in_transfer,
                ]
            )
            c.record("fault", name=fault.__name__)
            fault(c)
            time.sleep(c.random.uniform(0, 5))

    end, threads = time.time() + seconds, [threading.Thread(target=draw) for _ in range(3)]
    c.storming = True
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    c.storming = False


DECK = {
    kill: 4,
    kill_two: 3,
    kill_for_long: 1,
    kill_etcd: 1,
    pause: 3,
    pause_for_long: 2,
    pause_many: 2,
    cut_node: 2,
    cut_stagers: 2,
    cut_some_paths: 2,
    partition: 2,
    disk: 1,
    everything: 1,
    everything_and_disk: 1,
    all_of_a_kind: 2,
    no_trainers: 2,
    leave_and_join: 2,
    own_doing: 3,
    in_restore: 2,
    in_transfer: 2,
    in_commit: 2,
    in_compaction: 2,
    read_live: 1,
    disk_damage: 0.5,
    feeder_away: 0.5,
    terminate: 2,
    lossy: 1,
    cannot_be_called: 0.5,
    long_outage: 0.3,
    storm: 3,
}
