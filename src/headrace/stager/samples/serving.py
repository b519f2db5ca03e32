"""Serves batches out of the replay buffer: when a trainer gets one, and with how many replays.

`BatchServer` chooses the moment, and `ReplayAllowance` limits the replays. batching.py chooses the samples.
"""

import math
from collections.abc import Iterable, Iterator

from headrace.core.stored.eras import Use
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import BatchServed, ServedBatch
from headrace.stager.samples.batching import Batcher, split
from headrace.stager.samples.blocks import Draw, count_of, lay_out
from headrace.stager.samples.ranges import FieldRanges
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.shapes import Shape
from headrace.stager.samples.unseen_queue import MOST_OPEN
from headrace.stager.view import View

SHORT_BATCH_AFTER_S = 1.0
MIXED_AFTER_S = 0.7  # time for a handover to begin: see keeper/flow/balance.py
STOCKED, STOCKED_AFTER_S = 0.7, 1.5  # of what the others hold; and time for a handover to bring that
# Without replays, the last versions of a drain would come from one or two trainers, and be noisier than the
# rest. With no end to them, rounds of replays would outrun a slow trainer that holds the last fresh samples.
DRAIN_VERSIONS = 24
# A batch is not too old for so long after it was served, or that share of `max_age_s`. Under overload nearly
# every one has a sample that is about to be.
SERVED_GRACE_S, SERVED_GRACE_SHARE = 1.0, 0.25


class BatchServer:
    """Serves the trainers that want a batch, the one that has waited longest first."""

    def __init__(self, view: View, buffer: ReplayBuffer) -> None:
        self._view, self._buffer = view, buffer
        self.batcher = Batcher(view, buffer, lambda each: view.most_batch_bytes(len(each.supply.batches) + 1))
        self._allowance = ReplayAllowance(view, buffer, self.batcher)
        self._batches, self._ranges = 0, FieldRanges()
        self._empty_at = 0.0  # when the buffer was last seen with nothing to serve
        self._awaits_a_shape = False  # a trainer waits, as no shape has enough for its exact batch

    @property
    def schemas(self) -> dict[str, bytes]:
        """One for each kind that has come for training, fresh or from an earlier job."""
        return self._buffer.reservoir.schemas | self._buffer.schemas

    def serve(self, sessions: Iterable[TrainerSession]) -> Iterator[tuple[TrainerSession, BatchServed]]:
        view, buffer, now = self._view, self._buffer, self._view.clock()
        if not buffer.ready:
            self._empty_at = now
        if view.assignment is None or view.closing or view.event_buffer.full:
            return
        sessions, self._awaits_a_shape = list(sessions), False
        self.batcher.shortlist.trainers = max(1, len(sessions))
        hungry = [session for session in sessions if session.is_hungry(view.facts, now)]
        if not hungry:
            return
        buffer.expire(view.host.now())  # a block may have arrived too old, or have aged, since the last tick
        if buffer.is_busy:  # what it would draw may be due to be dropped
            return
        if buffer.undone.held_back_kinds:  # or be about to prove outdated: see past/outdated.py
            return
        is_expiring = self._has_expiring_samples()
        for session in sorted(hungry, key=lambda session: session.supply.wanted_at):
            waited_s = now - max(session.supply.wanted_at, self._empty_at)
            if not (self._batches or is_expiring) and buffer.ready and self._awaits_a_mix(waited_s):
                return
            size, exact = self.batcher.usual_size(session), session.supply.exact
            # Its stock was handed over in its absence. With replays in its hands, it would be gone again
            # before it could use any that come back.
            is_visiting = view.assignment.samples.last_samples and now < session.speed.visits_until
            is_short = buffer.ready < buffer.fresh_in(size) and waited_s < MIXED_AFTER_S
            if is_visiting and is_short and len(view.members) > 1:
                continue
            has_waited = waited_s > SHORT_BATCH_AFTER_S and not exact
            is_due = has_waited or view.assignment.samples.last_samples or buffer.fill > 0.5
            if exact and size > 1 and buffer.shapes.samples and buffer.has_unlike_shapes:
                if not (choice := self._choose_form(session, is_due)):
                    self._awaits_a_shape = True
                    return
                yield from self._draw(session, *choice)
                continue
            is_due |= is_expiring
            is_enough = buffer.ready >= max(buffer.fresh_in(size), size - buffer.seen if exact else 0)
            takes_few, is_idle = buffer.ready > 0 and is_due, self._would_stand_idle(session)
            if is_enough or (takes_few and not is_idle):
                yield from self._draw(session, fill=False)
                continue
            self._allowance.note_shortage(session)
            if self._allowance.can_fill(session):
                if is_idle:
                    yield from self._draw(session, fill=True)
            elif takes_few:
                yield from self._draw(session, fill=False)
            else:
                return  # it has waited longest, so one that takes smaller batches must not go first

    def exhausted(self, sessions: Iterable[TrainerSession]) -> list[TrainerSession]:
        """Those that hold batches and wait for another, which will never come."""
        if not (self._view.assignment and self._view.assignment.samples.last_samples) or self._buffer.ready:
            return []
        waiting = [
            each for each in sessions if each.supply.wants and each.supply.batches and not each.is_computing
        ]
        for session in waiting:
            self._allowance.note_shortage(session)
        return [session for session in waiting if not self._allowance.can_fill(session)]

    def too_old(self, session: TrainerSession) -> dict[int, ServedBatch]:
        """Its batches with fresh samples that have passed `max_age_s` since they were served."""
        view, max_age_s = self._view, self._view.config.drops.max_age_s
        served_before = view.clock() - min(SERVED_GRACE_S, SERVED_GRACE_SHARE * max_age_s)
        return {
            number: batch
            for number, batch in session.supply.batches.items()
            if max_age_s and batch.served_at < served_before
            if any(draw.fresh and draw.block.born < view.host.now() - max_age_s for draw in batch.draws)
        }

    def waiting(self, sessions: Iterable[TrainerSession]) -> float:
        """For `IntakeMeter`: the samples that wait, beyond those that must for batches to be whole."""
        buffer = self._buffer
        return self.waiting_bytes(sessions) / buffer.sample_bytes - buffer.gathering.count()

    def waiting_bytes(self, sessions: Iterable[TrainerSession]) -> float:
        """Trainers that a shortlist keeps busy show their pace, whatever the stock."""
        is_busy = self.batcher.shortlist.choices_s and all(each.supply.batches for each in sessions)
        return math.inf if is_busy else 0.0 if self._awaits_a_shape else self._buffer.ready_bytes

    def shorten(self, batch: ServedBatch, samples: int) -> None:
        """The loop has computed only so many of its first samples, so the rest go back."""
        if not 0 < samples < batch.samples:
            return
        batch.draws, rest = split(batch.draws, samples)
        batch.parts = lay_out(batch.draws, self._view.memory, {})[0]
        batch.samples, batch.unused = samples, batch.samples - samples
        self._allowance.refund(rest)
        if not batch.revoked:
            self._buffer.give_back(rest)

    def _awaits_a_mix(self, waited_s: float) -> bool:
        """The first blocks to reach a stager are all from one region, however many they are.

        So it waits for more, and if the others have a stock, for its part of that.
        """
        assert self._view.assignment is not None
        stocking, buffer = self._view.assignment.samples.stocking, self._buffer
        intake = stocking.intakes.get(self._view.me, math.inf)  # the leader may not know of our trainer yet
        if stocking.level_s and buffer.ready < STOCKED * stocking.level_s * intake:
            return waited_s < STOCKED_AFTER_S
        return buffer.blocks < MOST_OPEN and waited_s < MIXED_AFTER_S

    def _choose_form(self, session: TrainerSession, is_due: bool) -> tuple[bool, dict[str, bytes]] | None:
        """Whether replays fill an exact batch, and its schemas. None if it is better to wait."""
        buffer, size = self._buffer, session.supply.size
        filled = padded = None
        for shape, form in buffer.shapes.forms():
            seen = buffer.reservoir.shapes.count(form) + buffer.undone.shapes.count(form)
            if (ready := buffer.shapes.count(form)) + seen >= size:
                if ready >= buffer.fresh_in(size):
                    return False, form
                filled = filled or form
            if self._cannot_wait(shape):
                return False, form
            padded = padded or form
        if is_due:
            return False, filled or padded or {}
        self._allowance.note_shortage(session)
        may_fill = self._would_stand_idle(session) and self._allowance.can_fill(session, filled)
        return (True, filled) if filled and may_fill else None

    def _cannot_wait(self, shape: Shape) -> bool:
        """Its kind has gone on to other shapes, or its samples would soon be dropped as too old."""
        (kind, schema), (_, last) = shape, self._buffer.shapes.ends(shape)
        has_ceased = self._buffer.schemas[kind] != schema and self._buffer.queue.is_overdue(last)
        return has_ceased or self._is_expiring(shape)

    def _has_expiring_samples(self) -> bool:
        """Then to wait for a fuller or a better mixed batch would lose them."""
        return self._view.config.drops.max_age_s > 0 and any(
            map(self._is_expiring, self._buffer.shapes.samples)
        )

    def _is_expiring(self, shape: Shape) -> bool:
        first, _ = self._buffer.shapes.ends(shape)
        return 0 < self._view.config.drops.max_age_s < 2 * (self._view.host.now() - first.born)

    def _would_stand_idle(self, session: TrainerSession) -> bool:
        """Fresh samples may yet come, so replays take their place only when this holds."""
        # A miss gives a trainer its turn back (replica/session.py), so it waits for no version (I18).
        return session.submitted_on < self._view.version and not session.is_computing

    def _draw(
        self, session: TrainerSession, fill: bool, form: dict[str, bytes] | None = None
    ) -> Iterator[tuple[TrainerSession, BatchServed]]:
        view, buffer = self._view, self._buffer
        wanted = buffer.fresh_in(size := self.batcher.usual_size(session))
        ready = buffer.shapes.count(form) if form else buffer.ready
        filled_share, scale = 1 - ready / wanted if fill else 0.0, self.batcher.scale(session)
        draws, nbytes = self.batcher.draw(session, fill, form)
        if not draws:
            return
        self._allowance.charge(draws)
        buffer.gathering.note_batch(size, count_of([draw for draw in draws if draw.fresh]))
        served = draws + self.batcher.padding(session, draws)
        nbytes += sum(draw.nbytes for draw in served[len(draws) :])
        view.make_room_for_batch(nbytes, len(session.supply.batches) + 1)
        parts, schemas = lay_out(served, view.memory, self.schemas)
        self._batches += 1
        batch = ServedBatch(
            parts, draws, count_of(served), nbytes, view.clock(), measures=self._ranges.news_in(draws)
        )
        within_s = self.batcher.within_s(session, batch.samples, nbytes)
        yield session, BatchServed(self._batches, batch, schemas, scale, filled_share, within_s)


class ReplayAllowance:
    """Says whether a batch may be filled with replayed samples, because too few fresh ones are waiting.

    Each fresh sample that is used adds `training.max_replays` to the allowance, and each replayed sample that
    is served takes one away, whether its gradient counts or not. The allowance never exceeds that many passes
    over the reservoir, so that a busy stretch cannot save up to overfit a small one. A batch's usual
    `replay_share` is charged too, but never refused.

    The limit is on the mean, and not on each sample. Retiring each sample at a limit would retire the oldest
    first, and the reservoir would no longer be a uniform draw from the whole run.
    """

    def __init__(self, view: View, buffer: ReplayBuffer, batcher: Batcher) -> None:
        self._view, self._buffer, self._batcher = view, buffer, batcher
        self._allowance = 0.0
        self._credited = 0  # the fresh samples that have added to it
        self._had_fresh_at = 0  # the last version at which fresh samples were served, or might yet come
        self._used_by_all = 0  # the fresh samples that the whole run had used by then, in this era

    def note_shortage(self, session: TrainerSession) -> None:
        """Call when this trainer finds too few fresh samples, before asking `can_fill`."""
        assignment = self._view.assignment
        if assignment is None or not self._has_replays(session) or self._is_unlimited():
            return
        # Anybody's fresh samples count, or a trainer that comes back with the last would end the run alone.
        used_by_all = self._buffer.reservoir.eras[-1].samples[Use.REPLAY]
        if self._buffer.ready or not assignment.samples.last_samples or used_by_all != self._used_by_all:
            self._had_fresh_at, self._used_by_all = self._view.version, used_by_all
        self._settle()

    def can_fill(self, session: TrainerSession, form: dict[str, bytes] | None = None) -> bool:
        """Whether the reservoir and the allowance are enough for this trainer's next batch."""
        if not self._has_replays(session):
            return False
        ready = self._buffer.shapes.count(form) if form else self._buffer.ready
        lacking = min(self._batcher.usual_size(session) - ready, self._buffer.seen)
        is_recent = self._view.version <= self._had_fresh_at + DRAIN_VERSIONS
        return (
            self._is_unlimited()
            or self._buffer.undone.samples > 0
            or (is_recent and self._balance() >= lacking)
        )

    def _has_replays(self, session: TrainerSession) -> bool:
        buffer = self._buffer
        return buffer.seen > 0 and buffer.seen + buffer.ready >= min(2, self._batcher.usual_size(session))

    def _is_unlimited(self) -> bool:
        assignment = self._view.assignment
        return assignment is not None and assignment.samples.last_samples and assignment.samples.trains_on

    def charge(self, draws: list[Draw]) -> None:
        """Call for each batch that is served."""
        if any(draw.fresh for draw in draws):
            # I18: a drain's replays are counted from the last fresh samples, though they left no shortage.
            self._had_fresh_at = self._view.version
        self._settle()
        self._allowance -= sum(draw.hi - draw.lo for draw in draws if not (draw.fresh or draw.is_redone))

    def refund(self, draws: list[Draw]) -> None:
        """These were served, and not computed."""
        self._allowance += sum(draw.hi - draw.lo for draw in draws if not (draw.fresh or draw.is_redone))

    def _settle(self) -> None:
        self._allowance, self._credited = self._balance(), self._buffer.used

    def _balance(self) -> float:
        buffer, limit = self._buffer, self._view.config.training.max_replays
        return min(self._allowance + limit * (buffer.used - self._credited), limit * buffer.seen)
