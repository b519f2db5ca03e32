"""The commit log's shell: it carries out that machine's effects on etcd, the blob store and the peers."""

import logging
from collections.abc import Callable
from functools import partial

import numpy as np

from headrace.core.host import Host
from headrace.core.settings.config import TrainingSettings
from headrace.keeper.peers import PeerLinks
from headrace.protocol.effects import Notice, Then
from headrace.protocol.log.commit_log import CommitLog
from headrace.protocol.log.commit_log_events import (
    AwaitCopies,
    Change,
    ChangeDone,
    LogEvent,
    Published,
    Resign,
    SegmentStored,
    StoreSegment,
    SwapDue,
    SwapLater,
    TermBegan,
    VersionLanded,
)
from headrace.protocol.log.peers import Learn, PointerCopied
from headrace.protocol.log.swap import (
    CompareAndSwap,
    Contents,
    ReadStore,
    StoreRead,
    Swap,
    SwapAnswered,
    SwapEffect,
    SwapEnded,
)
from headrace.storage.blobs import BlobStore
from headrace.storage.interfaces import ConsensusStore

log = logging.getLogger(__name__)


class LogWriter:
    def __init__(
        self,
        host: Host,
        store: ConsensusStore,
        blobs: BlobStore,
        peers: PeerLinks,
        contents: Contents,
        settings: TrainingSettings,
        on_published: Callable[[], None],
        resign: Callable[[], None],
        on_landed: Callable[[], None] = lambda: None,
    ) -> None:
        self._host, self._store, self._blobs, self._peers = host, store, blobs, peers
        self._on_published, self._resign, self._on_landed = on_published, resign, on_landed
        self.commit_log = CommitLog(contents, settings, host.now(), peers.machine.earlier_runs(peers.pointer))
        self._waiting: dict[Change, Callable[[], None]] = {}
        self.step(TermBegan())

    def submit(self, change: Change, done: Callable[[], None]) -> None:
        """`done` is called once the change is in etcd, and never if the term ends first."""
        self._waiting[change] = done
        self.step(change)

    def step(self, event: LogEvent) -> None:
        """A loop, and no recursion, follows `Then`, since a swap may carry any number of changes."""
        following: LogEvent | None = event
        while following:
            effects, following = self.commit_log.step(following, self._host.now(), self._host.wall()), None
            for effect in effects:
                match effect:
                    case Then():  # always the last
                        following = effect.event
                    case CompareAndSwap():
                        SwapRunner(self._host, self._store, effect, self.step)
                    case VersionLanded():
                        self._on_landed()
                    case ChangeDone(change):
                        self._waiting.pop(change)()
                    case Learn():
                        self._peers.step(effect)
                    case StoreSegment(file, data):
                        stored = partial(self.step, SegmentStored())
                        self._blobs.put(file, np.frombuffer(data, np.uint8), stored, self.is_stopped)
                    case AwaitCopies(pointer):
                        self._peers.when_noted(pointer, partial(self.step, PointerCopied()))
                    case SwapLater(delay_s):
                        self._host.after(delay_s, partial(self.step, SwapDue()))
                    case Published():
                        self._on_published()
                    case Resign():
                        self._resign()
                    case Notice(level, text):
                        log.log(level, "%s", text)

    def is_stopped(self) -> bool:
        return self.commit_log.stopped


class SwapRunner:
    """Makes one swap's calls to etcd, until its outcome is known."""

    def __init__(
        self, host: Host, store: ConsensusStore, request: CompareAndSwap, done: Callable[[SwapEnded], None]
    ) -> None:
        self._host, self._store, self._done, self._swap = host, store, done, Swap(request, host.now())
        self._carry_out(request)

    def _carry_out(self, effect: SwapEffect) -> None:
        match effect:
            case CompareAndSwap(revision, puts, deletes):
                self._store.swap(revision, puts, deletes, lambda answer: self._step(SwapAnswered(answer)))
            case ReadStore(prefix):
                self._store.read(prefix, lambda contents: self._step(StoreRead(contents)))
            case SwapEnded():
                self._done(effect)

    def _step(self, event: SwapAnswered | StoreRead) -> None:
        self._carry_out(self._swap.step(event, self._host.now()))
