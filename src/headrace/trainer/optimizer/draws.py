"""Gives the script's code in an update a random generator of its own, on that thread alone.

What a step hook draws must be alike on every replica (P3). But PyTorch's CPU generator belongs to the whole
process, and any other thread may be drawing from it. Seeding it for the update, and winding it back, would
give that thread the same numbers twice. So it is never touched: the update's draws are sent elsewhere.
The same goes for each GPU's generator.

That takes a dispatch mode, under which PyTorch rounds some results otherwise, and does not count some writes.
So it is lifted for each call that is known not to draw. What is not seen as a call, as TorchScript and
extensions are not, stays under it.
"""

import re
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache, cached_property, reduce
from operator import or_
from typing import Any

import torch
from torch._subclasses import FakeTensor
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import (
    TorchDispatchMode,
    _get_current_dispatch_mode,
    _pop_mode,
    _push_mode,
)
from torch.utils._pytree import tree_leaves

from headrace.core.columns import checksum
from headrace.trainer.cuda import fast
from headrace.trainer.team.tensors import is_distributed

_CPU = torch._C.DispatchKeySet(torch._C.DispatchKey.CPU)
_BELOW_MODES = torch._C._dispatch_keyset_full_after(torch._C.DispatchKey.Python)
_DEFAULT: Any = torch.default_generator
# In the names of PyTorch's Python functions that draw. Its operators have a tag for that.
_DRAWING = re.compile(
    "rand|normal_|uniform|dropout|rrelu|gumbel|attention|fractional|orthogonal_|lowrank|lobpcg"
)
# The modules of operators that are not PyTorch's own, and so may draw with no tag.
_EXTENSIONS = re.compile(r"torch\._ops\.(?!(aten|prims?|profiler|inductor|_dtensor|.*c10d.*)$).+")
_by_thread: dict[int, "_Generators"] = {}
_lock = threading.RLock()


class _Generators:
    def __init__(self, cpu: torch.Generator) -> None:
        self.cpu = cpu
        self._gpus_seed = checksum(b"gpu %d" % cpu.initial_seed())

    @cached_property
    def gpus(self) -> tuple[torch.Generator, ...]:
        """All have one seed, since replicas are on different GPUs. Empty if their draws are left alone."""
        count = torch.cuda.device_count() if fast.is_on("draws") else 0
        return tuple(torch.Generator(f"cuda:{n}").manual_seed(self._gpus_seed) for n in range(count))

    def on(self, device: torch.device | None) -> torch.Generator | None:
        if device and device.type == "cuda" and self.gpus:
            return self.gpus[torch.cuda.current_device() if device.index is None else device.index]
        return self.cpu if device and device.type == "cpu" else None


@contextmanager
def drawing_from(generator: torch.Generator) -> Iterator[None]:
    """In place of PyTorch's generators, also for `manual_seed`, `fork_rng` and the like."""
    generators = _Generators(generator)
    try:
        with _lock:
            _by_thread[threading.get_ident()] = generators
            vars(torch.random)["default_generator"] = _ThreadsGenerator()
            for module, (_, kind) in _MODULE_KINDS.items():
                module.__class__ = kind
        with _Redirection(generators), _PlainCalls():
            yield
    finally:
        with _lock:
            _by_thread.pop(threading.get_ident(), None)
            if not _by_thread:
                vars(torch.random)["default_generator"] = _DEFAULT
                for module, (kind, _) in _MODULE_KINDS.items():
                    module.__class__ = kind


def _threads_generator(_: object) -> Any:
    return own.cpu if (own := _by_thread.get(threading.get_ident())) else _DEFAULT


def _threads_gpu_generators(_: object) -> Any:
    defaults, own = vars(torch.cuda)["default_generators"], _by_thread.get(threading.get_ident())
    return (defaults and own and own.gpus) or defaults  # there are none until CUDA has started


def _set_gpu_generators(_: object, defaults: Any) -> None:
    vars(torch.cuda)["default_generators"] = defaults


# Each module's own class, and one in which a script that asks for the generator gets its thread's.
_MODULE_KINDS = {
    module: (type(module), type("module", (type(module),), attributes))
    for module, attributes in [
        (torch, {"default_generator": property(_threads_generator)}),
        (torch.random, {"default_generator": property(_threads_generator)}),
        (torch.cuda, {"default_generators": property(_threads_gpu_generators, _set_gpu_generators)}),
    ]
}


class _ThreadsGenerator:
    """For PyTorch's own functions, which have it as a global."""

    def __getattr__(self, name: str) -> Any:
        return getattr(_threads_generator(self), name)


class _PlainCalls(TorchFunctionMode):
    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if (
            torch.compiler.is_compiling()
            or not isinstance(_get_current_dispatch_mode(), _Redirection)
            or _may_draw(getattr(function, "__module__", None) or "", getattr(function, "__name__", ""))
        ):
            return function(*args, **kwargs or {})
        # PyTorch does this in a generator which, after a Ctrl-C, could push the mode when it is collected.
        mode = _pop_mode()
        try:
            return function(*args, **kwargs or {})
        finally:
            _push_mode(mode)


@cache
def _may_draw(module: str, name: str) -> bool:
    if _EXTENSIONS.fullmatch(module):
        return True
    operator = getattr(torch.ops.aten, name.partition(".")[0], None)
    overloads = [getattr(operator, each) for each in getattr(operator, "overloads", list)()]
    return any(torch.Tag.nondeterministic_seeded in each.tags for each in overloads) or bool(
        _DRAWING.search(name)
    )


class _Redirection(TorchDispatchMode):
    """PyTorch keeps such a mode for each thread apart."""

    supports_higher_order_operators = True

    def __init__(self, generators: _Generators, is_for_a_shard: bool = False) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._generators, self._is_for_a_shard = generators, is_for_a_shard

    def __enter__(self) -> None:
        _push_mode(self)  # PyTorch's own way also sets flags, which are the whole process's

    def __exit__(self, *_: object) -> None:
        while _get_current_dispatch_mode() is self:  # a second Ctrl-C can cut any push or pop short
            _pop_mode()

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if operator is torch.ops.aten._local_scalar_dense.default and not torch.is_tensor(args[0]):
            return args[0]  # `jit.trace` reads a constant, which PyTorch has made a number already
        if isinstance(operator, torch._ops.OpOverload):
            _count_writes(operator, args)
        is_tagged = torch.Tag.nondeterministic_seeded in getattr(operator, "tags", ())
        may_draw = is_tagged or _EXTENSIONS.fullmatch(operator.__module__)
        if not may_draw or (own := self._generators.on(_device_of(args, kwargs))) is None:
            return operator(*args, **kwargs)
        if not self._is_for_a_shard and (sharded := [*filter(is_distributed, args)]):
            with _Redirection(_Generators(self._generator_for(sharded[0])), is_for_a_shard=True):
                return operator(*args, **kwargs)
        if types:  # such as a DTensor, which then makes the same call on its own part
            return NotImplemented
        if operator is torch.ops.aten.native_dropout.default and args[0].is_cuda:
            return _dropout_on_a_gpu(own, *args)
        names = [argument.name for argument in operator._schema.arguments]
        if "generator" not in names:  # such as `randn_like`, whose kernel calls one that takes a generator
            with self:
                return operator.redispatch(_backends(args, kwargs), *args, **kwargs)
        named = dict(zip(names, args, strict=False)) | kwargs
        defaults = _DEFAULT, *vars(torch.cuda)["default_generators"]
        if (given := named.get("generator")) is None or any(given._cdata == each._cdata for each in defaults):
            named["generator"] = own
        args = [named.pop(name) for name in names[: len(args)]]
        return operator(*args, **named)

    def _generator_for(self, tensor: Any) -> torch.Generator:
        """Each shard of a DTensor gets other numbers, and each copy of a shard the same."""
        places = zip(tensor.device_mesh.get_coordinate(), tensor.placements, strict=True)
        shard = [place for place, placement in places if not placement.is_replicate()]
        drawn = torch.randint(1 << 62, (), generator=self._generators.cpu, device="cpu").item()
        return torch.Generator().manual_seed(checksum(repr([drawn, shard]).encode()))


def _dropout_on_a_gpu(generator: torch.Generator, values: Any, share: float, is_training: bool | None) -> Any:
    """That kernel takes no generator. This is the same one, under the name by which it does."""
    if is_training is False or share == 1:  # nothing is drawn
        return torch.native_dropout(values, share, is_training)
    kept, mask = torch._fused_dropout(values, 1 - share, generator)
    return kept, mask.bool()


def _backends(args: Any, kwargs: Any) -> Any:
    """A sparse or a quantized tensor has kernels of its own."""
    return reduce(or_, map(torch._C._dispatch_keys, _tensors_in(args, kwargs)), _CPU) & _BELOW_MODES


def _tensors_in(args: Any, kwargs: Any) -> list[torch.Tensor]:
    """`out` is among them, which is all that tells where `randperm` draws."""
    return [*filter(torch.is_tensor, tree_leaves((args, kwargs)))]


def _count_writes(operator: Any, args: Any) -> None:
    """Under a dispatch mode, PyTorch leaves out those to a list, and those of an extension's operator."""
    for argument, value in zip(operator._schema.arguments, args, strict=False):
        if argument.is_write and (isinstance(value, list) or _EXTENSIONS.fullmatch(operator.__module__)):
            torch.autograd.graph.increment_version([*filter(torch.is_tensor, tree_leaves(value))])


def _device_of(args: Any, kwargs: Any) -> torch.device | None:
    tensors = _tensors_in(args, kwargs)
    if any(isinstance(each, FakeTensor) for each in tensors):  # with which a DTensor works shapes out
        return None
    devices = [kwargs.get("device"), *(each.device for each in tensors)]
    return next(filter(None, devices), torch.device("cpu"))
