"""Reads an attribute of the type `long double`, which is how openPMD-api writes some units and positions.

ADIOS2's Python bindings give one only as text with seven digits. Its C bindings give the number, and their
handle is the one pointer that the Python object holds. No document promises that, so the pointer is used only
once it has proved to lead to an attribute of this type.
"""

import ctypes
import os
import re
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.errors import HeadraceError

WORD = ctypes.sizeof(ctypes.c_void_p)
VTABLE = "_ZTVN6adios24core9AttributeIeEE"  # of adios2::core::Attribute<long double>


def read(attribute: Any) -> NDArray[np.float64]:
    """The nearest doubles, since attributes travel as JSON."""
    try:
        library, vtable = _c_bindings()
        handle = ctypes.c_void_p(_word_at(id(attribute) + type(attribute).__basicsize__ - WORD))
        size = ctypes.c_size_t()
        if _word_at(handle.value) == vtable and not library.adios2_attribute_size(ctypes.byref(size), handle):
            values = np.zeros(size.value, np.longdouble)
            if not library.adios2_attribute_data(values.ctypes, ctypes.byref(size), handle):
                with np.errstate(over="ignore"):
                    return values.astype(np.float64)
    except (OSError, ValueError):
        pass
    raise HeadraceError(
        f"This adios2 cannot give the long double {attribute.Name()!r} in full: "
        "write it as a double, or run the bridge with the adios2 from PyPI."
    )


@cache
def _c_bindings() -> tuple[ctypes.CDLL, int]:
    """Those that lie beside the ADIOS2 in use, and the first word of each of its long double attributes."""
    found = re.search(r"(/.*/libadios2_c)ore(\.so\S*)$", Path("/proc/self/maps").read_text(), re.MULTILINE)
    if not found:
        raise OSError("ADIOS2 is not a shared library")
    library = ctypes.CDLL(found[1] + found[2])
    return library, ctypes.addressof(ctypes.c_char.in_dll(library, VTABLE)) + 2 * WORD


def _word_at(address: int | None) -> int:
    """The kernel reads it, so that a wrong address is an error and not a crash."""
    reading, writing = os.pipe()
    try:
        if ctypes.CDLL(None).write(writing, ctypes.c_void_p(address), ctypes.c_size_t(WORD)) != WORD:
            raise OSError("nothing is at that address")
        return ctypes.c_size_t.from_buffer_copy(os.read(reading, WORD)).value
    finally:
        os.close(reading)
        os.close(writing)
