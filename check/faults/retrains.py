"""The user goes back to an earlier checkpoint with `headrace retrain`, and something dies meanwhile."""

import re
import subprocess
import time
from collections.abc import Callable

from check.cluster.cluster import HEADRACE, Cluster
from check.cluster.roles import Role
from check.records import until


def retrain(c: Cluster, strike: Callable[[Cluster, list[Role], list[Role]], None] | None = None) -> None:
    if not (c.in_step() and c.commits()):
        return
    source, old = c.seen.committed, list(c.trainers)
    c.commits(c.random.choice([1, 2]))
    argv = [*HEADRACE, "retrain", str(c.run), "--from", str(source)]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
        assert command.stdout
        said = command.stdout.readline() + command.stdout.readline()
        env = dict(re.findall(r"(HEADRACE_RETRAIN)=(\S+)", said))
        c.demand("C18", env, f"retrain refused version {source}: {said}")
        with c.down(old):
            # Others may be going through the list, so it is replaced whole.
            c.trainers = old + (new := [_successor(each, env) for each in old])
            (strike or _strike)(c, old, new)
            until(lambda: command.poll() is not None, 90)
            command.kill()
            made = re.search(r"at version (\d+)", said := command.stdout.read())
            c.demand("C18", made, f"the retrain from {source} did not come about: {said}")
            assert made
            c.record("retrained", v=int(made[1]), source=source, lives=[each.life for each in old])
            c.expect("C18", c.await_exits(old, 40), "an old trainer outlived a retrain by 40 s")
            c.trainers = new
    abandoned = c.command("checkpoints", c.run).stdout
    c.expect("C18", "undone" in abandoned, f"no abandoned checkpoint is listed: {abandoned}")


def _successor(trainer: Role, env: dict[str, str]) -> Role:
    successor = Role(f"trainer-{int(trainer.name.split('-')[1]) + 1000}", trainer.node, **trainer.job)
    successor.env = env
    return successor


def _strike(c: Cluster, old: list[Role], new: list[Role]) -> None:
    """A retrain shows from outside as a pause in the versions."""
    until(lambda: not c.advances(0.15, by=1), 20, 0.0)
    time.sleep(c.random.uniform(0, 0.3))
    victims = c.random.choice([[], [c.leader()], [c.random.choice(c.stagers)], old, new, [c.leader(), *old]])
    if victims:
        c.kill(victims)
