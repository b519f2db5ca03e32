"""One put's kept tiles while their pieces are gathered. They are sent all together, or not at all.

Dropping only the tiles at a seam would be a bias in space. A put of very many tiles has one assembly after
another, each for a stretch of its priorities. Those are spread over all of its box, like any that are kept.
"""

import math
from collections import defaultdict
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from headrace.core.bounds import LEAST_CHANCE
from headrace.core.census import step_of_kind
from headrace.core.columns import Array, Bytes, Indices, as_raw
from headrace.core.messages.pieces import Box, LentBox
from headrace.core.stored.records import Reason
from headrace.feeder.held_put import HeldPut
from headrace.feeder.joiner import JoinedState, LocalBox, TileJoiner, TilePatch
from headrace.feeder.loans import Loans
from headrace.feeder.particles import (
    BorrowedRows,
    LocalRows,
    MeshCutter,
    ParticleCutter,
    ParticleSource,
    no_rows,
)
from headrace.feeder.pieces import Overlay, TileParts, TilePiece, boxes_at_once, form_of, overlay, touching
from headrace.feeder.windows import WholeCopy

FIRST_PAUSE_S = 0.01
BOOKKEEPING_BYTES = 16 << 20  # of one assembly, which bounds its requests and the time to lay it out as well
WORDS_A_PART = 5  # with its tile's missing cells and signature. It has three more an axis.
COPIES = 2  # of a part: its box's and the joiner's. One step's have as many again while they are sorted.


class BorrowedBox(NamedTuple):
    """All that a lender's box has of some tiles."""

    lent: LentBox
    patches: list[TilePatch]
    particles: list[tuple[int, ParticleSource]]  # each with its species


class PutAssembly:
    def __init__(self, loans: Loans, first: WholeCopy, held: HeldPut, box: Box, share: float) -> None:
        self.loans, self.first, self.held, self.box = loans, first, held, box
        self.share = share  # each tile's chance under the keep rate
        cut = self._cut = first.recipe.cut
        self.steps = [first.put.step + later * cut.target_after for later in range(cut.later_steps + 1)]
        self.refusal: Reason | None = None  # why it can never be whole
        self.sentence = ""  # about that, if the user must mend something
        self.is_over = False  # it has been dropped, or is in the backlog
        self.most_tiles = held.unsent  # fewer, once more have not fitted in the node's memory
        self.room_bytes = 0  # that it has been granted, for what it borrows
        self.heard_at = 0.0  # its last new piece, by the clock of spanning.py
        self.asking: set[str] = set()  # the lenders that have yet to answer
        self.rounds = 0  # of requests, since all ranks have left its steps
        self.asked_at = 0.0  # when those requests were made, by the clock of spanning.py
        self.ask_at, self.pause_s = 0.0, FIRST_PAUSE_S  # for the next round of requests
        self.corners: Indices = np.empty((0, cut.axes), np.int64)  # a row for each tile, once it has begun
        self._seen_puts = -1  # of its steps, on this node
        self._have: set[tuple[int, Box]] = set()  # with their steps
        self._boxes: dict[int, list[LocalBox]] = {step: [] for step in self.steps}
        self._parts: dict[int, list[TileParts]] = {step: [] for step in self.steps}  # of those
        self._patches: dict[int, list[TilePatch]] = {step: [] for step in self.steps}
        self._scalars: dict[int, tuple[bytes, int]] = {}  # by step, with the first rank that gave them
        self._particles: list[tuple[int, Box, int, ParticleSource]] = []  # with step, box and species
        self._particle_bytes = 0  # that it has borrowed, and not yet been charged for
        self._cover = 1.0  # the least of the first step's boxes
        self._missing: dict[int, Indices] = {}  # by step: each tile's cells that no piece has yet
        self._signatures: dict[int, np.ndarray[tuple[int], np.dtype[np.uint64]]] = {}  # likewise
        self._missing_cells = 0

    def afresh(self, most_tiles: int) -> "PutAssembly":
        """For the put's unsent tiles. An answer to this one must not be taken for one to that."""
        assembly = PutAssembly(self.loans, self.first, self.held, self.box, self.share)
        assembly.most_tiles = most_tiles
        return assembly

    def priorities_within(self, room_bytes: float) -> range:
        """The put's next, as far as it can keep track of them in that room. At least one."""
        tiles = int(min(room_bytes, BOOKKEEPING_BYTES)) // self._bookkeeping_bytes(1, len(self.steps))
        return self.held.priorities[: max(1, min(tiles, self.most_tiles))]

    def _bookkeeping_bytes(self, tiles: int, parts: int) -> int:
        part_bytes = 8 * COPIES * (WORDS_A_PART + 3 * self._cut.axes)
        return 8 * self._cut.axes * tiles + part_bytes * (parts + parts // len(self.steps))

    def begin(self, corners: Indices) -> None:
        self.corners, shape = corners, (len(self.steps), len(corners))
        tile = form_of(self.first.recipe, (0,) * self._cut.axes, self._cut.padded_tile)
        self._missing = dict(zip(self.steps, np.full(shape, tile.cells), strict=True))
        self._signatures = dict(zip(self.steps, np.full(shape, tile.signature, np.uint64), strict=True))
        self._missing_cells = math.prod(shape) * tile.cells

    @property
    def is_covered(self) -> bool:
        return self._missing_cells <= 0

    @property
    def needed_bytes(self) -> int:
        """For the cells that it still lacks, for joining one sample, and for keeping track of its tiles."""
        cells = max(0, self._missing_cells) + len(self.steps) * math.prod(self._cut.padded_tile)
        cells_bytes = cells * self.first.recipe.cell_bytes // self._cut.cube_cells
        parts = sum(len(each.rows) for parts in self._parts.values() for each in parts)
        tiles = len(self.corners)
        return cells_bytes + self._bookkeeping_bytes(tiles, max(parts, tiles * len(self.steps)))

    def take_local(self) -> bool:
        """Takes what the node's own ranks have put. Returns whether anything was new."""
        if self._seen_puts == (puts := self.loans.puts_in(self.steps)):
            return False
        self._seen_puts, had = puts, len(self._have)
        # The latest of each, with what it follows from, as steps mostly have the same boxes.
        near: tuple[object, Indices] = None, self.corners
        found: tuple[object, Overlay] | None = None
        for step in self.steps:
            rows, boxes = self._missing[step].nonzero()[0], self.loans.boxes_of(step)
            if len(rows) and (asked := (boxes.tobytes(), rows.tobytes())) != near[0]:
                near = asked, boxes[self.near(boxes, rows)]
            left = self._own_first(step, near[1]) if len(rows) else []
            do_overlap = False  # then each box is held only against the tiles that those before it left
            while left and len(rows) and not self.refusal:
                some = left[: 1 if do_overlap else boxes_at_once(len(rows))]
                if found is None or found[0] != (some, rows.tobytes()):
                    found = (
                        (some, rows.tobytes()),
                        overlay(self.first.recipe, some, self.corners.take(rows, 0)),
                    )
                if len(some) > 1 and (found[1].cells_by_tile > self._missing[step][rows]).any():
                    do_overlap = True
                    continue
                self._take_boxes(step, some, rows, found[1])
                rows, left = self._missing[step].nonzero()[0], left[len(some) :]
            if len(rows) and not self.refusal:
                self.refusal = self.loans.lack(step)
        return len(self._have) > had

    def _own_first(self, step: int, boxes: Indices) -> list[Box]:
        """Those that are new. Its own has most tiles whole, and the others are then held against the rest."""
        new = (box for box in map(tuple, boxes.tolist()) if (step, box) not in self._have)
        return sorted(new, key=self.box.__ne__)

    def _take_boxes(self, step: int, boxes: list[Box], rows: Indices, found: Overlay) -> None:
        (counts, cells, signed), parts, numbers = found.sums, found.parts, []
        for box, count in zip(boxes, counts, strict=True):
            numbers.append(len(self._boxes[step]))
            if count:
                self._take_box(step, box)
            if self.refusal:
                return
            self._have.add((step, box))
        if len(parts.rows):
            rows = rows.take(parts.rows)
            self._parts[step].append(TileParts(rows, np.array(numbers).take(parts.boxes), *parts[2:]))
            self._count(step, rows, cells, signed)

    def _take_box(self, step: int, box: Box) -> None:
        loan = self.loans.find(step, box)
        assert loan is not None
        if isinstance(arrays := loan.arrays, Reason):
            self.refusal = arrays
            return
        assert loan.copy is not None
        self.first.add_target(loan.copy)
        self._note_box(LentBox(step, box, b"".join(map(bytes, arrays.scalars)), loan.cover, []))
        self._boxes[step].append(LocalBox(loan.copy.recipe, arrays))
        self._particles += [(step, box, n, LocalRows(bins)) for n, bins in enumerate(arrays.species)]

    def unfinished_rows(self) -> Indices:
        return np.flatnonzero(np.array(list(self._missing.values())).any(0))

    def near(self, boxes: Indices, rows: Indices) -> Indices:
        """The numbers of those boxes that may have cells of these tiles."""
        least, lengths = self.corners[rows[0]], self._cut.padded_tile
        if len(rows) > 1:
            corners = self.corners.take(rows, 0).T.copy()
            least = corners.min(1)
            lengths = (corners.max(1) - least + lengths).tolist()
        return touching(self._cut, boxes, least - self._cut.halo, lengths).nonzero()[0]

    def to_ask(self, boxes: list[Box], rows: Indices) -> tuple[list[tuple[int, Box]], Indices]:
        """Of boxes that are `near` these tiles: those still needed, by step, and the tiles they touch."""
        wanted, is_touched = [], np.zeros(len(rows), bool)
        firsts, count = self.corners.take(rows, 0) - self._cut.halo, boxes_at_once(len(rows))
        boxes = [box for box in boxes if any((step, box) not in self._have for step in self.steps)]
        for some in (boxes[at : at + count] for at in range(0, len(boxes), count)):
            if len(rows) > 1:
                pairs = touching(self._cut, np.array(some)[:, None], firsts, self._cut.padded_tile)
                is_touched |= pairs.any(0)
                some = [some[number] for number in np.flatnonzero(pairs.any(1)).tolist()]
            wanted += [(step, box) for box in some for step in self.steps if (step, box) not in self._have]
        return wanted, rows[is_touched] if len(rows) > 1 else rows

    def unpack(self, lent: LentBox, rows: Indices, payload: Bytes, at: int) -> tuple[list[TilePatch], int]:
        """With where the next box begins. Raises ValueError if it is no answer to what was asked."""
        patches = []
        if lent.step not in self._patches or len(lent.box) != len(self.box):
            raise ValueError("it was not asked for")
        for piece in lent.pieces:
            form, sent = form_of(self.first.recipe, piece.at, piece.extent), []
            tiles = rows.take(np.frombuffer(piece.rows, "<i8"))
            for shape, dtype, _ in form.fields:
                sent.append(cells := np.ndarray((len(tiles), *shape), dtype, payload, at))
                at += cells.nbytes
            patches.append(TilePatch(TilePiece(tiles, piece.at, piece.extent), form, sent))
        return patches, at

    def unpack_particles(
        self, lent: LentBox, rows: Indices, payload: Bytes, at: int
    ) -> tuple[list[tuple[int, ParticleSource]], int]:
        """Likewise. Each comes with its species."""
        found: list[tuple[int, ParticleSource]] = []
        for each in lent.particles:
            tiles, counts = rows.take(np.frombuffer(each.rows, "<i8")), np.frombuffer(each.counts, "<i8")
            fields = self.first.recipe.fields_of(each.species)
            if not fields or len(tiles) != len(counts) or counts.min() < 0 or (np.diff(tiles) <= 0).any():
                raise ValueError("its particles were not asked for")
            starts, sent = np.append(0, counts.cumsum()), []
            for field in fields:
                sent.append(as_raw(np.ndarray((starts[-1], *field.shape), field.dtype, payload, at)))
                at, self._particle_bytes = at + sent[-1].nbytes, self._particle_bytes + sent[-1].nbytes
            found.append((each.species, BorrowedRows(tiles + self.held.priorities.start, starts, sent)))
        return found, at

    def take_particle_bytes(self) -> int:
        """That it has borrowed since the last call."""
        nbytes, self._particle_bytes = self._particle_bytes, 0
        return nbytes

    def add(self, boxes: list[BorrowedBox]) -> bool:
        """Returns whether any is new."""
        had, by_step = len(self._have), defaultdict[int, list[TilePatch]](list)
        for lent, patches, particles in boxes:
            if (name := (lent.step, lent.box)) not in self._have and not self.refusal:
                self._have.add(name)
                if patches:
                    self._note_box(lent)
                    by_step[lent.step] += patches
                    self._particles += [(*name, *each) for each in particles]
        for step, patches in by_step.items():
            self._patches[step] += patches
            rows, counts = [each.piece.rows for each in patches], [len(each.piece.rows) for each in patches]
            cells = np.array([each.form.cells for each in patches]).repeat(counts)
            signed = np.array([each.form.signature for each in patches], np.uint64).repeat(counts)
            self._count(step, np.concatenate(rows), cells, signed)
        return len(self._have) > had

    def _note_box(self, lent: LentBox) -> None:
        step, rank = lent.step, lent.box[0]
        if (first := self._scalars.setdefault(step, (lent.scalars, rank)))[0] != lent.scalars:
            self._refuse_scalars(step, first, (lent.scalars, rank))
        if step == self.steps[0]:
            self._cover = min(self._cover, lent.cover)

    def _count(self, step: int, rows: Indices, cells: Indices, signed: Array) -> None:
        """Parts have come: their tiles, cells and signatures."""
        np.subtract.at(self._missing[step], rows, cells)
        np.subtract.at(self._signatures[step], rows, signed)
        self._missing_cells -= int(cells.sum())
        is_misfit = self.is_covered and any(each.any() for each in self._signatures.values())
        if is_misfit or self._missing[step].min() < 0:
            self.refusal = Reason.BOXES_DIFFER  # the census says where

    def _refuse_scalars(self, step: int, one: tuple[bytes, int], other: tuple[bytes, int]) -> None:
        scalars = self.first.recipe.scalars
        ends = pairwise(accumulate((scalar.item_bytes for scalar in scalars), initial=0))
        names = [s.name for s, (a, b) in zip(scalars, ends, strict=True) if one[0][a:b] != other[0][a:b]]
        self.refusal = Reason.BOXES_DIFFER
        self.sentence = (
            f"{step_of_kind(self.loans.history, step)}, boxes of rank {one[1]} and rank {other[1]} have "
            f"different values of {', '.join(names)}: put the same single numbers with each box of a step."
        )

    def join(self, draw: float, gate: float) -> None:
        """Once it is covered. It is then either refused, or ready for the backlog."""
        if draw >= self._cover:  # that box was copied only as a target, which is in no chance
            self.refusal = Reason.PIECE_DROPPED
            return
        self.held.chance = max(LEAST_CHANCE, self.share * min(1.0, self._cover / gate))
        recipe, scalars = self.first.recipe, [self._scalars[step][0] for step in self.steps]
        states = [
            JoinedState(recipe, self._boxes[step], self._parts[step], self._patches[step])
            for step in self.steps
        ]
        mesh = TileJoiner(recipe, self.held.priorities.start, self.corners, states, scalars)
        self.held.cut_with(self._with_particles(mesh) if recipe.particles else mesh)

    def _with_particles(self, mesh: MeshCutter) -> ParticleCutter:
        recipe = self.first.recipe
        species = range(len(recipe.cut.particles))
        sources = {step: [[no_rows(recipe, number)] for number in species] for step in self.steps}
        # By origin, so that the order does not depend on which lender answered first.
        for step, _, number, source in sorted(self._particles, key=lambda each: each[1][1:]):
            sources[step][number].append(source)
        return ParticleCutter(recipe, mesh, list(sources.values()), self._tell_of_unmatched)

    def _tell_of_unmatched(self, unmatched: int, rows: int) -> None:
        if self._cut.tile != self._cut.domain:  # or else they were looked for everywhere
            self.held.tell_of_unmatched(unmatched, rows, "in their tile or its halo", "widen the `halo`")

    def forget_pieces(self) -> None:
        self._boxes, self._patches, self._missing, self._signatures, self._have = {}, {}, {}, {}, set()
        self._parts, self._particles, self.corners = {}, [], self.corners[:0].copy()
