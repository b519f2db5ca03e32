"""A follower's place in the tree (core/transfer/weight_tree.py): it passes on what its parent sends."""

from collections import deque
from collections.abc import Callable

import xxhash

from headrace.core.columns import Bytes
from headrace.core.host import AwakeClock, Host, Link, Receiver
from headrace.core.layout import Member
from headrace.core.messages import FileChunk, Follow, Following, Hello, LentFile, Message, Redirect, Standing
from headrace.core.messages.following import MOST_AVOIDED
from headrace.core.messages.trainers import WeightsKind
from headrace.core.transfer.chunks import MAX_FILE_BYTES, chunk_at
from headrace.core.transfer.weight_tree import (
    BEAT_S,
    SILENT_S,
    THREADS_FROM_BYTES,
    Branch,
    Lender,
    Pulse,
    WeightsFile,
)

PLACES = 2
MOST_FAILED_LOANS = 2  # in a row, before it asks for chunks. One may only have come too late.


class TreeMember(Receiver):
    """Listen with it, and set `address`. Then `join`, and again after each call of `on_lost`.

    `on_lost` is given the id of the stager, which no longer serves. `on_news` is called when `whole` or
    `standing` has changed. `allocate` gives the memory for a file, and may be called on any thread.
    """

    def __init__(
        self,
        host: Host,
        kind: WeightsKind,
        allocate: Callable[[int], Bytes],
        on_news: Callable[[], None],
        on_lost: Callable[[int], None],
        lender: Lender | None = None,
    ) -> None:
        self._host, self._kind, self._allocate = host, kind, allocate
        self._on_news, self._on_lost = on_news, on_lost
        self._clock = AwakeClock(host, 2 * BEAT_S)
        self.address = ""
        self._lender, self._failed_loans = lender, 0
        self.branch = Branch(self._clock, PLACES, lender)
        self.whole: WeightsFile | None = None
        self.standing = Standing()  # as last heard
        self.placed_at = float("-inf")  # when that was
        self._root: Member | None = None
        self._parent: tuple[Link, str, Pulse] | None = None  # or whoever is being asked for a place
        self._avoid: deque[str] = deque(maxlen=MOST_AVOIDED)
        self._arriving: WeightsFile | None = None
        self._checksum = xxhash.xxh3_64()
        self._tick()

    def join(self, root: Member) -> None:
        if self._root is None:  # or it is at that already
            self._root = root
            self._ask(root.address)

    def place(self, link: Link, message: Message, nbytes: int) -> Bytes:
        """A parent begins a file only once it has heard that the last is whole. Any thread may call it."""
        if isinstance(message, FileChunk) and (parent := self._parent) and link is parent[0]:
            file, offset = message.file, message.offset
            if self._arriving is None and offset == 0 < file.nbytes <= MAX_FILE_BYTES:
                self._arriving = WeightsFile(file, self._allocate(file.nbytes), 0)
            arriving = self._arriving
            is_due = arriving is not None and file == arriving.file and offset >= arriving.filled
            if arriving and is_due and nbytes == chunk_at(file.nbytes, offset):
                return arriving.data[offset : offset + nbytes]
        return super().place(link, message, nbytes)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if self._parent is None or link is not self._parent[0]:
            is_ours = isinstance(message, Follow) and message.kind == self._kind
            return self.branch.on_message(link, message, payload) if is_ours else link.close()
        match message:
            case Standing():
                is_news, self.standing = message != self.standing, message
                self.placed_at = self._host.now()
                self._avoid.clear()
                self.branch.stand(message)
                if is_news:
                    self._on_news()
            case FileChunk() if self._take(message, payload):
                if message.file.nbytes >= THREADS_FROM_BYTES:
                    link.use_threads()
            case LentFile() if self._borrow(message):
                self._on_news()
            case Redirect(address) if address and not self.branch.standing:
                link.close()
                self._ask(address)
            case _:
                self._start_again(is_unreachable=False)

    def on_down(self, link: Link) -> None:
        if self._parent and link is self._parent[0]:
            self._start_again(is_unreachable=True)

    def _ask(self, address: str) -> None:
        assert self._root is not None
        link = self._host.dial(address, self, bulk=True)
        if address == self._root.address:
            link.send(Hello(0, self._root.id, "follow"))
        has = self.whole.version if self.whole else -1
        machine = self._lender.machine if self._lender and self._failed_loans < MOST_FAILED_LOANS else 0
        link.send(Follow(self._kind, self.address, has, [*self._avoid], machine))
        self._parent = link, address, Pulse(link, self._clock)

    def _borrow(self, loan: LentFile) -> bool:
        data = self._lender.borrow(loan) if self._lender and self._arriving is None else None
        if data is None:
            self._failed_loans += 1
            return False
        self.whole, self._failed_loans = WeightsFile(loan.file, data, len(data)), 0
        self._answer(self.whole)
        self.branch.offer(self.whole)
        return True

    def _take(self, chunk: FileChunk, payload: Bytes) -> bool:
        arriving = self._arriving
        if arriving is None or (chunk.file, chunk.offset) != (arriving.file, arriving.filled):
            return False
        if not 0 < len(payload) == chunk_at(chunk.file.nbytes, chunk.offset):
            return False
        is_last = arriving.filled + len(payload) == arriving.file.nbytes
        # The stager's child passes the last chunk on only if the file is right. Below it, the stager's
        # checks of the chunks, which every link verifies, show that they are the same ones.
        if self._parent and self._root and self._parent[1] == self._root.address:
            if not chunk.offset:
                self._checksum.reset()
            self._checksum.update(payload.data)
            # C2: a follower takes no file that changed after its trainer wrote it.
            if is_last and self._checksum.intdigest() != arriving.file.digest:
                return False
        arriving.checks[chunk.offset] = chunk.check
        arriving.filled += len(payload)
        if is_last:
            self.whole, self._arriving = arriving, None
        self._answer(arriving)
        self.branch.offer(arriving)
        if is_last:
            self._on_news()
        return True

    def _answer(self, latest: WeightsFile | None) -> None:
        if self._parent and self.branch.standing:
            version, filled = (latest.version, latest.filled) if latest else (-1, 0)
            self._parent[0].send(
                Following(version, filled, 1 + self.branch.followers, self.branch.sends_slowly)
            )

    def _tick(self) -> None:
        self._host.after(BEAT_S, self._tick)
        self._clock()
        self.branch.tick()
        self._answer(None)
        # A crowd of newcomers may keep a process from answering for a while.
        if self._parent and self._parent[2].has_stopped(SILENT_S if self.branch.standing else 2 * SILENT_S):
            self._start_again(is_unreachable=True)

    def _start_again(self, is_unreachable: bool) -> None:
        assert self._parent is not None and self._root is not None
        (link, address, _), root, had_place = self._parent, self._root, self.branch.standing is not None
        link.close()
        self._parent = self._arriving = None
        self.branch.stand(None)
        self.branch.offer(self.whole)
        if address == root.address and not had_place:
            self._root = None
            return self._on_lost(root.id)
        if is_unreachable:
            self._avoid.append(address)
        # Its former parent's parent may have yet to notice, and would send it back there.
        self._host.after(self._host.random.uniform(0.1, 0.5) * BEAT_S, lambda: self._ask(root.address))
