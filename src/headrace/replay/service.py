"""`headrace replay` as a process: an ordinary rank, whose steps come from files."""

import math
import os
import time
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random

from headrace.bridge.arrays import Frame
from headrace.bridge.intake import PutArguments
from headrace.bridge.pipeline import Pipeline
from headrace.bridge.service import RANK_MARK, _ranks_from_environment
from headrace.bridge.settings import Kind, RowShare
from headrace.core.errors import HeadraceError
from headrace.core.settings.config import MB, Config
from headrace.core.settings.ensemble import MEMBER_VARIABLE
from headrace.core.settings.run import Run
from headrace.producer.budget import Stopwatch
from headrace.producer.producer import RANK_VARIABLES, Producer, _number_in
from headrace.producer.rank import Rank
from headrace.replay import throttle
from headrace.replay.datasets import StepLayout
from headrace.replay.files import STEP_MARK, reading
from headrace.replay.series import Series
from headrace.replay.settings import ReplaySettings
from headrace.ring.layout import Geometry

MEMBER_MARK = "{member}"
HEADROOM = 1.125  # so that slow growth does not reserve in every step


@dataclass(frozen=True, kw_only=True)
class ReplayOptions:
    """As the verb documents them."""

    files: list[str]
    declare: Path
    run_dir: Path | None = None
    step_axis: int | None = None
    group: str | None = None
    every: int | None = None
    epochs: int = 1
    steps_per_s: float = math.inf
    lose_nothing: bool = False


class Replay:
    def __init__(self, options: ReplayOptions) -> None:
        """Looks into every file, so that most mistakes show before anything is put."""
        self._options, settings = options, ReplaySettings.load(options.declare)
        if options.group and (options.step_axis is not None or len(STEP_MARK.findall(options.group)) != 1):
            raise HeadraceError("Give --group with one %T, as in step_%T, and with no --step-axis.")
        marks, share = _place(options)
        layout = StepLayout(settings, options.step_axis, options.group)
        self.series = Series(options.files, marks, layout, options.every)
        if options.epochs > 1 and self.series.steps[0] >= self.series.steps[-1]:
            raise HeadraceError("These files end at no later step than they begin: leave --epochs out.")
        self._window_steps = max(
            _saved_steps_in_window(*each, self.series.steps) for each in settings.kinds.items()
        )
        self._pipeline, self._count = Pipeline(settings.bridge, share, settings.declared), 0

    def read(self, frame: Frame) -> dict[str, PutArguments]:
        """Call it for every frame, in order."""
        with reading(f"step {frame.step}"):
            puts = self._pipeline.read(frame)
        self._pipeline.rewinds.follow(self._count, [frame.step])
        self._count += 1
        return self._pipeline.in_history(frame.step, puts)

    def dry_run(self) -> Iterator[dict[str, PutArguments]]:
        """Puts each step in a small ring that nobody reads, so that it raises wherever `run` would."""
        geometry, stopwatch = Geometry(), Stopwatch(lambda: 0.0)
        rank = Rank(Config(), 0, bytearray(geometry.data_at + MB), geometry, stopwatch, Random(0))
        rank.writer.note_start(1)
        for frame in self.series.frames():
            for name, put in (puts := self.read(frame)).items():
                with _as_sentence(name, frame.step):
                    rank.kinds.revise(name, put.declared.attributes)
                    rank.declare(name, put.declared)
                    rank.put(frame.step, name, put.values, put.layout)
            yield puts

    def run(self) -> None:
        options, run = self._options, Run.open(self._options.run_dir)
        if options.lose_nothing:
            throttle.check_settings(run)
        with Producer(options.run_dir) as out:
            ranks = _ranks_from_environment()
            brake = options.lose_nothing and throttle.Brake(run, out, ranks, self._window_steps)
            due_at, reserved = time.monotonic(), 0
            for frame in (frame for _ in range(options.epochs) for frame in self.series.frames()):
                puts = self.read(frame)
                if brake:
                    brake.await_room(frame.step, puts.values())
                need = (self._window_steps + 1) * sum(put.nbytes for put in puts.values())
                if (need := need + (brake.room_bytes if brake else 0)) > reserved:
                    out.reserve(reserved := int(HEADROOM * need))
                time.sleep(max(0.0, due_at - time.monotonic()))
                due_at = max(due_at, time.monotonic() - 0.01) + 1 / options.steps_per_s  # no catching up
                if out._rank.writer.stopped:
                    return print(f"The run has been stopped, before step {frame.step}.")
                for name, put in puts.items():
                    with _as_sentence(name, frame.step):
                        out._redeclare(name, put.declared)
                        receipt = out._put_part(frame.step, name, put.values, put.layout)
                    if brake:
                        brake.note(receipt, put)
            if brake:
                brake.await_end()


def _place(options: ReplayOptions) -> tuple[dict[str, int], RowShare]:
    """What the marks in the files' names stand for, and which of their rows this rank reads."""
    if len(owned := {RANK_MARK in pattern for pattern in options.files}) > 1:
        raise HeadraceError("Write {rank} in the names of all the files, or of none.")
    has_own_files, names_member = owned.pop(), any(MEMBER_MARK in pattern for pattern in options.files)
    has_run = options.run_dir or os.environ.get("HEADRACE_RUN")  # a check needs none
    per_member = Run.for_rank(options.run_dir).config.simulation.ranks_per_member if has_run else 0
    rank, ranks, member = (
        _number_in(*RANK_VARIABLES) or 0,
        _ranks_from_environment(),
        _number_in(MEMBER_VARIABLE),
    )
    if per_member and member is None and names_member:  # one job has all the members
        member, rank = divmod(rank, per_member)
    elif per_member and member is None and not has_own_files and ranks > per_member:
        raise HeadraceError(
            "This job has several members: give each its own files, by {member} in their name."
        )
    share = RowShare(0, 1) if has_own_files else RowShare(rank, min(ranks, per_member or ranks))
    if share.rank >= share.ranks:
        raise HeadraceError(f"This is rank {rank}: set HEADRACE_RANKS to how many share the files.")
    return {RANK_MARK: rank, MEMBER_MARK: member or 0}, share


@contextmanager
def _as_sentence(kind: str, step: int) -> Iterator[None]:
    try:
        yield
    except (TypeError, ValueError) as error:
        raise HeadraceError(f"The kind {kind!r} cannot go in at step {step}. {error}") from None


def _saved_steps_in_window(name: str, kind: Kind, steps: list[int]) -> int:
    """The most that a put waits for, with one to spare for particles and for other ranks."""
    if not kind.target_after:
        return 2
    saved, reach = sorted(known := set(steps)), kind.target_after * (kind.targets or 1)
    if not any(known.issuperset(range(step, step + reach + 1, kind.target_after)) for step in saved):
        raise HeadraceError(
            f"No step of the kind {name!r} has its targets, since the files have the steps "
            f"{', '.join(map(str, saved[:4]))}{', ...' * (len(saved) > 4)}: `target_after` counts in those."
        )
    return 2 + max(bisect_left(saved, step + reach) - at for at, step in enumerate(saved))
