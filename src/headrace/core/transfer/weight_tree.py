"""The tree down which a run's newest weights flow: from one stager to a follower, and from that to others.

A parent sends each child one version's file at a time, in chunks, as it gets them itself. A child that has
finished is sent the newest, so a slow one skips versions. A parent whose places are taken redirects a
newcomer to its smallest branch. Either end hangs up on the other's silence.

A child that falls far behind is *slow*. It is dropped once, to free those below it, and then gives its place
up to any newcomer that is not. So it sinks until nobody is below it. A follower whose children prove slow
one after another says that it sends slowly, and then sinks too.

A parent sends all newcomers from one machine the same way, so they gather below its first follower. Those
*neighbours* have places of their own, and are lent the whole file's memory in place of its chunks.

A follower that loses its parent drops its children, and all ask the stager again. So only a process with no
children ever looks for a place, and no circle can form. `Branch` is the parent's side; follower/member.py has
the child's.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import (
    FileChunk,
    Follow,
    Following,
    LentFile,
    Message,
    Redirect,
    Standing,
    Unavailable,
)
from headrace.core.stored.records import FileRef
from headrace.core.transfer.chunks import chunk_at, chunk_bytes
from headrace.core.transfer.files import SLOWEST_BYTES_PER_S

BEAT_S, SILENT_S = 0.2, 1.0
SPARE_PLACES = 4  # for followers that cannot reach any child, as when that is behind a firewall
MOST_WAYS = 4096  # machines whose way down a parent remembers
MOST_SLOW = 64
WINDOW_CHUNKS = 8
THREADS_FROM_BYTES = 8 << 20


@dataclass(eq=False)
class WeightsFile:
    """One version's weights. The file has that version's number."""

    file: FileRef
    data: Bytes
    filled: int  # bytes
    checks: dict[int, int] = field(default_factory=dict)  # of its chunks by offset, as the stager took them

    @property
    def version(self) -> int:
        return self.file.number


class Lender(Protocol):
    """Memory that followers on one machine share: see follower/mailbox.py."""

    machine: int

    def lend(self, file: FileRef, data: Bytes) -> LentFile: ...
    def borrow(self, loan: LentFile) -> Bytes | None: ...


class Pulse:
    """Tells when nothing has come on a link for too long. Bytes of a chunk count, however slow they are."""

    def __init__(self, link: Link, clock: Callable[[], float]) -> None:
        self._link, self._clock = link, clock
        self._received, self._heard_at = link.received, clock()

    def has_stopped(self, limit_s: float = SILENT_S) -> bool:
        """Ask often."""
        if (received := self._link.received) != self._received:
            self._received, self._heard_at = received, self._clock()
        return self._clock() - self._heard_at > limit_s


@dataclass(slots=True)
class _Offshoot:
    address: str
    pulse: Pulse
    has: int  # the latest version that it holds, or is being sent
    is_neighbour: bool
    who: int | str  # its machine, if that is known, since a slow link is the machine's
    followers: int = 1
    sends_slowly: bool = False
    sending: WeightsFile | None = None
    sent: int = 0
    taken: int = 0
    began_at: float = 0.0
    kept_up_at: float = 0.0  # when it last had all that could be sent


def _usual_s(weights: WeightsFile) -> float:
    return SILENT_S + weights.file.nbytes / SLOWEST_BYTES_PER_S


class Branch(Receiver):
    def __init__(self, clock: Callable[[], float], places: int, lender: Lender | None = None) -> None:
        """It takes children while it has a `standing`."""
        self._clock, self._places, self._lender = clock, places, lender
        self.standing: Standing | None = None
        self.newest: WeightsFile | None = None
        self.transfers_s: deque[float] = deque(maxlen=3)  # what the last few took
        self._children: dict[Link, _Offshoot] = {}
        self._ways: dict[int, str] = {}  # by machine: the child that has its followers, or is the first
        self._beat_at = 0.0
        self._slow: deque[int | str] = deque(maxlen=MOST_SLOW)
        self._patience = 1  # doubles with each that is found slow in a row, as it may be our own link

    @property
    def followers(self) -> int:
        return min(sum(child.followers for child in self._children.values()), 1 << 30)

    @property
    def sends_slowly(self) -> bool:
        """Two children in a row have proved slow, and no transfer has been quick since."""
        return self._patience > 2

    @property
    def files(self) -> int:
        """How many it keeps in memory."""
        return len({self.newest, *(child.sending for child in self._children.values())} - {None})

    def stand(self, standing: Standing | None) -> None:
        """With None it has lost its own source, and drops its children."""
        is_news, self.standing = standing != self.standing, standing
        for link in list(self._children) if is_news else ():
            link.send(standing) if standing else self.on_down(link)

    def offer(self, newest: WeightsFile | None) -> None:
        """Call it again whenever the file has grown."""
        self.newest = newest
        for link, child in self._children.items():
            self._feed(link, child)

    def tick(self) -> None:
        is_due = self._clock() >= self._beat_at
        self._beat_at = self._clock() + BEAT_S / 2 if is_due else self._beat_at
        for link, child in list(self._children.items()):
            if child.pulse.has_stopped() or (self._proves_slow(child) and child.followers > 1):
                self.on_down(link)
            elif is_due and self.standing and not link.backlog:
                link.send(self.standing)

    def _proves_slow(self, child: _Offshoot) -> bool:
        if child.sends_slowly and child.who not in self._slow:
            self._slow.append(child.who)
            return True
        if child.sending is None or child.taken == child.sending.filled:
            child.kept_up_at = self._clock()
            return False
        if child.who in self._slow or self._clock() < child.kept_up_at + self._patience * _usual_s(
            child.sending
        ):
            return False
        self._slow.append(child.who)
        self._patience *= 2
        return True

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        child = self._children.get(link)
        if child is None and isinstance(message, Follow):
            return self._admit(link, message)
        if child is None or not isinstance(message, Following):
            return self.on_down(link)
        child.followers, child.sends_slowly = message.followers, message.sends_slowly
        if child.sending and message.version == child.sending.version:
            child.taken = min(message.filled, child.sent)
            if child.taken == child.sending.filled:
                child.kept_up_at = self._clock()
            if child.taken == child.sending.file.nbytes:
                self.transfers_s.append(took_s := self._clock() - child.began_at)
                if took_s < _usual_s(child.sending) and not child.is_neighbour:
                    self._patience = 1
                    if not child.sends_slowly:
                        self._slow = deque((each for each in self._slow if each != child.who), MOST_SLOW)
                child.sending = None
            self._feed(link, child)

    def on_down(self, link: Link) -> None:
        link.close()
        self._children.pop(link, None)

    def _admit(self, link: Link, follow: Follow) -> None:
        for former in [each for each, child in self._children.items() if child.address == follow.address]:
            self.on_down(former)
        is_neighbour = self._lender is not None and 0 != follow.machine == self._lender.machine
        who = follow.address if is_neighbour else follow.machine or follow.address
        alike = {each: child for each, child in self._children.items() if child.is_neighbour == is_neighbour}
        slow = [each for each, child in alike.items() if child.who in self._slow]
        if slow and who not in self._slow and len(alike) >= self._places:
            del alike[slow[0]]
            self.on_down(slow[0])
        rivals = list(alike.values())
        reachable = [child for child in rivals if child.address not in follow.avoid]
        known = [child for child in reachable if child.address == self._ways.get(follow.machine)]
        if self.standing and not known and len(rivals) < self._places + SPARE_PLACES * (not reachable):
            link.receiver, pulse = self, Pulse(link, self._clock)
            self._children[link] = child = _Offshoot(follow.address, pulse, follow.has, is_neighbour, who)
            self._note_way(follow.machine, child)
            link.send(self.standing)
            return self._feed(link, child)
        if smallest := min(known or reachable, key=lambda each: each.followers, default=None):
            smallest.followers += 1
            self._note_way(follow.machine, smallest)
        link.send(Redirect(smallest.address) if smallest else Unavailable())
        link.finish()

    def _note_way(self, machine: int, child: _Offshoot) -> None:
        if machine and not child.is_neighbour:
            self._ways[machine] = child.address
        if len(self._ways) > MOST_WAYS:
            del self._ways[next(iter(self._ways))]

    def _feed(self, link: Link, child: _Offshoot) -> None:
        newest, restored_at = self.newest, self.standing.restore[0] if self.standing else 0
        # I12: no follower is sent what a restore or a retrain may have undone. It may even be another model.
        if newest and newest.version < restored_at:
            newest = None
        if child.sending is None and newest and newest.version > child.has:
            if child.is_neighbour and newest.filled < newest.file.nbytes:
                return
            child.sending, child.has, child.began_at = newest, newest.version, self._clock()
            child.sent, child.taken, child.kept_up_at = 0, 0, child.began_at
            if child.is_neighbour and self._lender:
                child.sent = newest.filled
                link.send(self._lender.lend(newest.file, newest.data))
            elif newest.file.nbytes >= THREADS_FROM_BYTES:
                link.use_threads()
        if (sending := child.sending) is None:
            return
        file = sending.file
        while child.sent < min(sending.filled, child.taken + WINDOW_CHUNKS * chunk_bytes(file.nbytes)):
            chunk = sending.data[child.sent : child.sent + chunk_at(file.nbytes, child.sent)]
            if child.sent not in sending.checks:
                sending.checks[child.sent] = checksum(chunk)
            link.send(FileChunk(sending.checks[child.sent], file, child.sent), chunk)
            child.sent += len(chunk)
