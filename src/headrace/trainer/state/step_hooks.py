"""The script's own parts of an update: `Trainer(before_step=..., after_step=...)`.

An update may be computed twice from the same state, and must then give the same bits (P3). These hooks change
the replica, so they run both times. The optimizer's own hooks may log or count, so they run only the first
time. One of those that writes therefore shows as a difference, and is refused.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import chain
from typing import Any

from torch.optim import Optimizer

from headrace.trainer.loop.costly_lines import CostlyLines, line_of
from headrace.trainer.optimizer.optimizing import step_hook_tables

StepHook = Callable[[Any], object]  # it is given the optimizer
StepCall = tuple[tuple[Any, ...], dict[str, Any]]  # the optimizer comes first


@dataclass(frozen=True)
class StepHooks:
    before: StepHook | None = None
    after: StepHook | None = None

    def __post_init__(self) -> None:
        if not all(hook is None or callable(hook) for hook in (self.before, self.after)):
            raise TypeError("Pass as before_step and after_step functions that take the optimizer, or None.")

    def __bool__(self) -> bool:
        return self.before is not None or self.after is not None

    def step(self, optimizer: Optimizer) -> None:
        if self.before is not None:
            self.before(optimizer)
        optimizer.step()
        if self.after is not None:
            self.after(optimizer)

    # The same in three parts, for a stock optimizer whose step is made by somebody else.

    def any_before(self, optimizer: Optimizer) -> bool:
        return self.before is not None or any(step_hook_tables(optimizer)[::2])

    def any_after(self, optimizer: Optimizer) -> bool:
        return self.after is not None or any(step_hook_tables(optimizer)[1::2])

    def run_before(self, optimizer: Optimizer, costs: CostlyLines) -> StepCall:
        """In PyTorch's order. Returns the arguments of `step`, which a registered hook may replace."""
        if self.before is not None:
            _timed(costs, self.before, optimizer)
        call: StepCall = (optimizer,), {}
        for hook in chain(*(table.values() for table in step_hook_tables(optimizer)[::2])):
            if (result := _timed(costs, hook, optimizer, *call)) is not None:
                if not (isinstance(result, tuple) and len(result) == 2):
                    raise RuntimeError(f"A step pre-hook returned {result}: return None, or (args, kwargs).")
                call = result
        return call

    def run_after(self, optimizer: Optimizer, call: StepCall, costs: CostlyLines) -> None:
        for hook in chain(*(table.values() for table in reversed(step_hook_tables(optimizer)[1::2]))):
            _timed(costs, hook, optimizer, *call)
        if self.after is not None:
            _timed(costs, self.after, optimizer)


NO_HOOKS = StepHooks()


def _timed(costs: CostlyLines, hook: Callable[..., Any], *arguments: Any) -> Any:
    with costs.timing(f"the step hook {line_of(hook)}"):
        return hook(*arguments)


def why_not_reproducible(optimizer: Optimizer) -> str:
    hooks = [hook for table in step_hook_tables(optimizer) for hook in table.values()]
    names = ", ".join(getattr(hook, "__name__", type(hook).__name__) for hook in hooks)
    undeclared = (
        f"If a step hook ({names}) changes the gradients, the model or the optimizer, pass it as "
        "Trainer(before_step=hook) or Trainer(after_step=hook) in place of registering it. "
    )
    return (
        f"An update is not reproducible: it gave two results from the same state. {undeclared * bool(hooks)}"
        "The optimizer, the scheduler, before_step and after_step must keep what they count or remember in a "
        "state_dict or a buffer, and draw random numbers from PyTorch's CPU generator alone. "
        "If they do, this machine is faulty."
    )
