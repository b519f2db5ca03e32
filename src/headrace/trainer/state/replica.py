"""A PyTorch model, optimizer and scheduler as one replica of a version (see `interfaces.Replica`).

The vector is the gradients (`gradients.py`), then each buffer's change (`buffers.py`). Replicas run
the optimizer themselves, so the constructor first puts it to a trial (`optimizer/trial.py`).
"""

import copy
import ctypes
import logging
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import ReduceLROnPlateau

from headrace.core.chunks import Share
from headrace.core.columns import Bytes, checksum
from headrace.core.errors import HeadraceError
from headrace.core.layout import ModelSpec
from headrace.core.measures import Maxima
from headrace.core.records import Decision
from headrace.core.trace import Recorder
from headrace.protocol.replica.replica import KEEPS_CHANGING, MAX_CHANGES_IN_A_ROW
from headrace.storage import snapshot
from headrace.trainer.cuda.gpu import device_of
from headrace.trainer.gradients.streaming import GradientStream
from headrace.trainer.interfaces import GradientSink
from headrace.trainer.optimizer import optimizing
from headrace.trainer.optimizer.ahead import AheadStepper, check_fitness
from headrace.trainer.optimizer.progress import applying
from headrace.trainer.optimizer.settings import ScriptSettings
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.state import hook_check, takeover
from headrace.trainer.state.average import WeightAverage
from headrace.trainer.state.buffers import Buffer, Extreme, persistent_buffers, reserve_changes, set_by_hand
from headrace.trainer.state.passes import PassWatch
from headrace.trainer.state.saving import ShareCopy
from headrace.trainer.state.structure import Structure
from headrace.trainer.state.writes import Writes

log = logging.getLogger(__name__)

SEED_ELEMENTS = 256
MOST_READS = 16
WEIGHTS_CHANGED = (
    "The weights or the optimizer's state were changed outside trainer.step, which cannot take effect: make "
    "that change in an optimizer's step hook, or before the loop. To use other weights for a while, as for "
    "a validation, load them into a copy of the model."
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
        checks_hooks: bool = False,
        restart_schedule: int = 0,
    ) -> None:
        """With `checks_hooks`, the first update shows whether step hooks are reproducible: hook_check.py."""
        _check_arguments(model, optimizer, scheduler, clip_norm)
        if step_ahead:
            check_fitness(optimizer, [*model.parameters(), *model.buffers()], clip_norm)
        self._model, self._optimizer, self._scheduler = model, optimizer, scheduler
        self._clip_norm, self._ema_decay = clip_norm, ema_decay
        optimized = optimizing.parameters_of(optimizer)
        self._optimized = len(optimized)
        # A file has its tensors in C order, and an export needs these to give the moments their weights'.
        layouts = [[[*p.shape], [*torch.empty_like(p, device="meta").stride()]] for p in optimized]
        self._saved_layouts = {} if all(p.is_contiguous() for p in optimized) else {"layouts": layouts}
        self._frozen = [p for p in optimized if not p.requires_grad]
        trained = list(dict.fromkeys(p for p in optimized if p.requires_grad))
        inside: dict[Tensor, None] = dict.fromkeys(model.parameters())
        self._outside = [p for p in optimized if p not in inside]
        self._parameters = [*inside, *self._outside]
        self.device = device_of(self._parameters)
        sparse, halved = optimizing.wanting_sparse(optimizer), wire_dtype == "bfloat16"
        self._gradients = self.device.gradients(trained, sparse, halved)
        self._stream = GradientStream(self._gradients, partial(self.device.writer, self._gradients))
        self._constants = [buffer for buffer in model.buffers() if buffer.layout is not torch.strided]

        self._buffers: list[tuple[Buffer, slice]] = []
        elements = self._gradients.elements
        for buffer in persistent_buffers(model, narrow=self._gradients.dtype == np.float32):
            self._buffers.append((buffer, slice(elements, elements + buffer.elements)))
            elements += buffer.elements
        self._extremes = [buffer for buffer, _ in self._buffers if isinstance(buffer, Extreme)]
        self.passes = PassWatch(model, [buffer for buffer, _ in self._buffers])
        self._average = None if ema_decay is None else WeightAverage(model, trained, ema_decay)
        # Extra state cannot be averaged, so only an update may change it: see `check_extra_state`.
        self._extras = {
            module: copy.deepcopy(module.get_extra_state())
            for module in model.modules()
            if type(module).set_extra_state is not nn.Module.set_extra_state
        }

        self._names, self._has_submitted = set(model.state_dict()), False
        self._modules = snapshot.module_metadata(model.state_dict())
        self._identities, self._checks_hooks = _identities(model), checks_hooks
        self._code = self._unsaved_code(saved={*self._parameters, *model.buffers()})
        self._cleared_at, self._is_taken_over = _autograd_position(), False
        place = {parameter: number for number, parameter in enumerate(self._parameters)}
        grouped = [[(place[p], p.requires_grad) for p in group["params"]] for group in optimizer.param_groups]
        kinds = [type(optimizer).__name__, ema_decay is not None]
        self._structure = Structure(model, self._outside, [grouped, kinds])
        self.state_bytes = self._changes = 0
        self.ahead = AheadStepper(optimizer, self._gradients) if step_ahead else None
        double = self._gradients.dtype == np.float64
        self._stepping = Stepping(
            model,
            optimizer,
            scheduler,
            self._parameters,
            self._gradients,
            clip_norm,
            ema_decay,
            restart_schedule,
        )
        self._settings = ScriptSettings(self, self._stepping)
        self._settings.take()
        if self.ahead and not optimizing.steps_each_alone(optimizer):
            log.warning(
                "%s is not PyTorch's own, so it is stepped whole, not ahead", type(optimizer).__name__
            )
            self.ahead.close()
            self.ahead = None
        self.steps_ahead = self.ahead is not None
        self.spec = ModelSpec(
            elements,
            "float64" if double else "float32",
            self._settings.fingerprint,
            self._gradients.pairs,
            self._structure.digest,
            self._settings.description,
        )
        self._strides = self._present_strides()
        self._gradients.release_copy()
        _return_freed_memory()

    def digest(self) -> int:
        """The first one after `apply` may use hashes from the step, so take it before the loop runs again."""
        if self.ahead:
            return self.ahead.digest(self.digested, trusting=False) or 1
        return self.device.digest(self.digested()) or 1

    def check_digest(self) -> int:
        """Good enough to submit a gradient or to `apply`, but not to save.

        It reads every weight. A replica that steps ahead may miss a change to the optimizer's state here,
        but that change is then either undone by `apply`, or makes it raise `StateChanged`.
        """
        if self.ahead:
            return self.ahead.digest(self.digested, trusting=True) or 1
        return self.digest()

    def refuse_scripts_change(self) -> None:
        """A reload mends a flipped bit. It would only undo a script's change, and training with it."""
        self._settings.refuse_change()
        if self._writes.are_the_scripts():
            raise HeadraceError(WEIGHTS_CHANGED)
        self._changes += 1
        if self._changes >= MAX_CHANGES_IN_A_ROW:  # however much training got done between them
            raise HeadraceError(KEEPS_CHANGING)

    def digested(self) -> list[Any]:
        settled = [buffer.settled for buffer, _ in self._buffers]
        model = [*self._parameters, *settled, *self._constants, *self._extras.values()]
        average = self._average and self._average.state(self._structure)
        return [self._structure.saved_digest, model, self._stepping.state(), average]

    def new_records(self) -> Maxima:
        """Of the model's running extremes, those that are no longer the version's."""
        return tuple(record for extreme in self._extremes for record in extreme.records())

    def averaged(self) -> dict[str, Any]:
        weights = self._structure.as_own(snapshot.averaged_entries(self._state()))
        weights.update({name: v.detach().clone() for name, v in weights.items() if isinstance(v, Tensor)})
        return weights

    def require_gradient(self) -> None:
        """Raises unless a trained parameter has a gradient, whether from `backward` or set by hand."""
        if not self._has_gradient():
            self._check_trained()  # these two name likelier causes
            self._check_entries()
            raise HeadraceError(
                "No trained parameter has a gradient: call loss.backward() before trainer.step, or "
                "trainer.skip() in its place. Each step sets every .grad to None, so after replaying a CUDA "
                "graph, assign the captured gradient tensors to .grad again."
            )

    def check_extra_state(self) -> None:
        """Raises if a module's extra state is not the version's, to which every update would put it back."""
        for module, extra in self._extras.items():
            if snapshot.digest(module.get_extra_state()) != snapshot.digest(extra):
                raise HeadraceError(
                    f"The extra state of a {type(module).__name__} changed outside trainer.step, and cannot "
                    "be averaged over trainers: keep that value in a buffer, or change it in a step hook."
                )

    def before_new_loop(self, holds_batches: bool) -> None:
        """Any batches that the last loop was handed, and did not step, are about to be put back."""
        if holds_batches and not self._has_submitted:  # a look at the data, whatever that look computed
            if not self._has_gradient():
                self.check_nothing_fitted()
        elif not (holds_batches and self.is_mid_gradient()):
            self.check_extra_state()
            self.keep_set_buffers()
        if holds_batches:
            self.end_batch(is_stepped=False)

    def keep_set_buffers(self) -> None:
        """Between batches: what the script has set waits for a gradient that counts, however many miss.

        It is in no digest or save until then, and an update or its hooks never see it.
        """
        for buffer in set_by_hand([buffer for buffer, _ in self._buffers]):
            buffer.keep()

    def reserve_set_buffers(self) -> None:
        """While the loop holds a batch, before anything that may put the buffers back to the version's."""
        reserve_changes([buffer for buffer, _ in self._buffers])

    def note_set_buffers(self) -> Callable[[], None]:
        """Returns what sets them again, once updates have put them back."""
        buffers = set_by_hand([buffer for buffer, _ in self._buffers])
        changes = [buffer.change_by_hand() for buffer in buffers]

        def show_again() -> None:
            for buffer, change in zip(buffers, changes, strict=True):
                buffer.show_again(change)

        return show_again

    def end_batch(self, is_stepped: bool) -> bool:
        """Returns whether the gradient lacked a change that the script meant to last, so must not count."""
        self.reserve_set_buffers()
        return sum(buffer.end_batch(is_stepped) for buffer, _ in self._buffers) > 0

    def drop_set_buffers(self, are_carried: bool) -> None:
        """A gradient has carried them. If it was refused instead, only one that was the cause is dropped."""
        for buffer, _ in self._buffers:
            buffer.drop_kept(are_carried)

    def check_nothing_fitted(self) -> None:
        """Raises if the script has changed buffers for a batch that is put back, so that this would be lost.

        A buffer that moves with every version is the forward pass's own, and goes back without a word.
        """
        self.check_extra_state()
        changed = set_by_hand([buffer for buffer, _ in self._buffers])
        if names := [buffer.name for buffer in changed if not (buffer.is_moving and self._has_submitted)]:
            raise HeadraceError(
                f"The buffer {names[0]} was changed with no step to share that change, so it would be lost: "
                "set it while no batch is outstanding, as after trainer.skip(), or let a RunningNorm fit "
                "the statistics. If a forward pass changed it, call model.eval() for that pass."
            )

    def is_mid_gradient(self) -> bool:
        """Whether a forward or backward pass may have run since the gradients were last cleared."""
        return self._has_gradient() or _autograd_position() != self._cleared_at

    def _has_gradient(self) -> bool:
        return any(parameter.grad is not None for parameter in self._gradients.parameters)

    def trace_hooks(self, recorder: Recorder) -> None:
        self._stream.recorder = recorder

    def begin_gradient(self, sink: GradientSink | None) -> None:
        self._stream.begin(sink)

    def poll_hooks(self) -> bool:
        """Announce the hooks' copies that have reached the host. Returns whether any is still under way.

        On a GPU, hooks run long before their gradients exist. So call this in a loop before anything else
        waits for the backward pass, or nothing is sent until that ends.
        """
        return self._stream.poll()

    def write_gradient(self, vector: NDArray[Any], samples: int) -> bool:
        self._check_trained()
        self._check_strides()
        if not self._has_submitted:  # most such changes are made by the first forward pass
            self._check_entries()
            self._has_submitted = True
        with np.errstate(all="ignore"):
            finite = self._stream.finish(vector, samples)
            return finite and all(buffer.write(vector[place], samples) for buffer, place in self._buffers)

    def gradient_stands(self) -> bool:
        return self._stream.stands()

    def close(self) -> None:
        self._stream.close()
        self.passes.switch(False)
        if self.ahead:
            self.ahead.close()

    @contextmanager
    def sparing_graphs(self) -> Iterator[None]:
        """Updates in here do not make a backward pass from before raise. Its gradient must not be used."""
        with ExitStack() as stack:
            for tensor in (*self._parameters, *self._model.buffers()):
                if not tensor.is_inference():
                    stack.enter_context(torch.autograd.grad_mode._unsafe_preserve_version_counter(tensor))
            yield
            is_written = self._writes.are_counted()
        if not is_written:  # putting the counts back is no write of the script's
            self._writes.recount()

    @contextmanager
    def taken_from(self, thread: threading.Thread) -> Iterator[None]:
        """Updates and loads in here come out right, although that thread may use the model: takeover.py."""
        with takeover.holding_back(thread, self._model):
            try:
                self._is_taken_over = True
                yield
            finally:
                self._is_taken_over = False

    def _move(self, move: Callable[[], None]) -> None:
        if not self._is_taken_over:
            return move()
        before = snapshot.dumps(self._state(reads=MOST_READS))
        with self.sparing_graphs():
            takeover.until_repeated(move, partial(self._load, before), self.digest)

    def discard(self) -> None:
        self._go_back_to_version()
        self._show_set_buffers()

    def _show_set_buffers(self) -> None:
        for buffer, _ in self._buffers:
            buffer.show_kept()

    def _go_back_to_version(self) -> None:
        self._stream.discard()
        self._clear_gradients()
        for buffer, _ in self._buffers:
            buffer.revert()
        for module, extra in self._extras.items():
            module.set_extra_state(copy.deepcopy(extra))

    def mean_ready(self, token: int, vector: NDArray[Any], ranges: list[tuple[int, int]]) -> None:
        """These ranges of the mean's elements are in place. A new token voids all work under the last."""
        if self.ahead:
            self.ahead.mean_ready(token, vector, ranges)

    def apply(
        self, vector: NDArray[Any], loss: float, token: int = 0, decision: Decision | None = None
    ) -> None:
        """What was stepped ahead is used only if `token` is the last that `mean_ready` got, and not 0."""
        apply = partial(self._apply, vector, loss, token, decision)
        checks = self._checks_hooks and not self.ahead and any(optimizing.step_hook_tables(self._optimizer))
        if checks and not self._is_taken_over:
            self._apply_checking_hooks(apply)
        else:
            self._move(apply)
        self._checks_hooks = False

    def _apply_checking_hooks(self, apply: Callable[[], None]) -> None:
        def digest() -> int:
            gradients, buffers = [p.grad for p in self._parameters], [b.current for b, _ in self._buffers]
            return self.device.digest([self.digested(), gradients, buffers])

        before = self.save()
        with hook_check.noting_readers(self._optimizer, digest) as only_read:
            apply()
        if all(only_read.values()):
            return
        first = self.digest()
        self.load(before)
        # A hook that writes may need what one that only reads has just put by for it.
        with suppress(Exception), hook_check.without_readers(self._optimizer, only_read):
            apply()
        if self.digest() != first and any(only_read.values()):
            self.load(before)
            apply()
        if self.digest() != first:
            self.load(before)
            raise HeadraceError(hook_check.NOT_REPRODUCIBLE)

    def _apply(self, vector: NDArray[Any], loss: float, token: int, decision: Decision | None) -> None:
        self._check_strides()
        has_grown = self._stepping.adopt()
        if self.ahead:
            if has_grown:
                self.ahead.void()
            self.ahead.finish(vector, token)
        for buffer, place in self._buffers:
            buffer.advance(vector[place])
        for extreme in self._extremes:
            extreme.take_records(decision.maxima if decision else ())
        self._go_back_to_version()
        # The trial sees neither hooks nor later steps, so what they draw must be alike on every replica.
        seed = checksum(vector[:: len(vector) // SEED_ELEMENTS + 1].tobytes(), float(loss).hex().encode())
        with optimizing.random_numbers_from(seed), applying(decision):
            if self.ahead:
                self.ahead.flip(user_code_follows=self._scheduler is not None or bool(self._extras))
            else:
                self._stepping.step_optimizer(vector)
                self._clear_gradients()
            with self.ahead.watching() if self.ahead else nullcontext():
                self._stepping.step_scheduler(loss)
        self._strides = self._present_strides()  # a step hook may assign to a weight's `.data`
        self.check_code()
        if self._average:
            self._average.update()
        self.settle()  # a step hook may have written to a buffer, to keep an average of the weights
        self._show_set_buffers()

    def start(self) -> None:
        """Before any version: keep what was set, loaded or fitted, but not a warm-up's gradient."""
        self._check_entries()
        self._check_strides()
        if self.ahead:
            self.ahead.void()
        self.settle()
        self.discard()
        self._settings.start()

    def save(self) -> bytes:
        self._check_entries()
        return snapshot.dumps(self._state())

    def begin_save(self, share: Share, room: Bytes) -> ShareCopy:
        self._check_entries()
        return ShareCopy(snapshot.image(self._state(reads=MOST_READS)), share, room)

    def load(self, data: Bytes | bytes) -> None:
        self._move(partial(self._load, data))
        if not (self._stepping.hyperparameters.are_in_force or self._is_taken_over):
            try:
                self._settings.try_adopting()
            finally:
                self._load(data)
        _return_freed_memory()

    def _load(self, data: Bytes | bytes) -> None:
        self._check_trained()
        own = self._state()
        # Weights are copied into place, so a GPU need not hold them twice.
        own["model"] = {name: v for name, v in own["model"].items() if not isinstance(v, nn.Parameter)}
        # The state may be of another scheduler, whose functions this script lacks.
        own["scheduler"] = snapshot.Lenient(None if self._scheduler is None else self._scheduler.state_dict())
        state = snapshot.loads(data, like=own)
        is_alike = isinstance(state, dict) and state.keys() ^ own.keys() <= {"layouts", "modules"}
        if not is_alike:
            raise ValueError("the saved state is of another model or optimizer")
        if self._structure.follow(state):  # `like` is looked up by the saved names
            return self._load(data)
        self._stepping.check(state)
        if self.ahead:
            self.ahead.void()
        self._go_back_to_version()
        self._structure.load(state["model"])
        for parameter, value in zip(self._outside, state["outside"], strict=True):
            parameter.detach().copy_(value)
        self._stepping.load(state)
        if self._average:
            self._average.load(state["average"])
        self.settle()
        self._show_set_buffers()

    def _check_trained(self) -> None:
        optimized = sum(len(group["params"]) for group in self._optimizer.param_groups)
        if optimized != self._optimized or any(p.grad is not None and p.requires_grad for p in self._frozen):
            raise HeadraceError(
                "The set of trained parameters changed: add and unfreeze them all before making the Trainer."
            )

    def _check_entries(self) -> None:
        """No new replica could load a state with other entries, or one that its digest does not describe."""
        if changed := self._names.symmetric_difference(self._model.state_dict()):
            raise HeadraceError(
                f"The model's state_dict gained or lost {min(changed)}: create it before making the Trainer, "
                "or register it with persistent=False."
            )
        if _identities(self._model) != self._identities:
            raise HeadraceError(
                "The model's parameters were replaced, moved or converted: do that before making the "
                "optimizer and the Trainer."
            )

    def _present_strides(self) -> list[tuple[int, ...]]:
        return [parameter.stride() for parameter in self._gradients.parameters]

    def _check_strides(self) -> None:
        """A fused step takes it on trust that a weight and its moments lie in the same order."""
        if self._present_strides() != self._strides:
            raise HeadraceError(
                "The model's parameters were converted to another memory format: do that before making the "
                "Trainer."
            )

    def _unsaved_code(self, saved: set[Tensor] | None = None) -> list[Any]:
        groups = [{k: v for k, v in group.items() if k != "params"} for group in self._optimizer.param_groups]
        extras = [module.get_extra_state() for module in self._extras]
        schedule = None if self._scheduler is None else self._scheduler.state_dict()
        return snapshot.local_values([groups, schedule, extras], saved)

    def check_code(self) -> None:
        """A reader takes functions from its own script, which has them as they were at the start."""
        if self._unsaved_code() != self._code:
            raise HeadraceError(
                "A function or a dtype in the state of the model, optimizer or scheduler was replaced, which "
                "a checkpoint cannot hold without pickling: keep a number, a string or an Enum there, and "
                "choose by that."
            )

    def _state(self, reads: int = 1) -> dict[str, Any]:
        """Of the version, even between a forward pass and its step, which it leaves undisturbed.

        A trainer may be closed while another thread is in that pass, so a save reads again if it got between.
        """
        passing = {module: module.get_extra_state() for module in self._extras}
        passing = {module: copy.deepcopy(extra) for module, extra in passing.items()}
        for left in reversed(range(reads)):
            model, is_undisturbed = self._read_entries()
            if not left or is_undisturbed():
                break
        for module, extra in passing.items():
            module.set_extra_state(extra)
        return {
            "structure": self._structure.saved_digest,
            "model": self._structure.as_saved(model),
            "modules": self._modules,
            "outside": self._outside,
            "average": self._average and self._average.state(self._structure),
            **self._stepping.state(),
            **self._saved_layouts,
        }

    def _read_entries(self) -> tuple[dict[str, Any], Callable[[], bool]]:
        for module, extra in self._extras.items():
            module.set_extra_state(copy.deepcopy(extra))
        homes = [(buffer.current, buffer) for buffer, _ in self._buffers]
        settled = {id(current): buffer.settled for current, buffer in homes}
        model = {
            name: settled.get(id(value), value) if isinstance(value, Tensor) else copy.deepcopy(value)
            for name, value in self._model.state_dict(keep_vars=True).items()
        }

        def is_undisturbed() -> bool:
            extras = [module.get_extra_state() for module in self._extras]
            same_extras = snapshot.digest(extras) == snapshot.digest([*self._extras.values()])
            return same_extras and all(buffer.current is current for current, buffer in homes)

        return model, is_undisturbed

    def settle(self) -> None:
        torch.clear_autocast_cache()  # inside autocast, the next pass would use casts of the old weights
        for buffer, _ in self._buffers:
            buffer.settle()
        self._extras = {module: copy.deepcopy(module.get_extra_state()) for module in self._extras}
        self._writes = Writes(self._parameters, self._optimizer)

    def _clear_gradients(self) -> None:
        self._stepping.clear_gradients()
        self._cleared_at = _autograd_position()

    def setting(self) -> list[Any]:
        # A CPU and a GPU round differently, even if the trial's few steps do not show it.
        places = [parameter.device.type for parameter in self._parameters]
        return [
            self._structure.digest,
            *(value and float(value) for value in (self._clip_norm, self._ema_decay)),
            places,
            *self._saved_layouts.values(),
            self._modules,  # replicas write shares of one file
        ]


def _return_freed_memory() -> None:
    """A load frees tensors of several times the model's size, whose pages glibc's malloc would keep."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def _autograd_position() -> tuple[int, int]:
    """Changes whenever autograd records an operation. It counts those for each thread apart."""
    return threading.get_ident(), torch._C._autograd._get_sequence_nr()


def _identities(model: nn.Module) -> list[tuple[int, torch.dtype, torch.device]]:
    return [(id(parameter), parameter.dtype, parameter.device) for parameter in model.parameters()]


def _is_sharded(model: nn.Module) -> bool:
    """By the classes' homes, since importing those is slow, and some builds of PyTorch lack them."""
    kinds = {kind for part in (*model.modules(), *model.parameters()) for kind in type(part).__mro__}
    return any(
        kind.__module__.startswith(("torch.distributed.fsdp", "torch.distributed.tensor")) for kind in kinds
    )


def _check_arguments(model: nn.Module, optimizer: Optimizer, scheduler: Any, clip_norm: float | None) -> None:
    if not isinstance(model, nn.Module) or not hasattr(optimizer, "param_groups"):
        raise TypeError("Pass a torch.nn.Module and then its optimizer.")
    if scheduler is not None and not all(
        hasattr(scheduler, m) for m in ("step", "state_dict", "load_state_dict")
    ):
        raise TypeError("Pass a scheduler that has step, state_dict and load_state_dict, or None.")
    if clip_norm is not None and not clip_norm > 0:
        raise ValueError("Pass a positive clip_norm, or None.")
    if isinstance(scheduler, ReduceLROnPlateau) and scheduler.mode == "max":
        raise HeadraceError(
            'ReduceLROnPlateau is given each version\'s loss, so mode="max" would cut the rate whenever the '
            'model learns: use mode="min", or Lightning\'s "monitor" to watch another metric.'
        )
    if optimizing.needs_closure(optimizer):
        raise HeadraceError(optimizing.NEEDS_CLOSURE)
    if _is_sharded(model):
        raise HeadraceError(
            "A model that is split over processes, as by FSDP or tensor parallelism, cannot work, since each "
            "trainer must hold all of it to go on when another dies: pass the model as it was before that."
        )
    if any(nn.parameter.is_lazy(t) or t.is_meta for t in (*model.parameters(), *model.buffers())):
        raise HeadraceError("The model has lazy or meta tensors: materialise it before making the Trainer.")
    if not any(parameter.requires_grad for parameter in optimizing.parameters_of(optimizer)):
        raise HeadraceError("The optimizer has nothing to train: give it parameters that require gradients.")
    if any(isinstance(m, nn.Embedding | nn.EmbeddingBag) and m.max_norm is not None for m in model.modules()):
        raise HeadraceError("An embedding's max_norm changes weights in the forward pass: set it to None.")
