"""Which of the values that a Lightning module has logged go with the next version, as its metrics.

Lightning keeps a value until its name is logged again, and then has another tensor for it. This is apart from
lightning.py only for that file's length.
"""

from typing import Any

import lightning.pytorch as pl
import torch

from headrace.core.monitoring.measures import MOST_METRICS
from headrace.trainer.frameworks.lightning_schedules import Schedules
from headrace.trainer.loop.metrics import is_metric_name


class LoggedValues:
    def __init__(self) -> None:
        self._before: dict[str, Any] = {}  # as the present batch began
        self._offered: dict[str, Any] = {}  # as its step began
        self._spent: dict[str, Any] = {}  # those that a version has had, or whose batch did not count

    def begin_batch(self, lightning: pl.Trainer) -> None:
        self._before = _numbers(lightning)

    def for_version(self, lightning: pl.Trainer, schedules: Schedules | None) -> dict[str, Any]:
        """The first few numbers that are not spent, beginning with any that a scheduler watches."""
        logged = self._offered = _numbers(lightning)
        new = _since(self._spent, logged)
        watched = schedules.metrics(self._before, logged, new) if schedules else {}
        # A value that is logged by step and by epoch is there three times.
        loops = lightning.fit_loop.epoch_loop, lightning.fit_loop.epoch_loop.val_loop
        forked = [each.meta for loop in loops for each in loop._results.values() if each.meta.forked]
        copies = {meta.forked_name(on_step) for meta in forked for on_step in (True, False)}
        plain = {name: value for name, value in new.items() if name not in copies}
        named = [(name, value) for name, value in (watched | plain).items() if is_metric_name(name)]
        return dict(named[:MOST_METRICS])

    def end_batch(self, lightning: pl.Trainer, is_applied: bool) -> None:
        self._spent |= self._offered if is_applied else _since(self._before, _numbers(lightning))


def _numbers(lightning: pl.Trainer) -> dict[str, Any]:
    logged = lightning.callback_metrics.items()
    return {name: value for name, value in logged if isinstance(value, torch.Tensor) and value.numel() == 1}


def _since(earlier: dict[str, Any], logged: dict[str, Any]) -> dict[str, Any]:
    return {
        name: value
        for name, value in logged.items()
        if name not in earlier or value.data_ptr() != earlier[name].data_ptr()
    }
