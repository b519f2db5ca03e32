"""A parent's half of the relay tree, the same for the leader and for a feeder.

The tree assembles itself: a parent accepts children until it is full, then sends newcomers on to its children
in turn. Reports flow up and assignments down. Nobody knows the whole tree: a parent only remembers which
child each feeder's reports last came through, and sends that feeder's confirmations back the same way.
"""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import (
    Farewell,
    FeederAssignment,
    FeederJoin,
    FeederReport,
    FeederReports,
    Message,
    Redirect,
)
from headrace.core.settings.config import Config
from headrace.core.stored.records import Phase

MAX_BACKLOG_BYTES = 1 << 20
MOST_SILENT = 4  # links that are kept for a Farewell, or in case they speak, even if no place is free


def patience_s(every_s: float) -> float:
    """How long a neighbour in the tree may be silent before it is thought to be in trouble."""
    return max(1.0, 4 * every_s)


def lost_after_s(config: Config, every_s: float) -> float:
    """How long a feeder may be silent before the run goes on without it."""
    return max(config.run.lost_after_s, 16 * every_s)


def filled_in(assignment: FeederAssignment, before: FeederAssignment | None) -> FeederAssignment:
    """With what was left out, since it is as in the assignment before on the same link."""
    if before is None:
        return assignment
    layout = before.layout if assignment.layout is None else assignment.layout
    return replace(
        assignment, layout=layout, atlas=before.atlas if assignment.atlas is None else assignment.atlas
    )


@dataclass(slots=True)
class _Child:
    feeder: int
    address: str
    heard_at: float
    layout: bytes | None = None  # the last that it was sent
    atlas: bytes | None = None  # likewise


class Children(Receiver):
    def __init__(self, host: Host, fanout: int, on_reports: Callable[[list[FeederReport]], None]) -> None:
        self._host, self._fanout, self._on_reports = host, fanout, on_reports
        self._children: dict[Link, _Child] = {}
        # Those of children that may only be paused. Nobody will be left to ask if the run closes meanwhile.
        self._silent: dict[Link, _Child] = {}
        self._routes: dict[int, tuple[Link, float]] = {}  # for each feeder below: which way, and since when
        self._last: FeederAssignment | None = None
        self._turn = 0
        self._is_held = False
        # Time advances by at most two heartbeats a broadcast, so a parent that was paused accuses nobody.
        self._awake_s, self._broadcast_at = 0.0, host.now()

    def __len__(self) -> int:
        return len(self._children)

    def accept(self, link: Link, join: FeederJoin) -> None:
        """Take the link over, or redirect it to a child."""
        # A feeder may have gone back to its older link since it called, and hangs up on whichever is spare.
        # So the one on which it still reports is kept, even if such calls have taken every place.
        if len(self._children) >= self._fanout:
            in_use, heard_at = self._routes.get(join.feeder, (None, 0.0))
            is_lively = self._awake_s - heard_at <= patience_s(self._last.every_s if self._last else 0.0)
            for older in [old for old, child in self._children.items() if child.feeder == join.feeder]:
                if not (older is in_use and is_lively):
                    self._drop(older)
        if len(self._children) >= self._fanout:
            link.send(Redirect(self._next_address()))
            link.finish()
            return
        link.receiver = self
        self._children[link] = _Child(join.feeder, join.address, self._awake_s)
        if self._last is not None:
            self._send(link, self._last, {})

    def broadcast(self, assignment: FeederAssignment) -> None:
        """Call about every `assignment.every_s`, with the whole layout and every feeder's `durable`."""
        now = self._host.now()
        self._awake_s += min(now - self._broadcast_at, 2 * assignment.every_s)
        self._broadcast_at, self._last = now, assignment
        horizon = self._awake_s - 3 * patience_s(assignment.every_s)
        for silent in [link for link, child in self._children.items() if child.heard_at < horizon]:
            self._silent[silent] = self._children.pop(silent)
        # A stall here silences all at once, and they keep the places that nobody else has taken.
        for oldest in list(self._silent)[: -max(MOST_SILENT, self._fanout - len(self._children))]:
            self._drop(oldest)
        if assignment.phase is Phase.CLOSED:
            self._hang_up_on_the_silent(Farewell())

        durable: dict[Link, dict[int, int]] = {link: {} for link in self._children}
        for feeder, (link, heard_at) in list(self._routes.items()):
            if heard_at < horizon or link not in durable:
                del self._routes[feeder]
            elif feeder in assignment.durable:
                durable[link][feeder] = assignment.durable[feeder]
        for link, event_batches in durable.items():
            # An assignment repeats all that matters, so a child that is not reading can skip some.
            if link.backlog < MAX_BACKLOG_BYTES:
                self._send(link, assignment, event_batches)

    def hold(self, held: bool) -> None:
        """While held, reports wait in their links. Do so only briefly, as that time counts as silence."""
        if held or self._is_held:
            for link in (*self._children, *self._silent):
                link.hold(held)
        self._is_held = held

    def drop_all(self) -> None:
        """Hang up on every child, after delivering what it has been sent."""
        self.hold(False)
        for link in self._children:
            link.finish()
        self._hang_up_on_the_silent(Redirect(""))
        self._children.clear()
        self._routes.clear()
        self._last = None

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if link in self._silent and len(self._children) < self._fanout:  # the network may only be slow
            self._children[link] = self._silent.pop(link)
        if not isinstance(message, FeederReports) or link in self._silent:
            self._drop(link)
            return
        self._children[link].heard_at = self._awake_s
        route = (link, self._awake_s)
        for report in message.reports:
            self._routes[report.feeder] = route
        self._on_reports(message.reports)

    def on_down(self, link: Link) -> None:
        self._children.pop(link, None)
        self._silent.pop(link, None)

    def _drop(self, link: Link) -> None:
        link.close()
        self.on_down(link)

    def _hang_up_on_the_silent(self, last_word: Message) -> None:
        while self._silent:
            link, _ = self._silent.popitem()
            link.send(last_word)
            link.finish()

    def _send(self, link: Link, assignment: FeederAssignment, durable: dict[int, int]) -> None:
        child = self._children[link]
        layout = None if assignment.layout == child.layout else assignment.layout
        atlas = None if assignment.atlas == child.atlas else assignment.atlas
        child.layout, child.atlas = assignment.layout, assignment.atlas
        link.send(replace(assignment, layout=layout, atlas=atlas, durable=durable))

    def some_address(self) -> str:
        """Of a child that has lately been heard, and another one each second. Empty if there is none."""
        lively = self._lively()
        return lively[int(self._awake_s) % len(lively)].address if lively else ""

    def _lively(self) -> list[_Child]:
        horizon = self._awake_s - patience_s(self._last.every_s if self._last else 0.0)
        return [child for child in self._children.values() if child.heard_at >= horizon]

    def _next_address(self) -> str:
        lively = self._lively() or list(self._children.values())
        self._turn += 1
        return lively[self._turn % len(lively)].address
