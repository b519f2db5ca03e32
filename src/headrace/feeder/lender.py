"""Answers other feeders' requests for pieces, at once and with what there is.

An answer comes in pages, and each is cut only when it is asked for. So a lender holds one page for each
of its few links, and nothing in a ring waits for a borrower that has paused.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial

import numpy as np

from headrace.core.census import unpack_rows
from headrace.core.columns import Bytes, Indices, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import LentPieces, Message, WantMorePieces, WantPieces
from headrace.core.messages.pieces import Box, BoxHistory, LentBox, LentParticles, LentPiece
from headrace.core.stored.records import Reason
from headrace.feeder.loans import BoxLoan, Loans
from headrace.feeder.particles import StrayParticle, gathered, rows_in_a_slab
from headrace.feeder.pieces import box_readers, boxes_at_once, overlay, read_piece

LENDER_LINKS = 16
PAGE_BYTES = 2 << 20  # of the boxes' own cells. A page ends with the piece that takes it past this.
PIECE_BYTES = 8 << 10  # what a piece counts for besides, as its calls take as long as copying so much

Page = tuple[LentPieces, list[Bytes]]


@dataclass
class _Visit:
    pages: Iterator[Page]
    heard_at: float


class BoxLender(Receiver):
    def __init__(
        self,
        loans: Mapping[BoxHistory, Loans],
        clock: Callable[[], float],
        tell: Callable[[str, str], None] = lambda *_: None,
    ) -> None:
        """`tell` takes a kind, and a sentence for the user."""
        self._loans, self._clock, self._tell = loans, clock, tell
        self._visits: dict[Link, _Visit] = {}

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if isinstance(message, WantPieces):
            self._visits[link] = _Visit(
                pages_for(
                    self._loans.get(message.history), message, partial(self._tell, message.history.kind)
                ),
                0.0,
            )
        visit = self._visits.get(link) if isinstance(message, WantPieces | WantMorePieces) else None
        if visit and (page := next(visit.pages, None)):
            visit.heard_at = self._clock()
            link.send(page[0], *page[1])
        else:
            link.close()
            self.on_down(link)

    def on_down(self, link: Link) -> None:
        self._visits.pop(link, None)

    def hang_up(self, heard_before: float) -> None:
        for link in [link for link, visit in self._visits.items() if visit.heard_at < heard_before]:
            link.close()
            self.on_down(link)


def pages_for(
    loans: Loans | None, want: WantPieces, tell: Callable[[str], None] = lambda _: None
) -> Iterator[Page]:
    boxes: list[LentBox] = []
    parts: list[Bytes] = []
    corners = unpack_rows(want.corners, loans.cut.axes if loans else 1)
    work_bytes = 0
    for step, box, loan, pieces in _found(loans, want.boxes, corners) if loans and len(corners) else ():
        if loan is None or loan.copy is None or isinstance(loan.arrays, Reason):
            why = loan.arrays if loan else loans.lack(step) if loans else None
            if isinstance(why, Reason):
                yield LentPieces(checksum(), [], True, why), []
                return
            continue
        recipe, scalars = loan.copy.recipe, b"".join(map(bytes, loan.arrays.scalars))
        boxes.append(LentBox(step, box, scalars, loan.cover, []))
        for piece, its_corners in pieces:
            if work_bytes > PAGE_BYTES:
                yield LentPieces(checksum(*parts), boxes, False), parts
                boxes, parts, work_bytes = [LentBox(step, box, scalars, loan.cover, [])], [], 0
            if isinstance(arrays := loan.arrays, Reason):  # it has been given back meanwhile
                yield LentPieces(checksum(), [], True, arrays), []
                return
            boxes[-1].pieces.append(piece)
            for cells in read_piece(recipe, box_readers(recipe, arrays, piece.extent), its_corners):
                parts.append(cells.reshape(-1).view(np.uint8))
                work_bytes += cells.nbytes * recipe.cut.coarsen ** len(piece.at) + PIECE_BYTES
        for species in range(len(recipe.cut.particles)):
            try:
                for found in _particles(loan, species, corners):
                    if found is None or work_bytes > PAGE_BYTES:
                        yield LentPieces(checksum(*parts), boxes, False), parts
                        boxes, parts, work_bytes = [LentBox(step, box, scalars, loan.cover, [])], [], 0
                    if isinstance(loan.arrays, Reason):
                        yield LentPieces(checksum(), [], True, loan.arrays), []
                        return
                    if found:
                        boxes[-1].particles.append(found[0])
                        parts += found[1]
                        work_bytes += sum(map(len, found[1])) + PIECE_BYTES
            except StrayParticle as stray:
                tell(f"Rank {box[0]}, step {step}: {stray}")
                yield LentPieces(checksum(), [], True, Reason.CORRUPT), []
                return
        boxes[-1].is_last = True
    yield LentPieces(checksum(*parts), boxes, True), parts


def _found(
    loans: Loans, wanted: list[tuple[int, Box]], corners: Indices
) -> Iterator[tuple[int, Box, BoxLoan | None, list[tuple[LentPiece, Indices]]]]:
    """Each box's loan, and its pieces of these tiles. Steps that have the same box share that work."""
    count = boxes_at_once(len(corners))
    for at in range(0, len(wanted), count):
        some = [(step, box, loans.find(step, box)) for step, box in wanted[at : at + count]]
        recipes = {box: loan.copy.recipe for _, box, loan in some if loan and loan.copy}
        pieces = {}
        if recipe := next(iter(recipes.values()), None):  # they differ in nothing that matters to a piece
            pieces = dict(zip(recipes, overlay(recipe, list(recipes), corners).to_lend, strict=True))
        for step, box, loan in some:
            yield step, box, loan, pieces.get(box, [])


def _particles(
    loan: BoxLoan, species: int, corners: Indices
) -> Iterator[tuple[LentParticles, list[Bytes]] | None]:
    """A slab at a time. None says to end the page, since the sort has had its turn."""
    assert not isinstance(loan.arrays, Reason)
    bins = loan.arrays.species[species]
    finding = bins.rows_in(corners)
    try:
        while True:
            next(finding)
            yield None
    except StopIteration as stop:
        counts, rows = stop.value
    ends = counts.cumsum()
    for lo in range(0, len(rows), each := rows_in_a_slab(bins.fields)):
        within = ends.clip(lo, lo + each) - (ends - counts).clip(lo, lo + each)
        tiles = np.flatnonzero(within)
        lent = LentParticles(species, tiles.astype("<i8").tobytes(), within[tiles].astype("<i8").tobytes())
        yield (
            lent,
            [gathered(field, rows[lo : lo + each]).reshape(-1).view(np.uint8) for field in bins.fields],
        )
