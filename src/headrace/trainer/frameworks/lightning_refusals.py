"""What Lightning offers that cannot work here, each refused with the reason."""

from functools import partial
from typing import Any, NoReturn

import lightning.pytorch as pl
from lightning.pytorch.callbacks import BatchSizeFinder, GradientAccumulationScheduler, LearningRateFinder
from torch.nn import Module
from torchmetrics import Metric

from headrace.core.errors import HeadraceError
from headrace.trainer.state.model_checks import NO_SYNCED_NORM


def check_supported(module: pl.LightningModule) -> None:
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
    if module.trainer._accelerator_connector._layer_sync is not None:
        raise HeadraceError(f"Leave out sync_batchnorm=True. {NO_SYNCED_NORM}")


def check_logged(lightning: pl.Trainer) -> None:
    """A value that is logged by the epoch is only synced at its end, which may be the stream's."""
    watched = {config.monitor for config in lightning.lr_scheduler_configs if config.reduce_on_plateau}
    for logged in (lightning._results or {}).values():
        if logged.meta.on_epoch and (name := logged.meta.forked_name(on_step=False)) in watched:
            raise HeadraceError(
                f"ReduceLROnPlateau cannot monitor {name!r}, since a value of a training epoch is in no "
                "checkpoint, and a resume would lose it: monitor one that a validation logs, or one that "
                "training_step logs with on_step=True."
            )
        if logged.meta.sync.should and not logged.meta.sync.rank_zero_only:
            refuse_collective(f"self.log({logged.meta.name!r}, ..., sync_dist=True)")
        if isinstance(metric := logged.value, Metric) and logged.meta.on_epoch and metric.sync_on_compute:
            _refuse_metric()


def metrics_of(module: pl.LightningModule) -> list[Metric]:
    """Those of TorchMetrics in the module and in its callbacks."""
    callbacks = module.trainer.callbacks  # type: ignore[attr-defined]
    roots = [module, *(value for callback in callbacks for value in vars(callback).values())]
    layers = [layer for root in roots if isinstance(root, Module) for layer in root.modules()]
    return [layer for layer in layers if isinstance(layer, Metric)]


class WatchedMetrics:
    """TorchMetrics sum over a process group at `compute`, and the run's trainers are none.

    One that only a validation feeds is left as it is, since each trainer or team runs the whole of that.
    """

    def __init__(self, module: pl.LightningModule) -> None:
        metrics = metrics_of(module)
        self._own = [(each, each.distributed_available_fn, each.dist_sync_fn) for each in metrics]
        self._counts: list[int] = []

    def begin_batch(self) -> None:
        self._counts = [metric.update_count for metric, *_ in self._own]

    def end_batch(self) -> None:
        counts, self._counts = self._counts, []
        for (metric, *_), count in zip(self._own, counts, strict=False):
            if metric.update_count > count:
                metric.distributed_available_fn, metric.dist_sync_fn = partial(bool, True), _refuse_metric

    def release(self) -> None:
        for metric, is_distributed, sync in self._own:
            metric.distributed_available_fn, metric.dist_sync_fn = is_distributed, sync


def _refuse_metric(*_: Any, **__: Any) -> NoReturn:
    raise HeadraceError(
        "A metric of TorchMetrics would sum only this trainer's batches: log each batch's value, as in "
        'self.log("name", metric(x, y)), or make the metric with sync_on_compute=False for its own sum.'
    )


def refuse_waiting(call: str) -> NoReturn:
    raise HeadraceError(
        f"strategy.{call} would reach only this trainer, since no trainer waits for another: leave it out, "
        "and work out from global_step what all must agree on."
    )


def refuse_collective(call: str) -> NoReturn:
    raise HeadraceError(
        f"{call} would see only this trainer's batches, since no trainer waits for another: use self.log "
        "without sync_dist. Its mean over all trainers is in self.trainer.strategy.trainer.metrics."
    )
