"""What befalls a run that nobody watches. The check has no launcher, so each fault plays that part too."""

import signal
import time

from check.cluster.cluster import Cluster
from check.faults.disks import spoil_disk
from check.faults.processes import send_to_etcd
from check.faults.scripts import replayed, sheltered
from check.faults.targets import come_back, must_go_on
from check.records import until

GAP_S = 20  # for training to go on, which is a third of `wait_for_node_s`


def all_hang(c: Cluster) -> None:
    """Every trainer stands in its own code, until it is interrupted and started again."""
    if not c.in_step():
        return
    with sheltered(c, "C12", c.trainers, "all hung, and were interrupted"):
        with c.down(c.trainers):
            c.order(c.trainers, "validate", seconds=3600)
            time.sleep(8)
            c.send(c.trainers, signal.SIGTERM)  # only noted: these scripts would train on after a Ctrl-C
            time.sleep(1)  # with one signal pending, the kernel gives the next to another thread
            c.send(c.trainers, signal.SIGINT)
            c.expect("C12", c.await_exits(c.trainers, 60), "an interrupted trainer did not leave in 60 s")
        come_back(c, c.trainers)


def notice(c: Cluster) -> None:
    """As at a preemption: every trainer and every etcd gets SIGTERM at one moment."""
    if not c.in_step():
        return
    with sheltered(c, "C12", c.trainers, "all had notice, as did etcd"):
        with c.down(c.trainers):
            for keeper in c.keepers:
                send_to_etcd(c, keeper, signal.SIGTERM)
            c.send(c.trainers, signal.SIGTERM)
            c.await_exits(c.trainers, 60)
        come_back(c, c.trainers)


def all_run_out_of_memory(c: Cluster) -> None:
    """Every trainer is killed at one moment. The stagers have the updates that make their versions again."""
    if not c.in_step():
        return
    with replayed(c, "all were killed, and no stager was"), c.crashed(c.trainers):
        time.sleep(c.random.uniform(0, 2))


def weights_overflow(c: Cluster) -> None:
    """A finite gradient makes a weight infinite on every replica. The run must go back by itself."""

    def undone() -> int:
        return int(c.seen.status["samples"]["dropped"].get("rolled_back") or 0)

    if not c.in_step():
        return
    before = undone()
    c.order(c.trainers, "overflow", steps=2)
    has_gone_back = until(lambda: undone() > before, c.mix["commit_s"] + GAP_S)
    c.expect(
        "R2", has_gone_back and c.advances(GAP_S), "the run did not go back from weights that overflowed"
    )


def nodes_gone_for_good(c: Cluster) -> None:
    """Every node that holds the model dies. Another joins, and the run is told not to wait for them."""
    staffed = sorted({trainer.node for trainer in c.trainers})
    if len(staffed) < 2 or not c.in_step():
        return
    new = c.random.choice(staffed)
    old = [stager.node for stager in c.stagers if stager.node != new]
    with c.down(c.on(*old)):
        with c.crashed(c.on(new)):
            c.advances(10, by=5)
            c.kill(c.on(*old))
        until(lambda: any(life.startswith("trainer") for life in _lives_on(c, new)), 30)
        version = c.seen.version

        def goes_on() -> bool:
            if awaited := set(old).intersection(c.seen.status.get("awaited_nodes") or ()):
                c.command("go-on", c.run, "--without-nodes", ",".join(awaited))
            return bool(c.seen.version > version + 2)

        c.expect(
            "R2", until(goes_on, GAP_S, 1.0), f"no version for {GAP_S} s, though the old nodes were named"
        )


def keeper_replaced(c: Cluster) -> None:
    """A keeper is lost with its disk, and one at another address takes its place. Then another dies."""
    if not c.in_step() or not until(lambda: _are_keepers_well(c), 30):
        return
    gone, other = c.random.sample(c.keepers, 2)
    with c.crashed([gone]):
        spoil_disk(c, gone, "empty")
        # Its later lives keep the option, as under a service manager.
        address = f"{c.site.address(gone.node)}:{7400 + 3 * gone.lives}"
        gone.flags = [flag for flag in gone.flags if "--replace-at" not in flag] + [f"--replace-at={address}"]
        must_go_on(c, "the loss of a keeper", [gone])
    c.expect("R2", c.advances(GAP_S, by=10), "training stood still while a keeper was replaced")
    c.demand("R1", until(lambda: _are_keepers_well(c), 60), f"{gone.name} did not take its place")
    with c.crashed([other]):
        must_go_on(c, "the loss of a keeper after another was replaced", [other])


def _are_keepers_well(c: Cluster) -> bool:
    """Twice, since a new leader takes every keeper for well in its first seconds."""

    def say_so() -> bool:
        return {keeper["state"] for keeper in c.seen.status.get("keepers") or ()} == {"ok"}

    return say_so() and not until(lambda: not say_so(), 4)


def _lives_on(c: Cluster, node: str) -> list[str]:
    """Those that have started."""
    return [role.life for role in c.on(node) if role.process and role.life in c.seen.latest]
