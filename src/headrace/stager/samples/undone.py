"""The samples whose use a retrain has undone. They are unseen again, and each is served once as fresh (I13).

They wait here, and not in the unseen buffer: they may fill the whole reservoir, and that buffer would shed
them as a backlog. So they keep their room in the reservoir, and take the place of replays in a batch. The
ledger calls them rolled back until a later use says otherwise, so nothing is written if they are let go.
Each then goes back to its own era, which keeps its weight, so that replay stays uniform over the whole run.

A copy from another stager is let go, since that one has the original. A sample from an earlier job has no
original, so each stager that holds it serves it.
"""

from random import Random

from pyroaring import BitMap

from headrace.core.records import Retraining
from headrace.stager.samples.blocks import Draw, StoredBlock, fits
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import rounded

Ranges = list[tuple[int, int]]


class UndoneSamples:
    def __init__(self, reservoir: Reservoir, most_open: int, random: Random) -> None:
        """A batch is drawn from up to `most_open` blocks, until they are used up."""
        self._reservoir, self._most_open, self._random = reservoir, most_open, random
        self._retraining = Retraining()
        self._ranges: dict[StoredBlock, Ranges] = {}
        self._order: list[StoredBlock] = []  # the same blocks. The last few are being drawn from.
        self.samples = self._nbytes = 0

    @property
    def nbytes(self) -> int:
        """Of the blocks, less those being drawn from that the reservoir counts already."""
        shared = (block.nbytes for block in self._order[-self._most_open :] if block in self._reservoir)
        return self._nbytes - sum(shared) if self._order else 0

    def follow(self, retraining: Retraining) -> None:
        """Sorts all used samples afresh. A retrain from an abandoned checkpoint brings uses back, too."""
        self._retraining, reservoir = retraining, self._reservoir
        held, self._ranges, self._order, self.samples, self._nbytes = self._ranges, {}, [], 0, 0
        # If a block's last use is in the history, so are those before.
        for block in [block for block in reservoir.blocks if retraining.undoes(block.used_in)]:
            reservoir.remove(block)
            if not block.uses:  # a copy from another stager, which is to be asked again
                reservoir.stratum(block.era).stands_for = 0.0
            else:
                block.seen, undone = self._split(block, block.seen)
                held[block] = held.get(block, []) + undone
                if block.seen:
                    reservoir.add(block)
        for block in self._random.sample(list(held), len(held)):
            self.put(block, held[block])
        reservoir.is_refilling = bool(self._order)

    def put(self, block: StoredBlock, ranges: Ranges) -> None:
        """Takes samples that have been used. Those whose use is in the history go to the reservoir."""
        used, undone = self._split(block, ranges)
        for lo, hi in used:
            self._reservoir.note_seen(block, lo, hi, block.era)
        if undone and block not in self._ranges:
            self._ranges[block], self._nbytes = [], self._nbytes + block.nbytes
            self._order.append(block)
        for lo, hi in undone:
            self._ranges[block].append((lo, hi))
            self.samples += hi - lo

    def _split(self, block: StoredBlock, ranges: Ranges) -> tuple[Ranges, Ranges]:
        """Those with a use in the history, and the rest. It sets `used_in` to the last such use."""
        uses, used, held = block.uses, BitMap(), BitMap()
        for lo, hi in ranges:
            held.add_range(lo, hi)
        for version, lo, hi in zip(uses[::3], uses[1::3], uses[2::3], strict=True):
            if not self._retraining.undoes(version):
                used.add_range(lo, hi)
                block.used_in = version
        return _runs(held & used), _runs(held - used)

    def due_among(self, replays: int) -> int:
        """Their share of what is held, but at least half, or the last of them would wait for long."""
        share = max(0.5, self.samples / (self._reservoir.samples + self.samples))
        return max(rounded(self._random, replays * share), replays - self._reservoir.samples)

    def draw(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        draws: list[Draw] = []
        while wanted and (
            blocks := [each for each in self._order[-self._most_open :] if fits(each, schemas)]
        ):
            share = -(-wanted // len(blocks))
            for block in self._random.sample(blocks, -(-wanted // share)):
                lo, hi = (ranges := self._ranges[block]).pop()
                count = min(hi - lo, share, wanted)
                draws.append(Draw(block, lo, lo + count, False, is_redone=True))
                wanted, self.samples = wanted - count, self.samples - count
                if lo + count < hi:
                    ranges.append((lo + count, hi))
                elif not ranges:
                    self.discard(block)
        return draws

    def discard(self, block: StoredBlock) -> None:
        if block in self._ranges:
            self.samples -= sum(hi - lo for lo, hi in self._ranges.pop(block))
            self._nbytes -= block.nbytes
            del self._order[next(at for at in reversed(range(len(self._order))) if self._order[at] is block)]
            self._reservoir.is_refilling = bool(self._order)

    def shrink(self, nbytes: float) -> None:
        while self.nbytes > nbytes and len(self._order) > 1:
            self.discard(self._order[-1])


def _runs(numbers: BitMap) -> Ranges:
    following = numbers.shift(1)
    return list(zip(numbers - following, following - numbers, strict=True))
