"""The CPU device: how a model's gradients travel, how its state is digested, and where its batches go. This
way also works for any other device, by copying. `cuda/` has the GPU's own.
"""

from collections.abc import Mapping
from types import MappingProxyType
from typing import Any

import msgspec
import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.columns import Bytes, checksum
from headrace.core.native.hashing import hash_arrays
from headrace.storage import snapshot
from headrace.trainer import small_tensors
from headrace.trainer.batch import Placement
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.gradients.writer import GradientWriter, HostWriter

# A state's digest on the CPU: a hash of its tree, of its tensors' dtypes and shapes, and of their hashes.
#
# Since each tensor is hashed by itself, threads can share the work, and a replica that already knows a
# tensor's hash need not read it again. A saved state has a checksum of its own (`storage/snapshot.py`), and a
# GPU has another digest (`cuda/gpu.py`).
#
# Every digest walks the whole state. But the texts that describe it are remembered, each under a key that
# has all that the text depends on, since with many tensors they take longer to write than those do to read.

MOST_REMEMBERED = 64
_texts: dict[tuple[bytes, int], tuple[bytes, list[int]]] = {}  # and the order in which each names its tensors
_forms: dict[tuple[Any, ...], msgspec.Raw] = {}


def digest(state: Any, known: Mapping[int, int] = MappingProxyType({})) -> int:
    """Equal for equal states, whatever their devices, strides and orders of insertion.

    `known` has hashes that may be taken on trust, by the `id` of their tensors. Small ones are read anyway.
    """
    text, tensors = snapshot.flatten(state, canonical=True, real=False, recall=recall)
    hashes, left, small_forms = small_tensors.hashes(tensors)
    for place in left:
        hashes[place] = known.get(id(tensors[place]))
    unread = [place for place in left if hashes[place] is None]
    for place, value in zip(unread, hash_tensors([tensors[place] for place in unread]), strict=True):
        hashes[place] = value
    key = small_forms, *((place, tensors[place].dtype, tensors[place].shape) for place in left)
    if (forms := _forms.get(key)) is None:
        forms = msgspec.Raw(msgspec.json.encode([(_DTYPES[each.dtype], each.shape) for each in tensors]))
        _remember(_forms, key, forms)
    return checksum(text, msgspec.json.encode([forms, hashes]))


def recall(part: Any, first: int) -> tuple[bytes, list[Tensor]] | None:
    if not (outline := small_tensors.outline(part)):
        return None
    key, met = (outline[0], first), outline[1]
    if remembered := _texts.get(key):
        return remembered[0], [met[place] for place in remembered[1]]
    text, named = snapshot.flatten(part, canonical=True, real=False, first=first)
    places = {id(tensor): place for place, tensor in enumerate(met)}
    if len(places) == len(met):  # or the order would hold only while the same two are one
        _remember(_texts, key, (text, [places[id(tensor)] for tensor in named]))
    return text, named


def _remember(table: dict[Any, Any], key: Any, value: Any) -> None:
    if len(table) >= MOST_REMEMBERED:
        table.clear()
    table[key] = value


def hash_tensors(tensors: list[Tensor]) -> list[int]:
    return hash_arrays([as_array(tensor) for tensor in tensors])


def as_array(tensor: Tensor) -> NDArray[Any]:
    """An array with the tensor's bytes. It shares the memory of a contiguous tensor on the CPU."""
    try:
        return tensor.numpy(force=True)
    except TypeError:  # NumPy lacks the dtype, as it does bfloat16
        return tensor.detach().cpu().resolve_conj().contiguous().view(-1).view(torch.uint8).numpy()


_DTYPES = {dtype: str(dtype) for dtype in vars(torch).values() if isinstance(dtype, torch.dtype)}


class Device:
    """What differs with where a model is: how its gradients travel, how it is digested, where its batches go.

    This is the CPU's way, which is also right for any other place, by copying. `cuda/` has a GPU's.
    """

    pins = False  # whether it may pin the memory that is shared with it, whose pages must then stay

    def gradients(self, parameters: list[Tensor], sparse: set[Tensor], wire_dtype: str) -> Gradients:
        return Gradients(parameters, sparse, wire_dtype)

    def writer(self, gradients: Gradients) -> GradientWriter:
        """For one gradient of those that `gradients` made."""
        return HostWriter(gradients)

    def digest(self, state: Any) -> int:
        return digest(state)

    def own_digest(self, state: Any) -> int:
        """Of what this process holds, with no teammate's help."""
        return self.digest(state)

    def placement(self) -> Placement:
        """Where one batch's fields will be put."""
        return Placement()

    def share(self, memory: Bytes) -> None:
        """Vectors will now lie in this memory, and no longer in the last."""

    def may_be_busy(self) -> bool:
        """As `busy`, but all of a team have the same answer."""
        return self.busy()

    def busy(self) -> bool:
        """Whether work that the user's code began is still going on, with this thread free."""
        return False
