"""Everything that a watcher is shown, as one dictionary. docs/watching.md lists the keys.

A live run's comes from one answer of its keeper. Only a run that is down is read from its ledger, in the
watcher's own process, and then once.
"""

import os
import time
from collections.abc import Iterator
from typing import Any

from msgspec.structs import replace

from headrace.core.chronicle import Chronicle, Coverage
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.records import FileRef, Head, Phase
from headrace.ledger.client import status_from_ledger
from headrace.ledger.keepers import Replies, ask
from headrace.ledger.ledger import Ledger
from headrace.ledger.source import ASK_S, ELECTION_S, Source
from headrace.watch import panels
from headrace.watch.situation import Situation
from headrace.watch.verdict import judge, out_of_touch, unreadable
from headrace.wire.run import Run

Overview = dict[str, Any]

EVERY_S = 1.0  # how often anything that follows a run looks at it
REPLY_S = 1.5


def overview(run_dir: str | os.PathLike[str] | None = None) -> Overview:
    """`status`, with the verdict and all that the dashboard draws."""
    return Watcher(Run.open(run_dir)).look()


class Watcher:
    """Looks at one run again and again. When the keepers fall silent, it keeps what it last saw."""

    def __init__(self, run: Run) -> None:
        self.run = run
        self._live: Overview | None = None
        self._read: tuple[FileRef | None, Overview] | None = None  # with the last segment read

    def look(self) -> Overview:
        """Raises HeadraceError if it comes to reading the records, and they are damaged."""
        replies = self._ask()
        # Keepers linger after the close, but by then the ledger has the exact figures.
        closed = replies.answer is not None and replies.answer.head.phase is Phase.CLOSED
        if not closed and (seen := self._take_answer(replies)):
            return seen
        source = Source(self.run, replies)
        head = source.head or Head()
        if self._live and head.phase is not Phase.CLOSED:
            return self._aged(self._live | {"live": False, "stale": True, "error": replies.error or None})
        if self._read is None or self._read[0] != head.segment:
            self._live, self._read = None, (head.segment, self._read_records(source))
        return self._aged(self._read[1] | {"error": replies.error or None})

    def look_live(self) -> Overview | None:
        """Only if a keeper answers."""
        return self._take_answer(ask(self.run, Ask(chronicle=True), REPLY_S))

    def glance(self) -> Overview:
        """As `look`, for a view that stays open: damaged records give a verdict and nothing else."""
        try:
            return self.look()
        except HeadraceError as error:
            return {"run": str(self.run.directory), "verdict": unreadable(str(error))}

    def follow(self) -> Iterator[Overview]:
        """Until the run has closed. It waits for a run that has not begun."""
        while True:
            yield (seen := self.look())
            if seen["phase"] == "closed":
                return
            time.sleep(EVERY_S)

    def _take_answer(self, replies: Replies) -> Overview | None:
        if not replies.answer or not replies.answer.chronicle:
            return None
        status: dict[str, Any] = replies.answer.status | {"live": True}
        chronicle = Chronicle.unpack(replies.answer.chronicle)
        status["samples"]["unaccounted"] = chronicle.scene.unaccounted
        self._live = compose(self.run, status, chronicle, time.time())
        return self._live

    def _ask(self) -> Replies:
        """With nothing to show meanwhile, it sits out an election."""
        first = self._live is None and self._read is None
        deadline = time.monotonic() + (ELECTION_S if first else 0.0)
        while True:
            replies = ask(self.run, Ask(chronicle=True), ASK_S if first else REPLY_S)
            settled = replies.answer.chronicle if replies.answer else not replies.alive or replies.error
            if settled or time.monotonic() > deadline:
                return replies
            time.sleep(0.1)

    def _aged(self, seen: Overview) -> Overview:
        age_s = max(0.0, time.time() - seen["as_of"])
        if seen["phase"] == "closed":
            return seen | {"age_s": age_s}
        return seen | {"age_s": age_s, "verdict": out_of_touch(seen, age_s, self.run)}

    def _read_records(self, source: Source) -> Overview:
        segments = source.segments()
        ledger = Ledger(segments, self.run.config, source.checkpoint, down=source.down)
        chronicle = Chronicle.recall([entry for segment in segments for entry in segment.entries])
        status = status_from_ledger(ledger, source.head or Head())
        # The ledger knows better than the running totals, and knows what was used as well as what was kept.
        scene, samples = chronicle.scene, status["samples"]
        exact = {f"dropped/{reason}": count for reason, count in samples["dropped"].items()}
        counts = {key: n for key, n in scene.overall.counts.items() if not key.startswith("dropped/")}
        counts |= exact | {key: count for key, count in samples.items() if key != "dropped"}
        scene.lately = replace(
            scene.overall, counts=counts, blocked=max(chronicle.blocks.bins.values(), default=(0.0, 0, 0))
        )
        chronicle.coverage = Coverage()
        for lot, used in ledger.used_by_lot().items():
            chronicle.coverage.add(lot.step, lot.rank, lot.count, used)
        return compose(self.run, status, chronicle, segments[-1].time if segments else 0.0)


def compose(run: Run, status: dict[str, Any], chronicle: Chronicle, as_of: float) -> Overview:
    scene, live, closed = chronicle.scene, status["live"], status["phase"] == "closed"
    grid = panels.grid(scene, finished=closed)
    situation = Situation(status, scene, grid, run.config)
    return status | {
        "run": str(run.directory),
        "as_of": as_of,
        "age_s": 0.0,
        "stale": not live and not closed,
        "verdict": judge(situation),
        "blocks": panels.blocks(chronicle.blocks),
        "curves": panels.curves(chronicle),
        "grid": grid,
        "trainer_states": panels.count_states(grid),
        "time_shares": situation.time_shares,
        "rates": panels.rates(scene.lately),
        "map": panels.coverage(chronicle.coverage, "kept" if live else "used"),
        "buffers": panels.buffers(scene, run.config),
        "sockets": {role: {"now": now, "peak": peak} for role, (now, peak) in scene.sockets.items()},
    }
