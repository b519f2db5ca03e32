"""The held-out samples that a stager keeps, and its side of an evaluation: samples out, and a loss back.

They never enter the replay buffer, which is all that batches are drawn from and blocks are handed on from.
Their fate is final as they arrive. A fair draw from the whole run stays (held_out.py), and
letting one go is not a drop.

An evaluation is a new draw, in as many batches as it takes to have enough samples. After a checkpoint it also
has the samples of an earlier one, so that checkpoints can be compared (panels.py).

One may kill whoever evaluates it (deaths.py). Those that two trainers have died with count in no score until
each has had a *trial*: an evaluation of that sample alone, after the real one. One that a third trainer dies
with is never lent again.

A replica may have gone wrong without knowing it yet, so its score waits for the vote on its version.
"""

import logging
import math
from dataclasses import dataclass, field
from functools import reduce
from itertools import compress
from typing import Self
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Columns
from headrace.core.messages import BatchRef, EvalBatch, EvalLoss, KeptScores, WantEvalBatch
from headrace.core.messages.samples import Death
from headrace.core.monitoring.measures import Means
from headrace.core.samples import MAX_COUNT, Holdout, Span
from headrace.core.stored.eras import Portion, gathered, united
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.stored.records import Evaluated, HeldOut
from headrace.protocol.replica.session import TrainerSession
from headrace.stager.samples import deaths
from headrace.stager.samples.batching import longest_start, most_for_a_team, split
from headrace.stager.samples.blocks import Draw, StoredBlock, count_of, lay_out
from headrace.stager.samples.held_out import HeldOutReservoir
from headrace.stager.samples.non_finite import Strikes
from headrace.stager.samples.panels import Panel, Panels
from headrace.stager.samples.spoilt_scores import SpoiltScores
from headrace.stager.view import View

LEAST_SCORED = 16  # samples, by all trainers together: see journal/comparing-checkpoints.md
LEAST_HELD = 4 * LEAST_SCORED  # that a stager makes room for, so that evaluations differ
MOST_PARTS = 64  # of an evaluation; each costs a little Python at both ends
DIGESTS_KEPT = 256  # versions; the leader and the ledger set aside a wrong score that comes later still
NO_BATCH = 0  # batches count from 1, so no gradient can name an evaluation's

log = logging.getLogger(__name__)


@dataclass
class _Lent:
    """The samples that a trainer may be reading."""

    version: int
    batches: list[list[Draw]]
    places: int = 0  # as how many samples they count
    panel: Panel | None = None
    again: list[list[Draw]] = field(default_factory=list)  # the panel's batches, which come after those
    to_keep: int = 0  # so many of the first batches are to be the panel from now on
    panel_size: int = 0  # see Panels.next_size
    is_sorted: bool = False  # its tainted samples are in batches of their own: see spoilt_scores.py
    is_void: bool = False  # some of its steps have been forgotten since

    @property
    def draws(self) -> list[Draw]:
        return [draw for batch in self.batches for draw in batch]

    @property
    def is_trial(self) -> bool:
        return self.batches[0][0].is_apart


class EvalBuffer:
    def __init__(self, view: View, strikes: Strikes | None = None, former: Self | None = None) -> None:
        """It takes over the samples of a `former` one, which is not to be used again."""
        self._view, self._holdout = view, Holdout(view.config)
        self.reservoir = HeldOutReservoir(view.budget.held_out_bytes, view.host.random)
        self.spoilt = SpoiltScores(self.reservoir, strikes or Strikes())
        self._suspects: dict[StoredBlock, None] = {}  # the blocks that may await a trial
        if former:
            self.reservoir, self.spoilt, self._suspects = former.reservoir, former.spoilt, former._suspects
        self._panels: Panels = Panels(view, self.reservoir, former._panels if former else None)
        self._lent: WeakKeyDictionary[TrainerSession, _Lent] = WeakKeyDictionary()
        self.copies: WeakKeyDictionary[TrainerSession, KeptScores] = WeakKeyDictionary()
        self._has_warned_of_room = False
        self._scores: list[Evaluated] = []  # of the latest version, until its digest is on record
        self._digests: dict[int, int] = {}  # on record, by version
        self._scores_due_at = math.inf

    @property
    def wanted_bytes(self) -> int:
        return LEAST_HELD * self.reservoir.nbytes // max(1, self.reservoir.samples)

    def resize(self, nbytes: float) -> None:
        reservoir, self._panels.room_bytes = self.reservoir, nbytes
        reservoir.capacity = max(nbytes / 2, nbytes - self._panels.own_bytes)
        fitting = int(nbytes * LEAST_HELD / max(1, self.wanted_bytes))
        if (
            reservoir.samples
            and fitting * reservoir.consumers < LEAST_SCORED
            and not self._has_warned_of_room
        ):
            self._has_warned_of_room = True
            log.warning(
                "Only about %d held-out sample(s) fit on this node, which makes the held-out loss rough: "
                "raise staging.memory_mb or staging.held_out_mb, or put smaller samples.",
                max(1, fitting),
            )

    def on_assignment(self) -> None:
        assignment = self._view.assignment
        if assignment:
            self._panels.follow(assignment.recovery)
        if assignment and (decision := assignment.decision):
            if decision.base_state:
                self._digests[decision.version - 1] = decision.base_state
            if assignment.state:
                self._digests[decision.version] = assignment.state
        while len(self._digests) > DIGESTS_KEPT:
            del self._digests[next(iter(self._digests))]
        self._write_scores()

    def write_copies(self) -> None:
        """Call it once the sessions have had an assignment, which dismisses a trainer of another run."""
        while self.copies:
            session, kept = self.copies.popitem()
            is_void = session.dismissed or kept.forgetting != self._edition()
            if not (is_void or self._view.event_buffer.signed_off):
                for score in kept.scores:  # the ledger holds each against the digest on record
                    self._view.event_buffer.write(replace(score, trainer=session.trainer, is_copy=True))

    def _edition(self) -> int:
        """Of the orders to forget."""
        return self._view.assignment.samples.forgetting if self._view.assignment else 0

    def _write_scores(self) -> None:
        view, scores, self._scores = self._view, self._scores, []
        for score in scores:
            digest = self._digests.get(score.version)
            if digest is None and score.version == view.version and not view.closing:
                self._scores.append(score)
            elif digest not in (None, score.state):
                self._panels.forget(score.version, score.state)
            elif not view.event_buffer.signed_off:
                view.event_buffer.write(replace(score, is_unchecked=digest is None))

    def awaits_score(self, session: TrainerSession) -> bool:
        """Whether it is still evaluating, as the run closes. It has as long for that as a save has."""
        view = self._view
        assert view.assignment is not None
        self._scores_due_at = min(self._scores_due_at, view.clock() + view.assignment.samples.past.save_s)
        is_evaluating = session in self._lent and session.replica.version == self._lent[session].version
        return is_evaluating and view.clock() < self._scores_due_at

    def forget(self, steps: ForgottenSteps) -> None:
        """The reservoir must follow."""
        self._panels.give_up_forgotten(steps)
        for lent in self._lent.values():
            lent.is_void |= any(
                draw.block.is_in(steps) for batch in lent.batches + lent.again for draw in batch
            )

    def has_lent_forgotten(self, session: TrainerSession) -> bool:
        lent = self._lent.get(session)
        return lent is not None and lent.is_void and lent.version >= session.replica.version

    def claim(
        self, span: Span, columns: Columns, chance: float = 1.0, attempt: RankAttempt | None = None
    ) -> bool:
        """Take the block if it is held out, and say whether it was."""
        if span.put not in self._holdout:
            return False
        view = self._view
        view.event_buffer.write(HeldOut(span))
        view.event_buffer.counts["held_out"] += len(span)
        view.event_buffer.counts["holding"] -= len(span)
        era = self.reservoir.eras[-1].number
        view.event_buffer.note_held_out(era, span, view.config.simulation.member_of(span.put.rank))
        block = StoredBlock(span, columns, 0, 0.0, 0.0, 0.0, [], used=1, stands_for=1 / chance)
        block.luck, block.attempt = self.reservoir.key_for(block), attempt
        self.reservoir.note_seen(block, 0, len(span), era)
        self.reservoir.shrink()
        return True

    def answer(
        self, session: TrainerSession, message: WantEvalBatch | EvalLoss, schemas: dict[str, bytes]
    ) -> EvalBatch | None:
        """A trainer reads an evaluation only at its version, so either message frees the one that it had."""
        view, events, version = self._view, self._view.event_buffer, message.version
        lent = self._lent.pop(session, None)
        if events.signed_off or events.full or not 0 <= version <= view.version:
            return None
        if isinstance(message, EvalLoss):
            if not (
                lent and lent.version == version and len(message.results) == len(lent.batches + lent.again)
            ):
                return None
            for draw in lent.draws:  # its trainer has lived through them
                draw.block.deaths = deaths.without(draw.block.deaths, draw.lo, draw.hi)
            if not (lent.is_trial or lent.is_void) and (results := self._sound_results(lent, message)):
                self._scores.append(self._score(session, lent, replace(message, results=results)))
                self._write_scores()
        if view.closing:
            return None
        # A trial that follows a slow evaluation comes too late every time, so it goes first once it has.
        trial = self._next_trial()
        is_overdue = trial and lent and lent.is_trial
        size = message.size if isinstance(message, WantEvalBatch) and not is_overdue else 0
        lent = self._lend(session, version, size) if size else None
        if not (lent := lent or (_Lent(version, [trial]) if trial else None)):
            return None
        self._lent[session] = lent
        scored, others = ([], lent.batches) if lent.is_trial else (lent.batches, lent.again)
        refs = [self.lay_out(batch, schemas) for batch in scored]
        refs += [replace(self.lay_out(batch, schemas), is_repeat=True) for batch in others]
        return EvalBatch(version, refs, self._form(session, lent) if scored else None, self._edition())

    def _lend(self, session: TrainerSession, version: int, size: int) -> _Lent | None:
        # A slow trainer's batches have been shrunk to fit the rounds, and so is its evaluation.
        scale, trainers = session.supply.scale, self.reservoir.consumers * self._view.trainers
        size, least = math.ceil(scale * min(size, MAX_COUNT)), math.ceil(scale * LEAST_SCORED / trainers)
        panel = self._panels.lend(version)
        panel_size = self._panels.next_size(panel) if panel else 0
        batches, places = self._draw_for(session, size, max(least, panel_size * max(size, least)))
        if not batches:
            return None
        if is_sorted := self.spoilt.keeps_apart:
            batches = self.spoilt.apart(batches)
        lent = _Lent(version, batches, places, panel, panel_size=panel_size, is_sorted=is_sorted)
        if panel:
            lent.again = self._in_batches(session, panel.draws, size, count_of(panel.draws))
        if panel_size:  # a loss is known only for a whole batch, so one must end where the panel's room does
            left, lent.batches = count_of(_first_bytes(lent.draws, self._panels.most_bytes)), []
            for batch in batches:
                first, rest = split(batch, left)
                lent.batches += filter(None, (first, rest))
                lent.to_keep, left = lent.to_keep + bool(first), left - count_of(first)
        return lent

    def _draw_for(self, session: TrainerSession, size: int, least: int) -> tuple[list[list[Draw]], int]:
        """Batches with at least so many samples, if there are that many, and as how many they count.

        One that ends where a sample does not fit has a fair mean. But that sample is mostly a large one, so
        the samples of many such batches are not fair, unless all but one *begin* where another would end.
        """
        view, supply, wanted = self._view, session.supply, size * math.ceil(least / size)
        drawn, places = self.draw(2 * wanted if supply.max_bytes else wanted)
        if not (draws := _unsuspected(drawn)):
            return [], 0
        if supply.max_bytes and view.host.random.random() * self.reservoir.consumers * view.trainers > 1:
            first, rest = split(draws, sum(map(count_of, self._in_batches(session, draws, size, least))))
            draws = rest + first
        batches = self._in_batches(session, draws, size, least)
        scored = sum(map(count_of, batches))
        return batches, round(scored * min(wanted, places) / min(wanted, count_of(drawn)))

    def _in_batches(
        self, session: TrainerSession, draws: list[Draw], size: int, least: int
    ) -> list[list[Draw]]:
        """The first of these, in batches within the trainer's limits, until those have so many samples."""
        supply, batches = session.supply, []
        most_bytes = min(supply.max_bytes or math.inf, self._view.most_batch_bytes(len(supply.batches)))
        while draws and least > 0:
            first = _first_bytes(split(draws, size)[0], most_bytes)
            count = (
                most_for_a_team(first, supply) if supply.shares > 1 and supply.max_bytes else count_of(first)
            )
            batch, draws = split(draws, max(1, count))
            batches.append(batch)
            least -= count_of(batch)
        return batches

    def _sound_results(self, lent: _Lent, message: EvalLoss) -> list[tuple[float, Means]]:
        """Takes the batches that their samples have spoilt out of `lent`. Empty if that leaves no score."""
        drawn, samples = len(lent.batches), count_of(lent.draws)
        sound = self.spoilt.sound(lent.batches, [loss for loss, _ in message.results], lent.is_sorted)
        lent.batches, lent.to_keep = list(compress(lent.batches, sound)), sum(sound[: lent.to_keep])
        lent.places = round(lent.places * count_of(lent.draws) / samples)
        return [*compress(message.results, sound), *message.results[drawn:]] if any(sound) else []

    def _score(self, session: TrainerSession, lent: _Lent, message: EvalLoss) -> Evaluated:
        version, state = lent.version, session.replica.state
        each = [
            Evaluated(version, count_of(batch), loss, state, scores=scores)
            for batch, (loss, scores) in zip(lent.batches + lent.again, message.results, strict=True)
        ]
        drawn, again, comparison = each[: len(lent.batches)], each[len(lent.batches) :], None
        if lent.panel:
            comparison = self._panels.compare(lent.panel, reduce(Evaluated.pooled, again) if again else None)
            if lent.to_keep:
                draws = [draw for batch in lent.batches[: lent.to_keep] for draw in batch]
                kept = reduce(Evaluated.pooled, drawn[: lent.to_keep])
                begun = self._panels.renew(lent.panel, draws, lent.panel_size, kept)
                comparison = comparison or begun
        if not math.isfinite((score := reduce(Evaluated.pooled, drawn)).loss):
            # It counts in no mean, but against its checkpoint.
            return Evaluated(version, 0, math.inf, state, comparison=comparison)
        return replace(self._form(session, lent).filled_in(score, state), comparison=comparison)

    def _form(self, session: TrainerSession, lent: _Lent) -> Evaluated:
        """A draw that is short for its rare shape counts as much as a whole one."""
        samples = count_of(lent.draws)
        return Evaluated(
            lent.version,
            samples,
            loss=0.0,
            steps=united((step, step) for step in {draw.block.span.put.step for draw in lent.draws}),
            unfilled=max(0, lent.places - samples),
            missing=self._missing(),
            trainer=session.trainer,
        )

    def _missing(self) -> tuple[Portion, ...]:
        """The leader may not have heard yet of what is left out here."""
        assignment = self._view.assignment
        own = (portion for each in self.reservoir.left_out for portion in each.portions)
        return gathered((*(assignment.samples.past.missing if assignment else ()), *own))

    def lay_out(self, draws: list[Draw], schemas: dict[str, bytes]) -> BatchRef:
        """The draw has made up for unequal chances, so a loss that is weighted by them must not."""
        parts, schemas = lay_out(draws, self._view.memory, self.reservoir.schemas | schemas)
        chance = self.reservoir.chance
        return BatchRef(NO_BATCH, [replace(part, chance=chance) for part in parts], schemas)

    def note_death(self, session: TrainerSession) -> None:
        """Its link is down. Had it reached a later version, it would have been past its evaluation."""
        lent = self._lent.pop(session, None)
        if (
            not lent
            or lent.version != session.replica.version
            or session.dismissed
            or session.replica.leaving >= 0
        ):
            return
        if session.is_computing:  # it evaluates only once it has offered its gradient
            return
        if lent.panel:
            self._panels.note_death(lent.panel)
        for draw in lent.draws:
            self._suspects[block := draw.block] = None
            for lo, hi, count in list(deaths.counts(block.deaths, draw.lo, draw.hi)):
                if draw.is_apart or count < deaths.SERVED_APART:  # only a trial can be the third
                    block.deaths = deaths.noted(block.deaths, Death(lo, hi, session.trainer))
                if count + 1 >= deaths.SERVED_APART:
                    self._panels.give_up(Draw(block, lo, hi, False).span)
            if draw.is_apart and next(deaths.counts(block.deaths, draw.lo, draw.hi))[2] >= deaths.FATAL:
                log.warning("Three trainers died evaluating %s, so it is left out from now on", draw.span)

    def _next_trial(self) -> list[Draw]:
        """A sample that awaits one, and that no other trainer is trying."""
        lent = [each.draws[0].block for each in self._lent.values() if each.is_trial]
        for block in [block for block in self._suspects if block not in lent]:
            if self.reservoir.holds(block):
                for lo, _, count in deaths.counts(block.deaths, 0, len(block.span)):
                    if deaths.SERVED_APART <= count < deaths.FATAL:
                        return [Draw(block, lo, lo + 1, False, is_apart=True)]
            del self._suspects[block]
        return []

    def draw(self, size: int) -> tuple[list[Draw], int]:
        """See `HeldOutReservoir.evaluation`."""
        return self.reservoir.evaluation(size, MOST_PARTS)

    def draw_for_follower(self, size: int, most_bytes: float) -> list[Draw]:
        """It has at least one sample, if there is any."""
        fitting = most_bytes * self.reservoir.samples / max(1, self.reservoir.nbytes)
        draws = _unsuspected(self.draw(min(size, math.ceil(2 * fitting)))[0])
        return _first_bytes(self.spoilt.less_the_guilty(draws), most_bytes)


def _first_bytes(draws: list[Draw], most_bytes: float) -> list[Draw]:
    """The first sample, and the next until one does not fit. To pass over that would favour small ones."""
    samples = nbytes = 0
    for draw in draws:
        if nbytes + (size := draw.nbytes) > most_bytes:
            samples += longest_start(draw, samples, nbytes, lambda _, total: total <= most_bytes)
            return split(draws, max(1, samples))[0]
        samples, nbytes = samples + draw.hi - draw.lo, nbytes + size
    return draws


def _unsuspected(draws: list[Draw]) -> list[Draw]:
    return [
        Draw(draw.block, lo, hi, False)
        for draw in draws
        for lo, hi, count in deaths.counts(draw.block.deaths, draw.lo, draw.hi)
        if count < deaths.SERVED_APART
    ]
