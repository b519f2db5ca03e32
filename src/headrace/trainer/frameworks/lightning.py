"""`headrace.LightningStrategy`: Lightning runs the loop, and a `Trainer` takes the optimizer's step.

Lightning expects every process to see every step, and here a trainer may miss some or join late. So whatever
must be alike on all replicas (P3) is taken out of Lightning's hands and done with each update: the step,
clipping and the schedulers. Lightning's count of steps is set to the version, and its rank zero is whichever
trainer is the main one. journal/frameworks.md has the reasons.
"""

import logging
import os
import signal
import sys
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
from torch.optim import Optimizer

from headrace.core.errors import HeadraceError
from headrace.core.measures import MOST_METRICS
from headrace.core.run import Run
from headrace.trainer import optimizing
from headrace.trainer.batch import Batch
from headrace.trainer.loader import Loader
from headrace.trainer.metrics import is_metric_name
from headrace.trainer.progress import ProgressLR, decision_being_applied
from headrace.trainer.trainer import Trainer

try:
    import lightning.pytorch as pl
    from lightning.fabric.plugins.environments.lightning import LightningEnvironment
    from lightning.pytorch.accelerators import CUDAAccelerator
    from lightning.pytorch.callbacks import BatchSizeFinder, GradientAccumulationScheduler, LearningRateFinder
    from lightning.pytorch.loggers import CSVLogger
    from lightning.pytorch.loggers.utilities import _log_hyperparams
    from lightning.pytorch.strategies import SingleDeviceStrategy
    from lightning.pytorch.trainer import call
    from lightning.pytorch.utilities import GradClipAlgorithmType, rank_zero_only
    from lightning.pytorch.utilities.exceptions import SIGTERMException
    from lightning.pytorch.utilities.model_helpers import is_overridden
except ImportError:
    raise HeadraceError("This needs Lightning: run `pip install 'headrace[lightning]'`.") from None

log = logging.getLogger(__name__)

RUN_KEY = "headrace_run"  # in a checkpoint of Lightning's


class LightningStrategy(SingleDeviceStrategy):
    """Makes a Lightning `Trainer` train through Headrace: pass it as `strategy`.

    `options` are those of `headrace.Trainer`, which is `self.trainer` while Lightning trains.
    """

    strategy_name = "headrace"

    def __init__(self, **options: Any) -> None:
        super().__init__()
        self.cluster_environment = (
            LightningEnvironment()
        )  # or it would take a Slurm job's tasks for its ranks
        self.trainer: Trainer | None = None
        self._on_version = options.pop("on_version", None)
        self._options = options
        self._fetched: deque[Batch] = deque()  # Lightning fetches a batch ahead, and trains on them in order
        self._batch: Batch | None = None  # that of the present training step
        self._has_been_main = False
        self._run_id = ""  # of the run that it has trained
        self._in_charge: list[Any] = []  # the optimizer and the schedulers that the Trainer steps

    @property
    def root_device(self) -> torch.device:
        if isinstance(self.accelerator, CUDAAccelerator):
            return torch.device("cuda", int(os.environ.get("LOCAL_RANK", 0)) % torch.cuda.device_count())
        return torch.device("cpu")

    @property
    def is_global_zero(self) -> bool:
        return self.global_rank == 0

    @property
    def _module(self) -> pl.LightningModule:
        assert self.lightning_module is not None
        return self.lightning_module

    def setup_environment(self) -> None:
        super().setup_environment()
        if self._module.trainer.state.fn == "fit":
            _check_supported(self._module)
            self._set_main(False)  # before any logger opens a file

    def process_dataloader(self, dataloader: object) -> object:
        if not isinstance(dataloader, Loader):
            return dataloader
        if not self._module.trainer.training:
            raise HeadraceError(
                "A headrace.Loader is only for training: to score held-out samples, pass `evaluate` to the "
                "LightningStrategy."
            )
        if not self.optimizers:  # `configure_optimizers` is asking for the loader's length
            raise HeadraceError(
                "A stream has no known length, so `estimated_stepping_batches` has no answer: use "
                "headrace.ProgressLR, or give Lightning max_steps and no max_epochs."
            )
        return _Iterable(lambda: self._batches(dataloader))

    def batch_to_device(self, batch: Any, device: torch.device | None = None, dataloader_idx: int = 0) -> Any:
        """Lightning calls this once as it begins on each batch, whether or not that comes to a step."""
        if self._module.trainer.training and self.trainer and self._fetched:
            _check_supported(self._module)  # a callback may have changed the settings
            if self._batch is not None:
                self.trainer.skip(self._batch)
            self._batch = self._fetched.popleft()
        return super().batch_to_device(batch, device, dataloader_idx)

    def optimizer_step(
        self, optimizer: Optimizer, closure: Callable[[], Any], model: Any = None, **kwargs: Any
    ) -> Any:
        trainer, batch, lightning = self.trainer, self._batch, self._module.trainer
        if trainer is None or batch is None:
            raise HeadraceError(
                "This step has no batch from Headrace: train on a headrace.Loader, one step a batch."
            )
        if [*map(id, self._optimizing())] != [*map(id, self._in_charge)]:
            raise HeadraceError(
                "Another optimizer or scheduler cannot take over during a fit: configure one scheduler for "
                "all phases, such as a SequentialLR, or stop the run and start it again with other settings."
            )
        loss, self._batch = closure(), None
        if 0 <= lightning.max_steps <= trainer.version:  # the others got there while this batch was fetched
            trainer._put_back([batch])
        elif loss is None:
            trainer.skip(batch)
        else:
            if scaler := getattr(self.precision_plugin, "scaler", None):
                scaler.unscale_(optimizer)
            call._call_callback_hooks(lightning, "on_before_optimizer_step", optimizer)
            call._call_lightning_module_hook(lightning, "on_before_optimizer_step", optimizer)
            trainer.step(loss, batch, metrics=self._metrics())
        self._count_steps(trainer.version - 1)  # Lightning is about to add one
        return loss

    def save_checkpoint(self, checkpoint: dict[str, Any], *arguments: Any, **options: Any) -> None:
        super().save_checkpoint({**checkpoint, RUN_KEY: self._run_id}, *arguments, **options)

    def load_checkpoint(self, *arguments: Any, **options: Any) -> dict[str, Any]:
        """The run has a later optimizer and schedule than any checkpoint of it, and gives those on joining.

        Restored here, they would be taken for the settings with which the script begins.
        """
        checkpoint = super().load_checkpoint(*arguments, **options)
        is_fit = self._module.trainer.state.fn == "fit"
        if is_fit and checkpoint.get(RUN_KEY) == _id_of(Run.open(self._options.get("run"))):
            return {**checkpoint, "optimizer_states": [], "lr_schedulers": []}
        return checkpoint

    def on_exception(self, exception: BaseException) -> None:
        if isinstance(exception, SIGTERMException):  # it would exit with 0, as a trainer that has finished
            exception.code = 128 + signal.SIGTERM
        super().on_exception(exception)

    def teardown(self) -> None:
        if self.trainer:
            self.trainer.close()  # first, since Lightning moves the model off its GPU
            self.trainer = None
        super().teardown()

    def _batches(self, loader: Loader) -> Iterator[Any]:
        self.trainer = self.trainer or self._make_trainer()
        self._run_id = _id_of(self.trainer._run)
        fetched = self._fetched = deque()
        self._batch = None
        for batch, item in loader.with_batches(self.trainer):
            fetched.append(batch)
            yield item
            if self._fetched is not fetched:  # what Lightning holds has gone back to the buffer
                raise HeadraceError(
                    "Another loop took a batch from the Loader during an epoch: look at the batch that a "
                    "hook such as on_train_batch_end is given."
                )
        lightning = self._module.trainer
        lightning.should_stop = True  # any further epoch would be empty
        lightning.fit_loop.min_epochs = lightning.fit_loop.epoch_loop.min_steps = None  # or it would not stop

    def _optimizing(self) -> list[Any]:
        return [*self.optimizers, *(config.scheduler for config in self.lr_scheduler_configs)]

    def _make_trainer(self) -> Trainer:
        """At the first batch, so after whatever Lightning restores from a checkpoint of its own."""
        module, lightning, options = self._module, self._module.trainer, dict(self._options)
        self._in_charge = self._optimizing()
        (optimizer,), limit, how = (
            self.optimizers,
            lightning.gradient_clip_val,
            lightning.gradient_clip_algorithm,
        )
        # Both ways clip the mean of all trainers' gradients, as under DDP.
        if is_overridden("configure_gradient_clipping", module) or (
            limit and how == GradClipAlgorithmType.VALUE
        ):
            optimizer.register_step_pre_hook(
                lambda *_: module.configure_gradient_clipping(optimizer, limit, how)
            )
        elif limit:
            options["clip_norm"] = limit
        schedules = _Schedules(module, self.lr_scheduler_configs) if self.lr_scheduler_configs else None
        scaler = getattr(self.precision_plugin, "scaler", None)
        return Trainer(module, optimizer, schedules, scaler=scaler, on_version=self._follow, **options)

    def _metrics(self) -> dict[str, Any]:
        """The first few numbers that the module has logged, beginning with any that a scheduler watches."""
        logged = self._module.trainer.callback_metrics
        watched = [config.monitor for config in self.lr_scheduler_configs if config.monitor in logged]
        # A value that is logged by step and by epoch is there three times.
        plain = [
            name
            for name in logged
            if name.removesuffix("_step").removesuffix("_epoch") not in logged.keys() - {name}
        ]
        names = [name for name in dict.fromkeys([*watched, *plain]) if is_metric_name(name)]
        return {name: logged[name] for name in names[:MOST_METRICS] if name and logged[name].numel() == 1}

    def _follow(self, version: int, how: str) -> None:
        assert self.trainer is not None
        self._count_steps(version)
        if self.trainer.is_main != self.is_global_zero:
            self._set_main(self.trainer.is_main)
        if self._on_version:
            self._on_version(version, how)

    def _count_steps(self, steps: int) -> None:
        """`global_step`, and the step that loggers are given."""
        loop = self._module.trainer.fit_loop.epoch_loop
        loop.automatic_optimization.optim_progress.optimizer.step.total.completed = steps
        loop._batches_that_stepped = steps

    def _set_main(self, main: bool) -> None:
        self.global_rank = rank_zero_only.rank = 0 if main else 1  # type: ignore[attr-defined]
        if not main:
            return
        lightning = self._module.trainer
        for logger in lightning.loggers:
            # It would delete what the last main trainer wrote.
            if isinstance(logger, CSVLogger) and (earlier := Path(logger.log_dir, "metrics.csv")).exists():
                earlier.replace(earlier.with_stem(f"metrics-before-{lightning.global_step}"))
        if not self._has_been_main:
            self._has_been_main = True
            _log_hyperparams(lightning)


class _Iterable:
    def __init__(self, start: Callable[[], Iterator[Any]]) -> None:
        self._start = start

    def __iter__(self) -> Iterator[Any]:
        return self._start()


class _Schedules:
    """A module's schedulers as one, which is stepped with each version and steps each at its own interval."""

    def __init__(self, module: pl.LightningModule, configs: list[Any]) -> None:
        self._module, self._configs = module, configs
        self._intervals = [_versions_between_steps(config, module.trainer) for config in configs]
        self._unseen: set[str] = set()
        self.last_epoch = 0  # PyTorch's name for the count of steps
        for config in configs:
            config.frequency = sys.maxsize  # Lightning still monitors and saves it, but never steps it

    def step(self) -> None:
        self.last_epoch += 1
        decision = decision_being_applied()
        metrics = dict(decision.metrics) if decision else {}
        for config, interval in zip(self._configs, self._intervals, strict=True):
            if self.last_epoch % interval:
                continue
            if not config.reduce_on_plateau:
                self._module.lr_scheduler_step(config.scheduler, None)
            elif config.monitor in metrics:
                self._module.lr_scheduler_step(config.scheduler, metrics[config.monitor])
            elif decision and decision.samples and config.monitor not in self._unseen:
                self._unseen.add(config.monitor)
                log.warning("A scheduler stands still until %r is logged.", config.monitor)

    def state_dict(self) -> dict[str, Any]:
        states = [(type(c.scheduler).__name__, c.scheduler.state_dict()) for c in self._configs]
        return {"last_epoch": self.last_epoch, "intervals": self._intervals, "schedulers": states}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        self.last_epoch = saved["last_epoch"]
        for config, (_, state) in zip(self._configs, saved["schedulers"], strict=True):
            optimizing.load_scheduler(config.scheduler, state)


def _id_of(run: Run) -> str:
    return str(run.config.run.id or run.directory)


def _versions_between_steps(config: Any, lightning: pl.Trainer) -> int:
    if config.interval == "step" or isinstance(config.scheduler, ProgressLR):
        return int(config.frequency)
    if isinstance(lightning.limit_train_batches, int):
        return int(config.frequency) * lightning.limit_train_batches
    raise HeadraceError(
        f"A stream is one long epoch, so {type(config.scheduler).__name__} would never step: give it "
        '"interval": "step", or give Lightning limit_train_batches as the length of an epoch.'
    )


def _check_supported(module: pl.LightningModule) -> None:
    if not module.automatic_optimization:
        raise HeadraceError(
            "Manual optimization cannot work, since each batch gives one gradient for one shared step: "
            "use automatic optimization, or a plain loop with headrace.Trainer."
        )
    callbacks = module.trainer.callbacks  # type: ignore[attr-defined]
    if any(isinstance(each, LearningRateFinder | BatchSizeFinder) for each in callbacks):
        raise HeadraceError(
            "LearningRateFinder and BatchSizeFinder cannot work, since their trial steps would be versions "
            "of the run: use them beforehand, on saved samples and without this strategy."
        )
    planned = [each.scheduling for each in callbacks if isinstance(each, GradientAccumulationScheduler)]
    if {module.trainer.accumulate_grad_batches, *(n for plan in planned for n in plan.values())} != {1}:
        raise HeadraceError(
            "accumulate_grad_batches cannot work, since a gradient is credited to one batch: use a larger "
            "batch or more trainers."
        )
