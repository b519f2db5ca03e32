"""The callback by which `LightningStrategy` acts at those points of a fit that a strategy is not told of."""

from typing import Any

import lightning.pytorch as pl
from lightning.pytorch.callbacks import ModelCheckpoint

from headrace.trainer.frameworks.lightning_refusals import WatchedMetrics
from headrace.trainer.frameworks.lightning_schedules import count_epochs


class FirstCallback(pl.Callback):
    """The first of the callbacks: a strategy's own hooks come after the module's, or not at all."""

    def __init__(self, strategy: Any) -> None:
        self._strategy = strategy
        self._validated_at = -1
        self._step = 0  # after the last batch
        self._batches = 0  # that this fit has had
        self._metrics: WatchedMetrics | None = None

    def release(self) -> None:
        if self._metrics:
            self._metrics.release()

    def on_fit_start(self, lightning: pl.Trainer, module: pl.LightningModule) -> None:
        self._metrics = WatchedMetrics(module)
        if bar := lightning.progress_bar_callback:
            bar.disable()

    def on_train_start(self, lightning: pl.Trainer, *_: Any) -> None:
        self._strategy._join()
        self._step = lightning.global_step

    def on_train_batch_start(self, lightning: pl.Trainer, *_: Any) -> None:
        if schedules := self._strategy._schedules:
            schedules.is_behind = self._batches < lightning.global_step
        if self._lacks_a_score(lightning):
            _validate(lightning)
            self._strategy._values.begin_batch(lightning)
        self._batches += 1
        if self._metrics:
            self._metrics.end_batch()
            self._metrics.begin_batch()

    def on_validation_start(self, *_: Any) -> None:
        if self._metrics:
            self._metrics.end_batch()

    def on_train_epoch_start(self, lightning: pl.Trainer, *_: Any) -> None:
        """Lightning has counted an epoch of this trainer's batches, which may have made fewer versions."""
        if self._strategy._is_over and not (self._strategy._fetched or lightning.should_stop):
            raise StopIteration  # which ends the fit. The script has overwritten our `should_stop`.
        loop, counted = lightning.fit_loop, lightning.current_epoch
        self._strategy._count_versions()
        # Lightning begins its loaders again in every epoch but 0, which would now have no batches.
        if counted and not lightning.current_epoch and not loop.epoch_loop.restarting:
            assert loop._data_fetcher is not None
            iter(loop._data_fetcher)

    def on_train_end(self, lightning: pl.Trainer, *_: Any) -> None:
        """At `max_epochs`, Lightning has gone back to this trainer's own count."""
        if trainer := self._strategy.trainer:
            count_epochs(lightning, trainer.version, at_least=lightning.current_epoch)

    def on_train_batch_end(self, lightning: pl.Trainer, *_: Any) -> None:
        if self._strategy._batch is not None:
            self._strategy._skip_unstepped()
        self._strategy._refresh_lists()
        self._strategy._agree_on_lists()
        before, self._step = self._step, lightning.global_step
        for saver in lightning.checkpoint_callbacks:
            if isinstance(saver, ModelCheckpoint):
                _save_if_leapt_over(saver, lightning, before)

    def on_train_epoch_end(self, lightning: pl.Trainer, *_: Any) -> None:
        """Lightning does not validate an epoch that the stream's end cuts short, yet saves by the score."""
        self._strategy._agree_on_lists()
        if self._metrics:
            self._metrics.end_batch()
        is_unscored = self._strategy._is_over and self._validated_at != lightning.global_step
        if is_unscored and lightning.fit_loop.epoch_loop._should_check_val_epoch():
            _validate(lightning)

    def on_validation_end(self, lightning: pl.Trainer, *_: Any) -> None:
        if not lightning.sanity_checking:
            self._validated_at = lightning.global_step
        self._strategy._refresh_lists()
        self._strategy._agree_on_lists()

    def _lacks_a_score(self, lightning: pl.Trainer) -> bool:
        """A plateau is due before the first validation of a trainer that has missed versions, or resumed.

        Not before its first batch: a validation's hooks may count on what a training step has logged.
        """
        schedules, may_validate = self._strategy._schedules, self._batches and self._validated_at < 0
        if not (schedules and schedules.is_behind and may_validate and (due := schedules.due_monitors())):
            return False
        return bool(self._strategy.reduce_boolean_decision(not due <= lightning.callback_metrics.keys()))


def _validate(lightning: pl.Trainer) -> None:
    logging = lightning._logger_connector
    is_first, lightning.validating = logging._first_loop_iter, True
    lightning.fit_loop.epoch_loop.val_loop.run()
    logging._first_loop_iter, lightning.training = is_first, True


def _save_if_leapt_over(saver: ModelCheckpoint, lightning: pl.Trainer, before: int) -> None:
    """A trainer that misses rounds does not see every multiple of `every_n_train_steps`."""
    every, step = saver._every_n_train_steps, lightning.global_step
    if every and step % every and step // every > before // every:
        scores = saver._monitor_candidates(lightning)
        if saver.monitor in (None, *scores) and not saver._should_skip_saving_checkpoint(lightning):
            saver._save_topk_checkpoint(lightning, scores)
            saver._save_last_checkpoint(lightning, scores)
