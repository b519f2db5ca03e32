"""One trainer of a team is killed or frozen, and its teammates are left to notice."""

import contextlib
import signal
import time

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.faults import retrains
from check.faults.moments import at
from check.faults.targets import LONG_S, choose, must_go_on
from check.records import until

MOMENTS = ("any", "backward", "backward", "applied", "commit", "checkpoint", "checkpoint")


def _hit(c: Cluster, teams: list[Role], number: signal.Signals, lasting: contextlib.ExitStack) -> None:
    c.send(teams, number, children=False, first=c.random.randrange(c.mix["team"]))
    if number == signal.SIGSTOP:
        lasting.callback(c.send, teams, signal.SIGCONT)


def _kill_or_pause(c: Cluster, teams: list[Role]) -> None:
    with contextlib.ExitStack() as lasting:
        _hit(c, teams, number := c.random.choice([signal.SIGKILL, signal.SIGSTOP]), lasting)
        time.sleep(c.random.choice([2, LONG_S]) * (number == signal.SIGSTOP))


def kill_teammate(c: Cluster) -> None:
    teams = c.random.choice([choose(c, "trainer"), choose(c, "trainer"), list(c.trainers)])
    with contextlib.ExitStack() as lasting, at(c, c.random.choice(MOMENTS), teams):
        _hit(c, teams, signal.SIGKILL, lasting)


def pause_teammate(c: Cluster) -> None:
    """Another may be killed meanwhile, so that this one wakes as an orphan that still has a slot."""
    team = choose(c, "trainer")
    with contextlib.ExitStack() as lasting:
        with at(c, c.random.choice(MOMENTS), team):
            _hit(c, team, signal.SIGSTOP, lasting)
        if c.random.random() < 0.5:
            _hit(c, team, signal.SIGKILL, lasting)
        must_go_on(c, f"a pause of one trainer of {team[0].name}", team)


def teammate_in_join(c: Cluster) -> None:
    """Of the team that joins over a slow link, or of every team that could be giving it the state."""
    [joiner] = choose(c, "trainer")
    life = joiner.life
    c.kill([joiner])
    until(lambda: joiner.life != life and joiner.life in c.seen.latest, 30)
    with c.throttled([joiner.node], 4 * c.mix["rows"] + 4):
        time.sleep(c.random.uniform(0, 0.5))
        _kill_or_pause(c, c.random.choice([[joiner], [each for each in c.trainers if each is not joiner]]))


def teammate_in_retrain(c: Cluster) -> None:
    def strike(c: Cluster, old: list[Role], new: list[Role]) -> None:
        until(lambda: any(each.life in c.seen.latest for each in new), 30)
        time.sleep(c.random.uniform(0, 0.5))
        _kill_or_pause(c, c.random.choice([old, new, new, old + new]))

    retrains.retrain(c, strike)
