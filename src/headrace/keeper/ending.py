"""How a run ends: drain the stream, commit, let everybody sign off, close the ledger."""

import logging
import math
from collections.abc import Callable

from headrace.core.config import Config
from headrace.core.host import Host
from headrace.core.messages import Stop
from headrace.core.records import Phase, PhaseChange
from headrace.keeper.checkpoints import Checkpoints
from headrace.keeper.feeders import Feeders
from headrace.keeper.roster import Roster
from headrace.keeper.rounds import Rounds
from headrace.keeper.scribe import Scribe

log = logging.getLogger(__name__)

FIND_KEEPER_S = 2.5  # for feeders and stagers that have just started, or lost their keeper, to be heard of
EMPTY_BEATS = 4  # a block between two stagers could slip through one round of statuses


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
        patience_s = self._scribe.books.stop_patience_s
        still_since = max(self._rounds.decided_at, self._asked_at)
        return self._past_deadline or (patience_s is not None and self._clock() - still_since > patience_s)

    @property
    def _past_deadline(self) -> bool:
        """By the time of day, so that a keeper that takes over keeps to the same deadline."""
        deadline = self._scribe.books.stop_deadline
        return deadline is not None and self._host.wall() >= deadline

    def stop(self, request: Stop) -> None:
        books, patience_s = self._scribe.books, request.patience_s
        if request.deadline_s is not None:
            books.stop_deadline = min(self._host.wall() + request.deadline_s, books.stop_deadline or math.inf)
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
            self._rounds.frozen |= self._has_drained() or self.out_of_patience or not self._drain
            if self._rounds.frozen and self._checkpoints.saved:
                self.change_phase(Phase.CLOSING)
        elif books.phase is Phase.CLOSING and not any(account.live for account in books.accounts.values()):
            self.change_phase(Phase.CLOSED)

    def _has_drained(self) -> bool:
        everybody_heard = self._scribe.books.count_ranks().opened >= self._config.simulation.ranks > 0
        # After a stop, a rank that was declared may never come; one that is coming has had its time.
        everybody_heard |= self._clock() - max(self._began_at, self._asked_at) > FIND_KEEPER_S
        self.last_samples = everybody_heard and self._feeders.drained
        statuses = [seen.status for seen in self._roster.seen.values()]
        empty = self.last_samples and not self._roster.silent() and all(s and not s.unseen for s in statuses)
        self._empty_beats = self._empty_beats + 1 if empty else 0
        return self._empty_beats >= EMPTY_BEATS
