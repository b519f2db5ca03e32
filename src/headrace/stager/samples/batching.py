"""Makes a batch out of the replay buffer: how large it is, and which samples it has. serving.py says when."""

import logging
import math
from bisect import bisect_left
from collections.abc import Callable
from dataclasses import replace
from random import Random

from headrace.core.dealing import dealable
from headrace.core.messages import HUNGRY_FILL
from headrace.core.settings.config import MB
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.speed import FEWEST_SAMPLES
from headrace.protocol.replica.supply import Supply
from headrace.protocol.round.times import LONGEST_BATCH_S
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import Draw, count_of, fits, without
from headrace.stager.samples.fatal_puts import FatalPuts
from headrace.stager.samples.packing import TOLERANCE, Mould, Packer
from headrace.stager.samples.replay_buffer import ReplayBuffer
from headrace.stager.samples.shortlist import LENGTH, MOST_PASSED_OVER, Shortlist
from headrace.stager.samples.trials import keep_tainted_apart
from headrace.stager.view import View

log = logging.getLogger(__name__)

TRIED = 0.7  # of a full batch: a trainer has been timed on about as much
OVERDRAW = 1.5  # times the room in a batch, so that a gap left by a large sample can be filled by small ones
MIN_SCALE = 1 / 16
MOST_SET_APART = 8  # batches, in the search for harmless samples: a suspect put may be most of the buffer
# Times a batch's usual time. With 1, a loop that stops by it could never show that batches now take longer.
LATEST = 1.05

Fits = Callable[[int, int], bool]  # whether a batch may have this many samples and bytes


class Batcher:
    """Cuts a batch to what its trainer asked for, and to what it can compute in the time that others take.

    A batch is limited by its samples, by its bytes and by its predicted time (replica/speed.py). Passing
    over the samples that do not fit would favour small ones. So whatever was drawn and did not fit goes first
    in the next batch: every sample that is drawn is used, a batch or two later at worst, whatever its size.
    Where sizes differ so much that batches would differ in time, those are packed instead (packing.py).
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
        self._batch_samples = 0  # in the latest batch, as a rule
        self._has_warned = False
        self.shortlist = Shortlist(buffer, view.config.training.replay_share)
        self.packer = Packer()

    def full_s(self, session: TrainerSession) -> float:
        """What this trainer would need for a usual batch that is not cut for time; 0 if that is not known."""
        samples = self._full_samples(session)
        return session.speed.cost.predict_s(samples, samples * self._mean_bytes()) if samples else 0.0

    def usual_size(self, session: TrainerSession) -> int:
        """About how many samples its next batch will have."""
        return max(
            min(session.supply.size, FEWEST_SAMPLES), round(self._full_samples(session) * self.scale(session))
        )

    def draw(
        self, session: TrainerSession, fill: bool = False, form: dict[str, bytes] | None = None
    ) -> tuple[list[Draw], int]:
        """A batch and its bytes. With `fill`, replays take the place of fresh samples that are lacking.

        `form` is for an exact batch among several shapes: the schemas of which there are enough.
        """
        buffer, target_s = self._buffer, self._view.assignment.round.batch_s if self._view.assignment else 0.0
        size, grace_s = session.supply.size, self._view.config.training.grace_ms / 1000
        # A shortlist pairs samples by size alone, but two shapes of one kind cannot share a batch.
        most = 1 if buffer.reservoir.reshaped_kinds else FEWEST_SAMPLES
        waiting: list[Draw] = []
        self._batch_samples = self.usual_size(session)
        if not self.packer.sizes.mean:
            self.packer.sizes.begin(self._mean_bytes(), buffer.ready, self._batch_samples)
        if not (mould := self._mould(session) if form is None else None):
            self.packer.close()
        if mould:
            self.shortlist.close()
            draws, waiting = self._pack(session, mould, fill)
        elif form is not None:
            self.shortlist.close()
            draws = buffer.top_up(self._draw_more(size, fill, self._view.host.random, form), size)
            buffer.shapes.end_turn(form)
        elif size <= most and self.shortlist.is_worthwhile(size, session.speed.cost, grace_s):
            draws = self._pick_like_the_others(session, fill)
        else:
            self.shortlist.close()
            draws = self._draw_enough(session, fill)
        is_alone = size > FEWEST_SAMPLES and form is None and not mould and _is_alone(draws)
        if is_alone and buffer.ready and len(draws) < LENGTH:
            draws += self._draw_others(size, fill, draws)  # or those that wait would shorten every batch
        draws = self._keep_apart(
            self._pair_first(draws, fill) if is_alone or size == FEWEST_SAMPLES else draws, session
        )
        draws = keep_tainted_apart(buffer, draws)

        least_bytes = MIN_SCALE * self._full_samples(session) * self._mean_bytes()

        room_bytes = self._room_bytes(session)
        if not self._has_warned and room_bytes < min(
            session.supply.size * self._mean_bytes(), session.supply.max_bytes or math.inf
        ):
            self._has_warned = True
            log.warning(
                "Batches are cut to %.1f MB, to fit in memory: raise staging.memory_mb", room_bytes / MB
            )

        def allowed(samples: int, nbytes: int) -> bool:
            if nbytes > room_bytes and samples > 1:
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
        predicted_s = session.speed.cost.predict_s(count_of(batch), nbytes) if batch else 0.0
        if not mould and self._is_too_long(session, predicted_s):
            batch, rest, nbytes = _first_fit(draws, in_time)
        if session.supply.shares > 1 and not session.supply.exact:
            batch, more = split(batch, most_for_a_team(batch, session.supply))
            rest, nbytes = more + rest, sum(draw.nbytes for draw in batch)
        self._carried = [buffer.spare(draw) if draw.passed_over else draw for draw in rest + waiting]
        buffer.give_back(self._carried)
        if buffer.fatal_puts.has_cases or any(draw.is_apart for draw in batch):
            buffer.fatal_puts.note_served(batch, session.trainer)
        return batch, nbytes

    def within_s(self, session: TrainerSession, samples: int, nbytes: int) -> float:
        """After how long the others would be waiting for this batch; 0 if unknown, or if it must be whole.

        A packed one must. If its large samples come first it seems late, and what is left is the small ones.
        """
        assignment, is_whole = self._view.assignment, session.supply.exact or self.packer.status
        if not (assignment and assignment.round.batch_s and samples) or is_whole:
            return 0.0
        if not (own_s := session.speed.cost.predict_s(samples, nbytes)):
            return 0.0
        usual_s = max(own_s, assignment.round.batch_s, session.supply.like_s)
        return min(max(LATEST * usual_s, usual_s + self._slack_s()), LONGEST_BATCH_S)

    def padding(self, session: TrainerSession, draws: list[Draw]) -> list[Draw]:
        """Repeats of a short batch's own samples, which make it exact if memory allows that."""
        if not (session.supply.exact and draws):
            return []
        missing = session.supply.size - count_of(draws)
        whole_bytes = sum(draw.nbytes for draw in draws) * session.supply.size / count_of(draws)
        if whole_bytes > self._room_bytes(session):
            return []
        repeats = [replace(draw, fresh=False, is_redone=False) for draw in draws]
        return split(repeats * -(-missing // count_of(draws)), missing)[0]

    def _take_carried(self) -> list[Draw]:
        return list(filter(self._buffer.take_again, self._carried))

    def _mould(self, session: TrainerSession) -> Mould | None:
        """None if its batches take about the same time as they are drawn, or cannot be packed."""
        supply, cost, assignment = session.supply, session.speed.cost, self._view.assignment
        if not (assignment and assignment.round.batch_s and cost.can_shrink) or supply.exact:
            return None
        usual, mean = self.usual_size(session), self._mean_bytes()
        if supply.size <= FEWEST_SAMPLES or self._buffer.has_unlike_shapes or not mean:
            return None
        spread_bytes = self.packer.sizes.spread(usual)
        spread_s = cost.predict_s(usual, usual * mean + spread_bytes) - cost.predict_s(usual, usual * mean)
        if spread_s <= self._slack_s():
            return None
        batch_s = assignment.round.batch_s
        limit_bytes = min(supply.max_bytes or math.inf, self._room_bytes(session))
        cut_bytes = max(cost.bytes_in(batch_s, usual), MIN_SCALE * self._full_samples(session) * mean)
        aim_bytes = min(limit_bytes, cut_bytes if self.scale(session) < 1 else supply.size * mean)
        most_bytes = min(limit_bytes, max(aim_bytes, cost.bytes_in(batch_s + self._slack_s() / 2, usual)))
        long_bytes = max(most_bytes, cost.bytes_in(batch_s + self._slack_s(), 1))
        return Mould(
            self.shortlist.trainers, usual, supply.size, aim_bytes, most_bytes, long_bytes, cost.predict_s
        )

    def _pack(self, session: TrainerSession, mould: Mould, fill: bool) -> tuple[list[Draw], list[Draw]]:
        """A batch, and the rest of the pool."""
        view, packer, buffer = self._view, self.packer, self._buffer

        def more(size: int, pool: list[Draw]) -> list[Draw]:
            return self._draw_others(size, fill, pool) if fill or buffer.ready else []

        assert view.assignment is not None
        max_age_s = view.config.drops.max_age_s
        is_long_due = bool(session.supply.like_s) or view.assignment.samples.last_samples
        is_long_due |= any(
            0 < max_age_s < 2 * (view.host.now() - x.block.born) for x in packer.long if x.fresh
        )
        batch, rest = packer.pack(self._take_carried(), mould, more, is_long_due)
        return batch, [buffer.spare(x, apart=True) if x.nbytes > mould.long_bytes else x for x in rest]

    def _pick_like_the_others(self, session: TrainerSession, fill: bool) -> list[Draw]:
        """Tops up the shortlist, and puts those samples first that take the right time."""
        shortlist, supply, assignment = self.shortlist, session.supply, self._view.assignment
        shortlist.is_ending = assignment is not None and assignment.samples.last_samples
        draws = self._take_carried()
        shortlist.find_spares(supply.size)
        for _ in range(LENGTH * shortlist.trainers):
            if not (shortlist.lacks(count_of(draws), supply.size) and (fill or self._buffer.ready)):
                break
            draws += shortlist.admit(self._draw_more(2, fill, self._view.host.random), supply.size)
        return shortlist.order(draws, supply.size, session.speed.cost, supply.like_s, self.full_s(session))

    def _draw_enough(self, session: TrainerSession, fill: bool) -> list[Draw]:
        size, usual = session.supply.size, self.usual_size(session)
        wanted = size if usual >= size else min(size, math.ceil(OVERDRAW * usual) + 1)
        draws = self._take_carried()
        if (missing := wanted - count_of(draws)) > 0:
            draws += self._draw_others(missing, fill, draws)
        return self._buffer.top_up(draws, wanted) if session.supply.exact else draws

    def _draw_others(self, size: int, fill: bool, draws: list[Draw]) -> list[Draw]:
        others = without(more := self._draw_more(size, fill, self._view.host.random), draws)
        self._buffer.owe_replays(count_of(more) - count_of(others))  # a batch has no replay twice
        return others

    def _pair_first(self, draws: list[Draw], fill: bool) -> list[Draw]:
        """Where a kind has several shapes, a sample that has no partner yet waits for one, within limits."""
        while not (pair := _first_pair(draws)) and self._buffer.ready and len(draws) < LENGTH:
            if not (more := self._draw_more(FEWEST_SAMPLES, fill, self._view.host.random)):
                break
            draws += more
        if not pair or (pair[0] and draws[0].passed_over > MOST_PASSED_OVER):
            return draws
        for waiting in draws[: pair[0]]:
            waiting.passed_over += 1
        return [draws[at] for at in sorted(range(len(draws)), key=lambda at: at not in pair)]

    def _keep_apart(self, draws: list[Draw], session: TrainerSession) -> list[Draw]:
        """Leaves one of the samples that may have killed trainers, and draws others for the rest.

        It leaves nothing if there are no others, and no trial is due (fatal_puts.py).
        """
        puts = self._buffer.fatal_puts
        kept, apart = _set_apart(draws, puts)
        if not apart:
            return draws
        is_full = self._buffer.fill > HUNGRY_FILL  # before the search, which empties it for a moment

        def lacks_a_new_trial() -> bool:
            fresh = [draw for draw in apart if draw.fresh]
            return bool(fresh) and all(map(puts.has_failed, fresh))

        while self._buffer.ready and (
            missing := max(count_of(draws) - count_of(kept) - 1, int(lacks_a_new_trial()))
        ):
            if count_of(apart) > MOST_SET_APART * count_of(draws) or not (more := self._buffer.draw(missing)):
                break
            harmless, others = _set_apart(more, puts)
            kept, apart = kept + harmless, apart + others

        def turn(draw: Draw) -> tuple[bool, bool, int, bool, int]:
            _, _, died = next(deaths.counts(draw.block.deaths, draw.lo, draw.hi))
            waits, failures = puts.turn(draw, session.trainer)
            # A drain waits for the fresh ones. But a replay is likelier to give the control that they need.
            return waits, draw.fresh != puts.has_control, failures, puts.has_failed(draw), died

        apart.sort(key=turn)
        most, assignment = 1 if kept else FEWEST_SAMPLES, self._view.assignment
        is_resting, is_ending = turn(apart[0])[0], bool(assignment and assignment.samples.last_samples)
        if (is_resting or not puts.has_control) and count_of(kept) >= min(FEWEST_SAMPLES, count_of(draws)):
            most = 0
        # Its put is to wait, unless nothing more will come. A full buffer takes the keep rate to nothing.
        elif is_resting and not (is_ending or is_full):
            most, apart, kept = 0, apart + kept, []
        put = apart[0].span.put
        apart.sort(key=lambda draw: draw.span.put != put)
        first, rest, _ = _first_fit(apart, lambda samples, _: samples <= most)
        if first:  # any other fresh sample may be one that kills
            fresh, kept = [draw for draw in kept if draw.fresh], [draw for draw in kept if not draw.fresh]
            company, fresh = split(fresh, 0 if kept else 1)
            kept, rest = kept + company, rest + fresh
        self._buffer.give_back(rest)
        return [
            replace(draw, is_apart=puts.has_control or (is_ending and draw.fresh)) for draw in first
        ] + kept

    def _draw_more(
        self, size: int, fill: bool, random: Random, form: dict[str, bytes] | None = None
    ) -> list[Draw]:
        """In random order, so that what is left over is as often fresh as the rest."""
        draws = self._buffer.draw(size, fill, form)
        random.shuffle(draws)
        self.shortlist.note_drawn(draws)
        self.packer.sizes.note(draws, self._batch_samples)
        return draws

    def _mean_bytes(self) -> float:
        buffer, assignment = self._buffer, self._view.assignment
        agreed = assignment.round.sample_bytes if assignment and self.packer.status else 0.0
        return agreed or self.packer.sizes.mean or buffer.ready_bytes / max(1, buffer.ready)

    def _full_samples(self, session: TrainerSession) -> float:
        if not (mean := self._mean_bytes()):
            return session.supply.size
        asked = max(1.0, session.supply.max_bytes / mean) if session.supply.max_bytes else math.inf
        return min(session.supply.size, asked, max(FEWEST_SAMPLES, self._room_bytes(session) / mean))

    def _is_too_long(self, session: TrainerSession, predicted_s: float) -> bool:
        view, cost = self._view, session.speed.cost
        if view.assignment is None or not view.assignment.round.batch_s or not cost.can_shrink:
            return False
        if session.supply.exact:
            return False
        # A joiner's first batches are halves. Cut on a guess from those, it would never be timed on a whole.
        if cost.most_bytes < TRIED * self._full_samples(session) * self._mean_bytes():
            predicted_s = min(predicted_s, cost.largest_s)
        return predicted_s > view.assignment.round.batch_s + self._slack_s()

    def _slack_s(self) -> float:
        """A batch that would take so much too long is left whole."""
        view = self._view
        batch_s = view.assignment.round.batch_s if view.assignment else 0.0
        return max(TOLERANCE * batch_s, view.config.training.grace_ms / 1000)

    def scale(self, session: TrainerSession) -> float:
        """The share of a full batch that this trainer can compute in time."""
        assignment, full_s = self._view.assignment, self.full_s(session)
        if assignment is None or not self._is_too_long(session, full_s):
            return 1.0
        return max(
            MIN_SCALE, float((assignment.round.batch_s / full_s) ** (1 / session.speed.cost.elasticity))
        )


def most_for_a_team(draws: list[Draw], supply: Supply) -> int:
    """How many of these samples can be dealt so that each share keeps to its limits, and to the floor."""
    count, size = count_of(draws), supply.size // supply.shares
    if size == FEWEST_SAMPLES < count:
        count -= count % size
    if not supply.max_bytes:
        return count
    sizes = [replace(draw, lo=at, hi=at + 1).nbytes for draw in draws for at in range(draw.lo, draw.hi)]
    return dealable(sizes[:count], supply.shares, size, supply.max_bytes // supply.shares)


def _is_alone(draws: list[Draw]) -> bool:
    """Whether the first sample can share its batch with none of the others."""
    return bool(draws) and _first_pair(draws)[:1] != (0,)


def _first_pair(draws: list[Draw]) -> tuple[int, ...]:
    """The places of the first two different samples that can share a batch."""
    for at, first in enumerate(draws):
        if first.hi - first.lo > 1:
            return (at,)
        for then, second in enumerate(draws[at + 1 :], at + 1):
            if (
                fits(second.block, dict([first.block.shape]))
                and first.span != replace(second, hi=second.lo + 1).span
            ):
                return at, then
    return ()


def _set_apart(draws: list[Draw], puts: FatalPuts) -> tuple[list[Draw], list[Draw]]:
    """The samples that may share a batch, and those that may have killed (deaths.py)."""
    usual: list[Draw] = []
    apart: list[Draw] = []
    for draw in draws:
        is_suspect = puts.is_suspect(draw)
        if not (draw.block.deaths or is_suspect):
            usual.append(draw)
            continue
        for lo, hi, count in deaths.counts(draw.block.deaths, draw.lo, draw.hi):
            is_apart = is_suspect or count >= deaths.SERVED_APART
            (apart if is_apart else usual).append(replace(draw, lo=lo, hi=hi, is_apart=False))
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
            count = longest_start(draw, samples, nbytes, may_have)
            rest.append(replace(draw, lo=draw.lo + count))
            if not count:
                continue
            draw = replace(draw, hi=draw.lo + count)
            size = draw.nbytes
        taken.append(draw)
        samples, nbytes = samples + count, nbytes + size
    return taken, rest, nbytes


def split(draws: list[Draw], samples: int) -> tuple[list[Draw], list[Draw]]:
    """The first so many samples, and the rest."""
    first, rest = [], []
    for draw in draws:
        at = min(draw.hi, draw.lo + samples)
        samples -= at - draw.lo
        if at > draw.lo:
            first.append(replace(draw, hi=at))
        if at < draw.hi:
            rest.append(replace(draw, lo=at))
    return first, rest


def longest_start(draw: Draw, samples: int, nbytes: int, may_have: Fits) -> int:
    def too_many(count: int) -> bool:
        return not may_have(samples + count, nbytes + replace(draw, hi=draw.lo + count).nbytes)

    return bisect_left(range(1, draw.hi - draw.lo), True, key=too_many)
