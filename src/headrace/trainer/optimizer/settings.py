"""Which of an optimizer's settings are the script's own, and the fingerprint that they give a replica."""

import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, NamedTuple

from torch.optim import Optimizer

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer.hyperparameters import Hyperparameters
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.optimizer.trial import Trial, Tried

SETTINGS_CHANGED = (
    "The learning rate, another of the optimizer's settings or the scheduler changed outside trainer.step, "
    "which cannot take effect: give the scheduler to the Trainer and do not step it yourself (with "
    "Accelerate, pass it to prepare and step the one that is returned), or set the rate in "
    "Trainer(before_step=...)."
)
SETTINGS_TOO_LATE = (
    "The learning rate, another of the optimizer's settings or the scheduler was changed or loaded after "
    "making the Trainer: do that before. A resume needs no load, since the run has its own state."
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
        self.fingerprint = 0

    @property
    def description(self) -> str:
        return self._stepping.hyperparameters.description

    def take(self) -> None:
        """When the Trainer is made. It runs the trial."""
        stepping = self._stepping
        fingerprint = snapshot.digest([self._trial.fingerprint(), stepping.hyperparameters.own])
        self.fingerprint, stepping.hyperparameters = self._as_at_first(fingerprint, stepping.hyperparameters)

    def refuse_change(self, sentence: str = SETTINGS_CHANGED) -> None:
        if self._stepping.hyperparameters.have_changed(self._optimizer, self._stepping.scheduling):
            raise HeadraceError(sentence)

    def start(self) -> None:
        """Before any version."""
        self.refuse_change(SETTINGS_TOO_LATE)

    def refuse_unsaved_state(self) -> None:
        self._trial.unsaved.check_update()

    def repeating(self) -> AbstractContextManager[None]:
        return self._trial.unsaved.repeating()

    def try_adopting(self) -> None:
        self._trial.try_adopting()

    def _as_at_first(self, fingerprint: int, settings: Hyperparameters) -> tuple[int, Hyperparameters]:
        """An optimizer that has trained would give others, so a second Trainer takes the first one's.

        It does not if the script has changed a setting since, which the run then adopts or refuses.
        """
        try:
            earlier = _earlier.setdefault(self._optimizer, [])
            scheduler = (lambda: None) if self._scheduler is None else weakref.ref(self._scheduler)
        except TypeError:  # a wrapper that cannot be a key
            return fingerprint, settings
        setting = snapshot.digest([self._replica.state.setting(), settings.own["restart"]])
        for each in reversed(earlier):
            is_unchanged = (each.setting, each.hyperparameters.last_seen) == (setting, settings.last_seen)
            if each.scheduler() is self._scheduler and is_unchanged:
                return each.fingerprint, each.hyperparameters
        earlier.append(_Earlier(setting, scheduler, fingerprint, settings))
        return fingerprint, settings
