"""The keepers' store and disks: linearizable and atomic, as storage/interfaces.py says, and no kinder."""

from collections.abc import Callable
from typing import Any

import numpy as np

from headrace.core.columns import Bytes, checksum
from headrace.core.messages import DiskSpace
from headrace.core.stored.records import CommitPointer, FileRef
from headrace.protocol.log.swap import POINTER_KEY, Contents
from headrace.storage.etcd.checked_store import unseal
from headrace.storage.interfaces import Mark, Want
from tests.simulator.network import Network
from tests.simulator.world import Action, Process

DEADLINE_S = 0.4


class Consensus:
    """etcd as a whole. It serves a keeper that can reach a majority of running members."""

    def __init__(self, network: Network, size: int, on_swap: Callable[[dict[str, bytes]], None]) -> None:
        self.network, self._size, self._on_swap = network, size, on_swap
        self.members: dict[str, Process] = {}
        self.troubles: list[float] = []  # for each spell of trouble, the share of calls that go wrong
        self.sync_s = 0.0  # what its disks add to a swap
        self.revision = 0
        self.keys: dict[str, bytes] = {}

    def serves(self, machine: str) -> bool:
        reached = [m for m, keeper in self.members.items() if keeper.alive and self.network.joins(machine, m)]
        return 2 * len(reached) > self._size

    def read(self, prefix: str) -> Contents:
        return self.revision, {key: value for key, value in self.keys.items() if key.startswith(prefix)}

    def swap(self, revision: int, puts: dict[str, bytes], deletes: list[str]) -> int:
        assert POINTER_KEY in puts
        if revision != self.revision:
            return 0
        self.revision += 1
        for key in deletes:
            self.keys.pop(key, None)
        self.keys.update(puts)
        self._on_swap(puts | {POINTER_KEY: unseal(puts[POINTER_KEY])[0]})
        return self.revision


class Store:
    """Implements storage.interfaces.StoreMembers, with etcd as a whole for its one member."""

    leader: int | None = None
    count, current = 1, 0

    def __init__(self, consensus: Consensus, process: Process) -> None:
        self._consensus, self._process = consensus, process
        consensus.members[process.machine] = process

    def read(self, prefix: str, done: Callable[[Contents | None], None]) -> None:
        self._call(lambda: self._consensus.read(prefix), done)

    def read_from(self, member: int, done: Callable[[Contents | None], None]) -> None:
        self.read("", done)

    def prefer(self, member: int) -> None:
        assert member == self.current

    def swap(
        self, revision: int, puts: dict[str, bytes], deletes: list[str], done: Callable[[int | None], None]
    ) -> None:
        self._call(lambda: self._consensus.swap(revision, puts, deletes), done, self._consensus.sync_s)

    def _call(self, request: Callable[[], Any], done: Callable[[Any], None], sync_s: float = 0.0) -> None:
        consensus, process, world = self._consensus, self._process, self._process.world
        random = world.random

        def one_way_s() -> float:
            return 1e-3 + 2 * consensus.network.delay_s(process.machine, "")

        def arrive() -> None:
            if not consensus.serves(process.machine):
                return process.after(random.choice((0.02, DEADLINE_S)), lambda: done(None))
            if random.random() >= max(consensus.troubles, default=0):
                answer = request()
                return process.after(one_way_s(), lambda: done(answer))
            # It is lost, or takes effect unanswered: at once, or long after the caller has given up.
            if random.random() < 0.75:
                world.after(random.choice((0, random.uniform(0, 1), random.uniform(0, 5))), request)
            process.after(DEADLINE_S, lambda: done(None))

        world.after(one_way_s() + sync_s, arrive)


class Platter:
    """What outlives a keeper's process."""

    def __init__(self) -> None:
        self.files: dict[FileRef, bytes] = {}
        self.pointer: CommitPointer | None = None
        self.mark = Mark()
        self.full = 0  # how many faults say so
        self.room = 0  # for checkpoints, in bytes, if it has a bound
        self.is_quota = False  # that bound shows only when it is met
        self.sharers: list[Platter] = []  # of that room, with this one, if there are others
        self.slow: list[float] = []
        self.slow_until = 0.0  # what is queued during such a fault stays slow after it
        self.unsynced_removals: dict[FileRef, bytes] = {}
        self.on_synced: Callable[[FileRef, bytes], None] = lambda *_: None
        self.on_noted: Callable[[CommitPointer], None] = lambda _: None

    def holds(self, file: FileRef) -> bool:
        return file in self.files and checksum(self.files[file]) == file.digest

    @property
    def taken(self) -> int:
        return sum(each.nbytes for each in self.files if each.kind == "checkpoint")

    @property
    def free(self) -> int:
        return self.room - sum(each.taken for each in self.sharers or [self])

    def lacks(self, want: Want) -> int:
        """Records are refused only if the checkpoints are beyond their room."""
        nbytes = want.nbytes if isinstance(want, FileRef) and want not in self.files else 0
        return max(0, nbytes - self.free) if self.room else 0

    def space(self) -> DiskSpace | None:
        is_known = self.room and not self.is_quota
        return DiskSpace(self.taken, max(0, self.free), len(self.sharers)) if is_known else None

    def lose_power(self) -> None:
        self.files = self.unsynced_removals | self.files


class Disk:
    """A keeper.interfaces.Disk, in lanes as the real one. Work cut short by a crash may have landed."""

    def __init__(self, platter: Platter, process: Process, on_removal: Action) -> None:
        self._platter, self._process, self._on_removal = platter, process, on_removal
        self._noted, self._marked = platter.pointer, platter.mark
        self._free_at: dict[str, float] = {}
        self._space: DiskSpace | None = None
        self._shortfalls: dict[Want, int] = {}

    def checkpoints(self) -> list[FileRef]:
        return [file for file in self._platter.files if file.kind == "checkpoint"]

    def space(self) -> DiskSpace | None:
        return self._space

    def take_shortfalls(self) -> dict[Want, int]:
        shortfalls, self._shortfalls = self._shortfalls, {}
        return shortfalls

    def look_after_save(self) -> None:
        pass  # saves have disks of their own

    def _has_room(self, want: Want) -> bool:
        if lacking := self._platter.lacks(want):
            self._shortfalls[want] = lacking
        return not (lacking or self._platter.full)

    def write(self, file: FileRef, data: Bytes, done: Callable[[bool], None]) -> None:
        def work() -> bool:
            has_room = self._has_room(file if file.kind == "checkpoint" else "records")
            if ok := has_room and (checksum(data), len(data)) == (file.digest, file.nbytes):
                self._platter.files[file] = data.tobytes()
                self._platter.on_synced(file, self._platter.files[file])
                if file.kind == "checkpoint":  # which syncs that directory
                    self._platter.unsynced_removals, self._space = {}, self._platter.space()
            return ok

        self._queue(file.kind, work, done)

    def read(self, file: FileRef, done: Callable[[Bytes | None], None]) -> None:
        def work() -> Bytes | None:
            if self._platter.holds(file):
                return np.frombuffer(self._platter.files[file], np.uint8)
            return None

        self._queue(f"read {file.kind}", work, done)

    def begin(self, file: FileRef) -> "Writer":
        return Writer(self, file)

    def verify(self, file: FileRef, done: Callable[[bool], None]) -> None:
        self.read(file, lambda data: done(data is not None))

    def read_chunk(
        self, file: FileRef, offset: int, nbytes: int, done: Callable[[Bytes | None], None]
    ) -> None:
        def work() -> Bytes | None:
            chunk = self._platter.files.get(file, b"")[offset : offset + nbytes]
            return np.frombuffer(chunk, np.uint8) if len(chunk) == nbytes else None

        self._queue("read chunks", work, done, nbytes / file.nbytes)

    def remove(self, file: FileRef) -> None:
        def work() -> None:
            if file in self._platter.files:
                self._platter.unsynced_removals[file] = self._platter.files.pop(file)
                self._on_removal()

        self._queue(file.kind, work, lambda _: None)

    def note(self, pointer: CommitPointer, done: Callable[[bool], None]) -> None:
        def work() -> bool:
            if ok := self._has_room("records"):
                self._platter.pointer = pointer
                self._platter.on_noted(pointer)
            return ok

        self._queue("head", work, done)

    def is_failing(self) -> bool:
        return bool(self._platter.full or self._platter.lacks("records"))

    def noted(self) -> CommitPointer | None:
        return self._noted

    def listing(self, kind: str, done: Callable[[list[FileRef]], None]) -> None:
        self._queue("listing", lambda: [file for file in self._platter.files if file.kind == kind], done)

    def prune(self, kind: str, below: int, keep: list[FileRef]) -> None:
        def work() -> None:
            for file in [
                f for f in self._platter.files if f.kind == kind and f.number < below and f not in keep
            ]:
                del self._platter.files[file]
            self._on_removal()

        self._queue("listing", work, lambda _: None)

    def mark(self, mark: Mark, done: Callable[[bool], None]) -> None:
        def work() -> bool:
            if not self._platter.full:
                self._platter.mark = mark
            return not self._platter.full

        self._queue("mark", work, done)

    def marked(self) -> Mark:
        return self._marked

    def _queue(
        self, lane: str, work: Callable[[], Any], done: Callable[[Any], None], share: float = 1
    ) -> None:
        """`share` is how much of a file the work is."""
        process, world = self._process, self._process.world
        takes_s = share * world.random.uniform(0.2, 1) * max(self._platter.slow, default=0.004)
        began = max(world.now, self._free_at.get(lane, 0.0))
        self._free_at[lane] = done_at = began + takes_s
        if self._platter.slow:
            self._platter.slow_until = max(self._platter.slow_until, done_at)

        def land() -> None:
            result = work()
            world.at(max(done_at, world.now), process, lambda: done(result))

        world.at(began + takes_s / 2, process, land)


class Writer:
    """A keeper.interfaces.Writer. What a crash leaves of it is litter, which nobody reads."""

    def __init__(self, disk: Disk, file: FileRef) -> None:
        self._disk, self._file = disk, file
        self._chunks: list[Bytes] = []
        self._failed = False

    def add(self, chunk: Bytes, done: Callable[[bool], None]) -> None:
        def work() -> bool:
            self._failed |= bool(self._disk._platter.full)
            return not self._failed

        self._chunks.append(chunk)
        self._disk._queue(self._file.kind, work, done, 0.1 * len(chunk) / self._file.nbytes)

    def finish(self, done: Callable[[bool], None]) -> None:
        self._disk.write(self._file, np.concatenate(self._chunks), lambda ok: done(ok and not self._failed))

    def abandon(self) -> None:
        self._chunks.clear()
