"""`headrace.LightningTeamStrategy`: as `LightningStrategy`, for a team that holds the module between them.

Within a team, Lightning's own expectation holds: every process sees every step. So its callbacks' decisions
are shared there, as under DDP. Its checkpoints have whole tensors, and are the same as a lone trainer's.
"""

import copy
from collections.abc import Mapping
from typing import Any, Literal, cast

import torch
import torch.distributed as dist
from lightning.pytorch.strategies import DDPStrategy
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor

from headrace.trainer.frameworks import origin
from headrace.trainer.frameworks.callers import is_called_by
from headrace.trainer.frameworks.lightning import LightningStrategy
from headrace.trainer.frameworks.lightning_validation import TeamValidation
from headrace.trainer.team.boxes import distributed_like, distributed_moments
from headrace.trainer.team.mesh import check_mesh


class LightningTeamStrategy(LightningStrategy):
    """Makes a Lightning `Trainer` one of a team: pass it as `strategy`.

    `mesh` is from `headrace.team_mesh`. Shard the module over it in `configure_model`, or leave it whole.
    `validation` says how a synced sum, `all_gather` and TorchMetrics count in a validation or a test:
    `"whole"` if each teammate runs all of it, so that it counts once, or `"divided"` if each runs a part.
    `options` are those of `headrace.Trainer`.
    """

    def __init__(
        self, mesh: DeviceMesh, *, validation: Literal["whole", "divided"] | None = None, **options: Any
    ) -> None:
        check_mesh(mesh)
        super().__init__(**options)
        self._options["mesh"], self._number_in_team = mesh, dist.get_rank()
        self.global_rank = self.local_rank = self._number_in_team  # only the first calls `prepare_data`
        self._validation = TeamValidation(validation)
        self._has_been_set_up = False

    def setup_environment(self) -> None:
        connector = self._module.trainer._accelerator_connector
        if not (connector.use_distributed_sampler or self._has_been_set_up):  # which then turns it off
            self._validation.declared = self._validation.declared or "divided"  # as it means under DDP
        self._has_been_set_up = True
        super().setup_environment()

    def setup(self, trainer: Any) -> None:
        super().setup(trainer)
        trainer.callbacks.insert(1, self._validation)

    def teardown(self) -> None:
        lightning: Any = self._module.trainer
        lightning.callbacks[:] = [each for each in lightning.callbacks if each is not self._validation]
        self._validation.release()
        super().teardown()

    def backward(self, closure_loss: torch.Tensor, *arguments: Any, **options: Any) -> torch.Tensor:
        assert self.trainer is not None and self._batch is not None
        with self.trainer._team.weighted(closure_loss, self._batch) as weighted:
            super().backward(weighted, *arguments, **options)
        self.pre_backward(closure_loss)
        return closure_loss

    def reduce(self, tensor: Any, *arguments: Any, **options: Any) -> Any:
        """This and the next are over the team in a validation, which its trainers may share."""
        if self._module.trainer.training:
            return super().reduce(tensor, *arguments, **options)
        given = dict(zip(("group", "reduce_op"), arguments, strict=False)) | options
        how = given.get("reduce_op", "mean")
        is_sum = how.lower() == "sum" if isinstance(how, str) else how is None or how == dist.ReduceOp.SUM
        is_scripts = "group" in given or not is_called_by("lightning")  # Lightning sums loaders' lengths
        if is_sum and is_scripts and self._counts_once(given.get("group")):
            return self.all_gather(tensor)[0] if isinstance(tensor, torch.Tensor) else tensor
        return DDPStrategy.reduce(cast(DDPStrategy, self), tensor, *arguments, **options)

    def all_gather(self, tensor: torch.Tensor, group: Any = None, sync_grads: bool = False) -> torch.Tensor:
        parts = DDPStrategy.all_gather(cast(DDPStrategy, self), super().all_gather(tensor), group, sync_grads)
        return parts[:1] if self._counts_once(group) else parts

    def _counts_once(self, group: Any) -> bool:
        lightning = self._module.trainer
        return (lightning.evaluating or lightning.sanity_checking) and self._validation.counts_once(group)

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        dist.broadcast_object_list(sent := [obj], src)
        return sent[0]

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        """Lightning's own callbacks get the captain's, since it is the one that writes checkpoints."""
        dist.all_gather_object(decisions := [False] * dist.get_world_size(), bool(decision))
        if is_called_by("lightning"):
            return decisions[0]
        return min(decisions) if all else max(decisions)

    def barrier(self, *_: Any, **__: Any) -> None:
        dist.barrier()
        is_scripts = not (self._is_setting_up or is_called_by("lightning"))
        if is_scripts and self._progress and not self._trains_on():
            self._await_main()

    def save_checkpoint(self, checkpoint: dict[str, Any], *arguments: Any, **options: Any) -> None:
        """The tensors come together one at a time, and only in the team whose captain writes them."""
        if self.broadcast(self.is_global_zero):
            checkpoint = self._whole(checkpoint)
        super().save_checkpoint(checkpoint, *arguments, **options)

    def load_model_state_dict(self, checkpoint: Mapping[str, Any], strict: bool = True) -> None:
        own, saved = self._module.state_dict(), checkpoint["state_dict"]
        saved.update({name: distributed_like(own[name], saved[name]) for name in saved.keys() & own.keys()})
        super().load_model_state_dict(checkpoint, strict)

    def load_optimizer_state_dict(self, checkpoint: Mapping[str, Any]) -> None:
        for optimizer, saved in zip(self.optimizers, checkpoint["optimizer_states"], strict=False):
            optimizer.load_state_dict(saved | {"state": distributed_moments(optimizer, saved["state"])})

    def _whole(self, state: Any) -> Any:
        if isinstance(state, DTensor):
            whole = state.full_tensor()
            return whole.cpu() if self.is_global_zero else None
        if type(state) is list:
            return [*map(self._whole, state)]
        if isinstance(state, dict):
            state = copy.copy(state)  # with the modules' versions, which are an attribute
            dict.update(state, {key: self._whole(value) for key, value in state.items()})
        return state

    def _agree_on_lists(self) -> None:
        """Each has read the run's lists at another moment, and all must decide alike whether to save."""
        if self._lists and self.trainer:
            self._lists.take(self.broadcast(origin.kept(self._lists.states())))
