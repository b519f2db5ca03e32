"""One machine's trainers, and their replacement at an order of `headrace retrain` (client/training_order.py).

While an order is out, each trainer has a *candidate* beside it, which runs the new command and is never
restarted. If the order lands, the candidates take the trainers' places and names. If it is withdrawn, or any
candidate exits first, they are all ended, and the trainers have not been touched.
"""

import logging
import os
import shlex
import signal
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace

from headrace.client.close_detector import latest_pointer
from headrace.client.exits import handed_on
from headrace.client.training_order import (
    PlacedOrder,
    Relaunch,
    TrainingOrder,
    forget_orders,
    landed_order,
    read_orders,
    read_relaunch,
)
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.core.stored.records import Phase
from headrace.launch.silence import SilenceWatch
from headrace.launch.supervisor import Child, Supervisor
from headrace.launch.team import one_trainers_command, team_command, team_size

log = logging.getLogger(__name__)


def begin_with_own_command(
    run: Run, training: Sequence[str], submitted_at: float = 0.0, job: str = ""
) -> None:
    """For a launch that the user has just made. A job that is requeued goes on with the latest order's."""
    relaunch = None
    with suppress(HeadraceError):
        order, _ = _standing_orders(run)
        if (
            order
            and order.argv
            and training
            and team_command(team_size(training), [*order.argv]) != [*training]
        ):
            last, now = shlex.join(order.argv), shlex.join(training)
            log.warning("The run was last retrained with `%s`, and this launch runs `%s`.", last, now)
        if order and order.argv:
            latest: Relaunch | None = Relaunch(order.argv, order.cwd, 0.0, order, tuple(handed_on(run).jobs))
        else:
            latest = read_relaunch(run)
        if latest:
            argv, cwd = (
                (one_trainers_command(training), os.getcwd()) if training else (latest.argv, latest.cwd)
            )
            others = tuple(each for each in latest.replaced_jobs if each != job)
            relaunch = Relaunch(argv, cwd, submitted_at or time.time(), latest.order, others)
    forget_orders(run, relaunch)


def command_to_join_with(run: Run, training: list[str], submitted_at: float) -> tuple[list[str], str | None]:
    """For a job that only adds trainers: its own, or a later launch's and where that is run."""
    if not (relaunch := read_relaunch(run)) or submitted_at >= relaunch.submitted_at:
        return training, None
    log.info("The run was retrained, and has been launched since with `%s`", shlex.join(relaunch.argv))
    return team_command(team_size(training), [*relaunch.argv]), relaunch.cwd


def command_after_requeue(run: Run, training: list[str], job: str) -> tuple[list[str], str | None]:
    """The job's own, or the retrain's that replaced it, though another launch has deleted that order."""
    relaunch = read_relaunch(run)
    if not (relaunch and (order := relaunch.order) and order.argv and job in relaunch.replaced_jobs):
        return training, None
    log.info("The run was retrained with `%s`", shlex.join(order.argv))
    return team_command(team_size(training), [*order.argv]), order.cwd


def _standing_orders(run: Run) -> tuple[TrainingOrder | None, TrainingOrder | None]:
    """The latest that has landed, and one that may yet. Raises HeadraceError if the disk cannot tell."""
    if not (orders := read_orders(run)):
        return None, None
    if not (pointer := latest_pointer(run)):
        raise HeadraceError(
            f"Cannot tell which training is current: check the keepers' files in {run.directory}."
        )
    last, is_closing = orders[-1], pointer.phase in (Phase.CLOSING, Phase.CLOSED)
    is_over = last.number <= pointer.retrains or last.is_withdrawn or PlacedOrder(run, last).failure()
    return landed_order(orders, pointer.retrains), None if is_over or is_closing else last


def _id(order: TrainingOrder | None) -> str:
    return order.id if order else ""


class LaunchedTrainers:
    def __init__(
        self,
        run: Run,
        supervisor: Supervisor,
        wrap: Callable[[str, list[str]], Sequence[str]] = lambda name, argv: argv,
    ) -> None:
        self._run, self._supervisor, self._wrap = run, supervisor, wrap
        self.landed, _ = _standing_orders(run)
        self.out: TrainingOrder | None = None
        self._originals: dict[str, Child] = {}  # by name, with the launcher's own command
        self._candidates: dict[str, Child] = {}  # by their trainers' names
        self._changing = threading.Lock()
        self._silences = SilenceWatch(run.config.training, supervisor)

    def enlist(self, trainer: Child) -> Child:
        """Returns the process to start for it, which runs the current command."""
        with self._changing:
            self._originals[trainer.name] = trainer
            return self._following(trainer.name, self.landed)

    def tend(self) -> None:
        """Call it every so often while the run is open."""
        self.follow_orders()
        self._silences.look(time.monotonic())

    def dismiss(self) -> None:
        """As by Ctrl-C, at which each commits its version. It may be called again."""
        for child in self._supervisor.children.values():
            if child.is_trainer:
                self._supervisor.dismiss(child, signal.SIGINT)

    def follow_orders(self) -> None:
        """Call it once more after the close."""
        with self._changing, suppress(HeadraceError):  # the file system may be away for a while
            landed, out = _standing_orders(self._run)
            names = [name for name in self._originals if name in self._supervisor.children]
            if landed and landed.id != _id(self.landed):
                log.info("Replacing the trainers, for retraining %d", landed.number)
                for name in names:
                    ready = self._candidates.pop(name, None) if landed.id == _id(self.out) else None
                    self._supervisor.put_in_place_of(name, ready or self._following(name, landed))
                self.landed = landed
            if _id(out) != _id(self.out):
                for candidate in self._candidates.values():
                    self._supervisor.remove(candidate)
                self._candidates, self.out = {}, out
            if out:
                for name in names:
                    self._try_out(name, out)

    def _try_out(self, name: str, order: TrainingOrder) -> None:
        if name not in self._candidates:
            self._candidates[name] = replace(self._following(name, order), name=f"new-{name}", restart=False)
            self._supervisor.add(self._candidates[name])
        if (child := self._candidates[name]).done:
            how = (
                f"could not be started ({child.start_error})"
                if child.start_error
                else f"exited with {child.code}"
            )
            PlacedOrder(self._run, order).fail(f"The new {name} {how}: see {child.log}.\n{child.tail()}")

    def _following(self, name: str, order: TrainingOrder | None) -> Child:
        child = replace(self._originals[name], may_restart=lambda: self._is_undisputed(order))
        if order:
            if order.argv:
                child.argv = list(self._wrap(name, team_command(team_size(child.argv), list(order.argv))))
            child.env, child.mark = child.env | order.env, f"{name}.{order.id}"
            child.cwd = order.cwd or child.cwd
            child.log = child.log.with_name(f"{name}.retrain-{order.number}.log")
        return child

    def _is_undisputed(self, order: TrainingOrder | None) -> bool:
        """An old script that was started again as an order landed would pass for the new one."""
        with suppress(HeadraceError):
            landed, out = _standing_orders(self._run)
            return not out and _id(landed) in ("", _id(order))
        return False
