"""Whether a checkpoint of format 5 or earlier was made under this script's scheduler.

A checkpoint's bits are its version's for all time (P3), so it is the next update that migrates it. Until then
its note of the settings has a digest that may cover the values of the schedule's functions, which are no
longer called ahead of time. A scheduler that has functions is therefore compared by its arguments.
"""

import inspect
from typing import Any

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer.optimizing import RELEASE_FLAGS
from headrace.trainer.optimizer.schedulers import Scheduling, annealed_in_place, parts_of

FORMER_NAMES = {"Schedules": "_Schedules"}
OUR_ARGUMENTS = {"total", "by_steps", "intervals"}  # as ProgressLR and Lightning's Schedules save them
NO_CONSTANTS = {"last_epoch", "schedulers"}
# What PyTorch's schedulers save in place of some of their arguments.
DERIVED_CONSTANTS = {"schedule_phases", "anneal_func_type", "total_size", "step_ratio", "max_lrs", "min_lrs"}


def has_same_scheduler(state: dict[str, Any], built: Any, scheduling: Scheduling) -> bool:
    """`built` is the scheduler's state as the script made it."""
    name, noted = type(scheduling.scheduler).__name__, state["hyperparameters"]["in_force"]["scheduler"]
    names, forms = (name, FORMER_NAMES.get(name, name)), as_each_release_saves(built)
    if noted in (snapshot.digest([each, form]) for each in names for form in forms):
        return True
    arguments = _arguments(scheduling)
    return scheduling.has_function and any(_agree(state["scheduler"], form, arguments) for form in forms)


def as_each_release_saves(state: Any) -> list[Any]:
    """A scheduler's state as it is, as PyTorch 2.6 has it, and as later releases do."""
    return [state, *(_with_flags(state, kept) for kept in ("verbose", "", "_is_initial"))]


def _with_flags(state: Any, kept: str) -> Any:
    if type(state) in (list, tuple):
        return type(state)(_with_flags(each, kept) for each in state)
    if type(state) is not dict:
        return state
    # The first key is in the state of each of PyTorch's schedulers but the plateau's, which has the second.
    flags = RELEASE_FLAGS if "_get_lr_called_within_step" in state else ("verbose",) * ("mode_worse" in state)
    rest = {key: _with_flags(each, kept) for key, each in state.items() if key not in flags}
    return rest | {kept: False} if kept in flags else rest


def has_same_arguments(saved: Any, built: Any, scheduling: Scheduling) -> bool:
    """For a scheduler's state from before formats had numbers, which has no note of how it was built."""
    if saved is None or built is None:
        return saved is built
    names = _arguments(scheduling) | DERIVED_CONSTANTS
    forms = as_each_release_saves(built)
    return any(saved.keys() == form.keys() and _agree(saved, form, names) for form in forms)


def require_same_groups(saved: dict[str, Any], own: dict[str, Any]) -> None:
    theirs, ours = ([each["params"] for each in side["optimizer"]["param_groups"]] for side in (saved, own))
    if theirs != ours:
        raise HeadraceError(
            "This run is of an early release, and this script has another optimizer: resume it once with the "
            "script that trained it."
        )


def _arguments(scheduling: Scheduling) -> set[str]:
    signatures = (inspect.signature(type(part)) for part in parts_of(scheduling.scheduler))
    return OUR_ARGUMENTS.union(*(each.parameters for each in signatures)) - NO_CONSTANTS


def refuse_annealed(state: dict[str, Any], built: Any, scheduling: Scheduling) -> None:
    """The annealing may be over, so that no step would show it, while the script reads its first value."""
    paths = state["hyperparameters"].get("unexchanged")  # at which the scheduler held the script's objects
    for name in scheduling.shared_names():
        is_the_scripts = paths is None or any(repr(name) in path for path in paths)
        if is_the_scripts and not _agree(state["scheduler"], built, {name.lstrip("_")}):
            raise annealed_in_place(name)


def _agree(saved: Any, built: Any, names: set[str]) -> bool:
    """Whether the saved state has all the entries of the built one, and equal values under these names."""
    if isinstance(built, dict):
        return isinstance(saved, dict) and all(
            key in saved
            and (
                snapshot.digest(saved[key]) == snapshot.digest(value)
                if str(key).lstrip("_") in names
                else _agree(saved[key], value, names)
            )
            for key, value in built.items()
        )
    if isinstance(built, list | tuple) and any(isinstance(each, dict | tuple) for each in built):
        is_as_long = isinstance(saved, list | tuple) and len(saved) == len(built)
        return is_as_long and all(_agree(*pair, names) for pair in zip(saved, built, strict=True))
    return True
