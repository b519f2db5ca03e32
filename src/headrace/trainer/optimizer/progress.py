"""`headrace.ProgressLR`: a learning rate that follows the simulation, as nobody knows how many versions come.

A trainer's own view of the simulation would differ from its peers', and so would its weights (P3). So the
leader writes the progress into each decision, and a scheduler reads it from the one that is being applied.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from headrace.core.errors import HeadraceError
from headrace.core.settings.attachments import first_of
from headrace.core.settings.ensemble import launched_ranks
from headrace.core.settings.run import Run
from headrace.core.stored.records import Decision

# A variable of the context reaches a scheduler however deep it lies in others, such as `ChainedScheduler`.
_applying: ContextVar[Decision | None] = ContextVar("applying", default=None)


@contextmanager
def applying(decision: Decision | None) -> Iterator[None]:
    token = _applying.set(decision)
    try:
        yield
    finally:
        _applying.reset(token)


def decision_being_applied() -> Decision | None:
    return _applying.get()


class ProgressLR(LRScheduler):
    """Each group's first rate times `factor(progress)`, where `progress` goes from 0 to 1 and never back.

    It is 1 once a rank has put step `steps`, or else once all ranks together have offered `samples`.
    In an ensemble, `steps` are one member's, and the mean over all members counts. If their number is
    known neither from `ranks` nor from `--members`, `steps` is refused: give `samples`.
    """

    def __init__(
        self,
        optimizer: Optimizer,
        factor: Callable[[float], float],
        *,
        steps: float | None = None,
        samples: float | None = None,
    ) -> None:
        total = samples if steps is None else steps
        if total is None or not total > 0 or None not in (steps, samples):
            raise ValueError(
                "Give ProgressLR either the simulation's last step as `steps`, or its `samples`."
            )
        self.factor, self.total, self.by_steps, self.progress = factor, float(total), steps is not None, 0.0
        super().__init__(optimizer)

    def get_lr(self) -> list[Any]:
        if decision := decision_being_applied():
            reached = decision.step if self.by_steps else decision.offered
            self.progress = max(self.progress, min(1.0, reached / self.total))
        return [rate * float(self.factor(self.progress)) for rate in self.base_lrs]

    def state_dict(self) -> dict[str, Any]:
        return {key: value for key, value in super().state_dict().items() if key != "factor"}


def refuse_unknown_length(schedulers: Iterable[Any], run: Run) -> None:
    """Not before there is a batch: a launcher in another job notes an ensemble's size as it starts that."""
    settings = run.config.simulation
    is_by_steps = any(isinstance(each, ProgressLR) and each.by_steps for each in schedulers)
    is_open = is_by_steps and settings.ranks_per_member and not settings.ranks
    if is_open and not launched_ranks(run, first_of(run.directory)):
        raise HeadraceError(
            "ProgressLR(steps=) would end with the first member, as this ensemble's size is not known: give "
            "it `samples`, or set simulation.ranks in run.toml to the ranks of all members together."
        )
