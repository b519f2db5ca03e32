"""One teammate's part of a replica. Every teammate makes the same calls on it, in the same order."""

import json
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.distributed.device_mesh import DeviceMesh

from headrace.core.columns import Bytes
from headrace.core.layout import LONGEST_DESCRIPTION
from headrace.core.monitoring.metrics import MOST_PLACES, Workplaces
from headrace.core.transfer.chunks import Share
from headrace.storage import snapshot
from headrace.trainer.batch import Placement
from headrace.trainer.cuda import fast
from headrace.trainer.cuda.gpu import Gpu, device_of
from headrace.trainer.cuda.held_state import HeldState, views_of
from headrace.trainer.device import Device
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.gradients.writer import GradientWriter
from headrace.trainer.interfaces import Saving
from headrace.trainer.state.buffers import Count
from headrace.trainer.state.files import file_of
from headrace.trainer.state.other_digests import digests_of
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.team.boxes import box_of, distributed_like, distributed_moments
from headrace.trainer.team.channel import Channel
from headrace.trainer.team.checks import ELEMENTWISE, check_division
from headrace.trainer.team.digest import keyed_sum, team_digest
from headrace.trainer.team.gradients import TeamGradients
from headrace.trainer.team.lockstep import Lockstep
from headrace.trainer.team.saving import TeamSaving
from headrace.trainer.team.sharding import Sharding
from headrace.trainer.team.tensors import is_distributed, local


class TeamDevice(Device):
    """Each trainer's boxes and batches travel as its `own` device takes them."""

    team_gradients: TeamGradients

    def __init__(self, lockstep: Lockstep, own: Device) -> None:
        self._lockstep, self._own = lockstep, own
        self._pinning = own.pinning if isinstance(own, Gpu) and fast.is_on("teams") else None
        self.pins = self._pinning is not None
        self._digest = 0

    def gradients(self, parameters: list[Tensor], sparse: set[Tensor], wire_dtype: str) -> Gradients:
        self.team_gradients = TeamGradients(self._lockstep, parameters, wire_dtype, self._pinning)
        return self.team_gradients

    def writer(self, gradients: Gradients) -> GradientWriter:
        return self.team_gradients.new_writer()

    def digest(self, state: Any) -> int:
        """A call in which the team has left may still ask, and one trainer alone has no newer answer."""
        if not self._lockstep.has_left:
            self._digest = team_digest(state, self._lockstep.exchange)
        return self._digest

    def own_digest(self, state: Any) -> int:
        return self._own.digest(state)

    def placement(self) -> Placement:
        return self._own.placement()

    def share(self, memory: Bytes) -> None:
        if self.pins:
            self._own.share(memory)

    def may_be_busy(self) -> bool:
        return self.pins

    def busy(self) -> bool:
        return self.pins and self._own.busy()


class TeamReplica(TorchReplica):
    device: TeamDevice

    def __init__(
        self, mesh: DeviceMesh, lockstep: Lockstep, saves: Channel, model: nn.Module, *arguments: Any
    ) -> None:
        self._mesh, self._lockstep, self._saves = mesh, lockstep, saves
        self.sharding = Sharding(model)
        self._others_bytes = 0  # what the last `save` left out
        self.has_unweighted = False  # a backward pass of the script's own has added to the gradient
        self.share = 0.0  # this trainer's weight in the team's mean, for the batch that is being stepped
        self.sharding.reshard()
        super().__init__(model, *arguments)
        self._names: dict[Tensor, str] = {p: name for name, p in model.named_parameters()}
        self.state_bytes = lockstep.exchange("the size", self.state_bytes + self._others_bytes)[0]
        # Other boxes make another vector, and a fused step or a norm rounds by their sizes.
        fingerprint = snapshot.digest([self.spec.fingerprint, self.device.team_gradients.layout])
        sizes = dict(zip(mesh.mesh_dim_names or (), mesh.shape, strict=True))
        text = json.dumps(json.loads(self.spec.hyperparameters) | {"team": sizes})
        text = text if len(text) <= LONGEST_DESCRIPTION else self.spec.hyperparameters
        self.spec = replace(self.spec, fingerprint=fingerprint, hyperparameters=text)

    def start(self) -> None:
        self.sharding.reshard()
        self._make_copies_alike()
        super().start()

    def workplaces(self) -> Workplaces:
        return tuple(self._lockstep.exchange("a workplace", super().workplaces()[0]))[:MOST_PLACES]

    def has_overflowed(self) -> bool:
        return any(self._lockstep.exchange("an overflow", super().has_overflowed()))

    def is_mid_gradient(self) -> bool:
        return any(self._lockstep.exchange("a pass", super().is_mid_gradient()))

    def write_gradient(self, vector: NDArray[Any], samples: int) -> bool:
        self.device.team_gradients.refuse_unequal_use(self._names)
        self.device.team_gradients.refuse_unequal_copies(self._names)
        return super().write_gradient(vector, samples)

    def gradient_stands(self) -> bool:
        return all(self._lockstep.exchange("a gradient's check", super().gradient_stands()))

    def is_gradient_finite(self) -> bool:
        return all(self._lockstep.exchange("a late gradient", super().is_gradient_finite()))

    def save(self) -> Bytes:
        """Of this trainer's boxes alone, which is all that the trial needs."""
        return file_of(self._saved_tree())

    def _saved_tree(self) -> Any:
        tree = self.state.tree()
        tensors = snapshot.flatten(tree, canonical=False)[1]
        self._others_bytes = sum((t.numel() - local(t).numel()) * t.element_size() for t in tensors)
        return _own_boxes(tree)

    def read_once(self, nbytes: int, read_into: Callable[[Bytes], None]) -> Bytes:
        room = self._lockstep.channel.shared_memory(nbytes)
        self._lockstep.agree("a file", lambda: read_into(room))
        return room

    def copy_once(self, path: Path) -> BinaryIO:
        copy, fds = super().copy_once, []
        with ExitStack() as own:
            self._lockstep.agree("a file", lambda: fds.append(own.enter_context(copy(path)).fileno()))
            return open(self._lockstep.channel.hand_out(fds)[0], "rb")

    def load_tree(self, tree: dict[str, Any]) -> None:
        self.load(file_of(_own_boxes(self._divided(_own_boxes(tree), self.state.tree()))))

    def _saving_of(self, tree: dict[str, Any], share: Share, room: Bytes) -> Saving:
        return TeamSaving(self._lockstep, self._saves, tree, share, room)

    def _has_digest(self, digest: int) -> bool:
        """By the captain's word. If a teammate's copy of a box differs, `team_digest` passes no check."""
        own = digests_of(self.state.digested(), gathers=not self._lockstep.channel.number)
        return any(self._lockstep.exchange("another digest", digest in own))

    def _find_device(self) -> Device:
        check_division(self._model, self._optimizer, self._mesh, self._lockstep)
        self._make_copies_alike()
        return TeamDevice(self._lockstep, device_of(self._parameters))

    def _write_statistics(self, vector: NDArray[Any], samples: int, is_finite: bool) -> bool:
        """Each trainer has seen other rows, so the captain writes the sum of their changes."""
        first = self._gradients.elements
        if counts := [each for each in self.state.buffers.statistics if isinstance(each, Count)]:
            centres = self._lockstep.exchange("the means", [count.centre(self.share) for count in counts])
            for count, parts in zip(counts, zip(*centres, strict=True), strict=True):
                count.centre_among(parts)
        own = np.zeros(len(vector) - first, vector.dtype)
        is_finite = is_finite and self.state.buffers.write(own, samples)
        everyone = self._lockstep.exchange("a gradient", (is_finite, own * self.share))
        if not self._lockstep.channel.number:
            vector[first:] = sum(change for _, change in everyone)
        return all(each for each, _ in everyone)

    def _read(self, data: Bytes | bytes | HeldState, like: Any) -> Any:
        """A whole file, or one from `save`. Weights and moments are copied as they are loaded, by boxes."""
        state = views_of(data, like)
        if not isinstance(state, dict) or state.get("structure") != self.state.structure.saved_digest:
            return state  # which is refused, or read again
        return self._divided(state, like)

    def _divided(self, state: Any, like: Any) -> Any:
        own = self.state.structure.as_saved(self._model.state_dict(keep_vars=True))
        weights = {
            name: distributed_like(value, state["model"].pop(name))
            for name, value in own.items()
            if isinstance(value, nn.Parameter) or is_distributed(value)
        }
        unlisted = {
            name: distributed_like(value, state["unlisted"].pop(name))
            for name, value in self.state.contents.unlisted().items()
            if is_distributed(value) and name in state.get("unlisted", ())
        }
        moments = state["optimizer"].pop("state") if type(self._optimizer) in ELEMENTWISE else None
        text, rest = snapshot.flatten(state, canonical=False)
        state = snapshot.unflatten(text, [each.clone() for each in rest], like)
        state["model"] |= weights
        state["unlisted"] = state.get("unlisted", {}) | unlisted
        state["outside"] = [*map(distributed_like, like["outside"], state["outside"])]
        if average := self.state.average:
            means = average.counterparts(state["average"], self.state.structure)
            state["average"]["means"] = [*map(distributed_like, means, state["average"]["means"])]
        if moments is not None:
            state["optimizer"]["state"] = distributed_moments(self._optimizer, moments)
        return state

    def _clear_gradients(self) -> None:
        self.has_unweighted = False
        self.sharding.reshard()
        self.sharding.drop_unreduced()
        super()._clear_gradients()

    @torch.no_grad()
    def _make_copies_alike(self) -> None:
        """All start from one trainer's weights, so a box that several hold becomes that of the first."""
        entries = [*self._parameters, *self._model.state_dict(keep_vars=True).values()]
        tensors = [*dict.fromkeys(t for t in entries if isinstance(t, Tensor) and t.layout is torch.strided)]
        own = [(box_of(each), keyed_sum(local(each), box_of(each))) for each in tensors]
        everyone = self._lockstep.exchange("the first weights", own)
        for tensor, held in zip(tensors, zip(*everyone, strict=True), strict=True):
            if len(set(held)) > len(dict(held)):
                first = [box for box, _ in held].index(box_of(tensor))
                data = snapshot.dumps(local(tensor)) if first == self._lockstep.channel.number else b""
                local(tensor).copy_(snapshot.loads(self._lockstep.exchange("a first weight", data)[first]))


def _own_boxes(tree: dict[str, Any]) -> Any:
    """Not by PyTorch's `tree_map`, which would keep the old moments alive until a collection."""
    text, tensors = snapshot.flatten(tree, canonical=False)
    return snapshot.unflatten(text, [local(each).detach() for each in tensors], tree)
