"""The optimizer's and scheduler's settings as a script built them, and the change to those of another script.

A version's state includes the learning rate, so loading a checkpoint brings back the old one, and must: a
version has one bit pattern for all time (P3). So the state also notes which settings it was made under. A
replica whose script has others adopts them as part of the next update, as do all its peers, since the leader
admits only trainers that have the same (see `ModelSpec`).
"""

import copy
import json
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from enum import Enum
from numbers import Integral, Real
from typing import Any

import numpy as np
from msgspec.structs import replace
from torch import Tensor
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from headrace.core.layout import LONGEST_DESCRIPTION
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing, schedulers
from headrace.trainer.optimizer.progress import applying, decision_being_applied

LONGEST_LIST = 8  # in a description
CYCLED = ("lr", "betas", "momentum")  # what PyTorch's schedulers move
SCHEDULED = (*CYCLED, "weight_decay")  # what schedulers commonly move
FORMER_NAMES = {"Schedules": "_Schedules"}  # of our own schedulers: a saved digest has the class's name in it


class Hyperparameters:
    """Made from an optimizer and a scheduler as the script hands them over. `others` are only described.

    It keeps no reference to either, so that it can be kept for as long as the optimizer lives, and no longer.
    """

    def __init__(self, optimizer: Optimizer, scheduler: Any, **others: float | None) -> None:
        self._groups = [
            {key: copy.deepcopy(value) for key, value in group.items() if _is_setting(key, value)}
            for group in optimizer.param_groups
        ]
        schedule = None if scheduler is None else scheduler.state_dict()
        self._schedule = snapshot.dumps(schedule)
        self._position = _position(schedule) if isinstance(scheduler, LRScheduler) else 0
        functions, dry = schedulers.function_values(scheduler), schedulers.dry_values(scheduler)
        self.own: dict[str, Any] = {
            "groups": [{key: snapshot.digest(v) for key, v in group.items()} for group in self._groups],
            "scheduler": snapshot.digest([type(scheduler).__name__, schedule, *functions, *dry]),
        }
        # As an older Headrace noted it. A replay would cost its run the cuts that a plateau has made.
        name = type(scheduler).__name__
        self._older = [snapshot.digest([name, schedule, *each]) for each in ([], functions)]
        self._older.append(snapshot.digest([FORMER_NAMES.get(name, name), schedule]))
        self.description = _describe(self._groups, scheduler, schedule, others)
        self._in_force = self.own
        self._foreign_schedule: Any = None  # the state of another script's scheduler, as it is saved
        self.scheduler_steps = 0  # one for each update, so that a scheduler that is added later can catch up
        held = schedulers.holdings(scheduler, optimizer.param_groups)
        self._held_at_first = {path: snapshot.digest(value) for path, value in held.items()}
        # Where the scheduler still holds what its script gave it. A trainer that joins has not seen that.
        # None if it never held anything, or if the state is an older Headrace's, which does not say.
        self._unexchanged = sorted(held) or None
        self.steps_at_start = 0  # those of them that an earlier Trainer gave this very scheduler
        self.note(optimizer, scheduler)

    def note(self, optimizer: Optimizer, scheduler: Any) -> None:
        """Remember the settings as a version left them, so that a script's later change to them shows."""
        self._noted = _copy_of_settings(optimizer, scheduler)

    @contextmanager
    def noting_exchanges(self, optimizer: Optimizer, scheduler: Any) -> Iterator[None]:
        """Around a step."""
        if self._unexchanged is None and self._held_at_first:
            self._unexchanged = self._as_given(optimizer, scheduler)
        before = schedulers.holdings(scheduler, optimizer.param_groups) if self._unexchanged else {}
        yield
        if self._unexchanged:
            still = _still_held(before, optimizer, scheduler)
            self._unexchanged = [path for path in self._unexchanged if path in still]

    def _as_given(self, optimizer: Optimizer, scheduler: Any) -> list[str]:
        """Where the scheduler holds the values that the script gave it. A load leaves its objects there."""
        held, at_first = schedulers.holdings(scheduler, optimizer.param_groups), self._held_at_first
        return sorted(path for path, value in held.items() if snapshot.digest(value) == at_first.get(path))

    @property
    def unexchanged(self) -> list[str]:
        """For `Links.give_back`. Another script's values must not be written to this one's constants."""
        return (self._unexchanged or []) if self._is_own_schedule else []

    def have_changed(self, optimizer: Optimizer, scheduler: Any) -> bool:
        """Since they were last noted."""
        return snapshot.digest(_copy_of_settings(optimizer, scheduler)) != self.last_seen

    def are_outdated(self, optimizer: Optimizer, scheduler: Any, is_only_loaded: bool) -> bool:
        """Before the loop: whether the script has given other settings since these were taken.

        A schedule that has only gone on, as by loading a checkpoint, is still the same. A trainer that
        restarts in that way must be admitted beside its peers, and a resume must not take the rate that
        the run had come to for its first.
        """
        if not self.have_changed(optimizer, scheduler):
            return False
        groups = optimizer.param_groups
        now = [{k: v for k, v in group.items() if _is_setting(k, v)} for group in groups]
        if is_only_loaded:
            if scheduler is not None or any(optimizing.step_hook_tables(optimizer)):
                return False
            if not optimizing.steps_each_alone(optimizer):  # it may keep running values in its groups
                chosen = [[[*map(group.get, SCHEDULED)] for group in each] for each in (now, self._groups)]
                return snapshot.digest(chosen[0]) != snapshot.digest(chosen[1])
        if not isinstance(scheduler, LRScheduler) or _position(scheduler.state_dict()) <= self._position:
            return True
        if snapshot.digest(now) == snapshot.digest(self._groups):  # the scheduler alone was loaded
            return False
        fixed = [
            [{k: v for k, v in group.items() if k not in CYCLED} for group in each]
            for each in (now, self._groups)
        ]
        is_scheduled = [group["lr"] for group in groups] == getattr(scheduler, "_last_lr", None)
        return not is_scheduled or snapshot.digest(fixed[0]) != snapshot.digest(fixed[1])

    @property
    def last_seen(self) -> int:
        """A digest of the settings that were last noted."""
        return snapshot.digest(self._noted)

    @property
    def are_in_force(self) -> bool:
        return bool(self._in_force == self.own)

    @property
    def _is_own_schedule(self) -> bool:
        return self._in_force["scheduler"] in (self.own["scheduler"], *self._older)

    def state(self, scheduler: Any) -> dict[str, Any]:
        own = self._is_own_schedule and scheduler is not None
        held = {} if self._unexchanged is None else {"unexchanged": self._unexchanged}
        return {
            "scheduler": scheduler.state_dict() if own else self._foreign_schedule,
            "hyperparameters": {"in_force": self._in_force, "scheduler_steps": self.scheduler_steps, **held},
        }

    def load(self, state: dict[str, Any], optimizer: Optimizer, scheduler: Any) -> None:
        """Loads the optimizer and the scheduler."""
        saved = state["hyperparameters"]
        self._in_force, self.scheduler_steps = saved["in_force"], saved["scheduler_steps"]
        self._unexchanged = saved.get("unexchanged")
        self._foreign_schedule = None if self._is_own_schedule else state["scheduler"]
        if not self._is_own_schedule and scheduler is not None:
            self._show_foreign_schedule(optimizer, scheduler)
        optimizing.load_optimizer(optimizer, state["optimizer"])
        if self._is_own_schedule and scheduler is not None:
            optimizing.load_scheduler(scheduler, state["scheduler"])
        self.note(optimizer, scheduler)

    def _show_foreign_schedule(self, optimizer: Optimizer, scheduler: Any) -> None:
        """Until the next update the loop may read its scheduler, and must find this version's there (P3).

        One of another kind cannot hold that state, so it is brought to the same count of steps. That writes
        to the optimizer's groups, which are loaded afterwards.
        """
        if _outline(self._foreign_schedule) == _outline(scheduler.state_dict()):
            saved = snapshot.loads(snapshot.dumps(self._foreign_schedule), like=scheduler.state_dict())
            return optimizing.load_scheduler(scheduler, saved)
        for group, values in zip(optimizer.param_groups, self._groups, strict=True):
            group.update(copy.deepcopy(values))
        self._replay(optimizer, scheduler)

    def adopt(self, optimizer: Optimizer, scheduler: Any) -> bool:
        """Put this script's settings in force, as if it had trained from the start. The moments are kept.

        Only what the scripts differ in is set, and what another schedule may have moved, since optimizers
        other than PyTorch's can keep running values in their groups.
        Returns whether the new settings needed more moments.
        """
        if self.are_in_force:
            return False
        is_stock = optimizing.steps_each_alone(optimizer)
        replays = not self._is_own_schedule or self._has_other_first_rate(scheduler)
        digests = zip(self._in_force["groups"], self.own["groups"], strict=True)
        for group, values, (was, now) in zip(optimizer.param_groups, self._groups, digests, strict=True):
            for key in was.keys() - now.keys():
                group.pop(key, None)
            moved = () if not replays else values if is_stock else SCHEDULED
            for key, value in values.items():
                if was.get(key) != now[key] or key in moved:
                    group[key] = copy.deepcopy(value)
        if replays:
            still = [] if scheduler is None else self._replay(optimizer, scheduler)
            self._unexchanged = still if still or self._held_at_first else None
        self._in_force, self._foreign_schedule = self.own, None
        return optimizing.add_missing_moments(optimizer)

    def _has_other_first_rate(self, scheduler: Any) -> bool:
        """A script's own scheduler may have no rate in its state to show that. A plateau has no replay."""
        if scheduler is None or any(isinstance(s, ReduceLROnPlateau) for s in schedulers.parts_of(scheduler)):
            return False
        digests = zip(self._in_force["groups"], self.own["groups"], strict=True)
        return any(was.get("lr") != now.get("lr") for was, now in digests)

    def _replay(self, optimizer: Optimizer, scheduler: Any) -> list[str]:
        """The losses and metrics of the past are not known, so a scheduler that watches one begins afresh.

        Returns the paths at which it has exchanged nothing.
        """
        with schedulers.holding_groups(scheduler, optimizer.param_groups):
            optimizing.load_scheduler(scheduler, snapshot.loads(self._schedule, like=scheduler.state_dict()))
        before = schedulers.holdings(scheduler, optimizer.param_groups)
        if isinstance(scheduler, ReduceLROnPlateau):
            scheduler.last_epoch = self.scheduler_steps
            return sorted(before)
        decision = decision_being_applied()
        with applying(decision and replace(decision, metrics=(), samples=0)), warnings.catch_warnings():
            warnings.simplefilter("ignore")  # that the optimizer has not stepped yet
            for _ in range(self._steps_to_replay(scheduler)):
                scheduler.step()
        return _still_held(before, optimizer, scheduler)

    def _steps_to_replay(self, scheduler: Any) -> int:
        """One for each version, but for those that the script has restored from a checkpoint of its own."""
        steps, theirs = self.scheduler_steps - self.steps_at_start, self._foreign_schedule
        ours = scheduler.state_dict()
        if not isinstance(ours, dict) or _outline(theirs) != _outline(ours):
            return steps
        if isinstance(scheduler, LRScheduler):
            behind = [_position(theirs) - _position(ours)] if _position(ours) > 0 else []
        else:  # its count is a number that has kept up with the versions, whether it began at -1, 0 or 1
            counts = {k: n for k, n in theirs.items() if type(n) is int and type(ours.get(k)) is int}
            behind = [n - ours[k] for k, n in counts.items() if abs(n - self.scheduler_steps) <= 1]
        return min(steps, max(0, *behind)) if behind else steps


def request_number(name: str, value: Any) -> int:
    """Of an argument that asks for something once. True is the first request, and False none."""
    if not isinstance(value, Integral) or not 0 <= int(value) < 1 << 31:
        raise ValueError(f"Give {name} as True, False or a small whole number, not {value!r}.")
    return int(value)


def digest_of_groups(optimizer: Optimizer) -> int:
    return snapshot.digest(_copy_of_settings(optimizer, None))


def _still_held(before: dict[str, Any], optimizer: Optimizer, scheduler: Any) -> list[str]:
    now = schedulers.holdings(scheduler, optimizer.param_groups) if before else {}
    return sorted(path for path, value in before.items() if now.get(path) is value)


def _copy_of_settings(optimizer: Optimizer, scheduler: Any) -> tuple[Any, list[Tensor]]:
    groups = [{k: v for k, v in group.items() if _is_setting(k, v)} for group in optimizer.param_groups]
    schedule = None if scheduler is None else scheduler.state_dict()
    text, tensors = snapshot.flatten([groups, schedule], canonical=True)
    return text, [tensor.detach().clone() for tensor in tensors]  # not read: that waits for a GPU


def _position(schedule: Any) -> int:
    match schedule:
        case {"last_epoch": steps}:
            return int(steps)
        case {"_schedulers": [first, *_]}:  # a chain does not count, but its links do
            return _position(first)
    return 0


def _outline(value: Any) -> Any:
    """The names in a state, however deep they lie, and the places of its functions, without the values."""
    if isinstance(value, dict):
        return {key: _outline(each) for key, each in value.items() if isinstance(key, str)}
    inner = [_outline(each) for each in value] if isinstance(value, list | tuple) else []
    if snapshot.is_local(value):
        return "local"
    return inner if any(each is not None for each in inner) else None


def _is_setting(key: str, value: Any) -> bool:
    if key in ("params", "param_names"):
        return False
    parts = value if isinstance(value, tuple | list) else [value]
    return all(isinstance(part, Tensor) or _is_option(part) for part in parts)


def _is_option(value: Any) -> bool:
    if isinstance(value, dict):  # one that is empty, or holds tensors, is likelier the optimizer's own state
        return bool(value) and all(isinstance(key, str) and _is_option(each) for key, each in value.items())
    if isinstance(value, tuple | list):
        return bool(value) and all(map(_is_option, value))
    return isinstance(value, Real | str | Enum | None)


def _describe(groups: list[dict[str, Any]], scheduler: Any, schedule: Any, others: dict[str, Any]) -> str:
    """As JSON. A setting in which the groups differ is a list."""
    by_key = {key: [group.get(key) for group in groups] for group in groups for key in group}
    brief = {key: each[0] if len(set(map(repr, each))) == 1 else each for key, each in by_key.items()}
    brief |= {name: value and float(value) for name, value in others.items()}
    brief["scheduler"] = None if scheduler is None else type(scheduler).__name__
    texts = (json.dumps(_plain(shown)) for shown in (brief | {"schedule": schedule}, brief, {}))
    return next(text for text in texts if len(text) <= LONGEST_DESCRIPTION)


def _plain(value: Any) -> Any:
    """For people to read: without what is private, switched off, or more than JSON can hold."""
    if isinstance(value, dict):
        shown = {str(key): _plain(each) for key, each in value.items() if not str(key).startswith("_")}
        return {key: each for key, each in sorted(shown.items()) if each is not None and each is not False}
    if isinstance(value, tuple | list):
        return [_plain(each) for each in value[:LONGEST_LIST]]
    if isinstance(value, np.generic) or (isinstance(value, Tensor) and value.numel() == 1):
        value = value.item()
    if isinstance(value, int | float | str):
        return value
    return value.name if isinstance(value, Enum) else None
