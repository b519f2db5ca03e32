"""A stream's single numbers, such as its time, which a kind's `scalars` bring with each sample."""

from collections.abc import Collection

import numpy as np

from headrace.bridge.step import Step
from headrace.core.errors import HeadraceError


class StreamScalars:
    def __init__(self, names: Collection[str]) -> None:
        self._names, self._due = names, 0
        self._held: dict[str, np.generic] = {}  # variables, each of which holds until it is written again

    def hear(self, step: Step, count: int) -> None:
        if count > self._due:  # any may have been written in the steps that were missed
            self._held.clear()
        self._due = count + 1
        for name in step.variables:
            if name.strip("/") in self._names:
                self._held[name.strip("/")] = step.scalar(name)

    def read(self, step: Step, iteration: str, name: str) -> np.generic:
        """A variable, or else an attribute. `iteration` is its path in an openPMD series."""
        if name.strip("/") in self._held:
            return self._held[name.strip("/")]
        for path in f"{iteration}/{name}", name, f"/{name}":
            owner, _, last = path.rpartition("/")
            value = None if last in step.outdated.get(owner, ()) else step.attribute(path)
            if isinstance(value, np.ndarray | np.generic) and value.size == 1:
                number: np.generic = value.flat[0]
                return number
        raise HeadraceError(
            f"Write {name!r} in every step, as a single value or as an attribute with one number: "
            f"this bridge has not heard what it is in step {step.number} of the stream."
        )
