"""Whom a fault hits, and what may be asked of the rest meanwhile."""

import time

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.records import now, until

LONG_S = 7.5  # over lost_after_s
VICTIMS = (
    "active keeper",
    "keeper",
    "feeder",
    "stager",
    "stager",
    "trainer",
    "rank",
    "training node",
    "simulation node",
)


def choose(c: Cluster, target: str) -> list[Role]:
    """The roles that play this part just now."""
    pick = c.random.choice
    groups = [group for group in c.seen.status.get("groups") or [] if group]
    match target:
        case "keeper" | "feeder" | "stager" | "trainer" | "rank":
            kin = [role for role in c.roles if role.kind == target]
            return [pick([role for role in kin if role.process] or kin)]
        case "simulation node":
            return c.on(pick(c.feeders).node)
        case "reducer" | "head" if found := [m["name"] for group in groups for m in group if m[target]]:
            return c.on(pick(found))[:1]
        case "reducer" | "head":
            return choose(c, "stager")
        case "group" if groups:
            return c.on(*(member["name"] for member in pick(groups)))
        case "group" | "training node":
            return c.on(pick(c.stagers).node)
        case "active keeper":
            return [c.leader()]
        case "etcd leader":
            return [c.leader("etcd_leader")]
        case "keeper majority":
            return c.random.sample(c.keepers, len(c.keepers) // 2 + 1)
        case "every trainer":
            return list(c.trainers)
        case "every training node":
            return c.stagers + c.trainers
        case "everything":
            return c.roles
    return [next(role for role in c.roles if role.name == target)]


def victim(c: Cluster) -> list[Role]:
    return choose(c, c.random.choice(VICTIMS))


def nodes_of(roles: list[Role]) -> list[str]:
    return sorted({role.node for role in roles})


def leaves_a_trainer(c: Cluster, roles: list[Role]) -> bool:
    nodes = {role.node for role in roles if role.kind == "stager"}
    return (len(c.keepers) > 1 or c.keepers[0] not in roles) and any(
        t.process and t.life in c.seen.applied and t not in roles and t.node not in nodes for t in c.trainers
    )


def must_go_on(c: Cluster, what: str, without: list[Role], seconds: float = 16) -> None:
    """Lasts LONG_S or more. If the fault leaves a majority of keepers and a trainer, training goes on."""
    began = now()
    if leaves_a_trainer(c, without) and not c.storming:
        time.sleep(1)
        c.expect("R2", c.advances(seconds - 1), f"no version for {seconds} s during {what}")
    time.sleep(max(0, began + LONG_S - now()))


def come_back(c: Cluster, roles: list[Role]) -> None:
    """Starts them again once they have exited, however late that is. The next fault waits only 15 s."""
    began = now()
    until(lambda: not any(role.process and role.struck for role in roles), 15)
    with c.lock:
        for role in roles:
            if role.process:
                role.returns |= role.struck
                if role.struck and role.kind == "trainer":
                    c.record("slow to leave", life=role.life, began=began)
            else:
                role.due = role.due or now()
