"""Fetches a closing run's checkpoint for trainers that are behind, and could not read it from a disk.

The keepers exit soon after the close, and such a trainer may wake at any time. So its stager ends only once
the file is in the shared memory, which outlasts the stager. The close waits only for the first chunk, since a
keeper that has begun to send stays until it has finished.
"""

import logging
import math

from headrace.core.columns import Bytes
from headrace.core.host import NOTHING, Receiver
from headrace.core.transfer.fetch import Fetch, Outcome
from headrace.stager.view import View

LONGEST_S = 600.0  # as long as a keeper stays for a slow reader

log = logging.getLogger(__name__)


class LastCheckpoint:
    def __init__(self, view: View) -> None:
        self._view, self._untried = view, list(view.config.run.keepers)
        self._fetch: Fetch | None = None
        self._data, self._filled, self._give_up_at = NOTHING, 0, math.inf
        self.place: tuple[int, int] | None = None  # see Dismiss

    @property
    def is_coming(self) -> bool:
        return self._fetch is not None

    @property
    def holds_up_the_close(self) -> bool:
        return self.is_coming and not self._filled

    def follow(self, is_wanted: bool) -> None:
        """Call it often, once the run is closing. Each keeper is tried once."""
        view = self._view
        file = view.assignment and view.assignment.recovery.checkpoint
        if not is_wanted or view.clock() > self._give_up_at:
            if self._fetch:
                self._fetch.cancel()
            self._fetch = None
        elif file and self._untried and not (self._fetch or self.place):
            try:
                self._data, self._filled = view.memory.take(file.nbytes), 0
            except MemoryError:
                return
            keeper = self._untried.pop(view.me % len(self._untried))
            log.info("Fetching the last checkpoint from %s, for a trainer that is behind", keeper)
            self._give_up_at = min(self._give_up_at, view.clock() + LONGEST_S)
            self._fetch = Fetch(view.host, file, [view.host.dial(keeper, Receiver())], self._take, self._end)

    def _take(self, chunk: Bytes) -> None:
        assert self._fetch is not None
        self._data[self._filled : self._filled + len(chunk)] = chunk
        self._filled += len(chunk)
        self._fetch.taken()

    def _end(self, outcome: Outcome) -> None:
        self._fetch = None
        if outcome == "whole":
            self.place = self._view.memory.locate(self._data), len(self._data)
        self.follow(is_wanted=True)
