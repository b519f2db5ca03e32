"""How a run ends: drain the stream, train on if asked to, commit, let everybody sign off, close the ledger.

Training on is the last part of the phase `draining`. Stagers then deal batches from their reservoirs alone.
"""

import logging
import math
from collections.abc import Callable

from headrace.core.config import Config
from headrace.core.host import Host
from headrace.core.messages import Stop
from headrace.core.records import Phase, PhaseChange, TrainOn
from headrace.keeper.checkpoints import Checkpoints
from headrace.keeper.feeders import Feeders
from headrace.keeper.roster import Roster
from headrace.keeper.rounds import Rounds
from headrace.keeper.scribe import Scribe

log = logging.getLogger(__name__)

FIND_KEEPER_S = 2.5  # for feeders and stagers that have just started, or lost their keeper, to be heard of
EMPTY_BEATS = 4  # a block between two stagers could slip through one round of statuses
TRAIN_ON_PATIENCE_S = 30.0  # with no new version, beyond the time of a few batches, before training on ends


class Ending:
    def __init__(
        self,
        host: Host,
        scribe: Scribe,
        roster: Roster,
        rounds: Rounds,
        feeders: Feeders,
        checkpoints: Checkpoints,
        config: Config,
        clock: Callable[[], float],
        held_open: Callable[[], bool],
    ) -> None:
        """`held_open` is true while the simulation's processes live, as a finished rank may open again."""
        self._held_open = held_open
        self._host, self._scribe, self._roster, self._rounds = host, scribe, roster, rounds
        self._feeders, self._checkpoints, self._config, self._clock = feeders, checkpoints, config, clock
        self.last_samples = False
        self._began_at = self._asked_at = clock()
        self._empty_beats = 0
        self._drain = True
        rounds.frozen = scribe.books.phase in (Phase.CLOSING, Phase.CLOSED)

    @property
    def needs_final_commit(self) -> bool:
        return self._rounds.frozen and self._scribe.books.phase is Phase.DRAINING

    @property
    def out_of_patience(self) -> bool:
        books = self._scribe.books
        if books.stop_train_on:  # that stop's patience was for the drain
            return self._stalled
        return self._past_deadline or (
            books.stop_patience_s is not None and self._still_s > books.stop_patience_s
        )

    @property
    def train_on(self) -> TrainOn:
        asked, training = self._scribe.books.stop_train_on, self._config.training
        return TrainOn(training.train_on_s, training.train_on_versions) if asked is None else asked

    @property
    def _still_s(self) -> float:
        return self._clock() - max(self._rounds.decided_at, self._asked_at)

    @property
    def _stalled(self) -> bool:
        batch_s = max((status.compute_s for status in self._rounds.statuses()), default=0.0)
        return self._still_s > max(TRAIN_ON_PATIENCE_S + 3 * batch_s, self._scribe.books.stop_patience_s or 0)

    @property
    def _past_deadline(self) -> bool:
        """By the time of day, so that a keeper that takes over keeps to the same deadline."""
        deadline = self._scribe.books.stop_deadline
        return deadline is not None and self._host.wall() >= deadline

    def stop(self, request: Stop) -> None:
        books, patience_s = self._scribe.books, request.patience_s
        if request.deadline_s is not None:
            books.stop_deadline = min(self._host.wall() + request.deadline_s, books.stop_deadline or math.inf)
        if request.train_on is not None or request.deadline_s is not None:
            books.stop_train_on = request.train_on  # so a later, plain stop keeps its own deadline
        if books.stop_patience_s is None or patience_s < books.stop_patience_s:
            books.stop_patience_s, self._asked_at = patience_s, self._clock()
        if books.phase is Phase.RUNNING:
            self.change_phase(Phase.DRAINING)
        self._drain &= request.drain

    def change_phase(self, phase: Phase) -> None:
        log.info("The run is %s", phase)
        self._rounds.frozen = phase in (Phase.CLOSING, Phase.CLOSED)
        self._scribe.enter(PhaseChange(phase, self._host.wall()))
        self._scribe.file_segment()

    def on_beat(self) -> None:
        books, published = self._scribe.books, self._scribe.published
        if published is None or published.head.phase is not books.phase:
            return
        if books.phase is Phase.RUNNING:
            ranks = self._config.simulation.ranks
            finished = ranks and books.count_ranks().finished >= ranks and not self._feeders.open_ranks
            if finished and not self._held_open():
                self.change_phase(Phase.DRAINING)
        elif books.phase is Phase.DRAINING:
            drained = self._has_drained() or self._past_deadline
            self._rounds.frozen |= self.out_of_patience or not self._drain
            if drained and self.train_on and not self._rounds.frozen and books.training_on_from is None:
                log.info("The stream has ended, and training goes on from the reservoirs")
                books.training_on_from = self._host.wall(), self._rounds.version
            self._rounds.frozen |= self._training_on_is_over() if books.training_on_from else drained
            if self._rounds.frozen and self._checkpoints.saved:
                self.change_phase(Phase.CLOSING)
        elif books.phase is Phase.CLOSING and not any(account.live for account in books.accounts.values()):
            self.change_phase(Phase.CLOSED)

    def on_version(self) -> None:
        """Call before a version is announced, so that a stated number of them is not overshot."""
        if self._scribe.books.training_on_from and self._has_trained_enough():
            self._rounds.frozen = True

    def _has_trained_enough(self) -> bool:
        assert self._scribe.books.training_on_from is not None
        (since, version), length = self._scribe.books.training_on_from, self.train_on
        timed_out = 0 < length.seconds <= self._host.wall() - since
        return not length or timed_out or 0 < length.versions <= self._rounds.version - version

    def _training_on_is_over(self) -> bool:
        statuses = [seen.status for seen in self._roster.seen.values()]
        nothing_left = self._empty_beats >= EMPTY_BEATS and not any(s and s.seen for s in statuses)
        return self._has_trained_enough() or nothing_left or self._stalled

    def _has_drained(self) -> bool:
        everybody_heard = self._scribe.books.count_ranks().opened >= self._config.simulation.ranks > 0
        # After a stop, a rank that was declared may never come; one that is coming has had its time.
        everybody_heard |= self._clock() - max(self._began_at, self._asked_at) > FIND_KEEPER_S
        self.last_samples = everybody_heard and self._feeders.drained
        statuses = [seen.status for seen in self._roster.seen.values()]
        empty = self.last_samples and not self._roster.silent() and all(s and not s.unseen for s in statuses)
        self._empty_beats = self._empty_beats + 1 if empty else 0
        return self._empty_beats >= EMPTY_BEATS
