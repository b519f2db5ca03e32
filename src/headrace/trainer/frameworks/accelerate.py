"""`headrace.Accelerator`: an Accelerate script's loop, in which `optimizer.step()` is a `Trainer`'s step.

Accelerate is kept to one process, and so sees to devices, precision and trackers alone. The optimizer and the
scheduler that `prepare` returns never step the real ones: the trainer does that, once for each version.
"""

import math
import os
import random
import zlib
from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau

from headrace.core.errors import HeadraceError
from headrace.trainer.frameworks import origin
from headrace.trainer.frameworks.turns import BarrierCount, SavedVersions
from headrace.trainer.loop.loader import Loader
from headrace.trainer.loop.trainer import Trainer
from headrace.trainer.optimizer.optimizing import NEEDS_CLOSURE, keeping_groups, load_optimizer, parameters_of
from headrace.trainer.optimizer.schedulers import parts_of
from headrace.transport.machine import MEETING_VARIABLE

try:
    from accelerate.optimizer import AcceleratedOptimizer
    from accelerate.scheduler import AcceleratedScheduler
    from accelerate.utils import set_seed

    from headrace.trainer.frameworks.accelerate_processes import AmongTrainers
except ImportError:
    raise HeadraceError("This needs Accelerate: run `pip install 'headrace[accelerate]'`.") from None


class Accelerator(AmongTrainers):
    """Takes the place of `accelerate.Accelerator`, and takes its arguments.

    `trainer_options` are those of `headrace.Trainer`, which is `self.trainer` once the loop has begun.
    """

    def __init__(
        self, *arguments: Any, trainer_options: Mapping[str, Any] | None = None, **options: Any
    ) -> None:
        self._trainer_options = dict(trainer_options or {})
        if "mesh" in self._trainer_options or MEETING_VARIABLE in os.environ:
            raise HeadraceError(
                "A team cannot train under Accelerate: use a plain loop or Lightning, or start lone trainers."
            )
        self._loss: Any = 0.0  # of the present batch
        self._has_left_gradient = False  # of the last `backward`
        self._is_schedule_owed = False  # a step was applied, and the script must step its scheduler next
        self._after_loading: ExitStack | None = None  # see `load_state`
        self._mark: origin.Mark | None = None
        self._saved_draws: set[int] = set()  # the random states that this process has saved
        self._models_at_first: list[Any] = []  # those that were prepared as the loop began
        if torch.cuda.is_available():
            torch.cuda.set_device(int(os.environ.get("LOCAL_RANK", 0)) % torch.cuda.device_count())
        super().__init__(self._trainer_options.get("run"), *arguments, **options)
        self._check_not_accumulating()

    def _check_not_accumulating(self) -> None:
        if self.gradient_accumulation_steps != 1:
            raise HeadraceError(
                "gradient_accumulation_steps cannot work, since a gradient is credited to one batch: ask "
                "for a larger batch, and call backward on parts of it."
            )

    def prepare(self, *objects: Any, device_placement: Any = None) -> Any:
        wrapped = [_PreparedLoader(self, each) if isinstance(each, Loader) else each for each in objects]
        return super().prepare(*wrapped, device_placement=device_placement)

    def prepare_optimizer(self, optimizer: Any, device_placement: Any = None) -> Any:
        if not isinstance(optimizer, _PreparedOptimizer):
            self._check_not_begun("optimizer")
            self._optimizers.append(optimizer := _PreparedOptimizer(self, optimizer))
        return optimizer

    def prepare_scheduler(self, scheduler: Any) -> Any:
        self._check_not_begun("scheduler")
        self._schedulers.append(prepared := _PreparedScheduler(self, scheduler))
        return prepared

    def backward(self, loss: Any, **options: Any) -> None:
        self._check_not_accumulating()  # it can be switched on at any time
        if self._has_left_gradient and not self._has_gradient():  # the script has thrown that one away
            self._loss = 0.0
        super().backward(loss, **options)
        self._has_left_gradient = self._has_gradient()
        self._loss = self._loss + loss.detach()

    def _has_gradient(self) -> bool:
        return any(p.grad is not None for each in self._optimizers for p in parameters_of(each.optimizer))

    def skip_first_batches(self, dataloader: Any, num_batches: int = 0) -> Any:
        """A stream goes on where it was, so it has nothing to skip."""
        is_stream = isinstance(dataloader, _PreparedLoader)
        return dataloader if is_stream else super().skip_first_batches(dataloader, num_batches)

    def save_state(self, output_dir: Any = None, *arguments: Any, **options: Any) -> Any:
        """Accelerate takes each trainer for the only process, so all of them would write at once."""
        naming = self.project_configuration
        folder = Path(self.project_dir or "", "checkpoints")
        if naming.automatic_checkpoint_naming and not self.is_main_process:
            naming.iteration += 1
            return folder / f"checkpoint_{naming.iteration - 1}"
        with self._taking_turns("saving"):
            if naming.automatic_checkpoint_naming:
                numbers = [path.name.removeprefix("checkpoint_") for path in folder.glob("checkpoint_*")]
                naming.iteration = max([naming.iteration, *(int(n) + 1 for n in numbers if n.isdecimal())])
            save = partial(super().save_state, output_dir, *arguments, **options)
            is_named = naming.automatic_checkpoint_naming
            if (
                place := self._save_unless_behind("saving", folder if is_named else output_dir, save)
            ) is None:
                return folder / f"checkpoint_{naming.iteration - 1}" if is_named else Path(output_dir)
        self._saved_draws.add(_random_state())
        return place

    def load_state(self, input_dir: Any = None, *arguments: Any, **options: Any) -> None:
        """Registered objects are loaded last. What they do to the real optimizer or scheduler is undone if
        the state is this run's own (see origin.py).

        A state has one trainer's random states. Any other is seeded by both those and its own, so trainers
        that were seeded apart stay apart, and none repeats the draws of an earlier job.
        """
        own = _random_state()
        with ExitStack() as stack:
            stack.enter_context(self._taking_turns("saving", writes=False))
            self._after_loading = stack if self._custom_objects else None
            try:
                super().load_state(input_dir, *arguments, **options)
            finally:
                self._after_loading = None
        if (loaded := _random_state()) not in self._saved_draws:
            set_seed(zlib.crc32(f"{own} {loaded}".encode()))

    def _check_not_begun(self, what: str) -> None:
        if self.trainer is not None:
            raise HeadraceError(
                f"Another {what} cannot take over once the loop has begun: prepare one scheduler for all "
                "phases, such as a SequentialLR, or stop the run and start it again with other settings."
            )

    def _make_trainer(self) -> Trainer:
        if len(self._optimizers) != 1 or len(self._schedulers) > 1:
            raise HeadraceError("Prepare one optimizer, and at most one scheduler, before the loop.")
        optimizer = self._optimizers[0].optimizer
        optimized = set(parameters_of(optimizer))
        self._models_at_first = [*self._models]
        if all(optimized.isdisjoint(model.parameters()) for model in self._models):
            raise HeadraceError("Prepare the optimizer's model before the loop.")
        models = [model for model in self._models if not optimized.isdisjoint(model.parameters())]
        # A registered module with weights is the script's own copy, such as an average.
        registered = [each for each in self._custom_objects if isinstance(each, torch.nn.Module)]
        for other in (*self._models, *(each for each in registered if not [*each.parameters()])):
            if _adds_state(other, models):
                models.append(other)
        model = models[0] if len(models) == 1 else torch.nn.ModuleList(models)
        scheduler = self._schedulers[0].scheduler if self._schedulers else None
        trainer = Trainer(model, optimizer, scheduler, scaler=self.scaler, **self._trainer_options)
        self._progress = BarrierCount(trainer._run, trainer.id)
        self._saved_versions = SavedVersions(trainer._run)
        self._mark = origin.mark_of(trainer._run, self._trainer_options)
        return trainer

    def _check_no_new_model(self) -> None:
        known = self._models_at_first
        if any(_adds_state(model, known) for model in self._models[len(known) :]):
            raise HeadraceError(
                "A module that is prepared once the loop has begun would be in no checkpoint: prepare it "
                "before the loop or, if it need not be saved, call module.to(accelerator.device) instead."
            )


class _PreparedLoader:
    def __init__(self, accelerator: Accelerator, loader: Loader) -> None:
        self._accelerator, self._loader = accelerator, loader

    def __iter__(self) -> Iterator[Any]:
        accelerator = self._accelerator
        accelerator.trainer = accelerator.trainer or accelerator._make_trainer()
        accelerator._refuse_after_waiting()
        accelerator._loops += 1
        try:
            for _, item in self._loader.with_batches(accelerator.trainer):
                accelerator._loss = 0.0
                yield item
                accelerator._refuse_after_waiting()
        finally:
            accelerator._loops -= 1


class _KnowingOrigin:
    """Marks a `state_dict` with its run (see origin.py), whether for `save_state` or for the script itself.

    The mark is an attribute, as a module's `_metadata` is. So it is saved, and plain PyTorch passes over it.
    """

    _accelerator: Accelerator
    _began_with: Any = None

    def state_dict(self) -> dict[str, Any]:
        state: Any = OrderedDict(super().state_dict())  # type: ignore[misc]
        if mark := self._accelerator._mark:
            state.headrace_origin = mark, self._began_with
        return state  # type: ignore[no-any-return]

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        mark, began_with = getattr(state_dict, "headrace_origin", (None, None))
        state: Any = dict(state_dict)
        accelerator, is_own = self._accelerator, False
        if accelerator.trainer is None:
            if is_own := origin.is_own(mark, accelerator._trainer_options):
                state = began_with
            self._began_with = origin.kept(state)
        if state is not None:
            super().load_state_dict(state)  # type: ignore[misc]
        if is_own and accelerator._after_loading:
            accelerator._after_loading.callback(self._way_back())

    def _way_back(self) -> Callable[[], None]:
        """What puts the real one back to its present state."""
        raise NotImplementedError


class _PreparedOptimizer(_KnowingOrigin, AcceleratedOptimizer):  # type: ignore[misc]
    def __init__(self, accelerator: Accelerator, optimizer: Any) -> None:
        with keeping_groups(optimizer):  # Accelerate moves the state to the device by loading it
            super().__init__(optimizer, accelerator.device_placement)
        self._accelerator = accelerator

    def _way_back(self) -> Callable[[], None]:
        return partial(load_optimizer, self.optimizer, origin.kept(self.optimizer.state_dict()))

    def step(self, closure: Any = None, *, metrics: Mapping[str, Any] | None = None) -> None:
        accelerator = self._accelerator
        if closure is not None:
            raise HeadraceError(NEEDS_CLOSURE)
        if accelerator.trainer and not isinstance(accelerator._loss, torch.Tensor):
            raise HeadraceError(
                "This step has no loss for the ledger and the scheduler: call accelerator.backward(loss) "
                "before it, in place of loss.backward()."
            )
        if accelerator.trainer is None:
            raise HeadraceError("This step has no batch from Headrace: loop over a prepared headrace.Loader.")
        accelerator._check_no_new_model()
        accelerator._refuse_after_waiting()
        has_plateau = any(isinstance(each.scheduler, ReduceLROnPlateau) for each in accelerator._schedulers)
        if accelerator._is_schedule_owed and not has_plateau:
            raise HeadraceError(
                "A scheduler is stepped with each version, even with step_scheduler_with_optimizer=False: "
                "give its lengths in versions, and call scheduler.step() after every optimizer.step()."
            )
        if accelerator._is_schedule_owed:  # one step only sets its best loss, so nothing has been cut yet
            raise HeadraceError(
                "ReduceLROnPlateau is stepped with each version's loss, so it cannot wait for an epoch or "
                "for another metric: call scheduler.step(loss) after every optimizer.step(), with a patience "
                'in versions, or use Lightning\'s "monitor".'
            )
        self._is_overflow = not accelerator.trainer.step(accelerator._loss, metrics=metrics).applied
        is_by_hand = bool(accelerator._schedulers) and not accelerator.step_scheduler_with_optimizer
        accelerator._is_schedule_owed = (has_plateau or is_by_hand) and not self._is_overflow


class _PreparedScheduler(_KnowingOrigin, AcceleratedScheduler):  # type: ignore[misc]
    def __init__(self, accelerator: Accelerator, scheduler: Any) -> None:
        super().__init__(scheduler, accelerator._optimizers)
        self._accelerator = accelerator

    def _way_back(self) -> Callable[[], None]:
        state = origin.kept(self.scheduler.state_dict())
        attributes = [(vars(part), dict(vars(part))) for part in parts_of(self.scheduler)]

        def go_back() -> None:
            self.scheduler.load_state_dict(state)  # for what is loaded in place
            for now, before in attributes:  # its own objects, which the script may hold too
                now.clear()
                now.update(before)

        return go_back

    def step(self, *arguments: Any, **options: Any) -> None:
        """The trainer has stepped the real one, and gives it nothing but, for a plateau, the loss."""
        given = [value for value in (*arguments, *options.values()) if value is not None]
        is_plateau = isinstance(self.scheduler, ReduceLROnPlateau)
        if given and not (is_plateau and len(given) == 1 and self._is_loss(given[0])):
            raise HeadraceError(
                f"{type(self.scheduler).__name__} is stepped with each version, alike on every trainer, so "
                "it cannot take this trainer's own number: call scheduler.step() with nothing or, for "
                "ReduceLROnPlateau, with the loss that went to accelerator.backward."
            )
        self._accelerator._is_schedule_owed = False

    def _is_loss(self, value: Any) -> bool:
        value, trainer = float(torch.as_tensor(value).detach()), self._accelerator.trainer
        losses = [float(self._accelerator._loss), trainer.metrics.get("loss") if trainer else None]
        return math.isnan(value) or any(
            loss is not None and math.isclose(value, loss, rel_tol=1e-3) for loss in losses
        )


def _adds_state(module: torch.nn.Module, models: list[Any]) -> bool:
    held = {id(value) for model in models for value in (*model.parameters(), *model.buffers())}
    is_inside = any(module is inner for model in models for inner in model.modules())
    return not is_inside and not held.issuperset(map(id, module.state_dict(keep_vars=True).values()))


def _random_state() -> int:
    """A checksum of the global generators'."""
    numpys: Any = np.random.get_state()
    torchs = [torch.get_rng_state(), *([torch.cuda.get_rng_state()] if torch.cuda.is_available() else [])]
    states = random.getstate(), numpys[1].tolist(), numpys[2:], [each.tolist() for each in torchs]
    return zlib.crc32(repr(states).encode())
