"""The grid of stagers, and every route through it, as pure functions of who is there.

A group (a row) shuffles samples, sums gradients and reports to the keeper together. The gradient is
cut into slices. Each has an *owner* in every group, which sums it for that group, and one of those
owners is its *root*, which sums it for all. One slice makes a tree; many make a grid in which every
node sends about twice the model's size.

A small model in a large grid has few slices, so that rows need few messages. Each then travels along its
column in *parts*, each with a root of its own, so that no root has a whole column's slices to receive.
"""

import math
from collections import Counter
from collections.abc import Callable, Container, Iterable, Iterator
from functools import cached_property, lru_cache
from itertools import pairwise
from operator import attrgetter
from typing import Annotated, Literal, NamedTuple, TypeVar

from msgspec import Meta, Struct

from headrace.core.bounds import Name, Process
from headrace.core.native import int8

T = TypeVar("T")

MIN_SLICE_BYTES = 128 << 10  # below this, a message costs more than its bytes
MAX_SLICE_BYTES = 4 << 20  # above this, the stages of the sum no longer overlap
LONGEST_DESCRIPTION = 4096
GROWTH = 4  # of a large model's first slices, from one size to the next
FEW_HOPS, MOST_SHRINKING = 10, 8  # beyond those of 32 stagers, the least slice shrinks, to 16 KB
TURNS = 32  # of a row. With 16, the few roots' links were slower than all the others by a tenth.
ROW_SLICE_BYTES = 64 << 10  # far smaller slices become the parts of one of about this size
LEAST_TURNS = 6  # of a row that such slices leave. With 4, the last took 10 to 30 ms longer on thin links.
LEAST_GAIN = 1.5  # times fewer slices, for which that is worth a longer trip
LONGEST_TRIP = 0.5  # as a share of the exchange
MOST_MOVED = 2  # of the other members, for each one that joins or is lost, unless a row comes or goes


def gather_racks(rows: list[list[T]], rack_of: Callable[[T], str], free: set[T], most_moved: int) -> None:
    """Keeps rows within racks, since rows carry most of the gradients' bytes and nearly all shuffled samples.

    The rows keep the lengths that they would have had anyway, so no stager has more to sum or more sockets.
    Members only exchange places, to make as many row-mates as possible share a rack. What is left of a rack
    once its whole rows are full shares a row with other such remainders. Nodes of unknown rack count as one
    rack.

    Exchanges members in place. Those in `free` are moving anyway; of the rest, at most `most_moved` do.
    """
    counts, free = [Counter(map(rack_of, row)) for row in rows], set(free)

    def cheapest_in(row: list[T]) -> dict[str, tuple[int, int]]:
        """By rack: the cost of moving a member of it out of this row, and its column."""
        dearest_first = sorted(enumerate(row), key=lambda placed: placed[1] in free)
        return {rack_of(member): (member not in free, column) for column, member in dearest_first}

    cheapest = list(map(cheapest_in, rows))
    while True:
        options = []
        for gain, g, ours, h, theirs in _exchanges(counts):
            (cost, c), (other_cost, d) = cheapest[g][ours], cheapest[h][theirs]
            if cost + other_cost <= most_moved:
                options.append((cost + other_cost, -gain, g, c, h, d))
                if not cost + other_cost:
                    break
        if not options:
            return
        cost, _, g, c, h, d = min(options)
        rows[g][c], rows[h][d] = rows[h][d], rows[g][c]
        counts[g], counts[h] = Counter(map(rack_of, rows[g])), Counter(map(rack_of, rows[h]))
        free.update((rows[g][c], rows[h][d]))
        cheapest[g], cheapest[h] = cheapest_in(rows[g]), cheapest_in(rows[h])
        most_moved -= cost


def _exchanges(counts: list[Counter[str]]) -> Iterator[tuple[int, int, str, int, str]]:
    """Each exchange that would add pairs of row-mates in one rack: how many, and both rows and racks."""
    rows_with: dict[str, list[int]] = {}
    for g, count in enumerate(counts):
        for rack in count:
            rows_with.setdefault(rack, []).append(g)
    for g, here in enumerate(counts):
        for ours in here:
            # At least one of the two must gain by it, so let that be the one that leaves row g.
            for h in (h for h in rows_with[ours] if h != g and counts[h][ours] >= here[ours]):
                there = counts[h]
                for theirs in there:
                    gain = there[ours] - (here[ours] - 1) + here[theirs] - (there[theirs] - 1)
                    if theirs != ours and gain > 0:
                        yield gain, g, ours, h, theirs


class Member(Struct, frozen=True, array_like=True, gc=False):
    id: Process
    name: Name
    address: Name  # for keepers and other stagers
    intake: Name  # for feeders; apart, so that their number can be capped
    rack: Name = ""  # empty if it is not known

    @property
    def node(self) -> str:
        """The same for each stager that runs there. A name alone will not do, as cloned machines share it."""
        return f"{self.name} at {self.address.partition(',')[0].rpartition(':')[0]}"


class ModelSpec(Struct, frozen=True, array_like=True):
    """The flat vector that trainers exchange."""

    elements: int
    dtype: Literal["float32", "float64"]
    fingerprint: int  # the digest after a known step: equal only if model and optimizer behave alike
    pairs: int = 0  # so many of the first elements each hold two bfloat16 numbers instead
    structure: int = (
        0  # the digest of the state's names and shapes, which no change of hyperparameters alters
    )
    hyperparameters: Annotated[str, Meta(max_length=LONGEST_DESCRIPTION)] = ""  # as JSON, for the record
    blocks: int = 0  # the vector begins with so many blocks of 8-bit numbers instead: see core/native/int8.py
    former_structure: int = 0  # what `structure` was for this model up to format 6, if it was another

    def could_succeed(self, other: "ModelSpec", any_structure: bool = False) -> bool:
        """Whether it is the same model with another fingerprint, so could train on from `other`'s state.

        Its vector has another length if it averages other buffers, or has another wire.
        """
        is_same_model = any_structure or other.structure in (self.structure, self.former_structure or None)
        return self.fingerprint != other.fingerprint and self.dtype == other.dtype and is_same_model

    @property
    def nbytes(self) -> int:
        return self.elements * (8 if self.dtype == "float64" else 4)


class Layout(Struct, frozen=True, array_like=True):
    epoch: int = 0
    groups: tuple[tuple[Member, ...], ...] = ()
    model: ModelSpec | None = None

    def members(self) -> list[Member]:
        return [member for group in self.groups for member in group]


def arrange(
    before: tuple[tuple[Member, ...], ...], members: Iterable[Member], group_size: int = 0
) -> tuple[tuple[Member, ...], ...]:
    """Groups of nearly equal size, in which as many members as possible keep their place.

    As far as those sizes allow, a group is in one rack: see gather_racks.
    """
    rows = _fill_rows(before, members, group_size)
    racks = Counter(member.rack for row in rows for member in row)
    if len(racks) > 1:
        places = {member: (g, c) for g, row in enumerate(before) for c, member in enumerate(row)}
        moving = {m for g, row in enumerate(rows) for c, m in enumerate(row) if places.get(m) != (g, c)}
        racks.subtract(member.rack for member in places)  # a replacement in the same rack changes nothing
        moved = len(moving.intersection(places)) if len(rows) == len(before) else 0
        allowed = MOST_MOVED * sum(map(abs, racks.values()))
        gather_racks(rows, attrgetter("rack"), moving, max(0, allowed - moved))
    return tuple(map(tuple, rows))


def lend_relays(
    groups: tuple[tuple[Member, ...], ...], silent: Container[int], relays: Container[int], may_join: bool
) -> tuple[tuple[Member, ...], ...]:
    """Each row that is all silent exchanges a member for a relay of a row that has another.

    If there is none to spare, as among rows of one, it `may_join` the shortest row that has a relay.
    """
    rows = [list(row) for row in groups]
    spares = [
        (row, column) for row in rows for column in [c for c, each in enumerate(row) if each.id in relays][1:]
    ]
    cut_off = [row for row in rows if all(member.id in silent for member in row)]
    for row, (lender, column) in zip(cut_off, spares, strict=False):
        row[-1], lender[column] = lender[column], row[-1]
    # A silent member may still count as a relay, and a row that joined itself would be lost from the layout.
    reached = [row for row in rows if row not in cut_off and any(member.id in relays for member in row)]
    for row in cut_off[len(spares) :] if reached and may_join else ():
        min(reached, key=len).extend(row)
        row.clear()
    return tuple(tuple(row) for row in rows if row)


def _fill_rows(
    before: tuple[tuple[Member, ...], ...], members: Iterable[Member], group_size: int
) -> list[list[Member]]:
    present = {member.id: member for member in members}
    if not present:
        return []
    size = group_size or max(4, round(math.sqrt(len(present) / 2)))
    count = -(-len(present) // size)
    rows = [list(row) for row in before]
    while len(rows) > count:
        rows.remove(min(reversed(rows), key=lambda row: sum(member.id in present for member in row)))
    rows += [[] for _ in range(count - len(rows))]

    least, larger = divmod(len(present), count)
    fullest = sorted(range(count), key=lambda g: -sum(member.id in present for member in rows[g]))
    places: list[list[Member | None]] = [[] for _ in rows]
    for position, g in enumerate(fullest):
        length = least + (position < larger)
        row = [present.pop(member.id, None) for member in rows[g][:length]]
        row += [None] * (length - len(row))
        overhang = [member for member in rows[g][length:] if member.id in present]
        places[g] = [kept or (present.pop(overhang.pop().id) if overhang else None) for kept in row]
    movers = iter(sorted(present.values(), key=attrgetter("rack")))
    return [[kept or next(movers) for kept in row] for row in places]


@lru_cache(maxsize=4)
def cut_into_slices(model: ModelSpec, width: int, groups: int, least: int, most: int) -> list[int]:
    """The slices' edges, in elements. `least` and `most` are a slice's usual limits, in bytes.

    A slice is copied `hops` times on its way to its root, one copy after another, and as often on its way
    back, and the round ends with one such trip. So there is a slice for every stager, and a larger grid has
    smaller ones. But `TURNS` of a row bring the trip under a tenth of the exchange, so no more stagers than
    that need be roots, and a stager's messages grow only with the row's length.

    The slices that are written last are the first layers', at the vector's start, and the flags at its end.
    So in a large model those are small. Sizes change only after every root has had one, so that each has as
    much to do. See journal/slices-by-the-grid.md.
    """
    itemsize, hops = model.nbytes // model.elements, width + groups - 2
    roots = width * min(groups, TURNS)
    if model.blocks:  # int8 is for thin links, where a hop is slow: about as many slices as float32 has
        most = max(2 * least, most // 4)
    edges, size = [0], 2 * least // itemsize
    while 0 < size * itemsize < most and model.elements - edges[-1] >= GROWTH * size * roots:
        edges += range(edges[-1] + size, edges[-1] + size * roots + 1, size)
        size *= GROWTH
    start, stop = edges[-1], model.elements - (edges[1] // GROWTH if len(edges) > 1 else 0)
    least = max(itemsize, least // MOST_SHRINKING, least * FEW_HOPS**2 // max(FEW_HOPS, hops) ** 2)
    count = affordable = max(1, (stop - start) * itemsize // least)
    if affordable >= roots:
        count = roots * -(-(stop - start) * itemsize // (roots * most))
    elif affordable >= width:
        count = affordable // width * width
    edges += (start + (stop - start) * piece // count for piece in range(1, count + 1))
    packed = model.blocks * int8.ELEMENTS  # no slice ends within a block
    return sorted(
        {edge - edge % int8.ELEMENTS if edge < packed else edge for edge in [*edges, model.elements]}
    )


def _join_turns(slices: int, width: int, groups: int, model_bytes: int) -> list[int]:
    """Which of a row's turns become one: the first of each, and their end. Empty, if that would gain little.

    A slice is a message to each row-mate and one from each, but only one to its root and back. So nearly all
    messages are along rows. See journal/slices-in-parts.md.
    """
    turns, odd = divmod(slices, width)
    joined = max(LEAST_TURNS, round(model_bytes / width / ROW_SLICE_BYTES))
    trip = (width - 1) * -(-turns // joined) + groups - 1  # in parts, of which the exchange has `slices`
    if odd or turns < LEAST_GAIN * joined or trip > LONGEST_TRIP * slices:
        return []
    return [turns * turn // joined for turn in range(joined + 1)]


class SlicePart(NamedTuple):
    """The elements of a slice that one root sums. Most slices have one part, which is all of them."""

    lo: int
    hi: int
    root: int


def _share_out(row: list[int], width: int) -> dict[int, list[int]]:
    """By each empty place in the row, the members that take turns at its slices."""
    present = [member for member in row if member]
    empty = [column for column in range(width) if column >= len(row) or not row[column]]
    if not present:
        return {column: [] for column in empty}
    return {column: present[n % len(present) :: len(empty)] for n, column in enumerate(empty)}


class Routes:
    """Who sums what, leaving out the suspected members. Only their slices get new owners.

    A *relieved* member is present, so it sends its partial sums and is sent the mean. But it owns nothing,
    unless its row has nobody else.

    An owner deals with its slices' roots, and those of one column's slices are spread down that column. So a
    stager that stood in for many would link to as many whole columns. Three rules keep its links few. The
    members of a row are shared out among its empty places, and each stands in for only one, and for only its
    share of that column's roots. No stand-in is a root while most of the column is there. And while any row
    is *thin*, with too few members to share out, all of a column's slices go one way, through a single root.
    """

    def __init__(self, layout: Layout, suspected: Iterable[int], relieved: Iterable[int] = ()) -> None:
        assert layout.model is not None
        self.absent = absent = set(suspected)
        spared = set(relieved)
        self.model, self._layout = layout.model, layout
        self.present = [[m.id for m in group if m.id not in absent] for group in layout.groups]
        self._able = [set(row) - spared or set(row) for row in self.present]  # to own slices
        self._rows = [
            [m.id if m.id in able else 0 for m in group]
            for group, able in zip(layout.groups, self._able, strict=True)
        ]
        self.groups = [g for g, row in enumerate(self.present) if row]
        self._width = max(map(len, self._rows))
        self._stand_ins = [_share_out(row, self._width) for row in self._rows]
        sound = [g for g in self.groups if 2 * len(self._able[g]) >= self._width]
        self._fixed_roots = (sound or self.groups) if sound != self.groups else []  # their groups
        self._heirs_by_column: dict[int, dict[int, int]] = {}
        self._edges = self._part_edges = cut_into_slices(
            self.model, self._width, len(self._rows), MIN_SLICE_BYTES, MAX_SLICE_BYTES
        )
        self._joined = _join_turns(len(self._edges) - 1, self._width, len(self._rows), self.model.nbytes)
        if self._joined:
            self._edges = [
                self._part_edges[first * self._width + column * (stop - first)]
                for first, stop in pairwise(self._joined)
                for column in range(self._width)
            ] + [self.model.elements]
        self.slices = len(self._edges) - 1

    @cached_property
    def largest_bytes(self) -> int:
        """Of any slice. Most of the vector is in slices of about that size."""
        return max(hi - lo for lo, hi in pairwise(self._edges)) * (self.model.nbytes // self.model.elements)

    def bounds(self, piece: int) -> tuple[int, int]:
        """The elements of a slice."""
        return self._edges[piece], self._edges[piece + 1]

    def owner(self, group: int, piece: int) -> int:
        turn, column = divmod(piece, self._width)
        if (stand_ins := self._stand_ins[group].get(column)) is None:
            return self._rows[group][column]
        # By the root, but so that a column with few roots still has work for every stand-in.
        cycle = max(len(self._rows), len(stand_ins))
        return stand_ins[(column if self._fixed_roots else (turn + column) % cycle) % len(stand_ins)]

    def parts(self, piece: int) -> list[SlicePart]:
        """Rising. Each has the root that it would have as a slice of its own in that column."""
        turn, column = divmod(piece, self._width)
        first, stop = self._joined[turn : turn + 2] or (turn, turn + 1)
        at = first * self._width + column * (stop - first)
        return [
            SlicePart(lo, hi, self.owner(self._root_group(first + n, column), piece))
            for n, (lo, hi) in enumerate(pairwise(self._part_edges[at : at + stop - first + 1]))
        ]

    def _root_group(self, turn: int, column: int) -> int:
        if self._fixed_roots:
            return self._fixed_roots[column % len(self._fixed_roots)]
        group = (turn + column) % len(self._rows)
        if column in self._stand_ins[group] and (heirs := self._heirs(column)):
            return heirs[group]
        return group if self.present[group] else self.groups[(turn * self._width + column) % len(self.groups)]

    def _heirs(self, column: int) -> dict[int, int]:
        """For each group with nobody in this column, another that has; or none, if there are too few."""
        if column not in self._heirs_by_column:
            empty = [g for g, stand_ins in enumerate(self._stand_ins) if column in stand_ins]
            filled = [g for g, stand_ins in enumerate(self._stand_ins) if column not in stand_ins]
            heirs = {
                g: filled[(column + n) % len(filled)] for n, g in enumerate(empty) if len(empty) < len(filled)
            }
            self._heirs_by_column[column] = heirs
        return self._heirs_by_column[column]

    def owned_by(self, group: int, member: int) -> list[int]:
        if member not in self._able[group]:
            return []
        return [piece for piece in range(self.slices) if self.owner(group, piece) == member]

    def column_of(self, member: int) -> list[int]:
        """Those present in its column, nearest first; or if there are none, the others in its row."""
        group, column = self._places[member]
        below = self._rows[group + 1 :] + self._rows[:group]
        others = [row[column] for row in below if column < len(row) and row[column]]
        return others or [other for other in self.present[group] if other != member]

    @cached_property
    def _places(self) -> dict[int, tuple[int, int]]:
        return {
            m.id: (g, column) for g, row in enumerate(self._layout.groups) for column, m in enumerate(row)
        }

    @cached_property
    def owners_by_group(self) -> dict[int, set[int]]:
        if self.slices >= self._width:
            return {group: self._able[group] for group in self.groups}
        return {group: {self.owner(group, piece) for piece in range(self.slices)} for group in self.groups}

    @cached_property
    def owners(self) -> set[int]:
        return set().union(*self.owners_by_group.values())
