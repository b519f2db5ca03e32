"""The rank's side of a kind that has a `domain`, whose samples span ranks. feeder/spanning.py has the rest.

The rank copies its box and waits for nobody. Every client must do just what follows. `xxh3(bytes, seed)` is
XXH3 of 64 bits, and integers are packed as 8 bytes, little-endian. ring/anchors.py has the arithmetic.

**Schema.** Its `cut` has `"domain": [...]`, and `"coarsen": c` unless that is 1. `Cut` says what is refused.
So are `drops.rank_weights`, a rank with no HEADRACE_START, and the same origin for two boxes of a step.

**Box.** The arrays less their ghosts, at `origin`. With no cells along some axis the put has *no box*, and
its origin is not looked at. Otherwise see `Cut.box_sizes`. Every rank puts the kind at each of its steps.

**Anchors.** Along an axis of `W` cells, tile `k` begins at `min(k * tile, W - tile)`, for `k` below
`ceil(W / tile)`. Its anchor is `xxh3(step, seed=axis) % tile` cells further on, where `axis` counts the
tile's axes from 0. A put *owns* the tiles whose anchors lie in its box. They are its samples, in C order,
and there may be none. Each tile of a step thus has one owner.

**Draw.** With `N` tiles in the domain, and `share = min(1, keep rate * the kind's weight)`:

    draw   = (xxh3(member, step, kind's bytes; seed=run.seed) >> 11) / 2**53
    gate   = min(1, N * share * max_weight)                   # which is 1 unless it is declared
    wanted = Permutation.kept(share / gate) if draw < gate else 0   # or by class: see ring/weights.py
    cover  = min(1, 2 * gate)
    copied = 1 - (1 - cover) ** (1 + K)                       # of the steps, with K targets
    cover  = 1 - (1 - afforded * copied) ** (1 / (1 + K))     # only if afforded < 1
    cover  = float32(cover)

`afforded` is the kind's share of time and room in draws.py. There the kind is spared, is one piece, has no
span, and asks for `copied` of each box. No rank or box is in the draw, so ranks that are short drop the same
steps. The factor of 2 is for a keep rate that reaches nodes at different times. If `draw < cover`, the step
*begins a window*, with or without a box: it and its targets' steps are *awaited*. A box is copied whole if
its step is awaited and `1 + K` of it fit in the ring, until the deadline or a full ring stops that. Its own
samples are kept only if it begins a window and is copied. The feeder works `chance` out from the least
`cover`. The cover is 0, and the reason `ring_full`, if `1 + K` of the kind's last step would not fit in the
ring: in bytes, or at two slots a put in three quarters of its slots.

**Room.** A box waits for its window's last target, and about a second more. Before a copy, the ring grows to
twice what is in use and three boxes, but to no more than one box and those that were awaited in this *spell*
and the last. A spell ends a second after its first step's window has. Older boxes are a backlog, which has
only the room of any other (share.py).

**Rewinds.** A kind begins a history (histories.py) when it is put at an earlier step than its last, or at the
same step in another incarnation. No step is awaited after a new incarnation.

**Entry.** One for each put, also with no box. `samples` are those that it owns, `nbytes` the bytes of the
box's cells *without ghosts* and of its particles (0 for no box), `keep_share` is `share`, `odds` is `cover`,
and `box` the name of its history.
A copied box has one chunk as whole.py writes it, with priorities 0 to `kept`. Any other box has
a chunk of no priorities with the first `16 * axes` bytes of that, its sizes and origin, if there is room.
Once the run has stopped nothing is copied, `wanted` is `samples`, and the reason is `run_ended`.
A put that finds no slot is only counted, as any other. If its box was awaited, the step counts as cut.
`part` is taken also with no `target_after`.
"""

import math
import struct
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from headrace.core.errors import HeadraceError
from headrace.core.samples import Permutation, PutId
from headrace.core.settings.config import Config
from headrace.core.stored.records import Reason
from headrace.producer.copier import Copier
from headrace.producer.draws import Draws, KindDraws
from headrace.producer.histories import Histories, KindHistory
from headrace.producer.outline import Outline
from headrace.producer.whole import Whole
from headrace.ring import anchors
from headrace.ring.layout import START_VARIABLE, STEPS_OF_ROOM
from headrace.ring.writer import RingWriter, WrittenChunk

MARGIN = 2  # on the gate
MOST_SLOTS = 3 / 4  # of a ring's, for one window
LENT_S = 1.0  # about how long a box waits to be told that no other node needs it
_FLOAT32 = struct.Struct("<f")


@dataclass
class _KindSoFar:
    incarnation: int = 0  # of its last put
    step: int = -1  # likewise
    puts: int = 0  # in that step
    nbytes: int = 0  # likewise
    fits: bool = True  # whether a window of the step before would
    awaited: set[int] = field(default_factory=set)


@dataclass
class _Spells:
    """Of all a rank's kinds with a domain."""

    first_step: int = -1  # of the present one
    span: int = 0  # the steps of the longest window
    window_at: float = -math.inf  # the last put within that of the first step
    nbytes: int = 0
    last_bytes: int = 0

    def add(self, step: int, span: int, nbytes: int, now: float) -> int:
        """Returns the bytes of this spell and the last."""
        self.span = max(self.span, span)
        if 0 <= step - self.first_step <= self.span and self.nbytes:
            self.window_at = now
        elif step < self.first_step or now >= self.window_at + LENT_S:
            self.first_step, self.window_at, self.last_bytes, self.nbytes = step, now, self.nbytes, 0
        self.nbytes += nbytes
        return self.last_bytes + self.nbytes


def as_float32(number: float) -> float:
    return float(_FLOAT32.unpack(_FLOAT32.pack(number))[0])


def check_spanning(config: Config, start: int) -> None:
    """For a declaration with a `domain`."""
    if config.drops.rank_weights:
        raise ValueError(
            "Leave `drops.rank_weights` out: a sample of a kind with a `domain` has no one rank."
        )
    if not start:
        raise HeadraceError(
            f"Set {START_VARIABLE} to one number for all ranks, 1 or more, and to a higher one at each new "
            "start of the simulation: a kind with a `domain` joins only the boxes of one start."
        )


class BoxCopier:
    def __init__(self, config: Config, rank: int, writer: RingWriter, copier: Copier, draws: Draws) -> None:
        self._seed, self._member = config.run.seed, config.simulation.member_of(rank)
        self._writer, self._copier, self._draws = writer, copier, draws
        self._kinds: defaultdict[str, _KindSoFar] = defaultdict(_KindSoFar)
        self._spells = _Spells()
        self.histories: Histories = defaultdict(KindHistory)

    def has_put(self, kind: str, incarnation: int, step: int) -> bool:
        so_far = self._kinds.get(kind)
        return so_far is not None and (so_far.incarnation, so_far.step) == (incarnation, step)

    def decide(
        self,
        put: PutId,
        draws: KindDraws,
        outline: Outline,
        share: float,
        part: str,
        counts: Sequence[int] = (),
    ) -> tuple[int, int, float, int]:
        """For every put. Returns the priorities that are wanted and allowed, its cover, and its history."""
        kind, history, cut = self._kinds[put.kind], self.histories[put.kind], draws.cut
        assert cut
        if put.step != kind.step or put.incarnation != kind.incarnation:
            history.note_put(put.step, part)
            if kind.awaited:
                goes_on = put.incarnation == kind.incarnation
                kind.awaited = {step for step in kind.awaited if goes_on and step >= put.step}
            kind.incarnation, kind.step = put.incarnation, put.step
            writer, steps = self._writer, 1 + cut.later_steps
            has_slots = steps * 2 * kind.puts <= MOST_SLOTS * writer.put_slots
            kind.fits = has_slots and steps * kind.nbytes <= writer.most_bytes
            kind.puts = kind.nbytes = 0
        kind.puts, kind.nbytes = kind.puts + 1, kind.nbytes + outline.nbytes
        wanted, cover, copied, draw, states = put.count, 1.0, 1.0, 0.0, 1 + cut.later_steps
        if share < 1 or draws.share < 1:  # or else any draw wins
            draw = anchors.common_draw(self._seed, self._member, put.kind, put.step)
            wanted = (
                anchors.wanted_of(cut, Permutation(self._seed, put), share, draw, counts) if wanted else 0
            )
            cover = min(1.0, MARGIN * anchors.gate(cut, share))
            copied = 1 - (1 - cover) ** states
            if draws.share < 1:
                cover = 1 - (1 - draws.share * copied) ** (1 / states)
            cover = as_float32(cover)
        if not kind.fits:  # no share would let it, and it would only take the other kinds' room
            cover, copied, draws.reason = 0.0, 0.0, Reason.RING_FULL
        self._draws.ask(draws, outline, copied, 1)
        if draw >= cover:
            return wanted, 0, cover, history.name
        kind.awaited.update(
            range(put.step, put.step + 1 + cut.later_steps * cut.target_after, cut.target_after or 1)
        )
        return wanted, wanted, cover, history.name

    def note_no_slot(self, put: PutId, outline: Outline) -> None:
        """After `decide`, for a put that is only counted."""
        self._draws.was_cut |= outline.nbytes > 0 and put.step in self._kinds[put.kind].awaited

    def copy(
        self,
        put: PutId,
        whole: Whole,
        allowed: int,
        reason: Reason,
        stop_at: float,
        chunks: list[WrittenChunk],
        is_stale: bool,
        now: float,
    ) -> tuple[int, Reason, float]:
        """`reason` is that of a lost draw. Returns what is kept, why no more is, and the bytes copied."""
        writer, done = self._writer, 0.0
        if not whole.nbytes:
            return 0, reason, 0.0
        if reason is not Reason.RUN_ENDED and not is_stale and put.step in self._kinds[put.kind].awaited:
            why = Reason.RING_FULL
            if whole.room_bytes * (1 + whole.cut.later_steps) <= writer.most_bytes:
                nbytes, span = whole.room_bytes, whole.cut.later_steps * whole.cut.target_after
                recent = self._spells.add(put.step, span, nbytes, now)
                writer.grow(min(2 * writer.extents.in_use + STEPS_OF_ROOM * nbytes, recent + nbytes))
                why, done = self._copier.copy_whole(whole, allowed, stop_at, chunks, False)
                self._draws.was_cut |= not chunks
            if chunks:
                return allowed, reason, whole.room_bytes
            reason = why
        self._copier.copy_bytes(whole.placing, chunks)
        return 0, reason, whole.room_bytes * done
