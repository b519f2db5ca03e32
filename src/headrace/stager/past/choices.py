"""What is chosen when samples are handed on: which of them, and which files to read."""

from collections.abc import Container, Iterator, Sequence
from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.core.bounds import LEAST_CHANCE
from headrace.core.messages.past import Label, StandsFor
from headrace.core.stored.eras import Use
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import BLOCK_OVERHEAD_BYTES, Draw, StoredBlock
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import Sieve, threshold_for
from headrace.storage.sample_files import FileName, Piece

LABEL_BYTES = 200  # for the one or two pieces of a block
SLICES = 4096  # a few samples from each of so many blocks show more steps than a few whole blocks would
LEAST_SLICE_BYTES = 10 * LABEL_BYTES
HELD_OUT_SHARE = 0.25  # of a file, unless the used samples leave more
FILLED = 0.95  # of a file's bound, since a draw's bytes vary
SPARE_FILES = 8  # that a stager tries beyond its own share, if those lacked some era

Reservoirs = tuple[Reservoir, Reservoir]  # by use


class Excerpt(NamedTuple):
    """A block that has been chosen."""

    block: StoredBlock
    use: Use
    sieve: Sieve  # for the share of it that goes
    chance: float  # these three are as in Label
    worth: float
    load: float


def divide_file(reservoirs: Reservoirs, most_bytes: float) -> tuple[float, float]:
    """The bytes for each use."""
    room, (used, held_out) = FILLED * most_bytes, (reservoir.nbytes for reservoir in reservoirs)
    for_held_out = min(held_out, max(HELD_OUT_SHARE * room, room - used))
    return room - for_held_out, for_held_out


def too_large(reservoirs: Reservoirs, most_bytes: float) -> list[StoredBlock]:
    """The blocks with samples that no file has room for."""
    blocks = (block for reservoir in reservoirs for block in reservoir.blocks)
    large = (block for block in blocks if len(block.columns.data) > FILLED * most_bytes)
    return [block for block in large if block.bytes_of(1) > FILLED * most_bytes]


def fair_draw(
    reservoirs: Reservoirs,
    eras: Sequence[Container[int]],
    nbytes: Sequence[float],
    random: Random,
    is_save: bool = False,
) -> tuple[Iterator[Piece], StandsFor]:
    """About so many bytes from these eras, for each use. Any first part of the pieces is a fair draw too."""
    choices: list[Excerpt] = []
    stands_for: StandsFor = {}, {}
    for use, reservoir in zip(Use, reservoirs, strict=True):
        places = [at for at, era in enumerate(reservoir.eras) if era.number in eras[use]]
        stands_for[use].update({reservoir.eras[at].number: reservoir.strata[at].stands_for for at in places})
        choices += _choose(
            reservoir, [at for at in places if reservoir.strata[at].samples], nbytes[use], random
        )
    random.shuffle(choices)
    return _pieces(choices, is_save), stands_for


def _choose(reservoir: Reservoir, places: list[int], nbytes: float, random: Random) -> Iterator[Excerpt]:
    """Thins most the eras of which most is left, so that all come as near as they can to one share."""
    if not places:
        return
    strata = [reservoir.strata[at] for at in places]
    sizes = np.array([s.nbytes - (BLOCK_OVERHEAD_BYTES - LABEL_BYTES) * len(s.blocks) for s in strata], float)
    left = np.array([reservoir.strata[at].samples / reservoir.due(at) for at in places])
    shares = np.minimum(1, threshold_for(nbytes, sizes, left) / left).tolist()
    slice_bytes = max(LEAST_SLICE_BYTES, nbytes / SLICES)
    for at, stratum, size, share in zip(places, strata, sizes.tolist(), shares, strict=True):
        due = min(len(stratum.blocks), share * max(len(stratum.blocks), size / slice_bytes))
        mean_bytes = max(1.0, size / len(stratum.blocks) - LABEL_BYTES)
        if count := int(due + random.random()):
            sieve = Sieve(min(1.0, (share * size / due - LABEL_BYTES + 1) / mean_bytes), random)
            drawn = stratum.samples * sieve.share * due / len(stratum.blocks)
            scale = max(1.0, reservoir.part(at) / drawn) / stratum.mean_worth
            worths = dict(zip(stratum.blocks, stratum.worths().tolist(), strict=True))
            for block in _spread_over_the_steps(stratum.blocks, count, random):
                load = block.load if block.worth else reservoir.loads.at(block.born)
                chance = min(1.0, max(LEAST_CHANCE, stratum.chance_of(block)))
                yield Excerpt(block, reservoir.use, sieve, chance, scale * worths[block], load)


def _spread_over_the_steps(blocks: list[StoredBlock], count: int, random: Random) -> list[StoredBlock]:
    """Each has the same chance. A blind draw's gaps would add up from one save to the next."""
    blocks, turn = (
        sorted(blocks, key=lambda block: (block.span.put.step, random.random())),
        random.randrange(len(blocks)),
    )
    return [blocks[(number * len(blocks) + turn) // count] for number in range(count)]


def _pieces(choices: list[Excerpt], is_save: bool) -> Iterator[Piece]:
    """No other stager gets samples that may have killed trainers, since the record of that does not travel.

    A save has them: the fault may have been the script's, and the next job's may be sound.
    """
    while choices:
        block, use, sieve, chance, worth, load = choices.pop()
        ranges = [
            through
            for seen in block.seen
            for through in (sieve.split(*seen)[0] if sieve.share < 1 else [seen])
        ]
        era, used_in = block.era, block.used_in
        uses = np.array(block.uses, np.int64).reshape(-1, 3)
        for lo, hi, count in (each for whole in ranges for each in deaths.counts(block.deaths, *whole)):
            if is_save or count < deaths.SERVED_APART:
                draw = Draw(block, lo, hi, False)
                label = Label(
                    draw.span, use, era, used_in, chance, _uses_of(uses, lo, hi), worth, load, block.attempt
                )
                yield Piece(label, block.columns.schema, block.columns.cut(lo, hi))


def _uses_of(uses: NDArray[np.int64], lo: int, hi: int) -> tuple[tuple[int, int, int], ...]:
    """Those of a block's that took any of these samples, counted from `lo`."""
    own = uses[(uses[:, 1] < hi) & (uses[:, 2] > lo)].tolist()
    return tuple((version, max(start, lo) - lo, min(end, hi) - lo) for version, start, end in own)


def files_to_read(files: list[FileName], place: int, stagers: int) -> tuple[list[FileName], list[FileName]]:
    """This stager's share of one close's files, and some spares.

    Nothing is agreed, as stagers come one by one and may see different disks. A file that two read changes
    no weight, and one that none reads is kept. Neighbours overlap by one, so that a sample outlives either.
    """
    first, count = place * len(files) // stagers, -(-len(files) // stagers) + 1
    files = files[first:] + files[:first]
    return files[:count], files[count : count + SPARE_FILES]
