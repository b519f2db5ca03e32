"""Makes a native step a second time from the copy of the state, and stores nothing if it comes out alike.

A trainer that is alone confirms each version by going back to its copy and stepping again. For Adam that is
16 passes over memory. But the kernel can read the copy, and only hash its result. Where that is the hash that
the live tensor has, putting it back and stepping would change no bit. See journal/trainer-seconds.md.
"""

from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from torch import Tensor

from headrace.trainer.gradients.gradients import MeanReader
from headrace.trainer.optimizer import sweep
from headrace.trainer.optimizer.stepping import StepGuard
from headrace.trainer.optimizer.sweep import Pass, Swept
from headrace.trainer.state.copying_step import require_hashes
from headrace.trainer.state.moment_hashes import MomentHashes


class Spared(NamedTuple):
    """A tensor that has not been put back. Only the optimizer may read it until it is."""

    tensor: Tensor
    copy: Tensor
    hash: int
    hash_of_copy: int  # as it was before the update


def to_spare(
    copied: list[tuple[Tensor, Tensor]], before: Mapping[int, int], after: Mapping[int, int]
) -> dict[int, Spared]:
    """By `id`, as are the hashes from before and after the update."""
    return {
        id(tensor): Spared(tensor, copy, after[id(tensor)], before[id(tensor)])
        for tensor, copy in copied
        if id(tensor) in before and id(tensor) in after and sweep.are_plain([tensor, copy])
    }


class RepeatingStep(StepGuard):
    def __init__(self, spared: dict[int, Spared], moments: MomentHashes, script_runs: bool) -> None:
        self._spared, self._moments, self._script_runs = spared, moments, script_runs

    def step_first(self, planned: list[Swept], mean: MeanReader | None) -> list[Pass]:
        spared, alike = dict(self._spared), []
        passes = [
            Pass(each, rehearsed_on=[spared[id(tensor)].copy for tensor in each.written])
            for each in planned
            if all(id(tensor) in spared for tensor in each.written)
        ]
        if mean:
            sweep.work_off_together(deque(piece for each in passes for piece in each.pieces()), mean)
        for each in passes:
            found = zip(each.hashes(of_result=True), each.hashes(of_result=False), strict=True)
            if [*found] == [spared[id(tensor)][2:] for tensor in each.swept.written]:
                alike.append(each)
                for tensor in each.swept.written:
                    del spared[id(tensor)]
        for rest in spared.values():
            rest.tensor.data.copy_(rest.copy)
        require_hashes([(rest.tensor, rest.hash_of_copy) for rest in spared.values()])
        return alike

    def after_step(self, hashed: list[tuple[Tensor, int]], hooks_follow: bool) -> None:
        """It sets no tripwire: this may be the only replica, whose copy must outlast a check of it all."""
        self._moments.note_step(hashed, False, self._script_runs or hooks_follow)
