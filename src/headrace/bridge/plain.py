"""A stream with no conventions: each variable is a field, and each of its steps one of the simulation."""

from headrace.bridge.arrays import Array, Frame, choose, listed
from headrace.bridge.settings import Kind
from headrace.bridge.step import Step
from headrace.core.errors import HeadraceError


def frames(step: Step, step_variable: str | None) -> list[Frame]:
    names = {name.strip("/"): name for name in step.variables}
    counter = step_variable and step_variable.strip("/")

    def arrays(kind: Kind) -> dict[str, Array]:
        if kind.species or kind.moving:
            raise HeadraceError("This stream is not openPMD: remove `species` and `moving` from its kinds.")
        offered = [name for name in names if kind.take or (name != counter and step.is_array(names[name]))]
        return {name: step.array(names[name]) for name in choose(offered, kind, f"Step {step.number}")}

    number: int | None = step.number
    if counter is not None:
        name = names.get(counter)
        number = step.integer(name) if name else None
    if number is None or not 0 <= number < 1 << 63:
        raise HeadraceError(
            f"Set `step` to a variable that is one integer from 0 on, not {step_variable!r}: "
            f"step {step.number} of the stream has {listed(names)}."
        )
    return [Frame(number, step.attributes(""), arrays, is_openpmd=False)]
