"""Those of Accelerate's calls that concern its other processes. Each follows the main trainer, or is refused.

Accelerate takes each trainer for the only process. tests/trainer/test_framework_names.py rules on every name.
"""

import os
import secrets
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial, wraps
from typing import Any, NoReturn

import accelerate
from accelerate.state import AcceleratorState, PartialState
from accelerate.tracking import GeneralTracker

from headrace.core.errors import HeadraceError
from headrace.trainer.frameworks.callers import is_called_by
from headrace.trainer.frameworks.turns import BarrierCount, SavedVersions, taking_turns
from headrace.trainer.loop.trainer import Trainer

# By these, Accelerate would take the trainers for a process group, which no member may leave or join.
GROUP_VARIABLES = ("LOCAL_RANK", "WORLD_SIZE", "PMI_SIZE", "OMPI_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE")
_NO_INDEX = (
    "accelerator.process_index has no answer, since trainers join and leave: to seed them apart, call "
    "accelerate.utils.set_seed(seed, device_specific=True); to choose one, ask is_main_process; and to name "
    "this one in the loop, use accelerator.trainer.id."
)
_USE_METRICS = (
    'call optimizer.step(metrics={"name": value}), and read the mean from accelerator.trainer.metrics. In a '
    "validation, leave the call out, as each trainer runs the whole of that"
)


def _refused(name: str, instead: str) -> Callable[..., NoReturn]:
    """In place of a method by which Accelerate's processes act together."""

    def refuse(*_: Any, **__: Any) -> NoReturn:
        raise HeadraceError(f"accelerator.{name} would act on this trainer alone: {instead}.")

    return refuse


class _ProcessIndex(int):
    """Trainers come and go, and so have no numbers. In `set_seed`, this still sets each one apart."""

    _APART = secrets.randbits(30)

    def __add__(self, seed: int) -> int:
        return seed ^ self._APART ^ os.getpid()

    __radd__ = __add__


class _State(AcceleratorState):  # type: ignore[misc]
    """`accelerator.state`, where a script may look for the same number."""

    @property
    def process_index(self) -> int:
        if not is_called_by("accelerate"):
            raise HeadraceError(_NO_INDEX)
        return 0


class AmongTrainers(accelerate.Accelerator):  # type: ignore[misc]
    clip_grad_norm_ = _refused("clip_grad_norm_", 'clip the mean, by trainer_options={"clip_norm": 1.0}')
    clip_grad_value_ = _refused("clip_grad_value_", 'clip the mean, in trainer_options={"before_step": clip}')
    gather = _refused("gather", _USE_METRICS)
    gather_for_metrics = _refused("gather_for_metrics", _USE_METRICS)
    pad_across_processes = _refused("pad_across_processes", _USE_METRICS)
    reduce = _refused("reduce", _USE_METRICS)
    set_trigger = _refused("set_trigger", "to end the training of all, call headrace.stop")
    check_trigger = _refused("check_trigger", "to end the training of all, call headrace.stop")
    lomo_backward = _refused("lomo_backward", "call accelerator.backward, and then optimizer.step")
    split_between_processes = _refused("split_between_processes", "do all of it under is_main_process")

    def __init__(self, run: Any, *arguments: Any, **options: Any) -> None:
        self.trainer: Trainer | None = None
        self._run_directory = run
        self._progress: BarrierCount | None = None
        self._saved_versions: SavedVersions | None = None
        self._loops = 0  # over a Loader, that are under way
        self._has_left_to_wait = False  # for the main trainer, before the stream's end
        self._trackers_wanted: tuple[tuple[Any, ...], dict[str, Any]] | None = None
        with _hidden(GROUP_VARIABLES):
            super().__init__(*arguments, **options)
        PartialState().process_index = AcceleratorState().process_index = _ProcessIndex()  # for `set_seed`
        self.state.__class__ = _State

    @property
    def is_main_process(self) -> bool:
        """True before the loop: any trainer may become the main one, so each must do that one's set-up.

        So it is after the loop, if the last version came from a checkpoint and so names no main trainer.
        """
        trainer = self.trainer
        is_after_loop = self._is_over or not self._loops
        return trainer is None or trainer.is_main or (is_after_loop and not trainer._decision.main)

    is_last_process = should_save_model = is_main_process

    @property
    def is_local_main_process(self) -> bool:
        return self.trainer is None or not int(os.environ.get("LOCAL_RANK", 0))

    @property
    def process_index(self) -> int:
        if not is_called_by("accelerate"):
            raise HeadraceError(_NO_INDEX)
        return 0

    @property
    def local_process_index(self) -> int:
        return int(os.environ.get("LOCAL_RANK", 0))

    @property
    def num_processes(self) -> int:
        if not is_called_by("accelerate"):
            raise HeadraceError(
                "accelerator.num_processes has no answer, since trainers join and leave: in a schedule's "
                "length write 1, and in a rate the number of trainers that you plan for."
            )
        return 1

    @property
    def _is_over(self) -> bool:
        return bool(self._progress and self.trainer and self.trainer._leaving.has_final_version)

    def on_main_process(self, function: Callable[..., Any]) -> Callable[..., Any]:
        return _only_if(lambda: self.is_main_process, function)

    on_last_process = on_main_process

    def on_local_main_process(self, function: Callable[..., Any]) -> Callable[..., Any]:
        return _only_if(lambda: self.is_local_main_process, function)

    def on_process(self, function: Any = None, process_index: int | None = None) -> Callable[..., Any]:
        if process_index:
            raise HeadraceError("Trainers join and leave, so they have no numbers: use on_main_process.")
        return self.on_main_process(function) if function else self.on_main_process

    def on_local_process(self, function: Any = None, local_process_index: int = 0) -> Callable[..., Any]:
        guard = partial(_only_if, lambda: self.local_process_index == local_process_index)
        return guard(function) if function else guard

    def wait_for_everyone(self) -> None:
        if not is_called_by("accelerate"):
            self._await_main()

    @contextmanager
    def main_process_first(self) -> Iterator[None]:
        if not (is_main := self.is_main_process):
            self._await_main()
        with self._taking_turns("preparing"):
            yield
        if is_main:
            self._await_main()

    local_main_process_first = main_process_first

    def save(self, obj: Any, f: Any, *arguments: Any, **options: Any) -> None:
        self._write("writing", f, partial(super().save, obj, f, *arguments, **options))

    def save_model(self, model: Any, save_directory: Any, *arguments: Any, **options: Any) -> None:
        write = partial(super().save_model, model, save_directory, *arguments, **options)
        self._write("saving", save_directory, write)

    def init_trackers(self, *arguments: Any, **options: Any) -> None:
        """Put off until this trainer has something to log, or every trainer would open a run of its own."""
        self._trackers_wanted = arguments, options

    def get_tracker(self, *arguments: Any, **options: Any) -> Any:
        is_tracking = self._opens_trackers()
        return super().get_tracker(*arguments, **options) if is_tracking else GeneralTracker(_blank=True)

    def log(self, values: Any, step: int | None = None, *arguments: Any, **options: Any) -> None:
        """From the main trainer only. The step is the version, unless it is given."""
        if self.trainer and self._opens_trackers():
            super().log(values, self.trainer.version if step is None else step, *arguments, **options)

    def print(self, *arguments: Any, **options: Any) -> None:
        if self.is_main_process:
            super().print(*arguments, **options)

    def _save_unless_behind(self, turn: str, place: Any, save: Callable[[], Any]) -> Any:
        """A main trainer may have been replaced without knowing it, in a pause or a long validation."""
        versions, trainer = self._saved_versions, self.trainer
        if not (versions and trainer):
            return save()
        if versions.has_later(turn, place, trainer.version):
            return None
        saved = save()
        versions.note(turn, place, trainer.version)
        return saved

    def _write(self, turn: str, place: Any, save: Callable[[], None]) -> None:
        write = partial(self._save_unless_behind, turn, place, save)
        if self.trainer and not (self._loops or self._is_over):
            with self._taking_turns(turn):  # after a `break`, or between epochs
                is_mains = self._progress and self._progress.note_file(place, self.trainer._decision.main)
                if not is_mains or self.project_configuration.save_on_each_node:
                    write()
        elif self._writes_files():
            with self._taking_turns(turn):
                write()

    def _writes_files(self) -> bool:
        """All do if the version names no main trainer."""
        if not (self.trainer and self.trainer._decision.main):
            return True
        on_each_node = self.project_configuration.save_on_each_node
        return self.is_local_main_process if on_each_node else self.is_main_process

    def _await_main(self) -> None:
        """Before the loop each trainer is the main one, and so has nobody to wait for.

        One that waits before the stream's end leaves the run first, or the main one might wait for it.
        """
        if self.trainer and self._progress:
            main_id = self.trainer._decision.main
            if not self._is_over:
                self._has_left_to_wait = True
                self.trainer.close()
            self._progress.barrier(main_id)

    def _refuse_after_waiting(self) -> None:
        if self._has_left_to_wait:
            raise HeadraceError(
                "This trainer has left the run to wait for the main one, so it cannot train on: leave out "
                "wait_for_everyone and main_process_first in the loop and between epochs. Each trainer holds "
                "a whole version, so the main one can save at any time."
            )

    def _opens_trackers(self) -> bool:
        if not (self.trainer and self.is_main_process):
            return False
        if wanted := self._trackers_wanted:
            self._trackers_wanted = None
            super().init_trackers(*wanted[0], **wanted[1])
        return True

    def _taking_turns(self, at: str, writes: bool = True) -> AbstractContextManager[None]:
        return taking_turns(self._run_directory, at, writes)


def _only_if(is_so: Callable[[], bool], function: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(function)
    def guarded(*arguments: Any, **options: Any) -> Any:
        return function(*arguments, **options) if is_so() else None

    return guarded


@contextmanager
def _hidden(variables: tuple[str, ...]) -> Iterator[None]:
    values = {name: os.environ.pop(name) for name in variables if name in os.environ}
    try:
        yield
    finally:
        os.environ.update(values)
