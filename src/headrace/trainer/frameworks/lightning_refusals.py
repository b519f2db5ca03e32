"""What Lightning offers that cannot work here, each refused with the reason."""

from typing import NoReturn

import lightning.pytorch as pl
from lightning.pytorch.callbacks import BatchSizeFinder, GradientAccumulationScheduler, LearningRateFinder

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
    for logged in (lightning._results or {}).values():
        if logged.meta.sync.should and not logged.meta.sync.rank_zero_only:
            refuse_collective(f"self.log({logged.meta.name!r}, ..., sync_dist=True)")


def refuse_collective(call: str) -> NoReturn:
    raise HeadraceError(
        f"{call} would see only this trainer's batches, since no trainer waits for another: use self.log "
        "without sync_dist. Its mean over all trainers is in self.trainer.strategy.trainer.metrics."
    )
