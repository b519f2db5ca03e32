"""Loads the last save as a stager starts, and makes the next as the run closes.

The disk is touched only on other threads, a few megabytes at a time. One that is slow, full or hung costs
only samples: the load is given up, or the save is cut short, and the stager says so.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Generator, Iterator
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from headrace.core.config import MB
from headrace.core.eras import Past, Use
from headrace.stager.past.choices import (
    Reservoirs,
    divide_file,
    fair_draw,
    files_to_read,
    kinds_too_large,
    obsolete,
)
from headrace.stager.past.heir import Heir, is_in_need
from headrace.stager.view import View
from headrace.storage.sample_files import FileHead, FileName, Folder, Piece, SampleReader, SampleWriter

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
        self, view: View, reservoirs: Reservoirs, folder: Folder, complain: Callable[[str], None]
    ) -> None:
        self._view, self._reservoirs, self._folder, self._complain = view, reservoirs, folder, complain
        self.found = (0, 0)  # these two are as in Recollection
        self.has_file = False
        self.is_loaded = False  # no file was left unread for a cause that may pass
        self.has_used = False  # some file had samples that were trained on
        self.is_whole = False  # the save has all that was drawn for it
        self._room_bytes = 0.0

    def load(self, past: Past) -> Script:
        view, is_loaded = self._view, True
        try:
            names: list[FileName] = yield self._folder.names
        except OSError as error:
            return self._complain(f"Cannot read the saved samples in {self._folder.path}: {_why(error)}.")
        last = [n.stager for n in names if n.is_finished and (n.origin, n.job) == (past.origin, past.job - 1)]
        self.found = min(last, default=0), len(last)
        place = bisect_left(sorted(view.members), view.me)
        for own, spares in files_to_read(names, past, place, len(view.members)):
            heir = Heir(view, self._reservoirs)
            self._room_bytes = sum(reservoir.capacity for reservoir in self._reservoirs)
            for name in own + spares if any(heir.eras) else ():
                if (name in own and self._room_bytes > 0) or is_in_need(view, self._reservoirs, True):
                    try:
                        yield from self._load_file(name, heir)
                    except OSError as error:
                        is_loaded = False
                        self._complain(f"Cannot read {self._folder.path / str(name)}: {_why(error)}.")
        self.is_loaded = is_loaded

    def _load_file(self, name: FileName, heir: Heir) -> Script:
        file = yield partial(self._folder.open, name)
        blocks = iter(reader := SampleReader(file))
        while turn := (yield partial(_one_turn, blocks, lambda block: len(block[1].data))):
            for label, columns, _ in turn:
                heir.take(label, columns, is_carried=True)
                self.has_used |= label.use is Use.REPLAY
                self._room_bytes -= len(columns.data)
        yield file.close
        if reader.is_whole and reader.head:
            heir.credit(reader.head.stands_for)
        if reader.is_damaged:
            self._complain(f"{self._folder.path / str(name)} is damaged: only its sound samples were loaded.")

    def save(self, past: Past, left_s: float) -> Script:
        view, folder = self._view, self._folder
        most_bytes, write_until = (
            view.config.staging.carry_over_mb * MB,
            view.host.now() + WRITING_SHARE * left_s,
        )
        eras, nbytes = {era.number for era in past.eras}, divide_file(self._reservoirs, most_bytes)
        pieces, stands_for = fair_draw(self._reservoirs, (eras, eras), nbytes, view.host.random)
        name = FileName(past.origin, past.job, view.me, is_finished=False)
        file = None
        try:
            file = yield partial(folder.create, name)
            writer = yield partial(SampleWriter, file, FileHead(past.eras, stands_for), most_bytes)
            next_turn = partial(_one_turn, pieces, lambda piece: sum(map(len, piece.parts)))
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
                yield partial(folder.remove, name)
                if file:
                    yield file.close
            return
        left_out = ", ".join(map(repr, kinds_too_large(self._reservoirs, most_bytes)))
        self.has_file, self.is_whole = True, not (turn or left_out)
        if left_out:
            self._complain(
                f"Samples of {left_out} are too large to be saved, so the next job will neither replay nor "
                "evaluate them: raise staging.carry_over_mb."
            )
        if turn:
            self._complain("There was time to save only some samples: raise staging.carry_over_s.")

    def tidy(self, past: Past) -> Script:
        with suppress(OSError):  # the next close tries again
            names = obsolete((yield self._folder.names), past)
            self._view.host.random.shuffle(names)  # every stager that sees this disk is at it
            for name in names:
                yield partial(self._folder.remove, name)


def _one_turn(items: Iterator[T], size: Callable[[T], int]) -> list[T]:
    turn, nbytes = [], 0
    for item in items:
        turn.append(item)
        if (nbytes := nbytes + size(item)) >= TURN_BYTES or len(turn) >= TURN_BLOCKS:
            break
    return turn


def _write(writer: SampleWriter, pieces: list[Piece]) -> None:
    for piece in pieces:
        writer.add(piece)


def _why(error: OSError) -> str:
    return error.strerror or str(error)
