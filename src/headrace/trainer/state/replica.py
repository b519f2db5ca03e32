"""A PyTorch model, optimizer and scheduler as one replica of a version (see `interfaces.Replica`).

The vector is the gradients (`gradients.py`), then each statistic's change (`buffers.py`). Replicas run
the optimizer themselves, so the constructor first puts it to a trial (`optimizer/trial.py`).
"""

import ctypes
import logging
import shutil
import threading
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO, NoReturn

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.optim import Optimizer

from headrace.core import memory_files
from headrace.core.columns import Bytes, checksum
from headrace.core.errors import HeadraceError
from headrace.core.layout import ModelSpec
from headrace.core.messages.trainers import WeightsKind
from headrace.core.monitoring.metrics import Workplaces
from headrace.core.monitoring.trace import Recorder
from headrace.core.native import int8
from headrace.core.stored.records import Decision
from headrace.core.transfer.chunks import WHOLE, Share
from headrace.storage import snapshot
from headrace.trainer.cuda.gpu import device_of
from headrace.trainer.cuda.held_state import HeldState
from headrace.trainer.cuda.saving import DeviceSaving
from headrace.trainer.device import Device
from headrace.trainer.gradients.stray_scalers import StrayScalers
from headrace.trainer.gradients.streaming import GradientStream
from headrace.trainer.interfaces import GradientSink, Saving, StateChanged
from headrace.trainer.optimizer import optimizing, sweep
from headrace.trainer.optimizer.early import EarlySweep
from headrace.trainer.optimizer.progress import applying
from headrace.trainer.optimizer.settings import ScriptSettings
from headrace.trainer.optimizer.stepping import UNGUARDED, StepGuard, Stepping
from headrace.trainer.state import unsaved_buffers
from headrace.trainer.state.copying_step import CopyingStep
from headrace.trainer.state.files import file_of, state_of
from headrace.trainer.state.garbage import uncollected
from headrace.trainer.state.model_checks import check_arguments, refuse_sharded
from headrace.trainer.state.moment_hashes import MomentHashes
from headrace.trainer.state.other_digests import digests_of
from headrace.trainer.state.overflow import all_finite
from headrace.trainer.state.repeating_step import RepeatingStep, Spared, to_spare
from headrace.trainer.state.saving import ShareCopy
from headrace.trainer.state.step_hooks import NO_HOOKS, StepHooks, why_not_reproducible
from headrace.trainer.state.tensor_copies import Form
from headrace.trainer.state.whole_state import MOST_READS, WholeState
from headrace.trainer.team.tensors import local
from headrace.trainer.workplace import workplace

log = logging.getLogger(__name__)

SEED_ELEMENTS = 256
NOT_AHEAD = (
    "step_ahead=True gains nothing here. It needs at least 2 MB of float32 weights on an x86-64 CPU, and a "
    "stock Adam, AdamW or unfused SGD with momentum: no amsgrad, maximize, nesterov, step hook or clip_norm."
)
CHANGED = (
    "The weights, a buffer or the optimizer's state changed outside trainer.step, which cannot take effect. "
    "If the script did that, make the change before the loop (under Lightning, in `setup`) or in "
    "Trainer(after_step=...), name a statistic in Trainer(averaged_buffers=...), or load other weights into "
    "a copy of the model. If it did not, this machine's memory is faulty."
)


class TorchReplica:
    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizer,
        scheduler: Any = None,
        clip_norm: float | None = None,
        wire_dtype: str = "float32",
        step_ahead: bool = False,
        ema_decay: float | None = None,
        restart_schedule: int = 0,
        averaged_buffers: Mapping[str, str] | None = None,
        hooks: StepHooks = NO_HOOKS,
    ) -> None:
        check_arguments(model, optimizer, scheduler, clip_norm)
        self._model, self._optimizer, self._scheduler, self._hooks = model, optimizer, scheduler, hooks
        optimized, inside = optimizing.parameters_of(optimizer), dict.fromkeys(model.parameters())
        self._parameters = [*inside, *(p for p in optimized if p not in inside)]
        self.device = self._find_device()
        trained = list(dict.fromkeys(p for p in optimized if p.requires_grad))
        self._stray_scalers = StrayScalers(trained)
        sparse = optimizing.wanting_sparse(optimizer)
        self._gradients = gradients = self.device.gradients(trained, sparse, wire_dtype)
        if gradients.blocks and not int8.NATIVE:
            log.warning("The int8 wire is slow without C: install headrace again where there is a compiler")
        self._stream = GradientStream(gradients, partial(self.device.writer, gradients))
        settings = clip_norm, ema_decay, restart_schedule, bool(hooks)
        self._stepping = Stepping(model, optimizer, scheduler, self._parameters, gradients, *settings)
        self.costs = self._stepping.costs
        self.state = WholeState(model, self._stepping, averaged_buffers, clip_norm, ema_decay)
        self._moments = MomentHashes(self._stepping) if type(self.device) is Device else None
        self._overflow = self._stepping.overflow
        self._copy = self.state.new_copy()
        self._stepped_forms: list[Form] = []  # of the copy's tensors, once the optimizer has stepped
        self._repeating: dict[int, Spared] | None = None  # during a repeat: what has not been put back
        self._base_hashes: Mapping[int, int] = {}  # by `id`: of the tensors that the copy was taken of
        self._aliases: dict[int, int] = {}  # see `goes_by`
        self.update_under_way: Decision | None = None
        self._cleared_at, self._has_submitted, self.state_bytes = _autograd_position(), False, 0
        self.has_dropped_gradient = False  # one that the loop has neither stepped nor skipped since
        self.early: EarlySweep | None = None
        self._may_sweep = self._moments is not None and self._stepping.may_sweep
        is_unseen = self._may_sweep and not hooks and optimizing.only_reads_gradients(optimizer)
        self._settings = ScriptSettings(self, self._stepping)
        self._settings.take()
        if step_ahead and is_unseen and clip_norm is None and sweep.takes_most(optimizer, trained, True):
            self.early = EarlySweep(optimizer, gradients)
        elif step_ahead:
            log.warning(NOT_AHEAD)
        self.hears_means = self.early is not None or gradients.hears_means
        self.spec = ModelSpec(
            self.state.buffers.end,
            "float64" if gradients.dtype == np.float64 else "float32",
            self._settings.fingerprint,
            self._gradients.pairs,
            self.state.structure.digest,
            self._settings.description,
            gradients.blocks,
            self.state.structure.former_digest,
        )
        self._gradients.release_copy()
        _return_freed_memory()

    @uncollected()
    def digest(self) -> int:
        """The first one after `apply` may use hashes from the step, so take it before the loop runs again."""
        return self._named((self._moments or self.device).digest(self.state.digested()))

    def check_digest(self) -> int:
        """As `digest`, but it reads every byte, since the script may have run."""
        if self._moments:
            self._moments.forget()
        return self.check_before_step()

    def check_before_step(self) -> int:
        """It sees all that the script has done, but trusts tripwires: see moment_hashes.py."""
        if self._moments:
            self._moments.note_script()
        if self.early and self.early.has_undone_a_change():
            return self.digest() ^ 1 or 2  # any other digest has the change refused, if a version late
        return self.digest()

    def workplaces(self) -> Workplaces:
        return (workplace(self._parameters),)

    def has_overflowed(self) -> bool:
        return self._overflow.has_overflowed()

    def goes_by(self, digest: int) -> bool:
        """Whether a trainer of another kind has that digest for this state. If so, this one now has too."""
        if is_same := self._has_digest(digest):
            self._aliases = {}
            self._aliases = {self.digest(): digest}
        return is_same

    def _has_digest(self, digest: int) -> bool:
        return digest in digests_of(self.state.digested())

    def _named(self, digest: int) -> int:
        return self._aliases.get(digest, digest) or 1

    def refuse_scripts_change(self) -> NoReturn:
        """A digest cannot tell a script's change from a flipped bit, so both raise."""
        self.state.form.check_trained()
        self._settings.refuse_change()
        self.state.buffers.refuse_written_buffer()
        raise HeadraceError(CHANGED)

    def require_gradient(self) -> None:
        """Raises unless a trained parameter has a gradient, whether from `backward` or set by hand."""
        self._stray_scalers.refuse()
        if not self._has_gradient():
            self.refuse_no_gradient()

    def has_had_gradient(self) -> bool:
        """An update, a load or an error may have cleared it between the loop's `backward` and its `step`."""
        return self.has_dropped_gradient or self._has_gradient()

    def refuse_no_gradient(self) -> NoReturn:
        self.state.form.check_trained()  # these two name likelier causes
        self.state.form.check_entries()
        raise HeadraceError(
            "No trained parameter has a gradient: call loss.backward() before trainer.step, or "
            "trainer.skip() in its place. Each step sets every .grad to None, so after replaying a CUDA "
            "graph, assign the captured gradient tensors to .grad again."
        )

    def refuse_unshared_change(self) -> None:
        """Between batches. These two are not in the digest, as a forward pass may change them."""
        self.state.extras.refuse_change()
        self.state.buffers.refuse_changed_statistic()

    def is_mid_gradient(self) -> bool:
        """Whether a forward or backward pass may have run since the gradients were last cleared."""
        return self._has_gradient() or _autograd_position() != self._cleared_at

    def note_pass(self) -> None:
        """The loop has worked on a batch. Autograd knows nothing of a pass that only moved a statistic."""
        if self.state.buffers.first_changed():
            self._cleared_at = (0, 0)

    def _has_gradient(self) -> bool:
        return any(parameter.grad is not None for parameter in self._gradients.parameters)

    @property
    def trained_parameters(self) -> list[torch.Tensor]:
        return [*self._gradients.parameters]

    def trace_hooks(self, recorder: Recorder) -> None:
        self._stream.recorder = recorder

    def begin_gradient(self, sink: GradientSink | None) -> None:
        self._stream.begin(sink)
        if self.early and sink:
            self.early.loop_computes()

    def poll_hooks(self) -> bool:
        """Announce the hooks' copies that have reached the host. Returns whether any is still under way.

        On a GPU, hooks run long before their gradients exist. So call this in a loop before anything else
        waits for the backward pass, or nothing is sent until that ends.
        """
        return self._stream.poll()

    @uncollected()
    def write_gradient(self, vector: NDArray[Any], samples: int) -> bool:
        self.state.form.check_trained()
        self.state.form.check_strides()
        if not self._has_submitted:  # most such changes are made by the first forward pass
            self.state.form.check_entries()
            self._has_submitted = True
        with np.errstate(all="ignore"), self.costs.timing(self._stream.why_late()):
            return self._write_statistics(vector, samples, self._stream.finish(vector, samples))

    def _write_statistics(self, vector: NDArray[Any], samples: int, is_finite: bool) -> bool:
        return is_finite and self.state.buffers.write(vector[self._gradients.elements :], samples)

    @uncollected()
    def gradient_stands(self) -> bool:
        return self._stream.stands()

    def is_gradient_finite(self) -> bool:
        grads = (parameter.grad for parameter in self._gradients.parameters)
        return all_finite([grad for grad in grads if grad is not None])

    def close(self) -> None:
        self._stream.close()
        self._overflow.close()
        self.drop_copy()
        if self.early:
            self.early.close()

    @contextmanager
    def sparing_graphs(self) -> Iterator[None]:
        """Updates in here do not make a backward pass from before raise. Its gradient must not be used."""
        with ExitStack() as stack:
            for tensor in (*self._parameters, *self._model.buffers()):
                if not tensor.is_inference():
                    stack.enter_context(torch.autograd.grad_mode._unsafe_preserve_version_counter(tensor))
            yield

    def discard(self) -> None:
        self._stream.discard()
        self._clear_gradients()
        self.state.revert()

    def mean_ready(self, token: int, vector: NDArray[Any], ranges: list[tuple[int, int]]) -> None:
        """These ranges of the mean's elements are in place. A new token voids all work under the last."""
        if self.early:
            self.early.mean_ready(token, vector, ranges)
        self._gradients.mean_ready(token, vector, ranges)

    @property
    def exposes_mean(self) -> bool:
        if self._stepping.hides_mean:  # `before_step` is there to write, which is faster in a copy
            return self._hooks.before is None and self._stepping.sweeps_between(self._hooks)
        return not self.device.pins

    @uncollected()
    def apply(
        self, vector: NDArray[Any], loss: float, token: int = 0, decision: Decision | None = None
    ) -> None:
        """What was stepped ahead is used only if `token` is the last that `mean_ready` got, and not 0."""
        try:
            self.update_under_way = decision
            self._apply(vector, loss, token, decision)
        finally:
            self.update_under_way = None
            self._copy.tensors.complete()  # if it raised before its step, the script may write to them next

    def _apply(self, vector: NDArray[Any], loss: float, token: int, decision: Decision | None) -> None:
        state, guard = self.state, UNGUARDED
        state.form.check_strides()
        if self._moments:
            guard = self._guard_of(self._moments, token)
        self._overflow.begin_update()
        self._stepping.adopt()
        state.buffers.advance(vector, decision.maxima if decision else ())
        self.discard()
        # The trial sees neither hooks nor later steps, so what they draw must be alike on every replica.
        seed = checksum(vector[:: len(vector) // SEED_ELEMENTS + 1].tobytes(), float(loss).hex().encode())
        self._stepping.generator.manual_seed(seed)
        with applying(decision), self._gradients.applying(token, decision):
            self._stepping.step_optimizer(vector, self._hooks, guard)
            self._clear_gradients()
            self._stepping.step_scheduler(loss)
        if self.early:
            self.early.prepare()
        state.form.note_strides()  # a step hook may assign to a weight's `.data`
        state.check_code()
        self._settings.refuse_unsaved_state()
        if state.average:
            state.average.update()
        state.settle()  # a step hook may have written to a buffer

    def _guard_of(self, moments: MomentHashes, token: int) -> StepGuard:
        script_runs = bool(self.state.extras.settled)
        if self._repeating is not None:
            moments.forget()
            return RepeatingStep(self._repeating, moments, script_runs)
        return CopyingStep(self._copy.tensors, moments, self.early, token, not self.early, script_runs)

    def note_trial_step(self) -> None:
        """Only in the trial has the optimizer all of its state before the first batch."""
        self._stepped_forms = self._copy.forms()

    def reserve_copy(self, on_host: bool) -> None:
        """Decides where an accelerator's state is copied to, and takes that memory now."""
        moments = _bytes_away(self._stepped_forms) - _bytes_away(self._copy.forms())
        gradients = sum(local(each).nbytes for each in self._gradients.parameters)
        self._copy.tensors.reserve(self._stepped_forms, gradients + moments, on_host)

    @uncollected()
    def keep_copy(self) -> None:
        self._base_hashes = self._moments.checked if self._moments else {}
        self._copy.renew(is_owed=self._may_sweep)

    def drop_copy(self) -> None:
        self._copy.drop()

    def put_back(self, but: Container[int] = ()) -> None:
        self.state.form.check_trained()
        self._before_change()
        self._copy.put_back(but)
        self._overflow.undo_update()
        self.state.revert()
        self.state.settle()
        self.state.form.note_strides()

    @uncollected()
    def repeat(self, vector: NDArray[Any], loss: float, decision: Decision | None = None) -> None:
        """The copy has no buffer with `persistent=False`, so those stay as they are now."""
        with unsaved_buffers.put_back(self._model) if self._hooks else nullcontext():
            self.put_back(but=(spared := self._spared_in_a_repeat()))
            if self._moments:
                self._moments.presume((each.tensor, each.hash_of_copy) for each in spared.values())
            # I3: damage from before the copy was taken would confirm itself.
            if decision and decision.base_state and self.digest() != decision.base_state:
                raise StateChanged
            with optimizing.hooks_suspended(self._optimizer), self._settings.repeating():
                try:
                    self._repeating = spared
                    self.apply(vector, loss, 0, decision)
                finally:
                    self._repeating = None
        self.state.extras.revert()  # it may lie in attributes that went back with such a buffer

    def _spared_in_a_repeat(self) -> dict[int, Spared]:
        """Nothing, if any of the script's code would run before the step, and could look at the tensors."""
        if not (self._moments and self._may_sweep) or self._hooks or self.state.extras.settled:
            return {}
        if not optimizing.has_stock_step(self._optimizer):
            return {}
        return to_spare(self._copy.copied(), self._base_hashes, self._moments.checked)

    def why_not_reproducible(self) -> str:
        return why_not_reproducible(self._optimizer)

    def start(self) -> None:
        """Before any version: keep what was set, loaded or fitted, but not a warm-up's gradient."""
        self.state.form.check_entries()
        self.state.form.check_strides()
        self.state.settle()
        self.discard()
        self._settings.start()
        self._overflow.start()

    def save(self) -> Bytes | bytes:
        self.state.form.check_entries()
        return snapshot.dumps(self.state.tree())

    def hold(self) -> Bytes | bytes | HeldState:
        """As `save`, for this replica's own `load` alone."""
        self.state.form.check_entries()
        return HeldState.of(tree := self._saved_tree()) or file_of(tree)

    def _saved_tree(self) -> Any:
        return self.state.tree()

    def begin_save(self, share: Share, room: Bytes) -> Saving:
        self.state.form.check_entries()
        return self._saving_of(self.state.tree(reads=MOST_READS), share, room)

    def begin_giving(self, kind: WeightsKind, room: Bytes) -> Saving:
        self.state.form.check_entries()
        return self._saving_of(snapshot.weights_alone(self.state.tree(reads=MOST_READS), kind), WHOLE, room)

    def _saving_of(self, tree: dict[str, Any], share: Share, room: Bytes) -> Saving:
        return DeviceSaving.of(tree, share, room) or ShareCopy(snapshot.image(tree), share, room)

    def load(self, data: Bytes | bytes | HeldState) -> None:
        if self.early:  # the memory's budget has one room for the spares and for a snapshot
            self.early.free()
        self.state.load(data, self._read, self._before_change)
        if not self._stepping.hyperparameters.are_in_force:
            try:
                self._settings.try_adopting()
            finally:
                self.state.load(data, self._read, self._before_change)
        self._overflow.accept()
        _return_freed_memory()

    def load_tree(self, tree: dict[str, Any]) -> None:
        """One from `state.tree`, with parts of a saved state in place of its own."""
        self.load(snapshot.dumps(tree))

    def require_step(self) -> None:
        """For moments that were fitted to this script: raises unless it can step from them."""
        optimizing.add_missing_moments(self._optimizer)
        saved = self.save()
        try:
            self._settings.try_adopting()
        finally:
            self.load(saved)

    def read_once(self, nbytes: int, read_into: Callable[[Bytes], None]) -> Bytes:
        """A file to load. A team has one copy of it, which its captain reads."""
        read_into(room := np.empty(nbytes, np.uint8))
        return room

    def copy_once(self, path: Path) -> BinaryIO:
        """Likewise, for a library that reads only files: a copy in memory."""
        with ExitStack() as on_error, path.open("rb") as file:
            copy = on_error.enter_context(open(memory_files.create("headrace-weights"), "wb"))
            shutil.copyfileobj(file, copy)
            copy.flush()
            on_error.pop_all()
        return copy

    def _find_device(self) -> Device:
        refuse_sharded(self._model)
        return device_of(self._parameters)

    def _read(self, data: Bytes | bytes | HeldState, like: Any) -> Any:
        return data.loads(like) if isinstance(data, HeldState) else state_of(data, like)

    def _before_change(self) -> None:
        """Drops all that was worked out from the present state."""
        if self.early:
            self.early.void()
        if self._moments:
            self._moments.forget()
        self._stream.discard()
        self._clear_gradients()

    def _clear_gradients(self) -> None:
        self.has_dropped_gradient = self.has_had_gradient()
        self._stepping.clear_gradients()
        self._stray_scalers.scaled.clear()
        self._cleared_at = _autograd_position()


def _bytes_away(forms: list[Form]) -> int:
    return sum(form.nbytes for form in forms if form.device.type != "cpu")


def _return_freed_memory() -> None:
    """A load frees tensors of several times the model's size, whose pages glibc's malloc would keep."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def _autograd_position() -> tuple[int, int]:
    """Changes whenever autograd records an operation. It counts those for each thread apart."""
    return threading.get_ident(), torch._C._autograd._get_sequence_nr()
