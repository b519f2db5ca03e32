"""What trainers and ranks do themselves: they are busy, leave, or go wrong."""

import contextlib
import signal
import time
from collections.abc import Iterator

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.faults.targets import come_back
from check.records import now, until

RING_RECORDS = 8192
BREAKPOINT_S = 30


@contextlib.contextmanager
def sheltered(c: Cluster, promise: str, trainers: list[Role], why: str) -> Iterator[None]:
    """Nothing that these trainers hold may be undone meanwhile, or before training has gone on."""
    began, lives = now(), [trainer.life for trainer in trainers]
    yield
    c.advances(40, by=3)
    c.record("sheltered", promise=promise, began=began, lives=lives, why=why)


def replayed(c: Cluster, why: str) -> contextlib.AbstractContextManager[None]:
    """Trainers may die meanwhile, and nothing may be undone, in a mix whose updates fit in the stagers."""
    if c.mix["short_log"] or c.mix["rows"] > 1:
        return contextlib.nullcontext()
    c.commits()  # an earlier fault may have ended the stagers that had them
    return sheltered(c, "C12", c.trainers, why)


def own_doing(c: Cluster) -> None:
    """A trainer spoils its weights, or leaves its loop for a moment; a rank goes back, or puts wrongly."""
    for roles in (c.trainers, c.ranks):
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            ready = [role for role in roles if role.life in c.seen.latest]
            c.send(c.random.sample(ready, min(1, len(ready))), number)
            time.sleep(c.random.uniform(0, 1))


def busy_and_newcomers(c: Cluster) -> None:
    """The only replica validates, or is in a long step, while others join. Its stager may restart too."""
    if not c.in_step():
        return
    only = c.random.choice(c.trainers)
    what, seconds = c.random.choice(["validate", "slow"]), c.random.choice([4, 12])
    restart = c.random.random() < 0.4
    with sheltered(c, "V11", [only], f"{what} for {seconds} s" + ", its stager restarted" * restart):
        with c.down(rest := [trainer for trainer in c.trainers if trainer is not only]):
            c.kill(rest)
            c.advances(5, by=3)
            c.order([only], what, seconds=seconds, steps=1)
            time.sleep(0.5)
            if restart:
                c.kill(c.on(only.node)[:1])
        time.sleep(seconds)


def at_a_breakpoint(c: Cluster) -> None:
    """The only replica stands in the middle of a step, while others join. The leader may die meanwhile."""
    if not c.in_step():
        return
    only, *rest = c.trainers
    with sheltered(c, "V11", [only], "it stood at a breakpoint"):
        with c.down(rest):
            c.kill(rest)
            c.advances(5, by=3)
            c.order([only], "slow", seconds=BREAKPOINT_S, steps=1)
            time.sleep(1)
        time.sleep(BREAKPOINT_S / 3)
        if c.random.random() < 0.5:
            c.kill([c.leader()])
        time.sleep(BREAKPOINT_S * 2 / 3)


def paused_and_newcomers(c: Cluster) -> None:
    """The only replica's node is frozen for less than `lost_after_s`, while others join."""
    only = c.random.choice(c.trainers)
    if c.in_step() and "lost_after_s" not in c.mix["settings"]["run"]:
        with sheltered(c, "V11", [only], "a pause of 4 s"):
            with c.down(rest := [trainer for trainer in c.trainers if trainer is not only]):
                c.kill(rest)
                c.advances(5, by=3)
            with c.paused(c.on(only.node)):
                time.sleep(4)


def busy_beside_others(c: Cluster) -> None:
    """Some trainers validate, or take long steps, for long enough to fall out of the log of updates."""
    some = c.random.sample(c.trainers, c.random.randrange(1, len(c.trainers) + 1))
    if c.in_step():
        with sheltered(c, "V11", c.trainers, "some trainers were busy"):
            seconds = c.random.choice([2, 7])
            c.order(some, c.random.choice(["validate", "slow"]), seconds=seconds, steps=2)
            time.sleep(2 * seconds)


def slow_saves(c: Cluster) -> None:
    """Saving takes longer than `lost_after_s`, as for a large model. Commits must still come."""
    if c.mix["interrupts"] or not c.in_step():
        return
    # Not ended by an order, which is read after a step: one that is slowed in its loads too may take none.
    (lasts := c.root / "orders" / "saves are slow").touch()
    c.order(c.trainers, "slow saves", seconds=6, lasts=str(lasts))
    time.sleep(3)
    c.expect("C4", c.commits(seconds=45), "no commit for 45 s, while a save takes 6 s")
    lasts.unlink()


def all_leave(c: Cluster) -> None:
    """Every trainer leaves in good order, in one of the ways that a script may."""
    if not c.in_step():
        return
    how = c.random.choice(
        ["together", "together", "in a handler", "from a thread", "after a stager's restart"]
    )
    with sheltered(c, "C12", c.trainers, f"all left {how}"):
        with c.down(c.trainers):
            if how == "together":
                c.order(
                    c.trainers, "slow", seconds=c.random.choice([0.1, 3]), steps=99, until=c.seen.version + 5
                )
            elif how == "after a stager's restart":
                c.order(c.trainers, "validate", seconds=5, until=0)
                time.sleep(0.5)
                c.kill(c.stagers)
            elif how == "in a handler":
                c.send(c.trainers, signal.SIGHUP)
            else:
                c.order(c.trainers, "close", seconds=c.random.uniform(0, 0.1))
            for trainer in c.trainers:
                trainer.struck = True
            c.await_exits(c.trainers, 60)
        come_back(c, c.trainers)


def closed_in_backward(c: Cluster) -> None:
    """Another thread closes a trainer in the middle of a backward pass."""
    with c.down([trainer := c.random.choice(c.trainers)]):
        if c.in_step():
            c.order([trainer], "close", seconds=c.random.uniform(0, 0.4))
            trainer.struck = True
            until(lambda: not trainer.process, 30)
    come_back(c, [trainer])


def wrong_step(c: Cluster, others: str = "") -> None:
    """One trainer's optimizer takes a wrong step, while the sound ones are slower to answer, or never do."""
    able = [trainer for trainer in c.trainers if trainer.job["style"] != "ahead"]
    if not able or c.mix["interrupts"] or not c.in_step():
        return
    faulty, others = c.random.choice(able), others or c.random.choice(["well", "busy", "paused", "dead"])
    sound = [trainer for trainer in c.trainers if trainer is not faulty]
    with contextlib.ExitStack() as lasting:
        if others == "busy":
            c.order(sound, "validate", seconds=1)
        elif others != "well":
            lasting.enter_context(c.paused(sound) if others == "paused" else c.crashed(sound))
        c.order([faulty], "glitch")
        time.sleep(3)
    c.in_step()


def rewinds_in_outage(c: Cluster) -> None:
    """A rank goes back again and again, and then ends, while the keepers are dead."""
    rank = c.random.choice(c.ranks)
    if c.mix["members"] or rank.life not in c.seen.latest:
        return
    with c.down([*c.keepers, rank]):
        c.kill(c.keepers)
        c.send([rank], signal.SIGHUP)
        until(lambda: not rank.process, 60)
    come_back(c, [rank])


def ring_runs_out(c: Cluster) -> None:
    """With its feeder dead, a rank makes more puts than its ring can record. The rest are only counted."""
    rank, steps = c.ranks[1], RING_RECORDS // 3 + 200
    if not (c.mix["members"] or c.mix["burst"] or c.mix["pad_kb"]) and rank.name in c.seen.latest:
        with c.crashed(c.on(rank.node)[:1]):
            last = c.seen.latest[rank.name]["step"] + steps
            c.order([rank], "race", steps=steps)
            until(lambda: c.seen.latest[rank.name]["step"] >= last, 60)


def twin_rank(c: Cluster) -> None:
    """A second process with a living rank's number puts, and dies, on a node whose feeder is dead."""
    if c.mix["members"]:
        return
    feeder = c.feeders[1]
    twin = Role(f"rank-twin{now():.0f}", feeder.node, slot=0, turn=0, die_after=3)
    with c.down([feeder]):
        c.kill([feeder])
        with c.lock:
            c.spawn(twin)
        until(lambda: twin.process and twin.process.poll() is not None, 60)


def busy_at_the_end(c: Cluster) -> None:
    """Called as the simulation ends: some trainers, or all, are validating."""
    some = c.random.choice([c.trainers, c.random.sample(c.trainers, 1)])
    c.record("fault", name="busy at the end")
    c.order(some, "validate", seconds=c.random.choice([4, 12, 25]))


OWN_LOOP_ONLY = (slow_saves, all_leave, closed_in_backward, wrong_step)
