"""The held-out samples that a stager keeps, and its side of an evaluation: samples out, and a loss back.

They never enter the replay buffer, which is all that batches are drawn from and blocks are handed on from.
Their fate is final as they arrive. A fair draw from the whole run stays (held_out.py), and
letting one go is not a drop.

One may kill whoever evaluates it (deaths.py). Those that two trainers have died with count in no score until
each has had a *trial*: an evaluation of that sample alone, after the real one. One that a third trainer dies
with is never lent again.

A replica may have gone wrong without knowing it yet, so its score waits for the vote on its version.
"""

import logging
import math
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from headrace.core.columns import Columns
from headrace.core.messages import BatchRef, EvalBatch, EvalLoss, WantEvalBatch
from headrace.core.messages.samples import Death
from headrace.core.samples import MAX_COUNT, Holdout, Span
from headrace.core.stored.eras import Steps, place_of, spanning, stretches, without
from headrace.core.stored.records import Evaluated, HeldOut
from headrace.protocol.replica.session import TrainerSession
from headrace.stager.samples import deaths
from headrace.stager.samples.batching import longest_start, most_for_a_team, split
from headrace.stager.samples.blocks import Draw, StoredBlock, count_of, lay_out
from headrace.stager.samples.held_out import HeldOutReservoir
from headrace.stager.view import View

MOST_PARTS = 64  # of an evaluation; each costs a little Python at both ends
DIGESTS_KEPT = 256  # versions; the leader and the ledger set aside a wrong score that comes later still
NO_BATCH = 0  # batches count from 1, so no gradient can name an evaluation's

log = logging.getLogger(__name__)


class EvalBuffer:
    def __init__(self, view: View) -> None:
        self._view, self._holdout = view, Holdout(view.config)
        self.reservoir = HeldOutReservoir(view.budget.held_out_bytes, view.host.random)
        # The samples that each trainer may be reading, the version that they are for, and since when.
        self._lent: WeakKeyDictionary[TrainerSession, tuple[int, list[Draw], float]] = WeakKeyDictionary()
        # The steps that those stand for, and as how many samples they count.
        self._covered: WeakKeyDictionary[TrainerSession, tuple[tuple[Steps, ...], int]] = WeakKeyDictionary()
        self._has_suspects = False
        self._scores: list[Evaluated] = []  # of the latest version, until its digest is on record
        self._digests: dict[int, int] = {}  # on record, by version
        self._scores_due_at = math.inf

    def on_assignment(self) -> None:
        assignment = self._view.assignment
        if assignment and (decision := assignment.decision):
            if decision.base_state:
                self._digests[decision.version - 1] = decision.base_state
            if assignment.state:
                self._digests[decision.version] = assignment.state
        while len(self._digests) > DIGESTS_KEPT:
            del self._digests[next(iter(self._digests))]
        self._write_scores()

    def _write_scores(self) -> None:
        view, scores, self._scores = self._view, self._scores, []
        for score in scores:
            digest = self._digests.get(score.version)
            if digest is None and score.version == view.version and not view.closing:
                self._scores.append(score)
            elif digest in (None, score.state) and not view.event_buffer.signed_off:
                view.event_buffer.write(replace(score, is_unchecked=digest is None))

    def awaits_score(self, session: TrainerSession) -> bool:
        """Whether it is still evaluating, as the run closes. It has as long for that as a save has."""
        view = self._view
        assert view.assignment is not None
        self._scores_due_at = min(self._scores_due_at, view.clock() + view.assignment.samples.past.save_s)
        is_evaluating = session in self._lent and session.replica.version == self._lent[session][0]
        return is_evaluating and view.clock() < self._scores_due_at

    def claim(self, span: Span, columns: Columns, chance: float = 1.0) -> bool:
        """Take the block if it is held out, and say whether it was."""
        if span.put not in self._holdout:
            return False
        view = self._view
        view.event_buffer.write(HeldOut(span))
        view.event_buffer.counts["held_out"] += len(span)
        view.event_buffer.counts["holding"] -= len(span)
        era = self.reservoir.eras[-1].number
        view.event_buffer.note_kept(era, [span.put.step], held_out=len(span))
        block = StoredBlock(span, columns, 0, 0.0, 0.0, 0.0, [], used=1, stands_for=1 / chance)
        block.luck = self.reservoir.key_for(block)
        self.reservoir.note_seen(block, 0, len(span), era)
        self.reservoir.shrink()
        return True

    def answer(
        self, session: TrainerSession, message: WantEvalBatch | EvalLoss, schemas: dict[str, bytes]
    ) -> EvalBatch | None:
        """A trainer reads an evaluation only at its version, so either message frees the one that it had."""
        view, events, version = self._view, self._view.event_buffer, message.version
        lent_for, draws, _ = self._lent.pop(session, (-1, [], 0.0))
        if events.signed_off or events.full or not 0 <= version <= view.version:
            return None
        if isinstance(message, EvalLoss):
            if lent_for != version:
                return None
            if draws[0].is_apart:
                draws[0].block.deaths = deaths.without(draws[0].block.deaths, draws[0].lo, draws[0].hi)
            elif math.isfinite(message.loss):
                self._scores.append(self._score(session, message, count_of(draws)))
                self._write_scores()
            else:  # it counts in no mean, but against its checkpoint
                self._scores.append(Evaluated(version, 0, math.inf, session.replica.state))
                self._write_scores()
        if view.closing:
            return None
        # A slow trainer's batches have been shrunk to fit the rounds, and so is its evaluation.
        size = (
            0
            if isinstance(message, EvalLoss)
            else math.ceil(session.supply.scale * min(message.size, MAX_COUNT))
        )
        # A trial that follows a slow evaluation comes too late every time, so it goes first once it has.
        overdue = self._next_trial() if draws and draws[0].is_apart else []
        scored, places = self._draw_for(session, size) if size and not overdue else (overdue, 0)
        if not (draws := scored or self._next_trial()):
            return None
        self._lent[session] = version, draws, view.clock()
        self._covered[session] = self.steps_of(draws), places
        return EvalBatch(version, self.lay_out(draws, schemas))

    def _draw_for(self, session: TrainerSession, size: int) -> tuple[list[Draw], int]:
        """A batch within its limits, and as how many samples that counts.

        One that ends where a sample does not fit has a fair mean. But that sample is mostly a large one, so
        the samples of many such batches are not fair, unless all but one *begin* where another would end.
        """
        view, supply = self._view, session.supply
        most_bytes = min(supply.max_bytes or math.inf, view.most_batch_bytes(len(supply.batches)))

        def fitting(draws: list[Draw]) -> int:
            draws = _first_bytes(split(draws, size)[0], most_bytes)
            return (
                most_for_a_team(draws, supply) if supply.shares > 1 and supply.max_bytes else count_of(draws)
            )

        drawn, places = self.draw(2 * size if supply.max_bytes else size)
        if not (draws := _unsuspected(drawn)):
            return [], 0
        if supply.max_bytes and view.host.random.random() * self.reservoir.consumers * view.trainers > 1:
            first, rest = split(draws, fitting(draws))
            draws = rest + first
        count = fitting(draws)
        return split(draws, count)[0], round(count * min(size, places) / min(size, count_of(drawn)))

    def _score(self, session: TrainerSession, message: EvalLoss, samples: int) -> Evaluated:
        """A batch that is short for its rare shape counts as much as a whole one."""
        steps, places = self._covered[session]
        places = max(places, samples)
        return Evaluated(
            message.version,
            samples,
            message.loss,
            session.replica.state,
            steps=steps,
            scores=tuple(
                (name, mean, min(MAX_COUNT, round(over * places / samples)))
                for name, mean, over in message.scores
            ),
            unfilled=places - samples,
        )

    def lay_out(self, draws: list[Draw], schemas: dict[str, bytes]) -> BatchRef:
        """The draw has made up for unequal chances, so a loss that is weighted by them must not."""
        parts, schemas = lay_out(draws, self._view.memory, self.reservoir.schemas | schemas)
        chance = self.reservoir.chance
        return BatchRef(NO_BATCH, [replace(part, chance=chance) for part in parts], schemas)

    def note_death(self, session: TrainerSession) -> None:
        """Its link is down. Had it reached a later version, it would have been past its evaluation."""
        version, draws, _ = self._lent.pop(session, (-1, [], 0.0))
        if version != session.replica.version or session.dismissed or session.replica.leaving >= 0:
            return
        if session.is_computing:  # it evaluates only once it has offered its gradient
            return
        for draw in draws:
            block, self._has_suspects = draw.block, True
            for lo, hi, count in list(deaths.counts(block.deaths, draw.lo, draw.hi)):
                if draw.is_apart or count < deaths.SERVED_APART:  # only a trial can be the third
                    block.deaths = deaths.noted(block.deaths, Death(lo, hi, session.trainer))
            if draw.is_apart and next(deaths.counts(block.deaths, draw.lo, draw.hi))[2] >= deaths.FATAL:
                log.warning("Three trainers died evaluating %s, so it is left out from now on", draw.span)

    def _next_trial(self) -> list[Draw]:
        """A sample that awaits one, and that no other trainer is trying."""
        if not self._has_suspects:
            return []
        lent = [draw.block for _, draws, _ in self._lent.values() for draw in draws if draw.is_apart]
        for block in self.reservoir.blocks:
            if block.deaths and not any(block is each for each in lent):
                for lo, _, count in deaths.counts(block.deaths, 0, len(block.span)):
                    if deaths.SERVED_APART <= count < deaths.FATAL:
                        return [Draw(block, lo, lo + 1, False, is_apart=True)]
        self._has_suspects = bool(lent)
        return []

    def draw(self, size: int) -> tuple[list[Draw], int]:
        """See `HeldOutReservoir.evaluation`."""
        return self.reservoir.evaluation(size, MOST_PARTS)

    def draw_for_follower(self, size: int, most_bytes: float) -> list[Draw]:
        """It has at least one sample, if there is any."""
        fitting = most_bytes * self.reservoir.samples / max(1, self.reservoir.nbytes)
        return _first_bytes(_unsuspected(self.draw(min(size, math.ceil(2 * fitting)))[0]), most_bytes)

    def steps_of(self, draws: list[Draw]) -> tuple[Steps, ...]:
        """What these stand for. A batch has one shape of each kind, which only some steps may have."""
        reservoir, eras = self.reservoir, self.reservoir.eras
        steps, lacks = [each.steps if each.samples else None for each in reservoir.strata], reservoir.lacks()
        if reservoir.reshaped_kinds:
            steps = [None] * len(eras)
            for draw in draws:
                at, step = place_of(eras, draw.block.era), draw.block.span.put.step
                steps[at] = spanning(steps[at], (step, step))
            lacks = tuple(era.number for era, own in zip(eras, steps, strict=True) if own is None)
        drawn_from = stretches(
            (era.number not in lacks, own)
            for era, own in zip(eras, steps, strict=True)
            if own or era.samples[reservoir.use]
        )
        lost = [era.steps for era in eras if era.forgotten[reservoir.use]]
        return without(drawn_from, lost if self._view.config.simulation.ranks_per_member else ())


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
