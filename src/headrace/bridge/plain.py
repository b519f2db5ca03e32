"""Reads a stream that is not openPMD: each variable is a field, and each step a simulation step."""

from functools import partial

from headrace.bridge.arrays import Array, Attributes, Frame, choose, listed
from headrace.bridge.scalars import StreamScalars
from headrace.bridge.settings import COUNT, BridgeSettings, Kind
from headrace.bridge.step import Step
from headrace.core.errors import HeadraceError


class PlainFrames:
    def __init__(self, settings: BridgeSettings, scalars: StreamScalars, *, holds_steps_out: bool) -> None:
        self._settings, self._scalars, self._holds_steps_out = settings, scalars, holds_steps_out
        self._counter = settings.step_variable and settings.step_variable.strip("/")
        self._variables: set[str] = set()  # with attributes, which stay in sight in a step that lacks them

    def of(self, step: Step, count: int | None, has_all_attributes: bool) -> Frame:
        """`count` is its number among the steps of all the streams that the writer has opened, if known."""
        names = {name.strip("/"): name for name in step.variables}
        return Frame(
            self._number(step, count, names),
            self._own_attributes(step),
            partial(self._arrays, step, names),
            partial(self._scalars.read, step, ""),
            is_openpmd=False,
            has_all_attributes=has_all_attributes,
        )

    def _arrays(self, step: Step, names: dict[str, str], kind: Kind) -> dict[str, Array]:
        if kind.species or kind.moving:
            raise HeadraceError("This stream is not openPMD: remove `species` and `moving` from its kinds.")
        others = {self._counter, *self._settings.scalars}
        offered = [name for name in names if kind.take or (name not in others and step.is_array(names[name]))]
        own_scalars = {name.strip("/") for name in kind.scalars}
        chosen = choose(offered, kind, f"Step {step.number}")
        return {name: step.array(names[name]) for name in chosen if name not in own_scalars}

    def _number(self, step: Step, count: int | None, names: dict[str, str]) -> int:
        if self._counter is None:
            return self._counted(count)
        number = step.integer(names[self._counter]) if self._counter in names else None
        if number is None or not 0 <= number < 1 << 63:
            raise HeadraceError(
                f"Set `step` to a variable that is one integer from 0 on, not {self._settings.step!r}: "
                f"step {step.number} of the stream has {listed(names)}."
            )
        return number

    def _counted(self, count: int | None) -> int:
        if self._holds_steps_out:
            why = "the run holds steps out, and a restart would count other steps as those."
        elif count is None:
            why = "this bridge did not start the writer, and cannot learn how many steps earlier streams had."
        elif self._settings.step != COUNT and any(k.target_after for k in self._settings.kinds.values()):
            why = f'a pair must not span a rewind. If the simulation never goes back, set it to "{COUNT}".'
        else:
            return count
        raise HeadraceError(
            f"Set `step` in the bridge's file to the variable that holds the simulation's step: {why}"
        )

    def _own_attributes(self, step: Step) -> Attributes:
        """Those of no variable. A group's have its path in their names."""
        owners = step.owners.keys() | step.inherited.keys()
        self._variables |= owners & step.variables.keys()
        return {
            f"{owner}/{name}" if owner else name: value
            for owner in owners - self._variables
            for name, value in step.attributes(owner).items()
        }
