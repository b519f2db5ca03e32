"""A Lightning module's schedulers, stepped with the versions, and the counters that they may read.

A scheduler is part of the replica, so it may depend on nothing but the saved state and the decisions (P3).

Lightning steps a plateau after the validation that follows a step, and by then that version is decided. So
each trainer sends the monitored value with its next gradient, and the plateau is stepped just before the
optimizer takes that one: the weights then move as they would in Lightning alone. If that gradient
brings no value, as the first of a resume does not, the step is *owed*, which is part of the saved state.
"""

import logging
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import lightning.pytorch as pl
from lightning.pytorch.utilities.model_helpers import is_overridden

from headrace.core.errors import HeadraceError
from headrace.core.monitoring.measures import LONGEST_METRIC_NAME
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.progress import ProgressLR, decision_being_applied

log = logging.getLogger(__name__)


def count_steps(lightning: pl.Trainer, steps: int) -> None:
    """Sets `global_step`, and the step that loggers are given."""
    loop = lightning.fit_loop.epoch_loop
    loop.automatic_optimization.optim_progress.optimizer.step.total.completed = steps
    loop._batches_that_stepped = steps


def count_epochs(lightning: pl.Trainer, steps: int, at_least: int = 0) -> None:
    """Sets `current_epoch` to that of the step after so many, if an epoch has a length."""
    if length := _epoch_length(lightning):
        lightning.fit_loop.epoch_progress.current.completed = max(steps // length, at_least)


class Schedules:
    """A module's schedulers as one, which is stepped with each version and steps each at its own interval."""

    def __init__(self, module: pl.LightningModule, configs: list[Any]) -> None:
        self._module = module
        self._configs = configs
        self._schedulers = [config.scheduler for config in configs]  # for `schedulers.parts_of`
        self.runs_script = is_overridden("lr_scheduler_step", module)
        self._intervals = [_versions_between_steps(config, module.trainer) for config in configs]
        self._unseen: set[str] = set()
        self._owed: list[int] = []  # places in `_late`
        self.is_behind = False  # this trainer has missed versions, so a step may be owed for its sake
        self.last_epoch = 0  # PyTorch's name for the count of steps
        for config in configs:
            config.frequency = sys.maxsize  # Lightning still monitors and saves it, but never steps it
        timed = list(zip(configs, self._intervals, strict=True))
        timed.sort(key=lambda each: (each[0].reduce_on_plateau, each[0].interval == "epoch"))  # as Lightning
        # A plateau that steps with every version watches that version's own batches, and need not wait.
        self._late = [(c, interval) for c, interval in timed if c.reduce_on_plateau and interval > 1]
        self._prompt = [(c, interval) for c, interval in timed if not c.reduce_on_plateau or interval == 1]
        # Whether the strategy is to call `step_late` before each of the optimizer's steps.
        self.steps_before_optimizer = bool(self._late)

    def metrics(self, before: dict[str, Any], now: dict[str, Any], new: dict[str, Any]) -> dict[str, Any]:
        """What the plateaus need with the next version.

        The arguments are what had been logged before this batch, what has been by now, and which of that is
        news.
        """
        late = {_plateau_name(name): before[name] for name in sorted(self.due_monitors() & before.keys())}
        watched = [c.monitor for c, _ in self._prompt if c.reduce_on_plateau and c.monitor in now]
        return late | {name if name in new else _plateau_name(name): now[name] for name in watched}

    def due_monitors(self) -> set[str]:
        """What the plateaus watch that are to step by an earlier value with the next version."""
        owed = [self._late[at][0] for at in self._owed if self.is_behind]
        return {config.monitor for config in (*self._due(self._late), *owed)}

    def step(self) -> None:
        self.last_epoch += 1
        for config in self._due(self._prompt):
            self._step_one(config, [config.monitor, _plateau_name(config.monitor)])

    def step_late(self) -> None:
        due, owed = self._due(self._late), []
        for at, (config, _) in enumerate(self._late):
            is_due = at in self._owed or any(config is each for each in due)
            if is_due and not self._step_one(config, [_plateau_name(config.monitor)]):
                owed.append(at)
        self._owed = owed

    def _due(self, timed: list[tuple[Any, int]]) -> list[Any]:
        return [config for config, interval in timed if self.last_epoch and not self.last_epoch % interval]

    def _step_one(self, config: Any, names: list[str]) -> bool:
        """Returns whether there was a value."""
        decision = decision_being_applied()
        metrics = dict(decision.metrics) if decision else {}
        value = next((metrics[name] for name in names if name in metrics), None)
        if not config.reduce_on_plateau:
            self._call_module(config.scheduler, None)
        elif value is not None:
            self._call_module(config.scheduler, value)
        elif decision and decision.samples and config.monitor not in self._unseen:
            self._unseen.add(config.monitor)
            log.warning("A scheduler stands still until %r is logged.", config.monitor)
        return value is not None

    def _call_module(self, scheduler: Any, value: float | None) -> None:
        with self._counters_at(self.last_epoch):
            self._module.lr_scheduler_step(scheduler, value)

    @contextmanager
    def _counters_at(self, count: int) -> Iterator[None]:
        """With the counters as Lightning has them after that many steps, also in a trial."""
        lightning = self._module.trainer
        steps = lightning.fit_loop.epoch_loop.automatic_optimization.optim_progress.optimizer.step.total
        epochs, length = lightning.fit_loop.epoch_progress.current, _epoch_length(lightning)
        own = steps.completed, epochs.completed
        steps.completed, epochs.completed = count, max(count - 1, 0) // length if length else 0
        try:
            yield
        finally:
            steps.completed, epochs.completed = own

    def state_dict(self) -> dict[str, Any]:
        states = [(type(c.scheduler).__name__, c.scheduler.state_dict()) for c in self._configs]
        owed = {"owed": self._owed} if self._owed else {}  # a state of format 7 must keep its digest
        return {"last_epoch": self.last_epoch, "intervals": self._intervals, "schedulers": states, **owed}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        self.last_epoch = saved["last_epoch"]
        self._owed = [*saved.get("owed", [])]
        for config, (_, state) in zip(self._configs, saved["schedulers"], strict=True):
            optimizing.load_scheduler(config.scheduler, state)


def _plateau_name(monitor: str) -> str:
    """Under its own name, a value that was logged earlier would pass for this version's."""
    return f"plateau/{monitor}"[:LONGEST_METRIC_NAME]


def _epoch_length(lightning: pl.Trainer) -> int | None:
    return lightning.limit_train_batches if isinstance(lightning.limit_train_batches, int) else None


def _versions_between_steps(config: Any, lightning: pl.Trainer) -> int:
    if config.interval == "step" or isinstance(config.scheduler, ProgressLR):
        return int(config.frequency)
    if length := _epoch_length(lightning):
        return int(config.frequency) * length
    raise HeadraceError(
        f"A stream is one long epoch, so {type(config.scheduler).__name__} would never step: give it "
        '"interval": "step", or give Lightning limit_train_batches as the length of an epoch.'
    )
