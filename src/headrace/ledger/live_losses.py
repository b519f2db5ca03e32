"""Fills in what a live run's leader cannot know: how many samples went with a lost process or link.

Only the ledger has that, and only a small one is read for it. Whoever follows a run asks often, so a reading
is used again until nine times as long as it took has passed. The status says how old it is.
"""

import math
import time
from contextlib import suppress
from typing import Any

from headrace.core.errors import HeadraceError
from headrace.core.settings.ensemble import RankStates, describe_members
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.ledger.ledger import Ledger
from headrace.ledger.reading import is_small, samples_of
from headrace.ledger.source import Source
from headrace.transport.keepers import Replies

REST_PER_READ = 9


class LiveLosses:
    """For one run."""

    def __init__(self) -> None:
        self._dropped: dict[str, int] | None = None  # by the last reading
        self._lost_processes = 0  # likewise
        self._read_at = self._due_at = 0.0

    def status_from(self, run: Run, replies: Replies, exact: bool) -> dict[str, Any]:
        """The leader's answer. With `exact`, all of its `samples` are from the ledger, however large."""
        assert replies.answer is not None
        status: dict[str, Any] = replies.answer.status | {"live": True}
        if ranks := status.pop("rank_states", None):
            status["members"] = describe_members(run, RankStates.unpack(ranks))
        dropped = status["samples"]["dropped"]
        if exact:
            return status | samples_of(Source(run, replies).follow(Ledger.of))
        if None not in dropped.values():
            return status
        is_closed = replies.answer.pointer.phase is Phase.CLOSED
        if is_closed or time.monotonic() >= self._due_at:
            read = self._read(Source(run, replies))
            if is_closed:
                return status | read
        # The leader learns of a loss a moment before the ledger does.
        if self._dropped is None or self._lost_processes != status["lost_processes"]:
            return status
        known = {reason: self._dropped.get(reason) if n is None else n for reason, n in dropped.items()}
        samples = status["samples"] | {"dropped": {reason: n for reason, n in known.items() if n}}
        return status | {"samples": samples, "losses_age_s": time.monotonic() - self._read_at}

    def _read(self, source: Source) -> dict[str, Any]:
        """Empty if the ledger is large, or cannot be read just now."""
        began, read, self._dropped = time.monotonic(), {}, None
        self._read_at = began
        with suppress(HeadraceError):
            if not is_small(source):
                self._due_at = math.inf
                return {}
            read = samples_of(Ledger.of(source))
            self._dropped, self._lost_processes = read["samples"]["dropped"], read["lost_processes"]
        self._due_at = time.monotonic() + REST_PER_READ * (time.monotonic() - began)
        return read
