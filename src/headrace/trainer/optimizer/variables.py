"""The variables that a step's own code can reach, other than the attributes of the optimizer or scheduler.

They are closures, globals, default arguments, a generator's locals, and attributes of classes, modules and
other objects. The script shares many of those, and keeps other things there, such as an average of the model.
So only the names and keys that the step's code mentions are followed, and the code of other libraries is not
read. A list that is only appended to is a log, which cannot act on a step.
"""

import dis
import sys
import sysconfig
from collections import ChainMap, deque
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import cache, partial
from itertools import count
from types import CodeType, FunctionType, GeneratorType, MemberDescriptorType, MethodType, ModuleType
from typing import Any, Literal, NamedTuple

from torch import nn

# What Headrace or PyTorch calls in a step, and where PyTorch's schedulers keep the script's functions.
ENTRIES = frozenset({"step", "get_lr", "lr_lambdas", "_scale_fn_custom", "__call__", "__getitem__"})
_LIBRARIES = tuple(sysconfig.get_path(each) for each in ("stdlib", "purelib", "platlib"))


Path = tuple[
    Any, ...
]  # a holder's `id`, and the names that lead from it: a load may replace what lies between
Use = Literal["whole", "by key", "appended to"]


class Variable(NamedTuple):
    holder: Any  # the optimizer or scheduler from which it is reached
    path: Path
    values: list[Any]  # all that it holds


class Variables:
    def __init__(self, holders: list[Any], parameters: list[Any]) -> None:
        self._holders, self._parameters = holders, set(parameters)
        self._packages = {package_of(type(each)) for each in holders} - {"torch", "headrace", "builtins"}
        self._longest = 1024 + 4 * len(parameters)  # a longer list is the script's data, and is not read
        self._names = set(ENTRIES)
        self._uses: set[tuple[str, Use]] = set()
        self._remembered: set[str] = set()

    def find(self) -> list[Variable]:
        while True:
            known = len(self._names), len(self._uses)
            found = self._walk()
            if (len(self._names), len(self._uses)) == known:  # or something was passed before it was named
                return found

    def assigned(self) -> list[Variable]:
        """The outer variables in which a step remembers something, and no `state_dict` reads."""
        found = [each for each in self.find() if each.path[-1] in self._remembered]
        if not found:
            return []
        saving = Variables(self._holders, [*self._parameters])
        saving._names = {"state_dict", "_optimizer_state_dict_post_hooks"}
        saved = {each.path[-1] for each in saving.find()}
        return [each for each in found if each.path[-1] not in saved]

    def _walk(self) -> list[Variable]:
        found: dict[Path, Variable] = {}
        owners: list[tuple[Any, Path, Any]] = [(each, (id(each),), each) for each in self._holders]
        entered = {*map(id, self._holders)}
        for holder, way, owner in owners:
            for path, value in self._read_of(way, self._entries(owner)):
                values = self._contents(value)
                for each in values:
                    if id(each) not in entered and not isinstance(each, _PLAIN):
                        entered.add(id(each))
                        owners.append((holder, path, each))
                if owner is not holder:
                    found.setdefault(path, Variable(holder, path, [])).values.extend(values)
        return [*found.values()]

    def _read_of(self, way: Path, entries: dict[str, Any]) -> Iterator[tuple[Path, Any]]:
        """Of a dictionary that is only ever given literal keys, such as the settings, only those entries."""
        for name, value in entries.items():
            is_whole = (name, "whole") in self._uses
            if (name, "by key") in self._uses:
                if is_whole or not isinstance(value, dict) or name in way:
                    yield (*way, name), value
                else:
                    named = {key: each for key, each in [*value.items()] if key in self._names}
                    yield from self._read_of((*way, name), named)
            elif is_whole or (name, "appended to") not in self._uses:
                yield (*way, name), value

    def _contents(self, value: Any) -> list[Any]:
        found, entered = [value], set()
        for each in found:
            if id(each) in entered:
                continue
            entered.add(id(each))
            if isinstance(each, _CONTAINERS) and len(each) <= self._longest:
                found += each.values() if isinstance(each, dict) else each
            elif isinstance(each, nn.Module) and self._parameters.isdisjoint(each.parameters()):
                found += each.parameters()  # it may be a copy of the model
        return found

    def _entries(self, owner: Any) -> dict[str, Any]:
        if isinstance(owner, MethodType):
            return {"self": owner.__self__, "function": owner.__func__}
        if isinstance(owner, staticmethod | classmethod | property):
            return {"function": owner.fget if isinstance(owner, property) else owner.__func__}
        if isinstance(owner, partial):
            return {"function": owner.func, "args": owner.args, **owner.keywords}
        if isinstance(owner, GeneratorType) and (frame := owner.gi_frame):
            return self._named_in(frame.f_code, frame.f_globals) | dict(frame.f_locals)
        if isinstance(owner, FunctionType):
            return self._of_function(owner) | self._attributes(owner)
        if isinstance(owner, count):
            return {"count": hash(repr(owner))}
        if isinstance(owner, type | ModuleType):
            is_read = self._is_own(owner.__module__ if isinstance(owner, type) else owner.__name__)
        else:
            is_read = package_of(type(owner)) != "headrace"
        return self._attributes(owner) if is_read else {}

    def _attributes(self, owner: Any) -> dict[str, Any]:
        """Without running any of its code."""
        own = getattr(owner, "__dict__", {}) if type(owner).__dictoffset__ else {}
        if isinstance(owner, nn.Module):
            own = {**owner._modules, **own}
        found = {name: own[name] for name in sorted(own.keys() & {*self._names, "__wrapped__"})}
        kinds = owner.__mro__[1:] if isinstance(owner, type) else type(owner).__mro__
        found["__class__"] = kinds = tuple(kind for kind in kinds if self._is_own(kind.__module__))
        for kind in () if isinstance(owner, type) else kinds:
            for name in sorted(vars(kind).keys() & self._names):
                if isinstance(slot := vars(kind)[name], MemberDescriptorType):
                    with suppress(AttributeError):  # it is not set yet
                        found[name] = slot.__get__(owner)
        return found

    def _of_function(self, function: FunctionType) -> dict[str, Any]:
        if not self._is_own(function.__globals__.get("__name__", "")):
            return {}
        code, defaults, cells = function.__code__, function.__defaults__ or (), {}
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            with suppress(ValueError):  # it is not set yet
                cells[name] = cell.cell_contents
        found = self._named_in(code, ChainMap(cells, function.__globals__)) | (function.__kwdefaults__ or {})
        found.update(zip(reversed(code.co_varnames[: code.co_argcount]), reversed(defaults), strict=False))
        return found

    def _named_in(self, code: CodeType, namespace: Mapping[str, Any]) -> dict[str, Any]:
        names, variables, uses = _names_in(code)
        self._names |= names
        self._uses |= uses
        self._remembered |= _remembered_by(code)
        return {name: namespace[name] for name in variables if name in namespace}

    def _is_own(self, module: str) -> bool:
        """Whether it is a part of the script, or of the package that the optimizer or scheduler is from."""
        package = module.partition(".")[0]
        if package in self._packages or package == "__main__":
            return True
        if package in ("torch", "headrace") or package in sys.stdlib_module_names:
            return False
        return not (getattr(sys.modules.get(module), "__file__", None) or "").startswith(_LIBRARIES)


_NO_USES = ("EXTENDED_ARG", "MAKE_CELL", "LOAD_CLOSURE")
_CONTAINERS = (dict, list, tuple, deque, set)
_PLAIN = (*_CONTAINERS, int, float, str, bytes, type(None))


def package_of(kind: type) -> str:
    return kind.__module__.partition(".")[0]


@cache
def _names_in(code: CodeType) -> tuple[frozenset[str], tuple[str, ...], frozenset[tuple[str, Use]]]:
    """What it and the functions inside it mention: attributes and strings, variables, and their uses."""
    names = {*code.co_names, *(each for each in code.co_consts if isinstance(each, str))}
    steps = [each for each in dis.get_instructions(code) if each.opname not in _NO_USES]
    variables = [each.argval for each in steps if each.opname.endswith(("_GLOBAL", "_DEREF"))]
    uses: set[tuple[str, Use]] = set()
    for at, each in enumerate(steps):
        if isinstance(each.argval, str):
            after = at + 1 + _is_subscript(steps[at : at + 2])
            uses.add((each.argval, _use_by(steps[after : after + 2])))
        elif isinstance(each.argval, tuple):
            uses.update((name, "whole") for name in each.argval if isinstance(name, str))
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            names |= _names_in(inner)[0]
            variables += _names_in(inner)[1]
            uses |= _names_in(inner)[2]
    return frozenset(names), tuple(variables), frozenset(uses)


@cache
def _remembered_by(code: CodeType) -> frozenset[str]:
    """The outer variables that it reads and assigns to, unless it always assigns first."""
    read, assigned, scratch, has_branched = set[str](), set[str](), set[str](), False
    for each in dis.get_instructions(code):
        has_branched |= each.opcode in dis.hasjrel
        if each.opname.endswith("_GLOBAL") or (
            each.opname.endswith(("_DEREF", "_CLOSURE")) and each.argval in code.co_freevars
        ):
            (assigned if each.opname.startswith("STORE") else read).add(each.argval)
            scratch |= set() if has_branched else assigned - read
    return frozenset((read & assigned) - scratch)


def _use_by(steps: list[dis.Instruction]) -> Use:
    """What these two instructions do with the value that was loaded just before them."""
    method = steps[0].argval if steps and steps[0].opname in ("LOAD_METHOD", "LOAD_ATTR") else None
    if _is_subscript(steps) or (method == "get" and _is_literal(steps[-1])):
        return "by key"
    return "appended to" if method == "append" else "whole"


def _is_subscript(steps: list[dis.Instruction]) -> bool:
    if len(steps) < 2 or not _is_literal(steps[0]):
        return False
    return steps[1].opname.endswith("_SUBSCR") or steps[1].argrepr == "[]"  # the latter from Python 3.14


def _is_literal(step: dis.Instruction) -> bool:
    return step.opname == "LOAD_CONST" and isinstance(step.argval, str)
