"""The names and shapes of a replica's state, by which a saved state is known to be of the same model.

`torch.compile` wraps a module, which adds `_orig_mod.` to its entries' names. They are saved without that, so
a script may compile any part of its model, or cease to. The same goes for the `module.` of a team's DDP.
A state that was saved with those names keeps them, since they are part of its digest (P3).
"""

import inspect
from operator import eq
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel

from headrace.storage import snapshot


class Structure:
    def __init__(self, model: nn.Module, outside: list[Tensor], optimizing: list[Any]) -> None:
        """`outside` are the optimizer's parameters that the model lacks, and `optimizing` describes it."""
        self._model = model
        self._rest: list[Any] = [[*map(_form, outside)], *optimizing]
        wrappers = [name for name, each in model.named_modules() if isinstance(each, DistributedDataParallel)]
        self._inside_ddp = [snapshot.plain_name(f"{name}.module.") for name in reversed(wrappers)]
        self._forms = {name: _form(value) for name, value in model.state_dict().items()}
        self._saved_names = {name: self.unwrapped(name) for name in self._forms}
        self.digest = self.saved_digest = self._digest_under(self._saved_names)

    @property
    def former_digest(self) -> int:
        """As up to format 6, whose names had the `module.` of a DDP around a part of the model. Else 0."""
        names = {name: snapshot.plain_name(name) for name in self._forms}
        return self._digest_under(names) if self._inside_ddp else 0

    def unwrapped(self, name: str) -> str:
        """Of one of the model's modules or entries."""
        name = snapshot.plain_name(name) + "."
        for prefix in self._inside_ddp:
            if name.startswith(prefix):
                name = prefix.removesuffix("module.") + name.removeprefix(prefix)
        return name[:-1]

    def as_saved(self, entries: dict[str, Any]) -> dict[str, Any]:
        return {self._saved_names.get(name, name): value for name, value in entries.items()}

    def as_own(self, saved: dict[str, Any]) -> dict[str, Any]:
        """A `state_dict` for this model, with the modules' versions, which loading looks at."""
        entries = self._model.state_dict()
        entries.update({own: saved[name] for own, name in self._saved_names.items() if name in saved})
        return entries

    def follow(self, state: dict[str, Any]) -> bool:
        """Takes a saved state's names, and returns whether they were others. Raises if it does not fit."""
        if state["structure"] == self.saved_digest:
            return False
        by_plain = {snapshot.plain_name(name): name for name in state["model"]}
        names = {own: by_plain.get(snapshot.plain_name(own), self.unwrapped(own)) for own in self._forms}
        if state["structure"] != self._digest_under(names):
            raise ValueError("the saved state is of another model or optimizer")
        self._saved_names, self.saved_digest = names, state["structure"]
        return True

    def optimizes_as(self, state: dict[str, Any]) -> bool:
        """Whether a state is known to differ only in dtypes, in having an average, or in freezing nothing."""
        _, grouped, (kind, _) = self._rest
        forms = [[(name, _form(v)) for name, v in state["model"].items()], [*map(_form, state["outside"])]]
        unfrozen = [[(place, True) for place, _ in group] for group in grouped]
        ways = (
            [*forms, each, [kind, averages]] for each in (grouped, unfrozen) for averages in (False, True)
        )
        names = ([*map(self.unwrapped, each)] for each in (state["model"], self._forms))
        return eq(*names) and state["structure"] in map(snapshot.digest, ways)

    def load(self, saved: dict[str, Any]) -> None:
        """Not strictly, as a module may save an entry that only it takes back, as neuraloperator's do.

        The names are known to fit, and the state's digest is checked after every load (C2).
        """
        load = self._model.load_state_dict
        arguments = inspect.signature(load).parameters.values()
        may_relax = any(each.name == "strict" or each.kind is each.VAR_KEYWORD for each in arguments)
        entries = self.as_own(saved)
        for name, own in self._model.state_dict(keep_vars=True).items():
            if isinstance(own, Tensor) and own.layout is not torch.strided:
                copy_sparse(own, entries[name])
        load(entries, **({"strict": False} if may_relax else {}))

    def _digest_under(self, names: dict[str, str]) -> int:
        return snapshot.digest([[(names[own], form) for own, form in self._forms.items()], *self._rest])


@torch.no_grad()
def copy_sparse(target: Tensor, source: Tensor) -> None:
    """`copy_` alone refuses a compressed tensor that has another number of entries."""
    source = source.to(target.device)
    if target._nnz() != source._nnz() and target.layout is not torch.sparse_coo:
        # Memory that has been hashed through NumPy cannot be resized, and `.data` would set only the shape.
        torch._C._swap_tensor_impl(target, source.clone())
    else:
        target.copy_(source)


def _form(value: Any) -> tuple[str, str, list[int]] | None:
    return (str(value.dtype), str(value.layout), [*value.shape]) if isinstance(value, Tensor) else None
