"""ADIOS2's BP files, with openPMD or without. They are read step by step, by the code that reads a stream."""

import re
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

import numpy as np
from adios2 import bindings as adios
from msgspec.structs import replace

from headrace.bridge import openpmd
from headrace.bridge.arrays import Array, Attributes, Frame, Values
from headrace.bridge.plain import PlainFrames
from headrace.bridge.scalars import StreamScalars
from headrace.bridge.settings import COUNT
from headrace.bridge.step import Step
from headrace.core.errors import HeadraceError
from headrace.replay import iterations
from headrace.replay.bp_index import count_steps
from headrace.replay.files import UNNUMBERED, library
from headrace.replay.settings import ReplaySettings

# Without the first, BP4 gives every step the last one's attributes.
PARAMETERS = {"StreamReader": "On", "OpenTimeoutSecs": "1"}
# ADIOS2's usual transport waits for ever for the bytes that a file lacks. This one fails.
TRANSPORT = {"Library": "stdio"}
NO_OPERATOR = re.compile(r"didn't compile with (\S+)")
IN_ITERATION = re.compile(r"/data/(\d+)(/|$)")


def frames(settings: ReplaySettings, path: Path) -> Iterator[Frame]:
    count = count_steps(path)
    scalars, unpacker, seen = StreamScalars(settings.bridge.scalars), Unpacker(path), set[int]()
    # A file has no step that is missed, so its own count is true.
    counted = replace(settings.bridge, step=settings.bridge.step or COUNT)
    plain = PlainFrames(counted, scalars, holds_steps_out=False)
    for step in _steps(path, unpacker.fill):
        scalars.hear(step, step.number)
        if not openpmd.is_openpmd(step):
            yield plain.of(step, UNNUMBERED, has_all_attributes=True)
            continue
        whole: Step | PiecedStep = step
        if count > 1 and not step.number and step.attribute("/iterationEncoding") != "variableBased":
            whole = PiecedStep.of(partial(_steps, path, unpacker.fill), _is_file_based(step)) or step
            unpacker.is_pieced = whole is not step
        scalar = partial(scalars.read, whole.last if isinstance(whole, PiecedStep) else step)
        found = openpmd.frames(whole, scalar, _unlisted(whole, seen))
        _check_none_left(path, whole, {frame.step for frame in found})
        for frame in found:
            unpacker.follow(frame.step)
            seen.add(frame.step)
            yield frame
            if isinstance(whole, PiecedStep):
                whole.release()
        if whole is not step:
            return


def _check_none_left(path: Path, step: openpmd.Paths, indices: set[int]) -> None:
    """Of a step's arrays, each must be in one of the iterations that it gives."""
    for name in step.variables:
        within = IN_ITERATION.match(name)
        if name.startswith("/data/") and (int(within[1]) not in indices if within else not indices):
            raise HeadraceError(
                f"{name!r} in {path} was flushed to a step apart from its iteration: save one file for each "
                "iteration, or flush to the target `disk` and not to `new_step`."
            )


def _steps(path: Path, unpack: Callable[[Step, str, str, int, Values], None]) -> Iterator[Step]:
    class FileStep(Step):
        def attribute(self, name: str) -> Any:
            """BP4 gives a list of one number as that number."""
            value = super().attribute(name)
            is_vector = name.startswith("/data/") and name.rpartition("/")[2] in iterations.VECTORS
            return np.atleast_1d(value) if is_vector and isinstance(value, np.generic) else value

        def _fill(self, variable: Any, row: int, out: Values) -> None:
            try:
                super()._fill(variable, row, out)
            except ValueError as error:  # only once the bytes have been read, so they are all there
                if not (operator := NO_OPERATOR.search(str(error))):
                    raise
                unpack(self, variable.Name(), operator[1], row, out)

    io = (owner := adios.ADIOS()).DeclareIO("replay")
    io.SetParameters(PARAMETERS)
    io.AddTransport("File", TRANSPORT)
    engine = io.Open(str(path), adios.Mode.Read)
    # To close it after a read has failed would try that read again. Its owner lets go of the files anyway.
    while engine.BeginStep(adios.StepMode.Read, 0.0) == adios.StepStatus.OK:
        yield FileStep(io, engine, empties_lists=False)
        engine.EndStep()
    engine.Close()
    del owner


def _is_file_based(step: Step) -> bool:
    return bool(step.attribute("/iterationEncoding") == "fileBased")


class PiecedStep:
    """A file's steps as one, if its writer put an iteration's arrays in several, by a flush or by appending.

    It has what `openpmd.Paths` asks for.
    """

    number = 0

    def __init__(self, steps: Callable[[], Iterator[Step]], homes: dict[str, int], last: int) -> None:
        self._steps, self.variables = steps, homes  # each with the number of its step
        self._opened: dict[int, tuple[Iterator[Step], Step]] = {}
        self._idle: list[tuple[Iterator[Step], Step]] = []
        self.last = self._step(last)  # which has all the attributes
        self.owners = self.last.owners

    @staticmethod
    def of(steps: Callable[[], Iterator[Step]], is_file_based: bool) -> "PiecedStep | None":
        """None if each iteration has a step of its own, or if an array comes again, as another attempt."""
        written = [[*step.variables] for step in steps()]
        homes = {name: number for number, names in enumerate(written) for name in names}
        pieces = {(found[1], home) for name, home in homes.items() if (found := IN_ITERATION.match(name))}
        if len(homes) < sum(map(len, written)) or not (is_file_based or len(dict(pieces)) < len(pieces)):
            return None
        return PiecedStep(steps, homes, len(written) - 1)

    def release(self) -> None:
        """Ends the arrays that it has given, so that their readers may go on to later steps."""
        self._idle += [self._opened.pop(number) for number in set(self._opened) - {self.last.number}]

    def attribute(self, name: str) -> Any:
        return None if name.startswith((openpmd.GROUPS, "/data/snapshot")) else self.last.attribute(name)

    def attributes(self, owner: str) -> Attributes:
        return self.last.attributes(owner)

    def shape(self, name: str) -> tuple[int, ...]:
        return self._step(self.variables[name]).shape(name)

    def array(self, name: str) -> Array:
        return self._step(self.variables[name]).array(name)

    def _step(self, number: int) -> Step:
        if number not in self._opened:
            self._idle = [(steps, step) for steps, step in self._idle if step.number <= number]
            steps, *at = self._idle.pop() if self._idle else (self._steps(),)
            self._opened[number] = steps, next(step for step in chain(at, steps) if step.number == number)
        return self._opened[number][1]


def _unlisted(step: openpmd.Paths, seen: set[int]) -> list[int] | None:
    """A step's iterations, if no table of groups tells: those that have arrays in it, or are new."""
    if step.attribute("/iterationEncoding") == "variableBased" or (
        step.attribute("/data/snapshot") is not None and openpmd.GROUPS + "/data" in step.owners
    ):
        return None
    written, named = (
        {int(found[1]) for found in map(IN_ITERATION.match, paths) if found}
        for paths in (step.variables, step.owners)
    )
    return sorted(written | (named - seen))


class Unpacker:
    """Reads openPMD's compressed arrays through openPMD-api, whose wheel has blosc, as adios2's has not.

    It can give only values. It passes over an iteration that is done again, and waits for ever on a cut file.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self.is_pieced = False
        self._index: int | None = None  # of the iteration that is being read
        self._times = Counter[int]()  # that each has come
        self._series: Any = None
        self._later: Iterator[Any] = iter(())
        self._opened: int | None = None
        self._components: dict[str, Any] = {}  # of the iteration that is opened

    def follow(self, index: int) -> None:
        self._index = index
        self._times[index] += 1

    def fill(self, step: Step, name: str, operator: str, row: int, out: Values) -> None:
        if self._index is not None and self._times[self._index] == 1:
            self._open(self._index, self.is_pieced or _is_file_based(step))
            base = found[0].rstrip("/") if (found := IN_ITERATION.match(name)) else "/data"
            for what in "particles", "meshes":
                own = name.replace(openpmd.folder(step, base, what), f"{what}/", 1)
                if own in self._components:
                    return iterations.load(self._series, self._components[own], row, out)
        raise HeadraceError(
            f"{name!r} in {self._path} is compressed by {operator}: install an adios2 that has that, "
            "such as conda-forge's."
        )

    def _open(self, index: int, is_at_random: bool) -> None:
        if self._opened == index:
            return
        api = library("openpmd_api", self._path)
        if self._series is None:
            options = {"verify_homogeneous_extents": False}
            access = api.Access.read_only if is_at_random else api.Access.read_linear
            self._series = api.Series(str(self._path), access, options)
            self._later = (each for each in self._series.read_iterations())
        self._opened, self._components = index, {}
        for iteration in self._later:
            if iteration.iteration_index == index:
                self._components = {at: own for _, _, at, own in iterations.components(api, iteration)}
                return
