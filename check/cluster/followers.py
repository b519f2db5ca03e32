"""A run's followers. They are on its nodes, so its cuts reach them, but they are no roles of it."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import psutil

from check.cluster.roles import Adopted, Role
from check.records import Mix, read


class Followers:
    def __init__(self, mix: Mix, nodes: list[str], records: Path) -> None:
        """The third reads checkpoints, and the fourth follows the average if there is one."""
        options = [{}, {}, {"checkpoints": True}, {"ema": mix["ema"]}]
        self._records = records
        self._roles = [
            Role(f"follower-{n}", nodes[n % len(nodes)], follows=options[n % len(options)])
            for n in range(mix["followers"])
        ]

    def start(self, fork: Callable[[Role], Adopted]) -> None:
        for role in self._roles:
            role.life = f"{role.name}.1"
            (self._records / role.life).touch()
            role.process = fork(role)

    def have(self, version: int) -> bool:
        """Whether each has been given that one, or a later."""
        lives = (read(self._records / role.life) for role in self._roles)
        return all(any(e["e"] == "followed" and e["v"] >= version for e in events) for events in lives)

    def stop(self) -> None:
        """Their own processes must follow by themselves, so none is left paused."""
        for program in (process for role in self._roles for process in role.family()):
            with contextlib.suppress(psutil.Error):
                program.suspend()
                for child in program.children():
                    with contextlib.suppress(psutil.Error):
                        child.resume()
                program.kill()
