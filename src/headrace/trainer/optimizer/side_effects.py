"""Whether a user's function can be seen to do more than compute its result. It is read, and never called.

A schedule's function may also switch something on at some step. Called ahead of time, it would do so at once.
"""

import dis
import functools
import inspect
from contextlib import suppress
from itertools import pairwise
from types import CodeType
from typing import Any

WRITES = {f"{how}_{what}" for how in ("STORE", "DELETE") for what in ("ATTR", "SUBSCR", "SLICE", "GLOBAL")}


def has_side_effects(function: Any) -> bool:
    """Also those of the functions and methods that it names."""
    found = [function]
    for each in found:
        own = each.__func__ if inspect.ismethod(each) else each
        if inspect.isfunction(own) and _acts(own.__code__):
            return True
        found += [named for named in _named_by(each) if not any(named is known for known in found)]
    return False


def _acts(code: CodeType) -> bool:
    """It assigns to something outside itself, or makes a call whose result it has no use for."""
    return any(
        this.opname in WRITES
        or (this.opname == "STORE_DEREF" and this.argval in code.co_freevars)
        or (this.opname.startswith("CALL") and after.opname == "POP_TOP")
        for this, after in pairwise(dis.get_instructions(code))
    )


def _named_by(function: Any) -> list[Any]:
    if isinstance(function, functools.partial):
        return [function.func]
    held = []
    if inspect.ismethod(function):
        held, function = [function.__self__], function.__func__
    if not inspect.isfunction(function):
        return []
    names = function.__code__.co_names
    held += [function.__globals__.get(name) for name in names]
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # it has no value yet
            held.append(cell.cell_contents)
    held += [inspect.getattr_static(owner, name, None) for owner in held for name in names]
    return [each for each in held if is_code(each)]


def is_code(value: Any) -> bool:
    """Unlike a callable object, whose attributes a scheduler saves."""
    return inspect.isfunction(value) or inspect.ismethod(value) or isinstance(value, functools.partial)
