"""What a scheduler's `state_dict` does not say: its functions, and which attributes others hold too."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from typing import Any

import torch
from torch import Tensor

from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.dry_run import dry_run
from headrace.trainer.optimizer.progress import ProgressLR
from headrace.trainer.optimizer.side_effects import has_side_effects, is_code

# Where functions are compared. Two schedules that agree at all of these are taken for the same.
STEPS = [*range(8), *(base << shift for shift in range(1, 22) for base in (4, 5, 6, 7))]
PROGRESS = [part / 64 for part in range(65)]


def parts_of(scheduler: Any) -> list[Any]:
    """The scheduler and those inside it, as PyTorch's chains and sequences hold them, at any depth."""
    found = [] if scheduler is None else [scheduler]
    for outer in found:
        inner = getattr(outer, "_schedulers", ())  # a user's class may keep anything under that name
        inner = inner.values() if isinstance(inner, dict) else inner if isinstance(inner, Sequence) else ()
        found += [each for each in inner if hasattr(each, "state_dict")]
    return found


def function_values(scheduler: Any) -> list[list[str]]:
    """A function cannot be saved, so only its values show that a resumed run's script has another.

    Trainers are refused if these differ, so they depend neither on a seed nor on a framework's counters.
    """
    counters_at = getattr(scheduler, "counters_at", lambda steps: nullcontext())

    def values(function: Callable[[Any], Any], places: Sequence[float], harmless: int) -> list[str]:
        found = []
        for place in places[: harmless if has_side_effects(function) else None]:
            try:
                with counters_at(int(place)), optimizing.random_numbers_from(0):
                    found.append(f"{float(function(place)):.6g}")  # so that mathematical libraries agree
            except Exception:  # a schedule need not be defined beyond its end
                break
        return found

    return [values(*each) for each in _functions(scheduler)]


def dry_values(scheduler: Any) -> list[list[str]]:
    """The rest of `function_values`, for those functions that may not be called ahead of time."""
    return [
        ["" if value is None else f"{value:.6g}" for value in dry_run(function, places[harmless:])]
        for function, places, harmless in _functions(scheduler)
        if has_side_effects(function)
    ]


def _functions(scheduler: Any) -> Iterator[tuple[Callable[[Any], Any], Sequence[float], int]]:
    """Each with where it is compared, and at how many of those the constructor's trial calls it anyway."""
    for part in parts_of(scheduler):
        if isinstance(part, ProgressLR):
            yield part.factor, PROGRESS, 1
        # A callable object may count its calls, and its attributes are saved anyway.
        yield from ((each, STEPS, 4) for each in getattr(part, "lr_lambdas", ()) if is_code(each))


@contextmanager
def holding_groups(scheduler: Any, groups: list[dict[str, Any]]) -> Iterator[None]:
    """For a load that steps follow at once. They must move the optimizer's own groups, and not copies."""

    def are_groups(value: Any) -> bool:
        held = value if isinstance(value, list | tuple) and value else [value]
        return all(any(each is group for group in groups) for each in held)

    attributes = [getattr(part, "__dict__", {}) for part in parts_of(scheduler)]
    kept = [{name: value for name, value in each.items() if are_groups(value)} for each in attributes]
    yield
    for each, own in zip(attributes, kept, strict=True):
        each.update(own)


def holdings(scheduler: Any, groups: list[dict[str, Any]]) -> dict[str, Any]:
    """The tensors and dictionaries that a user's scheduler holds and saves, by their paths within it."""
    parts = _users_parts(scheduler)
    if not parts:
        return {}
    optimizers = {_place(each) for group in groups for each in (group, *group.values(), *group["params"])}
    saved = _in_state(parts, optimizers)
    found, left = {}, [(str(number), getattr(part, "__dict__", {})) for number, part in enumerate(parts)]
    while left:
        path, outer = left.pop()
        for _, inner, value in _inside(path, outer):
            if id(value) in saved:
                found[inner] = value
            if id(value) in saved or type(value) in (list, tuple):
                left.append((inner, value))
    return found


class Links:
    """Loading replaces a scheduler's attributes by copies, so what it anneals would no longer be read.

    This gives it its own objects back. The model's tensors and the optimizer's groups are loaded apart, and
    have their values already. Any other tensor or dictionary may be one of the script's constants. So it is
    written to only if the run's scheduler has never exchanged it for another (`give_back`), or once this
    one has been seen to change it in place.
    """

    def __init__(
        self, scheduler: Any, groups: list[dict[str, Any]], loaded_apart: Callable[[], Iterable[object]]
    ) -> None:
        self._parts, self._at_first = _users_parts(scheduler), holdings(scheduler, groups)
        self._loaded_apart = loaded_apart
        self._annealed: dict[int, object] = {}
        self._noted = self._digests(self._apart())

    @contextmanager
    def kept(self) -> Iterator[None]:
        apart = self._apart()
        now = self._digests(apart)
        for key, (value, digest) in self._noted.items():
            if key in now and now[key][1] != digest:
                self._annealed[key] = value
        before = [dict(getattr(part, "__dict__", {})) for part in self._parts]
        yield
        unused = dict(now)  # two names for one object may have come to hold different values

        def linked(old: Any, new: Any) -> Any:
            if old is new or _place(old) in apart:
                return old
            if type(old) in (list, tuple) and type(new) is type(old) and len(old) == len(new):
                return type(old)(linked(*pair) for pair in zip(old, new, strict=True))
            if id(old) not in unused:
                return new
            if unused.pop(id(old))[1] == snapshot.digest(new):
                return old
            if isinstance(old, dict) and isinstance(new, dict):
                new.update({key: linked(old[key], value) for key, value in new.items() if key in old})
            return _fill(old, new) if id(old) in self._annealed else new

        for part, attributes in zip(self._parts, before, strict=True):
            for name in [name for name in attributes if name in vars(part)]:
                vars(part)[name] = linked(attributes[name], vars(part)[name])
        self._noted = self._digests(apart)
        self._annealed = {key: value for key, value in self._annealed.items() if key in self._noted}

    def give_back(self, paths: Iterable[str]) -> None:
        """After a load: what is at these paths goes into the objects that the script put there."""
        apart = self._apart()
        own = {path: self._at_first[path] for path in paths if path in self._at_first}
        own = {path: value for path, value in own.items() if _place(value) not in apart}

        def given_back(path: str, value: Any) -> Any:
            inner = {
                key: new
                for key, below, old in _inside(path, value)
                if any(f"{each}/".startswith(f"{below}/") for each in own)
                if (new := given_back(below, old)) is not old
            }
            if isinstance(value, dict):
                value.update(inner)
            elif inner:
                value = type(value)(inner.get(key, each) for key, each in enumerate(value))
            return value if own.get(path, value) is value else _fill(own[path], value)

        if own:
            for number, part in enumerate(self._parts):
                given_back(str(number), getattr(part, "__dict__", {}))
            self._noted = self._digests(apart)

    def _apart(self) -> set[int]:
        return set(map(_place, self._loaded_apart())) if self._parts else set()

    def _digests(self, apart: set[int]) -> dict[int, tuple[object, int]]:
        """Of the tensors and dictionaries in the state. Each is held too, so that its id stays its own."""
        return {key: (value, snapshot.digest(value)) for key, value in _in_state(self._parts, apart).items()}


def _users_parts(scheduler: Any) -> list[Any]:
    return [part for part in parts_of(scheduler) if not type(part).__module__.startswith("torch.")]


def _in_state(parts: list[Any], apart: set[int]) -> dict[int, object]:
    """The tensors and dictionaries that these schedulers save, by their ids."""
    found: dict[int, object] = {}
    left = [value for part in parts for value in part.state_dict().values()]
    while left:
        if _place(value := left.pop()) in apart:
            continue
        if isinstance(value, Tensor | dict):
            found[id(value)] = value
        if isinstance(value, dict | list | tuple):
            left += value.values() if isinstance(value, dict) else value
    return found


def _inside(path: str, outer: Any) -> list[tuple[Any, str, Any]]:
    """The key, the path and the value of each container or tensor in a container."""
    items = (
        outer.items() if isinstance(outer, dict) else enumerate(outer) if type(outer) in (list, tuple) else ()
    )
    return [
        (key, f"{path}/{key!r}", value)
        for key, value in items
        if isinstance(value, Tensor | dict | list | tuple) and isinstance(key, str | int)
    ]


def _place(value: object) -> int:
    """A view of a tensor, and its `.data`, lie where it does."""
    is_dense = isinstance(value, Tensor) and value.layout is torch.strided and value.numel() > 0
    return value.untyped_storage().data_ptr() if isinstance(value, Tensor) and is_dense else id(value)


def _fill(old: Any, new: Any) -> Any:
    if isinstance(old, dict) and isinstance(new, dict):
        old.clear()
        old.update(new)
        return old
    if (
        isinstance(old, Tensor)
        and isinstance(new, Tensor)
        and (old.shape, old.dtype) == (new.shape, new.dtype)
    ):
        old.detach().copy_(new)
        return old
    return new
