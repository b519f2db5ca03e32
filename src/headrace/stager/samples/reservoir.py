"""A reservoir: a bounded, uniform draw from all samples of the run that were used, or all that were held out.

It has a *stratum* for each era (core/stored/eras.py). A draw takes from the strata in proportion to the
samples that their eras had, however many of them are here. So it is uniform also when some eras come from a
small save, or from another stager. Room is shared in the same proportion, as far as there are samples to fill
it.

The open era's stratum keeps the blocks with the lowest random keys, as they still arrive. In a closed
era, a block from elsewhere counts by its `worth`.

If some stretches of time have been thinned more than others, draws are weighted: see replay_weights.py,
and held_out.py for evaluations.

Only a chore goes through all of its blocks: see chores.py.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import accumulate
from random import Random

from headrace.core.stored.eras import Era, LeftOut, Use, place_of
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.stager.samples.blocks import BlockPool, Draw, StoredBlock, fits, seen_draws, without
from headrace.stager.samples.chores import Chore, Chores, Sweeps, walk
from headrace.stager.samples.put_index import PutIndex
from headrace.stager.samples.replay_weights import Loads, Weigh
from headrace.stager.samples.shapes import Shape, ShapeIndex
from headrace.stager.samples.sizes import size_class
from headrace.stager.samples.stratum import Stratum, merged

MOST_WEIGHED = 8192  # blocks that compete for one batch, which bounds the work
MOST_TRIES = 32  # draws, to fill a batch with one shape
FAIR_SHARE = 0.25  # of an even share of an era. A stager that has had less of it asks others for theirs.
SMALL_ERA = 0.05  # of the run. That no sample of a smaller one is left may be chance, and is no loss.


class Reservoir:
    def __init__(self, use: Use, capacity: float, random: Random) -> None:
        self.use, self.capacity, self._random = use, capacity, random
        self.eras: Sequence[Era] = (Era(),)
        self.strata: Sequence[Stratum] = [Stratum()]  # one for each era
        self.consumers, self.loads = 1, Loads()
        self.nbytes = self.samples = 0  # the strata's sums
        self.shapes, self.by_put = ShapeIndex(), PutIndex()
        self.size_classes: Counter[int] = Counter()  # of its blocks: see sizes.py
        self.annexes: list[BlockPool] = []  # other pools that its sweeps go through: see undone.py
        self.chores = Chores()  # its stager must `work` on these
        self.sweeps = Sweeps(self.chores, lambda: (*self.strata, *self.annexes))
        self.is_refilling = False  # with the samples that a retrain took out: see undone.py
        self.left_out: tuple[LeftOut, ...] = ()  # see past/outdated.py
        self.forgotten = ForgottenSteps()  # no block of those comes in
        self._gone: defaultdict[int, float] = defaultdict(float)  # by era: see `take_forgotten`
        self._loaded: Counter[tuple[int, bool]] = Counter()  # by era, and by whether they were turned away
        self._has_told_of_a_load = False
        self.is_loading = False  # closed eras' blocks still arrive, so they too are kept by their keys
        self._first_schemas: dict[str, bytes] = {}  # by kind
        self.latest_schemas: dict[str, bytes] = {}  # by kind, of those that `note_seen` brought
        self.reshaped_kinds: set[str] = set()  # they have had another too, as with a later job's larger tile

    def __contains__(self, block: StoredBlock) -> bool:
        return self._place_of(block) is not None

    def _place_of(self, block: StoredBlock) -> int | None:
        """Its stratum's. Until a sweep has come to it, a block may have the number of a merged era."""
        if block in self.strata[at := place_of(self.eras, block.era)]:
            return at
        return (
            next((at for at, each in enumerate(self.strata) if block in each), None) if self.sweeps else None
        )

    def holds(self, block: StoredBlock) -> bool:
        """Whether it is here, once the sweeps that are under way have come to it."""
        self.sweeps.apply(block)
        return block in self

    def has(self, draw: Draw) -> bool:
        """Likewise, for all of these samples."""
        return self.holds(draw.block) and not without([draw], seen_draws(draw.block))

    def walk(self) -> Iterator[StoredBlock]:
        """For a chore."""
        return walk(self.strata)

    @property
    def has_several_kinds(self) -> bool:
        return len(self._first_schemas) > 1

    @property
    def schemas(self) -> dict[str, bytes]:
        """One for each kind that has been here."""
        return self._first_schemas | self.latest_schemas

    @property
    def nblocks(self) -> int:
        return sum(len(stratum.blocks) for stratum in self.strata)

    def reweigh(self, weigh: Weigh | None, has_lost: bool, loads: Loads) -> None:
        """Until something is lost, the weights only make up for a backlog, and every chance stays 1."""
        self.loads = loads
        for stratum in self.strata:
            stratum.reweigh(weigh, has_lost, loads)

    def stratum(self, era: int) -> Stratum:
        return self.strata[place_of(self.eras, era)]

    def era_of(self, version: int) -> int:
        return next((era.number for era in reversed(self.eras) if era.first_version <= version), 0)

    def follow(self, eras: Sequence[Era], consumers: int) -> None:
        """Takes the leader's latest counts. It may have begun eras, and merged others."""
        before, self.eras, self.consumers = self.eras, eras, max(1, consumers)
        if [era.number for era in before] == [era.number for era in eras]:
            return
        parts: list[list[int]] = [[] for _ in eras]
        for place, era in enumerate(before):
            parts[place_of(eras, era.number)].append(place)
        numbers = {era.number for era in eras}
        is_renumbered = any(
            each.blocks for era, each in zip(before, self.strata, strict=True) if era.number not in numbers
        )
        self.strata = [self._merged(before, places) for places in parts]
        if is_renumbered:
            self.sweeps.begin(self._renumber)

    def _renumber(self, block: StoredBlock) -> None:
        """A number that a fallen leader gave may be given again, so no block keeps one that has gone."""
        if (at := self._place_of(block)) is not None:
            block.era = self.eras[at].number

    def _merged(self, eras: Sequence[Era], places: list[int]) -> Stratum:
        """One stratum for those at these places, among the eras as they were."""
        return merged([self.strata[at] for at in places])

    def key_for(self, block: StoredBlock) -> float:
        """The `luck` of a block that is to come."""
        return self._random.random()

    def note_seen(self, block: StoredBlock, lo: int, hi: int, era: int, is_first: bool = True) -> None:
        """These samples have just been used or held out. Call `shrink` afterwards."""
        self.sweeps.apply(block)
        if block.is_in(self.forgotten):
            return
        stratum = self.stratum(era)
        if block not in stratum:
            if block in self:  # what an earlier era saw of it stays there, as a block apart
                self.remove(block)
                self.add(replace(block, unseen=[], luck=self._random.random()))
            self._count_in(block)
            self.latest_schemas[block.span.put.kind] = block.columns.schema
        block.era = self._known(era)
        stratum.note_seen(block, lo, hi)
        stratum.first_uses += (hi - lo) * is_first
        stratum.stands_for += (hi - lo) * self.consumers
        self.samples += hi - lo
        self.shapes.note(block, hi - lo)

    def add(self, block: StoredBlock) -> None:
        """A block of a closed era, with its `seen` ranges. Call `shrink` afterwards."""
        self.sweeps.apply(block)
        if self.turns_away(block):
            return
        block.era = self._known(block.era)
        self.stratum(block.era).add(block)
        self._count_in(block)
        self.samples += (count := sum(hi - lo for lo, hi in block.seen))
        self.shapes.note(block, count)

    def _known(self, era: int) -> int:
        """A number that is in no use here now may be given to a later era, so no block may keep it."""
        return self.eras[place_of(self.eras, era)].number

    def _count_in(self, block: StoredBlock) -> None:
        self.nbytes += block.nbytes
        self.by_put.add(block)
        self.size_classes[size_class(block)] += 1
        if not fits(block, self._first_schemas):
            self.reshaped_kinds.add(block.span.put.kind)

    def review_shapes(self, others: Iterable[Shape]) -> None:
        """Forgets those that no block here has any more, and that are not among these."""
        first = self._first_schemas = {}
        shapes = (*self.shapes.samples, *others)
        self.reshaped_kinds = {kind for kind, schema in shapes if first.setdefault(kind, schema) != schema}

    def remove(self, block: StoredBlock) -> None:
        at = self._place_of(block)
        assert at is not None
        self.strata[at].remove(block)
        self.nbytes -= block.nbytes
        self.samples -= sum(hi - lo for lo, hi in block.seen)
        self.shapes.forget(block)
        self.by_put.remove(block)
        self.size_classes[size_class(block)] -= 1

    def take_out(self, block: StoredBlock, draws: list[Draw]) -> list[tuple[int, int]]:
        """Removes these samples of a block, and returns those of them that were here."""
        if not self.holds(block):
            return []
        self.remove(block)
        held = seen_draws(block)
        left = without(held, draws)
        block.seen = [(draw.lo, draw.hi) for draw in left]
        if left:
            self.add(block)
        return [(draw.lo, draw.hi) for draw in without(held, left)]

    def turns_away(self, block: StoredBlock) -> bool:
        is_forgotten = block.is_in(self.forgotten)
        if self.is_loading and block.is_carried:
            self._loaded[block.era, is_forgotten] += round(
                block.worth * sum(hi - lo for lo, hi in block.seen)
            )
        return is_forgotten

    def take_turned_away(self) -> list[tuple[int, int]]:
        """Once loading is over: eras, each with about how many of all its samples are forgotten.

        Only the first load shows that. A later one skips the samples that are here, which are all sound.
        """
        if self.is_loading or not self._loaded or self._has_told_of_a_load:
            return []
        loaded, self._has_told_of_a_load = self._loaded, True
        shares = {era: n / (n + loaded[era, False]) for (era, is_gone), n in loaded.items() if is_gone and n}
        return [(era, round(share * self.weight(place_of(self.eras, era)))) for era, share in shares.items()]

    def forget(self, steps: ForgottenSteps) -> None:
        """No sample of those is drawn from now on, though the sweep that removes them may go on."""
        self.forgotten = steps
        units = [self.part(at) / max(1, each.samples) for at, each in enumerate(self.strata)]
        eras = self.eras

        def remove_if_forgotten(block: StoredBlock) -> None:
            if block.is_in(steps) and (at := self._place_of(block)) is not None:
                stratum, number = self.strata[at], self.eras[at].number
                before = stratum.samples
                self.remove(block)
                self._gone[number] += units[place_of(eras, number)] * (before - stratum.samples)
                stratum.first_uses *= stratum.samples / max(1, before)

        self.sweeps.begin(remove_if_forgotten)

    def take_forgotten(self) -> list[tuple[int, int]]:
        """Once no sweep is under way: eras, each with about how many of its samples have been forgotten."""
        if self.sweeps:
            return []
        gone, self._gone = self._gone, defaultdict(float)
        return [(era, round(samples)) for era, samples in sorted(gone.items())]

    def shrink(self) -> None:
        """Lets blocks go, from the era that has kept the largest share, until the rest fit or one is left."""
        if self.nbytes > self.capacity:
            self.chores.begin_unless_running("shrink", self._shrink())

    def _shrink(self) -> Chore:
        while self.nbytes > self.capacity:
            held = [at for at, stratum in enumerate(self.strata) if stratum.blocks]
            stratum = self.strata[at := max(held, key=self._kept_share)]
            if len(held) == len(stratum.blocks) == 1:
                return
            if stratum.is_few:
                block = stratum.sizes.least_needed(stratum.blocks, self.capacity, self._random)
                self._let_go(at, block, is_by_key=True)
            elif stratum is self.strata[-1] or self.is_loading:
                self._let_go(at, stratum.worst(), is_by_key=True)
            else:
                self._let_go(at, self._random.choice(stratum.blocks), is_by_key=False)
            yield

    def _let_go(self, at: int, block: StoredBlock, is_by_key: bool) -> None:
        self.remove(block)

    def _kept_share(self, at: int) -> float:
        stratum = self.strata[at]
        if stratum is self.strata[-1]:
            return stratum.worst().luck
        if stratum.rounding is None:
            stratum.rounding = self._random.random()
        samples = stratum.samples * (1 - stratum.rounding / len(stratum.blocks))
        return samples * self.consumers / self.due(at)

    def due(self, at: int) -> float:
        """Room is shared among the eras in proportion to this."""
        return self.weight(at)

    def part(self, at: int) -> float:
        """How many of that era's samples this stager answers for, beside the other stagers."""
        stratum = self.strata[at]
        return max(stratum.first_uses, stratum.is_inherited * self.weight(at) / self.consumers)

    def weight(self, at: int) -> int:
        """The samples of the era at this index. The leader's count of held-out ones is a moment behind."""
        return max(self.eras[at].samples[self.use] - self.strata[at].left_out, self.strata[at].samples)

    def draw(self, wanted: int, parts: int, schemas: dict[str, bytes] | None) -> list[Draw]:
        """Up to `wanted` different samples, from about `parts` places, each of the run's as likely as any.

        They fit a batch with these schemas. With None, they need not fit each other.
        """
        if not self.sweeps:
            return self._draw(wanted, parts, schemas)
        draws = self._draw(wanted, parts, None if schemas is None else dict(schemas))
        return [draw for draw in draws if self.has(draw) and fits(draw.block, schemas)]

    def _draw(self, wanted: int, parts: int, schemas: dict[str, bytes] | None) -> list[Draw]:
        draws: list[Draw] = []
        each = -(-wanted // parts)
        for at, count in self._share_out(min(wanted, self.samples), each).items():
            draws += self.strata[at].draw(count, each, MOST_WEIGHED * count // wanted, schemas, self._random)
        return draws

    def pick(self) -> Draw | None:
        """One sample, each of the run's as likely as any. During a sweep it may find none."""
        return next(iter(self.draw(1, 1, {})), None)

    def draw_shape(self, shape: tuple[str, bytes], wanted: int, parts: int) -> list[Draw]:
        """Up to `wanted` different samples of this kind and schema."""
        (kind, schema), draws = shape, list[Draw]()
        each, wanted = -(-wanted // parts), min(wanted, self.shapes.samples[shape])
        if not wanted:
            return []
        for _ in range(MOST_TRIES):
            taken = {draw.block for draw in draws}
            found = self.draw(parts * each, parts, {kind: schema})
            for draw in self._random.sample(found, len(found)):
                if draw.block.span.put.kind == kind and draw.block not in taken:
                    draws.append(replace(draw, hi=min(draw.hi, draw.lo + wanted)))
                    if (wanted := wanted - (draw.hi - draw.lo)) <= 0:
                        return draws
        return draws

    def _share_out(self, wanted: int, each: int) -> Counter[int]:
        """How many samples each stratum gives: `each` for every one of some evenly spaced points."""
        counts: Counter[int] = Counter()
        while wanted:
            able = [at for at, stratum in enumerate(self.strata) if stratum.samples > counts[at]]
            ends = list(accumulate(self.weight(at) * self.strata[at].mean_weight for at in able))
            points = -(-wanted // each)
            turn = self._random.random() if len(able) > 1 else 0.0
            for point in range(points):
                at = able[bisect_right(ends, (turn + point / points) % 1 * ends[-1], hi=len(ends) - 1)]
                count = min(each, wanted, self.strata[at].samples - counts[at])
                counts[at] += count
                wanted -= count
        return counts

    def thin_eras(self) -> list[Era]:
        """The closed eras of which it has not had a fair share."""
        closed = zip(self.eras[:-1], self.strata, strict=False)
        return [era for era, stratum in closed if stratum.stands_for < FAIR_SHARE * era.samples[self.use]]

    def lacks(self) -> tuple[int, ...]:
        """The eras that had samples, and for which nothing here stands."""
        small = SMALL_ERA * sum(era.samples[self.use] for era in self.eras)
        return tuple(
            era.number
            for era, stratum in zip(self.eras, self.strata, strict=True)
            if not stratum.samples and era.samples[self.use] > (small if stratum.stands_for else 0)
            if not (self.is_refilling and stratum.steps)
        )
