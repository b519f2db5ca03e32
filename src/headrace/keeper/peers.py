"""A keeper's links to the other keepers: the shell around `protocol.peers.Peers`."""

from collections.abc import Callable
from functools import partial

from headrace.core.columns import Bytes
from headrace.core.host import AwakeClock, Host, Link, Receiver
from headrace.core.messages import Heartbeat, Message
from headrace.core.messages.keepers import KeeperCopy
from headrace.core.stored.records import CommitPointer, EarlierRun
from headrace.protocol.log.peers import (
    HEARTBEAT_S,
    CopiesWanted,
    CountCopies,
    HeartbeatHeard,
    HungUp,
    NoteWritten,
    Peers,
    PeersEvent,
    PeersTicked,
    PointerCopied,
    SendHeartbeats,
    WriteNote,
)
from headrace.storage.interfaces import Disk

MAX_BACKLOG_BYTES = 64 << 10
OVERDUE_S = 1.2 * HEARTBEAT_S


class PeerLinks(Receiver):
    """It is also the `PeerView` of the blob store and of repair."""

    def __init__(
        self,
        host: Host,
        disk: Disk,
        addresses: tuple[str, ...],
        index: int,
        run_id: int = 0,
        worked_s: Callable[[], float] = lambda: 0.0,
        closed_here: tuple[EarlierRun, ...] = (),
    ) -> None:
        self._worked_s, self._sent_at = worked_s, host.now()
        self._host, self._disk, self.index, self.addresses = host, disk, index, addresses
        self.others = {peer: address for peer, address in enumerate(addresses) if peer != index}
        self.clock = AwakeClock(host, 2 * HEARTBEAT_S)
        noted = disk.noted()
        self.machine = Peers(
            len(addresses), index, noted if noted and noted.is_of(run_id) else CommitPointer(), closed_here
        )
        self.copies = self.machine.copies
        self._links: dict[int, Link] = {}  # on which we send
        self._heard_on: dict[int, Link] = {}
        self._on_copied: Callable[[], None] | None = None
        self.own_copy: Callable[[], KeeperCopy] = KeeperCopy  # the keeper sets it, once it has all its parts
        self._tick()

    @property
    def trouble(self) -> str:
        """For `status`. A term begins only once its segment and its commit pointer are on enough disks."""
        if not self._disk.is_failing():
            return ""
        return f"Keeper {self.index} cannot write: see its log, and make room on its disk."

    @property
    def pointer(self) -> CommitPointer:
        return self.machine.pointer

    @property
    def noted(self) -> CommitPointer:
        return self.machine.noted

    @property
    def confirmed(self) -> bool:
        return self.machine.confirmed

    def fresh(self) -> dict[int, str]:
        return {peer: self.others[peer] for peer in self.machine.fresh(self.clock())}

    def heartbeats(self) -> dict[int, tuple[Heartbeat, float]]:
        """Each keeper's latest and when it came, with one of our own."""
        return self.machine.heard | {
            self.index: (self.machine.heartbeat(0.0, 0.0, self.own_copy()), self.clock())
        }

    def when_noted(self, pointer: CommitPointer, action: Callable[[], None]) -> None:
        """Calls back once enough keepers' disks lead to this segment, unless a later call comes first."""
        self._on_copied = action
        self.step(CopiesWanted(pointer))
        self._host.after(0, partial(self.step, CountCopies()))

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if not isinstance(message, Heartbeat) or message.keeper not in self.others:
            return link.close()
        same_link, self._heard_on[message.keeper] = self._heard_on.get(message.keeper) is link, link
        self.step(HeartbeatHeard(message, same_link))

    def on_down(self, link: Link) -> None:
        self._links = {peer: other for peer, other in self._links.items() if other is not link}
        for peer in [peer for peer, other in self._heard_on.items() if other is link]:
            self.step(HungUp(peer))

    def step(self, event: PeersEvent) -> None:
        for effect in self.machine.step(event, self.clock()):
            match effect:
                case SendHeartbeats():
                    self.send_heartbeats()
                case WriteNote(pointer):
                    self._disk.note(pointer, partial(self._on_written, pointer, self._host.now()))
                case PointerCopied():
                    action, self._on_copied = self._on_copied, None
                    assert action is not None
                    action()

    def send_if_overdue(self) -> None:
        """Call between any two callbacks. One turn of a large run's loop can have hundreds, such as a new
        leader's handshakes with its relays, and timers wait for them all. The standbys would take over.
        """
        if self._host.now() - self._sent_at > OVERDUE_S:
            self.send_heartbeats()

    def send_heartbeats(self) -> None:
        self._sent_at = self._host.now()
        heartbeat = self.machine.heartbeat(self._sent_at, self._worked_s(), self.own_copy())
        if heartbeat.copy.trouble == "catching_up":  # so that no commit counts on this disk's note yet
            heartbeat.noted = 0
        for link in self._links.values():
            if link.backlog < MAX_BACKLOG_BYTES:
                link.send(heartbeat)

    def _on_written(self, pointer: CommitPointer, began: float, ok: bool) -> None:
        self.step(NoteWritten(pointer, ok, self._host.now() - began))

    def _tick(self) -> None:
        self._host.after(HEARTBEAT_S, self._tick)
        for peer, address in self.others.items():
            if peer not in self._links:
                self._links[peer] = self._host.dial(address, self)
        self.step(PeersTicked())
