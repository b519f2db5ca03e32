"""A simulation's rank: the production Rank over a bytearray, rung through as handover.py does it."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from headrace.core.columns import Ragged
from headrace.core.samples import Permutation, PutId
from headrace.core.stored.records import Started
from headrace.feeder.feeder import Feeder
from headrace.feeder.source import RingSource
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank, Receipt
from headrace.ring.layout import CLOSED_NS, OPENED_NS, Geometry, attempt_of
from headrace.ring.reader import RingReader
from tests.simulator.scenario import Scenario
from tests.simulator.truth import Put, Truth
from tests.simulator.world import Process

ROW_WORDS = 3
RUNG_S = 1e-4


class Doorstep:
    """Rings that were offered and are not yet taken: the queue of a feeder's listening socket."""

    def __init__(self) -> None:
        self._waiting: list[Callable[[], None]] = []
        self.is_shut = False

    def offer(self, attach: Callable[[], None]) -> None:
        self._waiting.append(attach)

    def take(self, attach: Callable[[], None]) -> None:
        if attach in self._waiting:
            self._waiting.remove(attach)
            attach()

    def __call__(self) -> None:
        self.is_shut = True
        for attach in list(self._waiting):
            self.take(attach)


class RankLoop:
    def __init__(
        self,
        process: Process,
        scenario: Scenario,
        truth: Truth,
        rank: int,
        feeder: Callable[[], tuple[Process, Feeder] | None],
    ) -> None:
        self._process, self._scenario, self._truth, self._find_feeder = process, scenario, truth, feeder
        geometry = Geometry(scenario.ring_slots, 1024)
        self._ring = bytearray(geometry.data_at + scenario.ring_bytes)
        self._rank = Rank(
            scenario.config, rank, self._ring, geometry, Stopwatch(self._read_clock), process.random
        )
        self._rank.writer.note_time(OPENED_NS, process.now())
        self._rank.writer.note_start(0, process.wall())
        self._numbers = np.random.default_rng(process.random.getrandbits(32))
        self._feeder: tuple[Process, Feeder] | None = None
        self._sources: dict[Feeder, RingSource] = {}
        self._unstaged: list[Put] = []
        self._blocked_s = 0.0
        self._incarnation = self._rank.incarnation
        self.step = process.random.randrange(3)
        self.finishing = False
        self.swell = 1  # multiplies the size of the next step
        self.staged_at = -1.0  # when the latest put that is known to be staged was put
        process.on_exit.append(self._hang_up)
        self._ring_bell()
        if not self._feeder:
            truth.notes[process.machine].append(Started(rank, self._incarnation))
        process.after(process.random.uniform(0, scenario.step_s), self._advance)

    def _read_clock(self) -> float:
        self._blocked_s += self._scenario.copy_s
        return self._process.now() + self._blocked_s

    def _advance(self) -> None:
        scenario, random = self._scenario, self._process.random
        for put in self._unstaged:
            put.staged = bool(put.receipt._entry) and put.receipt.staged  # a mere count is no progress
            self.staged_at = max(self.staged_at, put.at) if put.staged else self.staged_at
        self._unstaged = [put for put in self._unstaged if not put.staged][-32:]
        if self.finishing:
            self._rank.writer.note_time(CLOSED_NS, self._process.now())
            self._rank.close("finished")
            self._ring_bell()
            self._process.finished = True
            return self._process.exit()
        self._blocked_s, count, self.swell = 0.0, scenario.put_samples * self.swell, 1
        self._put_step(count)
        self._truth.longest_block_s = max(self._truth.longest_block_s, self._blocked_s)
        self.step += 1
        self._process.after(max(self._blocked_s, scenario.step_s * random.uniform(0.9, 1.1)), self._advance)

    def _put_step(self, count: int) -> None:
        random = self._process.random
        particles = random.choice((0, 0, count // 2))
        self._put("default", np.full(count - particles, 2), ragged=False)
        if particles or random.random() < 0.1:
            self._put("particles", self._numbers.integers(0, 4, particles), ragged=True)

    def _put(self, kind: str, lengths: Any, ragged: bool) -> None:
        offsets = np.concatenate([[0], np.cumsum(lengths)])
        rows = self._numbers.integers(0, 1 << 31, (offsets[-1], ROW_WORDS), np.uint32)
        given = rows.copy()
        field = Ragged(given, offsets) if ragged else given.reshape(len(lengths), 2, ROW_WORDS)
        receipt = self._rank.put(self.step, kind, {"x": field})
        given.fill(0)  # the arrays may be reused at once

        put_id = PutId(receipt.rank, receipt.incarnation, self.step, kind, len(lengths))
        order = Permutation(self._scenario.config.run.seed, put_id).indices(0, receipt.kept)
        data, at = rows.tobytes(), (4 * ROW_WORDS * offsets).tolist()
        values = b"".join(data[at[index] : at[index + 1]] for index in order.tolist())
        columns = [(values, [0, *(4 * ROW_WORDS * np.cumsum(lengths[order])).tolist()])]
        if ragged:
            columns.insert(0, (lengths[order].astype("<u4").tobytes(), list(range(0, 4 * len(order) + 1, 4))))
        self._note(put_id, receipt, columns)

    def _note(self, put_id: PutId, receipt: Receipt, columns: list[tuple[bytes, list[int]]]) -> Put:
        phase = self._truth.pointer.phase
        if put_id.incarnation != self._incarnation:
            self._truth.ended_in[self._incarnation], self._incarnation = phase, put_id.incarnation
        self._truth.attempts[put_id.incarnation] = attempt_of(self._rank.writer._header, put_id.incarnation)
        self._truth.puts[put_id] = put = Put(receipt, self._process.now(), phase, self._stranded, columns)
        self._unstaged.append(put)
        self._ring_bell()
        return put

    def _stranded(self) -> bool:
        return not self._process.alive and not (self._feeder and self._feeder[0].finished)

    def _ring_bell(self) -> None:
        if self._feeder and self._feeder[0].alive:
            self._tell(self._feeder[0], self._feeder[1].wake)
        elif found := self._find_feeder():
            process, feeder = found
            doorstep, attach = feeder.take_last_rings, partial(self._attach, feeder)
            assert isinstance(doorstep, Doorstep)
            if doorstep.is_shut:
                return
            self._feeder = found
            doorstep.offer(attach)
            self._tell(process, partial(doorstep.take, attach))

    def _attach(self, feeder: Feeder) -> None:
        self._sources[feeder] = feeder.attach(RingReader(self._ring))
        self._sources[feeder].has_gone = lambda: not self._process.alive

    def _hang_up(self) -> None:
        self._truth.ended_in[self._incarnation] = self._truth.pointer.phase
        if self._feeder:
            process, feeder = self._feeder
            self._tell(process, lambda: feeder.hung_up(self._sources[feeder]))

    def _tell(self, feeder: Process, action: Callable[[], None]) -> None:
        feeder.world.at(feeder.now() + RUNG_S, feeder, action)
