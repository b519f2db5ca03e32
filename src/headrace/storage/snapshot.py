"""A replica's state as bytes: the format of snapshots and checkpoints.

It is a safetensors file. The tensors are numbered, and one metadata entry holds the tree that names
them (`storage/snapshot.py`) with a checksum of it all. This module needs PyTorch, so anything that must also
run without it imports this one late.
"""

import dis
import math
import warnings
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Container, Iterable
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, Flag
from functools import cache, partial
from types import CodeType, FunctionType, MethodType
from typing import Any, cast

import msgspec
import numpy as np
import safetensors.torch
import torch
from torch import Tensor

from headrace.core.columns import Bytes, checksum
from headrace.core.errors import HeadraceError
from headrace.core.handlers import raise_if_a_handlers
from headrace.core.messages.trainers import WeightsKind
from headrace.core.native.hashing import hash_arrays
from headrace.core.stored import migrations

METADATA_KEY = "headrace"
CHECK_DIGITS = len(str(1 << 64))
_BY_ROWS, _BY_COLUMNS = (torch.sparse_csr, torch.sparse_bsr), (torch.sparse_csc, torch.sparse_bsc)
_LAYOUTS = {str(layout): layout for layout in (torch.sparse_coo, *_BY_ROWS, *_BY_COLUMNS)}


# Nested Python state as JSON, with its tensors set aside. Nothing is pickled.
#
# None, booleans, integers, strings and finite floats stand for themselves. Anything else is a list `[tag,
# payload]`. What is code rather than state, such as a schedule's lambda, is *local*: it is not written, and a
# reader takes its own from the same place in a state of the same shape. So it must remember nothing, and
# must not be replaced: see `local_values`.

LOCAL = ["local", None]
ABSENT = object()
LONG = 16  # entries, from which a list or a dictionary is first offered to the caller of `encode`

_LOCAL_KINDS = (torch.dtype, torch.device, torch.optim.Optimizer)  # beside whatever is callable
_PLAIN = frozenset({type(None), bool, int, str})
_MAPPINGS: dict[str, type] = {"counter": Counter, "ordered": OrderedDict, "dict": dict}
_SEQUENCES: dict[str, type] = {"list": list, "tuple": tuple, "set": set, "frozenset": frozenset}


def encode(value: Any, other: Callable[[Any], Any], *, canonical: bool = False) -> Any:
    """`other` gives the node for a value that only the caller knows, or None.

    With `canonical`, the order in which a dictionary was filled makes no difference.
    """

    def node(value: Any) -> Any:
        kind = type(value)
        if kind in _PLAIN:
            return value
        if kind is float:
            return value if math.isfinite(value) else ["float", repr(value)]
        if (kind is list or kind is dict) and len(value) >= LONG and (known := other(value)) is not None:
            return known
        if kind is list:  # this and the next are only short cuts, for what a digest meets most often
            return ["list", [item if type(item) in _PLAIN else node(item) for item in value]]
        if kind is dict and canonical:
            keys = sorted(value, key=repr)
            return ["dict", [[key if type(key) in _PLAIN else node(key), node(value[key])] for key in keys]]
        if (known := other(value)) is not None:
            return known
        if isinstance(value, Enum):
            return ["enum", [kind.__qualname__, value.value if isinstance(value, Flag) else value.name]]
        if isinstance(value, dict):
            tag = "dict" if canonical else next(t for t, base in _MAPPINGS.items() if isinstance(value, base))
            keys = sorted(value, key=repr) if canonical else list(value)
            return [tag, [[node(key), node(value[key])] for key in keys]]
        for tag, base in _SEQUENCES.items():
            if isinstance(value, base):
                items: Any = sorted(value, key=repr) if isinstance(value, set | frozenset) else value
                return [tag, [node(item) for item in items]]
        if isinstance(value, np.ndarray | np.generic) and value.dtype.kind in "biufcSU":
            shape = value.shape if isinstance(value, np.ndarray) else None
            return ["numpy", [value.dtype.str, shape, value.tobytes().hex()]]
        if kind is deque:
            return ["deque", [value.maxlen, [node(item) for item in value]]]
        if kind is range:
            return ["range", [value.start, value.stop, value.step]]
        if kind is complex:
            return ["complex", repr(value)]
        if kind is bytes:
            return ["bytes", value.hex()]
        if callable(value):
            _check_stateless(value)
            return LOCAL
        raise HeadraceError(
            f"A {kind.__name__} in the state_dict of the model, optimizer or scheduler cannot be saved "
            "without pickling: keep only tensors, numbers, strings and containers of them there."
        )

    return node(value)


def is_local(value: Any) -> bool:
    return callable(value) or isinstance(value, _LOCAL_KINDS)


def _check_stateless(code: Any) -> None:
    """Whatever a callable remembers would be missing from a checkpoint."""
    if isinstance(code, partial):
        return _check_stateless(code.func)
    if isinstance(code, MethodType):
        _check_stateless(code.__func__)
        code = code.__self__
        if hasattr(code, "state_dict"):  # the scheduler's own method, or the model's
            return
    if isinstance(code, FunctionType):
        has_state = _rebinds_nonlocals(code.__code__)
    elif isinstance(code, torch.nn.Module) or hasattr(code, "__name__"):
        has_state = False  # a class or a built-in; for modules, see `local_values`
    else:
        has_state = bool(getattr(code, "__dict__", None) or getattr(code, "__slots__", None))
    if has_state:
        raise _has_state(code)


def _has_state(code: Any) -> HeadraceError:
    return HeadraceError(
        f"{getattr(code, '__qualname__', type(code).__name__)}, in the state_dict of the model, optimizer or "
        "scheduler, is a callable with state of its own, which cannot be saved without pickling: put its "
        "attributes in that state_dict in its place, or leave it out if it never changes."
    )


@cache
def _rebinds_nonlocals(code: CodeType) -> bool:
    stored = {each.argval for each in dis.get_instructions(code) if each.opname == "STORE_DEREF"}
    return not stored.isdisjoint(code.co_freevars)


def _member(kind_name: str, member: str | int, like: Any) -> Any:
    """Of an Enum that this process has defined already, since nothing is imported. Failing that, its name."""
    kinds: list[Any] = []
    unvisited = [Enum]
    while unvisited:
        kinds.append(unvisited.pop(0))
        unvisited += kinds[-1].__subclasses__()
    for kind in (type(like), *reversed(kinds)):
        if kind.__qualname__ == kind_name and issubclass(kind, Enum):
            with suppress(KeyError, ValueError):
                return kind[member] if isinstance(member, str) else kind(member)
    return member


def local_values(state: Any, saved: Container[Tensor] | None = None) -> list[Any]:
    """What `flatten` leaves out of a state, each as something that is equal if it does the same.

    With `saved`, it refuses a module that has other tensors than those.
    """
    found: list[Any] = []

    def identity(value: Any) -> Any:
        if isinstance(value, partial):
            arguments = [*value.args, *value.keywords.values()]
            return identity(value.func), [each for each in arguments if isinstance(each, int | float | str)]
        if isinstance(value, type | torch.dtype):
            return value
        return getattr(value, "__code__", None) or (type(value), getattr(value, "__name__", None))

    def node(value: Any) -> Any:
        tensors = [*value.parameters(), *value.buffers()] if isinstance(value, torch.nn.Module) else []
        if saved is not None and not all(tensor in saved for tensor in tensors):
            raise _has_state(value)
        if isinstance(value, torch.dtype) or callable(value):
            found.append(identity(value))
        elif not isinstance(value, Tensor | torch.device | torch.optim.Optimizer):
            return None
        return LOCAL

    encode(state, node, canonical=True)
    return found


@dataclass(frozen=True)
class Lenient:
    """As a part of `like`: a local value that this lacks is read as a stand-in, which is saved as it was."""

    like: Any


def _stand_in(*_: Any, **__: Any) -> Any:
    raise HeadraceError("This function is another script's, and was not saved: resume with that script.")


def decode(tree: Any, other: Callable[[str, Any, Any], Any], like: Any = ABSENT) -> Any:
    """Local values come from `like`. Where it has none, a dictionary omits them and a list holds None.

    `other` makes the caller's own kinds of value, from a tag, a payload and what `like` has in that place.
    A tree that `encode` did not make may raise any of ValueError, TypeError and LookupError.
    """
    if not isinstance(tree, list):
        return tree
    tag, payload = tree
    if is_lenient := isinstance(like, Lenient):
        like = like.like
    inner: Callable[[Any], Any] = Lenient if is_lenient else lambda part: part
    if tag in _MAPPINGS:
        mapping = defaultdict(like.default_factory) if isinstance(like, defaultdict) else _MAPPINGS[tag]()
        for key_node, value_node in payload:
            key = decode(key_node, other)
            counterpart = like.get(key, ABSENT) if isinstance(like, dict) else ABSENT
            value = decode(value_node, other, inner(counterpart))
            if value is not ABSENT:
                mapping[key] = value
        return mapping
    if tag in _SEQUENCES:
        alike = dict(enumerate(like)) if isinstance(like, list | tuple) else {}
        items = (decode(item, other, inner(alike.get(i, ABSENT))) for i, item in enumerate(payload))
        return _SEQUENCES[tag](None if item is ABSENT else item for item in items)
    match tag:
        case "local" if isinstance(like, Enum):
            raise HeadraceError(
                f"This checkpoint was made before Enums were saved, and lacks the {type(like).__name__} that "
                "the script has: start a new run from the weights that `headrace export` gives."
            )
        case "local" if is_lenient and not is_local(like):
            return _stand_in
        case "local":
            return like
        case "enum":
            return _member(payload[0], payload[1], like)
        case "float":
            return float(payload)
        case "complex":
            return complex(payload)
        case "bytes":
            return bytes.fromhex(payload)
        case "range":
            return range(*payload)
        case "deque":
            return deque((decode(item, other) for item in payload[1]), payload[0])
        case "numpy":
            dtype, shape, text = payload
            array = np.frombuffer(bytearray.fromhex(text), np.dtype(dtype))
            return array[0] if shape is None else array.reshape(shape)
    return other(tag, payload, like)


class _Contents(msgspec.Struct):
    check: int
    tree: msgspec.Raw


@dataclass(frozen=True)
class Image:
    """A state's file, as a header and the bytes that follow it. Most are views of the live tensors."""

    header: bytes
    arrays: list[Bytes]
    hashes: list[int]  # of the arrays, as they were when the header was made

    @property
    def nbytes(self) -> int:
        return len(self.header) + sum(map(len, self.arrays))


def image(state: Any) -> Image:
    text, tensors = flatten(state, canonical=False)
    arrays = [_bytes_of(tensor) for tensor in tensors]
    hashes = hash_arrays(arrays)
    header, order = header_of(text, tensors, hashes)
    return Image(header, [arrays[n] for n in order], [hashes[n] for n in order])


def header_of(text: bytes, tensors: list[Tensor], hashes: list[int]) -> tuple[bytes, list[int]]:
    """And the order in which the tensors follow it. safetensors can only make a whole file, in its memory."""
    contents = _Contents(_checksum(text, tensors, hashes), msgspec.Raw(text))
    entries: dict[str, Any] = {"__metadata__": {METADATA_KEY: msgspec.json.encode(contents).decode()}}
    # With the widest elements first, every tensor is aligned.
    order, offset = sorted(range(len(tensors)), key=lambda number: -tensors[number].element_size()), 0
    for number in order:
        tensor, start = tensors[number], offset
        offset += tensor.numel() * tensor.element_size()
        entries[str(number)] = {
            "dtype": _name_of(tensor.dtype),
            "shape": [*tensor.shape],
            "data_offsets": [start, offset],
        }
    header = msgspec.json.encode(entries)
    header += b" " * (CHECK_DIGITS - len(str(contents.check)))  # so the hashes do not move the tensors
    header += b" " * (-len(header) % 8)
    return len(header).to_bytes(8, "little") + header, order


def dumps(state: Any) -> bytes:
    file = image(state)
    return b"".join([file.header, *(array.data for array in file.arrays)])


def loads(
    data: Bytes | bytes,
    like: Any = ABSENT,
    copies_of: Callable[[list[Tensor]], Iterable[Tensor]] = lambda flat: map(torch.clone, flat),
) -> Any:
    """The state, in tensors of its own: each on the device of its counterpart in `like`, or on the CPU.

    `copies_of` copies their bytes. Raises ValueError if the data is damaged or foreign.
    """
    try:
        contents, tensors = _parse(data, copies_of)
        checks = (check(bytes(contents.tree), tensors) for check in (_checksum, _unnumbered_checksum))
        if contents.check not in checks:
            raise ValueError("its checksum does not match")
        return placed(bytes(contents.tree), tensors, like)
    except (torch.OutOfMemoryError, HeadraceError):
        raise
    except Exception as error:  # safetensors and PyTorch have no narrower class for bad input
        raise_if_a_handlers(error)
        raise ValueError(f"not a saved state: {error!r}") from None


def views(data: Bytes | bytes, like: Any, own: Callable[[Tensor], Tensor] = lambda view: view) -> Any:
    """As `loads`, but the tensors lie in `data` and are neither read nor checked. Each goes through `own`."""
    try:
        contents, tensors = _parse(data, partial(map, own))
        return unflatten(bytes(contents.tree), tensors, like)
    except (ValueError, TypeError, LookupError, RuntimeError, msgspec.MsgspecError) as error:
        raise_if_a_handlers(error)
        raise ValueError(f"not a saved state: {error!r}") from None


def _parse(
    data: Bytes | bytes, own: Callable[[list[Tensor]], Iterable[Tensor]]
) -> tuple[_Contents, list[Tensor]]:
    """safetensors reads only `bytes`, and a copy of the file for it would be one more of the whole state."""
    with warnings.catch_warnings(action="ignore"):  # PyTorch warns that it has no read-only tensors
        whole = torch.frombuffer(data, dtype=torch.uint8)
    first = 8 + int.from_bytes(bytes(data[:8]), "little")
    header = msgspec.json.decode(bytes(data[8:first]))
    contents = msgspec.json.decode(header.pop("__metadata__")[METADATA_KEY], type=_Contents)
    tensors, entries = [], [header[str(number)] for number in range(len(header))]
    flat = own([whole[first:][slice(*entry["data_offsets"])] for entry in entries])
    for entry, view in zip(entries, flat, strict=True):
        tensors.append(view.view(safetensors.torch._getdtype(entry["dtype"])).view(entry["shape"]))
    if first + sum(tensor.nbytes for tensor in tensors) != len(whole):
        raise ValueError("its length is not that of its tensors")
    return contents, tensors


def plain_name(name: str) -> str:
    """Of a module or of its entry in a `state_dict`, as it would be with no wrapper of `torch.compile`'s."""
    return ".".join(part for part in name.split(".") if part != "_orig_mod")


def module_metadata(state_dict: dict[str, Any]) -> dict[str, dict[str, Any]]:
    """Each module's version, which PyTorch keeps in an attribute, with any plain value that is beside it."""
    return {
        plain_name(name): {key: value for key, value in entries.items() if type(value) in (*_PLAIN, float)}
        for name, entries in getattr(state_dict, "_metadata", {}).items()
        if isinstance(entries, dict)
    }


def model_weights(state: dict[str, Any]) -> dict[str, Any]:
    """A replica's `state_dict`. A module that finds no version in it would convert its entries as old."""
    weights: Any = OrderedDict((plain_name(name), value) for name, value in state["model"].items())
    if modules := state.get("modules"):
        weights._metadata = OrderedDict((plain_name(name), dict(each)) for name, each in modules.items())
    return cast(dict[str, Any], weights)


def averaged_weights(state: dict[str, Any]) -> dict[str, Any]:
    return model_weights(state | {"model": averaged_entries(state)})


def averaged_entries(state: dict[str, Any]) -> dict[str, Any]:
    """The model's entries as saved, with their moving averages (state/average.py) in place of the weights."""
    entries, average = dict(state["model"]), state.get("average")
    if average is None:
        raise HeadraceError("This run keeps no average of its weights: give the Trainer an ema_decay.")
    if average["updates"]:
        entries |= {
            name: average["means"][at].to(entries[name].dtype) for name, at in average["places"].items()
        }
    return entries


def require_trained_weights(state: dict[str, Any]) -> None:
    """Raises if the model holds only the point at which a schedule-free optimizer takes its gradients."""
    in_force = state.get("hyperparameters", {}).get("in_force", {})
    groups = state["optimizer"].get("param_groups", ())
    if in_force.get("needs_eval") or any(group.get("train_mode") for group in groups):
        raise HeadraceError(
            "This run's optimizer is schedule-free, so the model has its trained weights only after "
            'optimizer.eval(): run `headrace export --optimizer`, load its "model" and "optimizer" into ones '
            "that are set up as for training, and call that."
        )


def weights_alone(state: dict[str, Any], kind: WeightsKind) -> dict[str, Any]:
    """The state that followers get. If there are no such weights, it says why, for them to raise."""
    try:
        if kind == "model":
            require_trained_weights(state)
        entries = state["model"] if kind == "model" else averaged_entries(state)
    except HeadraceError as error:
        return {"refusal": str(error)}
    return {"model": entries, "modules": state.get("modules")}


def weights_in(data: Bytes, kind: WeightsKind) -> dict[str, Any]:
    """From a file of `weights_alone`, or a checkpoint. They lie in `data`, which is not checked."""

    def with_own_storage(view: Tensor) -> Tensor:  # which `torch.save` needs
        return torch.from_numpy(view.numpy()) if len(view) else view.clone()

    state = views(data, ABSENT, with_own_storage)
    state = weights_alone(state, kind) if "optimizer" in state else state
    if "refusal" in state:
        raise HeadraceError(state["refusal"])
    return model_weights(state)


def optimizer_state(state: dict[str, Any]) -> dict[str, Any]:
    """The optimizer's `state_dict`, with each moment in its weight's memory format, as a fused step needs."""
    layouts = state.get("layouts", [])

    def laid_out(value: Any, among: list[Any]) -> Any:
        if isinstance(value, dict):
            return {key: laid_out(each, among) for key, each in value.items()}
        if type(value) in (list, tuple):
            return type(value)(laid_out(each, among) for each in value)
        if isinstance(value, Tensor) and value.layout is torch.strided:
            for shape, strides in among:
                if shape == [*value.shape]:
                    return value.new_empty_strided(shape, strides).copy_(value)
        return value

    # Where a wrapper's state does not number the weights as one optimizer does, only their shapes can tell.
    saved = dict(laid_out(state["optimizer"], layouts) if layouts else state["optimizer"])
    if isinstance(own := state["optimizer"].get("state"), dict) and own.keys() <= set(range(len(layouts))):
        saved["state"] = {number: laid_out(each, [layouts[number]]) for number, each in own.items()}
    return saved


def scheduler_state(state: dict[str, Any]) -> Any:
    """The scheduler's `state_dict`. Lightning's are saved as one, and make a list if there are several."""
    saved = dict(state["scheduler"] or {})
    if saved.keys() != {"last_epoch", "intervals", "schedulers"}:
        return saved
    states = [each for _, each in saved["schedulers"]]
    return states[0] if len(states) == 1 else states


def digest(state: Any) -> int:
    """Equal for equal states, whatever their devices, strides and orders of insertion."""
    return _checksum(*flatten(state, canonical=True))


def are_equal(one: Any, other: Any) -> bool:
    """By their digests. A tensor on the meta device has no values, and so equals none."""
    flat = [flatten(each, canonical=True) for each in (one, other)]
    has_values = not any(tensor.is_meta for _, tensors in flat for tensor in tensors)
    return has_values and _checksum(*flat[0]) == _checksum(*flat[1])


def flatten(
    state: Any,
    canonical: bool,
    real: bool = True,
    first: int = 0,
    recall: Callable[[Any, int], tuple[bytes, list[Tensor]] | None] = lambda part, first: None,
) -> tuple[bytes, list[Tensor]]:
    """The tree as JSON, and the dense tensors that it names by number. `real` views complex ones as pairs.

    The numbers begin at `first`. `recall` may know what this function would give for a part of the state.
    """
    tensors: list[Tensor] = []

    def node(value: Any) -> Any:
        if not isinstance(value, Tensor):
            if recalled := recall(value, first + len(tensors)):
                tensors.extend(recalled[1])
                return msgspec.Raw(recalled[0])
            return LOCAL if isinstance(value, _LOCAL_KINDS) else None
        if value.layout is not torch.strided:
            return _sparse_node(value.detach(), node)
        if not canonical and value.dim() > 1 and not value.is_contiguous() and value.mT.is_contiguous():
            return ["transposed", node(value.mT)]  # as from `eigh` or `qr`; products would round otherwise
        if real and value.is_complex():
            tensors.append(torch.view_as_real(value.detach().resolve_conj()))
            return ["complex_tensor", first + len(tensors) - 1]
        tensors.append(value)
        return ["tensor", first + len(tensors) - 1]

    text, found = msgspec.json.encode(encode(state, node, canonical=canonical)), tensors.copy()
    tensors.clear()  # `node` refers to itself, so until a collection it would keep a replaced state alive
    return text, found


def _sparse_node(tensor: Tensor, node: Callable[[Tensor], Any]) -> list[Any]:
    form = [str(tensor.layout), [*tensor.shape]]
    if str(tensor.layout) not in _LAYOUTS:
        raise HeadraceError(
            f"A tensor of layout {tensor.layout} cannot be saved: use a dense or a sparse one."
        )
    if tensor.layout is torch.sparse_coo or tensor.values().dim() == 1:
        entries = tensor.to_sparse(layout=torch.sparse_coo).coalesce()
        return ["sparse", [*form, node(entries.indices()), node(entries.values())]]
    # Coordinates would lose its blocks, or which of its dimensions are a batch's.
    if tensor.layout in _BY_ROWS:
        parts = tensor.crow_indices(), tensor.col_indices(), tensor.values()
    else:
        parts = tensor.ccol_indices(), tensor.row_indices(), tensor.values()
    return ["compressed", [*form, *map(node, parts)]]


def _rebuild(tensors: list[Tensor], tag: str, payload: Any) -> Tensor:
    if tag == "tensor":
        return tensors[int(payload)]
    if tag == "complex_tensor":
        pairs = tensors[payload]  # which a file aligns only as it does real numbers
        is_aligned = not (pairs.storage_offset() % 2 or pairs.data_ptr() % (2 * pairs.element_size()))
        return torch.view_as_complex(pairs if is_aligned else pairs.clone())
    if tag == "transposed":
        return _rebuild(tensors, *payload).mT
    if tag == "compressed":
        layout, shape, *parts = payload
        starts, indices, values = (_rebuild(tensors, *part) for part in parts)
        return torch.sparse_compressed_tensor(
            starts, indices, values, shape, layout=_LAYOUTS[layout], check_invariants=True
        )
    if tag == "sparse":
        layout, shape, indices, values = payload
        entries = torch.sparse_coo_tensor(
            _rebuild(tensors, *indices), _rebuild(tensors, *values), shape, check_invariants=True
        )
        return entries.coalesce().to_sparse(layout=_LAYOUTS[layout])
    raise ValueError(f"unknown tag {tag!r}")


def unflatten(text: bytes, tensors: list[Tensor], like: Any) -> Any:
    """The state that `flatten` gave this text for, with these tensors in it."""
    return decode(msgspec.json.decode(text), lambda tag, payload, _: _rebuild(tensors, tag, payload), like)


def placed(text: bytes, tensors: list[Tensor], like: Any) -> Any:
    """As `unflatten`, with each tensor on the device of its counterpart in `like`, if it has one."""

    def rebuilt(tag: str, payload: Any, counterpart: Any) -> Tensor:
        tensor = _rebuild(tensors, tag, payload)
        return tensor.to(counterpart.device) if isinstance(counterpart, Tensor) else tensor

    return decode(msgspec.json.decode(text), rebuilt, like)


def _checksum(text: bytes, tensors: list[Tensor], hashes: list[int] | None = None) -> int:
    hashes = hashes or hash_arrays([_bytes_of(tensor) for tensor in tensors])
    forms = [(str(tensor.dtype), tuple(tensor.shape)) for tensor in tensors]
    return checksum(text, msgspec.json.encode([forms, hashes]))


def _unnumbered_checksum(text: bytes, tensors: list[Tensor]) -> int:
    forms = [(str(tensor.dtype), tuple(tensor.shape)) for tensor in tensors]
    return migrations.unnumbered_checksum(text, forms, map(_bytes_of, tensors))


def _bytes_of(tensor: Tensor) -> Bytes:
    """In C order. They share the memory of a contiguous tensor on the CPU."""
    if hasattr(tensor, "full_tensor"):  # a DTensor, whose other holders must do the same
        tensor = tensor.full_tensor()
    try:
        return tensor.numpy(force=True).ravel().view(np.uint8)
    except TypeError:  # NumPy lacks the dtype, as it does bfloat16
        return tensor.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy()


@cache
def _name_of(dtype: torch.dtype) -> str:
    """What safetensors calls it."""
    file = safetensors.torch.save({"0": torch.empty(1, dtype=dtype, device="cpu")})
    return str(msgspec.json.decode(file[8 : 8 + int.from_bytes(file[:8], "little")])["0"]["dtype"])
