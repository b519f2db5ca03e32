"""Copies of dense tensors, in memory that is used again at every version.

A copy may be *owed*: it is left for a step that reads the tensor anyway (copying_step.py). Even if Ctrl-C
cuts that step short, `complete` then makes every copy whole.
"""

import logging
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import torch
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.core.native.hashing import CHUNK_BYTES
from headrace.trainer import small_tensors
from headrace.trainer.optimizer.storages import note_allocated
from headrace.trainer.optimizer.sweep import PieceCopies, is_large
from headrace.trainer.optimizer.tripwires import Tripwire, tripwire_on
from headrace.trainer.small_tensors import SmallCopies
from headrace.trainer.team.tensors import local
from headrace.trainer.threads import copy_on_threads

log = logging.getLogger(__name__)

SHARE_OF_FREE = 0.5  # of what a GPU would have left for a batch's activations
LARGE_BYTES = 1 << 18  # for less, threads cost more than they save
NO_ROOM = (
    "The copy of the state (%.1f GB) would take over half of what %s has left for batches, so it is kept on "
    "the host. It then crosses the bus at every version: for speed, divide the model among a team."
)


class Form(NamedTuple):
    shape: torch.Size
    strides: tuple[int, ...]
    dtype: torch.dtype
    device: torch.device
    is_plain: bool  # of no subclass that has memory of its own kind

    @classmethod
    def of(cls, tensor: Tensor) -> "Form":
        is_plain = type(tensor) in (Tensor, torch.nn.Parameter) and not tensor.is_quantized
        return cls(tensor.shape, tensor.stride(), tensor.dtype, tensor.device, is_plain)

    @property
    def nbytes(self) -> int:
        return self.shape.numel() * self.dtype.itemsize


class TensorCopies:
    def __init__(self) -> None:
        self._forms: list[Form] = []
        self._copies: list[Tensor] = []
        self._small = SmallCopies()  # those of them that are never owed
        self._reserved: dict[Form, list[Tensor]] = defaultdict(list)  # for an accelerator's tensors
        self._crowded: set[torch.device] = set()  # accelerators whose tensors are copied to the host
        self._is_moving = False  # if that was interrupted, a copy may share its tensor's memory
        self._owed: dict[int, tuple[int, Tensor]] = {}  # by `id`: the place of its copy, and the tensor
        self._in_pieces: dict[int, bytearray] = {}  # likewise: which pieces a step has copied
        self._wires: list[Tripwire] = []  # of owed tensors, while the script's hooks run

    def reserve(self, forms: list[Form], still_to_come: int, on_host: bool) -> None:
        """Before any batch, so that each meets the same free memory, whether it is the first or a later one.

        `still_to_come` is the bytes of gradients and moments for which the accelerator must also have room.
        """
        for device in {form.device for form in forms if form.device.type != "cpu"}:
            own = [form for form in forms if form.device == device]
            nbytes = sum(form.nbytes for form in own)
            if on_host or nbytes > SHARE_OF_FREE * (free_bytes(device) - still_to_come):
                self._crowded.add(device)
                if not on_host:
                    log.warning(NO_ROOM, nbytes / 1e9, device)
            for form in (each for each in own if each.is_plain):
                like = torch.empty_strided(form.shape, form.strides, dtype=form.dtype, device="meta")
                self._reserved[form].append(self._allocate(like, device))

    def keep(self, tensors: list[Tensor], later: Iterable[Tensor] = ()) -> None:
        """Those in `later` may be owed, and until they are copied, may be written to only `shielded`."""
        self._owed, self._in_pieces, self._wires = {}, {}, []
        tensors = [*map(local, tensors)]
        is_alike = not self._is_moving and self._small.renew(tensors)
        if not is_alike or any(Form.of(tensors[place]) != self._forms[place] for place in self._small.left):
            self._make_room(tensors)
        left = self._small.left
        put_off = {*map(id, later)} if left else set()
        self._owed = {id(tensors[at]): (at, tensors[at]) for at in left if id(tensors[at]) in put_off}
        now = sorted({*left} - {place for place, _ in self._owed.values()})
        _copy([self._copies[place] for place in now], [tensors[place] for place in now])

    def _make_room(self, tensors: list[Tensor]) -> None:
        self.drop()  # first, so that the old and the new are never held together
        forms, small = [*map(Form.of, tensors)], SmallCopies(tensors)
        self._copies = [
            small.copies[place] if place in small.copies else self._room_for(each, form)
            for place, (each, form) in enumerate(zip(tensors, forms, strict=True))
        ]
        self._forms, self._small, self._is_moving = forms, small, False
        note_allocated(each for place in small.left if type(each := self._copies[place]) is Tensor)

    def _room_for(self, tensor: Tensor, form: Form) -> Tensor:
        return (
            rooms.pop() if (rooms := self._reserved.get(form)) else self._allocate(tensor.data, form.device)
        )

    def drop(self) -> None:
        """The memory is given back, but for what is reserved for an accelerator."""
        self._small = SmallCopies()
        held, self._forms, self._copies, self._owed = zip(self._forms, self._copies, strict=False), [], [], {}
        for form, room in held:
            if form in self._reserved:
                self._reserved[form].append(room)

    def room_of(self, tensor: Tensor) -> Tensor | None:
        """The memory for a copy that is still owed, which is free until then."""
        return self._copies[self._owed[id(tensor)][0]] if id(tensor) in self._owed else None

    def copy_in_pieces(self, tensor: Tensor) -> PieceCopies | None:
        """For a step that overwrites this contiguous tensor, if its copy is still owed."""
        if (room := self.room_of(tensor)) is None:
            return None
        marks = self._in_pieces[id(tensor)] = bytearray(-(-tensor.nbytes // CHUNK_BYTES))
        return PieceCopies(room, marks)

    def move(self, tensor: Tensor, new: Tensor) -> Tensor:
        """Gives an owed tensor new memory, and keeps the old as its copy. Returns its `room_of`."""
        self._is_moving, (place, _) = True, self._owed[id(tensor)]
        room, self._copies[place] = self._copies[place], tensor.data
        del self._owed[id(tensor)]
        tensor.data, self._is_moving = new, False
        return room

    @contextmanager
    def shielded(self) -> Iterator[None]:
        """Anything may write to the owed tensors in here. Any with no tripwire is copied first."""
        owed = (tensor for _, tensor in self._owed.values() if is_large(tensor))
        self._wires = [*filter(None, map(tripwire_on, owed))]
        self._copy_owed(self._owed.keys() - {id(each.tensor) for each in self._wires})
        yield
        self._unwire()

    def _unwire(self) -> None:
        for each in self._wires:
            if not each.is_unbroken and (room := self.room_of(each.tensor)) is not None:
                room.copy_(each.original)
                del self._owed[id(each.tensor)]
        self._wires = []

    def copy_now(self, tensors: Iterable[Tensor]) -> None:
        """Those whose copies are still owed."""
        self._copy_owed(self._owed.keys() & map(id, tensors))

    def complete(self, but: Iterable[Tensor] = ()) -> None:
        self._unwire()
        self._copy_owed(self._owed.keys() - map(id, but))

    def copies_of(self, tensors: list[Tensor]) -> list[tuple[Tensor, Tensor]]:
        """Each large one among the first tensors with its copy, unless its form has changed."""
        self.complete()
        every = zip(tensors, self._copies, self._forms, strict=False)
        return [
            (tensor, kept) for tensor, kept, form in every if is_large(tensor) and Form.of(tensor) == form
        ]

    def put_back(self, tensors: list[Tensor], but: Container[int] = ()) -> list[Tensor]:
        """Writes the first copies over these tensors, but for some large ones, by their `id`.

        Returns the other copies, each in memory of its own.
        """
        self.complete()
        tensors = [*map(local, tensors)]
        pairs = [*zip(self._copies, self._forms, strict=True)]
        left = small_tensors.copy(tensors, self._copies[: len(tensors)])
        for place in left:
            if Form.of(tensors[place]) != (form := self._forms[place]):
                tensors[place].data = torch.empty_like(self._copies[place], device=form.device)
        places = [place for place in left if id(tensors[place]) not in but]
        _copy([tensors[place] for place in places], [self._copies[place] for place in places])
        return [kept.to(form.device, copy=True) for kept, form in pairs[len(tensors) :]]

    def _copy_owed(self, ids: set[int]) -> None:
        whole = [self._owed[each] for each in ids if each not in self._in_pieces]
        _copy([self._copies[place] for place, _ in whole], [tensor for _, tensor in whole])
        for each in ids & self._in_pieces.keys():
            place, tensor = self._owed[each]
            for number in (n for n, is_copied in enumerate(self._in_pieces[each]) if not is_copied):
                piece = slice(number * CHUNK_BYTES, (number + 1) * CHUNK_BYTES)
                _bytes_of(self._copies[place])[piece] = _bytes_of(tensor)[piece]
        self._owed = {each: owed for each, owed in self._owed.items() if each not in ids}

    def _allocate(self, like: Tensor, device: torch.device) -> Tensor:
        if device in self._crowded:
            return torch.empty_like(like, device="cpu", pin_memory=device.type == "cuda")
        return torch.empty_like(like, device=device)


def free_bytes(device: torch.device) -> int:
    """With what PyTorch has cached. Only CUDA's is known."""
    if device.type != "cuda":
        return 0
    cached = torch.cuda.memory_reserved(device) - torch.cuda.memory_allocated(device)
    return torch.cuda.mem_get_info(device)[0] + cached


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
