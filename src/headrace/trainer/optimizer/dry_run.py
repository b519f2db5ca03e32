"""Calls a copy of a user's function that can reach nothing outside itself, to learn only what it returns.

The copy has the function's code, and stand-ins for all that it names. Numbers and strings are themselves,
containers are copies, and the user's other functions are run in the same way. A library's function is not
called, unless it is known only to compute: it gives `_Unknown`, which takes any use and has no value.

Trainers are refused if their results differ, and often only one of them reports. So a report must not raise.
"""

import builtins
import functools
import inspect
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import CellType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np

MOST_CALLS = 10_000  # or a function that waits for something would never return
MOST_COPIED_BYTES = 1 << 26  # of an array
PLAIN = (bool, int, float, complex, str, bytes, range, type(None), np.number, np.bool_)
PURE_MODULES = ("math", "_bisect")
PURE = [
    *(abs, all, any, bool, dict, divmod, enumerate, float, int, len, list, max, min, pow, range, reversed),
    *(round, set, sorted, str, sum, tuple, zip, np.clip, np.interp, np.searchsorted),
]
OPERATORS = ("add", "sub", "mul", "truediv", "floordiv", "mod", "divmod", "pow")


def dry_run(function: Any, arguments: Iterable[float]) -> list[float | None]:
    """None for a result that only something that was not called could give."""
    copies = _Copies()  # one for all the calls, since the function may name a whole data set

    def value(argument: float) -> float | None:
        copies.calls = 0
        with suppress(Exception):
            result = copies.of(function)(argument)
            return None if isinstance(result, _Unknown) else float(result)
        return None

    return [value(argument) for argument in arguments]


class _Copies:
    def __init__(self) -> None:
        self._made: dict[int, tuple[Any, Any]] = {}  # each original is held, so that its id stays its own
        self.calls = 0

    def of(self, value: Any) -> Any:
        if isinstance(value, PLAIN) or _is_pure(value):
            return value
        if id(value) not in self._made:
            self._made[id(value)] = value, _Unknown(self, value)  # for whatever refers back to it
            self._made[id(value)] = value, self._copy(value)
        return self._made[id(value)][1]

    def count_call(self) -> None:
        self.calls += 1
        if self.calls > MOST_CALLS:
            raise TimeoutError

    def _copy(self, value: Any) -> Any:
        if type(value) in (list, tuple, set) and value:  # an empty one is still to be filled
            return type(value)(map(self.of, value))
        if type(value) is dict and value:
            return {self.of(key): self.of(each) for key, each in value.items()}
        if type(value) is np.ndarray and not value.dtype.hasobject:
            is_small = value.nbytes <= MOST_COPIED_BYTES
            return value.copy() if is_small else np.broadcast_to(value, value.shape)  # which is read-only
        if isinstance(value, functools.partial):
            return functools.partial(
                self.of(value.func), *map(self.of, value.args), **self._named(value.keywords)
            )
        if inspect.ismethod(value):
            return MethodType(self.of(value.__func__), self.of(value.__self__))
        if inspect.isfunction(value) and not _is_a_librarys(value):
            return self._copy_function(value)
        return _Unknown(self, value)

    def _named(self, values: dict[str, Any] | None) -> dict[str, Any]:
        return {name: self.of(value) for name, value in (values or {}).items()}

    def _copy_function(self, function: Any) -> Any:
        def imported(name: str, _: Any = None, __: Any = None, names: Any = (), level: int = 0) -> Any:
            return _Unknown(self, sys.modules.get(name if names else name.partition(".")[0]))

        codes, known = [function.__code__], vars(builtins) | function.__globals__
        for code in codes:
            codes += filter(inspect.iscode, code.co_consts)
        names = self._named({name: known[name] for code in codes for name in code.co_names if name in known})
        cells = [CellType() for _ in function.__closure__ or ()]
        for cell, own in zip(cells, function.__closure__ or (), strict=True):
            with suppress(ValueError):  # it has no value yet
                cell.cell_contents = self.of(own.cell_contents)
        names["__builtins__"] = {"__import__": imported}
        defaults = tuple(map(self.of, function.__defaults__ or ()))
        copy = FunctionType(function.__code__, names, None, defaults, tuple(cells))
        copy.__kwdefaults__ = self._named(function.__kwdefaults__)

        def call(*arguments: Any, **named: Any) -> Any:
            self.count_call()
            with suppress(Exception):  # as a progress bar's code does, among stand-ins
                return copy(*arguments, **named)
            return _Unknown(self)

        return call


class _Unknown:
    """What is set on it stays on it. What is read comes from the object that it stands for, if any."""

    def __init__(self, copies: _Copies, original: Any = None) -> None:
        self.__copies, self.__original = copies, original

    def __getattr__(self, name: str) -> Any:
        copies, original = self.__copies, self.__original
        value = None if name.startswith("__") else inspect.getattr_static(original, name, None)
        if isinstance(value, property):
            return copies.of(value.fget)(self)
        if inspect.isfunction(value) and not isinstance(original, ModuleType | type):
            is_method = value is inspect.getattr_static(type(original), name, None)
            return MethodType(copies.of(value), self) if is_method else copies.of(value)
        return _Unknown(copies) if value is None else copies.of(value)

    def __call__(self, *_: Any, **__: Any) -> Any:
        self.__copies.count_call()
        return _Unknown(self.__copies)

    def __bool__(self) -> bool:
        self.__copies.count_call()
        return False

    def __len__(self) -> int:
        return 1

    __index__ = __len__  # also for `int`, `float`, `math` and "%.3f"

    def __iter__(self) -> Any:
        return iter(())

    def __format__(self, _: str) -> str:
        return ""


for _name in (
    *(side + operator for operator in OPERATORS for side in ("", "r")),
    *("lt", "le", "gt", "ge", "neg", "abs", "round", "getitem", "setitem", "delitem", "enter", "exit"),
):
    setattr(_Unknown, f"__{_name}__", _Unknown.__call__)


def _is_pure(value: Any) -> bool:
    is_mathematical = inspect.isbuiltin(value) and value.__module__ in PURE_MODULES
    return is_mathematical or isinstance(value, np.ufunc) or any(value is each for each in PURE)


def _is_a_librarys(function: Callable[..., Any]) -> bool:
    package = str(function.__module__).partition(".")[0]
    return package in sys.stdlib_module_names or package in ("numpy", "torch", "lightning", "headrace")
