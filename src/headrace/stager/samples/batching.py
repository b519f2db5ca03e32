"""Makes batches out of the replay buffer: when a trainer is served one, how large, and with how many replays.

`BatchServer` chooses the moment, `Batcher` the size, and `ReplayAllowance` limits the replays.
"""

import logging
import math
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from random import Random

from headrace.core.config import MB
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import BatchServed, ServedBatch
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import Draw, fits, lay_out
from headrace.stager.samples.ranges import FieldRanges
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.unseen_queue import MOST_OPEN
from headrace.stager.view import View

log = logging.getLogger(__name__)

TOLERANCE = 0.1  # a batch that would take this share too long is left whole, since predictions err as much
OVERDRAW = 1.5  # times the room in a batch, so that a gap left by a large sample can be filled by small ones
FEWEST_SAMPLES = 2  # however long they take, since BatchNorm refuses one
SMOOTHING = 0.05
MIN_SCALE = 1 / 16
SHORT_BATCH_AFTER_S = 1.0
MIXED_AFTER_S = 0.7  # time for a handover to begin: see keeper/flow/balance.py
STOCKED, STOCKED_AFTER_S = 0.7, 1.5  # of what the others hold; and time for a handover to bring that
# Without replays, the last versions of a drain would come from one or two trainers, and be noisier than the
# rest. With no end to them, rounds of replays would outrun a slow trainer that holds the last fresh samples.
DRAIN_VERSIONS = 24

Fits = Callable[[int, int], bool]  # whether a batch may have this many samples and bytes


class BatchServer:
    """Serves the trainers that want a batch, the one that has waited longest first."""

    def __init__(self, view: View, buffer: ReplayBuffer) -> None:
        self._view, self._buffer = view, buffer
        self.batcher = Batcher(view, buffer, lambda each: view.most_batch_bytes(len(each.supply.batches) + 1))
        self._allowance = ReplayAllowance(view, buffer, self.batcher)
        self._batches, self._ranges = 0, FieldRanges()
        self._empty_at = 0.0  # when the buffer was last seen with nothing to serve

    def serve(self, sessions: Iterable[TrainerSession]) -> Iterator[tuple[TrainerSession, BatchServed]]:
        view, buffer, now = self._view, self._buffer, self._view.clock()
        if not buffer.ready:
            self._empty_at = now
        if view.assignment is None or view.closing or view.event_buffer.full:
            return
        hungry = [session for session in sessions if session.is_hungry(view.facts, now)]
        if hungry:  # a block may have arrived too old, or have aged in a pause, since the last tick
            buffer.expire(view.host.now())
        for session in sorted(hungry, key=lambda session: session.supply.wanted_at):
            waited_s = now - max(session.supply.wanted_at, self._empty_at)
            if not self._batches and self._awaits_a_mix(waited_s):
                return
            is_due = (
                waited_s > SHORT_BATCH_AFTER_S or view.assignment.samples.last_samples or buffer.fill > 0.5
            )
            is_enough = buffer.ready >= buffer.fresh_in(self.batcher.usual_size(session))
            takes_few, is_idle = buffer.ready > 0 and is_due, self._would_stand_idle(session)
            if is_enough or (takes_few and not is_idle):
                yield session, self._draw(session, fill=False)
                continue
            self._allowance.note_shortage(session)
            if self._allowance.can_fill(session):
                if is_idle:
                    yield session, self._draw(session, fill=True)
            elif takes_few:
                yield session, self._draw(session, fill=False)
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

    def _awaits_a_mix(self, waited_s: float) -> bool:
        """The first blocks to reach a stager are all from one region, however many they are.

        So it waits for more, and if the others have a stock, for its part of that.
        """
        assert self._view.assignment is not None
        stocking, buffer = self._view.assignment.samples.stocking, self._buffer
        intake = stocking.intakes.get(self._view.me, math.inf)  # the leader may not know of our trainer yet
        if stocking.level_s and buffer.ready_bytes < STOCKED * stocking.level_s * intake:
            return waited_s < STOCKED_AFTER_S
        return buffer.blocks < MOST_OPEN and waited_s < MIXED_AFTER_S

    def _would_stand_idle(self, session: TrainerSession) -> bool:
        """Fresh samples may yet come, so replays take their place only when this holds."""
        # A miss gives a trainer its turn back (replica/session.py), so it waits for no version (I18).
        return session.submitted_on < self._view.version and not session.is_computing

    def _draw(self, session: TrainerSession, fill: bool) -> BatchServed:
        view, buffer = self._view, self._buffer
        wanted = buffer.fresh_in(self.batcher.usual_size(session))
        filled_share, scale = 1 - buffer.ready / wanted if fill else 0.0, self.batcher.scale(session)
        draws, nbytes = self.batcher.draw(session, fill)
        self._allowance.charge(draws)
        view.make_room_for_batch(nbytes, len(session.supply.batches) + 1)
        parts, schemas = lay_out(draws, view.memory, buffer.schemas)
        self._batches += 1
        batch = ServedBatch(
            parts, draws, _count(draws), nbytes, view.clock(), measures=self._ranges.news_in(draws)
        )
        return BatchServed(self._batches, batch, schemas, scale, filled_share)


class Batcher:
    """Cuts a batch to what its trainer asked for, and to what it can compute in the time that others take.

    A batch is limited by its samples, by its bytes and by its predicted time (replica/speed.py). Passing
    over the samples that do not fit would favour small ones. So whatever was drawn and did not fit goes first
    in the next batch: every sample that is drawn is used, a batch or two later at worst, whatever its size.
    """

    def __init__(
        self,
        view: View,
        buffer: ReplayBuffer,
        room_bytes: Callable[[TrainerSession], float] = lambda _: math.inf,
    ) -> None:
        """`room_bytes` gives what the node's memory allows a trainer's next batch."""
        self._view, self._buffer, self._room_bytes = view, buffer, room_bytes
        self._carried: list[Draw] = []  # fresh ones are back in the buffer, and may be evicted meanwhile
        self._sample_bytes = 0.0  # on average, of those drawn lately
        self._has_warned = False

    def full_s(self, session: TrainerSession) -> float:
        """What this trainer would need for a usual batch that is not cut for time; 0 if that is not known."""
        samples = self._full_samples(session)
        return session.speed.cost.predict_s(samples, samples * self._mean_bytes()) if samples else 0.0

    def usual_size(self, session: TrainerSession) -> int:
        """About how many samples its next batch will have."""
        return max(
            min(session.supply.size, FEWEST_SAMPLES), round(self._full_samples(session) * self.scale(session))
        )

    def draw(self, session: TrainerSession, fill: bool = False) -> tuple[list[Draw], int]:
        """A batch and its bytes. With `fill`, replays take the place of fresh samples that are lacking."""
        buffer, target_s = self._buffer, self._view.assignment.round.batch_s if self._view.assignment else 0.0
        usual = self.usual_size(session)
        draws = [draw for draw in self._carried if buffer.take_again(draw)]
        wanted = (
            session.supply.size
            if usual >= session.supply.size
            else min(session.supply.size, math.ceil(OVERDRAW * usual) + 1)
        )
        if (missing := wanted - _count(draws)) > 0:
            draws += self._draw_more(missing, fill, self._view.host.random)
        draws = self._keep_apart(draws)

        least_bytes = MIN_SCALE * self._full_samples(session) * self._sample_bytes

        room_bytes = self._room_bytes(session)
        if not self._has_warned and room_bytes < min(
            session.supply.size * self._sample_bytes, session.supply.max_bytes or math.inf
        ):
            self._has_warned = True
            log.warning(
                "Batches are cut to %.1f MB, to fit in memory: raise staging.memory_mb", room_bytes / MB
            )

        def allowed(samples: int, nbytes: int) -> bool:
            if nbytes > room_bytes and samples > FEWEST_SAMPLES:
                return False
            return samples <= session.supply.size and (
                samples == 1 or not session.supply.max_bytes or nbytes <= session.supply.max_bytes
            )

        def in_time(samples: int, nbytes: int) -> bool:
            small = samples <= FEWEST_SAMPLES or nbytes < least_bytes
            return allowed(samples, nbytes) and (
                small or session.speed.cost.predict_s(samples, nbytes) <= target_s
            )

        batch, rest, nbytes = _first_fit(draws, allowed)
        if batch and self._is_too_long(session, session.speed.cost.predict_s(_count(batch), nbytes)):
            batch, rest, nbytes = _first_fit(draws, in_time)
        self._carried = rest
        buffer.give_back(rest)
        return batch, nbytes

    def _keep_apart(self, draws: list[Draw]) -> list[Draw]:
        """Leaves one of the samples that two trainers have died with, and draws others for the rest."""
        kept, apart = _set_apart(draws)
        if not apart:
            return draws
        while (missing := _count(draws) - _count(kept) - 1) > 0 and self._buffer.ready:
            if not (more := self._buffer.draw(missing)):
                break
            harmless, others = _set_apart(more)
            kept, apart = kept + harmless, apart + others
        most = 1 if kept else FEWEST_SAMPLES
        first, rest, _ = _first_fit(apart, lambda samples, _: samples <= most)
        self._buffer.give_back(rest)
        return first + kept

    def _draw_more(self, size: int, fill: bool, random: Random) -> list[Draw]:
        """In random order, so that what is left over is as often fresh as the rest."""
        draws = self._buffer.draw(size, fill)
        random.shuffle(draws)
        if draws:
            mean = sum(draw.nbytes for draw in draws) / _count(draws)
            self._sample_bytes = (1 - SMOOTHING) * (self._mean_bytes() or mean) + SMOOTHING * mean
        return draws

    def _mean_bytes(self) -> float:
        buffer = self._buffer
        return self._sample_bytes or buffer.ready_bytes / max(1, buffer.ready)

    def _full_samples(self, session: TrainerSession) -> float:
        if not (mean := self._mean_bytes()):
            return session.supply.size
        asked = max(1.0, session.supply.max_bytes / mean) if session.supply.max_bytes else math.inf
        return min(session.supply.size, asked, max(FEWEST_SAMPLES, self._room_bytes(session) / mean))

    def _is_too_long(self, session: TrainerSession, predicted_s: float) -> bool:
        view = self._view
        if view.assignment is None or not view.assignment.round.batch_s or not session.speed.cost.can_shrink:
            return False
        slack_s = max(TOLERANCE * view.assignment.round.batch_s, view.config.training.grace_ms / 1000)
        return predicted_s > view.assignment.round.batch_s + slack_s

    def scale(self, session: TrainerSession) -> float:
        """The share of a full batch that this trainer can compute in time."""
        assignment, full_s = self._view.assignment, self.full_s(session)
        if assignment is None or not self._is_too_long(session, full_s):
            return 1.0
        return max(
            MIN_SCALE, float((assignment.round.batch_s / full_s) ** (1 / session.speed.cost.elasticity))
        )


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

    def note_shortage(self, session: TrainerSession) -> None:
        """Call when this trainer finds too few fresh samples, before asking `can_fill`."""
        assignment = self._view.assignment
        if assignment is None or not self._has_replays(session) or self._is_unlimited():
            return
        if self._buffer.ready or not assignment.samples.last_samples:
            self._had_fresh_at = self._view.version
        self._settle()

    def can_fill(self, session: TrainerSession) -> bool:
        """Whether the reservoir and the allowance are enough for this trainer's next batch."""
        if not self._has_replays(session):
            return False
        lacking = min(self._batcher.usual_size(session) - self._buffer.ready, self._buffer.seen)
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

    def _settle(self) -> None:
        self._allowance, self._credited = self._balance(), self._buffer.used

    def _balance(self) -> float:
        buffer, limit = self._buffer, self._view.config.training.max_replays
        return min(self._allowance + limit * (buffer.used - self._credited), limit * buffer.seen)


def _set_apart(draws: list[Draw]) -> tuple[list[Draw], list[Draw]]:
    """The samples that may share a batch, and the fresh ones that may have killed (deaths.py)."""
    usual: list[Draw] = []
    apart: list[Draw] = []
    for draw in draws:
        if not (draw.fresh and draw.block.deaths):
            usual.append(draw)
            continue
        for lo, hi, count in deaths.counts(draw.block.deaths, draw.lo, draw.hi):
            is_apart = count >= deaths.SERVED_APART
            (apart if is_apart else usual).append(replace(draw, lo=lo, hi=hi, is_apart=is_apart))
    return usual, apart


def _first_fit(draws: list[Draw], may_have: Fits) -> tuple[list[Draw], list[Draw], int]:
    """Takes as much of each draw in turn as fits. Returns the batch, the rest, and the batch's bytes."""
    taken: list[Draw] = []
    rest: list[Draw] = []
    samples = nbytes = 0
    schemas: dict[str, bytes] = {}
    for draw in draws:
        count, size = draw.hi - draw.lo, draw.nbytes
        if not fits(draw.block, schemas):
            rest.append(draw)
            continue
        if not may_have(samples + count, nbytes + size):
            count = _longest_start(draw, samples, nbytes, may_have)
            rest.append(replace(draw, lo=draw.lo + count))
            if not count:
                continue
            draw = replace(draw, hi=draw.lo + count)
            size = draw.nbytes
        taken.append(draw)
        samples, nbytes = samples + count, nbytes + size
    return taken, rest, nbytes


def _longest_start(draw: Draw, samples: int, nbytes: int, may_have: Fits) -> int:
    def too_many(count: int) -> bool:
        return not may_have(samples + count, nbytes + replace(draw, hi=draw.lo + count).nbytes)

    return bisect_left(range(1, draw.hi - draw.lo), True, key=too_many)


def _count(draws: list[Draw]) -> int:
    return sum(draw.hi - draw.lo for draw in draws)
