"""A trainer's end of SST: a process that reads every rank's stream and fills batches in shared memory.

It mixes as a stager does: each half of a batch takes some samples from each of many pieces, and the seen
pieces are a uniform reservoir. While it has no room it passes pieces over, which moves no bytes. To leave
them queued would hold up the other trainers' pieces too, and starve DDP.
"""

import mmap
import os
import random
import time
from collections import deque
from collections.abc import Iterator
from multiprocessing import get_context
from multiprocessing.connection import Connection

import numpy as np

from benchmarks.harness.records import Desk
from benchmarks.harness.workload import Workload
from benchmarks.sst.bindings import adios
from benchmarks.sst.launch import Tuning, await_stream, die_with_parent, warm_heap
from benchmarks.sst.pieces import Bytes, Piece, most_bytes

SLOTS = 3
MIX = 16
IDLE_S = 0.002
Draw = tuple[Piece, int, int]


class Loader:
    """Make it before anything starts a thread: it forks."""

    def __init__(self, desk: Desk, number: int) -> None:
        workload, context = desk.workload(), get_context("fork")
        self._kinds = workload.kinds
        slot_bytes = most_bytes(workload.kinds, workload.training.batch)
        self._slots = np.frombuffer(mmap.mmap(-1, SLOTS * slot_bytes), np.uint8).reshape(SLOTS, -1)
        self._pipe, theirs = context.Pipe()
        context.Process(target=_load, args=(desk, number, self._slots, theirs), daemon=True).start()
        theirs.close()
        self._slots.fill(0)

    def await_streams(self) -> None:
        self._pipe.recv()

    def batches(self) -> Iterator[list[tuple[Piece, int]]]:
        """For each kind, its samples and how many of the first are fresh. Valid until the next batch."""
        return (self.read(*where) for where in self.filled())

    def filled(self) -> Iterator[tuple[int, list[tuple[int, int]]]]:
        """Where each batch lies, for `read`. Asking for the next gives its room back."""
        for slot in range(SLOTS):
            self._pipe.send(slot)
        while True:
            slot, places = self._pipe.recv()
            yield slot, places
            self._pipe.send(slot)

    def read(self, slot: int, places: list[tuple[int, int]]) -> list[tuple[Piece, int]]:
        return [(Piece.read(self._kinds, self._slots[slot, at:]), fresh) for at, fresh in places]


class Buffer:
    def __init__(self, workload: Workload, unseen_mb: int = 0) -> None:
        staging, training = workload.settings["staging"], workload.training
        self.room = (unseen_mb or staging["unseen_mb"]) << 20
        self._reservoir_room = staging["reservoir_mb"] << 20 if training.replay_share else 0
        warm_heap(self.room + self._reservoir_room)
        self._batch, self._mean_replayed = training.batch, training.batch * training.replay_share
        self._unseen: list[Piece] = []
        self._open: deque[tuple[Piece, int]] = deque()  # with the first sample that is left
        self._seen: list[Piece] = []
        self._ready = self._finished = self._drawn = 0

    @property
    def _replayed(self) -> int:
        """In the next batch. Batches that are too small for the share take turns."""
        return round((self._drawn + 1) * self._mean_replayed) - round(self._drawn * self._mean_replayed)

    @property
    def has_batch(self) -> bool:
        return self._ready >= self._batch - (self._replayed if self._seen else 0)

    def add(self, piece: Piece) -> None:
        self._unseen.append(piece)
        self._ready += len(piece.keys)
        self.room -= piece.nbytes

    def draw(self) -> tuple[list[Draw], list[Draw]]:
        """The fresh samples, and the replayed ones."""
        replayed = list(self._draw_seen(self._replayed)) if self._seen else []
        self._drawn += 1
        return list(self._draw_fresh(self._batch - sum(hi - lo for _, lo, hi in replayed))), replayed

    def _draw_fresh(self, wanted: int) -> Iterator[Draw]:
        each = -(-wanted // MIX)
        self._ready -= wanted
        while wanted:
            while self._unseen and len(self._open) < MIX:
                self._open.append((self._unseen.pop(random.randrange(len(self._unseen))), 0))
            piece, lo = self._open.popleft()
            hi = min(len(piece.keys), lo + min(each, wanted))
            wanted -= hi - lo
            yield piece, lo, hi
            if hi < len(piece.keys):
                self._open.append((piece, hi))
            else:
                self._retire(piece)

    def _draw_seen(self, wanted: int) -> Iterator[Draw]:
        each = -(-wanted // MIX)
        while wanted:
            piece = random.choice(self._seen)
            count = min(each, wanted, len(piece.keys))
            lo = random.randint(0, len(piece.keys) - count)
            wanted -= count
            yield piece, lo, lo + count

    def _retire(self, piece: Piece) -> None:
        self.room += piece.nbytes
        self._finished += 1
        if piece.nbytes <= self._reservoir_room:
            self._reservoir_room -= piece.nbytes
            self._seen.append(piece)
        elif (place := random.randrange(self._finished)) < len(self._seen):
            self._seen[place] = piece


def _load(desk: Desk, number: int, slots: Bytes, pipe: Connection) -> None:
    die_with_parent()
    workload, library, streams = desk.workload(), adios.ADIOS(), []
    tuning = Tuning.at(desk)
    buffer = Buffer(workload, tuning.unseen_mb)
    slots.fill(0)
    pids, opened = (desk.counters(name, workload.training.trainers) for name in ("pids", "opened"))
    pids[number] = os.getpid()
    ranks = tuning.cohort_of(number, workload.training.trainers, workload.simulation.ranks)
    await_stream(desk, ranks[-1])
    while not (pids.all() and opened[pids < os.getpid()].all()):  # see await_stream
        time.sleep(0.01)
    for rank in ranks:
        io = library.DeclareIO(f"rank-{rank}")
        io.SetEngine("SST")
        io.SetParameters(tuning.for_engine())
        streams.append((io, io.Open(str(desk.directory / f"stream-{rank}"), adios.Mode.Read)))
        opened[number] = 1
    pipe.send(None)

    def fill_batches() -> None:
        while buffer.has_batch and pipe.poll():
            slot = pipe.recv()
            pipe.send((slot, _fill(workload, *buffer.draw(), slots[slot])))

    # Asking SST whether a step is there, with a timeout of 0, can hang. So the writers tell us for free.
    published = desk.counters("published", workload.simulation.ranks)[ranks.start : ranks.stop]
    readers, taken = workload.training.trainers // tuning.cohorts, np.zeros(len(streams), np.int64)
    while True:
        fill_batches()
        due = np.flatnonzero(published // readers > taken).tolist()
        if not due:
            pipe.poll(IDLE_S) if buffer.has_batch else time.sleep(IDLE_S)
        for rank in random.sample(due, len(due)):
            io, engine = streams[rank]
            engine.BeginStep()
            if buffer.room > 0:
                variable = io.InquireVariable("piece")
                data = np.empty(variable.Shape()[0], np.uint8)
                variable.SetSelection(([0], [len(data)]))
                engine.Get(variable, data, adios.Mode.Sync)
                buffer.add(Piece.read(workload.kinds, data))
            engine.EndStep()
            taken[rank] += 1
            fill_batches()


def _fill(workload: Workload, fresh: list[Draw], replayed: list[Draw], slot: Bytes) -> list[tuple[int, int]]:
    """For each kind that is in the batch: where its piece begins, and how many samples are fresh."""
    at, places = 0, []
    for kind in range(len(workload.kinds)):
        if draws := [draw for draw in fresh + replayed if draw[0].kind == kind]:
            keys = np.concatenate([piece.keys[lo:hi] for piece, lo, hi in draws])
            rows = np.concatenate([p.offsets[lo + 1 : hi + 1] - p.offsets[lo:hi] for p, lo, hi in draws])
            batch = Piece.lay_out(workload.kinds, kind, keys, rows, slot[at:])
            for field, column in enumerate(batch.columns):
                parts = [p.columns[field][p.offsets[lo] : p.offsets[hi]] for p, lo, hi in draws]
                np.concatenate(parts, out=column)
            places.append((at, sum(hi - lo for piece, lo, hi in fresh if piece.kind == kind)))
            at += batch.nbytes
    return places
