"""Buffers a feeder's or stager's rows for the ledger, and sends them to the leader in numbered batches.

A batch is kept, and sent again now and then, until the leader says that it is durable. It is kept encoded,
so that the bound is on the memory that it really takes: as objects, its figures take many times as much.
"""

import math
from collections import Counter, deque
from collections.abc import Callable

from msgspec import msgpack

from headrace.core.census import LONGEST_SENTENCE
from headrace.core.columns import without_meaning
from headrace.core.samples import Span
from headrace.core.stored.eras import MOST_MEANINGS, Kept, Recollection, gathered, portion_of
from headrace.core.stored.forgetting import Began, Forgot, LifeNews, Recanted, window_of
from headrace.core.stored.meanings import Shape, meaning_of
from headrace.core.stored.records import (
    NOT_BLOCKED,
    Doubted,
    Dropped,
    Evaluated,
    EventBatch,
    Held,
    Put,
    RankClosed,
    RankOpened,
    Reason,
    Relayed,
    Row,
    Sighting,
    SignedOff,
    Superseded,
    TrainerEvent,
    pack_rows,
)

MAX_BYTES = 8 << 20
BATCH_OVERHEAD_BYTES = 256
MOST_OPEN_ROWS = 4096  # while there is no way to the leader
MOST_BYTES_AT_ONCE = 1 << 20  # after an outage, the batches that have waited are sent a few at a time
MOST_RANKS = 1 << 14  # whose last steps are remembered
MAX_BLOCKED_MS = 1e12  # a damaged ring must not make an event batch that the keeper refuses
FIRST_RESEND_S, LAST_RESEND_S = 2.0, 8.0
_SUMMARIZED = (RankOpened, RankClosed, Evaluated, Relayed, TrainerEvent, Superseded)

_decode = msgpack.Decoder(EventBatch).decode


class EventBuffer:
    def __init__(self, writer: int) -> None:
        self.writer = writer
        self.counts: Counter[str] = Counter()  # for the open event batch; see EventBatch.counts
        self.open_batch = 1  # the number that rows written now will have
        self.durable = 0  # every event batch up to this one is in the ledger
        self.signed_off = False
        self.ensemble = (0, 0)  # as in EventBatch
        self.recollection: Recollection | None = None  # these three are for the open event batch too
        self.troubles: list[str] = []
        self.misfits: list[str] = []  # likewise
        self.lives = LifeNews()  # likewise
        self.on_calls_filed: Callable[[list[Recanted]], None] = lambda calls: None
        self._calls: dict[int, list[Recanted]] = {}  # by event batch, until that is durable
        self._forgot: list[Forgot] = []
        self._steps: dict[int, int] = {}  # each rank's last
        self._misfit_kinds: set[str] = set()
        self._kept: dict[int, Kept] = {}
        self._meant: set[Shape] = set()
        self._rows: list[Row] = []
        self._passing: dict[Span, int] = {}  # with the hop
        self._puts: dict[tuple[int, int], Put] = {}
        self._unexcused = NOT_BLOCKED  # the longest of their blocks
        self._unasked: set[int] = set()
        self._sightings: dict[tuple[int, int], Sighting] = {}  # by start
        self._waiting: deque[tuple[int, bytes]] = deque()  # with their numbers
        self._waiting_bytes = 0
        self._sent = 0
        self._resend_after_s = FIRST_RESEND_S
        self._progress_at = 0.0

    @property
    def full(self) -> bool:
        """The keepers have been away for long: the writer must take on nothing new."""
        return self._waiting_bytes > MAX_BYTES

    @property
    def settled(self) -> bool:
        return not (self._rows or self._waiting or self.lives.recanted)

    @property
    def last_batch(self) -> int:
        """Once this one is durable, so is every row that has been written."""
        return self.open_batch if self._rows or self.lives.recanted else self.open_batch - 1

    def write(self, row: Row) -> None:
        self._rows.append(row)

    def drop(self, span: Span, nbytes: int, reason: Reason) -> None:
        self._rows.append(Dropped(span, reason))
        self.counts[f"dropped/{reason}"] += len(span)
        self.counts[f"dropped_bytes/{reason}"] += nbytes

    def note_passing(self, span: Span, hop: int) -> None:
        """For a block that is sent on as it is taken. No event batch may count samples that no row has named,
        so it gets a Held row, unless its answer has brought a row before the batch closes."""
        self._passing[span] = hop

    def note_passed(self, row: Held | Doubted) -> None:
        """Writes the row that a stager's answer, or a broken link, has brought."""
        self._passing.pop(row.span, None)
        self._rows.append(row)

    def note_sent(self, samples: int, taken: bool) -> None:
        """Call it beside the Held or Doubted row."""
        self.counts["holding"] -= samples
        if not taken:
            self.counts["doubted"] += samples

    def note_put(
        self, rank: int, step: int, offered: int, kept: int, blocked_ms: float, unexcused_ms: float
    ) -> None:
        """For the metrics, which do not tell a step's kinds apart. Call it beside the put's rows."""
        self._steps[rank] = step
        _, _, more_offered, more_kept, worst_ms = self._puts.get((rank, step), (rank, step, 0, 0, 0.0))
        worst_ms = min(max(worst_ms, blocked_ms), MAX_BLOCKED_MS)
        self._puts[rank, step] = rank, step, offered + more_offered, kept + more_kept, worst_ms
        self._unexcused = max(self._unexcused, (min(max(0.0, unexcused_ms), MAX_BLOCKED_MS), step, rank))

    def note_began(self, rank: int, step: int) -> None:
        """Call it before `note_put`, for an incarnation's first."""
        self.lives.began.append(Began(rank, step, self._steps.pop(rank, -1)))
        if len(self._steps) > MOST_RANKS:
            del self._steps[next(iter(self._steps))]

    def note_forgotten(self, forgot: Forgot) -> None:
        self._forgot.append(forgot)

    def note_kept(self, era: int, steps: list[int]) -> None:
        """Samples of these steps have been used."""
        if steps:
            kept = self._kept.setdefault(era, Kept(era, (steps[0], steps[0])))
            kept.steps = min(kept.steps[0], *steps), max(kept.steps[1], *steps)

    def note_held_out(self, era: int, span: Span, member: int) -> None:
        self.note_kept(era, [step := span.put.step])
        kept = self._kept[era]
        kept.held_out += len(span)
        kept.portions = gathered((*kept.portions, portion_of(span.put.kind, member, (step, step))), 1)

    def note_misfit(self, kind: str, sentence: str) -> None:
        """Only a kind's first is passed on."""
        if kind not in self._misfit_kinds:
            self._misfit_kinds.add(kind)
            self.misfits.append(sentence[:LONGEST_SENTENCE])

    def note_meaning(self, kind: str, schema: bytes) -> None:
        """Call it for a put that is to be cut, with the schema that its samples will have."""
        if len(self._meant) < MOST_MEANINGS and without_meaning(schema) != schema:
            self._meant.add((kind, schema))

    def note_unasked(self, rank: int) -> None:
        """It ended before it was told of a stop. Call it beside the RankClosed row."""
        self._unasked.add(rank)

    def note_sighting(self, seen: Sighting) -> None:
        if earlier := self._sightings.pop((seen.rank, seen.began_ns), None):
            seen.continues = earlier.continues
        self._sightings[seen.rank, seen.began_ns] = seen

    def sign_off(self) -> None:
        if not self.signed_off:
            self.signed_off = True
            self._rows.append(SignedOff())

    def batches_to_send(self, now: float) -> list[EventBatch]:
        """Closes the open batch. Returns the next batches: the first again, if none is being confirmed."""
        if not self._waiting:
            self._progress_at = now
        has_news = self._rows or ((self._passing or self._sightings or self.misfits) and not self.signed_off)
        forgets = self.lives.recanted or self._forgot
        tells_of_past = (self._kept or self.recollection or self.troubles or forgets) and not self.signed_off
        new = self._close_batch() if has_news or tells_of_past else None
        if now - self._progress_at > self._resend_after_s:
            self._resend_after_s = min(2 * self._resend_after_s, LAST_RESEND_S)
            self.resend(now)
        event_batches, nbytes = [], 0
        for number, encoded in self._waiting:
            if number > self._sent:
                event_batches.append(new if new and new.number == number else _decode(encoded))
                self._sent, nbytes = number, nbytes + len(encoded)
                if nbytes > MOST_BYTES_AT_ONCE + len(self._waiting[-1][1]):  # more than has just been added
                    break
        return event_batches

    def hold(self) -> None:
        """Call it in place of `batches_to_send` while none can be sent. Only closed batches fill it."""
        if len(self._rows) >= MOST_OPEN_ROWS:
            self._close_batch()

    def resend(self, now: float) -> None:
        """The way to the keeper has changed, so what was sent may be gone."""
        self._sent, self._progress_at = self.durable, now

    def confirm(self, durable: int, now: float) -> None:
        while self._waiting and self._waiting[0][0] <= durable:
            number, encoded = self._waiting.popleft()
            self._waiting_bytes -= len(encoded) + BATCH_OVERHEAD_BYTES
            self.durable, self._progress_at, self._resend_after_s = number, now, FIRST_RESEND_S
            if calls := self._calls.pop(number, None):
                self.on_calls_filed(calls)

    def _close_batch(self) -> EventBatch:
        self._rows[:0] = [Held(span, hop, self.writer) for span, hop in self._passing.items()]
        self._passing.clear()
        # A rank that finished and opened again in one event batch is open.
        finished: dict[int, bool] = {}
        failed: set[int] = set()
        scores = []
        relayed = []
        trainers = {}
        superseded = set()
        for row in self._rows:
            if not isinstance(row, _SUMMARIZED):
                continue
            if isinstance(row, RankOpened):
                finished[row.rank] = False
                failed.discard(row.rank)
            elif isinstance(row, RankClosed) and row.how == "finished":
                finished[row.rank] = True
            elif isinstance(row, RankClosed) and row.how != "rewound":
                failed.add(row.rank)
            elif isinstance(row, Evaluated):
                scores.append(row)
            elif isinstance(row, Relayed):
                relayed.append((row.rank, row.stream, row.number, row.step is not None))
            elif isinstance(row, TrainerEvent):
                trainers[row.trainer] = row.name
                if row.what == "overflowed":
                    self.counts[row.what] += 1
            elif isinstance(row, Superseded):
                superseded.add(row.process)
        self.lives.reach = max((math.prod(window_of(schema)) for _, schema in self._meant), default=0)
        batch = EventBatch(
            self.writer,
            self.open_batch,
            pack_rows(self._rows),
            dict(self.counts),
            opened_ranks=[rank for rank, done in finished.items() if not done],
            finished_ranks=[rank for rank, done in finished.items() if done],
            last=self.signed_off,
            scores=tuple(scores),
            kept=tuple(self._kept.values()),
            recollection=self.recollection,
            troubles=tuple(self.troubles),
            relayed=tuple(relayed),
            puts=tuple(self._puts.values()),
            failed_ranks=tuple(sorted(failed)),
            trainers=tuple(trainers.items()),
            superseded=tuple(sorted(superseded)),
            unexcused=self._unexcused if self._puts else None,
            failed_unasked=tuple(sorted(failed & self._unasked)),
            ensemble=self.ensemble,
            meanings=tuple(sorted(map(meaning_of, self._meant))),
            sightings=tuple(self._sightings.values()),
            misfits=tuple(self.misfits),
            lives=None if self.lives == LifeNews() else self.lives,
            forgot=tuple(self._forgot),
        )
        encoded = bytes(memoryview(msgpack.encode(batch)))  # without the room that the encoder had to spare
        self._waiting.append((batch.number, encoded))
        self._waiting_bytes += len(encoded) + BATCH_OVERHEAD_BYTES
        self._rows, self._puts, self.counts = [], {}, Counter()
        self._kept, self.recollection, self.troubles = {}, None, []
        if self.lives.recanted:
            self._calls[batch.number] = self.lives.recanted
        self.lives, self._forgot = LifeNews(), []
        self._unexcused = NOT_BLOCKED
        self._unasked.clear()
        self._meant.clear()
        self.misfits.clear()
        self._sightings.clear()
        self.open_batch += 1
        return batch
