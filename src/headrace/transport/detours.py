"""Breaks a link that is stuck on a failed network card, if its peer answers on another.

Roles keep a silent link, since the network may only be slow. So without this, a stager whose usual card fell
silent would be lost although it has others. The link's owner dials again, and gets the path that answers.
"""

from dataclasses import dataclass, field

from headrace.core.host import Receiver
from headrace.transport.link import TICK_S, SocketLink
from headrace.transport.loop import Loop

STUCK_TICKS = 2  # with nothing delivered


@dataclass
class _Watched:
    delivered: int = -1  # at the last tick, if it was waiting then
    stuck: int = 0
    trials: list[SocketLink] = field(default_factory=list)


class Detours:
    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._links: dict[SocketLink, _Watched] = {}

    def watch(self, link: SocketLink) -> None:
        if not self._links:
            self._loop.after(TICK_S, self._tick)
        self._links[link] = _Watched()

    def _tick(self) -> None:
        for link, watched in list(self._links.items()):
            traffic = link.traffic()
            delivered = traffic.delivered if traffic.is_waiting else -1
            watched.stuck = watched.stuck + 1 if delivered == watched.delivered >= 0 else 0
            watched.delivered = delivered
            if watched.stuck and any(trial.proved for trial in watched.trials):
                link.go_down("its network card is silent, and another answers")
            if link.closed or not watched.stuck:
                while watched.trials:
                    watched.trials.pop().close()
            elif watched.stuck >= STUCK_TICKS and all(trial.closed for trial in watched.trials):
                others = {path.card: path for path in link.paths if path.card != link.card}
                watched.trials = [link.dial_beside(path, Receiver()) for path in list(others.values())[:2]]
        self._links = {link: each for link, each in self._links.items() if each.trials or not link.closed}
        if self._links:
            self._loop.after(TICK_S, self._tick)
