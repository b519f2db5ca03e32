"""Hides objects that can be in no reference cycle from Python's collector. They are freed as before.

A kept block is ten objects. A collection begins only once more objects have been made than freed, so while
blocks replace each other a million young ones gather, and the next collection stops the stager for a second.
"""

import ctypes
import gc
from typing import Any

_untrack = ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyObject_GC_UnTrack", ctypes.pythonapi))


def untracked_list() -> list[Any]:
    """For a long one, of objects that are hidden already."""
    untrack(empty := list[Any]())
    return empty


def untrack(*objects: object) -> None:
    """With the lists and tuples in them."""
    for each in filter(gc.is_tracked, objects):
        _untrack(each)
        if type(each) in (list, tuple):
            untrack(*each)  # type: ignore[misc]
