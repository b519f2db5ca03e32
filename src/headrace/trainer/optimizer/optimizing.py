"""Steps and restores the user's optimizer and scheduler so that every replica gets the same bits."""

import inspect
import sys
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from importlib import import_module
from typing import Any

import torch
from torch import Tensor
from torch.optim import (
    SGD,
    Adadelta,
    Adagrad,
    Adam,
    Adamax,
    AdamW,
    NAdam,
    Optimizer,
    RAdam,
    RMSprop,
    SparseAdam,
)
from torch.optim.lr_scheduler import LRScheduler

from headrace.storage import snapshot
from headrace.trainer.gradients.gradients import as_real

# A test runs each of these, with each of its options, to see that it neither changes nor keeps a gradient.
READ_ONLY_OPTIMIZERS = (SGD, Adam, AdamW, Adadelta, Adagrad, Adamax, NAdam, RAdam, RMSprop)
# Moments that PyTorch makes only in a parameter's first step, and only with these settings, from zeros.
OPTIONAL_MOMENTS: dict[type, dict[str, str]] = {
    Adam: {"amsgrad": "max_exp_avg_sq"},
    AdamW: {"amsgrad": "max_exp_avg_sq"},
    RMSprop: {"momentum": "momentum_buffer", "centered": "grad_avg"},
}
# What only some releases of PyTorch save of a scheduler, though it has no part in the schedule.
RELEASE_FLAGS = ("verbose", "_is_initial")
NEWER_SETTINGS = {"decoupled_weight_decay"}  # than PyTorch 2.6, in Adam's groups
NEEDS_CLOSURE = (
    "An optimizer that needs a closure, such as L-BFGS, cannot work, since it evaluates the loss again at "
    "weights of its own and a version has only one averaged gradient: use one that needs only that gradient."
)


def parameters_of(optimizer: Optimizer) -> list[Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def optimizers_in(optimizer: Optimizer) -> list[Optimizer]:
    """The optimizer and those that it wraps."""
    return nested(optimizer, _is_optimizer)


def nested(first: Any, is_alike: Callable[[Any], bool]) -> list[Any]:
    """An object and those like it in its attributes, at any depth, also in a list, tuple or dictionary."""
    found = [first]
    for outer in found:
        for value in getattr(outer, "__dict__", {}).values():
            held = value.values() if isinstance(value, dict) else value
            for inner in held if isinstance(value, dict | list | tuple) else [value]:
                if is_alike(inner) and not any(inner is each for each in found):
                    found.append(inner)
    return found


def contents(value: Any, within: tuple[int, ...] = ()) -> Iterator[Any]:
    """A value and all that its lists, tuples, deques and dictionaries hold, at any depth."""
    yield value
    if isinstance(value, dict | list | tuple | deque) and id(value) not in within:
        for each in value.values() if isinstance(value, dict) else value:
            yield from contents(each, (*within, id(value)))


def _is_optimizer(value: Any) -> bool:
    """An object that holds several need not be an `Optimizer`."""
    return type(value) is not dict and hasattr(type(value), "step") and hasattr(value, "param_groups")


def needs_closure(optimizer: Optimizer) -> bool:
    """Whether a `step` has no default for one. The trial finds those that only fail without it."""
    closures = (inspect.signature(each.step).parameters.get("closure") for each in optimizers_in(optimizer))
    return any(closure is not None and closure.default is closure.empty for closure in closures)


def needs_eval(optimizer: Optimizer) -> bool:
    """A schedule-free optimizer puts the trained weights in the model only at its `eval()`."""
    return any(callable(getattr(type(each), "eval", None)) for each in optimizers_in(optimizer))


def wanting_sparse(optimizer: Optimizer) -> set[Tensor]:
    """The parameters whose optimizer takes only sparse gradients."""
    sparse = [each for each in optimizers_in(optimizer) if isinstance(each, SparseAdam)]
    return {parameter for each in sparse for parameter in parameters_of(each)}


def shaped_like_weights(optimizer: Optimizer) -> list[Tensor]:
    """The state's floating tensors that have some parameter's shape, wherever a wrapper keeps them."""
    shapes = {as_real(parameter.detach()).shape for parameter in parameters_of(optimizer) if parameter.dim()}
    _, tensors = snapshot.flatten(optimizer.state_dict(), canonical=True)
    alike = [tensor for tensor in tensors if tensor.shape in shapes and tensor.is_floating_point()]
    # A scalar is as likely to be a rate or a count of steps, so only a scalar weight's own are taken.
    for parameter, state in getattr(optimizer, "state", {}).items():
        if isinstance(parameter, Tensor) and not parameter.dim():
            alike += [v for k, v in state.items() if k != "step" and isinstance(v, Tensor) and not v.dim()]
    return alike


def add_missing_moments(optimizer: Optimizer) -> None:
    """For settings that were switched on after the first step."""
    missing = [
        (state, name, parameter)
        for each in optimizers_in(optimizer)
        for kind, moments in OPTIONAL_MOMENTS.items()
        if isinstance(each, kind)
        for group in each.param_groups
        for setting, name in moments.items()
        if group.get(setting)
        for parameter in group["params"]
        if (state := each.state.get(parameter)) and name not in state
    ]
    for state, name, parameter in missing:
        state[name] = torch.zeros_like(parameter)


def is_thread_proof(optimizer: Optimizer) -> bool:
    """Whether the next step is known to give the same bits however its elements are split among threads."""
    parameters, groups = parameters_of(optimizer), optimizer.param_groups
    if not any(p.is_cpu for p in parameters):
        return True
    if type(optimizer) not in (SGD, Adam, AdamW) or any(group.get("fused") for group in groups):
        return False
    if flushes_denormals():  # PyTorch's threads keep the mode that they began with
        return False
    # With no momentum, `lerp` gives a zero one sign in vectors, and the other at the end of a thread's part.
    if any(group["betas"][0] < 1e-6 for group in groups if "betas" in group):
        return False
    return all(p.dtype in (torch.float32, torch.float64) and p.is_contiguous() for p in parameters)


def flushes_denormals() -> bool:
    """Whether `torch.set_flush_denormal` is in force on this thread."""
    return sys.float_info.min / 2 == 0


def only_reads_gradients(optimizer: Optimizer) -> bool:
    """Whether the next step is known neither to write to the gradients nor to keep them.

    Ask before each step: a hook can be registered, and `step` replaced, at any time.
    """
    return has_stock_step(optimizer) and not any(step_hook_tables(optimizer))


def has_stock_step(optimizer: Optimizer) -> bool:
    """Whether it `only_reads_gradients` between its hooks."""
    return (
        type(optimizer) in READ_ONLY_OPTIMIZERS
        # Nesterov's momentum is added into the gradient, and a fused step unscales it in place.
        and not any(group.get("nesterov") or group.get("differentiable") for group in optimizer.param_groups)
        and getattr(optimizer, "grad_scale", None) is None
        and is_stock(optimizer.step)
    )


def step_stand_ins(optimizer: Optimizer, stand_ins: dict[Tensor, Tensor]) -> None:
    """Steps one that `only_reads_gradients`, through a twin that has these in its parameters' places."""
    groups = [
        group | {"params": [stand_ins[p] for p in group["params"] if p in stand_ins]}
        for group in optimizer.param_groups
    ]
    state = defaultdict(dict, {stand_ins[p]: own for p, own in optimizer.state.items() if p in stand_ins})
    twin, known = object.__new__(type(optimizer)), len(state)
    vars(twin).update(vars(optimizer), state=state, param_groups=groups)
    type(optimizer).step(twin)  # a scheduler gives the instance a `step` of its own
    vars(optimizer)["_opt_called"] = True  # as that one would, or the scheduler warns
    if len(state) > known:
        optimizer.state.update({p: state[each] for p, each in stand_ins.items() if each in state})


def is_pytorchs_own(optimizer: Optimizer) -> bool:
    """Whether every step is known to treat each parameter on its own, as those of PyTorch's own classes do.

    No trial can show that of another class, which may do otherwise from any later step on.
    """
    kind = type(optimizer)
    return f"{kind.__module__}.".startswith("torch.optim.") and is_stock(kind.step)


def has_step_hooks(optimizer: Optimizer) -> bool:
    """Whether it has step hooks, or its `step` has been replaced by anything but a scheduler."""
    own = vars(optimizer).get("step")
    by_scheduler = getattr(own, "__globals__", {}).get("__name__") == LRScheduler.__module__ and (
        getattr(own, "__wrapped__", None) is type(optimizer).step
    )
    return any(step_hook_tables(optimizer)) or not (own is None or by_scheduler)


def is_stock(step: Any) -> bool:
    """Whether it is PyTorch's own function, inside none but PyTorch's own wrappers, such as a scheduler's."""
    while step is not None:
        module = getattr(step, "__globals__", {}).get("__name__", "")  # `wraps` copies `__module__`, not this
        # Once anything is compiled, PyTorch fences off the steps that it cannot compile.
        is_fence = module == "torch._dynamo.eval_frame" and getattr(step, "_torchdynamo_disable", False)
        if not (is_fence or module.startswith(("torch.optim.", "torch.utils._contextlib"))):
            return False
        step = getattr(step, "__wrapped__", None)
    return True


def step_hook_tables(optimizer: Optimizer) -> list[dict[int, Any]]:
    """The tables of step hooks: the global ones, its own, and those of the optimizers that it wraps."""
    module = import_module("torch.optim.optimizer")
    tables = [module._global_optimizer_pre_hooks, module._global_optimizer_post_hooks]
    for each in optimizers_in(optimizer):
        tables += [getattr(each, f"_optimizer_step_{when}_hooks", {}) for when in ("pre", "post")]
    return tables


def wake_vector_math() -> None:
    """Make MKL's first call on one thread.

    MKL sets itself up in that call. If threads share it, one may get square roots with only 12 good bits.
    """
    torch.ones(1, dtype=torch.float32, device="cpu").sqrt()


@contextmanager
def on_one_thread() -> Iterator[None]:
    threads = torch.get_num_threads()
    if threads == 1:  # setting the count is not free: it empties PyTorch's cache of kernels
        yield
        return
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(threads)


@contextmanager
def as_written() -> Iterator[None]:
    """With neither autocast nor a compiler, which would each round otherwise on some trainers.

    A version is applied inside `step` by some and inside `batches` by others. And a compiler gives up
    after a few recompilations, of which each trainer has had its own number.
    """
    with torch.compiler.set_stance("force_eager"), ExitStack() as stack:
        for device in ("cpu", "cuda"):
            if torch.is_autocast_enabled(device):
                stack.enter_context(torch.autocast(device, enabled=False))
        yield


@contextmanager
def keeping_groups(optimizer: Optimizer) -> Iterator[None]:
    """Loading makes new groups. A wrapper may have listed the old ones, and the user may hold one too."""
    held = [(each, list(each.param_groups)) for each in optimizers_in(optimizer)]
    yield
    for each, groups in held:
        for old, new in zip(groups, each.param_groups, strict=True):
            if old is not new:
                old.clear()
                old.update(new)
    for each, groups in held:
        each.param_groups[:] = groups


def load_optimizer(optimizer: Optimizer, saved: dict[str, Any]) -> None:
    """As `load_state_dict`, which alone would round the state to its parameter's dtype."""
    given = [(optimizer, saved)]  # only a wrapper knows where the others' states are, so those are overheard
    with keeping_groups(optimizer), ExitStack() as hooks:
        for inner in optimizers_in(optimizer)[1:]:
            if "_optimizer_load_state_dict_pre_hooks" in getattr(inner, "__dict__", ()):
                hooks.enter_context(
                    inner.register_load_state_dict_pre_hook(lambda o, s: given.append((o, s)))
                )
        optimizer.load_state_dict(saved)
    # A later PyTorch adds its new settings as it loads. They are adopted with the next update instead.
    for group, was in zip(optimizer.param_groups, saved.get("param_groups", ()), strict=False):
        for key in NEWER_SETTINGS - was.keys() if isinstance(was, dict) else ():
            group.pop(key, None)
    for inner in optimizers_in(optimizer)[1:]:  # a wrapper may have set its state directly
        for parameter in parameters_of(inner):
            if not parameter.is_contiguous() and (state := getattr(inner, "state", {}).get(parameter)):
                state.update(_exact(dict(state), state, parameter))
    for each, its in given:
        # A fused step takes it on trust that moments lie as their weight does, which a resume may change.
        may_fuse = isinstance(each, READ_ONLY_OPTIMIZERS) or "Fused" in type(each).__name__
        may_fuse |= any(group.get("fused") for group in each.param_groups)
        for number, parameter in enumerate(parameters_of(each)):
            loaded = getattr(each, "state", {}).get(parameter, {})
            for key, value in its.get("state", {}).get(number, {}).items():
                if (
                    may_fuse
                    and isinstance(value, Tensor)
                    and _is_dense_like(value, parameter)
                    and key in loaded
                ):
                    loaded[key] = _laid_out_as(parameter, value, loaded[key].device)
                elif key in loaded:
                    loaded[key] = _exact(value, loaded[key], parameter)


def _exact(saved: Any, loaded: Any, parameter: Tensor) -> Any:
    """The saved value, on the device that the optimizer chose for it."""
    if isinstance(saved, dict):
        return {key: _exact(value, loaded[key], parameter) for key, value in saved.items()}
    if isinstance(saved, list | tuple):
        return type(saved)(_exact(*pair, parameter) for pair in zip(saved, loaded, strict=True))
    if not isinstance(saved, Tensor):
        return saved
    if _is_dense_like(saved, parameter) and not parameter.is_contiguous():
        # Other strides would select other kernels, which round differently.
        return _laid_out_as(parameter, saved, loaded.device)
    return saved.to(loaded.device, copy=True)  # aligned as a new tensor is, on which BLAS may depend


def _is_dense_like(tensor: Tensor, parameter: Tensor) -> bool:
    return tensor.shape == parameter.shape and tensor.layout is torch.strided and tensor.dim() > 0


def _laid_out_as(parameter: Tensor, values: Tensor, device: torch.device) -> Tensor:
    return torch.empty_like(parameter, dtype=values.dtype, device=device).copy_(values)


def load_scheduler(scheduler: Any, saved: dict[str, Any]) -> None:
    # Loading only adds attributes, so one that a later step created would stay.
    for key in scheduler.state_dict().keys() - saved.keys():
        vars(scheduler).pop(key, None)
    scheduler.load_state_dict(saved)


@contextmanager
def hooks_suspended(optimizer: Optimizer) -> Iterator[None]:
    """Step hooks, the optimizer's own and the global ones, see nothing of what happens in here."""
    tables = step_hook_tables(optimizer)
    kept = [OrderedDict(table) for table in tables]
    for table in tables:
        table.clear()
    try:
        yield
    finally:
        for table, hooks in zip(tables, kept, strict=True):
            table.update(hooks)
