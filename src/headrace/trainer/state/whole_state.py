"""All that a version is: weights, buffers, extra state, optimizer, scheduler and the weights' average.

It takes three forms: a list for the digest, a tree for a file, and a copy in memory (agreed_copy.py).
contents.py sees to it that the tree has all that the list has.
"""

import copy
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.state.agreed_copy import AgreedCopy
from headrace.trainer.state.average import WeightAverage
from headrace.trainer.state.contents import ModelContents
from headrace.trainer.state.extra_state import ExtraStates
from headrace.trainer.state.model_buffers import ModelBuffers
from headrace.trainer.state.model_checks import ModelForm
from headrace.trainer.state.structure import Structure

MOST_READS = 16
OPTIONAL_PARTS = {"layouts", "modules", "unlisted", "shared_settings", "optimized", "is_from_a_file"}


class WholeState:
    def __init__(
        self,
        model: nn.Module,
        stepping: Stepping,
        averaged_buffers: Mapping[str, str] | None,
        clip_norm: float | None,
        ema_decay: float | None,
    ) -> None:
        optimizer, gradients = stepping.optimizer, stepping.gradients
        self._model, self.stepping, self._parameters = model, stepping, stepping.parameters
        self._optimizer, self._scheduler = optimizer, stepping.scheduler
        self._clip_norm, self._ema_decay = clip_norm, ema_decay
        optimized, inside = optimizing.parameters_of(optimizer), set(model.parameters())
        self._outside = [p for p in optimized if p not in inside]
        # A file has its tensors in C order, and an export needs these to give the moments their weights'.
        layouts = [[[*p.shape], [*torch.empty_like(p, device="meta").stride()]] for p in optimized]
        self._saved_layouts = {} if all(p.is_contiguous() for p in optimized) else {"layouts": layouts}
        self.buffers = ModelBuffers(
            model, averaged_buffers, gradients.elements, gradients.dtype == np.float32
        )
        self.average = None if ema_decay is None else WeightAverage(model, gradients.parameters, ema_decay)
        self.extras, self.form = ExtraStates(model), ModelForm(model, optimizer)
        self._modules = snapshot.module_metadata(model.state_dict())
        self._code = self._unsaved_code(saved={*self._parameters, *model.buffers()})
        place = {parameter: number for number, parameter in enumerate(self._parameters)}
        grouped = [[(place[p], p.requires_grad) for p in group["params"]] for group in optimizer.param_groups]
        kinds = [type(optimizer).__name__, ema_decay is not None]
        self.structure = Structure(model, self._outside, [grouped, kinds])
        self.contents = ModelContents(model, self.structure.unwrapped)
        names = {weight: self.structure.unwrapped(name) for name, weight in model.named_parameters()}
        groups = [[names.get(p, str(place[p])) for p in group["params"]] for group in optimizer.param_groups]
        self._optimized = {"kind": kinds[0], "groups": groups}  # a retrain sorts the moments by it
        self._modules = {self.structure.unwrapped(name): each for name, each in self._modules.items()}

    def digested(self) -> list[Any]:
        model = [*self._parameters, *self.buffers.digested(), *self.extras.settled]
        average = self.average and self.average.state(self.structure)
        return [self.structure.saved_digest, model, self.stepping.state(), average]

    def new_copy(self) -> AgreedCopy:
        return AgreedCopy(self.stepping, self.buffers, self.extras, self.average)

    def settle(self) -> None:
        """The buffers and the extra state become the version's, as they are now."""
        torch.clear_autocast_cache()  # inside autocast, the next pass would use casts of the old weights
        self.buffers.settle()
        self.extras.settle()

    def revert(self) -> None:
        """Undoes what forward passes have done."""
        self.buffers.revert()
        self.extras.revert()

    def tree(self, reads: int = 1) -> dict[str, Any]:
        """Of the version, even between a forward pass and its step, which it leaves undisturbed.

        A trainer may be closed while another thread is in that pass, so a save reads again if it got between.
        """
        with self.extras.put_aside():
            for left in reversed(range(reads)):
                model, unlisted, is_undisturbed = self._read_entries()
                if not left or is_undisturbed():
                    break
        return {
            "structure": self.structure.saved_digest,
            "model": self.structure.as_saved(model),
            "modules": self._modules,
            "outside": self._outside,
            "optimized": self._optimized,
            "average": self.average and self.average.state(self.structure),
            **self.stepping.saved(),
            **self._saved_layouts,
            **({"unlisted": unlisted} if unlisted else {}),
        }

    def load(self, data: Any, read: Callable[[Any, Any], Any], before_change: Callable[[], None]) -> None:
        """`read` is like `snapshot.loads`. Data that is refused changes nothing."""
        self.form.check_trained()
        own = self.tree()
        # Weights are copied into place, so a GPU need not hold them twice.
        for part in own.keys() & {"model", "unlisted"}:
            own[part] = {name: v for name, v in own[part].items() if not isinstance(v, nn.Parameter)}
        # The state may be of another scheduler, whose functions this script lacks.
        own["scheduler"] = snapshot.Lenient(None if self._scheduler is None else self._scheduler.state_dict())
        state = read(data, own)
        is_alike = isinstance(state, dict) and state.keys() ^ own.keys() <= OPTIONAL_PARTS
        if not (is_alike and self.contents.fit(state.get("unlisted", {}))):
            raise ValueError("the saved state is of another model or optimizer")
        if self.structure.follow(state):  # `like` is looked up by the saved names
            return self.load(data, read, before_change)
        del own  # or the old moments would outlive the loading of the new
        self.stepping.check(state)
        before_change()
        self.revert()
        self.contents.write({}, state.get("unlisted", {}))  # the model's load may work something out of them
        self.structure.load(self.contents.keeping_equal(state["model"]))
        if "is_from_a_file" not in state:  # that is no version, so the model's own load has the last word
            self.contents.write(state["model"], state.get("unlisted", {}))
        for parameter, value in zip(self._outside, state["outside"], strict=True):
            parameter.detach().copy_(value)
        self.stepping.load(state)
        if self.average:
            self.average.load(state["average"], self.structure)
        self.settle()

    def averaged(self) -> dict[str, Any]:
        weights = self.structure.as_own(snapshot.averaged_entries(self.tree()))
        weights.update({name: v.detach().clone() for name, v in weights.items() if isinstance(v, Tensor)})
        return weights

    def setting(self) -> list[Any]:
        # A CPU and a GPU round differently, even if the trial's few steps do not show it.
        places = [parameter.device.type for parameter in self._parameters]
        return [
            *(each.elements for each in self.buffers.statistics),  # a release may change those
            self.structure.digest,
            *(value and float(value) for value in (self._clip_norm, self._ema_decay)),
            places,
            *self._saved_layouts.values(),
            self._modules,  # replicas write shares of one file
            *filter(None, [self.buffers.reductions, self.stepping.gradients.flagged_rows]),
        ]

    def check_code(self) -> None:
        """A reader takes functions from its own script, which has them as they were at the start."""
        if self._unsaved_code() != self._code:
            raise HeadraceError(
                "A function or a dtype in the state of the model, optimizer or scheduler was replaced, which "
                "a checkpoint cannot hold without pickling: keep a number, a string or an Enum there, and "
                "choose by that."
            )

    def _unsaved_code(self, saved: set[Tensor] | None = None) -> list[Any]:
        groups = [{k: v for k, v in group.items() if k != "params"} for group in self._optimizer.param_groups]
        schedule = None if self._scheduler is None else self._scheduler.state_dict()
        return snapshot.local_values([groups, schedule, self.extras.present()], saved)

    def _read_entries(self) -> tuple[dict[str, Any], dict[str, Any], Callable[[], bool]]:
        """The `state_dict`, what is unlisted, and a check that no forward pass got between."""
        self.extras.revert()
        homes = [(statistic.current, statistic) for statistic in self.buffers.statistics]
        settled = {id(current): statistic.settled for current, statistic in homes}
        model, unlisted = (
            {
                name: settled.get(id(value), value) if isinstance(value, Tensor) else copy.deepcopy(value)
                for name, value in entries.items()
            }
            for entries in (self._model.state_dict(keep_vars=True), self.contents.unlisted())
        )

        def is_undisturbed() -> bool:
            are_in_place = all(statistic.current is current for current, statistic in homes)
            return are_in_place and self.extras.first_changed() is None

        return model, unlisted, is_undisturbed
