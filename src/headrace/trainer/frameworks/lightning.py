"""`headrace.LightningStrategy`: Lightning runs the loop, and a `Trainer` takes the optimizer's step.

Lightning expects every process to see every step, and here a trainer may miss some or join late. So whatever
must be alike on all replicas (P3) is taken out of Lightning's hands and done with each update: the step,
clipping and the schedulers. Lightning's count of steps is set to the version, and its rank zero is whichever
trainer is the main one. journal/frameworks.md has the reasons.
"""

import logging
import os
import signal
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import torch
from torch.optim import Optimizer

from headrace.core.errors import HeadraceError
from headrace.trainer.batch import Batch
from headrace.trainer.frameworks import origin
from headrace.trainer.frameworks.turns import BarrierCount
from headrace.trainer.loop.loader import Loader
from headrace.trainer.loop.trainer import Trainer
from headrace.trainer.state.step_hooks import StepHook, StepHooks

try:
    from lightning.fabric.plugins.environments.lightning import LightningEnvironment
    from lightning.pytorch.accelerators import CUDAAccelerator
    from lightning.pytorch.trainer import call
    from lightning.pytorch.utilities import GradClipAlgorithmType
    from lightning.pytorch.utilities.exceptions import SIGTERMException
    from lightning.pytorch.utilities.model_helpers import is_overridden

    from headrace.trainer.frameworks import lightning_refusals as refusals
    from headrace.trainer.frameworks.lightning_checkpoints import CheckpointLists, note_default_folders
    from headrace.trainer.frameworks.lightning_hooks import FirstCallback
    from headrace.trainer.frameworks.lightning_ranks import RankedStrategy
    from headrace.trainer.frameworks.lightning_schedules import Schedules, count_epochs, count_steps
    from headrace.trainer.frameworks.lightning_values import LoggedValues
except ImportError:
    raise HeadraceError("This needs Lightning: run `pip install 'headrace[lightning]'`.") from None

log = logging.getLogger(__name__)

# In a checkpoint of Lightning's: see origin.py.
RUN_KEY, BEGAN_WITH_KEY = "headrace_run", "headrace_began_with"
OPTIMIZING_KEYS = ("optimizer_states", "lr_schedulers")


class LightningStrategy(RankedStrategy):
    """Makes a Lightning `Trainer` train through Headrace: pass it as `strategy`.

    `options` are those of `headrace.Trainer`, which is `self.trainer` while Lightning trains.
    """

    strategy_name = "headrace"
    is_distributed = True  # or Lightning would ignore `sync_dist`, which must be refused

    def __init__(self, **options: Any) -> None:
        if "mesh" in options:
            raise HeadraceError("For a team, use headrace.LightningTeamStrategy(mesh).")
        super().__init__()
        self.cluster_environment = (
            LightningEnvironment()
        )  # or it would take a Slurm job's tasks for its ranks
        self._on_version = options.pop("on_version", None)
        self._options = options
        self._fetched: deque[Batch] = deque()  # Lightning fetches a batch ahead, and trains on them in order
        self._batch: Batch | None = None  # that of the present training step
        self._mark: origin.Mark | None = None  # of the run that it has trained
        self._in_charge: list[Any] = []  # the optimizer and the schedulers that the Trainer steps
        self._clipping: tuple[Any, Any] = None, None  # its limit and algorithm
        self._schedules: Schedules | None = None
        self._began_with: dict[str, Any] = {}  # the optimizer and the schedulers of another run's checkpoint
        self._has_computed = False  # `training_step` has run on the present batch
        self._loss: Any = None  # on which its backward pass ran
        self._values = LoggedValues()
        self._has_failed = self._has_loader = False

    @property
    def root_device(self) -> torch.device:
        if isinstance(self.accelerator, CUDAAccelerator):
            return torch.device("cuda", int(os.environ.get("LOCAL_RANK", 0)) % torch.cuda.device_count())
        return torch.device("cpu")

    def setup_environment(self) -> None:
        super().setup_environment()
        self._module.trainer._accelerator_connector.use_distributed_sampler = False
        if self._module.trainer.state.fn == "fit":
            refusals.check_supported(self._module)
            self._has_loader = False
            self._begin_set_up()
            note_default_folders(self._module.trainer.checkpoint_callbacks, self._module.trainer.loggers)
            self._lists, self._began_with, self._is_over, self._has_failed = None, {}, False, False
            self._module.trainer.callbacks.insert(0, FirstCallback(self))  # type: ignore[attr-defined]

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
        self._has_loader = True
        return _Iterable(lambda: self._batches(dataloader))

    def batch_to_device(self, batch: Any, device: torch.device | None = None, dataloader_idx: int = 0) -> Any:
        """Lightning calls this once as it begins on each batch, whether or not that comes to a step."""
        is_lightnings = self._module._current_fx_name == "batch_to_device"  # a user's hook may call it too
        if is_lightnings and self._module.trainer.training and self.trainer and self._fetched:
            refusals.check_supported(self._module)  # a callback may have changed the settings
            self._skip_unstepped()
            self._batch, self._has_computed, self._loss = self._fetched.popleft(), False, None
            self._end_set_up()
            self._values.begin_batch(self._module.trainer)
        return super().batch_to_device(batch, device, dataloader_idx)

    def training_step(self, *arguments: Any, **options: Any) -> Any:
        self._has_computed, self._loss = True, None
        output = super().training_step(*arguments, **options)
        refusals.check_logged(self._module.trainer)
        return output

    def pre_backward(self, closure_loss: torch.Tensor) -> None:
        """A module may run the closure by itself, and then the step is not told the loss."""
        self._loss = closure_loss.detach()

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
        if self._clipping_asked() != self._clipping:
            raise HeadraceError(
                "gradient_clip_val and its algorithm cannot change during a fit, as trainers would change "
                "them at different versions: work the limit out from global_step in "
                "configure_gradient_clipping."
            )
        if kwargs:
            raise HeadraceError(
                f"optimizer.step cannot be given {min(kwargs)}, since every trainer takes every step, also "
                "those of others: have the optimizer work it out, or make it a setting of its groups."
            )
        returned = closure()
        if returned is None and not self._has_computed:
            raise HeadraceError(
                "This step has no gradient, since training_step has not run: in optimizer_step, call "
                "optimizer.step(closure=optimizer_closure), or else optimizer_closure() before the step."
            )
        loss, self._batch = self._loss if returned is None else returned, None
        epoch, is_applied = lightning.current_epoch, False
        if 0 <= lightning.max_steps <= trainer.version:  # the others got there while this batch was fetched
            trainer._supply.put_back([batch])
        elif loss is None:
            trainer.skip(batch)
        else:
            if scaler := getattr(self.precision_plugin, "scaler", None):
                scaler.unscale_(optimizer)
            call._call_callback_hooks(lightning, "on_before_optimizer_step", optimizer)
            call._call_lightning_module_hook(lightning, "on_before_optimizer_step", optimizer)
            metrics = self._values.for_version(lightning, self._schedules)
            is_applied = trainer.step(loss, batch, metrics=metrics).applied
        self._values.end_batch(lightning, is_applied)
        count_steps(lightning, trainer.version - 1)  # Lightning is about to add one
        count_epochs(lightning, trainer.version - 1, at_least=epoch)  # the step's rest belongs to its epoch
        return returned

    def save_checkpoint(self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None) -> None:
        began_with = self._began_with if "optimizer_states" in checkpoint else {}
        marks = {RUN_KEY: self._mark, BEGAN_WITH_KEY: began_with}
        write = partial(super().save_checkpoint, checkpoint | marks, storage_options=storage_options)
        if self.trainer and self._lists and self.is_global_zero:
            self._lists.save(write, filepath, self.trainer.version, self.checkpoint_io)
        else:
            write(filepath)
        if self.trainer:
            self._share_lists(self.trainer.version)

    def remove_checkpoint(self, filepath: Any) -> None:
        """A main trainer that has been replaced without knowing it must spare its successor's files."""
        if not (self.trainer and self._lists and self._lists.is_listed(filepath)):
            super().remove_checkpoint(filepath)

    def load_checkpoint(self, checkpoint_path: Any, *arguments: Any, **options: Any) -> dict[str, Any]:
        checkpoint = self._read_checkpoint(checkpoint_path, *arguments, **options)
        if self._module.trainer.state.fn != "fit":
            return checkpoint
        if origin.is_own(checkpoint.get(RUN_KEY), self._options):
            self._began_with = origin.kept(checkpoint.get(BEGAN_WITH_KEY, {}))
            return {**checkpoint, **{key: [] for key in OPTIMIZING_KEYS}, **origin.kept(self._began_with)}
        self._began_with = origin.kept({key: checkpoint[key] for key in OPTIMIZING_KEYS if key in checkpoint})
        return checkpoint

    def _read_checkpoint(self, path: Any, *arguments: Any, **options: Any) -> dict[str, Any]:
        """If this trainer stopped early, the main one goes on, and may have replaced the best file."""
        try:
            return super().load_checkpoint(path, *arguments, **options)
        except FileNotFoundError:
            if not self._lists or str(path) not in (known := self._lists.best_files):
                raise
            self._lists.adopt()
            if (later := self._lists.best_files[known.index(str(path))]) in ("", str(path)):
                raise
        return self._read_checkpoint(later, *arguments, **options)

    def on_exception(self, exception: BaseException) -> None:
        if isinstance(exception, SIGTERMException):  # it would exit with 0, as a trainer that has finished
            exception.code = 128 + signal.SIGTERM
        self._has_failed = True
        if self.trainer:
            self.trainer._team.note_failure()
        super().on_exception(exception)

    def teardown(self) -> None:
        trainer, lists, lightning = self.trainer, self._lists, self._module.trainer
        has_waited = False
        try:
            self._end_set_up()
            if trainer:
                trainer.close(ok=not self._has_failed)  # first, since Lightning moves the model off its GPU
                self.trainer = None
            super().teardown()
            if trainer and lists and not self._has_failed:
                if self.is_global_zero:
                    lists.refresh()
                    lists.publish(trainer.version)
                if has_waited := self._has_ended_for_all:
                    self._await_last_lists()
                self._share_lists(trainer.version)
        finally:
            callbacks = lightning.callbacks  # type: ignore[attr-defined]
            for hooks in [each for each in callbacks if isinstance(each, FirstCallback)]:
                callbacks.remove(hooks)
                hooks.release()
            if trainer and self._progress and not has_waited:  # so that all count their barriers alike
                self._progress.arrive()

    def _await_last_lists(self) -> None:
        try:
            self._await_main()
        except HeadraceError:  # the script has not asked to wait, and this fit has succeeded
            log.warning("Going on without the main trainer, whose files may not be whole.")

    def _ensure_trainer(self) -> Trainer:
        lightning = self._module.trainer
        self.trainer = self.trainer or self._make_trainer()
        if self._lists is None:
            run, own = self.trainer._run, self.trainer.id + self._number_in_team
            self._mark = origin.mark_of(run, self._options)
            self._lists = CheckpointLists(run, lightning.checkpoint_callbacks, own, self._mark[1:])
            self._progress = BarrierCount(run, own)
        self._count_versions()
        return self.trainer

    def _join(self) -> None:
        """With `limit_train_batches`, Lightning fetches no batch before the hooks that read its counters."""
        if self._has_loader and self.trainer is None:
            self._ensure_trainer()._supply.await_version()
        self._count_versions()

    def _batches(self, loader: Loader) -> Iterator[Any]:
        if self._is_over:  # beside other loaders, Lightning begins it again, and still holds its last batch
            return
        lightning = self._module.trainer
        trainer = self._ensure_trainer()
        fetched = self._fetched = deque()
        self._batch = None
        for batch, item in loader.with_batches(trainer):
            fetched.append(batch)
            yield item
            if self._fetched is not fetched:  # what Lightning holds has gone back to the buffer
                raise HeadraceError(
                    "Another loop took a batch from the Loader during an epoch: look at the batch that a "
                    "hook such as on_train_batch_end is given."
                )
            if self._batch is None:  # Lightning is between two batches
                trainer._supply.refuse_unshared_change()
            self._count_versions()  # updates may come during the next fetch
        self._is_over = True
        lightning.should_stop = True  # any further epoch would be empty
        lightning.fit_loop.min_epochs = lightning.fit_loop.epoch_loop.min_steps = None  # or it would not stop

    def _skip_unstepped(self) -> None:
        """For a batch that a hook passed over. Lightning may have counted a step for it all the same."""
        self._count_versions()
        trainer, batch, self._batch = self.trainer, self._batch, None
        if trainer is None or batch is None:
            return
        machine = trainer._driver.machine
        if self._has_computed and machine.has_version and trainer._replica.digest() != machine.state:
            raise HeadraceError(
                "The weights or the optimizer changed with no step that the trainers share: in "
                "optimizer_step, call step on the optimizer that it is given, not on the one inside that."
            )
        epoch = self._module.trainer.current_epoch
        trainer.skip(batch)
        self._values.end_batch(self._module.trainer, is_applied=False)
        count_epochs(self._module.trainer, trainer.version - 1, at_least=epoch)

    def _optimizing(self) -> list[Any]:
        return [*self.optimizers, *(config.scheduler for config in self.lr_scheduler_configs)]

    def _clipping_asked(self) -> tuple[Any, Any]:
        return self._module.trainer.gradient_clip_val, self._module.trainer.gradient_clip_algorithm

    def _make_trainer(self) -> Trainer:
        """As training begins, so after whatever Lightning restores from a checkpoint of its own."""
        module, lightning, options = self._module, self._module.trainer, dict(self._options)
        self._in_charge = self._optimizing()
        (optimizer,) = self.optimizers
        self._clipping = limit, how = self._clipping_asked()
        own = StepHooks(options.pop("before_step", None), options.pop("after_step", None))
        before: list[StepHook | None] = [own.before]
        # Both ways clip the mean of all trainers' gradients, as under DDP.
        if is_overridden("configure_gradient_clipping", module) or (
            limit and how == GradClipAlgorithmType.VALUE
        ):
            before.append(
                lambda *_: call._call_lightning_module_hook(  # so that it may log, between epochs too
                    lightning, "configure_gradient_clipping", optimizer, limit, how, pl_module=module
                )
            )
        elif limit:
            options["clip_norm"] = limit
        configs = self.lr_scheduler_configs
        self._schedules = schedules = Schedules(module, configs) if configs else None
        if schedules and schedules.steps_before_optimizer:
            before.append(lambda _: schedules.step_late())
        options |= {"before_step": self._as_one_hook(before), "after_step": self._as_one_hook([own.after])}
        scaler = getattr(self.precision_plugin, "scaler", None)
        return Trainer(module, optimizer, self._schedules, scaler=scaler, on_version=self._follow, **options)

    def _as_one_hook(self, hooks: list[StepHook | None]) -> StepHook | None:
        """They see the counters of the version that is being stepped, also when an update is repeated."""
        lightning = self._module.trainer

        def run(optimizer: Optimizer) -> None:
            steps, epoch = lightning.global_step, lightning.current_epoch
            self._count_versions()
            try:
                for hook in filter(None, hooks):
                    hook(optimizer)
            finally:
                count_steps(lightning, steps)
                count_epochs(lightning, 0, at_least=epoch)

        return run if any(hooks) else None

    def _follow(self, version: int, how: str) -> None:
        assert self.trainer is not None
        lightning = self._module.trainer
        count_steps(lightning, version)
        count_epochs(lightning, version)  # for step hooks: another update may follow within this call
        self._main_id = self.trainer._decision.main or self._main_id
        if is_named := bool(self.trainer._decision.main):
            self._end_set_up()
        if self.trainer.is_main != self.is_global_zero and not self._is_setting_up:
            self._set_main(self.trainer.is_main)
        if is_named and self._loggers:
            self._loggers.catch_up(self.trainer.is_main)
        if self._on_version:
            self._on_version(version, how)

    def _count_versions(self) -> None:
        if self.trainer and self.trainer.version >= 0:
            count_steps(self._module.trainer, self.trainer.version)
            count_epochs(self._module.trainer, self.trainer.version)


class _Iterable:
    def __init__(self, start: Callable[[], Iterator[Any]]) -> None:
        self._start = start

    def __iter__(self) -> Iterator[Any]:
        return self._start()
