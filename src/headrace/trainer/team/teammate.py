"""A trainer's part in a team: the answers to alone.py's questions."""

import gc
import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, WeakSet, finalize

from msgspec.structs import replace
from torch import Tensor
from torch.distributed.device_mesh import DeviceMesh
from torch.nn.parallel import DistributedDataParallel
from torch.utils.hooks import RemovableHandle

from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.core.messages import BatchRef, Slot
from headrace.core.monitoring.measures import Measures, pool
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.protocol.replica.batches import samples_in
from headrace.trainer.batch import Batch, Placement
from headrace.trainer.loop import signals
from headrace.trainer.team.alone import Line, Team
from headrace.trainer.team.channel import Channel, TeamBroken
from headrace.trainer.team.lockstep import Lockstep
from headrace.trainer.team.mesh import check_mesh
from headrace.trainer.team.reduction import average, complete, spans_rows
from headrace.trainer.team.relay import Relay
from headrace.trainer.team.replica import TeamReplica
from headrace.trainer.team.rows import rows_of

T = TypeVar("T")

UNWEIGHTED = (
    "A team's trainers may get unequal parts of a batch, so each loss must be weighted before they average: "
    "call trainer.backward(loss) in place of every loss.backward()."
)


class Teammate(Team):
    access: Lockstep

    def __init__(self, mesh: DeviceMesh) -> None:
        check_mesh(mesh)
        self._mesh, self.access, self._saves = mesh, Lockstep(mesh), Channel()
        self.is_captain = not self._saves.number
        self._place, self.data_size = mesh.get_local_rank("data"), mesh["data"].size()
        self.shares_rows = mesh.size() > self.data_size
        self._relay: Relay | None = None
        self._shares: WeakKeyDictionary[Batch, float] = WeakKeyDictionary()  # of the team's rows
        self._weighted: WeakSet[Batch] = WeakSet()
        self._is_in_backward = False
        self._sparing = ExitStack()  # while the team leaves
        self._hold: signals.SignalHold | None = None
        self._hooks: list[RemovableHandle] = []
        self._under_ddp: set[Tensor] = set()
        self._unaveraged: list[Tensor] = []  # the trained weights that neither DDP nor FSDP sees to
        _teammates.add(self)
        finalize(self, self.access.part).atexit = False  # if its Trainer could not be made

    def now(self) -> float:
        return self.access.now

    def agree(self, find: Callable[[], T]) -> T:
        return self.access.agree("a decision", find)

    def any(self, is_so: bool) -> bool:
        return any(self.access.exchange("a question", is_so))

    def call(self, name: str, leave: Callable[[], None]) -> AbstractContextManager[None]:
        def leave_in_any_pass() -> None:
            with self._sparing:
                self._sparing.enter_context(self._replica.sharding.sparing_the_pass())
                leave()

        return self.access.call(name, leave_in_any_pass)

    @contextmanager
    def computing(self) -> Iterator[None]:
        """A handler that raised between two collectives would leave the others waiting in the second."""
        with signals.held() as hold:
            self._hold = hold or self._hold
            yield

    def note_ok(self) -> None:
        if self.access.is_own_process:
            self.access.note_ok()

    def note_failure(self) -> None:
        self.access.note_failure()

    def leave(self) -> None:
        while self._hooks:
            self._hooks.pop().remove()
        self._sparing.close()
        if self.access.has_left:  # a loop that goes on would wake one whose stand-in is still at its model
            with suppress(TeamBroken):
                self.access.exchange("parting", None)
        self.access.part()
        self._saves.close()
        if self._hold:  # the script may keep its loop's iterator for good
            self._hold.end()

    def connect(self, run: Run, address: str, timeout_s: float) -> Line:
        self._relay = Relay(self.access, self._replica.spec.elements, run, address, timeout_s)
        return self._relay

    def look_ahead(self) -> list[Slot]:
        return self._relay.look_ahead() if self._relay else []

    def module_of(self, model: Any) -> Any:
        uncompiled = getattr(model, "_orig_mod", model)
        if not isinstance(uncompiled, DistributedDataParallel):
            return model
        self._under_ddp = set(uncompiled._module_parameters)
        return uncompiled.module

    def replica(self, model: Any, *arguments: Any) -> TeamReplica:
        try:
            self._replica = TeamReplica(self._mesh, self.access, self._saves, model, *arguments)
        except BaseException:
            self.leave()
            raise
        for parameter in self._replica.device.team_gradients.parameters:
            self._hooks.append(parameter.register_post_accumulate_grad_hook(self._note_gradient))  # type: ignore[no-untyped-call]
            if self.data_size > 1 and not (parameter in self._under_ddp or spans_rows(parameter, self._mesh)):
                self._unaveraged.append(parameter)
        self._replica.device.team_gradients.unaveraged = set(self._unaveraged)
        statistics = {id(each.current) for each in self._replica.state.buffers.statistics}
        for wrapper in _all_ddps() if statistics else ():
            # Before each forward pass, DDP would overwrite what this trainer's rows have done to them.
            if not statistics.isdisjoint(map(id, wrapper.buffers())):
                wrapper.broadcast_buffers = False
        return self._replica

    def batch(self, ref: BatchRef, memory: Bytes, config: Config, place: Placement) -> Batch:
        own, rows = rows_of(ref, memory, self._place, self.data_size, self.limits)
        batch = Batch(own, memory, config, place)
        self._shares[batch] = rows / samples_in(ref)
        return batch

    @contextmanager
    def weighted(self, loss: Tensor, batch: Batch) -> Iterator[Any]:
        """DDP and FSDP take a plain mean over the trainers."""
        try:
            self._is_in_backward = True
            yield loss * (self._shares[batch] * self.data_size)
        except BaseException as error:
            if self.access.has_stood_in and isinstance(error, RuntimeError):
                return  # the team has closed meanwhile, and `step` says so if that was for a failure
            self._replica.sharding.abandon_pass()
            for wrapper in _all_ddps():  # which would wait for the rest of this pass, and refuse the next
                if not set(wrapper.parameters()).isdisjoint(self._replica.trained_parameters):
                    wrapper.reducer._reset_state()
            raise
        finally:
            self._is_in_backward = False
        self._weighted.add(batch)

    def complete_gradient(self, batch: Batch) -> None:
        if batch not in self._weighted or self._replica.has_unweighted:
            raise HeadraceError(UNWEIGHTED)
        self._replica.sharding.refuse_unreduced()
        if self.access.all_come_to("step"):  # a teammate that has closed would leave these collectives out
            complete(self._replica.device.team_gradients.parameters)
            average(self._unaveraged, self._mesh)

    def mean(
        self, batch: Batch, loss: float, measures: Measures | None = None
    ) -> tuple[float, Measures | None]:
        share = self._shares[batch]
        self._replica.share = share * self.data_size / self._mesh.size()
        self._replica.sharding.reshard()
        places: dict[int, list[tuple[float, float, Measures | None]]] = {}
        for place, part in self.access.exchange("a loss", (self._place, (share, loss, measures))):
            if part[0]:
                places.setdefault(place, []).append(part)
        parts = [_over_same_rows(each) for each in places.values()]
        return sum(share * loss for share, loss, _ in parts), pool(each for _, _, each in parts)

    def close_in_child(self) -> None:
        """A forked child's copies of the sockets would hide this process's death from its team."""
        self.access.channel.close()
        self._saves.close()

    def _note_gradient(self, _: Tensor) -> None:
        if not self._is_in_backward:
            self._replica.has_unweighted = True


def _all_ddps() -> list[Any]:
    """The Trainer may have been given only the module inside one."""
    wrappers = (each for each in gc.get_objects() if issubclass(type(each), DistributedDataParallel))
    return [each for each in wrappers if hasattr(each, "reducer")]


def _over_same_rows(
    parts: list[tuple[float, float, Measures | None]],
) -> tuple[float, float, Measures | None]:
    """Of trainers that get the same rows. Each may have seen another part of their domain."""
    shares, losses, measures = zip(*parts, strict=True)
    if pooled := pool(measures):
        rows = {name: samples for each in filter(None, measures) for name, _, samples in each.metrics}
        pooled = replace(pooled, metrics=tuple((name, mean, rows[name]) for name, mean, _ in pooled.metrics))
    return shares[0], losses[0] if len(set(losses)) == 1 else sum(losses) / len(losses), pooled


def _close_in_child() -> None:
    for teammate in _teammates:
        teammate.close_in_child()


_teammates: WeakSet[Teammate] = WeakSet()
os.register_at_fork(after_in_child=_close_in_child)
