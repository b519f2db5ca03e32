"""Whether a put that has won its draws gets a slot and room in the ring. Targets that are due come first."""

from collections.abc import Callable

from headrace.core.samples import Permutation
from headrace.core.settings.config import Config
from headrace.core.stored.records import Reason
from headrace.producer.budget import TimeBudget
from headrace.producer.chains import Chains
from headrace.producer.copier import Copier
from headrace.producer.draws import Draws
from headrace.producer.gather import Fields
from headrace.producer.receipt import RING_FULL, Put
from headrace.producer.spanning import BoxCopier
from headrace.producer.whole import Whole
from headrace.ring.layout import STEPS_OF_ROOM
from headrace.ring.writer import RingWriter, WrittenChunk

# Reclaiming looks at every unsettled put. So after a step's first few puts it is done only for lack of room,
# and only as often as comes to so many looks a put. Those first few never go the short way.
FIRST_PUTS, LOOKS_A_PUT = 8, 16
FEW_COPIES = 8  # a ring that holds fewer is small for them


class RingRoom:
    def __init__(
        self,
        config: Config,
        rank: int,
        writer: RingWriter,
        draws: Draws,
        budget: TimeBudget,
        now: Callable[[], float],
    ) -> None:
        self.writer, self._draws, self.budget, self._now = writer, draws, budget, now
        self._seed = config.run.seed
        self.chains = Chains()  # the present incarnation's
        self._copier = Copier(writer, now, self.reclaim)
        self.box_copier = BoxCopier(config, rank, writer, self._copier, draws)
        self._step_bytes = 0  # of the present step's puts that went the long way
        self._looks_left = 0  # that this step may spend on reclaiming

    def begin_step(self, step: int) -> None:
        self._step_bytes = self._looks_left = 0
        self.chains.begin_step(step)

    def expect(self, nbytes: int) -> None:
        """A put of that size goes the long way."""
        self._step_bytes += nbytes
        self._looks_left += LOOKS_A_PUT
        # Twice what waits for a target, since the gaps between large pieces are of no use.
        self.writer.grow(STEPS_OF_ROOM * self._step_bytes + 2 * self.chains.held.nbytes)
        if self.budget.puts < FIRST_PUTS:
            self.reclaim()

    def has_any_slot(self) -> bool:
        if self.writer.slots_for_puts >= 2:
            return True
        self._looks_left += 1
        self.reclaim()
        return self.writer.slots_for_puts >= 2

    def reclaim(self) -> None:
        if self.budget.puts <= FIRST_PUTS:
            self.writer.reclaim()
        elif self._looks_left > 0 and self.budget.left_s > 0:
            self._looks_left -= self.writer.reclaim()

    def find_slot(self, put: Put) -> bool:
        """If there is none, it is only counted. The step's targets have theirs first."""
        writer, is_crowded = self.writer, self._draws.is_crowded
        needed = 2 if put.is_target else 2 + (2 + is_crowded) * self.chains.due.puts
        if writer.slots_for_puts < needed + 2:
            self.reclaim()
        # Or a tally that began in a target's step would name this kind, and that would end its pairs.
        ends_tally = put.draws.puts == 1 and put.draws.is_one_piece and put.draws.span > 0
        is_worth_one = put.allowed > 0 or put.is_target or not is_crowded or ends_tally
        return writer.catch_up(put.id.incarnation, is_worth_one and writer.slots_for_puts >= needed)

    def copy(self, put: Put, fields: Fields | Whole, chunks: list[WrittenChunk]) -> None:
        """As much as its draw, the time and the room allow."""
        put.reason = put.draws.reason
        if self.writer.stopped:
            put.wanted, put.allowed, put.reason = put.id.count, 0, Reason.RUN_ENDED
        if isinstance(fields, Whole) and put.draws.is_common:
            put.kept, put.reason, put.copied_bytes = self.box_copier.copy(
                put.id, fields, put.allowed, put.reason, put.stop_at, chunks, put.is_stale, put.began
            )
        elif put.reason is Reason.RUN_ENDED or put.is_stale:
            return
        elif isinstance(fields, Whole):
            if put.allowed or (put.is_target and put.id.count):
                self._copy_whole(put, fields, chunks)
        elif put.allowed:
            most = put.allowed
            if self.chains.due.puts:
                room = self._room_beside_targets(put.outline.room_bytes)
                most = max(0, min(most, put.id.count * room // put.outline.room_bytes))
            reason = self._copier.copy_samples(
                fields, Permutation(self._seed, put.id), most, put.stop_at, chunks
            )
            put.kept = chunks[-1].hi if chunks else 0
            put.copied_bytes = put.outline.room_bytes * put.kept / put.id.count
            if put.kept < put.allowed:
                put.reason = reason

    def _copy_whole(self, put: Put, whole: Whole, chunks: list[WrittenChunk]) -> None:
        nbytes, is_paired, keep = whole.room_bytes, bool(put.draws.span), put.allowed
        if keep and not put.chain and not self._has_room(put, whole):
            keep, put.reason = 0, RING_FULL
        if not (keep or put.is_target):
            return
        # In the middle of a small ring, it could leave no gap for its target on either side.
        is_last = is_paired and not put.is_target and FEW_COPIES * nbytes > self.writer.most_bytes
        reason, done = self._copier.copy_whole(whole, keep, put.stop_at, chunks, is_last)
        put.copied_bytes = nbytes * done
        if not chunks:
            put.reason = reason
            return
        put.kept = keep
        if is_paired:
            took_s = self._now() - put.began
            self.chains.extend((put.id.kind, put.box), whole.cut, put.chain, nbytes, took_s, keep)

    def _has_room(self, put: Put, whole: Whole) -> bool:
        """For a put that no chain waits for. If it begins one, two steps must fit now, and all later."""
        writer, nbytes = self.writer, whole.room_bytes
        if self.chains.due.puts and not put.is_target and self._room_beside_targets(nbytes) < nbytes:
            return False
        if not put.draws.span:
            return True
        # Not this step's other kinds, or a window that is put after them would never start.
        if self._draws.room.held + 2 * nbytes > writer.most_bytes:
            self.reclaim()
            if writer.extents.in_use + 2 * nbytes > writer.most_bytes:
                return False
        ring_puts = (writer.put_slots - 1) // 2  # a tally may come before a target
        return self.chains.has_room(whole.cut, nbytes, writer.most_bytes, ring_puts)

    def _room_beside_targets(self, nbytes: int) -> int:
        extents, owed = self.writer.extents, self.chains.due.nbytes
        if extents.in_use + owed + nbytes > extents.capacity:
            self.reclaim()
        return extents.capacity - extents.in_use - owed
