"""Work on memory that a few threads share. Each takes one large part: see journal/calm-version.md."""

import threading
from collections.abc import Callable
from typing import TypeVar

PartT = TypeVar("PartT")


def side_by_side(work: Callable[[PartT], object], parts: list[PartT]) -> None:
    """The caller takes the first part, and a new thread each of the others."""
    helpers, errors = [], []

    def help_with(part: PartT) -> None:
        try:
            work(part)
        except Exception as error:
            errors.append(error)

    try:
        for part in parts[1:]:
            try:
                (helper := threading.Thread(target=help_with, args=(part,), name="headrace-copy")).start()
                helpers.append(helper)
            except RuntimeError:  # no thread can be started at exit, or beyond the system's limit
                work(part)
        work(parts[0])
    finally:
        for helper in helpers:
            helper.join()
    if errors:
        raise errors[0]
