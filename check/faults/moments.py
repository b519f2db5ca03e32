"""When a fault strikes: the moments at which it is likely to do most harm."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.faults.guests import visiting
from check.faults.targets import choose, nodes_of
from check.records import now, until

# A rank or a trainer announces these, and stands still. In "backward", part of its gradient has been sent.
ANNOUNCED = {"put": "rank", "staged": "rank"} | dict.fromkeys(
    ("backward", "offered", "applied", "commit"), "trainer"
)
MOMENTS = (*ANNOUNCED, "transfer", "checkpoint", "recovery", "loaded")
PATIENCE_S = 8.0
COMPACTION_PATIENCE_S = 40.0  # after a full disk, the next compaction is tried 30 s later


@contextlib.contextmanager
def at(c: Cluster, moment: str, victims: list[Role]) -> Iterator[None]:
    """Enters the block at that moment. If it does not come, enters all the same, and calls it "any"."""
    with contextlib.ExitStack() as during:
        if moment in ANNOUNCED:
            near = [role for role in c.on(*nodes_of(victims)) if role.kind == ANNOUNCED[moment]]
            came = _announced(c, moment, [role for role in near if role in victims] or near, during)
        elif moment == "loaded":  # a trainer has its snapshot, and has yet to train
            came = _announced(c, moment, [], during, joiners=1)
        elif moment == "transfer":
            feeder = ([role for role in c.feeders if role.node in nodes_of(victims)] or choose(c, "feeder"))[
                0
            ]
            during.enter_context(c.throttled([feeder.node], 16, ("out",)))
            came = until(lambda: _unsent_bytes(feeder) > 16_000, PATIENCE_S, 0.001)
        elif moment == "checkpoint":
            came = _new_file(c, "checkpoint", PATIENCE_S)
        elif moment == "compaction" and c.mix["compaction"]:
            came = _new_file(c, "archive", COMPACTION_PATIENCE_S)
        elif moment == "compaction":
            came = _new_file(c, "segment", PATIENCE_S)
        else:
            came = moment == "recovery" and _in_recovery(c, victims)
        c.record("aimed", at=moment if came else "any", victims=[role.name for role in victims])
        c.aimed_at = now()
        c.hits = 0  # those of the fault itself are still to come
        yield


def _announced(
    c: Cluster, moment: str, near: list[Role], during: contextlib.ExitStack, joiners: int = 0
) -> bool:
    """The worst announcer is a victim, or on a victim's node."""
    c.afterwards.enter_context(visiting(c, ["joiner"] * joiners))
    rung = c.bell.wait(moment, c.random.choice(near).life if near else "", PATIENCE_S)
    return bool(rung and during.enter_context(rung))


def _new_file(c: Cluster, folder: str, patience_s: float) -> bool:
    def files() -> set[str]:
        return {path.name for keeper in c.keepers for path in (c.disk(keeper) / folder).glob("*")}

    before = files()
    came = until(lambda: files() - before, patience_s, 0.001)
    time.sleep(c.random.choice([0, 0, 0.01, 0.05, 0.2]))  # to fall in its later steps too
    return came


def _in_recovery(c: Cluster, victims: list[Role]) -> bool:
    """Knocks out something else that the rounds depend on, and comes back before they are going again."""
    first = [role for role in [c.leader(), *choose(c, "reducer")] if role not in victims][:1]
    c.kill(first)
    time.sleep(c.random.uniform(0.02, 0.3))
    return bool(first)


def _unsent_bytes(role: Role) -> int:
    """The longest send queue among a process's TCP sockets."""
    try:
        pid = role.family()[0].pid
        own = {os.readlink(fd) for fd in os.scandir(f"/proc/{pid}/fd")}
        rows = [line.split() for line in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]]
    except (OSError, IndexError):
        return 0
    return max((int(row[4].split(":")[0], 16) for row in rows if f"socket:[{row[9]}]" in own), default=0)
