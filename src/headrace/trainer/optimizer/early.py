"""Sweeps each parameter as soon as its mean has arrived, into spare memory, before the round is decided.

This only ever saves work. At the decision the step is planned as if nothing had been done (sweep.py). An
early result is taken only if it is of the same mean, rule and tensors, and what it read has the hashes that
the last check of the replica found. Any other parameter is stepped in place. So nothing is refused here, and
the script may add a hook or change a rate at any time.

A result's weights are copied into place, so a weight never moves. Its moments change places with the live
ones. Those are read once more during the next pass, since a write through `.data` that came after the early
step would otherwise be undone in silence.

The thread runs beside the script, so it reads only memory that the script cannot free (`storages.anchor`).
A second Ctrl-C can interrupt the caller anywhere (signals.py). So it takes only plain locks, and only by
`with`: a semaphore, a future or a bare `acquire` could be left locked for good.
"""

import threading
from collections import deque
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from operator import is_
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.optim import Optimizer

from headrace.core.native.hashing import hash_array_alone
from headrace.core.stretches import Stretches
from headrace.trainer.device import as_array
from headrace.trainer.gradients.gradients import Gradients, MeanReader
from headrace.trainer.optimizer import optimizing, sweep
from headrace.trainer.optimizer.storages import anchor, can_move, is_anchored, note_allocated
from headrace.trainer.optimizer.sweep import Pass, PassPiece, Swept
from headrace.trainer.state.tensor_copies import TensorCopies
from headrace.trainer.threads import copy_on_threads


@dataclass
class _Guess:
    """The work on one mean, which may never be decided."""

    token: int
    mean: MeanReader
    waiting: list[tuple[range, Swept]]  # with the elements that each needs
    arrived: Stretches = field(default_factory=Stretches)
    pieces: deque[PassPiece] = field(default_factory=deque)
    passes: dict[int, Pass] = field(default_factory=dict)  # by the parameter's number


class EarlySweep:
    def __init__(self, optimizer: Optimizer, gradients: Gradients) -> None:
        self._optimizer, self._gradients = optimizer, gradients
        self._spares: dict[int, list[Tensor]] = {}  # by the parameter's number
        self._guess: _Guess | None = None
        self._replaced: list[tuple[Tensor, int]] = []  # moments that are spares now, and their hashes
        self._has_undone = False
        self._stepping, self._rereading = threading.Lock(), threading.Lock()
        self._thread = ThreadPoolExecutor(1, "headrace-step")
        self._thread.submit(int).result()
        vars(self._thread)["_adjust_thread_count"] = lambda: (
            None
        )  # it has started, and that takes a semaphore

    def prepare(self) -> None:
        """Call it at the end of an update, when the tensors have the fewest views."""
        for parameter in self._gradients.parameters:
            for each in (parameter, *self._optimizer.state.get(parameter, {}).values()):
                if sweep.is_large(each) and not is_anchored(each) and sweep.are_plain([each]):
                    anchor(each)

    def mean_ready(self, token: int, vector: NDArray[Any], ranges: list[tuple[int, int]]) -> None:
        guess, gradients = self._guess, self._gradients
        if guess is None or guess.token != token:
            self.void()
            safe = [each for each in self._plan() if all(map(is_anchored, each.written))]
            waiting = [(gradients.elements_of(each.number), each) for each in safe]
            guess = self._guess = _Guess(token, gradients.piece_reader(vector, None), waiting)
        for start, stop in ranges:
            guess.arrived.add(start, stop)
        waiting, guess.waiting = guess.waiting, []
        for elements, swept in waiting:
            if guess.arrived.covers(elements.start, elements.stop):
                guess.passes[swept.number] = begun = Pass(swept, self._spares_for(swept))
                guess.pieces.extend(begun.pieces())
            else:
                guess.waiting.append((elements, swept))
        if guess.pieces:
            self._submit(self._work_off, guess.pieces, guess.mean)

    def results(self, token: int, planned: list[Swept], checked: Mapping[int, int]) -> list[Pass]:
        """The finished passes that are part of this step. `checked` has the live tensors' hashes, by `id`."""
        guess, found = self._guess, []
        if guess is None or not token or guess.token != token:
            self.void()
            return []
        self._reread()
        sweep.work_off_together(guess.pieces, guess.mean)
        self.void()
        for swept in planned:
            if (early := guess.passes.get(swept.number)) and early.is_done and early.swept.rule == swept.rule:
                was_live = all(map(is_, early.swept.written, swept.written))
                if was_live and early.hashes(of_result=False) == [checked.get(id(t)) for t in swept.written]:
                    found.append(early)
        return found

    def make_live(self, results: list[Pass], kept: TensorCopies) -> None:
        """A moment that `kept` takes as its copy is not read again, since a check has just read it."""
        copies, replaced = [], []
        all_spares, self._spares = self._spares, {}  # if this is interrupted, some of them are live
        for each in results:
            live, spares = each.swept.written, all_spares[each.swept.number]
            copies.append((live[0], spares[0]))
            for place, old_hash in enumerate(each.hashes(of_result=False)[1:], 1):
                moment, new = live[place], spares[place]
                if not can_move(moment):
                    replaced.append((moment.clone(), old_hash))
                    copies.append((moment, new))
                elif kept.room_of(moment) is not None:
                    spares[place] = kept.move(moment, new)
                else:
                    spares[place], moment.data = moment.data, new
                    replaced.append((spares[place], old_hash))
        kept.copy_now(target for target, _ in copies)
        copy_on_threads([(_bytes_of(target), _bytes_of(source)) for target, source in copies])
        self._replaced, self._spares = replaced, all_spares

    def has_undone_a_change(self) -> bool:
        """Whether the last update replaced a moment that had been written to. It is said once."""
        self._reread()
        has_undone, self._has_undone = self._has_undone, False
        return has_undone

    def loop_computes(self) -> None:
        """Call it on the loop's thread as a pass begins, when nobody waits for the memory."""
        if self._replaced:
            self._submit(self._reread)

    def void(self) -> None:
        """Once this returns, no thread reads the live tensors or writes the spares."""
        if guess := self._guess:
            guess.pieces.clear()
            with self._stepping:
                self._guess = None
            for each in guess.passes.values():
                each.release()

    def free(self) -> None:
        """Gives the spare memory back, until it is next needed."""
        self.void()
        self._reread()
        self._spares = {}

    def close(self) -> None:
        self.free()
        self._thread.shutdown(cancel_futures=True)

    def _plan(self) -> list[Swept]:
        """Without moments, a step in place costs little more than the copy of its result."""
        if not optimizing.only_reads_gradients(self._optimizer):
            return []
        trained = self._gradients.parameters
        planned = sweep.plan(self._optimizer, trained, range(len(trained))).large
        return [each for each in planned if each.written[1:] and sweep.is_large(each.written[0])]

    def _spares_for(self, swept: Swept) -> list[Tensor]:
        spares, weights = self._spares.get(swept.number, []), swept.written[0]
        form = weights.dtype, weights.shape, weights.stride()
        if (
            len(spares) != len(swept.written)
            or (spares[0].dtype, spares[0].shape, spares[0].stride()) != form
        ):
            spares = self._spares[swept.number] = [torch.empty_like(each.data) for each in swept.written]
            note_allocated(spares)
        return spares

    def _submit(self, *call: Any) -> None:
        with suppress(RuntimeError):  # the replica is closed or the process is exiting
            self._thread.submit(*call)

    def _work_off(self, pieces: deque[PassPiece], mean: MeanReader) -> None:
        self._reread()
        with self._stepping:
            sweep.work_off(pieces, mean)

    def _reread(self) -> None:
        """It comes before any spare is written."""
        with self._rereading:
            replaced = self._replaced  # an update may put a new list there meanwhile
            self._has_undone |= any(hash_array_alone(as_array(old)) != was for old, was in replaced)
            replaced.clear()


def _bytes_of(tensor: Tensor) -> NDArray[Any]:
    return as_array(tensor).reshape(-1).view("u1")
