"""A copy of a replica's last agreed state, from which it can step again, and to which it can go back.

In a small run it is renewed at every version, and a trainer that is alone goes back to it at every version.
So the large tensors are copied into memory that is used again, and are put back in place, where the script
and its hooks may hold them. Only the rest, such as the rate and the scheduler, is loaded as from a file.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple

import torch
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.optimizer.storages import note_allocated
from headrace.trainer.state.average import WeightAverage
from headrace.trainer.state.extra_state import ExtraStates
from headrace.trainer.state.model_buffers import ModelBuffers
from headrace.trainer.state.structure import copy_sparse
from headrace.trainer.team.tensors import local
from headrace.trainer.threads import copy_on_threads

SHARE_OF_FREE = 0.25  # of a GPU's unreserved memory: a later batch may need more than any so far
LARGE_BYTES = 1 << 18  # for less, threads cost more than they save


class _Form(NamedTuple):
    shape: torch.Size
    strides: tuple[int, ...]
    dtype: torch.dtype
    device: torch.device

    @classmethod
    def of(cls, tensor: Tensor) -> "_Form":
        return cls(tensor.shape, tensor.stride(), tensor.dtype, tensor.device)


class TensorCopies:
    """Copies of dense tensors, each on its original's device if that has room, or else on the host."""

    def __init__(self) -> None:
        self._forms: list[_Form] = []
        self._copies: list[Tensor] = []
        self._knew_peak = False
        self._is_moving = False  # if that was interrupted, a copy may share its tensor's memory
        self._owed: dict[int, tuple[int, Tensor]] = {}  # by `id`: the place of its copy, and the tensor

    def keep(self, tensors: list[Tensor], knows_peak: bool, later: Iterable[Tensor] = ()) -> None:
        """`knows_peak` says that a gradient has been computed, so PyTorch has reserved what a pass needs.

        Those in `later` must not be written to until `move`, `copy_now` or `complete` has taken them.
        """
        self._owed, put_off = {}, {*map(id, later)}
        tensors = [*map(local, tensors)]
        forms = [*map(_Form.of, tensors)]
        knows_peak = knows_peak and not all(each.is_cpu for each in tensors)  # the host's need not move
        if (forms, knows_peak) != (self._forms, self._knew_peak) or self._is_moving:
            self._forms, self._copies = [], []  # first, so that the old and the new are never held together
            roomy = {d for d in {form.device for form in forms} if knows_peak and has_room(d, tensors)}
            self._copies = [
                torch.empty_like(each.data, device=each.device if each.device in roomy else "cpu")
                for each in tensors
            ]
            self._forms, self._knew_peak = forms, knows_peak
            self._is_moving = False
            note_allocated(each for each in self._copies if type(each) is Tensor)
        self._owed = {id(each): (place, each) for place, each in enumerate(tensors) if id(each) in put_off}
        now = sorted({*range(len(tensors))} - {place for place, _ in self._owed.values()})
        _copy([self._copies[place] for place in now], [tensors[place] for place in now])

    def room_of(self, tensor: Tensor) -> Tensor | None:
        """The memory for a copy that is still owed, which is free until then."""
        return self._copies[self._owed[id(tensor)][0]] if id(tensor) in self._owed else None

    def move(self, tensor: Tensor, new: Tensor) -> Tensor:
        """Gives an owed tensor new memory, and keeps the old as its copy. Returns its `room_of`."""
        self._is_moving, (place, _) = True, self._owed[id(tensor)]
        room, self._copies[place] = self._copies[place], tensor.data
        del self._owed[id(tensor)]
        tensor.data, self._is_moving = new, False
        return room

    def copy_now(self, tensor: Tensor) -> None:
        """If its copy is still owed."""
        if (room := self.room_of(tensor)) is not None:
            _copy([room], [tensor])
            del self._owed[id(tensor)]

    def complete(self) -> None:
        owed = self._owed.values()
        _copy([self._copies[place] for place, _ in owed], [tensor for _, tensor in owed])
        self._owed = {}

    def put_back(self, tensors: list[Tensor]) -> list[Tensor]:
        """Writes the first copies over these tensors. Returns the others, each in memory of its own."""
        self.complete()
        tensors = [*map(local, tensors)]
        pairs = [*zip(self._copies, self._forms, strict=True)]
        for tensor, (kept, form) in zip(tensors, pairs, strict=False):
            if _Form.of(tensor) != form:
                tensor.data = torch.empty_like(kept, device=form.device)
        _copy(tensors, self._copies[: len(tensors)])
        return [kept.to(form.device, copy=True) for kept, form in pairs[len(tensors) :]]


def has_room(device: torch.device, tensors: list[Tensor]) -> bool:
    nbytes = sum(tensor.nbytes for tensor in tensors if tensor.device == device)
    return device.type == "cuda" and nbytes <= SHARE_OF_FREE * torch.cuda.mem_get_info(device)[0]


def _copy(targets: list[Tensor], sources: list[Tensor]) -> None:
    """Through `.data`, so that no graph which has saved a tensor takes it for changed."""
    batched: dict[tuple[torch.device, torch.dtype], list[tuple[Tensor, Tensor]]] = defaultdict(list)
    large: list[tuple[Bytes, Bytes]] = []
    for target, source in zip(targets, sources, strict=True):
        if target.is_cuda and source.is_cuda and source.is_floating_point():  # a few kernels do them all
            batched[source.device, source.dtype].append((target.data, source.data))
        elif _is_large_block(source) and _is_large_block(target):
            large.append((_bytes_of(target), _bytes_of(source)))
        else:
            target.data.copy_(source.data)
    copy_on_threads(large)
    for pairs in batched.values():
        torch._foreach_copy_([target for target, _ in pairs], [source for _, source in pairs])


def _is_large_block(tensor: Tensor) -> bool:
    is_large = tensor.is_cpu and tensor.nbytes >= LARGE_BYTES and type(tensor.data) is Tensor
    return (
        is_large
        and tensor.is_contiguous()
        and not (tensor.is_conj() or tensor.is_neg() or tensor.is_quantized)
    )


def _bytes_of(tensor: Tensor) -> Bytes:
    return tensor.data.view(-1).view(torch.uint8).numpy()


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

    def renew(self, knows_peak: bool, owes_moments: bool = False) -> None:
        """`owes_moments` is for a step that may leave their old memory behind: see `TensorCopies.keep`."""
        self._fixed = [buffer.current for buffer in self._buffers.fixed]
        self._settled_extras = self._extras.settled  # which is replaced, and never written to
        statistics = [statistic.settled for statistic in self._buffers.statistics]
        tensors = [*self._stepping.parameters, *self._fixed, *statistics]
        if self._average:
            self._averaged = self._average.updates, self._average.outdated
            tensors += self._average.means
        self._moments = self._plain_moments()
        moments = [moment for entries in (self._moments or {}).values() for moment in entries.values()]
        self._in_place = [*(each for each in tensors if each.layout is torch.strided), *moments]
        self._sparse = [(each, each.detach().clone()) for each in tensors if each.layout is not torch.strided]
        with self._moments_aside():
            self._rest, others = snapshot.flatten(self._stepping.saved(), canonical=False)
        self.tensors.keep([*self._in_place, *others], knows_peak, moments if owes_moments else ())

    def put_back(self) -> None:
        """The model has the statistics and the extra state once they are reverted."""
        others = self.tensors.put_back(self._in_place)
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
        values = (value for entries in moments.values() for value in entries.values())
        return moments if all(isinstance(v, Tensor) and v.layout is torch.strided for v in values) else None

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
