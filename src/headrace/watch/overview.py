"""Builds the overview: one dictionary of everything that the terminal, the dashboard and the metrics show.
docs/reference/status.md lists the keys.

A live run's comes from one answer of its keeper. A run that is down is read from its records, in the
watcher's own process, and then once.
"""

import contextlib
import os
import time
from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from headrace.client.exits import Exits
from headrace.client.outcome import outcome_of
from headrace.client.slurm_queue import QUEUE_AGE_S
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.monitoring.metrics import Coverage, MetricsHistory
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer, FileRef, Phase
from headrace.core.stored.redundancy import describe_copies
from headrace.ledger.live_losses import LiveLosses
from headrace.ledger.reading import Reading, read_records
from headrace.ledger.source import ASK_S, ELECTION_S, MissingFile, Source, ask_own, pointers_on_disk
from headrace.protocol.log.log_state import FinalAttendance
from headrace.transport.keepers import Replies, ask
from headrace.watch import diverging, panels
from headrace.watch.diagnosis import judge, out_of_touch, succeeded, unreadable
from headrace.watch.sharing import shared
from headrace.watch.side_by_side import SideBySide
from headrace.watch.situation import Situation

Overview = dict[str, Any]

EVERY_S = 1.0  # how often anything that follows a run looks at it
REPLY_S = 1.5


def overview(run_dir: str | os.PathLike[str] | None = None, *, exact: bool = False) -> Overview:
    """`status`, with the verdict and all that the dashboard draws."""
    return Watcher(Run.open(run_dir), exact).look()


class Watcher:
    """Polls one run. When no keeper answers, it keeps the last overview that it had."""

    def __init__(self, run: Run, exact: bool = False) -> None:
        """With `exact`, it folds a ledger of any size."""
        self.run, self._exact = run, exact
        self._losses, self._others = LiveLosses(), SideBySide(run.directory)
        self._last: Overview = {}
        self._read_to: FileRef | None = None  # the last segment, when the records were last read
        self._exits: Exits | None = None  # and what a launcher had said of them
        self._heard = -1  # the serial of the leader's commit pointer, as last heard before a close

    def look(self, exits: Exits | None = None) -> Overview:
        """The overview. Raises HeadraceError if it has to read the records, and they are damaged.

        A launcher gives its own `exits`. Anybody else reads them from the run's directory.
        """
        return self._with_others(self._look(exits))

    def _with_others(self, seen: Overview) -> Overview:
        return seen | {"runs": self._others.rows(seen)}

    def _look(self, exits: Exits | None) -> Overview:
        replies = self._ask()
        # Keepers linger after the close, but by then the records have more to tell.
        closed = replies.answer is not None and replies.answer.pointer.phase is Phase.CLOSED
        if not closed and (seen := self._take_answer(replies)):
            return seen
        source = Source(self.run, replies)
        if source.pointer and source.pointer.serial < self._heard and not source.is_leaders:
            return self._aged(replies)  # such as a copy in which the run had closed before
        closed = source.pointer is not None and source.pointer.phase is Phase.CLOSED
        exits = (exits or self._recorded_exits()) if closed else None
        if self._has_news(source.pointer) or (closed and exits != self._exits):
            try:
                reading = read_records(self.run, source, self._exact)
                self._last = _compose_reading(self.run, reading, exits, source.pointer)
                self._read_to, self._exits = source.pointer.segment if source.pointer else None, exits
                self._heard = -1 if closed else self._heard
            except MissingFile:
                # With no disk in sight, files come from the keepers, which may exit before all are sent.
                if pointers_on_disk(self.run) or not self._take_answer(replies):
                    raise
        return self._aged(replies)

    def look_live(self) -> Overview | None:
        """The overview, but only if a keeper answers."""
        seen = self._take_answer(ask_own(self.run, Ask(metrics_history=True, check_keepers=True), REPLY_S))
        return seen and self._with_others(seen)

    def glance(self) -> Overview:
        """As `look`, for a view that stays open: damaged records give a verdict and nothing else."""
        try:
            return self.look()
        except HeadraceError as error:
            return {"run": str(self.run.directory), "verdict": unreadable(str(error))}

    def follow(self) -> Iterator[Overview]:
        """Yield overviews until the run's outcome is known. It waits for a run that has not begun."""
        while True:
            yield (seen := self.look())
            if seen["succeeded"] is not None:
                return
            time.sleep(EVERY_S)

    def _take_answer(self, replies: Replies) -> Overview | None:
        if not replies.answer or not replies.answer.metrics_history:
            return None
        status = self._losses.status_from(self.run, replies, self._exact)
        metrics_history = MetricsHistory.unpack(replies.answer.metrics_history)
        status["samples"].setdefault("unaccounted", metrics_history.current.unaccounted)
        exits = self._recorded_exits() if status["phase"] == "closed" else None
        self._last = compose(self.run, status, metrics_history, time.time(), exits, replies.answer.pointer)
        self._heard = replies.answer.pointer.serial
        return self._last

    def _recorded_exits(self) -> Exits | None:
        return outcome_of(self.run, QUEUE_AGE_S if self._last else 0.0).exits

    def _ask(self) -> Replies:
        """Ask the keepers. If there is no earlier overview to show meanwhile, wait for an election to end."""
        first = not self._last
        deadline = time.monotonic() + (ELECTION_S if first else 0.0)
        while True:
            replies = ask_own(
                self.run, Ask(metrics_history=True, check_keepers=True), ASK_S if first else REPLY_S
            )
            if not replies.alive and self._reopen():
                continue
            settled = replies.answer.metrics_history if replies.answer else not replies.alive or replies.error
            if settled or time.monotonic() > deadline:
                return replies
            time.sleep(0.1)

    def _reopen(self) -> bool:
        """Take up a new run.toml, if the keepers have gone by it. Each Slurm job moves them."""
        with contextlib.suppress(HeadraceError):  # it may be in the middle of an edit
            now = Run.open(self.run.directory)
            moved = now.config.run.keepers != self.run.config.run.keepers
            if moved or (now.link_key != self.run.link_key and ask(now, Ask(), REPLY_S).alive):
                self.run = now
                return True
        return False

    def _has_news(self, pointer: CommitPointer | None) -> bool:
        """Whether the records could say more than what was last seen."""
        if not self._last:
            return True
        if pointer is None:
            return False
        return pointer.phase is Phase.CLOSED if self._last["live"] else pointer.segment != self._read_to

    def _aged(self, replies: Replies) -> Overview:
        """The last overview, marked as out of date because there is no leader now."""
        age_s, closed = max(0.0, time.time() - self._last["as_of"]), self._last["phase"] == "closed"
        seen = self._last | {"live": False, "stale": not closed, "age_s": age_s}
        seen["error"] = replies.error or None
        return seen if closed else seen | {"verdict": out_of_touch(seen, replies, self.run)}


def _compose_reading(
    run: Run, reading: Reading, exits: Exits | None, pointer: CommitPointer | None
) -> Overview:
    """The verdict is on the whole run, by the final totals. A folded ledger also knows what was used."""
    status, metrics_history, as_of, ledger = reading
    current, samples = metrics_history.current, dict(status["samples"])
    counts = {key: n for key, n in current.overall.counts.items() if not key.startswith("dropped/")}
    counts |= {f"dropped/{reason}": n for reason, n in samples.pop("dropped").items() if n} | samples
    current.lately = replace(current.overall, counts=counts, blocked=metrics_history.blocks.worst_unexcused)
    current.longer = None
    if ledger:
        metrics_history.coverage = Coverage()
        for put, used in ledger.each_puts_use():
            metrics_history.coverage.add(put.step, put.rank, put.count, used)
    return compose(run, status, metrics_history, as_of, exits, pointer)


def compose(
    run: Run,
    status: dict[str, Any],
    metrics_history: MetricsHistory,
    as_of: float,
    exits: Exits | None = None,
    pointer: CommitPointer | None = None,
) -> Overview:
    current, live, closed = metrics_history.current, status["live"], status["phase"] == "closed"
    grid = panels.grid(current, finished=closed)
    attendance = FinalAttendance.unpack(pointer.attendance) if pointer and pointer.attendance else None
    situation = Situation(status, current, grid, run.config, metrics_history.since_opened, exits, attendance)
    situation.commit = pointer.commit if pointer else None
    situation.diverging = diverging.figures(metrics_history, pointer, run.directory)
    situation.overflowed = diverging.overflow_figures(metrics_history, pointer, run.directory)
    rates = panels.rates(current.lately)
    if closed or not live:
        rates |= panels.average_rates(metrics_history.pace, status["samples"]["used"])
    return status | {
        "run": str(run.directory),
        "as_of": as_of,
        "age_s": 0.0,
        "stale": not live and not closed,
        "verdict": judge(situation),
        "copies_in_words": describe_copies({"committed": -1} | status),
        "succeeded": succeeded(situation),
        "diverging": situation.diverging,
        "shared": shared(grid),
        "overflowed": situation.overflowed,
        "blocks": panels.blocks(metrics_history.blocks),
        "curves": panels.curves(metrics_history),
        "periods": panels.periods(metrics_history.periods.all, current.step_s),
        "grid": grid,
        "trainer_states": panels.count_states(grid),
        "time_shares": situation.time_shares,
        "rates": rates,
        "map": panels.coverage(metrics_history.coverage, "used" if status["exact"] else "kept", run.config),
        "buffers": panels.buffers(current, run.config),
        "sockets": {role: {"now": now, "peak": peak} for role, (now, peak) in current.sockets.items()},
    }
