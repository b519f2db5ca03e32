"""A feeder's send schedule: which waiting put gives the next block, and which group of stagers gets it."""

from bisect import bisect_right
from collections import deque
from collections.abc import Callable, Mapping
from heapq import nsmallest
from itertools import accumulate, islice
from math import ceil, inf
from random import Random

from headrace.core.samples import PutId
from headrace.core.stored.records import Reason
from headrace.feeder.held_put import HeldPut, OutgoingBlock, block_samples
from headrace.feeder.ring_use import SPARE_SHARE
from headrace.ring.reader import RingReader

MIXED_PUTS = 64  # only the oldest compete, which bounds the work for each block

PUT_OBJECTS_BYTES = 3072  # what the feeder and the ring's table keep of a put until it has been sent
BURST_S = 2.0  # for which a step's puts may be over that room, so that a light load loses none
STEP_ROOMS = 2  # so many times that room they may have until the next step is due
TAKEN_BACK = 4  # puts beyond the room, for each that is dropped

MAX_CREDIT_BYTES = 32 << 20
START_BYTES = 16 << 10
VISITORS = 256  # feeders that a group should hear from in a burst: enough for an even load and a fair mix
VISIT_BYTES = 1 << 20  # worth a connection in any case


class Backlog:
    """The puts that wait to be sent, and which of them gives the next block.

    Taking ranks in turn would fall into step with taking groups in turn, and tie each rank to a group. So the
    caller gives a point in [0, 1), from a sequence that each group spreads evenly by itself, and every put
    owns a stretch as wide as the number of blocks that it has left. All puts then drain together, and each
    group gets the same mix of them, whenever in the burst its turn comes.
    """

    def __init__(self, now: Callable[[], float] = lambda: 0.0) -> None:
        self._now, self.cut_at = now, 0.0  # when a link last had room for a block
        self._loaded_at = 0.0  # when it last ceased to be empty
        self._puts: deque[HeldPut] = deque()
        self._block_samples: dict[HeldPut, int] = {}
        self._unfinished: HeldPut | None = None  # it goes first, so that only one block is ever half cut
        self._copies: list[OutgoingBlock] = []  # cut ahead of their turn: see `copy_out`
        self.copies_load = 0
        self.affordable_bytes = 0.0  # see FeederAssignment.block_bytes
        self.wanted_chance: Callable[[PutId], float] = lambda _: 1.0  # see HeldPut.cut
        self.objects_room_bytes = inf  # for what is kept of the puts. Their samples are in the rings.
        self._has_overflowed = False  # since it was last empty
        self.step_s = 0.0  # the usual one, or 0
        self.load = 0  # bytes, and one more for each sample so that empty ones weigh something

    @property
    def stuck_s(self) -> float:
        """For how long it has had something to send, and sent nothing."""
        return self._now() - max(self.cut_at, self._loaded_at) if self.load else 0.0

    def add(self, put: HeldPut) -> None:
        """With no room for its objects, the latest put is dropped, as from a ring that is full."""
        if self._is_full():
            return self._overflow(put)
        if not self.load:
            self._loaded_at, self._has_overflowed = self._now(), False
        self._puts.append(put)
        self.load += _load(put)

    @property
    def _rooms(self) -> float:
        return PUT_OBJECTS_BYTES * (len(self._puts) + len(self._copies)) / self.objects_room_bytes

    @property
    def is_tight(self) -> bool:
        return self._rooms > 1 - SPARE_SHARE

    def _is_full(self) -> bool:
        if self._rooms < 1 or self._copies:
            return self._rooms >= 1
        waited_s = self._now() - self._puts[0].put_at
        is_light = not self._has_overflowed and self._rooms < STEP_ROOMS and waited_s <= (self.step_s or inf)
        return waited_s > BURST_S and not is_light

    def _overflow(self, put: HeldPut) -> None:
        """The records of drops need the room that a step was lent, so each takes some of it back."""
        self._has_overflowed = True
        put.drop_unsent(Reason.RING_FULL)
        for _ in range(TAKEN_BACK):
            if self._rooms > 1 and len(self._puts) > MIXED_PUTS:
                self.load -= _load(latest := self._puts.pop())
                latest.drop_unsent(Reason.RING_FULL)

    def cut(self, point: float, trainers: int) -> OutgoingBlock | None:
        """Cut the next block, or return None if it is not finished yet or was corrupt.

        Call it only while there is load.
        """
        sizes, self.cut_at = self._block_samples, self._now()
        if self._copies:
            self._count_copy(copy := self._copies.pop(int(point * len(self._copies))), -1)
            return copy
        for put in islice(self._puts, len(sizes), MIXED_PUTS):
            sizes[put] = block_samples(put.kept, put.kept_bytes, trainers, self.affordable_bytes)
        ends = list(accumulate(-(-put.unsent // samples) for put, samples in sizes.items()))
        put = self._unfinished or self._puts[bisect_right(ends, point * ends[-1])]
        self.load -= _load(put)
        outgoing = put.cut(sizes[put], self.wanted_chance(put.put))
        self._unfinished = put if put.in_mid_cut else None
        if put.is_ready:
            self.load += _load(put)
        else:
            self._puts.remove(put)
            del sizes[put]
        return outgoing

    def bytes_put_before(self, time: float) -> int:
        copied = sum(copy.nbytes for copy in self._copies if copy.put.put_at < time)
        return copied + sum(put.unsent_bytes for put in self._puts if put.put_at < time)

    def load_in(self, ring: RingReader) -> int:
        return sum(_load(put) for put in self._puts if put.reader is ring and put.is_in_ring)

    def drop(self, reason: Reason, put_before: float = float("inf"), ring: RingReader | None = None) -> None:
        """All the unsent samples, or only those that are so old, or only those in one ring."""
        copies, self._copies = self._copies, []
        for copy in copies:
            if copy.put.put_at < put_before and ring in (None, copy.put.reader):
                self._count_copy(copy, -1)
                copy.put.drop_block(copy, reason)
            else:
                self._copies.append(copy)
        for put in self._take_out(lambda put: put.put_at < put_before and ring in (None, put.reader)):
            put.drop_unsent(reason)

    def copy_out(self, put_before: float, ring: RingReader, most_bytes: float, trainers: int) -> int:
        """Free so old a part of a ring, by cutting its puts into blocks that have memory of their own.

        Puts that would take all such blocks over `most_bytes` are dropped. Returns their number of samples.
        """
        dropped = 0
        for put in self._take_out(lambda p: p.put_at < put_before and p.reader is ring and p.is_in_ring):
            if self.copies_load + _load(put) > most_bytes:
                dropped += put.unsent
                put.drop_unsent(Reason.LAGGED)
            while put.is_ready:
                if copy := put.cut(block_samples(put.kept, put.kept_bytes, trainers, self.affordable_bytes)):
                    copy.parts = [part.copy() for part in copy.parts]
                    put.unpin(copy)
                    self._copies.append(copy)
                    self._count_copy(copy, +1)
        return dropped

    def _take_out(self, is_taken: Callable[[HeldPut], bool]) -> list[HeldPut]:
        taken = dict.fromkeys(filter(is_taken, self._puts))
        if taken:
            self._puts = deque(put for put in self._puts if put not in taken)
        if self._unfinished in taken:
            self._unfinished = None
        for put in taken:
            self.load -= _load(put)
            self._block_samples.pop(put, None)
        return list(taken)

    def _count_copy(self, copy: OutgoingBlock, sign: int) -> None:
        load = sign * (copy.nbytes + len(copy.span))
        self.copies_load += load
        self.load += load


def _load(put: HeldPut) -> int:
    return put.unsent_bytes + put.unsent


def reach(trainers: int, feeders: int) -> int:
    """How many trainers a put should be spread over. Among many feeders, few: its blocks can be large."""
    return trainers if feeders <= VISITORS else ceil(trainers * VISITORS / feeders)


class Shares:
    """How much of the backlog each group of stagers is owed.

    A group's *credit* is its share of all that was sent, less what it got. It is owed that, and its share of
    what is waiting. Serving whoever is owed most is stride scheduling, and serving it until it is owed
    nothing visits every group once in a burst. Credit is bounded, so a group that was slow or away is not
    flooded later.

    Thousands of feeders with little to send would spend more on connections than on samples. Each then visits
    only a few groups in a burst, drawn by demand weight, and the groups get their mix from the number of
    feeders.
    """

    def __init__(self, random: Random) -> None:
        self._random = random
        self._shares: dict[int, float] = {}
        self._credits: dict[int, float] = {}
        self._luck: dict[int, float] = {}  # in this burst's draw
        self._burst_bytes = 0

    def set_demand_weights(self, weights: Mapping[int, float], backlog: int = 0, feeders: int = 0) -> None:
        """Set the weights of the groups that can be reached. If all are 0, the groups share alike."""
        hungry = {group: weight for group, weight in weights.items() if weight > 0}
        hungry = hungry or dict.fromkeys(weights, 1.0)
        if not backlog:
            self._luck, self._burst_bytes = {}, 0
        visits = ceil(
            max(VISITORS * len(hungry) / max(1, feeders), (self._burst_bytes + backlog) / VISIT_BYTES)
        )
        if 2 * visits <= len(hungry):
            for group in hungry.keys() - self._luck.keys():
                self._luck[group] = self._random.expovariate(1)
            hungry = dict.fromkeys(nsmallest(visits, hungry, lambda g: self._luck[g] / hungry[g]), 1.0)
        total = sum(hungry.values())
        self._shares = {group: weight / total for group, weight in hungry.items()}
        for group in hungry:
            if group not in self._credits:
                # So that feeders do not all begin with the same group.
                self._credits[group] = self._random.uniform(0, START_BYTES)

    def owed(self, backlog: int) -> dict[int, float]:
        """The bytes that each group is owed.

        They add up to the backlog, so some group is always owed something.
        """
        spread = backlog - sum(self._credits[group] for group in self._shares)
        return {group: self._credits[group] + share * spread for group, share in self._shares.items()}

    def paid(self, to: int, nbytes: int) -> None:
        credits = self._credits
        credits[to] -= nbytes
        self._burst_bytes += nbytes
        for group, share in self._shares.items():
            credits[group] = min(MAX_CREDIT_BYTES, max(-MAX_CREDIT_BYTES, credits[group] + share * nbytes))
