"""Takes a link off a network card that has failed, if its peer can be reached well on another.

Roles keep a silent link, since the network may only be slow. So without this, a stager whose card fell silent
would be lost although it has others. Stripes on different cards are compared in striping.py. A link on one
card has nothing to be compared with, so the end that is kept waiting *tries* the other paths. A trial carries
bytes, since a card may pass a handshake and lose all large packets.

If a trial does far better, the card rests and the link is broken. Its owner dials again, and gets another.
"""

import time
from dataclasses import dataclass, field

import numpy as np

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import Message, Padding
from headrace.transport import sockets
from headrace.transport.cards import LONGEST_REST_S, Cards, NetworkPath
from headrace.transport.link import TICK_S, SocketLink
from headrace.transport.loop import Loop
from headrace.transport.stripe import traffic_of
from headrace.transport.striping import FAR_SLOWER

STUCK_TICKS, TRIAL_TICKS = 2, 20
FEW_BYTES, TIMED_BYTES = 32 << 10, 4 << 20  # of a trial: beside a link that is stuck, and one that is slow


class _CardTrial(Receiver):
    def __init__(self, beside: SocketLink, path: NetworkPath, nbytes: int) -> None:
        self.card, self.ticks = path.card, 0
        self.bytes_per_s = 0.0  # once it has been answered
        self._nbytes, self._began_at = nbytes, time.monotonic()
        self.link, padding = beside.dial_beside(path, self), np.zeros(nbytes, np.uint8)
        self.link.send(Padding(checksum(padding)), padding)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self.bytes_per_s = self._nbytes / (time.monotonic() - self._began_at)
        link.close()


@dataclass
class _Watched:
    delivered: int = 0
    waited: int = 0  # ticks in a row at which it awaited the peer's machine
    stuck: int = 0  # the last of those, before which nothing was delivered
    moved: int = 0  # bytes, since the first of those
    has_checked: bool = False  # that the peer's usual card works, if this link is on another
    trials: list[_CardTrial] = field(default_factory=list)

    @property
    def bytes_per_s(self) -> float:
        return self.moved / max(1, self.waited - 1) / TICK_S

    def look(self, link: SocketLink) -> None:
        traffic = [traffic_of(sock) for sock in link.socks]
        moved = sum(each.delivered for each in traffic) - self.delivered
        self.delivered += moved
        is_waiting = bool(traffic) and traffic[0].is_waiting
        self.waited = self.waited + 1 if is_waiting and traffic[0].is_held_up(moved) else int(is_waiting)
        self.stuck = self.stuck + 1 if self.waited > 1 and not moved else 0
        self.moved = self.moved + moved if self.waited > 1 else 0


class Detours:
    def __init__(self, loop: Loop, cards: Cards) -> None:
        self._loop, self._cards = loop, cards
        self._links: dict[SocketLink, _Watched] = {}
        self._failed: set[str] = set()
        self._timing_due_at, self._timing_gap_s = 0.0, TICK_S

    @property
    def failed_cards(self) -> set[str]:
        """The peers' usual cards that links go round."""
        return self._failed & {link.usual_card for link in self._links if _goes_round(link)}

    def watch(self, link: SocketLink) -> None:
        if not self._links:
            self._loop.after(TICK_S, self._tick)
        self._links[link] = _Watched()

    def _tick(self) -> None:
        for link, watched in self._links.items():
            watched.look(link)
        # Together, since a sound card that many links share gives each but little.
        bytes_per_s = sum(watched.bytes_per_s for watched in self._links.values())
        for link, watched in list(self._links.items()):
            self._judge(link, watched, bytes_per_s)
            if link.proved and not (link.closed or watched.trials):
                watched.trials = self._try(link, watched)
        self._links = {link: each for link, each in self._links.items() if each.trials or not link.closed}
        if self._links:
            self._loop.after(TICK_S, self._tick)

    def _judge(self, link: SocketLink, watched: _Watched, bytes_per_s: float) -> None:
        to_beat = 0.0 if watched.stuck >= STUCK_TICKS else FAR_SLOWER * bytes_per_s
        for trial in watched.trials:
            if watched.waited > STUCK_TICKS and trial.bytes_per_s > to_beat and not link.closed:
                self._cards.leave_out(link.card)
                self._failed.add(link.card)
                self._timing_due_at, self._timing_gap_s = 0.0, TICK_S
                sockets.reset_at_close(link.socks[0])
                link.go_down("its network card is silent or slow, and another is not")
            trial.ticks += 1
            if link.closed or trial.ticks > TRIAL_TICKS:
                trial.link.close()
            is_usual = trial.card == link.usual_card
            if trial.bytes_per_s:
                self._failed.discard(trial.card)
                watched.has_checked |= is_usual
            elif trial.link.closed and is_usual and _goes_round(link) and not watched.stuck:
                self._failed.add(trial.card)
                self._cards.rest(trial.card)
        watched.trials = [trial for trial in watched.trials if not trial.link.closed]

    def _try(self, link: SocketLink, watched: _Watched) -> list[_CardTrial]:
        others = {path.card: path for path in link.paths if path.card != link.card}
        if watched.stuck >= STUCK_TICKS:
            return [_CardTrial(link, path, FEW_BYTES) for path in others.values()]
        if (usual := others.get(link.usual_card)) is None or self._cards.is_resting(usual.card):
            return []
        if link.striping and watched.waited > STUCK_TICKS and time.monotonic() >= self._timing_due_at:
            # Ever more rarely, as a large model keeps sound cards waiting too.
            self._timing_gap_s = min(2 * self._timing_gap_s, LONGEST_REST_S / 4)
            self._timing_due_at = time.monotonic() + self._timing_gap_s
            return [_CardTrial(link, usual, TIMED_BYTES)]
        is_in_doubt = not watched.has_checked and (not link.striping or self._cards.has_rested(usual.card))
        return [_CardTrial(link, usual, FEW_BYTES)] if is_in_doubt else []


def _goes_round(link: SocketLink) -> bool:
    return link.proved and not link.closed and link.card != link.usual_card
