"""The half of `LightningStrategy` that concerns other trainers: who is rank zero, and calls among processes.

tests/trainer/test_framework_names.py rules on every name that the strategy inherits.
"""

from typing import Any

import lightning.pytorch as pl
import torch
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.loggers.utilities import _log_hyperparams
from lightning.pytorch.strategies import SingleDeviceStrategy
from lightning.pytorch.utilities import rank_zero_only

from headrace.trainer.frameworks import lightning_refusals as refusals
from headrace.trainer.frameworks.callers import is_called_by
from headrace.trainer.frameworks.lightning_checkpoints import CheckpointLists
from headrace.trainer.frameworks.lightning_loggers import ShutLoggers, take_over_csv
from headrace.trainer.frameworks.turns import BarrierCount
from headrace.trainer.loop.trainer import Trainer


class RankedStrategy(SingleDeviceStrategy):
    _number_in_team = 0

    def __init__(self) -> None:
        super().__init__()
        self.trainer: Trainer | None = None
        self._has_been_main = False
        self._main_id = 0  # of the latest version that came with its decision
        self._lists: CheckpointLists | None = None
        self._loggers: ShutLoggers | None = None
        self._is_setting_up = False  # until the first batch, or until a version names the main trainer
        self._progress: BarrierCount | None = None
        self._is_over = False  # for every trainer: the stream has drained

    @property
    def _has_ended_for_all(self) -> bool:
        """Otherwise a fit that ends has stopped by itself, and the main trainer may go on for long."""
        lightning = self._module.trainer
        version = self.trainer.version if self.trainer else lightning.global_step
        return self._is_over or 0 <= lightning.max_steps <= version

    @property
    def is_global_zero(self) -> bool:
        return self.global_rank == 0

    @property
    def _module(self) -> pl.LightningModule:
        assert self.lightning_module is not None
        return self.lightning_module

    def reduce(self, tensor: Any, *arguments: Any, **options: Any) -> Any:
        """This and the next are right in a validation, since each trainer runs the whole of that."""
        is_scripts = "group" in options or self._module._current_fx_name  # Lightning sums loaders' lengths
        if self._module.trainer.training and is_scripts:
            refusals.refuse_collective("sync_dist=True, or strategy.reduce,")
        return super().reduce(tensor, *arguments, **options)

    def all_gather(self, tensor: torch.Tensor, *arguments: Any, **options: Any) -> torch.Tensor:
        if self._module.trainer.training:
            refusals.refuse_collective("all_gather")
        return super().all_gather(tensor, *arguments, **options)

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        """In the set-up each trainer is rank zero, and so its own source."""
        if self._progress and not (self._is_setting_up or is_called_by("lightning")):
            refusals.refuse_waiting("broadcast")
        return obj

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        if self._module.trainer.training and not (self._is_setting_up or is_called_by("lightning")):
            refusals.refuse_waiting("reduce_boolean_decision")
        return decision

    def barrier(self, *_: Any, **__: Any) -> None:
        if self._progress and not (self._is_setting_up or is_called_by("lightning")):
            if self._trains_on():
                refusals.refuse_waiting("barrier")
            self._await_main()

    def _trains_on(self) -> bool:
        trainer, loop = self.trainer, self._module.trainer.fit_loop
        return bool(trainer and (trainer._outstanding.batches if self._is_over else not loop.done))

    def _await_main(self) -> None:
        """One that has stopped early leaves the run first, or the main one might wait for it."""
        if self.trainer and not self._has_ended_for_all:
            self.trainer.close()
        if self._progress:
            self._progress.barrier(self._main_id, lambda: self._module.trainer.received_sigterm)

    def _begin_set_up(self) -> None:
        """Any trainer's weights may become the run's first, so each does what rank zero does to prepare."""
        self._loggers = ShutLoggers(self._module.trainer.loggers)
        self._is_setting_up = True
        self._set_rank(self._number_in_team)

    def _end_set_up(self) -> None:
        if self._is_setting_up and self._loggers:
            self._is_setting_up = False
            self._set_main(False)
            self._loggers.release()

    def _set_rank(self, rank: int) -> None:
        self.global_rank = rank_zero_only.rank = rank  # type: ignore[attr-defined]

    def _refresh_lists(self) -> None:
        if self._lists and self.is_global_zero:
            self._lists.refresh()
            if self.trainer and self._lists.makes_links:  # which Lightning does without asking the strategy
                self._resign_if_replaced(self.trainer.version)

    def _resign_if_replaced(self, version: int) -> None:
        """No version may have told it yet, if its node was paused or cut off during a validation."""
        if not self.is_global_zero:
            return
        is_cut_off = self.trainer is not None and not (self._is_setting_up or self.trainer.is_main)
        if is_cut_off or (self._lists and self._lists.is_superseded(version)):
            self._set_main(False)

    def _share_lists(self, version: int) -> None:
        self._resign_if_replaced(version)
        if self._lists and self.is_global_zero:
            self._lists.publish(version)
        elif self._lists:
            self._lists.adopt()
        self._agree_on_lists()

    def _agree_on_lists(self) -> None:
        """For a team to do."""

    def _set_main(self, main: bool) -> None:
        self._set_rank(0 if main else self._number_in_team or 1)
        self._refresh_lists()
        if not self.is_global_zero:
            return
        lightning = self._module.trainer
        for logger in lightning.loggers:
            if isinstance(logger, CSVLogger):
                take_over_csv(logger, lightning.global_step)
        if not self._has_been_main:
            self._has_been_main = True
            _log_hyperparams(lightning)
