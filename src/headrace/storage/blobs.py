"""The blob store: immutable files that are synced on two keepers before anything names them.

A file is named by its digest, so a copy from any keeper will do, and a bad copy is replaced as it is found.
Segments and the archive's files are small enough to be held in memory (`BlobStore`). Checkpoints are fetched,
checked and served in chunks, and are never held whole (`CheckpointFiles`).
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import (
    Collect,
    FileChunk,
    Hello,
    Message,
    Stored,
    Unavailable,
    WantChunk,
    WantFile,
)
from headrace.core.stored.records import FileRef
from headrace.core.transfer.chunks import MAX_FILE_BYTES, MOST_CHUNK_BYTES, chunk_at
from headrace.core.transfer.fetch import WINDOW, Fetch, Outcome
from headrace.core.transfer.files import Assembly, Download, Standstill, Transfer, send_file, transfer_time_s
from headrace.storage.hung_disk import NoWriter, WatchedDisk
from headrace.storage.interfaces import ChunkWriter, Disk, PeerView

RETRY_S = 0.1
STILL_READER_S = 15.0  # the system's buffers hide a slow link's progress for a while
SLOW_READER_S = 600.0  # how much longer than usual a file may take, if its reader keeps taking bytes
MOST_WAITING = 4  # segments that peers have handed in, and that our disk has yet to write

# The bytes; whether every keeper has said that it has none; and whether they are on our disk.
ReadDone = Callable[[Bytes | None, bool, bool], None]
Found = Callable[[Bytes | None, bool], None]  # the first two of those


class BlobStore:
    def __init__(self, host: Host, disk: Disk, peers: PeerView, writes_at_once: int = 1) -> None:
        """A disk that writes many segments at once may be handed as many."""
        self._most_waiting = max(MOST_WAITING, writes_at_once)
        self._host, self._disk, self._peers = host, WatchedDisk(host, disk), peers
        self.checkpoints = CheckpointFiles(host, disk, peers)  # the methods here hold a file in memory
        self._writing: set[FileServer] = set()
        self._idle = IdleLinks()
        self.read_until = float("-inf")  # by when the last file that a reader asked for should have arrived
        self._readers: dict[Link, tuple[Standstill, float]] = {}  # each with when it is given up

    @property
    def disk_hangs(self) -> bool:
        return self._disk.hangs or self.checkpoints.disk.hangs

    @property
    def disk_overdue_s(self) -> float:
        return max(self._disk.overdue_s, self.checkpoints.disk.overdue_s)

    def tick(self, now: float) -> None:
        """Call it often, with a time that leaves out this process's pauses."""
        self._disk.tick(now)
        self.checkpoints.disk.tick(now)
        self.checkpoints.remove_given_up()
        self._watch_readers()

    def put(
        self, file: FileRef, data: Bytes, done: Callable[[], None], abandoned: Callable[[], bool]
    ) -> None:
        """Tries every keeper, again and again, until enough have synced the file. Ours need not be one."""
        Replication(self._host, self._disk, self._peers, self._idle, file, data, done, abandoned).attempt()

    def get(self, file: FileRef, done: Callable[[Bytes | None, bool], None]) -> None:
        """Our own copy, or else a peer's, which then replaces ours. A peer's will do if our disk hangs.

        With None comes whether every keeper has said that it has no good copy.
        """

        def usual(found: Found) -> None:
            self._read(file, lambda data, denied, stored: found(data, denied))

        def around(found: Found) -> None:
            self._download(file, found, list(self._peers.fresh().values()), denials=0)

        self._disk.search(file, usual, around, done)

    def keep(self, file: FileRef, done: Callable[[Bytes | None, bool], None]) -> None:
        """As `get`, but it waits for our disk, and gives None if a peer's copy could not be written there."""
        self._read(file, lambda data, denied, stored: done(data if stored else None, denied))

    def _read(self, file: FileRef, done: ReadDone) -> None:
        untried = list(self._peers.fresh().values())

        def read(data: Bytes | None) -> None:
            if data is None:
                self._download(file, downloaded, untried, denials=1)
            else:
                done(data, False, True)

        def downloaded(data: Bytes | None, denied: bool) -> None:
            if data is None:
                done(None, denied, False)
            else:
                self._disk.write(file, data, lambda stored: done(data, False, stored))

        self._disk.read(file, read)

    def _download(self, file: FileRef, done: Found, untried: list[str], denials: int) -> None:
        def downloaded(data: Bytes | None, denied: bool) -> None:
            if data is None:
                self._download(file, done, untried, denials + denied)
            else:
                done(data, False)

        if untried:
            Download(self._host, untried.pop(), file, downloaded)
        else:
            done(None, denials > len(self._peers.others))

    def serve(self, link: Link, message: Message, payload: Bytes) -> None:
        link.receiver = FileServer(
            self._host, self._disk, self._writing, self._most_waiting, self._note_reader
        )
        link.receiver.on_message(link, message, payload)

    def _note_reader(self, link: Link, file: FileRef) -> None:
        now, usual_s = self._host.now(), transfer_time_s(file.nbytes)
        self.read_until = max(self.read_until, now + usual_s)
        self._readers[link] = Standstill(link, self._host.now, usual_s), now + usual_s + SLOW_READER_S

    def _watch_readers(self) -> None:
        for link, (standstill, give_up_at) in list(self._readers.items()):
            if standstill.too_long() or self._host.now() > give_up_at:
                del self._readers[link]
            elif link.backlog:
                self.read_until = max(self.read_until, self._host.now())


@dataclass
class Replication:
    """One file on its way to enough disks. Closures that call each other would keep its bytes in a cycle."""

    host: Host
    disk: WatchedDisk
    peers: PeerView
    idle: "IdleLinks"
    file: FileRef
    data: Bytes
    done: Callable[[], None]
    abandoned: Callable[[], bool]
    holders: set[int] = field(default_factory=set)
    trying: dict[int, "FileUpload | None"] = field(default_factory=dict)
    reported: bool = False  # `done` has been called

    def attempt(self) -> None:
        if len(self.holders) >= self.peers.copies or self.abandoned():
            # A slow keeper fetches the file later. Uploads to it would pile up here, each with its bytes.
            for upload in filter(None, self.trying.values()):
                self.host.after(transfer_time_s(self.file.nbytes), upload.give_up)
            return
        self.host.after(RETRY_S, self.attempt)
        for keeper, address in [(self.peers.index, ""), *self.peers.fresh().items()]:
            if keeper in self.holders or keeper in self.trying:
                continue
            finished = partial(self._finished, keeper)
            if address:
                self.trying[keeper] = FileUpload(
                    self.host, self.idle, address, self.file, self.data, finished
                )
            else:
                self.trying[keeper] = None
                self.disk.write(self.file, self.data, finished)

    def _finished(self, keeper: int, ok: bool) -> None:
        del self.trying[keeper]
        if ok:
            self.holders.add(keeper)
        if len(self.holders) < self.peers.copies:  # I15: a segment is named only once two disks have it
            return
        if not self.reported and not self.abandoned():
            self.reported = True
            self.done()


class FileServer(Receiver):
    """Serves one link on which files are asked for or handed in."""

    def __init__(
        self,
        host: Host,
        disk: WatchedDisk,
        writing: "set[FileServer]",
        most_waiting: int,
        on_reader: Callable[[Link, FileRef], None],
    ) -> None:
        """`writing` is shared by all the servers of one disk."""
        self._host, self._disk, self._writing = host, disk, writing
        self._most_waiting, self._on_reader = most_waiting, on_reader
        self._assembly: Assembly | None = None
        self._reading = False

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if self._reading or link.backlog:  # one file at a time, or they would pile up unread
            return link.close()
        if isinstance(message, WantFile):
            if self._disk.is_clogged(message.file):
                return link.close()
            self._reading = True
            if message.for_reader and message.file in self._disk.checkpoints():  # it takes long to read
                self._on_reader(link, message.file)
            return self._disk.read(message.file, partial(self._hand_out, link, message))
        if not isinstance(message, FileChunk) or not 0 < message.file.nbytes <= MAX_FILE_BYTES:
            return link.close()
        try:
            assembly = self._assembly = self._assembly or Assembly(message.file)
            whole = assembly.add(message, payload)
        except (ValueError, MemoryError):
            return link.close()
        if whole:
            self._assembly, file = None, message.file
            if file.kind == "segment":  # they keep coming, however slow our disk is
                if len(self._writing) >= self._most_waiting:
                    return link.send(Unavailable())
                self._writing.add(self)
            self._disk.write(file, assembly.data, partial(self._on_written, link, file))

    def _on_written(self, link: Link, file: FileRef, ok: bool) -> None:
        self._writing.discard(self)
        link.send(Stored(file) if ok else Unavailable())

    def _hand_out(self, link: Link, wanted: WantFile, data: Bytes | None) -> None:
        self._reading, file = False, wanted.file
        if data is None:
            link.send(Unavailable())
        else:
            if wanted.for_reader:
                self._on_reader(link, file)
            send_file(self._host, link, file, data)


class IdleLinks(Receiver):
    """For each keeper, the link of the last upload that it stored. A handshake costs more than a segment."""

    def __init__(self) -> None:
        self._links: dict[str, Link] = {}

    def take(self, address: str) -> Link | None:
        return self._links.pop(address, None)

    def keep(self, address: str, link: Link) -> None:
        if older := self.take(address):
            older.close()
        self._links[address], link.receiver = link, self

    def on_down(self, link: Link) -> None:
        self._links = {address: other for address, other in self._links.items() if other is not link}


class FileUpload(Transfer):
    def __init__(
        self,
        host: Host,
        idle: IdleLinks,
        address: str,
        file: FileRef,
        data: Bytes,
        done: Callable[[bool], None],
    ):
        super().__init__(host, address, file, idle.take(address))
        self._keep_link, self._file = partial(idle.keep, address), file
        self._done: Callable[[bool], None] | None = done
        send_file(host, self._link, file, data)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        self._end(message == Stored(self._file))

    def on_down(self, link: Link) -> None:
        self._end(False)

    def give_up(self) -> None:
        self._end(False)

    def _end(self, ok: bool) -> None:
        done, self._done = self._done, None
        if done is None:
            return
        if ok:
            self._keep_link(self._release())
        else:
            self._hang_up()
        done(ok)


# Checkpoints.

ShareSource = tuple[str, int]  # an address, and the stager that is there, or 0 for a keeper
Begin = Callable[[FileRef], ChunkWriter]


class CheckpointFiles:
    def __init__(self, host: Host, disk: Disk, peers: PeerView) -> None:
        self._host, self.disk, self._peers = host, WatchedDisk(host, disk), peers
        self._collection: CheckpointCopy | None = None
        self._uncommitted: dict[FileRef, int] = {}  # that we were asked for, each with its `Collect.serial`
        self._remove = disk.remove
        self._furthest: tuple[FileRef | None, int] = None, 0  # the most bytes of a peer's copy written here
        self.progress = 0  # grows whenever such a copy gets further than any before it
        self._readers: list[ChunkServer] = []

    def has_readers(self) -> bool:
        """Call it often."""
        self._readers = [reader for reader in self._readers if reader.is_at_work()]
        return bool(self._readers)

    def is_collecting(self, file: FileRef) -> bool:
        return self._collection is not None and self._collection.file == file and not self._collection.ended

    def remove_given_up(self) -> None:
        """Those that no commit can name any more, since a leader has gone on to another without them."""
        pointer, latest = self._peers.pointer, max(self._uncommitted.values(), default=0)
        for file, serial in list(self._uncommitted.items()):
            if pointer.commit and file.number <= pointer.commit.file.number:
                del self._uncommitted[file]  # the repair sees to those
            elif serial < latest <= pointer.serial:
                del self._uncommitted[file]
                if file in self.disk.checkpoints():
                    self._remove(file)

    def collect(self, request: Collect, done: Callable[[bool], None]) -> "CheckpointCopy":
        """`done` hears whether the file is synced on our disk. It takes the place of any earlier request."""
        self._uncommitted[request.file] = max(request.serial, self._uncommitted.get(request.file, 0))
        if earlier := self._collection:
            earlier.fail()
        copy = self._collection = CheckpointCopy(
            self._host, self.disk.begin, request.file, lambda _, synced: done(synced)
        )

        def verified(good: bool) -> None:
            if good:
                copy.end("whole", synced=True)
            else:
                copy.start(request.sources, only_to_store=True)

        if request.file in self.disk.checkpoints() and not self.disk.hangs_on_reading(request.file):
            self.disk.verify(request.file, verified)
        else:
            verified(False)
        return copy

    def find(self, file: FileRef, done: Callable[[bool, bool], None]) -> None:
        """Reads our own copy through, or else a peer's, which then replaces ours unless our disk hangs.

        `done` hears whether a good one was read, and if not, whether every keeper has said that it has none.
        """

        def usual(found: Callable[[bool, bool], None]) -> None:
            self.keep(file, lambda good, denied, stored: found(good, denied))

        def around(found: Callable[[bool, bool], None]) -> None:
            untried = list(self._peers.fresh().values())
            self._ask(file, lambda good, *_: found(good, False), untried, 0, lambda _: NoWriter(self._host))

        self.disk.search(file, usual, around, done)

    def keep(self, file: FileRef, done: Callable[[bool, bool, bool], None]) -> None:
        """As `find`, but it waits for our disk, and `done` also hears whether a good copy is now there."""
        untried, begin = list(self._peers.fresh().values()), self.disk.begin
        self.disk.verify(
            file, lambda good: done(True, False, True) if good else self._ask(file, done, untried, 1, begin)
        )

    def _ask(
        self,
        file: FileRef,
        done: Callable[[bool, bool, bool], None],
        untried: list[str],
        denials: int,
        begin: Begin,
    ) -> None:
        def copied(outcome: Outcome, synced: bool) -> None:
            if outcome == "whole":
                done(True, False, synced)
            else:
                self._ask(file, done, untried, denials + (outcome == "denied"), begin)

        if untried:
            copy = CheckpointCopy(self._host, begin, file, copied, partial(self._on_written, file))
            copy.start([(untried.pop(), 0)], only_to_store=False)
        else:
            done(False, denials > len(self._peers.others), False)

    def _on_written(self, file: FileRef, nbytes: int) -> None:
        if file != self._furthest[0] or nbytes > self._furthest[1]:
            self._furthest, self.progress = (file, nbytes), self.progress + 1

    def serve(self, link: Link, message: Collect | WantChunk, payload: Bytes) -> None:
        if message.file.kind != "checkpoint" or not 0 < message.file.nbytes <= MAX_FILE_BYTES:
            link.close()
        elif isinstance(message, Collect):
            answer = partial(self._answer, link, message.file)
            link.receiver = CancelOnHangUp(self.collect(message, answer))
        elif self.disk.is_clogged(message.file):
            link.close()
        else:
            link.receiver = server = ChunkServer(self.disk, link, self._host.now)
            self._readers.append(server)
            server.on_message(link, message, payload)

    def _answer(self, link: Link, file: FileRef, synced: bool) -> None:
        link.send(Stored(file) if synced else Unavailable())


class CheckpointCopy:
    """One file on its way from its sources to our disk."""

    def __init__(
        self,
        host: Host,
        begin: Begin,
        file: FileRef,
        done: Callable[[Outcome, bool], None],
        on_written: Callable[[int], None] = lambda nbytes: None,
    ) -> None:
        """`done` hears how the reading went, and whether the file is synced here."""
        self._host, self._begin, self.file = host, begin, file
        self._on_written, self._written_bytes = on_written, 0
        self._done: Callable[[Outcome, bool], None] | None = done
        self._fetch: Fetch | None = None

    @property
    def ended(self) -> bool:
        return self._done is None

    def start(self, sources: list[ShareSource], only_to_store: bool) -> None:
        """Unless `only_to_store`, the file is read to its end even if our disk fails."""
        if self.ended:
            return
        links = [self._host.dial(address, Receiver()) for address, _ in sources]
        for link, (_, stager) in zip(links, sources, strict=True):
            if stager:
                link.send(Hello(0, stager, "catch_up"))
        self._only_to_store, self._writer = only_to_store, self._begin(self.file)
        self._fetch = Fetch(self._host, self.file, links, self._take, self._fetched)

    def fail(self) -> None:
        self.end("broken", synced=False)

    def cancel(self) -> None:
        """The caller hears nothing more."""
        self._done = None
        if fetch := self._fetch:
            self._fetch = None
            fetch.cancel()
            self._writer.abandon()

    def end(self, outcome: Outcome, synced: bool) -> None:
        if done := self._done:
            self.cancel()
            done(outcome, synced)

    def _take(self, chunk: Bytes) -> None:
        self._writer.add(chunk, partial(self._written, len(chunk)))

    def _written(self, nbytes: int, ok: bool) -> None:
        if ok:
            self._written_bytes += nbytes
            self._on_written(self._written_bytes)
        if self._fetch and not ok and self._only_to_store:
            self.fail()
        elif self._fetch:
            self._fetch.taken()

    def _fetched(self, outcome: Outcome) -> None:
        if outcome != "whole":
            return self.end(outcome, synced=False)
        self._fetch = None
        self._writer.finish(partial(self.end, outcome))


class CancelOnHangUp(Receiver):
    """The leader hangs up when it no longer wants the file."""

    def __init__(self, copy: CheckpointCopy) -> None:
        self._copy = copy

    def on_down(self, link: Link) -> None:
        self._copy.cancel()


class ChunkServer(Receiver):
    """Serves one link. A chunk is not checked here: its reader holds the whole file against its name."""

    def __init__(self, disk: WatchedDisk, link: Link, now: Callable[[], float]) -> None:
        self._disk, self._reading, self._now = disk, 0, now
        self._standstill, self._give_up_at = Standstill(link, now, STILL_READER_S), now() + SLOW_READER_S

    def is_at_work(self) -> bool:
        return self._now() < self._give_up_at and not self._standstill.too_long()

    def on_down(self, link: Link) -> None:
        self._give_up_at = 0.0

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        piles_up = self._reading >= WINDOW or link.backlog > WINDOW * MOST_CHUNK_BYTES
        if piles_up or not isinstance(message, WantChunk):
            return link.close()
        if not (nbytes := chunk_at(message.file.nbytes, message.offset)):
            return link.close()
        self._reading += 1
        self._disk.read_chunk(message.file, message.offset, nbytes, partial(self._send, link, message))

    def _send(self, link: Link, wanted: WantChunk, chunk: Bytes | None) -> None:
        self._reading -= 1
        if chunk is None:
            link.send(Unavailable())
        else:
            link.send(FileChunk(checksum(chunk), wanted.file, wanted.offset), chunk)
