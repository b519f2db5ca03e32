"""`Host`, the interface through which a role's state machines reach the network, the clock and randomness.

Each role is handed a Host and never touches a socket, clock or random source itself. `transport` has the
real Host; the simulator in tests/ has another, and runs the same machines on it. No method here
blocks, and none calls back before it has returned.
"""

from collections.abc import Callable
from random import Random
from typing import Any, Protocol, TypeVar

import numpy as np

from headrace.core.columns import Bytes
from headrace.core.messages import Message

T = TypeVar("T")

NOTHING: Bytes = np.empty(0, np.uint8)
IDLE_AGES = 4  # see Memory.shed


class Link(Protocol):
    """An authenticated connection: messages arrive intact and in order until it goes down."""

    receiver: "Receiver"  # may be replaced at any time; the next message goes to the new one

    @property
    def received(self) -> int:
        """A count of bytes received, which grows even in the middle of a payload."""

    @property
    def backlog(self) -> int:
        """Bytes given to `send` that the operating system has not taken yet."""

    def send(self, message: Message, *payload: Any) -> None:
        """Queue a message, also before the link is up. On a link that is down it does nothing.

        Only a `Cargo` message has a payload: contiguous buffers, which arrive joined. They are not
        copied: the link holds a reference until they are sent, and they must not change till then.
        """

    def copy_payloads(self) -> None:
        """Copy what is still queued, so that the caller's buffers may change. Not for a link on threads."""

    def hold(self, held: bool) -> None:
        """While held, a link that is up is not read, though what was read before may still be delivered."""

    def use_threads(self) -> None:
        """Have other threads move this link's bytes. The receiver's `place` may then be called on one."""

    def cancel(self, keep: Callable[[Message], bool]) -> None:
        """Messages that are still queued whole, and that `keep` does not want, need not be sent."""

    def close(self) -> None:
        """Drop the link and whatever is queued. The receiver hears nothing more, not even `on_down`."""

    def finish(self) -> None:
        """As `close`, but first deliver what is queued, if the peer takes it in reasonable time."""


class Receiver:
    """Whoever is at our end of a link. An accepted link is first heard of by its first message."""

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        """`payload` is what `place` returned, filled and verified, or else NOTHING."""

    def on_down(self, link: Link) -> None:
        """The link broke, the peer closed it, or it never came up. Called once."""

    def place(self, link: Link, message: Message, nbytes: int) -> Bytes:
        """Where the payload that is about to arrive should go."""
        return np.empty(nbytes, np.uint8)


class Host(Protocol):
    random: Random

    def now(self) -> float:
        """Monotonic seconds, the same for all processes of a node."""

    def wall(self) -> float:
        """The time of day, for people to read. Nothing is decided by it."""

    def after(self, delay_s: float, action: Callable[[], None]) -> None:
        """With a delay of 0, runs once the messages that have already arrived are handled."""

    def in_thread(self, work: Callable[[], T], done: Callable[[T], None]) -> None:
        """Runs `work` on another thread, and then `done` with its result on this one."""

    def dial(self, address: str, receiver: Receiver, *, bulk: bool = False) -> Link:
        """A link is under TLS. A `bulk` one, for samples or gradients, is so only if run.toml asks for it."""

    def failed_cards(self) -> list[str]:
        """The addresses of the peers' network cards that its open links have to go round."""

    def sockets(self) -> int:
        """How many links are open, for people to read."""


class Memory(Protocol):
    """Memory that a stager shares with its trainers."""

    def take(self, nbytes: int) -> Bytes:
        """Uninitialised and 64-byte aligned. It is free again once no array or view refers to it."""

    def move_in(self, private: Bytes) -> Bytes:
        """As `take`, with these bytes. Their own pages are given back as it goes, and lose them."""

    def slot(self, nbytes: int) -> Bytes:
        """As `take`, for vectors of the model's size. The same few are lent in turn, round after round."""

    def scratch(self, nbytes: int) -> Bytes:
        """As `slot`, for slices. Trainers cannot see it, and any thread may ask for it."""

    def file(self, nbytes: int, warm: bool = False) -> Bytes:
        """As `take`, for a snapshot that no other will follow. Once free, it is given back by `shed`."""

    def unmap(self, part: Bytes) -> None:
        """Only a trainer will read it. That one then frees its pages in half the time."""

    def spend(self, part: Bytes) -> None:
        """Nobody will read this part of a piece again, so `shed` may give its pages back."""

    def trim(self) -> None:
        """Give back the slots and the scratch memory that have been free since before the last call."""

    def locate(self, array: np.ndarray[Any, Any]) -> int:
        """The offset at which a trainer finds the start of this array."""

    def warm(self, nbytes: int) -> None:
        """This much will soon be in use. A page's first touch costs ten times its copy, so do that now."""

    def cool(self, nbytes: int) -> None:
        """No more than this stays warm. The rest may be given back once it is idle."""

    def limit(self, nbytes: float) -> None:
        """Beyond this much, the pages between pieces go back at once, and not when they have lain idle."""

    def age(self) -> None:
        """Advance the count of how long free pages have been idle."""

    def shed(self) -> None:
        """Give back a few of the pages that have been free for IDLE_AGES whole stretches, unless warmed."""

    def keep_pages(self) -> None:
        """From now on give none back, ever: a device that has pinned a page would go on using the old one."""

    def freeze(self) -> None:
        """Nothing that is in use now is given back or used again until `thaw`, even once it is free."""

    def thaw(self) -> None:
        """Call it at each tick from then on, as it frees only so many pieces at a time."""


class AwakeClock:
    """Seconds in which this process was running, so that one that wakes from a pause accuses nobody.

    Its owner must read it more often than every `longest_gap_s`: longer gaps count only that much.
    """

    def __init__(self, host: Host, longest_gap_s: float) -> None:
        self._host, self._longest_gap_s = host, longest_gap_s
        self._last, self._awake = host.now(), 0.0

    def __call__(self) -> float:
        now = self._host.now()
        self._awake += min(now - self._last, self._longest_gap_s)
        self._last = now
        return self._awake


def new_id(random: Random) -> int:
    """Names a process or an incarnation for all time. Never 0, which stands for nobody."""
    return random.getrandbits(62) + 1
