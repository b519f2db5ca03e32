"""Trainers that a thread has left open as it enters another's loop, as when a notebook's cell is run again.

The run takes them for busy, and waits for their state or their votes (recovery/absences.py). They can give
neither while their thread is waiting in the new one. Closing them commits what they hold.
"""

import logging
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

from torch.optim import Optimizer

from headrace.client.client import REPLY_S
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.trainer.loop.access import Access
from headrace.transport.keepers import ask

log = logging.getLogger(__name__)

ASK_EVERY_S = 1.0


@dataclass(frozen=True, eq=False)
class OpenTrainer:
    run: Run
    access: Access
    optimizer: Optimizer
    close: Callable[[], None]


trainers: set[OpenTrainer] = set()  # of this process, until they have left


class LeftOpen:
    def __init__(self, trainer: OpenTrainer) -> None:
        """As `trainer` enters its loop. Those that train the same weights are closed at once."""
        self._trainer, self._ask_at = trainer, time.monotonic() + ASK_EVERY_S
        self._others = [each for each in trainers.copy() if each.run.fingerprint == trainer.run.fingerprint]
        for other in self._idle_here():
            if _weights(other) & _weights(trainer):
                _close(other)

    def close_if_awaited(self) -> None:
        """While the trainer waits. The rest may be used again, so they stay if they hold nobody up."""
        if time.monotonic() < self._ask_at or not (idle := self._idle_here()):
            return
        answer = ask(self._trainer.run, Ask(), REPLY_S).answer
        for other in idle if answer and answer.status.get("waiting_for") else ():
            _close(other)
        self._ask_at = time.monotonic() + ASK_EVERY_S

    def _idle_here(self) -> list[OpenTrainer]:
        thread, trainer = threading.current_thread(), self._trainer
        self._others = [each for each in self._others if each is not trainer and not each.access.is_closed]
        here = (each for each in self._others if each.access.loop_thread is thread)
        return [each for each in here if each.access.is_own_process and not each.access.calls.at_work]


def _weights(trainer: OpenTrainer) -> set[int]:
    return {id(weight) for group in trainer.optimizer.param_groups for weight in group["params"]}


def _close(trainer: OpenTrainer) -> None:
    log.warning("Closing an earlier Trainer, which this thread left open")
    try:
        trainer.close()
    except HeadraceError as error:
        log.warning("%s", error)
