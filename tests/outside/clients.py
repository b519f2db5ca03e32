"""What trainers and ranks do themselves: they are busy, leave, or go wrong. DECK gives the odds."""

import contextlib
import signal
import time

from cluster import Role, until
from faults import come_back


def in_step(c, seconds=20):
    """Waits for every trainer to have a gradient applied, so that no earlier fault is still at work."""
    since = time.time()
    return until(lambda: all(c.applied.get(t.life, 0) > since for t in c.trainers), seconds)


@contextlib.contextmanager
def sheltered(c, promise, trainers, why):
    """Nothing that these trainers hold may be undone meanwhile, or before training has gone on."""
    began, lives = time.time(), [trainer.life for trainer in trainers]
    yield
    c.advances(40, by=3)
    c.record("sheltered", promise=promise, began=began, lives=lives, why=why)


def stager_of(c, trainer):
    return next(stager for stager in c.stagers if stager.node == trainer.node)


def busy_and_newcomers(c):
    """The only replica validates, or is in a long step, while others join. Its stager may restart too."""
    if not in_step(c):
        return
    only = c.random.choice(c.trainers)
    what, seconds, restart = (
        c.random.choice(["validate", "slow"]),
        c.random.choice([4, 12]),
        c.random.random() < 0.4,
    )
    with sheltered(c, "V11", [only], f"{what} for {seconds} s" + ", its stager restarted" * restart):
        with c.down(rest := [trainer for trainer in c.trainers if trainer is not only]):
            c.kill(rest)
            c.advances(5, by=3)
            c.order([only], what, seconds=seconds, steps=1)
            time.sleep(0.5)
            if restart:
                c.kill([stager_of(c, only)])
        time.sleep(seconds)


def paused_and_newcomers(c):
    """The only replica's node is frozen for less than `lost_after_s`, while others join."""
    only = c.random.choice(c.trainers)
    if in_step(c) and "lost_after_s" not in c.mix["settings"]["run"]:
        with sheltered(c, "V11", [only], "a pause of 4 s"):
            with c.down(rest := [trainer for trainer in c.trainers if trainer is not only]):
                c.kill(rest)
                c.advances(5, by=3)
            with c.paused(c.on(only.node)):
                time.sleep(4)


def busy_beside_others(c):
    """Some trainers validate, or take long steps, for long enough to fall out of the log of updates."""
    some = c.random.sample(c.trainers, c.random.randrange(1, len(c.trainers) + 1))
    if in_step(c):
        with sheltered(c, "V11", c.trainers, "some trainers were busy"):
            c.order(
                some,
                c.random.choice(["validate", "slow"]),
                seconds=(seconds := c.random.choice([2, 7])),
                steps=2,
            )
            time.sleep(2 * seconds)


def slow_saves(c):
    """Saving takes longer than `lost_after_s`, as for a large model. Commits must still come."""
    if c.mix["interrupts"] or not in_step(c):
        return
    # Not ended by an order, which is read after a step: one that is slowed in its loads too may take none.
    (lasts := c.root / "orders" / "saves are slow").touch()
    c.order(c.trainers, "slow saves", seconds=6, lasts=str(lasts))
    time.sleep(3)
    if not until(lambda seen=c.committed: c.committed > seen, 45):
        c.wrong("C4", "no commit for 45 s, while a save takes 6 s")
    lasts.unlink()


def all_leave(c):
    """Every trainer leaves in good order, in one of the ways that a script may."""
    if not in_step(c):
        return
    how = c.random.choice(
        ["together", "together", "in a handler", "from a thread", "after a stager's restart"]
    )
    with sheltered(c, "C12", c.trainers, f"all left {how}"):
        with c.down(c.trainers):
            if how == "together":
                c.order(c.trainers, "slow", seconds=c.random.choice([0.1, 3]), steps=99, until=c.version + 5)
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
            until(lambda: not any(trainer.process for trainer in c.trainers), 60)
        come_back(c, c.trainers)


def closed_in_backward(c):
    """Another thread closes a trainer in the middle of a backward pass."""
    with c.down([trainer := c.random.choice(c.trainers)]):
        if in_step(c):
            c.order([trainer], "close", seconds=c.random.uniform(0, 0.4))
            trainer.struck = True
            until(lambda: not trainer.process, 30)
    come_back(c, [trainer])


def wrong_step(c):
    """One optimizer step goes wrong on one trainer, while two or more sound ones are slower to answer."""
    able = [trainer for trainer in c.trainers if trainer.job["style"] != "ahead"]
    if len(c.trainers) >= 3 and able and not c.mix["interrupts"] and in_step(c):
        faulty = c.random.choice(able)
        c.order([t for t in c.trainers if t is not faulty], "validate", seconds=c.random.choice([0, 1]))
        c.order([faulty], "glitch")
        time.sleep(3)
        in_step(c)


def rewinds_in_outage(c):
    """A rank goes back again and again, and then ends, while the keepers are dead."""
    rank = c.random.choice(c.ranks)
    if c.mix["members"] or rank.life not in c.latest:
        return
    with c.down([*c.keepers, rank]):
        c.kill(c.keepers)
        c.send([rank], signal.SIGHUP)
        until(lambda: not rank.process, 60)
    come_back(c, [rank])


def twin_rank(c):
    """A second process with a living rank's number puts, and dies, on a node whose feeder is dead."""
    if c.mix["members"]:
        return
    feeder = c.feeders[1]
    twin = Role(f"rank-twin{time.time():.0f}", feeder.node, slot=0, turn=0, die_after=3)
    with c.down([feeder]):
        c.kill([feeder])
        c.run_once(twin)


def busy_at_the_end(c):
    """Called as the simulation ends: some trainers, or all, are validating."""
    some = c.random.choice([c.trainers, c.random.sample(c.trainers, 1)])
    c.record("fault", name="busy at the end")
    c.order(some, "validate", seconds=c.random.choice([4, 12, 25]))


DECK = {
    busy_and_newcomers: 3,
    paused_and_newcomers: 1,
    busy_beside_others: 1.5,
    slow_saves: 0.5,
    all_leave: 3,
    closed_in_backward: 1,
    wrong_step: 1,
    rewinds_in_outage: 0.5,
    twin_rank: 0.5,
}
