"""The optimizer's and scheduler's settings as a script built them, and the change to those of another script.

A version's state includes the learning rate, so loading a checkpoint brings back the old one, and must: a
version has one bit pattern for all time (P3). So the state also notes which settings it was made under. A
replica whose script has others adopts them as part of the next update, as do all its peers, since the leader
admits only trainers that have the same (see `ModelSpec`).

A schedule goes on from its saved state, as after PyTorch's `load_state_dict`. Nobody can know where another
one should stand, so that is refused unless the script asks for it to begin as built. The request is noted in
the state like any setting, so a script that is run again finds it met.
"""

import copy
import json
from enum import Enum
from numbers import Integral, Real
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim import Optimizer

from headrace.core.errors import HeadraceError
from headrace.core.layout import LONGEST_DESCRIPTION
from headrace.storage import snapshot
from headrace.trainer.optimizer import migration, optimizing
from headrace.trainer.optimizer.schedulers import Scheduling

LONGEST_LIST = 8  # in a description
SCHEDULED = ("lr", "betas", "momentum", "weight_decay")  # what schedulers commonly move
OTHER_SCHEDULE = (
    "This script's scheduler or learning rate is not the one that the run was trained with: pass "
    "restart_schedule=True to the Trainer to begin the new schedule with the run's weights and moments. To "
    "go on with the run's schedule, build it as before, with the same PyTorch, and load no state into it or "
    "the optimizer."
)


class Hyperparameters:
    """Made from an optimizer and a scheduler as the script hands them over. `others` are only described.

    It keeps no reference to either, so that it can be kept for as long as the optimizer lives, and no longer.
    """

    def __init__(
        self, optimizer: Optimizer, scheduling: Scheduling, restart: int, **others: float | None
    ) -> None:
        self._groups = copy.deepcopy(_settings_of(optimizer))
        scheduler, schedule = scheduling.scheduler, scheduling.state()
        self._schedule = snapshot.dumps(schedule)
        self.own: dict[str, Any] = {
            "groups": [{key: snapshot.digest(v) for key, v in group.items()} for group in self._groups],
            "schedule": _schedule_digest(scheduler, schedule),
            "restart": request_number("restart_schedule", restart),
            "needs_eval": optimizing.needs_eval(optimizer),
        }
        others["restart_schedule"] = restart or None
        self.description = _describe(self._groups, scheduler, schedule, others)
        # What the state says of its settings: those that it was made under, and the count of its updates.
        self._record: dict[str, Any] = {"in_force": self.own, "scheduler_steps": 0}
        self._restarts = False  # the next update begins this script's schedule
        self._ended_schedule: Any = None  # until then: the state of the run's scheduler, as it is saved
        self.note(optimizer, scheduling)

    def note(self, optimizer: Optimizer, scheduling: Scheduling) -> None:
        """Remember the settings as a version left them, so that a script's later change to them shows."""
        self._noted = _copy_of_settings(optimizer, scheduling)

    def count_update(self) -> None:
        self._record = self._record | {"scheduler_steps": self._record["scheduler_steps"] + 1}

    def have_changed(self, optimizer: Optimizer, scheduling: Scheduling) -> bool:
        """Since they were last noted."""
        return snapshot.digest(_copy_of_settings(optimizer, scheduling)) != self.last_seen

    @property
    def last_seen(self) -> int:
        """A digest of the settings that were last noted."""
        return snapshot.digest(self._noted)

    @property
    def are_in_force(self) -> bool:
        return bool(self._record["in_force"] == self.own)

    def state(self, scheduling: Scheduling) -> dict[str, Any]:
        schedule = self._ended_schedule if self._restarts else scheduling.state()
        return {"scheduler": schedule, "hyperparameters": self._record}

    def must_restart(self, state: dict[str, Any], scheduling: Scheduling) -> bool:
        """Whether this script's schedule takes the place of that state's. Raises if only the user can say."""
        in_force, request = state["hyperparameters"]["in_force"], self.own["restart"]
        if in_force == self.own:
            return False
        if request and request != in_force.get("restart"):
            return True
        built, is_older = self._built(scheduling), "schedule" not in in_force
        if is_older:
            is_same = migration.has_same_scheduler(state, built, scheduling)
        else:
            forms = migration.as_each_release_saves(built)
            known = [self.own["schedule"], *(_schedule_digest(scheduling.scheduler, each) for each in forms)]
            is_same = in_force["schedule"] in known
        if scheduling.scheduler is None:
            return not is_same
        if is_same and _rates(in_force, scheduling) == _rates(self.own, scheduling):
            if is_older:
                migration.refuse_annealed(state, built, scheduling)
            return False
        # A schedule that has yet to begin, or that the script has brought to the same place, loses nothing.
        is_there = not is_same and snapshot.digest(built) == snapshot.digest(state["scheduler"])
        if request or is_there or not state["hyperparameters"]["scheduler_steps"]:
            return True
        raise HeadraceError(OTHER_SCHEDULE)

    def load(self, state: dict[str, Any], optimizer: Optimizer, scheduling: Scheduling) -> None:
        """Once the optimizer is loaded. It loads the scheduler, unless its schedule is to begin afresh."""
        self._restarts, self._record = self.must_restart(state, scheduling), dict(state["hyperparameters"])
        saved = state["scheduler"] and snapshot.loads(snapshot.dumps(state["scheduler"]), state["scheduler"])
        self._ended_schedule = saved if self._restarts else None
        if scheduling.scheduler is not None and not self._restarts:
            scheduling.load(saved)
        self.note(optimizer, scheduling)

    def adopt(self, optimizer: Optimizer, scheduling: Scheduling) -> set[tuple[int, str]]:
        """Put this script's settings in force, and say which were set, by group. The moments are kept.

        Only what the scripts differ in is set, and what another schedule may have moved, since optimizers
        other than PyTorch's can keep running values in their groups.
        """
        adopted: set[tuple[int, str]] = set()
        if self.are_in_force:
            return adopted
        is_stock, is_scheduled = optimizing.is_pytorchs_own(optimizer), scheduling.scheduler is not None
        digests = zip(self._record["in_force"]["groups"], self.own["groups"], strict=True)
        for number, (was, now) in enumerate(digests):
            group, values = optimizer.param_groups[number], self._groups[number]
            for key in was.keys() - now.keys():
                group.pop(key, None)
            keys = {key for key in values if was.get(key) != now[key]}
            if self._restarts:
                keys.update(values if is_stock else SCHEDULED)
            elif is_scheduled:
                keys.discard("lr")
            group.update({key: copy.deepcopy(value) for key, value in values.items() if key in keys})
            adopted.update((number, key) for key in keys)
        if self._restarts and is_scheduled:
            scheduling.load(self._built(scheduling))
        self._record = {"in_force": self.own, "scheduler_steps": self._record["scheduler_steps"]}
        self._restarts, self._ended_schedule = False, None
        optimizing.add_missing_moments(optimizer)
        return adopted

    def from_unnumbered(self, saved: dict[str, Any], scheduling: Scheduling, version: int) -> dict[str, Any]:
        """The optimizer's parts of a state from before formats had numbers, with a note of its settings.

        Only its first rates and its scheduler can be told from it. So all the script's others are adopted.
        """
        groups = [
            {key: snapshot.digest(value) for key, value in group.items() if key.endswith("_lr")}
            for group in saved["optimizer"]["param_groups"]
        ]
        for noted, own in zip(groups, self.own["groups"], strict=True):
            if scheduling.scheduler is not None and "lr" in own:  # the saved one has been scheduled
                noted["lr"] = own["lr"]
        is_same = migration.has_same_arguments(saved["scheduler"], self._built(scheduling), scheduling)
        schedule = self.own["schedule"] if is_same else snapshot.digest(saved["scheduler"])
        in_force = self.own | {"groups": groups, "schedule": schedule, "restart": 0}
        record = {"in_force": in_force, "scheduler_steps": version}
        return {"optimizer": saved["optimizer"], "scheduler": saved["scheduler"], "hyperparameters": record}

    def _built(self, scheduling: Scheduling) -> Any:
        return snapshot.loads(self._schedule, like=scheduling.state())


def request_number(name: str, value: Any) -> int:
    """Of an argument that asks for something once. True is the first request, and False none."""
    if not isinstance(value, Integral) or not 0 <= int(value) < 1 << 31:
        raise ValueError(f"Give {name} as True, False or a small whole number, not {value!r}.")
    return int(value)


def _settings_of(optimizer: Optimizer) -> list[dict[str, Any]]:
    return [{k: v for k, v in group.items() if _is_setting(k, v)} for group in optimizer.param_groups]


def _copy_of_settings(optimizer: Optimizer, scheduling: Scheduling) -> tuple[Any, list[Tensor]]:
    text, tensors = snapshot.flatten([_settings_of(optimizer), scheduling.state()], canonical=True)
    return text, [tensor.detach().clone() for tensor in tensors]  # not read: that waits for a GPU


def _rates(settings: dict[str, Any], scheduling: Scheduling) -> list[dict[str, int]]:
    """The digests of the rates that a script gave. Where a function has scaled `lr`, that is none of them."""
    return [
        {
            key: digest
            for key, digest in group.items()
            if key.endswith("_lr")
            or (key == "lr" and not (scheduling.has_function and "initial_lr" in group))
        }
        for group in settings["groups"]
    ]


def _schedule_digest(scheduler: Any, built: Any) -> int | None:
    return None if scheduler is None else snapshot.digest([type(scheduler).__name__, _without_rates(built)])


def _without_rates(schedule: Any) -> Any:
    """A scheduler's state but for the rates that it last gave, which its function may have had a part in."""
    if isinstance(schedule, dict):
        return {key: _without_rates(each) for key, each in schedule.items() if key != "_last_lr"}
    return [*map(_without_rates, schedule)] if isinstance(schedule, list | tuple) else schedule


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
