"""Tells settings that a script has loaded with its optimizer's checkpoint from those that it has set."""

import copy
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.hyperparameters import digest_of_groups


class Loads:
    """From now on. It sees nothing of an optimizer that lacks PyTorch's hooks, unless that wraps one."""

    def __init__(self, optimizer: Optimizer, has_other_settings: Callable[[], bool]) -> None:
        """`has_other_settings` is false if the groups have changed only as a schedule has gone on."""
        self._has_other_settings = has_other_settings
        self.have_overwritten = False  # settings that the script had given
        self._left: dict[int, int] = {}  # by the id of each optimizer: its settings after the last load
        self._has_loaded = self._was_set = False
        self._state_before: dict[Any, Any] | None = None  # the optimizer's, until its first load
        self._optimizer = optimizer
        self._handles: list[RemovableHandle] = []
        for part in optimizing.optimizers_in(optimizer):
            with suppress(AttributeError):
                self._handles.append(part.register_load_state_dict_pre_hook(self._before))
                self._handles.append(part.register_load_state_dict_post_hook(self._after))
                self._left[id(part)] = digest_of_groups(part)

    def are_the_only_change(self, optimizer: Optimizer) -> bool:
        is_set = self._was_set or any(map(self._is_set, optimizing.optimizers_in(optimizer)))
        return self._has_loaded and not is_set

    @contextmanager
    def set_aside(self) -> Iterator[None]:
        """For trial steps, which must come out as on a trainer that has loaded no moments."""
        if (before := self._state_before) is None:
            yield
            return
        # A load copies no tensor, so what was loaded may be the same ones, and the trial writes to them.
        copied = defaultdict(dict, {parameter: copy.deepcopy(each) for parameter, each in before.items()})
        loaded, self._optimizer.state = self._optimizer.state, copied
        try:
            yield
        finally:
            self._optimizer.state = loaded

    def forget_state(self) -> None:
        """It may be as large as the model, or larger."""
        self._state_before = None

    def close(self) -> None:
        for handle in self._handles:
            handle.remove()

    def _is_set(self, part: Optimizer) -> bool:
        return id(part) in self._left and self._left[id(part)] != digest_of_groups(part)

    def _before(self, part: Optimizer, _: Any) -> None:
        # PyTorch's load makes a new state. Another class's may have to match running values in its groups.
        if not self._has_loaded and part is self._optimizer and optimizing.steps_each_alone(part):
            self._state_before = part.state
        if self._is_set(part):
            self._was_set = True
            self.have_overwritten = self.have_overwritten or self._has_other_settings()

    def _after(self, part: Optimizer) -> None:
        self._left[id(part)], self._has_loaded = digest_of_groups(part), True
