"""The settings that a script has given its optimizer as tensors, arrays, lists or dictionaries.

The script may keep such an object and change it in place, as a schedule does to a rate that is a tensor.
PyTorch's load puts a copy in the group, which would part the two. So the script's object takes the loaded
value, and goes back in the group.

Unless the script has itself put another object there. The first may then still be of use to it, as the rate
that it scales, and must keep its value. So a saved state says which objects were still in their places.
One of format 6 does not. There an object with another value is *in doubt*, until an update shows its use.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim import Optimizer

from headrace.storage import snapshot
from headrace.trainer.team.tensors import local

SettingPath = tuple[Any, ...]  # a group's number, a setting's name, and any keys within that setting
IN_DOUBT = "?"  # before a path


class SharedSettings:
    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._scripts = dict(self._present())
        self._in_doubt: set[SettingPath] = set()

    def in_place(self) -> list[SettingPath]:
        paths = [path for path, each in self._present() if self._scripts.get(path) is each]
        return sorted([*paths, *((IN_DOUBT, *path) for path in self._in_doubt)], key=repr)

    def rejoin(self, paths: list[SettingPath] | None) -> None:
        """After a load. `paths` are from `in_place`, or None for format 6."""
        if paths is None:
            both = (
                (path, self._scripts[path], each) for path, each in self._present() if path in self._scripts
            )
            paths = [path if snapshot.are_equal(own, each) else (IN_DOUBT, *path) for path, own, each in both]
        self._in_doubt = {path[1:] for path in paths if path[0] == IN_DOUBT}
        self._rejoin(set(paths).__contains__)

    def rejoin_settings(self, names: set[SettingPath]) -> None:
        """After these settings were given copies of what the script built."""
        self._rejoin(lambda path: path[:2] in names)

    @contextmanager
    def settling_doubts(self) -> Iterator[None]:
        """Around a step. A script that writes to its tensor, and keeps the group's, takes them for one."""
        doubted = [(path, each) for path, each in self._present() if path in self._in_doubt]
        writes = {path: getattr(self._scripts.get(path), "_version", 0) for path, _ in doubted}
        yield
        for path, each in doubted:
            if dict(self._present()).get(path) is not each:
                self._in_doubt.discard(path)
            elif getattr(self._scripts.get(path), "_version", 0) != writes[path]:
                self._in_doubt.discard(path)
                self._rejoin({path}.__contains__)

    def _rejoin(self, is_wanted: Callable[[SettingPath], bool]) -> None:
        written: set[int] = set()  # groups may share one object here, though they did not in the saved run

        def joined(path: SettingPath, value: Any) -> Any:
            if type(value) is dict:
                value = {key: joined((*path, key), each) for key, each in value.items()}
            elif type(value) in (list, tuple):
                value = type(value)(joined((*path, at), each) for at, each in enumerate(value))
            own = self._scripts.get(path)
            if own is None or not is_wanted(path) or _form(own) != _form(value) or _has_moved(own, value):
                return value
            if id(own) in written:
                return own if snapshot.are_equal(own, value) else value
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


def _has_moved(own: Any, value: Any) -> bool:
    """A load leaves a setting on the accelerator to which the script has taken it since."""
    return isinstance(value, Tensor) and not value.is_cpu and value.device != own.device


def _write(own: Any, value: Any) -> None:
    if isinstance(own, dict):
        own.clear()
        own.update(value)
    elif isinstance(own, list):
        own[:] = value
    elif not snapshot.are_equal(
        local(own), local(value)
    ):  # a constant may be expanded, or in read-only memory
        (local(own).data if isinstance(own, Tensor) else own)[...] = local(value)
