"""The modules' extra state (`get_extra_state`). It cannot be averaged, so only an update may change it."""

import copy
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from torch import nn

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot


def has_extra_state(module: nn.Module) -> bool:
    return type(module).set_extra_state is not nn.Module.set_extra_state


class ExtraStates:
    def __init__(self, model: nn.Module) -> None:
        self._modules = [*filter(has_extra_state, model.modules())]
        self.settle()

    def present(self) -> list[Any]:
        return [module.get_extra_state() for module in self._modules]

    def settle(self) -> None:
        """The present values become the version's."""
        self.settled = [*map(copy.deepcopy, self.present())]

    def revert(self) -> None:
        self._set([*map(copy.deepcopy, self.settled)])

    @contextmanager
    def put_aside(self) -> Iterator[None]:
        """The present values are back afterwards."""
        passing = [*map(copy.deepcopy, self.present())]
        yield
        self._set(passing)

    def first_changed(self) -> nn.Module | None:
        for module, now, settled in zip(self._modules, self.present(), self.settled, strict=True):
            if snapshot.digest(now) != snapshot.digest(settled):
                return module
        return None

    def refuse_change(self) -> None:
        """The next update would undo it."""
        if (module := self.first_changed()) is not None:
            raise HeadraceError(
                f"The extra state of a {type(module).__name__} changed outside trainer.step, and cannot be "
                "averaged over trainers: keep that value in a buffer that Trainer(averaged_buffers=...) "
                "names, or change it in Trainer(after_step=...)."
            )

    def _set(self, extras: list[Any]) -> None:
        for module, extra in zip(self._modules, extras, strict=True):
            # The script may hold the present object, which a copy would part it from.
            if not snapshot.are_equal(module.get_extra_state(), extra):
                module.set_extra_state(extra)
