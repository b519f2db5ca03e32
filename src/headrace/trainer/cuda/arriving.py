"""Takes a mean up to the GPU as its slices arrive, so that little is left to copy once it is decided."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.trainer.cuda.pinning import Pinning

LEAST_BYTES = 8 << 20  # at a time, since hooks queue these copies too


class ArrivingMean:
    """It has a room of its own: the mean may never be decided, and the sent gradient is yet to be checked."""

    def __init__(self, like: Tensor, pinning: Pinning) -> None:
        self._pinning = pinning
        self._room = torch.empty_like(like).view(torch.uint8)
        pinning.note_upload_target(self._room)
        self._token: tuple[int, int] | None = None  # and how many stagers' memories there had been by then
        self._heard: list[range] = []  # of bytes that are in place on the host, and not queued yet
        self._queued: list[range] = []
        self._decision: object = None  # for which the whole room was last taken
        self._read: Any = None  # an event: the room has been read

    def hear(self, token: int, values: NDArray[Any], ranges: list[range]) -> None:
        """These bytes of the values are in place. A new token voids all that came under the last."""
        self._follow(token)
        self._heard += [range(each.start, min(each.stop, values.nbytes)) for each in ranges]
        if sum(map(len, self._heard)) >= LEAST_BYTES:
            heard, self._heard = joined(self._heard), []
            self._start(values, heard)
            self._queued += heard

    def take(self, values: NDArray[Any], token: int, decision: object, target: Tensor) -> None:
        """The target becomes these values. An update that is repeated finds them in the room."""
        if decision is None or decision is not self._decision:
            self._follow(token)
            edges = [0, *(at for run in joined(self._queued) for at in (run.start, run.stop)), values.nbytes]
            self._token = None
            self._start(values, [*map(range, edges[::2], edges[1::2])]).synchronize()
            self._decision = decision
        target.view(torch.uint8).copy_(self._room)
        self._read = self._pinning.event()

    def _follow(self, token: int) -> None:
        if not token or self._token != (token, self._pinning.shares):
            self._token, self._heard, self._queued = (token, self._pinning.shares), [], []
        self._decision = None

    def _start(self, values: NDArray[Any], runs: list[range]) -> Any:
        self._pinning.pin(values)
        octets = values.view(np.uint8)
        pairs = [(self._room[run.start : run.stop], octets[run.start : run.stop]) for run in runs if run]
        return self._pinning.start_upload(pairs, after=self._read)


def joined(ranges: list[range]) -> list[range]:
    """The same numbers in order, in as few ranges as can be, so that they need few copies."""
    runs: list[range] = []
    for each in sorted(filter(None, ranges), key=lambda each: each.start):
        last = runs.pop() if runs and runs[-1].stop >= each.start else each
        runs.append(range(last.start, max(last.stop, each.stop)))
    return runs
