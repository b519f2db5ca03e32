"""The replay buffer: unseen samples, and a reservoir of seen ones, each bounded in bytes.

Both hold whole blocks. unseen_buffer.py keeps and drops the unseen ones.
The reservoir is a uniform draw from the whole run (reservoir.py). A batch takes a few samples from each of
many blocks, in proportion to their sizes: a block may have one sample or thousands, and it is the samples
that must have equal chances.
"""

from collections.abc import Callable
from random import Random
from typing import Self

from headrace.core.messages.samples import Death
from headrace.core.settings.config import Config
from headrace.core.settings.memory_budget import USUAL_NODE_BYTES, Models, divide_trainer_node
from headrace.core.stored.eras import Use
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.stored.records import Reason
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import Draw, count_of
from headrace.stager.samples.non_finite import Strikes
from headrace.stager.samples.replay_mix import ReplayMix
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import rounded
from headrace.stager.samples.shapes import Gathering
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.samples.unseen_buffer import UnseenBuffer
from headrace.stager.samples.unseen_queue import MIX


class ReplayBuffer(UnseenBuffer):
    def __init__(
        self, config: Config, random: Random, drop: Callable[[Draw, Reason], None], former: Self | None = None
    ) -> None:
        """It takes over the used samples of a `former` one, which is not to be used again."""
        super().__init__(config, random, drop)
        usual = divide_trainer_node(config, USUAL_NODE_BYTES, Models())  # until `resize`
        self.reservoir = Reservoir(Use.REPLAY, usual.reservoir_bytes, random)
        self.undone, self._reservoir_bytes = UndoneSamples(self.reservoir, MIX, random), usual.reservoir_bytes
        self.strikes = Strikes()
        if former:
            self.reservoir, self.undone, self.strikes = former.reservoir, former.undone, former.strikes
            self._weights = former._weights
            self._weights.let_waiting_go()
        self._mix = ReplayMix(self.reservoir, self.undone, (self.queue, self._arrears), random)
        self._replays_owed = 0.0  # for batches that replays did not fit; negative after one of replays alone
        self.used = 0  # fresh samples, ever
        self.fresh_used = 0.0  # for the intake. Of a shortlist's, which are fresh by fits, their due share.
        self.gathering = Gathering(self.shapes)

    @property
    def nbytes(self) -> int:
        return self._unseen.nbytes + self.reservoir.nbytes + self.undone.nbytes

    @property
    def seen(self) -> int:
        """The samples that can take a replay's place."""
        return self.reservoir.samples + self.undone.samples

    @property
    def reservoir_fill(self) -> float:
        return (self.reservoir.nbytes + self.undone.nbytes) / self._reservoir_bytes

    @property
    def has_unlike_shapes(self) -> bool:
        """Whether some samples of a kind that are here cannot share a batch."""
        shapes = self.shapes.samples
        return len(dict(shapes.keys())) < len(shapes) or bool(self.reservoir.reshaped_kinds)

    def resize(self, unseen_bytes: float, reservoir_bytes: float) -> None:
        self._unseen.capacity, self._reservoir_bytes = unseen_bytes, reservoir_bytes
        self._evict_overflow()
        self.undone.shrink(reservoir_bytes)
        self._shrink_reservoir()

    def _shrink_reservoir(self) -> None:
        self.reservoir.capacity = max(1.0, self._reservoir_bytes - self.undone.nbytes)
        self.reservoir.shrink()

    def reweigh(self, backlog_before: float | None) -> None:
        """Under overload, give the time of the latest put that has joined the backlog, or minus infinity."""
        before = None if backlog_before is None else max(backlog_before, self._stalled_until)
        self.reservoir.reweigh(self._weights.weigh(before), self._weights.has_lost, self._weights.loads)

    def fresh_in(self, size: int) -> int:
        """How many fresh samples must wait for a batch of this size to be whole."""
        return size - int(size * self._config.training.replay_share)

    def draw(self, size: int, fill: bool = False, form: dict[str, bytes] | None = None) -> list[Draw]:
        """A batch, in which each kind has a single schema. Its fresh samples have those in `form`.

        Its replays are `replay_share` of it, rounded up or down at the right odds.
        If fresh samples are short it is smaller, or with `fill` has replayed ones in their place.
        """
        schemas = dict(form or {})
        share = self._config.training.replay_share
        if draws := self._mix.own_batch(size, 1.0 if fill else share):
            self._replays_owed -= 0 if fill else (1 - share) * count_of(draws)
            return draws
        due = rounded(self._random, max(0.0, size * share + self._replays_owed))
        ahead = max(0.0, -size * share - self._replays_owed)
        replays = min(size, due)
        if replays == size > self.seen:  # a batch with nothing fresh must at least be whole
            replays -= 1
        draws = self.draw_fresh(size - replays, schemas)
        if (fresh := count_of(draws)) < size - replays:
            replays = (
                size - fresh
                if fill
                else min(size - fresh, rounded(self._random, fresh * share / (1 - share)))
            )
        draws += self._mix.draw(replays, size, schemas)
        replayed = count_of(draws) - fresh
        # While there is little to replay the batch is short, but not of one sample: BatchNorm refuses that.
        draws += self.draw_fresh(max(0, min(2, size) - count_of(draws)), schemas)
        if (
            count_of(draws) == replayed == 1 < size
            and not draws[0].is_redone
            and self.reservoir.reshaped_kinds
        ):
            replayed = count_of(draws := self.reservoir.draw_shape(draws[0].block.shape, 2, MIX) or draws)
        if replayed < min(replays, self.seen):
            # Its share is of what it has, not of `size`, or misfits could keep fresh samples out for ever.
            self._replays_owed = due - share * (size - count_of(draws)) - replayed
        else:
            self._replays_owed = max(0, due - size) - ahead - max(0, replayed - replays) * (1 - share)
        return draws

    def top_up(self, draws: list[Draw], size: int) -> list[Draw]:
        """Makes a batch up to this size with other samples of its shapes, as far as there are any."""
        schemas = dict(draw.block.shape for draw in reversed(draws))  # the first of each kind decides
        while more := self.draw_fresh(max(0, size - count_of(draws)), schemas):
            draws = draws + more
        return self._mix.top_up(draws, size, schemas)

    def mark_used(self, draws: list[Draw], version: int) -> None:
        era = self.reservoir.era_of(version)
        self._acquit(draws)
        for draw in self._settle(draws) + [draw for draw in draws if draw.is_redone]:
            block, count = draw.block, draw.hi - draw.lo
            self.reservoir.sweeps.apply(block)
            if self._config.training.replay_share:
                block.uses.extend((version, draw.lo, draw.hi))
                self.reservoir.note_seen(
                    block, draw.lo, draw.hi, era if draw.fresh else block.era, draw.fresh
                )
            block.used_in, self.used = version, self.used + count
            if draw.fresh:
                block.used += count
                block.stands_for += count / draw.chance
        for draw in draws:
            share = 1 - self._config.training.replay_share if draw.passed_over else draw.fresh
            self.fresh_used += share * (draw.hi - draw.lo)
        self._shrink_reservoir()

    def _acquit(self, draws: list[Draw]) -> None:
        """A gradient has been applied with these, which ends all that was held against them."""
        self.strikes.note_applied(draws)
        self.fatal_puts.note_applied(draws)
        for draw in draws:
            if (block := draw.block).deaths or block.refusals:
                block.deaths = deaths.without(block.deaths, draw.lo, draw.hi)
                block.refusals = deaths.without(block.refusals, draw.lo, draw.hi)

    def forget(self, steps: ForgottenSteps) -> None:
        """The reservoir must follow."""
        super().forget(steps)
        self.undone.forget(steps)

    def forget_used_after(self, version: int, is_sure: bool = True) -> None:
        """Forget the uses after this version, which the ledger now calls rolled back: see undone.py."""
        self.undone.erase_after(version, is_sure)

    def give_back(self, draws: list[Draw]) -> None:
        for draw in draws:
            if draw.is_redone:
                self.undone.put(draw.block, [(draw.lo, draw.hi)])
        for draw in self._settle(draws):
            block = draw.block
            if block.priority >= self._threshold(block):  # it was evicted meanwhile, or would have been
                was_full = block.priority >= self._overflows.lowest_since(block.thinnings)
                self._drop(draw, Reason.BUFFER_FULL if was_full else Reason.THINNED)
                continue
            block.unseen.append((draw.lo, draw.hi))
            self._count_ready(block, draw.hi - draw.lo)
            self._add_unseen(block)

    def give_back_in_doubt(self, draws: list[Draw]) -> None:
        """They may be in a version, so none may come as fresh again (I13)."""
        for draw in (each for each in draws if each.is_redone):
            draw.block.is_carried = True
            self.give_back([draw])

    def owe_replays(self, samples: int) -> None:
        """So many that were drawn will not be served."""
        self._replays_owed += samples * (1 - self._config.training.replay_share)

    def take_again(self, draw: Draw) -> bool:
        """Draw exactly what was given back a moment ago. False if those samples are no longer to be had."""
        block = draw.block
        if draw.is_redone:
            return self.undone.take_again(draw)
        if not draw.fresh:
            return self.reservoir.has(draw)
        if (draw.lo, draw.hi) not in block.unseen:
            return False
        block.unseen.remove((draw.lo, draw.hi))
        block.unseen.append((draw.lo, draw.hi))
        draw.fresh_chance = self._take(block, draw.hi - draw.lo).fresh_chance
        return True

    def discard(self, draws: list[Draw], reason: Reason) -> None:
        if reason is Reason.NON_FINITE:
            self.fatal_puts.note_settled(draws)
            draws, again, withheld = self.strikes.note_refusal(draws)
            self.give_back(again)
            for draw in withheld:
                self.undone.withhold(draw)
        for draw in draws:
            if draw.is_redone:
                self.undone.set_aside(draw)
        for draw in self._settle(draws):
            self._drop(draw, reason)

    def note_death(self, draws: list[Draw], trainer: int) -> None:
        """These have been given back. A replayed sample keeps its fate, and is only replayed no more."""
        before = self.fatal_puts.deaths_in_a_row
        self.fatal_puts.note_other_death(draws, trainer)
        is_indiscriminate = self.fatal_puts.deaths_in_a_row >= deaths.INDISCRIMINATE
        if is_indiscriminate and before < deaths.INDISCRIMINATE:
            self._acquit_all()
        for draw in sorted(draws, key=lambda draw: draw.lo):
            block = draw.block
            if draw.is_apart or not is_indiscriminate:
                _count_death(draw, trainer)
            self.queue.note_death(block)
            self.fatal_puts.note_death(draw)
            if all(count < deaths.FATAL for _, _, count in deaths.counts(block.deaths, draw.lo, draw.hi)):
                continue
            if draw.fresh and block in self._unseen:
                self._drop_fatal(block)
                self.fatal_puts.name(block.span.put)
            elif draw.is_redone:
                self.undone.set_aside(draw)
            elif not draw.fresh:
                self.undone.withhold(draw)
        self._remove_fatal_puts(draws)

    def _remove_fatal_puts(self, draws: list[Draw]) -> None:
        """Those that a death with these samples has convicted."""
        puts = self.fatal_puts
        if any(draw.fresh and puts.is_fatal(draw.block) for draw in draws):
            self._begin(self._evict_fatal())
        if fatal := puts.take_fatal_replays():
            self.undone.withhold_all(lambda block: not fatal.isdisjoint(puts.accused(block, fresh=False)))

    def _acquit_all(self) -> None:
        """The unseen samples. Their puts stay suspects, so the deaths still end if they are guilty."""
        for block in self._unseen.blocks:
            for lo, hi in block.unseen if block.deaths else ():
                block.deaths = deaths.without(block.deaths, lo, hi)

    def _settle(self, draws: list[Draw]) -> list[Draw]:
        fresh = [draw for draw in draws if draw.fresh]
        self.served -= count_of(fresh)
        self.fatal_puts.note_settled(draws)
        return fresh


def _count_death(draw: Draw, trainer: int) -> None:
    block = draw.block
    for lo, hi, count in list(deaths.counts(block.deaths, draw.lo, draw.hi)):
        # A batch that was taken back from several trainers in turn dies with them all, undivided.
        if count < deaths.SERVED_APART or draw.is_apart:
            block.deaths = deaths.noted(block.deaths, Death(lo, hi, trainer))
