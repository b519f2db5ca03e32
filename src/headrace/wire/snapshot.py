"""A replica's state as bytes: the format of snapshots and checkpoints.

It is a safetensors file. The tensors are numbered, and one metadata entry holds the tree that names
them (`core/tree.py`) with a checksum of it all. This module needs PyTorch, so anything that must also
run without it imports this one late.
"""

from typing import Any

import msgspec
import safetensors.torch
import torch
import xxhash
from torch import Tensor

from headrace.core import tree
from headrace.core.columns import Bytes

METADATA_KEY = "headrace"
_LAYOUTS = {str(layout): layout for layout in (torch.sparse_coo, torch.sparse_csr, torch.sparse_csc)}


class _Contents(msgspec.Struct):
    check: int
    tree: msgspec.Raw


def dumps(state: Any) -> bytes:
    text, tensors = flatten(state, canonical=False)
    named, storages = {}, set()
    for number, tensor in enumerate(tensors):
        # Safetensors refuses tensors that share memory, as tied weights do.
        tensor = tensor.detach().cpu().contiguous()
        storage = tensor.untyped_storage().data_ptr()
        named[str(number)] = tensor.clone() if storage in storages else tensor
        storages.add(storage)
    contents = _Contents(_checksum(text, list(named.values())), msgspec.Raw(text))
    return safetensors.torch.save(named, {METADATA_KEY: msgspec.json.encode(contents).decode()})


def loads(data: Bytes | bytes, like: Any = tree.ABSENT) -> Any:
    """The state, in tensors of its own: each on the device of its counterpart in `like`, or on the CPU.

    Raises ValueError if the data is damaged or foreign.
    """

    def placed(tag: str, payload: Any, counterpart: Any) -> Tensor:
        tensor = _rebuild(tensors, tag, payload)
        return tensor.to(counterpart.device) if isinstance(counterpart, Tensor) else tensor

    whole = bytes(data)
    try:
        named = safetensors.torch.load(whole)
        header = msgspec.json.decode(whole[8 : 8 + int.from_bytes(whole[:8], "little")])
        contents = msgspec.json.decode(header["__metadata__"][METADATA_KEY], type=_Contents)
        tensors = [named[str(number)] for number in range(len(named))]
        if _checksum(bytes(contents.tree), tensors) != contents.check:
            raise ValueError("its checksum does not match")
        return tree.decode(msgspec.json.decode(contents.tree), placed, like)
    except torch.OutOfMemoryError:
        raise
    except Exception as error:  # safetensors and PyTorch have no narrower class for bad input
        raise ValueError(f"not a saved state: {error!r}") from None


def digest(state: Any) -> int:
    """Equal for equal states, whatever their devices, strides and orders of insertion."""
    return _checksum(*flatten(state, canonical=True))


def flatten(state: Any, canonical: bool, real: bool = True) -> tuple[bytes, list[Tensor]]:
    """The tree as JSON, and the dense tensors that it names by number. `real` views complex ones as pairs."""
    tensors: list[Tensor] = []

    def node(value: Any) -> Any:
        if not isinstance(value, Tensor):
            local = isinstance(value, (torch.dtype, torch.device, torch.optim.Optimizer))
            return tree.LOCAL if local else None
        if value.layout is not torch.strided:
            entries = value.detach().to_sparse(layout=torch.sparse_coo).coalesce()
            return [
                "sparse",
                [str(value.layout), [*value.shape], node(entries.indices()), node(entries.values())],
            ]
        if not canonical and value.dim() > 1 and not value.is_contiguous() and value.mT.is_contiguous():
            return ["transposed", node(value.mT)]  # as from `eigh` or `qr`; products would round otherwise
        if real and value.is_complex():
            tensors.append(torch.view_as_real(value.detach().resolve_conj()))
            return ["complex_tensor", len(tensors) - 1]
        tensors.append(value)
        return ["tensor", len(tensors) - 1]

    text, found = msgspec.json.encode(tree.encode(state, node, canonical=canonical)), tensors.copy()
    tensors.clear()  # `node` refers to itself, so until a collection it would keep a replaced state alive
    return text, found


def _rebuild(tensors: list[Tensor], tag: str, payload: Any) -> Tensor:
    if tag == "tensor":
        return tensors[int(payload)]
    if tag == "complex_tensor":
        return torch.view_as_complex(tensors[payload])
    if tag == "transposed":
        return _rebuild(tensors, *payload).mT
    if tag == "sparse":
        layout, shape, indices, values = payload
        entries = torch.sparse_coo_tensor(
            _rebuild(tensors, *indices), _rebuild(tensors, *values), shape, check_invariants=True
        )
        return entries.coalesce().to_sparse(layout=_LAYOUTS[layout])
    raise ValueError(f"unknown tag {tag!r}")


def _checksum(text: bytes, tensors: list[Tensor]) -> int:
    running = xxhash.xxh3_64(text)
    forms = []
    for tensor in tensors:
        try:
            array = tensor.numpy(force=True)
            forms.append((array.dtype.str, array.shape))
        except TypeError:  # NumPy lacks the dtype, as it does bfloat16
            array = tensor.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy()
            forms.append((str(tensor.dtype), tuple(tensor.shape)))
        running.update(array.ravel().data)
    running.update(msgspec.json.encode(forms))
    return running.intdigest()
