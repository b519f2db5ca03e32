"""Which of an optimizer's settings are the script's own, and the fingerprint that they give a replica."""

import weakref
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from torch.optim import Optimizer

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.hyperparameters import Hyperparameters
from headrace.trainer.optimizer.loads import Loads
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.optimizer.trial import Trial, Tried

SETTINGS_CHANGED = (
    "The learning rate, another of the optimizer's settings or the scheduler changed outside trainer.step, "
    "which cannot take effect: give the scheduler to the Trainer and do not step it yourself (with "
    "Accelerate, pass it to prepare and step the one that is returned), or set the rate in a step hook."
)
SETTINGS_OVERWRITTEN = (
    "The learning rate or another setting was changed after making the Trainer, and the optimizer's state "
    "was then loaded over it, so it is not known where the schedule begins: change it before making the "
    "Trainer, or load no optimizer state on a resume, since the run has its own."
)


class _Earlier(NamedTuple):
    """What a Trainer found in an optimizer."""

    setting: int
    scheduler: Callable[[], Any]  # a weak reference, since a scheduler would keep its optimizer alive
    fingerprint: int
    hyperparameters: Hyperparameters


_earlier: weakref.WeakKeyDictionary[Optimizer, list[_Earlier]] = weakref.WeakKeyDictionary()


class ScriptSettings:
    def __init__(self, replica: Tried, stepping: Stepping) -> None:
        self._replica, self._stepping, self._trial = replica, stepping, Trial(replica, stepping)
        self._optimizer, self._scheduler = stepping.optimizer, stepping.scheduler
        self._loads = Loads(self._optimizer, lambda: False)  # until there are settings to compare with
        self.fingerprint = 0

    @property
    def description(self) -> str:
        return self._stepping.hyperparameters.description

    def take(self) -> None:
        """When the Trainer is made. It runs the trial."""
        self._take_settings()
        self._loads = self._watch_loads()

    def refuse_change(self) -> None:
        if self._stepping.hyperparameters.have_changed(self._optimizer, self._scheduler):
            raise HeadraceError(SETTINGS_CHANGED)

    def start(self) -> None:
        """Before any version. The fingerprint and the description may change."""
        is_scheduled = self._scheduler is not None or any(optimizing.step_hook_tables(self._optimizer))
        if is_scheduled and self._loads.have_overwritten:  # what was loaded is where the schedule had come to
            raise HeadraceError(SETTINGS_OVERWRITTEN)
        is_only_loaded = self._loads.are_the_only_change(self._optimizer)
        if self._stepping.hyperparameters.are_outdated(self._optimizer, self._scheduler, is_only_loaded):
            before = self._stepping.hyperparameters
            try:
                with self._loads.set_aside():
                    self._take_settings()
            except BaseException:
                self._stepping.hyperparameters = before  # or another loop would begin with the old `spec`
                raise
            finally:
                self._replica.settle()  # the moments are other tensors than the trial's
            self._loads = self._watch_loads()
            self._stepping.gradients.release_copy()
        self._loads.forget_state()

    def close(self) -> None:
        """The script's loads are over."""
        self._loads.close()

    def try_adopting(self) -> None:
        self._trial.try_adopting()

    def _take_settings(self) -> None:
        stepping = self._stepping
        stepping.take_settings()
        fingerprint = snapshot.digest([self._trial.fingerprint(), stepping.hyperparameters.own])
        self.fingerprint, stepping.hyperparameters = self._as_at_first(fingerprint, stepping.hyperparameters)

    def _watch_loads(self) -> Loads:
        parts = self._optimizer, self._scheduler
        return Loads(self._optimizer, partial(self._stepping.hyperparameters.are_outdated, *parts, False))

    def _as_at_first(self, fingerprint: int, settings: Hyperparameters) -> tuple[int, Hyperparameters]:
        """An optimizer that has trained would give others, so a second Trainer takes the first one's.

        It does not if the script has changed a setting since, which the run then adopts or refuses.
        """
        try:
            earlier = _earlier.setdefault(self._optimizer, [])
            scheduler = (lambda: None) if self._scheduler is None else weakref.ref(self._scheduler)
        except TypeError:  # a wrapper that cannot be a key
            return fingerprint, settings
        setting = snapshot.digest(self._replica.setting())
        for each in reversed(earlier):
            if each.scheduler() is self._scheduler:
                if (each.setting, each.hyperparameters.last_seen) == (setting, settings.last_seen):
                    return each.fingerprint, each.hyperparameters
                settings.steps_at_start = max(settings.steps_at_start, each.hyperparameters.scheduler_steps)
        earlier.append(_Earlier(setting, scheduler, fingerprint, settings))
        return fingerprint, settings
