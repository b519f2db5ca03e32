"""A copy of a replica's last agreed state, from which it can step again, and to which it can go back.

It is renewed at every version, and a trainer that is alone goes back to it at every version.
So the large tensors are copied into memory that is used again, and are put back in place, where the script
and its hooks may hold them. Only the rest, such as the rate and the scheduler, is loaded as from a file.
"""

from collections import defaultdict
from collections.abc import Container, Iterator
from contextlib import contextmanager
from itertools import chain
from typing import Any

import torch
from torch import Tensor

from headrace.storage import snapshot
from headrace.trainer import small_tensors
from headrace.trainer.optimizer import optimizing, sweep
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.state.average import WeightAverage
from headrace.trainer.state.extra_state import ExtraStates
from headrace.trainer.state.model_buffers import ModelBuffers
from headrace.trainer.state.structure import copy_sparse
from headrace.trainer.state.tensor_copies import Form, TensorCopies
from headrace.trainer.team.tensors import local


class AgreedCopy:
    def __init__(
        self, stepping: Stepping, buffers: ModelBuffers, extras: ExtraStates, average: WeightAverage | None
    ) -> None:
        """It is empty until `renew`."""
        self._stepping, self._optimizer = stepping, stepping.optimizer
        self._buffers, self._extras, self._average = buffers, extras, average
        self._fixed: list[Tensor] = []  # a hook may put other tensors in these buffers' places
        self._settled_extras: list[Any] = []
        self._averaged: tuple[int, dict[str, Any] | None] = 0, None
        self.tensors = TensorCopies()
        self._in_place: list[Tensor] = []
        self._sparse: list[tuple[Tensor, Tensor]] = []  # each with its copy
        self._moments: dict[Tensor, dict[str, Any]] | None = None  # None if they are a part of the rest
        self._rest = b""

    def renew(self, is_owed: bool = False) -> None:
        """With `is_owed`, the weights and moments are left for the step to copy: see `TensorCopies.keep`."""
        tensors = self._take_stock()
        later = chain(self._stepping.gradients.parameters, self._moment_tensors())
        self.tensors.keep(tensors, later if is_owed else ())

    def forms(self) -> list[Form]:
        """Of the tensors that a copy of the present state would have. Any earlier copy is dropped."""
        forms = [Form.of(local(each)) for each in self._take_stock()]
        self.drop()
        return forms

    def drop(self) -> None:
        self._in_place, self._sparse, self._moments = [], [], None
        self.tensors.drop()

    def _moment_tensors(self) -> Iterator[Tensor]:
        return _values_in(self._moments or {})

    def _take_stock(self) -> list[Tensor]:
        """Copies all but the dense tensors, which it returns."""
        self._fixed = [buffer.current for buffer in self._buffers.fixed]
        self._settled_extras = self._extras.settled  # which is replaced, and never written to
        statistics = [statistic.settled for statistic in self._buffers.statistics]
        tensors = [*self._stepping.parameters, *self._fixed, *statistics]
        if self._average:
            self._averaged = self._average.updates, self._average.outdated
            tensors += self._average.means
        self._moments = self._plain_moments()
        self._sparse = [(each, each.detach().clone()) for each in tensors if each.layout is not torch.strided]
        dense = [each for each in tensors if each.layout is torch.strided] if self._sparse else tensors
        self._in_place = [*dense, *self._moment_tensors()]
        with self._moments_aside():
            self._rest, others = snapshot.flatten(self._stepping.saved(), canonical=False)
        return [*self._in_place, *others]

    def copied(self) -> list[tuple[Tensor, Tensor]]:
        """The large tensors that need not be put back, each with its copy."""
        large = self.tensors.copies_of(self._in_place)
        # To put a view back would change the tensor that it is a view of.
        return large if large and sweep.lie_apart([*{id(t): t for t in self._in_place}.values()]) else []

    def put_back(self, but: Container[int] = ()) -> None:
        """The model has the statistics and the extra state once they are reverted."""
        others = self.tensors.put_back(self._in_place, but)
        for tensor, kept in self._sparse:
            with torch.autograd.grad_mode._unsafe_preserve_version_counter(tensor):  # as in `_copy`
                copy_sparse(tensor, kept)
        for buffer, tensor in zip(self._buffers.fixed, self._fixed, strict=True):
            buffer.replace(tensor)
        self._extras.settled = self._settled_extras
        if self._average:
            self._average.updates, self._average.outdated = self._averaged
        with self._moments_aside():
            like = snapshot.Lenient(self._stepping.state())  # a resumed scheduler may be another script's
            self._stepping.load(snapshot.unflatten(self._rest, others, like))
        if self._moments is not None:
            state = self._optimizer.state
            for entries in state.values():
                entries.clear()
            for parameter, entries in self._moments.items():
                state[parameter].update(entries)

    def _plain_moments(self) -> dict[Tensor, dict[str, Any]] | None:
        """The optimizer's own tensors, if its `state_dict` is known to be just those and its groups."""
        optimizer = self._optimizer
        if not optimizing.is_pytorchs_own(optimizer) or any(
            hooks for name, hooks in vars(optimizer).items() if "state_dict" in name
        ):
            return None
        moments = {parameter: dict(entries) for parameter, entries in optimizer.state.items()}
        return moments if small_tensors.are_dense([*_values_in(moments)]) else None

    @contextmanager
    def _moments_aside(self) -> Iterator[None]:
        if self._moments is None:
            yield
            return
        state = self._optimizer.state
        try:
            self._optimizer.state = defaultdict(dict)
            yield
        finally:
            self._optimizer.state = state


def _values_in(moments: dict[Tensor, dict[str, Any]]) -> Iterator[Any]:
    return chain.from_iterable(map(dict.values, moments.values()))
