"""The settings that a script has given its optimizer as tensors, arrays, lists or dictionaries.

The script may keep such an object and change it in place, as a schedule does to a rate that is a tensor.
PyTorch's load puts a copy in the group, which would part the two. So the script's object takes the loaded
value, and goes back in the group.

Unless the script has itself put another object there. The first may then still be of use to it, as the rate
that it scales, and must keep its value. So a saved state says which objects were still in their places.
"""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim import Optimizer

from headrace.storage import snapshot
from headrace.trainer.team.tensors import local

SettingPath = tuple[Any, ...]  # a group's number, a setting's name, and any keys within that setting


class SharedSettings:
    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._scripts = dict(self._present())

    def in_place(self) -> list[SettingPath]:
        return sorted((path for path, each in self._present() if self._scripts.get(path) is each), key=repr)

    def rejoin(self, paths: list[SettingPath] | None) -> None:
        """After a load. One of format 6 has no paths, so only what has kept its value is known to be safe."""
        if paths is None:
            present = self._present()
            paths = [path for path, each in present if _are_equal(self._scripts.get(path), each)]
        self._rejoin(set(paths).__contains__)

    def rejoin_settings(self, names: set[SettingPath]) -> None:
        """After these settings were given copies of what the script built."""
        self._rejoin(lambda path: path[:2] in names)

    def _rejoin(self, is_wanted: Callable[[SettingPath], bool]) -> None:
        written: set[int] = set()  # groups may share one object here, though they did not in the saved run

        def joined(path: SettingPath, value: Any) -> Any:
            if type(value) is dict:
                value = {key: joined((*path, key), each) for key, each in value.items()}
            elif type(value) in (list, tuple):
                value = type(value)(joined((*path, at), each) for at, each in enumerate(value))
            own = self._scripts.get(path)
            if own is None or not is_wanted(path) or _form(own) != _form(value):
                return value
            if id(own) in written:
                return own if _are_equal(own, value) else value
            written.add(id(own))
            _write(own, value)
            return own

        for number, name in dict.fromkeys(path[:2] for path in self._scripts if is_wanted(path)):
            if name in (group := self._optimizer.param_groups[number]):
                group[name] = joined((number, name), group[name])

    def _present(self) -> Iterator[tuple[SettingPath, Any]]:
        for number, group in enumerate(self._optimizer.param_groups):
            for name, value in group.items():
                if name not in ("params", "param_names"):
                    yield from _mutables((number, name), value)


def _mutables(path: SettingPath, value: Any) -> Iterator[tuple[SettingPath, Any]]:
    if isinstance(value, Tensor | np.ndarray) or type(value) in (list, dict):
        yield path, value
    if type(value) in (list, tuple, dict):
        for key, each in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _mutables((*path, key), each)


def _form(value: Any) -> list[Any]:
    kind = Tensor if isinstance(value, Tensor) else type(value)
    return [kind, *(getattr(local(value), name, None) for name in ("shape", "dtype", "layout"))]


def _are_equal(own: Any, value: Any) -> bool:
    return snapshot.digest(own) == snapshot.digest(value)


def _write(own: Any, value: Any) -> None:
    if isinstance(own, dict):
        own.clear()
        own.update(value)
    elif isinstance(own, list):
        own[:] = value
    elif not _are_equal(local(own), local(value)):  # a constant may be expanded, or in read-only memory
        (local(own).data if isinstance(own, Tensor) else own)[...] = local(value)
