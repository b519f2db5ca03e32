"""Sets aside the saved samples that mean something else than the fresh ones (core/stored/meanings.py).

A load mostly comes before the first fresh sample, so what it took may have to go, and what it passed over may
have to be read again. No saved pair is served before this job has put its kind, or its stream has ended:
training waits a moment for that, and then goes on without them. A sample that does not state its meaning is
taken to have the present one.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from headrace.core.columns import Columns, without_meaning
from headrace.core.messages.past import Label
from headrace.core.stored.eras import (
    Era,
    LeftOut,
    Meaning,
    Steps,
    Use,
    gathered,
    place_of,
    portion_of,
    spanning,
)
from headrace.core.stored.meanings import Meanings, Shape, is_unstated
from headrace.stager.past.choices import Reservoirs
from headrace.stager.samples.blocks import StoredBlock
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.undone import UndoneSamples
from headrace.storage.sample_files import FileName

MEANINGS_AFTER_S = 3.0  # time for the feeders' word on their pairs to come round


@dataclass
class FileContents:
    shapes: set[Shape] = field(default_factory=set)
    left_out: set[Shape] = field(default_factory=set)  # of those: some of its samples are therefore not here
    # The worth of its samples by use and era, and then by shape. None is for those that state no meaning.
    worths: defaultdict[tuple[Use, Era], defaultdict[Shape | None, float]] = field(
        default_factory=lambda: defaultdict(lambda: defaultdict(float))
    )
    steps: dict[tuple[Use, int, Shape, int], Steps] = field(default_factory=dict)  # by era, shape and member


class OutdatedSamples:
    def __init__(
        self, reservoirs: Reservoirs, undone: UndoneSamples, complain: Callable[[str], None]
    ) -> None:
        self._reservoirs, self._undone, self._complain = reservoirs, undone, complain
        self._meanings = Meanings()
        self._fresh_kinds: set[str] = set()
        self._named_kinds: set[str] = set()  # in a complaint
        self._expects_fresh = True
        self._unput_kinds: set[str] = set()  # their saved pairs are left out, as this job has put none yet
        self._waits_until: float | None = None  # set once there is something to train on
        self.files: defaultdict[FileName, FileContents] = defaultdict(FileContents)
        self.to_read_again: dict[FileName, set[Shape]] = {}

    def move_to(self, complain: Callable[[str], None]) -> None:
        """To a stager's next incarnation, which has another clock."""
        self._complain, self._waits_until = complain, None

    def note_saved(
        self, name: FileName, eras: Sequence[Era], label: Label, schema: bytes, member: int
    ) -> None:
        """Call it for each block of a file, at its first reading and before `admit`."""
        contents, shape = self.files[name], (label.span.put.kind, schema)
        stated = None if is_unstated(schema, label.load) else shape
        contents.shapes.add(shape)
        era, step = eras[place_of(eras, label.era)], label.span.put.step
        contents.worths[label.use, era][stated] += label.worth * len(label.span)
        if stated:
            key = label.use, era.number, stated, member
            contents.steps[key] = spanning(contents.steps.get(key), (step, step)) or (step, step)
        self._meanings.note_saved(shape, name.job, says_coarsen=label.attempt is not None)
        if self._meanings.is_recorded(shape):
            self._note_put({shape[0]}, has_news=False)
        if stated and self._is_left_out(shape):
            contents.left_out.add(shape)
        elif self._expects_fresh and shape[0] not in self._fresh_kinds and without_meaning(schema) != schema:
            self._undone.held_back_kinds.add(shape[0])

    def _is_unput(self, shape: Shape) -> bool:
        return shape[0] in self._unput_kinds and without_meaning(shape[1]) != shape[1]

    def _is_left_out(self, shape: Shape) -> bool:
        return self._is_unput(shape) or self._meanings.is_outdated(shape)

    def admit(self, kind: str, columns: Columns, load: float) -> Columns | None:
        """These samples as they are to be kept, if they are."""
        shape = kind, columns.schema
        present = [] if self._is_unput(shape) else self._meanings.present(shape)
        if columns.schema in present:
            return columns
        if not self._is_unput(shape) and (schema := self._meanings.as_present(shape)):
            return Columns(schema, columns.count, columns.data)
        if is_unstated(columns.schema, load):
            return Columns(present[0], columns.count, columns.data) if present else columns
        if kind not in self._named_kinds:
            self._named_kinds.add(kind)
            self._complain(
                f"Saved samples of {kind!r} are left out while no fresh one has their `target_after`, "
                "`halo` and `coarsen`. To train on both, declare the new ones with other `attributes`."
            )
        return None

    def note_fresh(self, shapes: list[Shape]) -> None:
        self._note_put({kind for kind, _ in shapes}, self._meanings.note_fresh(shapes))

    def note_recorded(self, meanings: Sequence[Meaning]) -> None:
        if self._meanings.note_recorded(meanings):
            shapes = {shape for contents in self.files.values() for shape in contents.shapes}
            self._note_put({kind for kind, _ in filter(self._meanings.is_recorded, shapes)}, has_news=True)

    def _note_put(self, kinds: set[str], has_news: bool) -> None:
        self._fresh_kinds |= kinds
        if has_news or self._unput_kinds & kinds:
            self._unput_kinds -= kinds
            self._review()
        self._undone.release(kinds)

    def tick(self, now: float) -> None:
        if self._fresh_kinds or self._undone.samples:
            self._waits_until = self._waits_until or now + MEANINGS_AFTER_S
            if now >= self._waits_until and (kinds := set(self._undone.held_back_kinds)):
                self._unput_kinds |= kinds
                self._review()
                self._undone.release(kinds)

    def _review(self) -> None:
        self._sort_blocks()
        for name, contents in self.files.items():
            stated = {shape for worths in contents.worths.values() for shape in worths if shape}
            outdated = set(filter(self._is_left_out, stated))
            contents.left_out |= outdated
            if wanted := contents.left_out - outdated:
                self.to_read_again[name] = wanted
        self.weigh()

    def expect_no_fresh(self) -> None:
        self._expects_fresh = False
        self._note_put(self._unput_kinds | self._undone.held_back_kinds, has_news=False)

    def _sort_blocks(self) -> None:
        for reservoir in self._reservoirs:
            shapes: dict[Shape, None] = {}  # of the undone samples
            reservoir.sweeps.begin(
                partial(self._sort_block, reservoir, shapes), partial(self._review_shapes, reservoir, shapes)
            )

    def _sort_block(self, reservoir: Reservoir, shapes: dict[Shape, None], block: StoredBlock) -> None:
        undone, was_held, columns = self._undone, block in reservoir, block.columns
        is_kept = was_held or block in undone.pool
        admitted = (
            self.admit(block.span.put.kind, columns, block.load) if block.worth and is_kept else columns
        )
        if admitted is not columns:
            if was_held:
                reservoir.remove(block)
            if admitted is None:
                undone.let_go(block)
                return
            undone.reshape(block, admitted)
            if was_held:
                reservoir.add(block)
        if block in undone.pool:
            shapes[block.shape] = None

    def _review_shapes(self, reservoir: Reservoir, shapes: dict[Shape, None]) -> None:
        waiting = self._undone.shapes.samples if reservoir.use is Use.REPLAY else ()
        reservoir.review_shapes([*shapes, *waiting])

    def weigh(self) -> None:
        """An era loses the weight of what is left out, or its other samples would be replayed for that."""
        sums: defaultdict[tuple[int, Use, Era], list[float]] = defaultdict(lambda: [0.0, 0.0])
        for name, contents in self.files.items():
            for (use, era), worths in contents.worths.items():
                sums[name.job, use, era][0] += sum(worths.get(shape, 0.0) for shape in contents.left_out)
                sums[name.job, use, era][1] += sum(worths.values())
        most: dict[tuple[Use, int], float] = {}  # a later save may lack them already
        for (_, use, era), (left_out, total) in sums.items():
            samples = era.samples[use] * left_out / total if left_out else 0.0
            most[use, era.number] = max(samples, most.get((use, era.number), 0.0))
        for stratum in (stratum for reservoir in self._reservoirs for stratum in reservoir.strata):
            stratum.left_out = 0
        for (use, number), samples in most.items():
            self._reservoirs[use].stratum(number).left_out += round(samples)
        portions = defaultdict(list)
        for contents in self.files.values():
            for (use, number, shape, member), steps in contents.steps.items():
                if shape in contents.left_out:
                    portions[use, number].append(portion_of(shape[0], member, steps))
        for reservoir in self._reservoirs:
            reservoir.left_out = tuple(
                LeftOut(use, number, round(most[use, number]), gathered(own, 1))
                for (use, number), own in portions.items()
                if use == reservoir.use
            )
