"""One checkpoint attempt's links to its donors and to the keepers. `protocol.checkpoint` decides for it."""

from collections.abc import Callable

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import Collect, Hello, Message, Snapshot, Stored, WantSnapshot
from headrace.core.transfer.chunks import MAX_FILE_BYTES, Share
from headrace.keeper.peers import PeerLinks
from headrace.protocol.recovery.checkpoint import CheckpointEvent, Collected, Described, DonorLost
from headrace.protocol.recovery.schedule_events import AskDonors
from headrace.storage.blobs import CheckpointFiles


class CheckpointLinks(Receiver):
    def __init__(
        self,
        host: Host,
        files: CheckpointFiles,
        peers: PeerLinks,
        ask: AskDonors,
        on_event: Callable[[CheckpointEvent], None],
    ) -> None:
        self._host, self._files, self._peers, self._on_event = host, files, peers, on_event
        self.machine, donors = ask.machine, ask.donors  # the machine is only read here
        self._serial = ask.serial
        self._sources = [(donor.address, donor.id) for donor in donors]
        # A donor keeps its share for as long as the link on which it was asked is open.
        self._donors: dict[Link, int] = {}
        self._keepers: dict[Link, int] = {}
        self._cancel: dict[int, Callable[[], None]] = {}  # for each keeper that has been told to collect
        for part, donor in enumerate(donors):
            link = host.dial(donor.address, self)
            link.send(Hello(0, donor.id, "catch_up"))
            link.send(
                WantSnapshot(ask.version, Share(part, len(donors)), ask.state, ask.source, is_for_commit=True)
            )
            self._donors[link] = donor.id

    def step(self, event: CheckpointEvent) -> None:
        self._on_event(event)

    def close(self) -> None:
        self.release_donors()
        for keeper in list(self._cancel):
            self.stop_collecting(keeper)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if link in self._keepers:
            snapshot = self.machine.snapshot
            self._collected(self._keepers[link], snapshot is not None and message == Stored(snapshot.file))
        elif isinstance(message, Snapshot) and 0 < message.file.nbytes <= MAX_FILE_BYTES:
            self.step(Described(self._donors[link], message))
        else:
            self.step(DonorLost(self._donors[link]))

    def on_down(self, link: Link) -> None:
        if link in self._keepers:
            self._collected(self._keepers[link], False)
        else:
            self.step(DonorLost(self._donors[link], link_failed=True))

    def start_collecting(self, keeper: int, holder: int | None) -> None:
        assert self.machine.snapshot is not None
        sources = self._sources if holder is None else [(self._peers.addresses[holder], 0)]
        request = Collect(self.machine.snapshot.file, sources, self._serial)
        if keeper == self._peers.index:
            copy = self._files.collect(request, lambda synced: self._collected(keeper, synced))
            self._cancel[keeper] = copy.cancel
        else:
            link = self._host.dial(self._peers.addresses[keeper], self)
            link.send(request)
            self._keepers[link], self._cancel[keeper] = keeper, link.close

    def stop_collecting(self, keeper: int) -> None:
        self._cancel.pop(keeper)()
        self._keepers = {link: other for link, other in self._keepers.items() if other != keeper}

    def _collected(self, keeper: int, synced: bool) -> None:
        self.stop_collecting(keeper)
        self.step(Collected(keeper, synced))

    def release_donors(self) -> None:
        while self._donors:
            self._donors.popitem()[0].close()
