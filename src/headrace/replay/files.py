"""What all formats have in common. Each only yields a file's steps, in the order written."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib import import_module
from pathlib import Path
from typing import Any

from headrace.bridge.arrays import Frame
from headrace.core.errors import HeadraceError

STEP_MARK = re.compile(r"%(?:0\d+)?T")  # as openPMD writes it
UNNUMBERED = -1  # a frame's step, where the file does not say

Format = Callable[[Path], Iterator[Frame]]  # a frame is valid until the next


def library(name: str, path: Path) -> Any:
    try:
        return import_module(name)
    except ImportError as error:
        raise HeadraceError(
            f"Reading {path} needs {name} ({error}): run `pip install 'headrace[replay]'`."
        ) from None


@contextmanager
def reading(path: Path | str) -> Iterator[None]:
    """The libraries raise errors of every class."""
    try:
        yield
    except HeadraceError:
        raise
    except Exception as error:
        why = " ".join(re.sub(r"\x1b\[[\d;]*m", "", str(error) or repr(error)).split())
        raise HeadraceError(
            f"Cannot read {path} ({why}): check that it was written or copied whole."
        ) from None


def marked(pattern: str, names: list[str]) -> list[tuple[int, str]]:
    """The names that fit a pattern with %T, each after its step, in order."""
    before, after = map(re.escape, STEP_MARK.split(pattern, maxsplit=1))
    found = (re.fullmatch(rf"{before}(\d+){after}", name) for name in names)
    return sorted((int(each[1]), each[0]) for each in found if each)
