"""Loads the last save as a stager starts, and makes the next as the run closes.

The disk is touched only on other threads, a few megabytes at a time. One that is slow, full or hung costs
only samples: the load is given up, or the save is cut short, and the stager says so.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Container, Generator, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, TypeVar

from headrace.core.columns import without_meaning
from headrace.core.settings.config import MB
from headrace.core.stored.eras import Past, SaveLoad
from headrace.core.stored.meanings import Shape
from headrace.stager.past.choices import (
    FairDraw,
    Reservoirs,
    divide_file,
    files_to_read,
    too_large,
)
from headrace.stager.past.heir import Heir, is_in_need, uses_of
from headrace.stager.past.outdated import OutdatedSamples
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.view import View
from headrace.storage.sample_files import (
    FileHead,
    FileName,
    Folder,
    Piece,
    SampleReader,
    SampleWriter,
    WorthUnits,
)

T = TypeVar("T")

TURN_BYTES, TURN_BLOCKS = 4 * MB, 256
WRITING_SHARE = 0.5  # of the time for a save. The rest is for the sync.

InThread = Callable[[Callable[[], Any], Callable[[Any], None]], None]  # as Host.in_thread
# It runs on the loop, and yields each call that may block. It is sent the result, or thrown the OSError.
Script = Generator[Callable[[], Any], Any, None]


class DiskTask:
    """Runs a script, until it ends or is given up."""

    def __init__(self, script: Script, in_thread: InThread, clock: Callable[[], float]) -> None:
        self._script, self._in_thread, self._clock = script, in_thread, clock
        self.is_over, self.moved_at = False, clock()
        self._resume(None)

    def _resume(self, result: object) -> None:
        if self.is_over:
            return
        self.moved_at = self._clock()
        try:
            call = self._script.throw(result) if isinstance(result, OSError) else self._script.send(result)
        except StopIteration:
            self.is_over = True
        else:
            self._in_thread(partial(_attempt, call), self._resume)


def _attempt(call: Callable[[], object]) -> object:
    try:
        return call()
    except OSError as error:
        return error


class SampleFiles:
    """A stager's scripts for the disk, and what came of them."""

    def __init__(
        self,
        view: View,
        reservoirs: Reservoirs,
        undone: UndoneSamples,
        folder: Folder,
        complain: Callable[[str], None],
    ) -> None:
        self._view, self._reservoirs, self._undone = view, reservoirs, undone
        self._folder, self._complain = folder, complain
        self.found = (0, 0)  # these two are as in Recollection
        self.has_file = False
        self.is_whole = False  # the save has all that was drawn for it
        self._seen: dict[int, int] = {}  # by job, as in SaveLoad
        self._loaded: dict[FileName, Path] = {}  # read to the end that their writers gave them
        self._needless: set[FileName] = set()  # they have used samples, and this job replays nothing
        self._too_large: set[Shape] = set()
        self._units = WorthUnits()
        self.outdated = OutdatedSamples(reservoirs, undone, complain)

    def move_to(self, view: View, complain: Callable[[str], None]) -> None:
        """To a stager's next incarnation, which has the same reservoirs, and so reads no file again."""
        self._view, self._complain = view, complain
        self.outdated.move_to(complain)

    @property
    def loads(self) -> tuple[SaveLoad, ...]:
        """A save has not drawn from a file of which it leaves out some sort of sample."""
        too_large = {(kind, without_meaning(schema)) for kind, schema in self._too_large} | self._too_large
        drawn = [
            name
            for name in self._loaded
            if self.is_whole and name not in self._needless
            if not (self.outdated.files[name].left_out or self.outdated.files[name].shapes & too_large)
        ]
        return tuple(
            SaveLoad(job, seen, tuple(name.stager for name in drawn if name.job == job))
            for job, seen in self._seen.items()
        )

    def load(self, past: Past) -> Script:
        """The latest save comes first, since it knows most of its samples' uses."""
        heir = Heir(self._view, self._reservoirs, self.outdated, self._undone)
        for save in reversed(past.saves or ()):
            try:
                paths: dict[FileName, Path] = yield partial(self._folder.find, save)
            except OSError as error:
                where = error.filename or self._folder.path
                self._complain(f"Cannot read the saved samples in {where}: {_why(error)}.")
                continue
            if save.job == past.job - 1:
                self.found = min((name.stager for name in paths), default=0), len(paths)
            names = [name for name in sorted(paths) if name.stager not in save.drawn]
            self._seen[save.job] = len(names)
            paths = {name: path for name, path in paths.items() if name not in self._loaded}
            while name := self._next_file(names, paths):
                yield from self._load_file(name, first := paths.pop(name), heir)
                if name in self._loaded and name.is_finished:
                    continue
                for path in (yield partial(self._folder.copies, save, name)):
                    if path != first:
                        yield from self._load_file(name, path, heir)
        self.outdated.weigh()

    def load_again(self) -> Script:
        """Takes the samples that had been left out, and whose like has come since."""
        outdated, heir = self.outdated, Heir(self._view, self._reservoirs, self.outdated, self._undone)
        wanted, outdated.to_read_again = outdated.to_read_again, {}
        for name, shapes in wanted.items():
            if path := self._loaded.pop(name, None):
                outdated.files[name].left_out -= shapes
                yield from self._load_file(name, path, heir, shapes)
        outdated.weigh()

    def _next_file(self, names: list[FileName], unread: Container[FileName]) -> FileName | None:
        """Its share shrinks as other stagers come."""
        view = self._view
        own, spares = files_to_read(names, bisect_left(sorted(view.members), view.me), len(view.members))
        wanted = own + spares if is_in_need(view, self._reservoirs, True) else own
        return next((name for name in wanted if name in unread), None)

    def _load_file(self, name: FileName, path: Path, heir: Heir, only: set[Shape] | None = None) -> Script:
        try:
            file = yield partial(self._folder.open, path)
            blocks = iter(reader := SampleReader(file))
            while (
                turn := (yield partial(one_turn, blocks, lambda block: len(block[1].data)))
            ) and reader.head:
                for label, _, _ in turn if only is None else ():
                    self._units.note(name.job, label, self._reservoirs[label.use].eras)
                for label, columns, _ in turn:
                    if only is None:
                        member = self._view.config.simulation.member_of(label.span.put.rank)
                        self.outdated.note_saved(name, reader.head.eras, label, columns.schema, member)
                    if label.use not in uses_of(self._view):
                        self._needless.add(name)
                    elif only is None or (label.span.put.kind, columns.schema) in only:
                        heir.take(self._units.evened(name.job, label), columns)
            yield file.close
        except OSError as error:
            return self._complain(f"Cannot read {path}: {_why(error)}.")
        if reader.is_whole and reader.head and only is None:
            heir.credit(reader.head.stands_for)
        if reader.is_damaged and name.is_finished:
            self._complain(
                f"{path} is damaged: only its sound samples were loaded. Replace it, or delete it."
            )
        else:
            self._loaded[name] = path

    def save(self, past: Past, left_s: float) -> Script:
        view, folder = self._view, self._folder
        most_bytes, write_until = (
            view.config.staging.carry_over_mb * MB,
            view.host.now() + WRITING_SHARE * left_s,
        )
        reservoirs, undone = self._reservoirs, self._undone
        eras, nbytes = {era.number for era in past.eras}, divide_file(reservoirs, undone, most_bytes)
        draw = FairDraw(reservoirs, (eras, eras), nbytes, view.host.random, undone)
        name = FileName(past.mark, past.job, view.me, is_finished=False)
        file = None
        try:
            file = yield partial(folder.create, name)
            writer = yield partial(SampleWriter, file, FileHead(past.eras, draw.stands_for), most_bytes)
            next_turn = partial(one_turn, draw.pieces(is_save=True), bytes_in)
            stop_at = math.inf  # the first turn is always written
            while (turn := next_turn()) and view.host.now() < stop_at:
                yield partial(_write, writer, turn)
                stop_at = write_until
            yield partial(writer.end, is_whole=not turn)
            yield partial(folder.finish, name, file)
            yield file.close
        except OSError as error:
            self._complain(f"Cannot save samples in {folder.path}: {_why(error)}.")
            with suppress(OSError):
                self.has_file = file is not None and (yield partial(folder.cut_short, name, file))
            return
        self.has_file, self.is_whole = True, not turn
        self._too_large = {block.shape for block in too_large(reservoirs, most_bytes)}
        if left_out := ", ".join(map(repr, sorted({kind for kind, _ in self._too_large}))):
            self._complain(
                f"Samples of {left_out} are too large to be saved, so the next job will neither replay nor "
                "evaluate them: raise staging.carry_over_mb."
            )
        if turn:
            self._complain("There was time to save only some samples: raise staging.carry_over_s.")

    def tidy(self, past: Past) -> Script:
        """Deletes what the record of the close says has been drawn from."""
        for save in (*reversed(past.replaced), *(each for each in past.saves or () if each.drawn)):
            with suppress(OSError):  # the next close tries again
                files = yield partial(self._folder.own_files, save)
                self._view.host.random.shuffle(files)  # every stager that sees this disk is at it
                for name, path in files:
                    if save in past.replaced or name.stager in save.drawn:
                        yield partial(self._folder.remove, path)


def one_turn(items: Iterator[T], size: Callable[[T], int]) -> list[T]:
    turn, nbytes = [], 0
    for item in items:
        turn.append(item)
        if (nbytes := nbytes + size(item)) >= TURN_BYTES or len(turn) >= TURN_BLOCKS:
            break
    return turn


def bytes_in(pieces: list[Piece]) -> int:
    return sum(len(part) for piece in pieces for part in piece.parts)


def _write(writer: SampleWriter, turn: list[list[Piece]]) -> None:
    for piece in chain.from_iterable(turn):
        writer.add(piece)


def _why(error: OSError) -> str:
    return error.strerror or str(error)
