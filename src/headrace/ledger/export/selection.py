"""Which part of a run to export."""

import math
import re
from dataclasses import dataclass

from headrace.core.errors import HeadraceError


class Numbers:
    """Such as "7", "0-63,100" or "500-". With no text, all of them, and None too."""

    def __init__(self, text: str | None = None, what: str = "numbers") -> None:
        self._ranges: list[tuple[int, float]] = []
        for part in text.split(",") if text is not None else ():
            found = re.fullmatch(r"\s*(?P<first>[0-9]{1,19})(?:-(?P<last>[0-9]{0,19}))?\s*", part)
            if found is None or (found["last"] and int(found["last"]) < int(found["first"])):
                raise HeadraceError(f'Write the {what} {text!r} as "7", "0-63,100" or "500-".')
            last = found["first"] if found["last"] is None else found["last"]
            self._ranges.append((int(found["first"]), int(last) if last else math.inf))

    def __contains__(self, number: int | None) -> bool:
        return not self._ranges or (number is not None and self.meets(number, number))

    def meets(self, first: int, last: float) -> bool:
        return not self._ranges or any(lo <= last and first <= hi for lo, hi in self._ranges)


@dataclass(frozen=True)
class Selection:
    steps: Numbers
    ranks: Numbers
    versions: Numbers

    @staticmethod
    def parse(steps: str | None = None, ranks: str | None = None, versions: str | None = None) -> "Selection":
        return Selection(Numbers(steps, "steps"), Numbers(ranks, "ranks"), Numbers(versions, "versions"))
