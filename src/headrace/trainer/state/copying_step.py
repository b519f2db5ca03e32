"""Makes one native step also take the copy of the state (agreed_copy.py), and check the moments.

The step reads each weight and moment anyway. It writes a weight's old value to the copy as it goes. It writes
a moment's new value into the copy's memory, and the two then change places. So the copy costs one pass over
the weights, where by itself it takes six for Adam. See journal/round-end.md.
"""

from collections import deque
from contextlib import AbstractContextManager

from torch import Tensor

from headrace.trainer.device import hash_tensors
from headrace.trainer.gradients.gradients import MeanReader
from headrace.trainer.interfaces import StateChanged
from headrace.trainer.optimizer import sweep
from headrace.trainer.optimizer.early import EarlySweep
from headrace.trainer.optimizer.stepping import StepGuard
from headrace.trainer.optimizer.storages import can_move
from headrace.trainer.optimizer.sweep import Pass, Swept
from headrace.trainer.state.moment_hashes import MomentHashes
from headrace.trainer.state.tensor_copies import TensorCopies


class CopyingStep(StepGuard):
    def __init__(
        self,
        kept: TensorCopies,
        moments: MomentHashes,
        early: EarlySweep | None,
        token: int,
        sets_wires: bool,
        script_runs: bool,
    ) -> None:
        """Make it before the update changes anything. The last two are for `MomentHashes.note_step`."""
        self._kept, self._moments = kept, moments
        self._early, self._token, self._checked = early, token, moments.checked
        self._sets_wires, self._script_runs = sets_wires, script_runs
        unread = moments.unread()
        moments.forget()
        # By a moment's `id`: the memory for its copy, and the hash that it should have.
        self._unread = {
            id(each): (room, value) for each, value in unread if (room := kept.room_of(each)) is not None
        }
        require_hashes([(each, value) for each, value in unread if id(each) not in self._unread])

    def around_hooks(self) -> AbstractContextManager[None]:
        self._token = 0  # they may change the gradients
        return self._kept.shielded()

    def step_first(self, planned: list[Swept], mean: MeanReader | None) -> list[Pass]:
        early = self._early.results(self._token, planned, self._checked) if self._early else []
        if self._early and early:
            self._early.make_live(early, self._kept)
        done = {each.swept.number for each in early}
        large = [each for each in planned if each.number not in done and sweep.is_large(each.written[0])]
        return early + self._step_into_copy(large, mean)

    def after_step(self, hashed: list[tuple[Tensor, int]], hooks_follow: bool) -> None:
        self._moments.note_step(hashed, self._sets_wires, self._script_runs or hooks_follow)

    def _step_into_copy(self, planned: list[Swept], mean: MeanReader | None) -> list[Pass]:
        kept, passes = self._kept, []
        moves: list[tuple[Tensor, Tensor]] = []
        for swept in planned:
            weights, *moments = swept.written
            rooms = [room for each in moments if (room := kept.room_of(each)) is not None and can_move(each)]
            old = kept.copy_in_pieces(weights)
            if rooms and len(rooms) == len(moments):
                moves += zip(moments, rooms, strict=True)
                passes.append(Pass(swept, [weights, *rooms], old))
            elif old:
                passes.append(Pass(swept, None, old))
        kept.complete(but=[*(moment for moment, _ in moves), *(each.swept.written[0] for each in passes)])
        if mean:
            sweep.work_off_together(deque(piece for each in passes for piece in each.pieces()), mean)
        for moment, room in moves:
            kept.move(moment, room)
        kept.complete()
        read = {
            id(tensor): value
            for each in passes
            for tensor, value in zip(each.swept.written, each.hashes(of_result=False), strict=True)
        }
        # I3: a moment with a tripwire must have the hash with which the kernel has read it
        if any(
            read[id(moment)] != self._unread.pop(id(moment))[1]
            for moment, _ in moves
            if id(moment) in self._unread
        ):
            raise StateChanged
        require_hashes([*self._unread.values()])  # those that have not moved, in their copies
        return passes


def require_hashes(expected: list[tuple[Tensor, int]]) -> None:
    # I3: nothing is built on a moment that has gone wrong under its tripwire
    if hash_tensors([tensor for tensor, _ in expected]) != [value for _, value in expected]:
        raise StateChanged
