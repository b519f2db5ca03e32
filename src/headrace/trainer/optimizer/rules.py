"""The steps of PyTorch's Adam, AdamW and SGD, as numbers for the native kernel (`core/native/_steps.c`).

The kernel must give the optimizer's own bits, and those depend on how PyTorch was compiled. So each kind of
step is first tried against the optimizer itself, on random values, and one that differs is left to PyTorch.
"""

import ctypes
import math
from contextlib import suppress
from functools import cache
from importlib import import_module
from importlib.util import find_spec
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.optim import SGD, Adam, AdamW

from headrace.trainer.optimizer import optimizing

kernel: Any = (
    import_module("headrace.core.native._steps") if find_spec("headrace.core.native._steps") else None
)
NATIVE = bool(kernel and kernel.usable())
KNOWN = (Adam, AdamW, SGD)
NOT_REPRODUCED = ("amsgrad", "maximize", "capturable", "differentiable", "nesterov")
TRIED_LENGTHS = (2 * 1021, *[79] * 24)  # many have a tail, in vectors of 8 or 16
TRIED_SETTINGS = {"lr": 0.3, "weight_decay": 0.13, "momentum": 0.7, "dampening": 0.2, "eps": 1e-3}

Way = tuple[int, int, int]  # a rule's `lanes`, `roots` and `set_threads`


class Rule(NamedTuple):
    """One step of one tensor, in the kernel's order."""

    is_adam: bool
    is_complex: bool
    lanes: int  # in the vectors of a fused Adam
    roots: int  # the address of MKL's square root, which rounds otherwise than the processor's; or 0
    set_threads: int  # and of the call that keeps it on one thread
    penalty: float  # so much of the weights is added to the gradient
    shrink: float  # or else the weights are multiplied by this, unless it is NaN
    rate: float  # negative
    keep: float  # of SGD's momentum
    take: float  # of the gradient, into the first moment
    keep_square: float = 0.0
    take_square: float = 0.0
    correction: float = 1.0
    epsilon: float = 0.0


def moments_of(group: dict[str, Any]) -> tuple[str, ...]:
    return ("exp_avg", "exp_avg_sq") if "betas" in group else ("momentum_buffer",) * bool(group["momentum"])


def rule_for(kind: type, group: dict[str, Any], is_complex: bool, count: float) -> Rule | None:
    """For the step that makes the count of steps `count`. None if the kernel could give other bits."""
    numbers = [*(group[name] for name in TRIED_SETTINGS if name in group), *group.get("betas", ())]
    if not all(isinstance(each, int | float) for each in numbers) or any(map(group.get, NOT_REPRODUCED)):
        return None
    if ("betas" in group) == (kind is SGD) or 0 < group["weight_decay"] < 1e-30:
        return None
    is_hasty = kind is not SGD and np.float32(1 - group["betas"][0]) >= 0.5  # `lerp` then has another formula
    # For these two the kernel gives a rare zero another sign, which the trial could miss.
    if (is_hasty and not group["fused"]) or (kind is SGD and group.get("fused")):
        return None
    switches = tuple((name, group.get(name)) for name in ("fused", "foreach", "decoupled_weight_decay"))
    switches += (("betas", (0.3 if is_hasty else 0.8, 0.7)),)
    zeros = tuple(name for name in ("weight_decay", "momentum") if group.get(name) == 0)
    way = _way_that_matches(kind, switches, zeros, is_complex)
    return way and _rule(kind, group, is_complex, count, way)


def _rule(kind: type, group: dict[str, Any], is_complex: bool, count: float, way: Way) -> Rule:
    rate, decay = group["lr"], group["weight_decay"]
    if kind is SGD:
        return Rule(
            False, is_complex, *way, decay, math.nan, -rate, group["momentum"], 1 - group["dampening"]
        )
    first, second = group["betas"]
    shrinks = decay and group.get("decoupled_weight_decay", kind is AdamW)
    return Rule(
        True,
        is_complex,
        *way,
        penalty=0.0 if shrinks else decay,
        shrink=1 - rate * decay if shrinks else math.nan,
        rate=-(rate / (1 - first**count)),
        keep=0.0,
        take=1 - first,
        keep_square=second,
        take_square=1 - second,
        correction=math.sqrt(1 - second**count) if group["fused"] else (1 - second**count) ** 0.5,
        epsilon=group["eps"],
    )


@cache
def _way_that_matches(
    kind: type, switches: tuple[tuple[str, Any], ...], zeros: tuple[str, ...], is_complex: bool
) -> Way | None:
    """The way in which the kernel has the bits of such an optimizer's second step."""
    draw, dtype = np.random.default_rng(0), np.complex64 if is_complex else np.float32

    def random(length: int) -> torch.Tensor:
        values = draw.standard_normal(length << is_complex, np.float32)
        return torch.from_numpy((values * (draw.random(len(values)) < 0.6)).view(dtype))  # zeros have signs

    def arrays() -> list[list[Any]]:
        written = [[each, *(optimizer.state[each][name] for name in moments_of(group))] for each in weights]
        return [[tensor.numpy().copy() for tensor in tensors] for tensors in written]

    weights, gradients = ([*map(random, TRIED_LENGTHS)] for _ in range(2))
    optimizer = kind(weights)
    group = optimizer.param_groups[0]
    tried = TRIED_SETTINGS | dict(switches) | dict.fromkeys(zeros, 0)
    group.update({name: value for name, value in tried.items() if name in group})
    try:
        with optimizing.as_written(), torch.device("cpu"):
            for given in [*map(random, TRIED_LENGTHS)], gradients:
                before = arrays() if given is gradients else []
                for weight, gradient in zip(weights, given, strict=True):
                    weight.grad = gradient
                optimizer.step()
    except RuntimeError:  # as from a fused step of complex weights, which the real one will raise too
        return None
    expected = [array.tobytes() for written in arrays() for array in written]
    for way in (1, 0, 0), (8, 0, 0), (16, 0, 0), *_way_with_mkl():
        rule, found = _rule(kind, group, is_complex, 2, way), []
        for gradient, sources in zip(gradients, before, strict=True):
            targets = [*map(np.empty_like, sources)]
            kernel.step(rule, 1.0, (gradient.numpy(), *sources, *targets))
            found += [target.tobytes() for target in targets]
        if found == expected:
            return way
    return None


def _way_with_mkl() -> list[Way]:
    with suppress(OSError, AttributeError):  # this PyTorch has no MKL
        library = ctypes.CDLL(str(Path(torch.__file__).parent / "lib" / "libtorch_cpu.so"))
        calls = library.vmsSqrt, library.MKL_Set_Num_Threads_Local
        roots, set_threads = (ctypes.cast(each, ctypes.c_void_p).value or 0 for each in calls)
        return [(1, roots, set_threads)]
    return []
